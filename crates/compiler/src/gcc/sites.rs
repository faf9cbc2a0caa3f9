//! What takes the place of an instruction that may synchronise. It keeps the registers, the flags and the red zone as that would.
//!
//! Where the runtime is not loaded, the instruction itself runs. Otherwise a thunk makes the access, and the instruction, without
//! its lock, works on a buffer: after the thunk has put the old value there, or before it takes the new one from there.

use super::access::{Access, Operation};
use super::parts::Parts;
use super::posting::{Copy, Line, Operand, Post, Source};
use super::thunks::{
    self, ADDRESS, BEGIN_SECTION, JUDGE, NOTE_LOAD, OPERAND, POST, POST_QUICKLY, READS, SECOND_FACTOR,
};
use crate::link::RUNTIME_SYMBOL;
use crate::orders::{ACQUIRE, VOLATILE_RELEASE};
use lockclock_memory::Posting;
use std::collections::BTreeSet;

/// Where `%rcx` is kept while it is borrowed, above what the thunks use.
const SPARE: isize = OPERAND + 8;
const RED_ZONE: isize = 128;
const FRAME: isize = SPARE + 8 + RED_ZONE;

impl Parts<'_> {
    /// Puts the address where the thunks look for it.
    fn address(&self) -> String {
        let memory = self.memory;
        let compute = if self.mnemonic.starts_with("movabs") {
            format!("movabsq ${memory}, %rcx")
        } else {
            point_at(memory)
        };
        borrowing_rcx(&format!("{compute}; movq %rcx, {ADDRESS}(%rsp)"))
    }

    /// The operand of an update.
    fn other(&self) -> &str {
        let others = [self.before, self.after].map(|side| side.trim_matches([',', ' ']));
        others.into_iter().find(|other| !other.is_empty()).unwrap_or("$1")
    }

    /// The same instruction with the buffer for its operand, if it can have that.
    fn on_buffer(&self) -> Option<String> {
        let Self { mnemonic, before, after, .. } = *self;
        Some(if mnemonic == "pushq" {
            borrowing_rcx(&format!("movq (%rsp), %rcx; movq %rcx, {}(%rsp)", FRAME - 8))
        } else if regex!(r"^(j|call|pop[wq]|notrack)").is_match(mnemonic) || after.contains("%rsp") {
            return None;
        } else if mnemonic.starts_with("xchg") {
            format!("\tmov (%rsp), {}\n", self.other())
        } else if mnemonic.starts_with("mov") && regex!("%[re]?sp").is_match(before) {
            put("%rsp", 'q', 0)
        } else {
            format!("\t{} {before}(%rsp){after}\n", unaligned(mnemonic).replace("movabs", "mov"))
        })
    }
}

/// The buffer is only as aligned as the stack happens to be.
fn unaligned(mnemonic: &str) -> String {
    mnemonic.replace("movap", "movup").replace("movdqa", "movdqu")
}

/// Has `%rcx` point to an operand in memory.
fn point_at(memory: &str) -> String {
    let correction =
        if memory.contains("(%rsp") { format!("; leaq {FRAME}(%rcx), %rcx") } else { String::new() };
    format!("leaq {memory}, %rcx{correction}")
}

fn borrowing_rcx(code: &str) -> String {
    format!("\t{code}\n\tmovq {SPARE}(%rsp), %rcx\n")
}

/// Copies an operand to `place` on the stack.
fn put(operand: &str, suffix: char, place: isize) -> String {
    match operand {
        "%rsp" => borrowing_rcx(&format!("leaq {FRAME}(%rsp), %rcx; movq %rcx, {place}(%rsp)")),
        _ => format!("\tmov{suffix} {operand}, {place}(%rsp)\n"),
    }
}

