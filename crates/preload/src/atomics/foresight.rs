//! Works out which memory a function will use just after a call returns to it.

use super::code::{bytes, decoder};
use iced_x86::{FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;

const MOST_INSTRUCTIONS: usize = 32;
const WIDEST_STORE: u64 = 64;

/// The registers that a call keeps, and then the address that it returns to, as they lie on its stack.
#[repr(C)]
pub struct Caller {
    pub(super) kept: [u64; KEPT.len()],
    pub(super) next: usize,
}

/// The body of a naked function, which calls another with its [`Caller`] and its first argument.
macro_rules! show_caller {
    ($function:ident) => {
        std::arch::naked_asm!(
            ".cfi_startproc",
            ".irp register, r15, r14, r13, r12, rbp, rbx",
            "push \\register",
            ".cfi_adjust_cfa_offset 8",
            ".endr",
            "mov rsi, rdi",
            "mov rdi, rsp",
            "push rax",
            ".cfi_adjust_cfa_offset 8",
            "call {}",
            "add rsp, 56",
            ".cfi_adjust_cfa_offset -56",
            "ret",
            ".cfi_endproc",
            sym $function,
        )
    };
}
pub(crate) use show_caller;

const KEPT: [Register; 6] =
    [Register::RBX, Register::RBP, Register::R12, Register::R13, Register::R14, Register::R15];

#[derive(Default)]
struct Known {
    /// The general registers. A pointer into shared memory stays as it is when an unknown offset is added.
    values: [Option<u64>; 16],
    /// Where the instructions so far will have stored.
    stores: Vec<Option<u64>>,
}

impl Caller {
    /// Its stack pointer.
    pub(super) fn stack(&self) -> usize {
        std::ptr::from_ref(self).addr() + size_of::<Self>()
    }

    /// Whether it uses shared memory before its next branch or call, as far as moves and sums tell.
    pub fn will_use_shared_memory(&self) -> bool {
        let (mut known, mut factory) = (Known::default(), InstructionInfoFactory::new());
        KEPT.iter()
            .zip(self.kept)
            .for_each(|(register, value)| known.values[register.number()] = Some(value));
        known.values[Register::RSP.number()] = Some(self.stack() as u64);
        // SAFETY: the decoder reads no further than the instructions that are about to be run.
        let code = unsafe { bytes(self.next..self.next + PAGE_SIZE) };
        let is_straight = |instruction: &Instruction| instruction.flow_control() == FlowControl::Next;
        for instruction in decoder(code).into_iter().take(MOST_INSTRUCTIONS).take_while(is_straight) {
            let (address, info) = (known.address(&instruction), factory.info(&instruction));
            if !info.used_memory().is_empty()
                && address.or(known.shared_part_of(&instruction)).is_some_and(is_shared)
            {
                return true;
            }
            let result = known.result_of(&instruction);
            let stores = info
                .used_memory()
                .iter()
                .filter(|it| ![OpAccess::Read, OpAccess::CondRead].contains(&it.access()));
            known.stores.extend(stores.map(|_| address));
            let written = info
                .used_registers()
                .iter()
                .filter(|it| ![OpAccess::Read, OpAccess::CondRead].contains(&it.access()));
            for register in written.map(|it| it.register().full_register()).filter(|it| it.is_gpr64()) {
                known.values[register.number()] = result;
            }
        }
        false
    }
}

fn is_shared(address: u64) -> bool {
    runtime::is_shared(address as usize)
}

impl Known {
    fn shared_part_of(&self, instruction: &Instruction) -> Option<u64> {
        [instruction.memory_base(), instruction.memory_index()]
            .into_iter()
            .filter_map(|it| self.of(it))
            .find(|&it| is_shared(it))
    }

    fn of(&self, register: Register) -> Option<u64> {
        let whole = self.values[register.is_gpr().then(|| register.full_register().number())?];
        whole
            .filter(|_| register.is_gpr64())
            .or(whole.filter(|_| register.is_gpr32()).map(|it| it as u32 as u64))
    }

    /// That of the memory operand, unless it is thread-local.
    fn address(&self, instruction: &Instruction) -> Option<u64> {
        let operand =
            (0..instruction.op_count()).find(|&index| instruction.op_kind(index) == OpKind::Memory)?;
        instruction.virtual_address(operand, 0, |register, _, _| match register {
            Register::DS | Register::SS => Some(0),
            _ => self.of(register),
        })
    }

    /// What an instruction that works out an address leaves in its first operand.
    fn result_of(&self, instruction: &Instruction) -> Option<u64> {
        let is_unchanged =
            |load: &u64| self.stores.iter().all(|it| it.is_some_and(|it| it.abs_diff(*load) >= WIDEST_STORE));
        let second = || match instruction.op1_kind() {
            OpKind::Register => self.of(instruction.op1_register()),
            // SAFETY: the program is about to load the same private bytes.
            OpKind::Memory => self.address(instruction).filter(is_unchanged).and_then(|address| unsafe {
                match instruction.memory_size().size() {
                    8 => Some((address as *const u64).read_unaligned()),
                    4 => Some((address as *const u32).read_unaligned().into()),
                    _ => None,
                }
            }),
            _ => instruction.try_immediate(1).ok(),
        };
        let target = instruction.op0_register();
        let result = match instruction.mnemonic() {
            Mnemonic::Cdqe => return Some(self.of(Register::EAX)? as i32 as u64),
            _ if !target.is_gpr64() && !target.is_gpr32() => return None,
            Mnemonic::Mov => second()?,
            Mnemonic::Movsxd => second()? as i32 as u64,
            Mnemonic::Lea => self.address(instruction).or(self.shared_part_of(instruction))?,
            Mnemonic::Add => match (self.of(target), second()) {
                (Some(first), Some(second)) => first.wrapping_add(second),
                (first, second) => first.or(second).filter(|&it| is_shared(it))?,
            },
            Mnemonic::Sub => self.of(target).filter(|&it| is_shared(it))?,
            Mnemonic::Shl => self.of(target)?.wrapping_shl(second()? as u32),
            _ => return None,
        };
        Some(if target.is_gpr32() { result as u32 as u64 } else { result })
    }
}
