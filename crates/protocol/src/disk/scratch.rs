//! Changes that a resumed job would discard anyway, and so that nobody waits for a disk to have.
//!
//! Why it is safe. A resumed registry keeps nothing of barriers, and a region is known here to be scratch only
//! once that is confirmed. Each copy judges for itself; one that has not heard of the region merely waits.

use crate::registry::Ask;
use crate::store::Op;
use crate::types::call::Question;
use lockclock_memory::{Address, Page};
use rangemap::RangeSet;

/// Whether a change is such, given the `scratch` regions that a node has heard of.
pub fn is_scratch(op: &Op, scratch: &RangeSet<Address>) -> bool {
    let is_within = |page: Page| scratch.contains(&page.start());
    match op {
        Op::Register(asks) => asks.iter().all(|ask| matches!(ask, Ask::Question(_, _, Question::Barrier(_)))),
        Op::Write(write) => write.block.pages(write.pages()).all(is_within),
        Op::Own(block, pages, ..) => block.pages(*pages).all(is_within),
        Op::Save(..) | Op::Forget(_) | Op::Mark => false,
    }
}