/// The sites of one file of assembly.
#[derive(Default)]
pub struct Sites {
    labels: usize,
    has_copies: bool,
    /// Whether the file is in Intel's syntax, which is not read here.
    intel: bool,
    /// Whether the function describes its frame to unwinders, by `.cfi` directives.
    unwinds: bool,
    /// Whether an unwinder now finds the frame by the stack pointer, and so must be told when that moves.
    unwinds_by_rsp: bool,
    remembered: Vec<bool>,
}

impl Sites {
    /// Must be shown each of the compiler's directives.
    pub fn follow(&mut self, directive: &str) {
        let (name, operands) = directive.split_once(' ').unwrap_or((directive, ""));
        match name {
            ".intel_syntax" => self.intel = true,
            ".cfi_startproc" => (self.unwinds, self.unwinds_by_rsp) = (true, true),
            ".cfi_endproc" => (self.unwinds, self.unwinds_by_rsp) = (false, false),
            ".cfi_def_cfa" | ".cfi_def_cfa_register" => self.unwinds_by_rsp = operands.starts_with('7'),
            ".cfi_remember_state" => self.remembered.push(self.unwinds_by_rsp),
            ".cfi_restore_state" => self.unwinds_by_rsp = self.remembered.pop().unwrap_or_default(),
            _ => {}
        }
    }

    /// What takes the place of an `instruction` that makes `access`, if anything can.
    pub fn replace(&mut self, instruction: &str, access: Access) -> Option<String> {
        let calls = self.served(instruction, access)?;
        self.either(instruction, &calls)
    }

    /// The same for one that stores a whole object at `%rdi`. `afterwards` is an address within that.
    pub fn surround(&mut self, instruction: &str, afterwards: &str) -> Option<String> {
        let mut edge = |memory| {
            let call =
                self.call(Access { operation: Operation::EdgeOfBlock, bytes: 1, order: VOLATILE_RELEASE });
            self.either("", &(Parts { mnemonic: "", before: "", memory, after: "" }.address() + &call))
        };
        Some(format!("{}{instruction}\n{}", edge("(%rdi)")?, edge(afterwards)?))
    }

    /// Code that runs `calls` where the runtime is loaded, and `instruction` elsewhere.
    fn either(&mut self, instruction: &str, calls: &str) -> Option<String> {
        if self.intel {
            return None;
        }
        let pushed = if instruction.starts_with("\tpushq") { 8 } else { 0 };
        let [native, served, done] = [(); 3].map(|()| self.label());
        let (lower, raise) = (self.unwind(FRAME), self.unwind(-FRAME));
        // None of these instructions changes the flags.
        let lines = [
            format!("\tleaq -{FRAME}(%rsp), %rsp; {lower}"),
            format!("\tmovq %rcx, {SPARE}(%rsp); movq {RUNTIME_SYMBOL}@GOTPCREL(%rip), %rcx"),
            format!("\tjrcxz {native}; jmp {served}"),
            format!("{native}: movq {SPARE}(%rsp), %rcx; leaq {FRAME}(%rsp), %rsp; {raise}"),
            format!("{instruction}\n\tjmp {done}; {lower}"),
            format!("{served}: movq {SPARE}(%rsp), %rcx"),
            format!("{calls}\tleaq {}(%rsp), %rsp; {raise}", FRAME - pushed),
            format!("{done}:\n"),
        ];
        Some(lines.join("\n"))
    }

    /// What the sites that have been put in `assembly` need at its end.
    pub fn definitions(&self, assembly: &str) -> String {
        if self.labels == 0 {
            String::new()
        } else {
            let posting = if self.has_copies {
                format!(", {POST}, {POST_QUICKLY}, {BEGIN_SECTION}, {NOTE_LOAD}, {JUDGE}")
            } else {
                String::new()
            };
            format!("\t.weak {RUNTIME_SYMBOL}{posting}\n{}", thunks::thunk(assembly))
        }
    }

    fn label(&mut self) -> String {
        self.labels += 1;
        format!(".Llockclock{}", self.labels)
    }

