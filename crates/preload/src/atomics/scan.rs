//! Finds the atomic instructions in a loaded file.
//!
//! The functions that the unwind tables list are decoded, and what lies between them if all of it reads as compiled code.
//! Hand-written code keeps tables of constants there, and some of those bytes would pass for atomics. Such stretches are [`doubtful`].

use super::code::{bytes, decoder};
use super::doubtful::{self, Lead};
use crate::base::image::Object;
use gimli::{BaseAddresses, CieOrFde, EhFrame, EhFrameHdr, LittleEndian, UnwindSection};
use iced_x86::{FlowControl, Instruction, Mnemonic, OpKind, Register};
use rangemap::RangeSet;
use std::ops::Range;

/// How many instructions a compiler may put between working a value out and swapping it in.
const REACH: usize = 5;

/// What an instruction that traps is for.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Kind {
    Fence,
    /// A compare-and-swap of the result of floating-point arithmetic.
    FloatingUpdate,
    Other,
    /// It traps only in a rank, whose system calls are not seen otherwise.
    SystemCall,
}

/// What a search of a file has found.
#[derive(Default)]
pub struct Atomics {
    /// The addresses of all that have to trap.
    pub sites: Vec<(usize, Kind)>,
    /// Whether there may be another, in bytes that may just as well be data.
    pub may_hide_more: bool,
}

pub fn atomics_in(object: &Object) -> Atomics {
    let mut may_hide_more = false;
    let (functions, mut found) = (functions(object).unwrap_or_default(), Vec::new());
    let mut visit = |code: &[Instruction]| found.extend(atomics_among(code));
    for code in object.code() {
        let code = without_constants(code, object, &functions);
        let (mut stretches, mut leads) =
            (RangeSet::new(), Vec::from_iter(object.entries_to_code().map(Lead::Sure)));
        for (part, is_function) in parts(&code, functions.clone()) {
            // SAFETY: it lies in the file's code.
            let bytes = unsafe { bytes(part.clone()) };
            match if is_function { decode(bytes) } else { decode_unlisted(bytes) } {
                Some(instructions) => {
                    leads.extend(
                        instructions.iter().filter_map(doubtful::lead_of).filter(|lead| lead.leaves(&part)),
                    );
                    visit(&instructions);
                }
                None => {
                    leads.push(if is_function { Lead::Sure(part.start) } else { Lead::Possible(part.start) });
                    stretches.insert(part);
                }
            }
        }
        leads.retain(|&(Lead::Sure(place) | Lead::Possible(place))| stretches.contains(&place));
        doubtful::code_within(&mut stretches, &code, leads).iter().for_each(|piece| visit(piece));
        let traps = |it: &Instruction| is_read_modify_write(it) || it.mnemonic() == Mnemonic::Syscall;
        may_hide_more = may_hide_more || doubtful::may_hide(&stretches, &code, traps);
    }
    Atomics { sites: found, may_hide_more }
}

/// The same for code that has just been compiled. `None` if it does not all read as that.
pub fn atomics_in_generated(code: &[u8]) -> Option<Vec<usize>> {
    let found = atomics_among(&decode_unlisted(code)?).into_iter();
    Some(found.filter(|&(_, kind)| kind != Kind::SystemCall).map(|(site, _)| site).collect())
}

/// Some linkers put a file's constants in the segment of its code, after the function that ends that.
fn without_constants(segment: Range<usize>, object: &Object, functions: &[Range<usize>]) -> Range<usize> {
    let is_last = |&start: &usize| segment.contains(&start) && functions.iter().all(|it| it.start <= start);
    let end = object.finaliser().filter(is_last).and_then(|start| {
        // SAFETY: it lies in the segment.
        let code = decoder(unsafe { bytes(start..segment.end) });
        code.into_iter()
            .take(REACH)
            .find(|it| it.flow_control() == FlowControl::Return)
            .map(|it| it.next_ip() as usize)
    });
    // A linker that sorts sections otherwise may have put code without tables there.
    let has_constants =
        |&end: &usize| object.segments(libc::PT_LOAD).next().is_some_and(|(_, first)| first.contains(&end));
    segment.start..end.filter(has_constants).unwrap_or(segment.end)
}

/// The listed functions in some code, and the gaps between them, each with whether it is a function.
fn parts(code: &Range<usize>, mut functions: Vec<Range<usize>>) -> Vec<(Range<usize>, bool)> {
    functions.retain(|it| code.start <= it.start && it.end <= code.end);
    functions.sort_by_key(|function| function.start);
    // An empty one, for the last gap.
    functions.push(code.end..code.end);
    let (mut parts, mut covered) = (Vec::new(), code.start);
    for function in functions {
        parts.push((covered.min(function.start)..function.start, false));
        covered = covered.max(function.end);
        parts.push((function, true));
    }
    parts.retain(|(part, _)| !part.is_empty());
    parts
}

