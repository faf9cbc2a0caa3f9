//! Finds the atomic instructions in a loaded file.
//!
//! Only the functions that the unwind tables list are decoded. Hand-written code keeps tables of constants between
//! its functions, and some of those bytes would pass for atomics.

use super::quick_paths;
use crate::base::image::Object;
use gimli::{BaseAddresses, CieOrFde, EhFrame, EhFrameHdr, LittleEndian, UnwindSection};
use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, OpKind, Register};
use std::ops::Range;

/// The addresses of all that have to trap.
pub fn atomics_in(object: &Object) -> Vec<usize> {
    let code = object.span(libc::PF_X);
    let functions = functions(object).unwrap_or_default().into_iter();
    let has_futures = has_symbol_with(object, quick_paths::WAIT_FOR_FUTURE);
    let functions = functions.filter(|it| code.start <= it.start && it.end <= code.end);
    functions.flat_map(|function| atomics_within(function, has_futures)).collect()
}

/// Linkers put the names of dynamic symbols into the first segment.
fn has_symbol_with(object: &Object, part: &[u8]) -> bool {
    object.segments(libc::PT_LOAD).next().is_some_and(|(_, first)| {
        // SAFETY: the segment is loaded.
        unsafe { !libc::memmem(first.start as _, first.len(), part.as_ptr().cast(), part.len()).is_null() }
    })
}

fn functions(object: &Object) -> Option<Vec<Range<usize>>> {
    let (_, index) = object.segments(libc::PT_GNU_EH_FRAME).next()?;
    let bases = BaseAddresses::default().set_eh_frame_hdr(index.start as u64);
    // SAFETY: the index lies in a loaded segment.
    let index = EhFrameHdr::new(unsafe { bytes(index) }, LittleEndian);
    let start = index.parse(&bases, size_of::<usize>() as u8).ok()?.eh_frame_ptr().direct().ok()? as usize;
    // Nothing that is loaded says how long the tables are, but they end with a mark.
    let (_, segment) = object.segments(libc::PT_LOAD).find(|(_, range)| range.contains(&start))?;
    // SAFETY: the segment is loaded.
    let tables = EhFrame::new(unsafe { bytes(start..segment.end) }, LittleEndian);

    let bases = bases.set_eh_frame(start as u64);
    let (mut entries, mut functions) = (tables.entries(&bases), Vec::new());
    while let Ok(Some(entry)) = entries.next() {
        if let CieOrFde::Fde(entry) = entry
            && let Ok(function) = entry.parse(EhFrame::cie_from_offset)
        {
            functions.push(function.initial_address() as usize..function.end_address() as usize);
        }
    }
    Some(functions)
}

/// A function with bytes that are no instruction holds data, so nothing found in it can be trusted.
fn atomics_within(function: Range<usize>, has_futures: bool) -> Vec<usize> {
    // SAFETY: the function lies in the file's code.
    let code = unsafe { bytes(function.clone()) };
    let code: Vec<_> =
        Decoder::with_ip(64, code, function.start as u64, DecoderOptions::NONE).into_iter().collect();
    if code.iter().any(Instruction::is_invalid) {
        return Vec::new();
    }
    let atomics = code.iter().filter(|it| is_fence(it) || is_read_modify_write(it));
    atomics.map(|it| it.ip() as usize).chain(quick_paths::tests_in(&code, has_futures)).collect()
}

/// Compilers write a fence as `mfence`, or as a locked `or` of zero on the stack.
pub fn is_fence(instruction: &Instruction) -> bool {
    instruction.mnemonic() == Mnemonic::Mfence
        || instruction.has_lock_prefix()
            && instruction.mnemonic() == Mnemonic::Or
            && instruction.memory_base() == Register::RSP
            && instruction.try_immediate(1).is_ok_and(|value| value == 0)
}

/// One on thread-local data does not count, since that is never shared.
fn is_read_modify_write(instruction: &Instruction) -> bool {
    (instruction.has_lock_prefix() || instruction.mnemonic() == Mnemonic::Xchg)
        && instruction.op0_kind() == OpKind::Memory
        && !matches!(instruction.segment_prefix(), Register::FS | Register::GS)
}

/// # Safety
/// The range must be readable for as long as the result is used.
pub unsafe fn bytes(range: Range<usize>) -> &'static [u8] {
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) }
}
