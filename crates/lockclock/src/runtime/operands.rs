//! Which bytes the instruction that has faulted is about to use.

use super::emulator::{self, GENERAL};
use iced_x86::{
    Decoder, DecoderError, DecoderOptions, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind,
    Register, UsedMemory,
};
use libc::ucontext_t;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Access;
use std::ops::Range;
use std::sync::LazyLock;

pub(super) const LONGEST_INSTRUCTION: usize = 15;
/// In what `xsave` stores: the word that says which parts are not all zeroes, and the part with the mask registers.
const PARTS_IN_USE: usize = 512;
const MASKS_PART: u32 = 5;

/// The bytes, in ranges that each lie within a page. An instruction whose bytes cannot be told counts as reading all of the
/// page at which it has faulted.
pub(super) fn of(context: &ucontext_t, faulted: Address) -> Vec<(Range<Address>, Access)> {
    let instruction = decode(context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize);
    let mut uses = Vec::new();
    for operand in InstructionInfoFactory::new().info(&instruction).used_memory() {
        let access = access_of(&instruction, operand);
        for mut range in ranges_of(&instruction, operand, context).unwrap_or_default() {
            while range.start < range.end {
                let end = range.start.page().next().start().min(range.end);
                uses.push((std::mem::replace(&mut range.start, end)..end, access));
            }
        }
    }
    let page = faulted.page();
    if uses.iter().all(|(range, _)| range.start.page() != page) {
        uses.push((page.start()..page.next().start(), Access::Read));
    }
    uses
}

/// Those ranges that it stores to without loading them.
pub(super) fn only_stored(context: &ucontext_t, faulted: Address) -> Vec<Range<Address>> {
    let instruction = decode(context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize);
    let is_update = |it: &UsedMemory| matches!(it.access(), OpAccess::ReadWrite | OpAccess::ReadCondWrite);
    if InstructionInfoFactory::new().info(&instruction).used_memory().iter().any(is_update) {
        return Vec::new();
    }
    of(context, faulted)
        .into_iter()
        .filter(|(_, access)| *access == Access::Write)
        .map(|(range, _)| range)
        .collect()
}

pub(super) fn decode(address: usize) -> Instruction {
    let decode = |length| {
        // SAFETY: the processor has just fetched an instruction from there. The next page is read only if that goes on in it.
        let bytes = unsafe { std::slice::from_raw_parts(address as *const u8, length) };
        let mut decoder = Decoder::with_ip(64, bytes, address as u64, DecoderOptions::NONE);
        (decoder.decode(), decoder.last_error())
    };
    match decode(LONGEST_INSTRUCTION.min(PAGE_SIZE - address % PAGE_SIZE)) {
        (_, DecoderError::NoMoreBytes) => decode(LONGEST_INSTRUCTION).0,
        (instruction, _) => instruction,
    }
}

/// Whether it changes memory atomically.
pub(super) fn is_locked(instruction: &Instruction) -> bool {
    instruction.has_lock_prefix()
        || instruction.mnemonic() == Mnemonic::Xchg && instruction.op_kinds().any(|it| it == OpKind::Memory)
}

/// For the masked moves and comparisons by which libc ends a short string: the bytes from the first to the last that they use.
pub(super) fn within_mask(instruction: &Instruction, context: &ucontext_t) -> Option<Range<usize>> {
    use Mnemonic::*;
    let mut factory = InstructionInfoFactory::new();
    let (true, [operand]) = (instruction.has_op_mask(), factory.info(instruction).used_memory()) else {
        return None;
    };
    let is_by_element = matches!(
        instruction.mnemonic(),
        Vmovdqu8
            | Vmovdqu16
            | Vmovdqu32
            | Vmovdqu64
            | Vmovups
            | Vmovupd
            | Vpcmpb
            | Vpcmpub
            | Vpcmpeqb
            | Vpcmpd
            | Vpcmpeqd
    );
    let ranges = ranges_of(instruction, operand, context).filter(|_| is_by_element)?;
    Some(
        ranges
            .first()
            .zip(ranges.last())
            .map_or(0..0, |(first, last)| first.start.0 as usize..last.end.0 as usize),
    )
}

/// A store whose mask is in a vector counts as a load, and is then found by comparing.
fn access_of(instruction: &Instruction, operand: &UsedMemory) -> Access {
    match emulator::access_to(instruction, operand) {
        OpAccess::Write | OpAccess::ReadWrite | OpAccess::ReadCondWrite => Access::Write,
        OpAccess::CondWrite if instruction.has_op_mask() || instruction.is_string_instruction() => {
            Access::Write
        }
        _ => Access::Read,
    }
}

/// A string instruction is stepped once for each element, so this gives only the next.
fn ranges_of(
    instruction: &Instruction,
    operand: &UsedMemory,
    context: &ucontext_t,
) -> Option<Vec<Range<Address>>> {
    let start = operand.virtual_address(0, |register, _, _| match register {
        Register::CS | Register::DS | Register::ES | Register::SS => Some(0),
        _ if register.is_gpr() => Some(context.uc_mcontext.gregs[GENERAL[register.number()] as usize] as u64),
        _ => None,
    })?;
    let size =
        if instruction.is_string_instruction() { instruction.memory_size() } else { operand.memory_size() };
    let piece = |offset: usize, length: usize| {
        Address(start + offset as u64)..Address(start + (offset + length) as u64)
    };
    if !instruction.has_op_mask() || instruction.is_broadcast() {
        return Some(vec![piece(0, size.size())]);
    }
    let (mask, width) = (mask_register(instruction.op_mask().number(), context), size.element_size());
    let elements = (0..size.element_count()).filter(|element| mask >> element & 1 == 1);
    Some(elements.map(|element| piece(element * width, width)).collect())
}

fn mask_register(number: usize, context: &ucontext_t) -> u64 {
    let area = context.uc_mcontext.fpregs.cast::<u64>();
    // Asking takes tens of microseconds in a virtual machine.
    static OFFSET: LazyLock<usize> =
        LazyLock::new(|| std::arch::x86_64::__cpuid_count(0xD, MASKS_PART).ebx as usize);
    let offset = *OFFSET;
    // SAFETY: a processor that has mask registers has `xsave`, whose whole area the kernel gives to a handler.
    unsafe {
        let is_in_use = area.byte_add(PARTS_IN_USE).read() >> MASKS_PART & 1 == 1;
        if is_in_use { area.byte_add(offset).add(number).read() } else { 0 }
    }
}
