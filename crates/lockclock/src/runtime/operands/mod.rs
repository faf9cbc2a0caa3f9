//! Which bytes the instruction that has faulted is about to use.
//!
//! For a store they must be exact. An inner section's unlock would not save a byte that is left out, and would save an outer section's byte that
//! is named in vain. So the test runs every form that stores, and a store whose bytes cannot be told is never taken for a load.

mod saved;
#[cfg(all(test, target_arch = "x86_64"))]
mod tests;

use super::emulator::{self, GENERAL};
use iced_x86::{
    Decoder, DecoderError, DecoderOptions, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind,
    Register, UsedMemory,
};
use libc::ucontext_t;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Access;
use std::ops::Range;

pub(super) const LONGEST_INSTRUCTION: usize = 15;
const LINE_BYTES: u64 = 64;

fn faulting(context: &ucontext_t) -> Instruction {
    decode(context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize)
}

/// The bytes, in ranges that each lie within a page. `None` for a store whose bytes cannot be told. Such a load counts as one of all of the page
/// at which it has `faulted`, with this `access`.
pub(super) fn of(
    context: &ucontext_t,
    faulted: Address,
    access: Access,
) -> Option<Vec<(Range<Address>, Access)>> {
    let (instruction, mut uses) = (faulting(context), Vec::new());
    let mut is_explained = access == Access::Read;
    if instruction.mnemonic() == Mnemonic::Clzero {
        let line = faulted.0 / LINE_BYTES * LINE_BYTES;
        return Some(vec![(Address(line)..Address(line + LINE_BYTES), Access::Write)]);
    }
    for operand in InstructionInfoFactory::new().info(&instruction).used_memory() {
        let (access, ranges) = (access_of(operand), ranges_of(&instruction, operand, context));
        is_explained |= access == Access::Write;
        for mut range in if access == Access::Write { ranges? } else { ranges.unwrap_or_default() } {
            while range.start < range.end {
                let end = range.start.page().next().start().min(range.end);
                uses.push((std::mem::replace(&mut range.start, end)..end, access));
            }
        }
    }
    if uses.iter().all(|(range, _)| range.start.page() != faulted.page()) {
        uses.push(whole_page(faulted));
    }
    is_explained.then_some(uses)
}

/// A load of all of this byte's page.
pub(super) fn whole_page(at: Address) -> (Range<Address>, Access) {
    (at.page().start()..at.page().next().start(), Access::Read)
}

/// Whether it stores to bytes without loading them.
pub(super) fn only_stores(context: &ucontext_t) -> bool {
    !is_update(&faulting(context))
}

