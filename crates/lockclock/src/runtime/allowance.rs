//! How much time a worker may spend on [sampling](super::sampling) its stores. Times are in nanoseconds.

use lockclock_sys::channel::Site;
use std::collections::BTreeMap;

/// So many closings are made however long they take, which is enough for a small program.
const FREE_CLOSINGS: u32 = 200;
/// The others take at most one part in so many of the time. The faults that follow them cost about twice as much again.
const SHARE: u64 = 32;
/// The steps of one instruction between two synchronisations. A loop would otherwise take them all.
const STEPS_PER_SITE: u8 = 4;

#[derive(Default)]
pub(super) struct Allowance {
    closings: u32,
    steps: BTreeMap<Site, u8>,
    /// When the closing that is under way began, with its step.
    began: Option<u64>,
    /// The earlier ones are paid for at this time.
    paid_at: u64,
}

impl Allowance {
    /// Tells whether pages may be closed after a synchronisation.
    pub fn begin_interval(&mut self, now: u64) -> bool {
        self.steps.clear();
        self.begin(now)
    }

    /// The same after an instruction.
    pub fn begin_step(&mut self, site: Site, now: u64) -> bool {
        let steps = self.steps.entry(site).or_default();
        *steps = steps.saturating_add(1);
        *steps <= STEPS_PER_SITE && self.begin(now)
    }

    fn begin(&mut self, now: u64) -> bool {
        if self.closings == 0 {
            self.paid_at = now;
        }
        self.began = (self.closings < FREE_CLOSINGS || self.paid_at <= now).then_some(now);
        self.is_spending()
    }

    pub fn is_spending(&self) -> bool {
        self.began.is_some()
    }

    pub fn end(&mut self, now: u64) {
        if let Some(began) = self.began.take() {
            self.closings = self.closings.saturating_add(1);
            self.paid_at += SHARE * now.saturating_sub(began);
        }
    }
}
