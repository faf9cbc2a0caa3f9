//! The runtime's part in an atomic access: the shortcut, and telling the oracle when one takes effect.

use super::{Event, World};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Access, Answer, Atomic, Call, Memory, Outcome, Refusal};
use lockclock_protocol::posted::Update;
use std::time::Duration;

impl World {
    /// Ends an access at once, if it would race or needs no call. Tells whether it has.
    pub(super) fn skip_call(&mut self, id: WorkerId, atomic: Atomic) -> bool {
        if !self.oracle().may_make(id, &atomic) {
            self.give_outcome(id, Err(Refusal::Busy));
            return true;
        }
        let Some(found) = self.dice.chance(70).then(|| self.take_shortcut(id, &atomic)).flatten() else {
            return false;
        };
        tracing::info!("{atomic:?} finds {found} by a shortcut");
        let (mut oracle, outcome) = (self.oracle.borrow_mut(), Ok(Answer::Found(found)));
        oracle.begin(id, &Call::Atomic(atomic));
        oracle.make_atomic(id);
        oracle.end(id, outcome);
        drop(oracle);
        self.tally.shortcuts += 1;
        self.give_outcome(id, outcome);
        true
    }

    /// Ends a batch at once, if any of it would race. Tells whether it has.
    pub(super) fn skip_batch(&mut self, id: WorkerId, updates: &[Update]) -> bool {
        let races = updates.iter().any(|&update| !self.oracle().may_make(id, &update.into()));
        if races {
            self.give_outcome(id, Err(Refusal::Busy));
        }
        races
    }

    fn give_outcome(&mut self, id: WorkerId, outcome: Outcome) {
        self.process(id).thread.mailbox.outcome.set(Some(outcome));
        self.agenda.after(Duration::ZERO, Event::Resume(id));
    }

    fn take_shortcut(&mut self, id: WorkerId, atomic: &Atomic) -> Option<u128> {
        let process = self.process(id);
        let (worker, memory, page) = (&mut process.worker, &mut process.memory, atomic.address.page());
        let access = atomic.operation.access();
        let shortcut = worker.shortcut(&atomic.range(), access, memory)?;
        let may_update = shortcut.may_update && !worker.has_private_stores(memory);
        let image = &*memory.image();
        if access == Access::Write && !may_update || shortcut.slot.words(|it| image.word(it)).has_notices() {
            return None;
        }
        let mut bytes = memory.reach(page, access).expect("a shortcut never faults");
        let found = super::memory::update(&mut bytes, atomic.address, atomic.bytes.into(), &|old| {
            atomic.operation.apply(old)
        });
        if access == Access::Write {
            memory.put_back(page, &bytes);
        }
        Some(found)
    }

    /// Tells the oracle of the accesses that a worker has just made in the image.
    pub(super) fn note_update(&mut self, id: WorkerId) {
        for (word, found) in self.process(id).memory.take_updates() {
            self.oracle.borrow_mut().make_in_image(id, word, found);
        }
    }
}
