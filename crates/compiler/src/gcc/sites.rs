//! What takes the place of an instruction that may synchronise. It keeps the registers, the flags and the red zone as that would.
//!
//! Where the runtime is not loaded, the instruction itself runs. Otherwise a thunk makes the access, and the instruction, without
//! its lock, works on a buffer: after the thunk has put the old value there, or before it takes the new one from there.

use super::access::{Access, Operation};
use super::thunks::{self, ADDRESS, OPERAND};
use crate::link::RUNTIME_SYMBOL;
use crate::orders::{ACQUIRE, VOLATILE_RELEASE};

/// Where `%rcx` is kept while it is borrowed, above what the thunks use.
const SPARE: isize = OPERAND + 8;
const RED_ZONE: isize = 128;
const FRAME: isize = SPARE + 8 + RED_ZONE;

/// An instruction in AT&T's syntax, cut round its operand in memory.
struct Parts<'a> {
    mnemonic: &'a str,
    before: &'a str,
    memory: &'a str,
    after: &'a str,
}

impl<'a> Parts<'a> {
    fn of(instruction: &'a str) -> Option<Self> {
        let (mnemonic, operands) = instruction.trim().trim_start_matches("lock ").split_once('\t')?;
        let all = regex!(r"\{[^}]*\}|(?:[^,({ ]|\([^)]*\))+").find_iter(operands);
        let mut in_memory = all.filter(|operand| !operand.as_str().starts_with(['%', '$', '{']));
        let (Some(memory), None) = (in_memory.next(), in_memory.next()) else { return None };
        let (before, after) = (&operands[..memory.start()], &operands[memory.end()..]);
        Some(Self { mnemonic, before, memory: memory.as_str(), after })
    }

    /// Puts the address where the thunks look for it.
    fn address(&self) -> String {
        let memory = self.memory;
        let compute = if self.mnemonic.starts_with("movabs") {
            format!("movabsq ${memory}, %rcx")
        } else if memory.contains("(%rsp") {
            format!("leaq {memory}, %rcx; leaq {FRAME}(%rcx), %rcx")
        } else {
            format!("leaq {memory}, %rcx")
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
        let unwind = |bytes: isize| {
            if self.unwinds_by_rsp { format!(".cfi_adjust_cfa_offset {bytes}") } else { String::new() }
        };
        let (lower, raise) = (unwind(FRAME), unwind(-FRAME));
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
            format!("\t.weak {RUNTIME_SYMBOL}\n{}", thunks::thunk(assembly))
        }
    }

    fn label(&mut self) -> String {
        self.labels += 1;
        format!(".Llockclock{}", self.labels)
    }

    /// A call of the thunk, and its stub, which an unwinder must take for a function of its own.
    fn call(&mut self, access: Access) -> String {
        let (stub, after, calls) = (self.label(), self.label(), thunks::calls(access));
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
