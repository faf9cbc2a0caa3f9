//! Runs the program's instructions on a copy of a thread's [`Registers`], and on memory that the caller supplies.
//!
//! Jumps, the stack and string moves are done here. Any other instruction is encoded again with its memory operand in a buffer,
//! and the processor runs that, so every result and flag is its own.
//!
//! Why it is safe. Only the kinds of instruction in [`FEATURES`] are run, and of those only such as go on to the next, use
//! nothing but ordinary registers and one operand in memory, and cannot fault there. All else is refused.

mod registers;
mod room;

pub(super) use registers::{FLAGS, GENERAL, Registers, put_back_general, vector_parts};
pub(super) use room::room_for_stretches;

pub use room::emulators_pages;

use iced_x86::Register::{RAX, RBP, RCX, RDI, RSI, RSP};
use iced_x86::{
    Code, ConditionCode, CpuidFeature, Encoder, FlowControl, Instruction, InstructionInfo,
    InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register, UsedMemory,
};
use registers::Line;

const FEATURES: &[CpuidFeature] = {
    use CpuidFeature::*;
    &[
        INTEL8086,
        INTEL186,
        INTEL386,
        INTEL486,
        X64,
        CMOV,
        CX8,
        CMPXCHG16B,
        MOVBE,
        POPCNT,
        LZCNT,
        BMI1,
        BMI2,
        ADX,
        FPU,
        FPU387,
        SSE,
        SSE2,
        SSE3,
        SSSE3,
        SSE4_1,
        SSE4_2,
        AVX,
        AVX2,
        FMA,
        F16C,
        AVX512F,
        AVX512VL,
        AVX512BW,
        AVX512DQ,
        AVX512CD,
        AVX512_VBMI,
        AVX512_VPOPCNTDQ,
        HLE_or_RTM,
    ]
};
/// Those among them that can fault, that order memory, or whose operand is not simply the bytes that it names.
const REFUSED: &[Mnemonic] = {
    use Mnemonic::*;
    &[
        Div,
        Idiv,
        Ldmxcsr,
        Vldmxcsr,
        Fldcw,
        Fldenv,
        Fnstenv,
        Fstenv,
        Lfence,
        Mfence,
        Sfence,
        Xlatb,
        Maskmovq,
        Maskmovdqu,
        Vmaskmovdqu,
    ]
};
/// The registers that can stand in for another. Those that need no prefix come first, since `ah` and its kind allow none.
pub(super) const SPARES: [Register; 8] = {
    use Register::*;
    [RSI, RDI, RBX, RCX, RDX, RAX, R8, R9]
};
pub(super) const DIRECTION_FLAG: u64 = 1 << 10;

/// The memory that instructions find.
pub(super) trait Bus {
    /// `None` if those bytes cannot be had.
    fn load(&mut self, address: usize, bytes: &mut [u8]) -> Option<()>;
    fn store(&mut self, address: usize, bytes: &[u8]);
}

/// Runs the instruction at `registers.next`. After `None` the registers and the stores are of no use.
pub(super) fn run(instruction: &Instruction, registers: &mut Registers, bus: &mut impl Bus) -> Option<()> {
    registers.next = instruction.next_ip();
    match (instruction.mnemonic(), instruction.code()) {
        _ if is_hint(instruction) => {}
        (_, Code::Lea_r64_m | Code::Lea_r32_m) => {
            let unused = 64 - 8 * instruction.op0_register().size();
            let address = instruction
                .virtual_address(1, 0, |it, _, _| Some(if it.is_gpr() { registers.get(it) } else { 0 }))?;
            registers.set(instruction.op0_register(), address << unused >> unused);
        }
        _ if instruction.is_jcc_short_or_near() => {
            if holds(instruction.condition_code(), registers.flags) {
                registers.next = instruction.near_branch_target();
            }
        }
        (_, Code::Jmp_rel8_64 | Code::Jmp_rel32_64 | Code::Jmp_rm64) => {
            registers.next = first_operand(instruction, registers, bus)?;
        }
        (_, Code::Call_rel32_64 | Code::Call_rm64) => {
            registers.next = first_operand(instruction, registers, bus)?;
            push(instruction.next_ip(), registers, bus);
        }
        (_, Code::Retnq) => registers.next = pop(registers, bus)?,
        (_, Code::Push_r64 | Code::Push_rm64 | Code::Pushq_imm8 | Code::Pushq_imm32) => {
            push(first_operand(instruction, registers, bus)?, registers, bus);
        }
        (_, Code::Pop_r64) => {
            let value = pop(registers, bus)?;
            registers.set(instruction.op0_register(), value);
        }
        (_, Code::Leaveq) => {
            registers.set(RSP, registers.get(RBP));
            let value = pop(registers, bus)?;
            registers.set(RBP, value);
        }
        _ if instruction.is_string_instruction() => move_element(instruction, registers, bus)?,
        _ => run_again(instruction, registers, bus)?,
    }
    Some(())
}