fn functions(object: &Object) -> Option<Vec<Range<usize>>> {
    let (_, index) = object.segments(libc::PT_GNU_EH_FRAME).next()?;
    let bases = BaseAddresses::default().set_eh_frame_hdr(index.start as u64);
    // SAFETY: the index lies in a loaded segment.
    let index = EhFrameHdr::new(unsafe { bytes(index) }, LittleEndian);
    let start = index.parse(&bases, size_of::<usize>() as u8).ok()?.eh_frame_ptr().direct().ok()? as usize;
    // Nothing that is loaded says how long the tables are, but they end with a mark.
    let tables = EhFrame::new(object.loaded_from(start)?, LittleEndian);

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

/// A function with bytes that are no instruction holds data.
fn decode(function: &[u8]) -> Option<Vec<Instruction>> {
    decoder(function).into_iter().map(|it| if it.is_invalid() { None } else { Some(it) }).collect()
}

/// The same for bytes that may be data throughout. Compiled code uses no port, pads with `nop`, `int3` or zeroes, and
/// does not run off its end.
fn decode_unlisted(mut rest: &[u8]) -> Option<Vec<Instruction>> {
    let (mut code, mut runs_on) = (Vec::new(), false);
    while let [first, after @ ..] = rest {
        if *first == 0 && !runs_on {
            rest = after;
            continue;
        }
        let instruction = decoder(rest).decode();
        if instruction.is_invalid() || instruction.is_privileged() {
            return None;
        }
        if !matches!(instruction.mnemonic(), Mnemonic::Nop | Mnemonic::Int3) {
            runs_on =
                matches!(instruction.flow_control(), FlowControl::Next | FlowControl::ConditionalBranch);
        }
        code.push(instruction);
        rest = &rest[instruction.len()..];
    }
    if runs_on { None } else { Some(code) }
}

fn atomics_among(code: &[Instruction]) -> Vec<(usize, Kind)> {
    let mut found = Vec::new();
    for (index, instruction) in code.iter().enumerate() {
        let before = &code[index.saturating_sub(REACH)..index];
        let kind = match instruction.mnemonic() {
            Mnemonic::Syscall => Kind::SystemCall,
            _ if is_fence(instruction) => Kind::Fence,
            _ if !is_read_modify_write(instruction) => continue,
            Mnemonic::Cmpxchg if gives_floating_result(before) => Kind::FloatingUpdate,
            _ => Kind::Other,
        };
        found.push((instruction.ip() as usize, kind));
    }
    found
}

/// Whether these instructions do floating-point arithmetic, and move the result to a general register.
fn gives_floating_result(code: &[Instruction]) -> bool {
    use Mnemonic::*;
    let is_arithmetic = |it: &Instruction| {
        let mnemonic = it.mnemonic();
        matches!(mnemonic, Addss | Addsd | Subss | Subsd | Mulss | Mulsd | Maxss | Maxsd | Minss | Minsd)
            || matches!(mnemonic, Vaddss | Vaddsd | Vsubss | Vsubsd | Vmulss | Vmulsd)
            || matches!(mnemonic, Vmaxss | Vmaxsd | Vminss | Vminsd | Cvtsd2ss | Vcvtsd2ss)
            || (Vfmadd132pd..=Vfnmsub231ss).contains(&mnemonic)
    };
    let is_move =
        |it: &Instruction| matches!(it.mnemonic(), Movd | Movq | Vmovd | Vmovq) && it.op0_register().is_gpr();
    code.iter().skip_while(|it| !is_arithmetic(it)).any(is_move)
}

/// Compilers write a fence as `mfence`, or as a locked `or` or `add` of zero on the stack.
pub fn is_fence(instruction: &Instruction) -> bool {
    instruction.mnemonic() == Mnemonic::Mfence
        || instruction.has_lock_prefix()
            && matches!(instruction.mnemonic(), Mnemonic::Or | Mnemonic::Add)
            && instruction.memory_base() == Register::RSP
            && instruction.try_immediate(1).is_ok_and(|value| value == 0)
}

fn is_read_modify_write(instruction: &Instruction) -> bool {
    (instruction.has_lock_prefix() || instruction.mnemonic() == Mnemonic::Xchg)
        && has_shared_operand(instruction)
}

/// Whether its first operand is in memory. Thread-local data does not count, since that is never shared.
fn has_shared_operand(instruction: &Instruction) -> bool {
    instruction.op0_kind() == OpKind::Memory
        && !matches!(instruction.segment_prefix(), Register::FS | Register::GS)
}
