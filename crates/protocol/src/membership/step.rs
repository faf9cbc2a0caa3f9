//! What a joiner or a member works with in each step.

use super::configuration::Configuration;
use super::control_message::ControlMessage;
use super::timing::Timing;
use crate::types::job::Job;
use crate::{Epoch, Machine, NodeId, ShardId, Slot, Time};
use std::collections::{BTreeSet, VecDeque};

pub struct Step {
    pub slot: Slot,
    pub timing: Timing,
    pub configuration: Configuration,
    /// Control messages made in this step, some of them for this node itself.
    pub outbox: VecDeque<(Slot, ControlMessage)>,
    pub now: Time,
    /// For the next heartbeats: the copies that have become whole, and the machines that have sent bulk.
    pub filled: BTreeSet<(Epoch, ShardId)>,
    pub bulk_from: BTreeSet<Machine>,
}

impl Step {
    pub fn new(slot: Slot, job: &Job, now: Time) -> Self {
        let timing = Timing::new(job.failure_timeout);
        let (outbox, filled, bulk_from) = Default::default();
        Self { slot, timing, configuration: Configuration::new(job), outbox, now, filled, bulk_from }
    }

    pub fn send(&mut self, to: NodeId, message: ControlMessage) {
        self.outbox.push_back((self.configuration.job().slot_of(to), message));
    }
}