    fn unwind(&self, bytes: isize) -> String {
        if self.unwinds_by_rsp { format!(".cfi_adjust_cfa_offset {bytes}") } else { String::new() }
    }

    fn call(&mut self, access: Access) -> String {
        self.call_with(&thunks::calls(access))
    }

    /// A call of the thunk, and its stub, which an unwinder must take for a function of its own.
    fn call_with(&mut self, calls: &str) -> String {
        let (stub, after) = (self.label(), self.label());
        let [enter, push, pop, leave] = [
            ".cfi_remember_state; .cfi_def_cfa 7, 8; .cfi_restore 3, 6, 12, 13, 14, 15",
            ".cfi_def_cfa_offset 16",
            ".cfi_def_cfa_offset 8",
            ".cfi_restore_state",
        ]
        .map(|directives| if self.unwinds { directives } else { "" });
        borrowing_rcx(&format!(
            "leaq {stub}(%rip), %rcx; call lockclock.thunk; jmp {after}\n\
             {stub}: {enter}; pushq %rax; {push}\n{calls}\tpopq %rax; {pop}; ret; {leave}\n{after}:"
        ))
    }

    fn served(&mut self, instruction: &str, access: Access) -> Option<String> {
        let mut call = |operation, order| self.call(Access { operation, order, ..access });
        let fits = access.bytes.is_power_of_two() && access.bytes <= ADDRESS as usize;
        let parts = Parts::of(instruction).filter(|_| fits)?;
        let on_buffer = parts.on_buffer()?;
        let steps = match access.operation {
            Operation::Load => call(Operation::Load, access.order) + &on_buffer,
            Operation::Store => on_buffer + &call(Operation::Store, access.order),
            Operation::LoadAndStore => {
                call(Operation::Load, ACQUIRE) + &on_buffer + &call(Operation::Store, access.order)
            }
            // A compare-and-swap expects what is in `%rax`.
            update => {
                let operands =
                    put(parts.other(), parts.mnemonic.chars().last()?, OPERAND) + &put("%rax", 'q', 0);
                operands + &call(update, access.order) + &on_buffer
            }
        };
        Some(parts.address() + &steps)
    }
}

/// Code that keeps at `%rax` all that a section's first call needs or leaves alone, and code that puts it back.
fn keeping(spills: &[(String, usize)]) -> [String; 2] {
    let registers = ["%rdi", "%rbx", "%rbp", "%r12", "%r13", "%r14", "%r15"].map(|it| (it, 8));
    let words = registers.into_iter().chain(spills.iter().map(|(slot, bytes)| (&**slot, *bytes)));
    let moves = words.zip((0..).step_by(8)).map(|((word, bytes), place)| {
        let through = ["%cl", "%cx", "%ecx", "%rcx"][bytes.ilog2() as usize];
        let copy = |from: &str, to: &str| format!("\tmov {from}, {through}; mov {through}, {to}\n");
        let room = format!("{place}(%rax)");
        (copy(word, &room), copy(&room, word))
    });
    let (keep, put_back): (String, String) = moves.unzip();
    [keep, put_back]
}

/// The label of a part of the listing to which a copy may jump back.
pub fn return_label(part: usize) -> String {
    format!(".Llockclock.part{part}")
}

