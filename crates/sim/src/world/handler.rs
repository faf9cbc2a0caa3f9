//! A signal's handler that adjourns its worker's wait, makes a few calls that the program cannot notice, and returns.

use super::process::State;
use super::{Event, World};
use crate::trace;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::worker::Adjourned;
use std::time::Duration;

/// A signal comes within one of these times from the start of a call, and its handler computes for as long between its own.
const DELAYS: [Duration; 3] =
    [Duration::from_micros(100), Duration::from_millis(2), Duration::from_millis(50)];

#[derive(Default)]
pub enum Handler {
    #[default]
    None,
    Adjourning,
    /// With what is left of the program's call, and how many calls of its own it has yet to begin.
    Running(Adjourned, u64),
}

impl World {
    /// Perhaps has a signal come during the call that a worker is in.
    pub(super) fn may_signal(&mut self, id: WorkerId) {
        if self.setup.signals > 0 && self.dice.chance(self.setup.signals) {
            self.step_handler_soon(id);
        }
    }

    fn step_handler_soon(&mut self, id: WorkerId) {
        let (longest, call) = (self.dice.pick(&DELAYS), self.process(id).calls);
        self.agenda.after(self.dice.up_to(longest), Event::Handler(id, call));
    }

    /// Begins a handler during the worker's n-th call, or takes its next step.
    pub(super) fn step_handler(&mut self, id: WorkerId, call: u64) {
        trace::set_actor(trace::Actor::Worker(id));
        let own =
            self.dice.pick(&[Call::Alive(id), Call::PublishAroundSections, Call::Ask(Question::Locate(id))]);
        let process = self.process(id);
        if process.calls != call || !matches!(process.state, State::Calling(..)) {
            return;
        }
        match std::mem::take(&mut process.handler) {
            Handler::None | Handler::Adjourning => process.handler = Handler::Adjourning,
            Handler::Running(rest, 0) => {
                tracing::info!("the handler returns");
                process.worker.take_up(rest, &mut process.memory);
                self.may_signal(id);
            }
            Handler::Running(rest, left) => {
                process.handler = Handler::Running(rest, left - 1);
                process.worker.begin(own, &mut process.memory);
            }
        }
        self.follow_up(id);
    }

    /// To be called before a worker's requests are polled.
    pub(super) fn go_on_adjourning(&mut self, id: WorkerId) {
        let process = self.process(id);
        if let Handler::Adjourning = process.handler {
            process.worker.adjourn(&Call::Alive(id), &mut process.memory);
        }
    }

    /// And afterwards. Tells whether the program's call is set aside, so that any outcome was the handler's.
    pub(super) fn is_in_handler(&mut self, id: WorkerId) -> bool {
        if let Some(rest) = self.process(id).worker.poll_adjourned() {
            tracing::info!("a handler runs");
            self.tally.adjournments += 1;
            self.process(id).handler = Handler::Running(rest, self.dice.roll(0..=2));
        } else if !matches!(self.process(id).handler, Handler::Running(..)) {
            return false;
        } else if self.process(id).worker.poll_outcome().is_none() {
            return true;
        }
        self.step_handler_soon(id);
        true
    }
}
