//! Finds the code in stretches of a file that also hold data, as hand-written code does, and code without unwind tables may.
//!
//! A trap in a table of constants would spoil it. So decoding begins only at places that something leads to, and goes on for as
//! long as what it finds is such as a compiler writes. It keeps only pieces that end as code does. What is left has no traps, so if
//! an atomic can be read there, the file is [unknown](crate::trust).

use super::code::{bytes, decoder};
use iced_x86::{Code, FlowControl, Instruction, Mnemonic, OpKind, Register};
use rangemap::RangeSet;
use std::collections::BTreeSet;
use std::ops::Range;

/// A place at which code may begin.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lead {
    /// Code has taken its address, or lies just before it.
    Possible(usize),
    /// It is a function's, or code jumps there.
    Sure(usize),
}

impl Lead {
    /// Whether it lies outside this part of the code.
    pub fn leaves(&self, part: &Range<usize>) -> bool {
        let (Self::Sure(place) | Self::Possible(place)) = self;
        !part.contains(place)
    }
}

/// The place to which an instruction leads, if it names one.
pub fn lead_of(instruction: &Instruction) -> Option<Lead> {
    match instruction.mnemonic() {
        _ if instruction.op0_kind() == OpKind::NearBranch64 => {
            Some(Lead::Sure(instruction.near_branch_target() as usize))
        }
        Mnemonic::Lea if instruction.is_ip_rel_memory_operand() => {
            Some(Lead::Possible(instruction.ip_rel_memory_address() as usize))
        }
        Mnemonic::Mov if instruction.code() == Code::Mov_r32_imm32 => {
            Some(Lead::Possible(instruction.immediate32() as usize))
        }
        _ => None,
    }
}

/// Whether code that begins with such an instruction can be read at any offset of `stretches`, which are parts of a file's `code`.
pub fn may_hide(stretches: &RangeSet<usize>, code: &Range<usize>, is_such: fn(&Instruction) -> bool) -> bool {
    stretches.iter().any(|stretch| {
        // SAFETY: it is a part of the file's code. An instruction may run on into what is known.
        let from = |start| unsafe { bytes(start..code.end) };
        stretch.clone().any(|start| {
            is_such(&decoder(from(start)).decode()) && !piece_at(from(start), code, true).is_empty()
        })
    })
}

/// The pieces of code within `stretches`, which are parts of a file's `code`. It takes them out of those.
pub fn code_within(
    stretches: &mut RangeSet<usize>,
    code: &Range<usize>,
    leads: Vec<Lead>,
) -> Vec<Vec<Instruction>> {
    let (mut leads, mut pieces) = (BTreeSet::from_iter(leads), Vec::new());
    while let Some(lead @ (Lead::Sure(start) | Lead::Possible(start))) = leads.pop_last() {
        let Some(end) = stretches.get(&start).map(|stretch| stretch.end) else { continue };
        // SAFETY: it is a part of the file's code.
        let piece = piece_at(unsafe { bytes(start..end) }, code, matches!(lead, Lead::Sure(_)));
        let Some(last) = piece.last() else { continue };
        stretches.remove(start..last.next_ip() as usize);
        leads.extend(piece.iter().filter_map(lead_of));
        leads.insert(Lead::Possible(last.next_ip() as usize));
        pieces.push(piece);
    }
    pieces
}

/// The instructions up to the first that does not run on. If that cannot be reached, those up to the last call, which may not return.
fn piece_at(bytes: &[u8], code: &Range<usize>, is_sure: bool) -> Vec<Instruction> {
    let (mut piece, mut kept) = (Vec::new(), 0);
    let stays = |it: &Instruction| {
        it.op0_kind() != OpKind::NearBranch64 || code.contains(&(it.near_branch_target() as usize))
    };
    let is_code = |it: &Instruction| {
        let is_allowed = !it.is_invalid() && (!it.is_privileged() || it.mnemonic() == Mnemonic::Hlt);
        is_allowed && stays(it) && (is_sure || is_usual(it))
    };
    for instruction in decoder(bytes).into_iter().take_while(is_code) {
        piece.push(instruction);
        match instruction.flow_control() {
            FlowControl::Next if instruction.mnemonic() == Mnemonic::Hlt => return piece,
            FlowControl::Next | FlowControl::ConditionalBranch => {}
            FlowControl::Call | FlowControl::IndirectCall => kept = piece.len(),
            _ => return piece,
        }
    }
    // Sure code may also run into some that has been found already.
    let meets_end =
        piece.last().is_some_and(|last| last.next_ip() as usize == bytes.as_ptr_range().end.addr());
    piece.truncate(if meets_end && (is_sure || piece.len() > 1) { piece.len() } else { kept });
    piece
}

/// Whether compilers write such an instruction. About half of those that data reads as are not.
fn is_usual(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    let is_odd = matches!(
        instruction.mnemonic(),
        Retf | Iret | Iretd | Iretq | Int | Int1 | Enter | Loop | Loope | Loopne
    ) || matches!(
        instruction.mnemonic(),
        Jrcxz | Sahf | Lahf | Pushfq | Popfq | Wait | Xlatb | Cmc | Clc | Stc | Std
    ) || matches!(instruction.mnemonic(), Rcl | Rcr)
        || matches!(
            instruction.code(),
            Code::Add_rm8_r8 | Code::Retnq_imm16 | Code::Xchg_r32_EAX | Code::Xchg_r64_RAX
        ) && !instruction.has_lock_prefix();
    let is_lone_string = instruction.is_string_instruction() && !instruction.has_rep_prefix();
    let has_odd_segment =
        instruction.op_kinds().enumerate().any(|(index, kind)| {
            kind == OpKind::Register && instruction.op_register(index as u32).is_segment_register()
        }) || matches!(instruction.segment_prefix(), Register::ES | Register::SS | Register::GS);
    let is_far = instruction.memory_displ_size() >= 4
        && !instruction.is_ip_rel_memory_operand()
        && (instruction.memory_displacement64() as i64).unsigned_abs() >= 1 << 26;
    !(is_odd || is_lone_string || has_odd_segment || is_far)
}
