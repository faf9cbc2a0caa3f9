//! Calls that can stand anywhere in compiled code, because they keep every register, the flags and the red zone.
//!
//! The instruction that made an access stays, but works on a buffer on the stack. A thunk fills that by `__atomic_load_N`
//! before it, or empties it by `__atomic_store_N` after it. From the stack pointer up lie the buffer, the address of the
//! access, a word in which `%rax` is kept meanwhile, and the red zone.

use crate::orders::{ACQUIRE, RELEASE, SEQ_CST, VOLATILE_RELEASE};
use std::collections::BTreeSet;

/// Where the address lies, after a buffer for the widest access.
const ADDRESS: isize = 64;
const SPARE: isize = ADDRESS + 8;
const RED_ZONE: isize = 128;
const FRAME: isize = SPARE + 8 + RED_ZONE;

/// What one instruction does with its operand in memory.
#[derive(Clone, Copy)]
pub struct Access {
    pub bytes: usize,
    pub loads: bool,
    pub stores: bool,
    /// Whether an atomic built-in function makes it, rather than `volatile`.
    pub built_in: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Thunk {
    Load(usize),
    /// With its memory order.
    Store(usize, u32),
    Exchange(usize),
    Fence,
}

impl Thunk {
    fn name(self) -> String {
        match self {
            Self::Load(bytes) => format!("lockclock.load_{bytes}"),
            Self::Store(bytes, order) => format!("lockclock.store_{bytes}.{order}"),
            Self::Exchange(bytes) => format!("lockclock.exchange_{bytes}"),
            Self::Fence => "lockclock.fence".into(),
        }
    }

    /// Its calls. The buffer begins at `16(%rbp)`. More than 8 bytes go word by word, as they may in hardware.
    fn body(self) -> String {
        let (Self::Load(bytes) | Self::Store(bytes, _) | Self::Exchange(bytes)) = self else {
            return format!("\tmovl ${SEQ_CST}, %edi\n\tcall atomic_thread_fence@PLT\n");
        };
        let size = bytes.min(8);
        let word = |offset| {
            let (address, buffer) = (16 + ADDRESS, 16 + offset);
            let (give, take) = (format!("movq {buffer}(%rbp), %rsi"), format!("movq %rax, {buffer}(%rbp)"));
            let call = match self {
                Self::Store(_, order) => {
                    format!("{give}; movl ${order}, %edx; call __atomic_store_{size}@PLT")
                }
                Self::Exchange(_) => {
                    format!("{give}; movl ${SEQ_CST}, %edx; call __atomic_exchange_{size}@PLT; {take}")
                }
                _ => format!("movl ${ACQUIRE}, %esi; call __atomic_load_{size}@PLT; {take}"),
            };
            format!("\tmovq {address}(%rbp), %rdi\n\taddq ${offset}, %rdi\n\t{call}\n")
        };
        (0..bytes).step_by(8).map(word).collect()
    }
}

/// A processor's vector registers.
struct Vectors {
    /// The bits of `XCR0` that say it has them.
    enabled: u8,
    mover: &'static str,
    prefix: &'static str,
    count: usize,
    masks: usize,
}

const SSE: Vectors = Vectors { enabled: 0x2, mover: "movaps", prefix: "xmm", count: 16, masks: 0 };
const AVX: Vectors = Vectors { enabled: 0x4, mover: "vmovaps", prefix: "ymm", count: 16, masks: 0 };
const AVX512: Vectors = Vectors { enabled: 0xe0, mover: "vmovaps", prefix: "zmm", count: 32, masks: 8 };

impl Vectors {
    /// `body`, between saving these registers and restoring them.
    fn kept_around(&self, body: &str) -> String {
        let vectors = (0..self.count).map(|index| (self.mover, format!("%{}{index}", self.prefix)));
        let masks = (0..self.masks).map(|index| ("kmovq", format!("%k{index}")));
        let moves = vectors.chain(masks).zip((0..).step_by(64)).map(|((mover, register), at)| {
            (format!("\t{mover} {register}, {at}(%rsp)\n"), format!("\t{mover} {at}(%rsp), {register}\n"))
        });
        let (save, restore): (String, String) = moves.unzip();
        format!("\tsubq ${}, %rsp\n\tandq $-64, %rsp\n{save}{body}{restore}", 64 * (self.count + self.masks))
    }
}

/// The thunks of one file of assembly.
pub struct Thunks<'a> {
    assembly: &'a str,
    used: BTreeSet<Thunk>,
    /// Whether the file is in Intel's syntax, which the calls are not.
    intel: bool,
    /// Whether an unwinder now finds the frame by the stack pointer, and so must be told when that moves.
    unwinds_by_rsp: bool,
    remembered: Vec<bool>,
}

impl<'a> Thunks<'a> {
    pub fn new(assembly: &'a str) -> Self {
        Self { assembly, used: BTreeSet::new(), intel: false, unwinds_by_rsp: false, remembered: Vec::new() }
    }

    /// Must be shown each of the compiler's directives.
    pub fn follow(&mut self, directive: &str) {
        let (name, operands) = directive.split_once(' ').unwrap_or((directive, ""));
        match name {
            ".intel_syntax" => self.intel = true,
            ".cfi_startproc" => self.unwinds_by_rsp = true,
            ".cfi_endproc" => self.unwinds_by_rsp = false,
            ".cfi_def_cfa" | ".cfi_def_cfa_register" => self.unwinds_by_rsp = operands.starts_with('7'),
            ".cfi_remember_state" => self.remembered.push(self.unwinds_by_rsp),
            ".cfi_restore_state" => self.unwinds_by_rsp = self.remembered.pop().unwrap_or_default(),
            _ => {}
        }
    }

