//! Finds the loops that only another thread's store can end.
//!
//! Such a loop loads from memory and branches, and may rest in between. It carries nothing from one turn to the next: no count,
//! no pointer along a list, and no store but to its own frame. A spin lock's exchange counts as a load.
//!
//! Compilers lay branches out in cycles that no run goes round twice. So a loop that gives no other sign of waiting must have
//! only one branch.

use super::code::{bytes, decoder};
use crate::base::image::Object;
use iced_x86::{FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register};
use std::ffi::CStr;
use std::ops::Range;

const LONGEST_LOOP: usize = 24;
/// A value that depends on an earlier turn through more than so many others counts as carried.
const TURNS: usize = 3;
const RESTS: [&CStr; 6] =
    [c"sched_yield", c"pthread_yield", c"thrd_yield", c"usleep", c"nanosleep", c"sleep"];
const CHANGED_BY_CALLS: [Register; 9] = {
    use Register::*;
    [RAX, RCX, RDX, RSI, RDI, R8, R9, R10, R11]
};

/// Where a loop can keep a value.
#[derive(Clone, Copy, PartialEq)]
enum Cell {
    Register(Register),
    Frame(Register, u64),
    Flags,
}

/// What one instruction does.
#[derive(Default)]
struct Step {
    reads: Vec<Cell>,
    writes: Vec<Cell>,
    loads: bool,
    /// What it writes is not decided by what it reads.
    is_call: bool,
}

/// The addresses of such loops among consecutive instructions of a file.
pub fn among(code: &[Instruction], object: &Object) -> Vec<usize> {
    let rests = |call: &Instruction| callee_of(call, object).is_some_and(|name| RESTS.contains(&name));
    loops(code).filter(|body| is_poll(body, rests)).map(|body| body[0].ip() as usize).collect()
}

/// The code of those that load by way of a pointer, as all do that poll a rank's region.
pub fn through_pointers(code: &[Instruction], object: &Object) -> Vec<Range<usize>> {
    let rests = |call: &Instruction| callee_of(call, object).is_some_and(|name| RESTS.contains(&name));
    let follows_pointer = |it: &Instruction| {
        it.op_kinds().any(|kind| kind == OpKind::Memory)
            && ![Mnemonic::Lea, Mnemonic::Nop].contains(&it.mnemonic())
            && ![Register::None, Register::RIP, Register::RSP].contains(&it.memory_base())
            && (it.memory_base() != Register::RBP || (it.memory_displacement64() as i64) >= 0)
    };
    let polls = loops(code).filter(|body| body.iter().any(follows_pointer) && is_poll(body, rests));
    polls.map(|body| body[0].ip() as usize..body[body.len() - 1].next_ip() as usize).collect()
}

fn loops(code: &[Instruction]) -> impl Iterator<Item = &[Instruction]> {
    code.iter().enumerate().filter_map(|(last, branch)| {
        let is_jump = matches!(
            branch.flow_control(),
            FlowControl::ConditionalBranch | FlowControl::UnconditionalBranch
        );
        let target = Some(branch.near_branch_target()).filter(|&target| is_jump && target < branch.ip())?;
        let first = (last.saturating_sub(LONGEST_LOOP)..last).find(|&index| code[index].ip() == target)?;
        Some(&code[first..=last])
    })
}

fn is_poll(body: &[Instruction], rests: impl Fn(&Instruction) -> bool) -> bool {
    let mut factory = InstructionInfoFactory::new();
    let step = |(index, instruction): (usize, &Instruction)| match instruction.flow_control() {
        FlowControl::Next | FlowControl::ConditionalBranch => Step::of(instruction, &mut factory),
        FlowControl::UnconditionalBranch if index + 1 == body.len() => Some(Step::default()),
        FlowControl::Call | FlowControl::IndirectCall if rests(instruction) => {
            let writes = CHANGED_BY_CALLS.into_iter().map(Cell::Register).chain([Cell::Flags]).collect();
            Some(Step { writes, is_call: true, ..Step::default() })
        }
        _ => None,
    };
    let Some(steps) = body.iter().enumerate().map(step).collect::<Option<Vec<_>>>() else { return false };
    let written: Vec<_> = steps.iter().flat_map(|step| step.writes.clone()).collect();
    let is_others = |cell: &Cell| matches!(cell, Cell::Frame(..)) && !written.contains(cell);
    let loads = steps.iter().any(|step| step.loads || step.reads.iter().any(is_others));
    let may_end = body.iter().any(|instruction| instruction.flow_control() == FlowControl::ConditionalBranch);
    // One that loads a word and then swaps it only retries an update.
    let is_swap = |instruction: &Instruction| instruction.mnemonic() == Mnemonic::Cmpxchg;
    let is_update = body.iter().any(is_swap) && !expects_constant(body);
    let is_bare = || {
        let (last, others) = body.split_last().expect("it ends with its branch");
        let is_straight = others.iter().all(|instruction| instruction.flow_control() == FlowControl::Next);
        is_straight
            && last.flow_control() == FlowControl::ConditionalBranch
            && !carries_state(&steps, written.clone(), 1)
    };
    let waits = || body.iter().any(is_sign_of_waiting) && !carries_state(&steps, written.clone(), TURNS);
    loads && may_end && !is_update && (waits() || is_bare())
}

/// The only calls in such a loop are rests.
fn is_sign_of_waiting(instruction: &Instruction) -> bool {
    matches!(instruction.flow_control(), FlowControl::Call | FlowControl::IndirectCall)
        || matches!(instruction.mnemonic(), Mnemonic::Pause | Mnemonic::Mfence)
        || tries_lock(instruction)
}