/// Whether it does nothing that a program could tell.
pub(super) fn is_hint(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    matches!(
        instruction.mnemonic(),
        Nop | Endbr64 | Prefetcht0 | Prefetcht1 | Prefetcht2 | Prefetchnta | Prefetchw
    )
}

/// What it does to that operand. The decoder takes a store whose mask is in a vector for one of all its bytes.
fn access_to(instruction: &Instruction, operand: &UsedMemory) -> OpAccess {
    use Mnemonic::*;
    match (instruction.mnemonic(), operand.access()) {
        (Vmaskmovps | Vmaskmovpd | Vpmaskmovd | Vpmaskmovq, OpAccess::Write) => OpAccess::CondWrite,
        (_, access) => access,
    }
}

/// Has an instruction find its operand at the address in `pointer`.
pub(super) fn point_at(instruction: &mut Instruction, pointer: Register) {
    instruction.set_segment_prefix(Register::None);
    instruction.set_memory_base(pointer);
    instruction.set_memory_index(Register::None);
    instruction.set_memory_index_scale(1);
    instruction.set_memory_displ_size(0);
    instruction.set_memory_displacement64(0);
}

fn holds(condition: ConditionCode, flags: u64) -> bool {
    let [carry, parity, zero, sign, overflow] = [0, 2, 6, 7, 11].map(|bit| flags >> bit & 1 == 1);
    match condition {
        ConditionCode::None => true,
        ConditionCode::o => overflow,
        ConditionCode::no => !overflow,
        ConditionCode::b => carry,
        ConditionCode::ae => !carry,
        ConditionCode::e => zero,
        ConditionCode::ne => !zero,
        ConditionCode::be => carry || zero,
        ConditionCode::a => !carry && !zero,
        ConditionCode::s => sign,
        ConditionCode::ns => !sign,
        ConditionCode::p => parity,
        ConditionCode::np => !parity,
        ConditionCode::l => sign != overflow,
        ConditionCode::ge => sign == overflow,
        ConditionCode::le => zero || sign != overflow,
        ConditionCode::g => !zero && sign == overflow,
    }
}

fn address_of(instruction: &Instruction, operand: u32, registers: &Registers) -> Option<usize> {
    let value = |register: Register, _, _| match register {
        Register::CS | Register::DS | Register::ES | Register::SS => Some(0),
        Register::FS => Some(thread_pointer()),
        _ => register.is_gpr().then(|| registers.get(register)),
    };
    instruction.virtual_address(operand, 0, value).map(|address| address as usize)
}

pub(super) fn thread_pointer() -> u64 {
    let pointer;
    // SAFETY: a thread's block begins with its own address.
    unsafe { std::arch::asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly, preserves_flags)) };
    pointer
}

fn load_word(address: usize, bus: &mut impl Bus) -> Option<u64> {
    let mut bytes = [0; 8];
    bus.load(address, &mut bytes).map(|()| u64::from_ne_bytes(bytes))
}

fn first_operand(instruction: &Instruction, registers: &Registers, bus: &mut impl Bus) -> Option<u64> {
    match instruction.op0_kind() {
        OpKind::NearBranch64 => Some(instruction.near_branch_target()),
        OpKind::Register => Some(registers.get(instruction.op0_register())),
        OpKind::Memory => load_word(address_of(instruction, 0, registers)?, bus),
        _ => instruction.try_immediate(0).ok(),
    }
}

fn push(value: u64, registers: &mut Registers, bus: &mut impl Bus) {
    registers.set(RSP, registers.get(RSP).wrapping_sub(8));
    bus.store(registers.get(RSP) as usize, &value.to_ne_bytes());
}

fn pop(registers: &mut Registers, bus: &mut impl Bus) -> Option<u64> {
    let value = load_word(registers.get(RSP) as usize, bus)?;
    registers.set(RSP, registers.get(RSP).wrapping_add(8));
    Some(value)
}

/// One element of `movs` or `stos`. With `rep` the instruction is still the next, until all are done.
fn move_element(instruction: &Instruction, registers: &mut Registers, bus: &mut impl Bus) -> Option<()> {
    let is_move = instruction.op1_kind() == OpKind::MemorySegRSI;
    let is_fill = matches!(
        instruction.mnemonic(),
        Mnemonic::Stosb | Mnemonic::Stosw | Mnemonic::Stosd | Mnemonic::Stosq
    );
    if instruction.op0_kind() != OpKind::MemoryESRDI
        || !(is_move || is_fill)
        || instruction.has_repne_prefix()
    {
        return None;
    }
    if instruction.has_rep_prefix() {
        let Some(left) = registers.get(RCX).checked_sub(1) else { return Some(()) };
        registers.set(RCX, left);
        registers.next = instruction.ip();
    }
    let (size, mut bytes) = (instruction.memory_size().size(), registers.get(RAX).to_ne_bytes());
    let stride = if registers.flags & DIRECTION_FLAG == 0 { size as i64 } else { -(size as i64) };
    if is_move {
        bus.load(address_of(instruction, 1, registers)?, &mut bytes[..size])?;
        registers.set(RSI, registers.get(RSI).wrapping_add_signed(stride));
    }
    bus.store(registers.get(RDI) as usize, &bytes[..size]);
    registers.set(RDI, registers.get(RDI).wrapping_add_signed(stride));
    Some(())
}

