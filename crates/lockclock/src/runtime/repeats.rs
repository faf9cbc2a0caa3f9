//! Steps through `rep movs` and `rep stos` a page at a time. The trap flag would stop them after each element.
//!
//! The thread is sent to a copy of its instruction with a smaller count, and a breakpoint after it. [`Repeat::end`] brings it back.

use super::emulator::DIRECTION_FLAG;
use super::operands;
use iced_x86::{Mnemonic, OpKind};
use libc::{REG_EFL, REG_RCX, REG_RDI, REG_RIP, REG_RSI, ucontext_t};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Access;
use std::ops::Range;

/// The distance between two of the [`copies`].
const SPACING: usize = 8;

/// The next elements of such an instruction, which lie within one page of its target and one of its source.
#[derive(Clone, Copy)]
pub(super) struct Repeat {
    is_move: bool,
    size: usize,
    count: u64,
    /// How many come after those.
    rest: u64,
    /// Where the instruction is, and the next.
    site: u64,
    next: u64,
}

/// For each size of element, the instruction that fills and then the one that moves.
#[unsafe(naked)]
unsafe extern "C" fn copies() {
    std::arch::naked_asm!(
        ".irp name, stosb, movsb, stosw, movsw, stosd, movsd, stosq, movsq",
        r"2: rep \name",
        ".skip {spacing} - (. - 2b), 0xCC",
        ".endr",
        spacing = const SPACING,
    )
}

fn is_backward(context: &ucontext_t) -> bool {
    context.uc_mcontext.gregs[REG_EFL as usize] as u64 & DIRECTION_FLAG != 0
}

impl Repeat {
    /// `None` if the faulting instruction is of another kind, or if its next element lies across two pages.
    pub fn of(context: &ucontext_t) -> Option<Self> {
        use Mnemonic::{Stosb, Stosd, Stosq, Stosw};
        let register = |name| context.uc_mcontext.gregs[name as usize] as u64;
        let instruction = operands::decode(register(REG_RIP) as usize);
        let is_move = instruction.op1_kind() == OpKind::MemorySegRSI && !instruction.has_segment_prefix();
        let is_fill = matches!(instruction.mnemonic(), Stosb | Stosw | Stosd | Stosq);
        if !(instruction.has_rep_prefix()
            && instruction.op0_kind() == OpKind::MemoryESRDI
            && (is_move || is_fill))
        {
            return None;
        }
        let size = instruction.memory_size().size();
        let room = |name| match Address(register(name)).offset() {
            offset if offset + size > PAGE_SIZE => 0,
            offset if is_backward(context) => (offset / size + 1) as u64,
            offset => ((PAGE_SIZE - offset) / size) as u64,
        };
        let count = register(REG_RCX).min(room(REG_RDI)).min(if is_move { room(REG_RSI) } else { u64::MAX });
        let (rest, site, next) = (register(REG_RCX) - count, instruction.ip(), instruction.next_ip());
        (count > 0).then_some(Self { is_move, size, count, rest, site, next })
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// The bytes of those elements.
    pub fn uses(&self, context: &ucontext_t) -> Vec<(Range<Address>, Access)> {
        let length = self.count * self.size as u64;
        let back = if is_backward(context) { length - self.size as u64 } else { 0 };
        let range = |name| {
            let start = context.uc_mcontext.gregs[name as usize] as u64 - back;
            Address(start)..Address(start + length)
        };
        let source = self.is_move.then(|| (range(REG_RSI), Access::Read));
        source.into_iter().chain([(range(REG_RDI), Access::Write)]).collect()
    }

    /// Has the thread do just those, and then trap.
    pub fn begin(&self, context: &mut ucontext_t) {
        let index = 2 * self.size.ilog2() as usize + usize::from(self.is_move);
        let registers = &mut context.uc_mcontext.gregs;
        registers[REG_RIP as usize] = ((copies as *const ()).addr() + index * SPACING) as i64;
        registers[REG_RCX as usize] = self.count as i64;
    }

    /// Follows that trap, or a real fault before it.
    pub fn end(&self, context: &mut ucontext_t) {
        let registers = &mut context.uc_mcontext.gregs;
        let left = registers[REG_RCX as usize] as u64 + self.rest;
        registers[REG_RIP as usize] = if left == 0 { self.next } else { self.site } as i64;
        registers[REG_RCX as usize] = left as i64;
    }
}