impl Sites {
    /// What runs a `copy` where the runtime posts updates, and goes on to the next instruction elsewhere.
    pub fn branch_to(&mut self, copy: &Copy, is_associative: bool) -> Option<String> {
        if self.intel {
            return None;
        }
        self.has_copies = true;
        let original = self.label();
        let mut code = self.unless_zero(&format!("\tmovq {POST}@GOTPCREL(%rip), %rcx\n"), &original);
        if let Some(section) = copy.section {
            let kind = section as u32 | if copy.spills.is_some() { READS } else { 0 };
            // The call that this stands for would spoil `%rax`.
            let question =
                self.call_with(&thunks::begin_section(kind)) + "\tmovq (%rsp), %rcx; movq %rcx, %rax\n";
            code += &self.unless_zero(&question, &original);
        }
        let [keep, put_back] = copy.spills.as_deref().map(keeping).unwrap_or_default();
        let (again, mut loads, mut exits) = (format!("{original}.again"), 0.., BTreeSet::new());
        code += &keep;
        let is_copied = |part| copy.lines.iter().any(|line| matches!(*line, Line::Label(its) if its == part));
        for line in &copy.lines {
            code += &match *line {
                Line::Instruction(ref instruction) => format!("{instruction}\n"),
                Line::Post(ref post) => self.post(post, is_associative, copy.section.is_some()),
                Line::Load(ref memory, bytes) => {
                    let (site, on) = (bytes << 8 | loads.next().expect("it has no end"), self.label());
                    let note = format!(
                        "\t{}; movq %rcx, {ADDRESS}(%rsp); movl ${site}, %ecx; call *{NOTE_LOAD}@GOTPCREL(%rip)\n",
                        point_at(memory)
                    );
                    self.unless_zero(&note, &on) + &self.judge(false, &on, &again) + &format!("{on}:\n")
                }
                Line::Unwinding(ref directive) if self.unwinds => {
                    self.follow(directive.trim());
                    format!("{directive}\n")
                }
                Line::Unwinding(_) => String::new(),
                Line::Label(part) => format!("{original}.{part}:\n"),
                Line::Jump(ref jump, part) if is_copied(part) => format!("\t{jump} {original}.{part}\n"),
                Line::Jump(ref jump, part) if copy.spills.is_some() => {
                    exits.insert(part);
                    format!("\t{jump} {original}.{part}\n")
                }
                Line::Jump(ref jump, part) => format!("\t{jump} {}\n", return_label(part)),
            };
        }
        for part in exits {
            code += &format!("{original}.{part}:\n{}", self.judge(true, &return_label(part), &again));
        }
        code.extend(copy.spills.is_some().then(|| format!("{again}:\n{put_back}")));
        Some(format!("{code}{original}:\n"))
    }

    /// Goes `on` if the runtime lets a reading section. Otherwise it jumps to `again`, with the room of what was [kept](keeping) in `%rax`.
    fn judge(&mut self, is_over: bool, on: &str, again: &str) -> String {
        let (call, sound) = (self.call_with(&thunks::judge(is_over)), self.label());
        let question = format!("{call}\tmovq (%rsp), %rcx; jrcxz {sound}; movq %rcx, %rax\n{sound}:\n");
        self.unless_zero(&question, on) + &format!("\tjmp {again}\n")
    }

    /// Runs `steps` below the red zone, and jumps to a label if they leave zero in `%rcx`. The flags are kept.
    fn unless_zero(&mut self, steps: &str, label: &str) -> String {
        let ([zero, on], lower) = ([(); 2].map(|()| self.label()), self.unwind(FRAME));
        let leave = format!("movq {SPARE}(%rsp), %rcx; leaq {FRAME}(%rsp), %rsp; {}", self.unwind(-FRAME));
        format!(
            "\tleaq -{FRAME}(%rsp), %rsp; {lower}; movq %rcx, {SPARE}(%rsp)\n{steps}\tjrcxz {zero}\n\
             \t{leave}; jmp {on}; {lower}\n{zero}: {leave}; jmp {label}\n{on}:\n"
        )
    }

