//! Counting sections, which change one word and tell their thread nothing, as `critical done++` does.
//!
//! Such a section neither publishes the worker's earlier writes nor closes its pages. Its caller promises that it stores only to the
//! pages that it has named and to its stack, and that whoever comes to depend on it has its writes [collected](crate::types::call::Call::Collect).
//!
//! Why it is safe. The named pages and the stack are closed and stamped as for any section, so its stores are bound to the lock. A
//! store to another page can only be a signal handler's, and stays an unlocked write. All earlier writes are in the image, where the
//! node finds them without the worker. Bytes of other locks are tagged, or else written back first.

use super::plan::Step;
use super::{Used, Worker};
use crate::LockId;
use crate::types::call::Memory;
use crate::wire::request::{Request, Within, WriteBack};
use lockclock_memory::{Block, PageMap};

impl Worker {
    /// Whether the acquire of this lock that is being planned begins a counting section.
    pub(super) fn will_count(&mut self, lock: LockId) -> bool {
        let is_plain = !self.writes.in_section() && !self.keeps_stores_private;
        self.counting = self.counting.take().filter(|it| it.0 == lock && is_plain);
        self.counting.is_some()
    }

    pub(super) fn plan_count(&mut self, lock: LockId) {
        if !self.relies_on_tags() && ![Used::None, Used::One(lock)].contains(&self.used) {
            self.used = Used::One(lock);
            let (write_back, within) = (WriteBack::Used { except: Some(lock) }, Within::NOWHERE);
            self.steps.push_back(Step::Send(Request::Publish { write_back, within }.into()));
        }
        self.steps.extend([Step::PassOnTeam, Step::Acquire { lock, wait: true, timed: true }]);
    }

    /// Asks for the lock of a counting section that stores to these pages.
    pub(super) fn acquire_to_count(
        &mut self,
        lock: LockId,
        mut pages: PageMap,
        memory: &mut impl Memory,
    ) -> Request {
        let counting = pages.blocks().map(|(block, _)| block).collect();
        pages.add(Block::covering(memory.stack()));
        let mut written = Vec::new();
        for (block, pages) in pages.blocks() {
            let open = self.mappings.close_among(block, pages, memory);
            let earlier = self.written.get_mut(&block).map_or(open, |all| {
                let part = *all & pages;
                *all &= !pages;
                part | open
            });
            written.extend((!earlier.is_empty()).then_some((block, earlier)));
        }
        Request::Acquire { lock, wait: true, written, unlocked: Within::NOWHERE, counting }
    }
}