/// Whether the processor may be given this instruction, once its operand is in a buffer.
pub(super) fn is_harmless(instruction: &Instruction, info: &InstructionInfo) -> bool {
    let is_ordinary = |it: Register| it.is_gpr() || it.is_vector_register() || it.is_k() || it.is_st();
    let names = |kind| instruction.op_kinds().any(|it| it == kind);
    let has_bit_index =
        matches!(instruction.mnemonic(), Mnemonic::Bt | Mnemonic::Btc | Mnemonic::Btr | Mnemonic::Bts)
            && instruction.op1_kind() == OpKind::Register;
    let is_special = instruction.is_privileged()
        || instruction.is_stack_instruction()
        || REFUSED.contains(&instruction.mnemonic());
    let is_segment_read =
        |it: &iced_x86::UsedRegister| it.register() == Register::FS && it.access() == OpAccess::Read;
    instruction.flow_control() == FlowControl::Next
        && !is_special
        && instruction.cpuid_features().iter().all(|feature| FEATURES.contains(feature))
        && info.used_registers().iter().all(|it| is_ordinary(it.register()) || is_segment_read(it))
        && info.used_memory().len() == usize::from(names(OpKind::Memory))
        && !(has_bit_index && names(OpKind::Memory))
}

fn run_again(original: &Instruction, registers: &mut Registers, bus: &mut impl Bus) -> Option<()> {
    let mut factory = InstructionInfoFactory::new();
    let info = factory.info(original);
    if !is_harmless(original, info) {
        return None;
    }
    let is_free =
        |spare: &Register| info.used_registers().iter().all(|it| it.register().full_register() != *spare);
    let mut spares = SPARES.into_iter().filter(is_free);
    let (pointer, stack) = (spares.next()?, spares.next()?);
    let (mut instruction, mut operand) = (*original, None);
    for index in 0..original.op_count() {
        match (original.op_kind(index), original.op_register(index)) {
            (OpKind::Memory, _) => operand = Some(address_of(original, index, registers)?),
            (OpKind::Register, RSP) => instruction.set_op_register(index, stack),
            (OpKind::Register, Register::ESP) => instruction.set_op_register(index, stack.full_register32()),
            (OpKind::Register, Register::SP | Register::SPL) => return None,
            _ => {}
        }
    }
    point_at(&mut instruction, pointer);
    let mut encoder = Encoder::new(64);
    // It fails for the few forms that can have only a fixed address.
    encoder.encode(&instruction, 0).ok()?;
    let code = encoder.take_buffer();
    let mut run_on = |mut line: Line| {
        let kept = [pointer, stack].map(|spare| registers.get(spare));
        registers.set(pointer, (&raw mut line) as u64);
        registers.set(stack, registers.get(RSP));
        // SAFETY: it is harmless, and the line is long enough for its operand, as is checked below.
        unsafe { registers.run(&code) }?;
        registers.set(RSP, registers.get(stack));
        [pointer, stack].into_iter().zip(kept).for_each(|(spare, value)| registers.set(spare, value));
        Some((line, registers.flags))
    };
    let mut before = Line([0; 64]);
    let Some(address) = operand else { return run_on(before).map(drop) };
    let (size, access) = (original.memory_size().size(), access_to(original, &info.used_memory()[0]));
    if !(1..=size_of::<Line>()).contains(&size) {
        return None;
    }
    if !matches!(access, OpAccess::Write | OpAccess::CondWrite) {
        bus.load(address, &mut before.0[..size])?;
    }
    let (after, flags) = run_on(before)?;
    let has_swapped =
        matches!(original.mnemonic(), Mnemonic::Cmpxchg | Mnemonic::Cmpxchg8b | Mnemonic::Cmpxchg16b)
            && holds(ConditionCode::e, flags);
    match access {
        OpAccess::Write | OpAccess::ReadWrite => bus.store(address, &after.0[..size]),
        OpAccess::ReadCondWrite if after.0 != before.0 || has_swapped => bus.store(address, &after.0[..size]),
        // A masked store changes no register. It has stored those bytes that come out the same over other contents.
        OpAccess::CondWrite => {
            let (again, _) = run_on(Line([u8::MAX; 64]))?;
            let stored = Vec::from_iter((0..size).filter(|&at| after.0[at] == again.0[at]));
            for run in stored.chunk_by(|one, next| one + 1 == *next) {
                bus.store(address + run[0], &after.0[run[0]..][..run.len()]);
            }
        }
        _ => {}
    }
    Some(())
}