fn is_update(instruction: &Instruction) -> bool {
    let is_so = |it: &UsedMemory| matches!(it.access(), OpAccess::ReadWrite | OpAccess::ReadCondWrite);
    InstructionInfoFactory::new().info(instruction).used_memory().iter().any(is_so)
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

fn access_of(operand: &UsedMemory) -> Access {
    use OpAccess::*;
    if matches!(operand.access(), Write | CondWrite | ReadWrite | ReadCondWrite) {
        Access::Write
    } else {
        Access::Read
    }
}

fn general(register: Register, context: &ucontext_t) -> u64 {
    context.uc_mcontext.gregs[GENERAL[register.full_register().number()] as usize] as u64
}

/// Where an operand begins, or one `element` of an operand that has a vector of indices.
fn address_of(operand: &UsedMemory, element: usize, context: &ucontext_t) -> Option<u64> {
    operand.virtual_address(element, |register, element, width| match register {
        Register::CS | Register::DS | Register::ES | Register::SS => Some(0),
        Register::FS => Some(emulator::thread_pointer()),
        _ if register.is_gpr() => Some(general(register, context) & u64::MAX >> (64 - 8 * register.size())),
        _ if register.is_vector_register() => {
            let index = &saved::vector(register, context)[element * width..][..width];
            Some(index.iter().rev().fold(0, |higher, &byte| higher << 8 | u64::from(byte)))
        }
        _ => None,
    })
}

/// A bit for each element of a vector, which is its sign.
fn signs(register: Register, width: usize, context: &ucontext_t) -> u64 {
    let bytes = saved::vector(register, context);
    bytes.chunks(width).rev().fold(0, |higher, element| higher << 1 | u64::from(element[width - 1] >> 7))
}

/// The width of an operand's elements, and a bit for each that is used. `None` if all are.
fn selection(instruction: &Instruction, operand: &UsedMemory, context: &ucontext_t) -> Option<(usize, u64)> {
    use Mnemonic::*;
    let (size, width) = (operand.memory_size(), operand.memory_size().element_size());
    let mask = || saved::mask(instruction.op_mask(), context);
    match instruction.mnemonic() {
        Maskmovq | Maskmovdqu | Vmaskmovdqu => Some((1, signs(instruction.op2_register(), 1, context))),
        Vmaskmovps | Vmaskmovpd | Vpmaskmovd | Vpmaskmovq => {
            Some((width, signs(instruction.op1_register(), width, context)))
        }
        _ if operand.vsib_size() > 0 && !instruction.has_op_mask() => {
            Some((width, signs(instruction.op2_register(), width, context)))
        }
        _ if !instruction.has_op_mask() || instruction.is_broadcast() => None,
        // In memory the chosen elements lie end to end.
        Vcompressps | Vcompresspd | Vpcompressb | Vpcompressw | Vpcompressd | Vpcompressq | Vexpandps
        | Vexpandpd | Vpexpandb | Vpexpandw | Vpexpandd | Vpexpandq => {
            let chosen = (mask() << (64 - size.element_count())).count_ones();
            Some((width, u64::MAX.unbounded_shr(64 - chosen)))
        }
        _ => Some((width, mask())),
    }
}

/// Of a string instruction it gives only the next element.
fn ranges_of(
    instruction: &Instruction,
    operand: &UsedMemory,
    context: &ucontext_t,
) -> Option<Vec<Range<Address>>> {
    let piece = |start: u64, length: usize| Address(start)..Address(start.saturating_add(length as u64));
    let Some((width, chosen)) = selection(instruction, operand, context) else {
        let length = length_of(instruction, operand, context)?;
        let start = address_of(operand, 0, context)?.wrapping_add_signed(offset_of_bit(instruction, context));
        return Some(vec![piece(start, length)]);
    };
    let elements = |count| (0..count).filter(|element| chosen >> element & 1 == 1);
    if operand.vsib_size() > 0 {
        let values = instruction.op_register(u32::from(instruction.op0_kind() == OpKind::Memory));
        let count = (operand.index().size() / operand.vsib_size() as usize).min(values.size() / width);
        return elements(count).map(|it| Some(piece(address_of(operand, it, context)?, width))).collect();
    }
    let (start, all) =
        (address_of(operand, 0, context)?, Vec::from_iter(elements(operand.memory_size().size() / width)));
    let runs = all.chunk_by(|one, next| one + 1 == *next);
    Some(runs.map(|run| piece(start.wrapping_add((run[0] * width) as u64), run.len() * width)).collect())
}

fn length_of(instruction: &Instruction, operand: &UsedMemory, context: &ucontext_t) -> Option<usize> {
    use Mnemonic::*;
    let parts = || general(Register::RDX, context) << 32 | u64::from(general(Register::RAX, context) as u32);
    let length = match instruction.mnemonic() {
        Xsave | Xsave64 | Xsaveopt | Xsaveopt64 => saved::area_bytes(parts(), false),
        Xsavec | Xsavec64 => saved::area_bytes(parts(), true),
        _ if instruction.is_string_instruction() => instruction.memory_size().size(),
        _ => operand.memory_size().size(),
    };
    (length > 0).then_some(length)
}

/// The number of a bit is signed, and may lead into another word.
fn offset_of_bit(instruction: &Instruction, context: &ucontext_t) -> i64 {
    use Mnemonic::{Bt, Btc, Btr, Bts};
    if !matches!(instruction.mnemonic(), Bt | Btc | Btr | Bts) || instruction.op1_kind() != OpKind::Register {
        return 0;
    }
    let bytes = instruction.memory_size().size() as i64;
    let bit = (general(instruction.op1_register(), context) as i64) << (64 - 8 * bytes) >> (64 - 8 * bytes);
    bit.div_euclid(8 * bytes) * bytes
}
