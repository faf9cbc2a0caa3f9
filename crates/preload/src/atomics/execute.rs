//! Does the work of an atomic instruction for a thread that has trapped at it.
//!
//! The processor itself runs the same operation at the same width, so every result and flag is its own.

use super::word::Word;
use iced_x86::{Instruction, Mnemonic, OpKind, Register};
use libc::*;
use std::arch::asm;

/// Carry, parity, half carry, zero, sign and overflow.
const ARITHMETIC_FLAGS: u64 = 0x8D5;
const ZERO_FLAG: u64 = 0x40;
/// Where the kernel saves each register, in the order of their numbers in instructions.
const SLOTS: [c_int; 16] = [
    REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI, REG_R8, REG_R9, REG_R10, REG_R11,
    REG_R12, REG_R13, REG_R14, REG_R15,
];

/// The registers that a signal's handler is given, and that its return puts back.
pub struct Registers<'a>(pub &'a mut [greg_t; 23]);

/// All that an operation can read or change, besides the word.
struct Operands {
    word: usize,
    source: u64,
    /// `rax`, `rdx`, `rbx` and `rcx`, for a compare-and-swap.
    implied: [u64; 4],
    flags: u64,
}

impl Registers<'_> {
    /// A register, with what lies above it. `ah` and its kind are rotated down.
    pub fn get(&self, register: Register) -> u64 {
        (self.0[slot(register)] as u64).rotate_right(offset(register))
    }

    pub fn set(&mut self, register: Register, value: u64) {
        self.0[slot(register)] = value.rotate_left(offset(register)) as greg_t;
    }

    /// Takes the arithmetic flags from `flags`.
    pub fn set_flags(&mut self, flags: u64) {
        let others = self.0[REG_EFL as usize] as u64 & !ARITHMETIC_FLAGS;
        self.0[REG_EFL as usize] = (others | flags & ARITHMETIC_FLAGS) as greg_t;
    }

    /// The word that an atomic instruction changes.
    ///
    /// # Safety
    /// The program must have been about to execute it.
    pub unsafe fn word_of(&self, instruction: &Instruction) -> Word {
        // SAFETY: the caller's promise.
        unsafe { Word::new(self.address_in(instruction), instruction.memory_size().size()) }
    }

    fn address_in(&self, instruction: &Instruction) -> usize {
        let value = |register: Register, _, _| Some(if register.is_gpr() { self.get(register) } else { 0 });
        let address = instruction.virtual_address(0, 0, value).expect("every register has a value") as usize;
        if !is_on_a_bit(instruction) || instruction.op1_kind() != OpKind::Register {
            return address;
        }
        // The number of a bit is signed, and may lead into another word.
        let bytes = instruction.memory_size().size() as isize;
        let unused = 64 - 8 * bytes;
        let bit = (self.get(instruction.op1_register()) as isize) << unused >> unused;
        address.wrapping_add_signed(bit.div_euclid(8 * bytes) * bytes)
    }

    /// False if it is a compare-and-swap, and has found another value.
    ///
    /// # Safety
    /// `word` must be the address of the [`Self::word_of`] the instruction, or of a stand-in for that.
    pub unsafe fn execute(&mut self, instruction: &Instruction, word: usize) -> bool {
        let compares =
            matches!(instruction.mnemonic(), Mnemonic::Cmpxchg | Mnemonic::Cmpxchg8b | Mnemonic::Cmpxchg16b);
        let (before, has_failed) = (*self.0, |it: &Self| it.0[REG_EFL as usize] as u64 & ZERO_FLAG == 0);
        // SAFETY: the caller's promise, and the stand-in is as wide and as aligned as any word.
        unsafe {
            // The processor would store the old value again. An inner section's unlock would then save what an outer one had written.
            if compares && lockclock::runtime::is_shared(word) {
                let mut stand_in = Word::new(word, instruction.memory_size().size()).load();
                self.operate(instruction, (&raw mut stand_in).expose_provenance());
                if has_failed(self) {
                    return false;
                }
                *self.0 = before;
            }
            self.operate(instruction, word);
        }
        !compares || !has_failed(self)
    }

    unsafe fn operate(&mut self, instruction: &Instruction, word: usize) {
        const IMPLIED: [Register; 4] = [Register::RAX, Register::RDX, Register::RBX, Register::RCX];
        let (register, bytes) = (instruction.op1_register(), instruction.memory_size().size());
        let source = match register {
            Register::None => instruction.try_immediate(1).unwrap_or(0),
            register => self.get(register),
        };
        let flags = self.0[REG_EFL as usize] as u64;
        let mut operands = Operands {
            word,
            source: if is_on_a_bit(instruction) { source % (8 * bytes as u64) } else { source },
            implied: IMPLIED.map(|register| self.get(register)),
            flags: flags & ARITHMETIC_FLAGS,
        };
        // SAFETY: the caller's promise.
        unsafe { operands.operate(instruction.mnemonic(), bytes) };
        self.set_flags(operands.flags);
        IMPLIED.into_iter().zip(operands.implied).for_each(|(register, value)| self.set(register, value));
        if matches!(instruction.mnemonic(), Mnemonic::Xadd | Mnemonic::Xchg) {
            self.set(register, operands.source);
        }
    }
}