fn tries_lock(instruction: &Instruction) -> bool {
    instruction.op0_kind() == OpKind::Memory
        && (instruction.mnemonic() == Mnemonic::Xchg
            || instruction.has_lock_prefix()
                && matches!(instruction.mnemonic(), Mnemonic::Bts | Mnemonic::Cmpxchg))
}

/// Whether nothing that a loop loads, but for its swap, goes to a register.
fn expects_constant(body: &[Instruction]) -> bool {
    let is_load = |it: &Instruction| {
        it.op_count() > 1 && it.op1_kind() == OpKind::Memory && it.mnemonic() != Mnemonic::Lea
    };
    !body.iter().any(is_load)
}

/// Whether, in the last of so many turns, a step still reads something that depends on what was in the cells that the loop has `written`.
fn carries_state(steps: &[Step], written: Vec<Cell>, turns: usize) -> bool {
    let mut old = written;
    let mut turn = || {
        let mut reads_old = false;
        for step in steps {
            let is_old = step.reads.iter().any(|cell| old.contains(cell));
            old.retain(|cell| !step.writes.contains(cell));
            old.extend(step.writes.iter().filter(|_| is_old || step.is_call));
            reads_old |= is_old;
        }
        reads_old
    };
    (0..turns).all(|_| turn())
}

impl Step {
    /// `None` if it stores beyond its frame.
    fn of(instruction: &Instruction, factory: &mut InstructionInfoFactory) -> Option<Self> {
        use OpAccess::{CondRead, CondWrite, Read, ReadCondWrite, ReadWrite, Write};
        let (info, mut step) = (factory.info(instruction), Self::default());
        let mut note = |cell, access| {
            step.reads.extend(matches!(access, Read | CondRead | ReadWrite | ReadCondWrite).then_some(cell));
            step.writes
                .extend(matches!(access, Write | CondWrite | ReadWrite | ReadCondWrite).then_some(cell));
        };
        for used in info.used_registers() {
            note(Cell::Register(used.register().full_register()), used.access());
        }
        let tries_lock = tries_lock(instruction);
        let mut loads = false;
        for used in info.used_memory() {
            let is_load = matches!(used.access(), Read | CondRead) || tries_lock;
            if matches!(used.base(), Register::RSP | Register::RBP)
                && used.index() == Register::None
                && !tries_lock
            {
                note(Cell::Frame(used.base(), used.displacement()), used.access());
            } else if is_load {
                loads = true;
            } else {
                return None;
            }
        }
        note(Cell::Flags, if instruction.rflags_read() != 0 { Read } else { OpAccess::None });
        note(Cell::Flags, if instruction.rflags_modified() != 0 { Write } else { OpAccess::None });
        Some(Self { loads, ..step })
    }
}

/// The name of the function that a call goes to by way of the global offset table. It may not be bound yet.
fn callee_of(call: &Instruction, object: &Object) -> Option<&'static CStr> {
    let mut jump = *call;
    if call.is_call_near() {
        let (stub, code) = (call.near_branch_target() as usize, object.span(libc::PF_X));
        // SAFETY: it is a part of the file's code.
        let stub = code.contains(&stub).then(|| unsafe { bytes(stub..code.end) })?;
        jump = decoder(stub).into_iter().find(|instruction| instruction.mnemonic() != Mnemonic::Endbr64)?;
    }
    let is_indirect = jump.is_jmp_near_indirect() || jump == *call && call.is_call_near_indirect();
    (is_indirect && jump.is_ip_rel_memory_operand())
        .then(|| object.name_in_slot(jump.ip_rel_memory_address() as usize))?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn polls(code: &[u8]) -> bool {
        let code: Vec<_> = decoder(code).into_iter().collect();
        loops(&code).any(|body| is_poll(body, |_| true))
    }

    #[test]
    fn a_loop_polls_only_if_it_carries_nothing_from_turn_to_turn() {
        // mov eax, [rdi]; test eax, eax; je back
        assert!(polls(&[0x8B, 0x07, 0x85, 0xC0, 0x74, 0xFA]));
        // mov eax, edx; xchg [rdi], eax; test eax, eax; jne back
        assert!(polls(&[0x89, 0xD0, 0x87, 0x07, 0x85, 0xC0, 0x75, 0xF8]));
        // mov rdi, [rdi]; test rdi, rdi; jne back
        assert!(!polls(&[0x48, 0x8B, 0x3F, 0x48, 0x85, 0xFF, 0x75, 0xF8]));
        // inc rdi; cmp byte [rdi], 0; jne back
        assert!(!polls(&[0x48, 0xFF, 0xC7, 0x80, 0x3F, 0x00, 0x75, 0xF8]));
        // lea edx, [rax + 1]; lock cmpxchg [rdi], edx; jne back
        assert!(!polls(&[0x8D, 0x50, 0x01, 0xF0, 0x0F, 0xB1, 0x17, 0x75, 0xF7]));
        // cmp rcx, rdx; jae out; cmp dword [rbx], 4; ja back
        assert!(!polls(&[0x48, 0x39, 0xD1, 0x73, 0x10, 0x83, 0x3B, 0x04, 0x77, 0xF6]));
        // call; cmp eax, [rbx]; je back
        assert!(!polls(&[0xE8, 0, 0, 0, 0, 0x3B, 0x03, 0x74, 0xF7]));
    }
}
