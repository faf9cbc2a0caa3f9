//! What the tests of links and views share.

use crate::types::job::{Consistency, Job, Mode, OnFailure};
use std::time::Duration;

pub const TIMEOUT: Duration = Duration::from_secs(1);

pub fn job(machines: u16, nodes_per_host: u16, copies: u8) -> Job {
    Job {
        machines,
        nodes_per_host,
        workers_per_node: std::num::NonZeroU16::MIN,
        count_main: true,
        copies,
        mode: Mode::Ranks(1),
        consistency: Consistency::Release,
        regime: OnFailure::Continue.into(),
        failure_timeout: TIMEOUT,
        memory: 1 << 30,
        cache: None,
        limits: Default::default(),
        racks: Default::default(),
        crews: Default::default(),
    }
}

/// Repeatable choices, from a linear congruential generator.
pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.0 >> 32) * bound) >> 32
    }

    pub fn chance(&mut self, percent: u64) -> bool {
        self.below(100) < percent
    }
}