    fn post(&mut self, post: &Post, is_associative: bool, is_in_section: bool) -> String {
        let &Post { target: (ref target, offset), operation, bytes, lanes, ref operands, has_avx } = post;
        let mut steps = borrowing_rcx(&format!(
            "{}; leaq {offset}(%rcx), %rcx; movq %rcx, {ADDRESS}(%rsp)",
            point_at(target)
        ));
        for (operand, place) in operands.iter().zip([0, SECOND_FACTOR]) {
            steps += &self.put_operand(operand, place, has_avx, operation.is_fused());
        }
        let posting = Posting { operation, bytes, lanes, is_associative, is_in_section }.into();
        let slowly = self.call_with(&thunks::post(posting));
        steps += &if lanes > 1 || operation.is_fused() {
            slowly
        } else {
            let [slow, done] = [(); 2].map(|()| self.label());
            format!(
                "\tmovl ${posting}, %ecx; call *{POST_QUICKLY}@GOTPCREL(%rip); jrcxz {slow}; jmp {done}\n\
                 {slow}:\n{slowly}{done}: movq {SPARE}(%rsp), %rcx\n"
            )
        };
        let (lower, raise) = (self.unwind(FRAME), self.unwind(-FRAME));
        format!(
            "\tleaq -{FRAME}(%rsp), %rsp; {lower}; movq %rcx, {SPARE}(%rsp)\n{steps}\tleaq {FRAME}(%rsp), %rsp; {raise}\n"
        )
    }

    /// Copies an operand to `place` in the buffer. What follows it there is left undefined.
    fn put_operand(
        &mut self,
        &Operand { ref source, offset, bytes }: &Operand,
        place: isize,
        has_avx: bool,
        is_factor: bool,
    ) -> String {
        let from_memory = |memory: &str| {
            let [load, into] = match bytes {
                1 => ["movzbl", "%ecx"],
                2 => ["movzwl", "%ecx"],
                4 => ["movl", "%ecx"],
                _ => ["movq", "%rcx"],
            };
            let word = |at: usize| {
                let copy =
                    format!("{load} {}(%rcx), {into}; movq %rcx, {}(%rsp)", offset + at, place + at as isize);
                borrowing_rcx(&format!("{memory}; {copy}"))
            };
            String::from_iter((0..bytes).step_by(8).map(word))
        };
        match source {
            Source::Register(name) => match name.strip_prefix("xmm") {
                // Only its own part fits beside the other factor.
                Some(number) if is_factor && offset > 0 => {
                    let is_wide = offset >= 32 || number.parse().is_ok_and(|number: u8| number >= 16);
                    let (extract, width) =
                        if is_wide { ("vextractf32x4", "z") } else { ("vextractf128", "y") };
                    format!("\t{extract} ${}, %{width}mm{number}, {place}(%rsp)\n", offset / 16)
                }
                Some(number) => {
                    let width = ["x", "y", "z", "z"][(offset + bytes - 1) / 16];
                    let whole = format!(
                        "\t{}movups %{width}mm{number}, {place}(%rsp)\n",
                        if has_avx { "v" } else { "" }
                    );
                    if offset == 0 {
                        whole
                    } else {
                        whole + &from_memory(&format!("leaq {place}(%rsp), %rcx"))
                    }
                }
                None => put(&format!("%r{}", name.trim_start_matches('r')), 'q', place),
            },
            Source::Number(number) => {
                borrowing_rcx(&format!("movabsq ${number}, %rcx; movq %rcx, {place}(%rsp)"))
            }
            Source::Memory(memory) => from_memory(&point_at(memory)),
            Source::OtherOf([one, other]) => {
                let [second, neither, done] = [(); 3].map(|()| self.label());
                let unless_target = |memory, label| {
                    borrowing_rcx(&format!("{}; cmpq %rcx, {ADDRESS}(%rsp)", point_at(memory)))
                        + &format!("\tjne {label}\n")
                };
                [
                    unless_target(one, &second) + &from_memory(&point_at(other)),
                    format!("\tjmp {done}\n{second}:\n")
                        + &unless_target(other, &neither)
                        + &from_memory(&point_at(one)),
                    format!(
                        "\tjmp {done}\n{neither}:\n{}{done}:\n",
                        self.call_with(&thunks::post(Posting::REFUSED))
                    ),
                ]
                .concat()
            }
        }
    }
}