fn slot(register: Register) -> usize {
    SLOTS[register.full_register().number()] as usize
}

fn offset(register: Register) -> u32 {
    if matches!(register, Register::AH | Register::BH | Register::CH | Register::DH) { 8 } else { 0 }
}

/// Whether it changes one bit, which need not lie in the word that its operand names.
fn is_on_a_bit(instruction: &Instruction) -> bool {
    matches!(instruction.mnemonic(), Mnemonic::Bts | Mnemonic::Btr | Mnemonic::Btc)
}

impl Operands {
    /// # Safety
    /// The word must be the program's to change.
    unsafe fn operate(&mut self, mnemonic: Mnemonic, bytes: usize) {
        /// The word's address is in `rdi`, and the source in `rsi`. Rust keeps `rbx` for itself, so `r8` brings that.
        macro_rules! locked {
            ($($text:literal)*) => {
                // SAFETY: the caller's promise. `rbx` is put back.
                unsafe {
                    asm!(
                        "xchg rbx, r8", "push r9", "popfq", concat!("lock ", $($text),*), "pushfq", "pop r9", "xchg rbx, r8",
                        in("rdi") self.word, inout("rsi") self.source, inout("r9") self.flags,
                        inout("rax") self.implied[0], inout("rdx") self.implied[1],
                        in("r8") self.implied[2], in("rcx") self.implied[3],
                    )
                }
            };
        }
        macro_rules! binary {
            ($name:literal) => {
                if bytes == 1 { locked!($name " [rdi], sil") } else { wide!($name) }
            };
        }
        macro_rules! wide {
            ($name:literal) => {
                match bytes {
                    2 => locked!($name " [rdi], si"),
                    4 => locked!($name " [rdi], esi"),
                    _ => locked!($name " [rdi], rsi"),
                }
            };
        }
        macro_rules! unary {
            ($name:literal) => {
                match bytes {
                    1 => locked!($name " byte ptr [rdi]"),
                    2 => locked!($name " word ptr [rdi]"),
                    4 => locked!($name " dword ptr [rdi]"),
                    _ => locked!($name " qword ptr [rdi]"),
                }
            };
        }
        match mnemonic {
            Mnemonic::Add => binary!("add"),
            Mnemonic::Adc => binary!("adc"),
            Mnemonic::Sub => binary!("sub"),
            Mnemonic::Sbb => binary!("sbb"),
            Mnemonic::And => binary!("and"),
            Mnemonic::Or => binary!("or"),
            Mnemonic::Xor => binary!("xor"),
            Mnemonic::Xadd => binary!("xadd"),
            Mnemonic::Xchg => binary!("xchg"),
            Mnemonic::Cmpxchg => binary!("cmpxchg"),
            Mnemonic::Bts => wide!("bts"),
            Mnemonic::Btr => wide!("btr"),
            Mnemonic::Btc => wide!("btc"),
            Mnemonic::Inc => unary!("inc"),
            Mnemonic::Dec => unary!("dec"),
            Mnemonic::Neg => unary!("neg"),
            Mnemonic::Not => unary!("not"),
            Mnemonic::Cmpxchg8b => locked!("cmpxchg8b [rdi]"),
            Mnemonic::Cmpxchg16b => locked!("cmpxchg16b [rdi]"),
            other => unreachable!("{other:?} cannot be locked"),
        }
    }
}
