//! The runtime's part at a watched page: an access names its bytes, and a thread's store over held-back bytes is made for it.

use super::process::{State, bytes_of};
use super::{Event, World};
use crate::program::{Patience, Step};
use lockclock_memory::Address;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Access, Call};
use lockclock_protocol::job::Mode;
use std::ops::Range;
use std::time::Duration;

/// How long an access waits for held-back bytes before it asks whether it races with their section.
const WATCH_PATIENCE: Duration = Duration::from_millis(100);

impl World {
    pub(super) fn watch(&mut self, id: WorkerId, step: Step, faults: u32) {
        self.process(id).calls += 1;
        self.set_deadline(id, &Patience::For(WATCH_PATIENCE));
        let (range, access) = bytes_of(&step);
        if self.overwrites(id, &step) {
            let borrow = Call::Borrow { ranges: vec![range.clone()], overwritten: vec![range], waits: true };
            self.begin(id, borrow, State::Borrowing(step, faults));
        } else {
            let uses = self.uses(id, range, access);
            self.begin(id, Call::Watch(uses), State::Watching(step, faults));
        }
    }

    /// A store leaves out the bytes on which it would race. So it must not name them either, which would bind an outer section's anew.
    fn uses(&mut self, id: WorkerId, range: Range<Address>, access: Access) -> Vec<(Range<Address>, Access)> {
        let may_bind =
            access == Access::Write && self.process(id).worker.unsaved(range.start.page()).is_some();
        let bytes = || (range.start.0..range.end.0).map(Address);
        let races = |at: &Address| self.oracle().is_anothers(id, *at);
        if !(may_bind && bytes().any(|at| races(&at))) {
            return vec![(range, access)];
        }
        let stored = bytes().filter(|at| !races(at)).map(|at| at..Address(at.0 + 1));
        // The empty one lets the store through, though all its bytes should race.
        let stores = stored.chain([range.start..range.start]).map(|it| (it, Access::Write));
        stores.chain([(range.clone(), Access::Read)]).collect()
    }

    /// Only threads sift what they hold back, and not on pages that have private parts.
    fn overwrites(&self, id: WorkerId, step: &Step) -> bool {
        let (range, access) = bytes_of(step);
        access == Access::Write
            && self.job().mode == Mode::Threads
            && !self.setup.unshareable.contains(&range.start.page())
            && self.oracle().is_handed_over(id, range)
    }

    /// Makes a store whose page has been borrowed, unless things have changed meanwhile.
    pub(super) fn overwrite(&mut self, id: WorkerId, step: Step, faults: u32) {
        let (overwrites, process) = (self.overwrites(id, &step), self.process(id));
        let Step::Store(at, ref values) = step else { unreachable!("{step:?} overwrites nothing") };
        if !(overwrites && process.worker.has_held_back_bytes(at.page())) {
            return self.access(id, step, faults);
        }
        process.worker.poke(at, values, true, &mut process.memory);
        self.oracle.borrow_mut().overwrite(id, at, values);
        tracing::info!("overwrites {}", crate::trace::Bytes(at, values));
        self.begin(id, Call::Watched, State::Overwriting(at.page()));
    }

    /// A random program uses bytes of others' open sections, and those may be waiting for it. It then does without.
    pub(super) fn give_up_race(&mut self, id: WorkerId, step: Step, faults: u32) {
        let (range, _) = bytes_of(&step);
        if !(self.process(id).is_main && self.oracle().may_be_held_back(id, range)) {
            return self.watch(id, step, faults);
        }
        self.last_outcome = self.now();
        if let Step::Load(_, length) = step {
            self.process(id).thread.mailbox.loaded.set(vec![0; length]);
        }
        self.agenda.after(Duration::ZERO, Event::Resume(id));
    }
}
