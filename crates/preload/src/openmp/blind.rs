//! Tells from a critical section's machine code whether it is *blind*: it changes one word, and its thread learns nothing of that.
//!
//! Why it is safe. The section is run on paper, from the return of the call that begins it to the call that ends it. A value is known
//! only if it does not come from the word. Each branch and each address must be known, and so must every register that outlasts
//! a call. Anything that is not understood makes the section an ordinary one.

use crate::atomics::code::{bytes, decoder};
use crate::atomics::foresight::Caller;
use crate::base::image;
use iced_x86::{FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register};
use lockclock::runtime;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const MOST_INSTRUCTIONS: usize = 32;
const LONGEST_INSTRUCTION: usize = 15;
/// How far above the stack pointer the caller's frame is taken to reach.
const FRAME_BYTES: u64 = 1 << 16;

/// None of these chooses between its operands, as a conditional move or a mask does. The word could otherwise decide whether the
/// program's source reads what the compiler has loaded in any case.
#[rustfmt::skip]
const UNDERSTOOD: [Mnemonic; 26] = {
    use Mnemonic::*;
    [
        Mov, Movzx, Movsx, Movsxd, Lea, Add, Sub, Inc, Dec, Cmp, Test, Pop, Leave, Nop, Vzeroupper, Movaps, Movapd, Vmovaps,
        Movss, Movsd, Vmovss, Vmovsd, Addss, Addsd, Vaddss, Vaddsd,
    ]
};

/// The last slot of a program's table that was found to lead to the end of a section.
static ENDING_SLOT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy)]
struct Value {
    bits: u64,
    /// It was loaded from outside the frame. Before the lock is held it may be stale, so it is not followed.
    is_loaded: bool,
}

struct Walk {
    registers: [Option<Value>; 16],
    is_zero: Option<bool>,
    frame: Range<u64>,
    /// The bytes whose values count as unknown, and those that have been stored to.
    hidden: Range<u64>,
    stored: Option<Range<u64>>,
}

/// The word that the caller's section would change if it ran now, if it is blind.
pub fn word_of(caller: &Caller) -> Option<Range<u64>> {
    runtime::privately(|| {
        let word = Walk::new(caller, 0..0).run(caller.next as u64)?;
        let is_plain = word.end - word.start <= 8 && word.start.is_multiple_of(word.end - word.start);
        let again = Walk::new(caller, word.clone()).run(caller.next as u64)?;
        (again == word && is_plain && runtime::is_shared(word.start as usize)).then_some(word)
    })
}

fn instruction_at(address: u64) -> Instruction {
    // SAFETY: the program is about to run it, and the decoder reads no further than its end.
    decoder(unsafe { bytes(address as usize..address as usize + LONGEST_INSTRUCTION) }).decode()
}

/// Whether a call or a jump leads to the end of a critical section. Its slot may have yet to be filled in.
fn ends_section(mut jump: Instruction) -> bool {
    if jump.op0_kind() == OpKind::NearBranch64 {
        jump = instruction_at(jump.near_branch_target());
        if jump.mnemonic() == Mnemonic::Endbr64 {
            jump = instruction_at(jump.next_ip());
        }
        if jump.mnemonic() != Mnemonic::Jmp {
            return false;
        }
    }
    let (slot, is_ending) = (jump.ip_rel_memory_address(), |name| {
        [c"GOMP_critical_end", c"GOMP_critical_name_end", c"__kmpc_end_critical"].contains(&name)
    });
    let is_it = jump.is_ip_rel_memory_operand()
        && (ENDING_SLOT.load(Relaxed) == slot
            || image::around(slot as usize)
                .and_then(|it| it.name_of_slot(slot as usize))
                .is_some_and(is_ending));
    if is_it {
        ENDING_SLOT.store(slot, Relaxed);
    }
    is_it
}

fn writes(access: OpAccess) -> bool {
    ![OpAccess::Read, OpAccess::CondRead, OpAccess::NoMemAccess].contains(&access)
}

impl Walk {
    fn new(caller: &Caller, hidden: Range<u64>) -> Self {
        let (mut registers, stack) = ([None; 16], caller.stack() as u64);
        for (register, bits) in caller.registers() {
            registers[register.number()] = Some(Value { bits, is_loaded: false });
        }
        Self { registers, is_zero: None, frame: stack..stack + FRAME_BYTES, hidden, stored: None }
    }

    fn run(mut self, mut next: u64) -> Option<Range<u64>> {
        let mut factory = InstructionInfoFactory::new();
        for _ in 0..MOST_INSTRUCTIONS {
            let instruction = instruction_at(next);
            next = instruction.next_ip();
            match (instruction.flow_control(), instruction.mnemonic()) {
                (FlowControl::Next, _) => self.step(&instruction, &mut factory)?,
                (_, mnemonic @ (Mnemonic::Je | Mnemonic::Jne)) => {
                    if self.is_zero? == (mnemonic == Mnemonic::Je) {
                        next = instruction.near_branch_target();
                    }
                }
                (_, Mnemonic::Call | Mnemonic::Jmp) if ends_section(instruction) => {
                    let has_learnt = Caller::outlasting().any(|it| self.registers[it.number()].is_none());
                    return self.stored.filter(|_| !has_learnt);
                }
                (FlowControl::UnconditionalBranch, _) => next = instruction.near_branch_target(),
                _ => return None,
            }
        }
        None
    }

