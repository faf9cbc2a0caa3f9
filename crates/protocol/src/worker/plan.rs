//! Each call as a list of steps. This is where the memory model's rules on publication are kept.

use super::Worker;
use super::frames::Closing;
use crate::types::call::{Access, Barrier, Call, Question, Refusal, Start};
use crate::types::job::{Consistency, Mode};
use crate::wire::request::Request;
use crate::{CondId, LockId};
use lockclock_memory::{Address, Block, Page};
use std::ops::Range;

/// One step of a call, which needs at most one request.
#[derive(Clone, Debug)]
pub(super) enum Step {
    Touch {
        page: Page,
        access: Access,
        /// As in [`Request::Fetch`].
        optional: bool,
    },
    Rewrite(Range<Address>),
    Acquire {
        lock: LockId,
        wait: bool,
        timed: bool,
    },
    Release {
        lock: LockId,
        keep: bool,
    },
    /// Saves what was written under other locks and not under this publishing mutex, if the job allows that.
    SaveOuter(LockId),
    /// With the publishing mutex that is being unlocked, if any.
    Publish(Option<LockId>),
    Arrive(Barrier),
    Spawn(Start),
    Sleep,
    Ask(Question),
    /// Binds what has been written so far to the locks now held.
    Close(Closing),
    /// The same at a barrier with no lock held. It turns into the next two.
    CloseBulkFirst,
    /// `early` if no publication has begun.
    Forward {
        block: Block,
        early: bool,
    },
    CloseIdle(Range<Block>),
    /// Forgets the open sections, with their writes.
    Abandon,
    SurrenderAll,
    Send(Request),
}

impl Worker {
    pub(super) fn plan(&mut self, call: Call) -> Result<(), Refusal> {
        match call {
            Call::Touch { page, access } => {
                if access == Access::Write && self.writes.sections.is_empty() {
                    self.silent.note_store(page);
                }
                let access = if self.frames.is_present(page) { Access::Write } else { access };
                self.then(Step::Touch { page, access, optional: false });
            }
            Call::Open(page) => self.then(Step::Touch { page, access: Access::Write, optional: false }),
            Call::Rewrite { range, after } => {
                self.time = self.time.max(after);
                self.then(Step::Rewrite(range));
            }
            Call::Lock(lock) if self.holds(lock) => return Err(Refusal::Deadlock),
            Call::TryLock(lock) if self.holds(lock) => return Err(Refusal::Busy),
            Call::Lock(lock) => self.plan_lock(lock),
            Call::TryLock(lock) => self.then(Step::Acquire { lock, wait: false, timed: true }),
            Call::Unlock(lock) | Call::UnlockOwn(lock) => {
                let publishing = self.writes.section(lock).ok_or(Refusal::NotHeld)?.publishing;
                self.just_unlocked = (!publishing && call == Call::Unlock(lock)).then_some(lock);
                self.plan_unlock(lock, publishing, call == Call::Unlock(lock));
            }
            Call::Wait { cond, lock, publishes } => self.plan_wait(cond, lock, publishes)?,
            Call::Signal { cond, all, publishes } => self.plan_signal(cond, all, publishes),
            Call::Publish => self.plan_publication(Step::Publish(None)),
            Call::Alive(worker) => self.then(Step::Send(Request::Alive(worker))),
            Call::Ask(question) => self.plan_question(question),
        }
        Ok(())
    }

    fn then(&mut self, step: Step) {
        self.steps.push_back(step);
    }

    /// What the unlock of a publishing mutex will pass on can go now, while others still have their turns.
    fn plan_lock(&mut self, lock: LockId) {
        let publishes = self.consistency == Consistency::Release || self.publishing.contains(&lock);
        if publishes && self.writes.sections.is_empty() {
            self.then(Step::Close(Closing::NotStanding));
            self.then(Step::Publish(Some(lock)));
        }
        self.then(Step::Acquire { lock, wait: true, timed: true });
    }

    /// The runtime's own locks hand over nothing of the program's, so they leave its sections alone.
    fn plan_unlock(&mut self, lock: LockId, publishing: bool, is_programs: bool) {
        self.then(Step::Close(Closing::AfterSection));
        if publishing && is_programs {
            self.then(Step::SaveOuter(lock));
        }
        if publishing {
            self.then(Step::Publish(Some(lock)));
        }
        self.then(Step::Release { lock, keep: false });
    }

    /// The worker joins the queue while it still holds the mutex, so no wake-up can be lost.
    fn plan_wait(&mut self, cond: CondId, lock: LockId, publishes: bool) -> Result<(), Refusal> {
        let section = self.writes.section(lock).ok_or(Refusal::NotHeld)?;
        let begins = publishes && self.consistency == Consistency::Auto && !section.publishing;
        let publishing = begins || section.publishing;
        if begins {
            self.then(Step::Ask(Question::Publishing(lock)));
        }
        self.then(Step::Send(Request::Enqueue(cond)));
        self.plan_unlock(lock, publishing, publishes);
        self.then(Step::Sleep);
        self.then(Step::Acquire { lock, wait: true, timed: false });
        Ok(())
    }

    fn plan_signal(&mut self, cond: CondId, all: bool, publishes: bool) {
        if publishes && self.consistency == Consistency::Auto {
            for section in self.writes.sections.iter_mut().filter(|section| !section.publishing) {
                section.publishing = true;
                self.steps.push_back(Step::Ask(Question::Publishing(section.lock)));
            }
            if let Some(lock) = self.just_unlocked.take() {
                self.then(Step::Ask(Question::Publishing(lock)));
                self.then(Step::Close(Closing::NotStanding));
                self.then(Step::SaveOuter(lock));
                self.then(Step::Publish(Some(lock)));
            }
        }
        self.then(Step::Send(Request::Signal { cond, all }));
    }

    fn plan_publication(&mut self, last: Step) {
        self.just_unlocked = None;
        let stepping = matches!(last, Step::Arrive(_)) && self.writes.sections.is_empty();
        self.then(if stepping { Step::CloseBulkFirst } else { Step::Close(Closing::All) });
        // The oldest section has the writes of all, so it goes first and they are saved as one.
        let held = self.writes.sections.iter();
        self.steps.extend(held.map(|section| Step::Release { lock: section.lock, keep: true }));
        self.then(last);
    }

    fn plan_question(&mut self, question: Question) {
        match question {
            Question::Barrier(barrier) => return self.plan_publication(Step::Arrive(barrier)),
            Question::Spawn { start } => return self.plan_publication(Step::Spawn(start)),
            Question::Leave { .. } => {
                self.steps.extend([Step::Close(Closing::All), Step::Abandon]);
                if self.mode == Mode::Threads {
                    self.then(Step::SurrenderAll);
                }
                self.then(Step::Publish(None));
            }
            _ => {}
        }
        self.then(Step::Ask(question));
    }
}