    /// What takes the place of a sequentially consistent fence.
    pub fn fence(&mut self) -> Option<String> {
        let call = self.call(Thunk::Fence);
        (!self.intel).then(|| self.move_stack(-RED_ZONE) + &call + &self.move_stack(RED_ZONE))
    }

    /// What takes the place of an instruction that makes `access`, if anything can.
    pub fn access(&mut self, instruction: &str, access: Access) -> Option<String> {
        let (mnemonic, operands) = instruction.trim().split_once('\t')?;
        let mut in_memory =
            regex!(r"(?:[^,({ ]|\([^)]*\))+(?:\{[^}]*\})*").find_iter(operands).filter_map(|operand| {
                operand.as_str().split('{').next().filter(|it| !it.starts_with(['%', '$']))
            });
        let (Some(memory), None) = (in_memory.next(), in_memory.next()) else { return None };
        let leaves = regex!(r"^(j|call|pop[wq]|notrack)").is_match(mnemonic);
        if self.intel || leaves || !access.bytes.is_power_of_two() || access.bytes > ADDRESS as usize {
            return None;
        }

        let address = if mnemonic.starts_with("movabs") {
            format!("\tmovabsq ${memory}, %rax\n")
        } else if memory.contains("(%rsp") {
            format!("\tleaq {memory}, %rax\n\tleaq {FRAME}(%rax), %rax\n")
        } else {
            format!("\tleaq {memory}, %rax\n")
        };
        let at = memory.as_ptr().addr() - operands.as_ptr().addr();
        let (before, after) = (&operands[..at], &operands[at + memory.len()..]);
        let (exchanges, pushed) = (mnemonic.starts_with("xchg"), if mnemonic == "pushq" { 8 } else { 0 });
        let on_buffer = if pushed > 0 {
            through_rax("\tmovq (%rsp), %rax\n", FRAME - pushed)
        } else if (mnemonic, before) == ("movq", "%rsp, ") {
            through_rax(&format!("\tleaq {FRAME}(%rsp), %rax\n"), 0)
        } else if [before, after].iter().any(|others| regex!(r"%[re]?sp").is_match(others)) {
            return None;
        } else if exchanges {
            let register = [before, after].concat().replace([',', ' '], "");
            format!(
                "\tmov {register}, (%rsp)\n{}\tmov (%rsp), {register}\n",
                self.call(Thunk::Exchange(access.bytes))
            )
        } else {
            format!("\t{} {before}(%rsp){after}\n", mnemonic.replace("movabs", "mov"))
        };
        let order = if access.built_in { RELEASE } else { VOLATILE_RELEASE };
        let mut code = self.move_stack(-FRAME) + &through_rax(&address, ADDRESS);
        code.extend((access.loads && !exchanges).then(|| self.call(Thunk::Load(access.bytes))));
        code += &on_buffer;
        code.extend((access.stores && !exchanges).then(|| self.call(Thunk::Store(access.bytes, order))));
        Some(code + &self.move_stack(FRAME - pushed))
    }

    fn call(&mut self, thunk: Thunk) -> String {
        self.used.insert(thunk);
        format!("\tcall {}\n", thunk.name())
    }

    /// By `lea`, which leaves the flags alone.
    fn move_stack(&self, bytes: isize) -> String {
        let mut code = format!("\tleaq {bytes}(%rsp), %rsp\n");
        code.extend(self.unwinds_by_rsp.then(|| format!("\t.cfi_adjust_cfa_offset {}\n", -bytes)));
        code
    }

    /// The thunks that have been used, as local functions.
    pub fn definitions(&self) -> String {
        if self.intel || self.used.is_empty() {
            return String::new();
        }
        // A caller in this file may keep values in registers that its callee seems not to use. So all that the file names are
        // kept, if the processor has them: a file may hold versions of a function for several processors.
        let named = [(&AVX512, regex!(r"%(zmm|k\d|[xy]mm(1[6-9]|[23]\d))")), (&AVX, regex!("%[yz]mm"))];
        let wide: Vec<_> = named.iter().filter(|it| it.1.is_match(self.assembly)).map(|it| it.0).collect();
        self.used.iter().map(|thunk| define(&thunk.name(), &thunk.body(), &wide)).collect()
    }
}

/// Puts what `compute` leaves in `%rax` at `place` on the stack, and keeps that register.
fn through_rax(compute: &str, place: isize) -> String {
    format!("\tmovq %rax, {SPARE}(%rsp)\n{compute}\tmovq %rax, {place}(%rsp)\n\tmovq {SPARE}(%rsp), %rax\n")
}

fn define(name: &str, body: &str, wide: &[&Vectors]) -> String {
    let mut kept = String::from(if wide.is_empty() { "" } else { "\txorl %ecx, %ecx\n\txgetbv\n" });
    for vectors in wide {
        kept += &format!(
            "\ttestb ${}, %al\n\tjz 1f\n{}\tjmp 2f\n1:\n",
            vectors.enabled,
            vectors.kept_around(body)
        );
    }
    kept += &SSE.kept_around(body);
    format!(include_str!("thunk.s"), name = name, kept = kept)
}
