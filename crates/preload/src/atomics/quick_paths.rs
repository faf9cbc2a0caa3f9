//! Two acquire loads in libstdc++'s headers, after which a thread goes on to use what others wrote.
//!
//! The last owner of a `shared_ptr` destroys its object, and a `future` that is ready gives its result, with no
//! read-modify-write. The loads are plain moves, but each is followed by a test with a rare constant, and that can be
//! made to trap. Other instructions look the same. Their values soon give them away, and they then trap no more.
//!
//! Why it is safe. Whoever stored the value had published first, so the thread only has to be rid of its stale pages.
//! An instruction that is taken for such a test by mistake gives its usual result.

use super::execute::Registers;
use iced_x86::{Instruction, Mnemonic, OpKind, Register};
use std::arch::asm;

/// The two counts of a `shared_ptr`, read as one word, when there is no other reference of either kind.
const SOLE_OWNER: u64 = 1 << 32 | 1;
/// The bits of a `future`'s word that hold its state. The other one says that a thread waits.
const STATE_BITS: u64 = 0x7FFF_FFFF;
/// Part of the name of a function that every file which waits for a `future` needs.
pub const WAIT_FOR_FUTURE: &[u8] = b"_M_futex_wait_until";
/// How far ahead of its test a compiler may put the load, in instructions.
const REACH: usize = 6;

/// What the values of a test say.
pub enum Path {
    Quick,
    Slow,
    /// It is no such test.
    Neither,
}

/// The addresses of what may be such tests, in one function.
pub fn tests_in(code: &[Instruction], has_futures: bool) -> impl Iterator<Item = usize> {
    let sole_owner: Vec<_> =
        code.iter().filter(|it| has_immediate(it, SOLE_OWNER)).map(Instruction::op0_register).collect();
    let is_test = move |&(index, instruction): &(usize, &Instruction)| {
        let before = &code[index.saturating_sub(REACH)..index];
        let (first, second) = (instruction.op0_register(), instruction.op1_register());
        let are_counts = |constant, word| sole_owner.contains(&constant) && is_loaded(word, before);
        match instruction.mnemonic() {
            Mnemonic::Cmp if first.is_gpr64() && second.is_gpr64() => {
                are_counts(first, second) || are_counts(second, first)
            }
            Mnemonic::And if has_futures && first.is_gpr32() => {
                has_immediate(instruction, STATE_BITS) && is_loaded(first, before)
            }
            _ => false,
        }
    };
    code.iter().enumerate().filter(is_test).map(|(_, instruction)| instruction.ip() as usize)
}

fn has_immediate(instruction: &Instruction, value: u64) -> bool {
    instruction.try_immediate(1).is_ok_and(|immediate| immediate == value)
}

fn is_loaded(register: Register, before: &[Instruction]) -> bool {
    let is_load = |it: &Instruction| it.mnemonic() == Mnemonic::Mov && it.op1_kind() == OpKind::Memory;
    before.iter().any(|it| is_load(it) && it.op0_register() == register)
}

/// Whether an instruction that has trapped is one of the tests. Atomics and fences have no register in first place.
pub fn is_test(instruction: &Instruction) -> bool {
    instruction.op0_register() != Register::None
}

/// Does the work of a test.
pub fn perform(instruction: &Instruction, registers: &mut Registers) -> Path {
    let mut value = registers.get(instruction.op0_register());
    let flags: u64;
    let path = if instruction.mnemonic() == Mnemonic::Cmp {
        let other = registers.get(instruction.op1_register());
        // SAFETY: it changes only the flags.
        unsafe { asm!("cmp {}, {}", "pushfq", "pop {}", in(reg) value, in(reg) other, lateout(reg) flags) };
        match (value, other) {
            (SOLE_OWNER, SOLE_OWNER) => Path::Quick,
            (SOLE_OWNER, _) | (_, SOLE_OWNER) => Path::Slow,
            _ => Path::Neither,
        }
    } else {
        // SAFETY: it changes only its operand and the flags.
        unsafe {
            asm!("and {:e}, {}", "pushfq", "pop {}", inout(reg) value, const STATE_BITS, lateout(reg) flags)
        };
        match value {
            0 => Path::Slow,
            1 => Path::Quick,
            _ => Path::Neither,
        }
    };
    registers.set(instruction.op0_register(), value);
    registers.set_flags(flags);
    path
}
