//! What a joiner or a member works with in each step.

use super::configuration::Configuration;
use super::control_message::ControlMessage;
use super::timing::Timing;
use crate::types::job::Job;
use crate::{NodeId, Slot, Time};
use std::collections::VecDeque;

pub struct Step {
    pub slot: Slot,
    pub timing: Timing,
    pub configuration: Configuration,
    /// Control messages made in this step, some of them for this node itself.
    pub outbox: VecDeque<(Slot, ControlMessage)>,
    pub now: Time,
}

impl Step {
    pub fn new(slot: Slot, job: &Job, now: Time) -> Self {
        let timing = Timing::new(job.failure_timeout);
        Self { slot, timing, configuration: Configuration::new(job), outbox: VecDeque::new(), now }
    }

    pub fn send(&mut self, to: NodeId, message: ControlMessage) {
        self.outbox.push_back((self.configuration.job().slot_of(to), message));
    }
}
