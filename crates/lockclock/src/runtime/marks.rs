//! What a worker is doing, in the words of `--trace`: each call's beginning and end is a mark on its timeline.

use lockclock_protocol::call::{Access, Call, Outcome, Question};
use lockclock_sys::channel::State;

/// Follows one worker's calls.
#[derive(Default)]
pub(super) struct Marks {
    /// The state of the latest call.
    call: Option<State>,
    held_locks: u32,
}

impl Marks {
    /// The state that the worker enters with this call.
    pub fn begin(&mut self, call: &Call) -> State {
        *self.call.insert(state_in(call))
    }

    /// The state that it enters when its latest call has ended thus.
    pub fn end(&mut self, outcome: &Outcome) -> State {
        match (self.call.take(), outcome) {
            (Some(State::Acquire(_)), Ok(_)) => self.held_locks += 1,
            (Some(State::Unlock(_)), Ok(_)) => self.held_locks = self.held_locks.saturating_sub(1),
            _ => {}
        }
        if self.held_locks == 0 { State::Computing } else { State::InSection }
    }
}

fn state_in(call: &Call) -> State {
    match call {
        Call::Touch { page, access: Access::Read } => State::ReadFault(page.start().0),
        Call::Touch { page, access: Access::Write } => State::WriteFault(page.start().0),
        Call::Lock(lock) | Call::TryLock(lock) => State::Acquire(lock.0.0),
        Call::Unlock(lock) | Call::UnlockOwn(lock) => State::Unlock(lock.0.0),
        Call::Wait { cond, .. } => State::Wait(cond.0.0),
        Call::Signal { cond, .. } => State::Signal(cond.0.0),
        Call::Publish | Call::PublishAroundSections | Call::PublishSection(_) => State::Publish,
        Call::Ask(Question::Barrier(_)) => State::Barrier,
        Call::Ask(Question::Spawn { .. }) => State::Create,
        Call::Ask(Question::Join(_)) => State::Join,
        Call::Ask(Question::Leave { .. } | Question::End { .. }) => State::Leave,
        _ => State::OtherCall,
    }
}