    fn step(&mut self, instruction: &Instruction, factory: &mut InstructionInfoFactory) -> Option<()> {
        let (info, result) = (factory.info(instruction), self.result_of(instruction));
        (UNDERSTOOD.contains(&instruction.mnemonic()) && !instruction.has_lock_prefix()).then_some(())?;
        if !info.used_memory().is_empty()
            && ![Mnemonic::Pop, Mnemonic::Leave].contains(&instruction.mnemonic())
        {
            self.address(instruction)?;
        }
        for used in info.used_memory().iter().filter(|it| writes(it.access())) {
            let (start, size) = (self.address(instruction)?.bits, used.memory_size().size() as u64);
            (size > 0 && !instruction.is_stack_instruction() && !instruction.is_string_instruction())
                .then_some(())?;
            (*self.stored.get_or_insert(start..start + size) == (start..start + size)).then_some(())?;
        }
        let above = |register| self.of(register).map(|it| Value { bits: it.bits.wrapping_add(8), ..it });
        let (stack, target) = match instruction.mnemonic() {
            Mnemonic::Pop if instruction.op0_register().is_gpr64() => {
                (above(Register::RSP), instruction.op0_register())
            }
            Mnemonic::Leave => (above(Register::RBP), Register::RBP),
            Mnemonic::Cmp | Mnemonic::Test => (None, Register::None),
            _ => (None, instruction.op0_register()),
        };
        let written = info.used_registers().iter().filter(|it| writes(it.access())).map(|it| it.register());
        written.filter(|it| it.is_gpr()).for_each(|it| self.registers[it.full_register().number()] = None);
        if stack.is_some() {
            self.registers[Register::RSP.number()] = stack;
        }
        if target.is_gpr64() || target.is_gpr32() {
            self.registers[target.full_register().number()] = result.map(|it| it.cut(target.size()));
        }
        if instruction.rflags_modified() != 0 {
            let size = if instruction.op0_kind() == OpKind::Memory {
                instruction.memory_size().size()
            } else {
                instruction.op0_register().size()
            };
            self.is_zero = result.map(|it| it.cut(size).bits == 0);
        }
        Some(())
    }

    fn result_of(&self, instruction: &Instruction) -> Option<Value> {
        let combined = |combine: fn(u64, u64) -> u64| {
            let (first, second) = (self.operand(instruction, 0)?, self.operand(instruction, 1)?);
            Some(Value {
                bits: combine(first.bits, second.bits),
                is_loaded: first.is_loaded | second.is_loaded,
            })
        };
        match instruction.mnemonic() {
            Mnemonic::Mov | Mnemonic::Movzx => self.operand(instruction, 1),
            Mnemonic::Lea => self.address(instruction),
            Mnemonic::Add => combined(u64::wrapping_add),
            Mnemonic::Sub | Mnemonic::Cmp => combined(u64::wrapping_sub),
            Mnemonic::Test => combined(|first, second| first & second),
            Mnemonic::Pop => self.load(self.of(Register::RSP)?, 8),
            Mnemonic::Leave => self.load(self.of(Register::RBP)?, 8),
            _ => None,
        }
    }

    fn operand(&self, instruction: &Instruction, index: u32) -> Option<Value> {
        match instruction.op_kind(index) {
            OpKind::Register => self.of(instruction.op_register(index)),
            OpKind::Memory => self.load(self.address(instruction)?, instruction.memory_size().size()),
            _ => Some(Value { bits: instruction.try_immediate(index).ok()?, is_loaded: false }),
        }
    }

    fn of(&self, register: Register) -> Option<Value> {
        let is_low = register.is_gpr() && !(Register::AH..=Register::BH).contains(&register);
        Some(self.registers[is_low.then(|| register.full_register().number())?]?.cut(register.size()))
    }

    /// That of the memory operand, unless it is thread-local.
    fn address(&self, instruction: &Instruction) -> Option<Value> {
        let operand =
            (0..instruction.op_count()).find(|&index| instruction.op_kind(index) == OpKind::Memory)?;
        let mut is_loaded = false;
        let bits = instruction.virtual_address(operand, 0, |register, _, _| match register {
            Register::DS | Register::SS => Some(0),
            _ => self.of(register).inspect(|it| is_loaded |= it.is_loaded).map(|it| it.bits),
        })?;
        Some(Value { bits, is_loaded })
    }

    fn load(&self, Value { bits: start, is_loaded }: Value, size: usize) -> Option<Value> {
        let is_hidden = start < self.hidden.end && self.hidden.start < start + size as u64;
        let is_in_frame = self.frame.contains(&start);
        (!is_loaded && !is_hidden && size <= 8 && (is_in_frame || runtime::is_shared(start as usize)))
            .then_some(())?;
        let mut word = [0; 8];
        // SAFETY: the program is about to load the same bytes.
        unsafe { std::ptr::copy_nonoverlapping(start as *const u8, word.as_mut_ptr(), size) };
        Some(Value { bits: u64::from_le_bytes(word), is_loaded: !is_in_frame })
    }
}

impl Value {
    fn cut(self, size: usize) -> Self {
        Self { bits: self.bits & (u64::MAX >> (64 - 8 * size.clamp(1, 8))), ..self }
    }
}
