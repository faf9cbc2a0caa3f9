//! Changes that a resumed job would discard anyway, and so that nobody waits for a disk to have.
//!
//! Why it is safe. A resumed registry keeps nothing of barriers, and a region is known here to be scratch only
//! once that is confirmed. Each copy judges for itself; one that has not heard of the region merely waits.

use crate::registry::Ask;
use crate::store::Op;
use crate::types::call::Question;
use lockclock_memory::{Address, Page};
use std::collections::BTreeMap;
use std::ops::Range;

/// The scratch regions that a node has heard of.
#[derive(Default)]
pub struct Scratch {
    ends: BTreeMap<Address, Address>,
}

impl Scratch {
    pub fn add(&mut self, region: Range<Address>) {
        self.ends.insert(region.start, region.end);
    }

    fn has(&self, page: Page) -> bool {
        self.ends.range(..=page.start()).next_back().is_some_and(|(_, &end)| page.start() < end)
    }

    pub fn covers(&self, op: &Op) -> bool {
        match op {
            Op::Register(asks) => {
                asks.iter().all(|ask| matches!(ask, Ask::Question(_, _, Question::Barrier(_))))
            }
            Op::Write(write) => write.block.pages(write.pages()).all(|page| self.has(page)),
            Op::Own(block, pages, ..) => block.pages(*pages).all(|page| self.has(page)),
            Op::Save(..) | Op::Forget(_) | Op::Mark => false,
        }
    }
}
