//! Names an atomic instruction in an inner loop. That makes a job thousands of times slower, so that it looks hung.

use super::kept::Effect;
use super::source::place_of;
use crate::base::commons::{Place, Record};
use crate::base::context::{Solo, me};
use lockclock::runtime;
use lockclock_sys::clock;
use std::collections::BTreeMap;
use std::time::Duration;

/// A thread crawls if for so long it has spent all but this share of its time on atomic instructions, and has made so many.
const SPELL: Duration = Duration::from_secs(10);
const SHARE_LEFT: u32 = 10;
const LEAST_INSTRUCTIONS: u32 = 2000;

// SAFETY: zero is false.
static HAS_WARNED: Record<bool> = unsafe { Record::at(Place::Crawling) };

#[derive(Default)]
struct Spell {
    began: Option<Duration>,
    instructions: u32,
    /// The time that they have taken, by place in the program.
    costs: BTreeMap<usize, Duration>,
}

static LATEST: Solo<Spell> = Solo::new();

/// Runs the work of the instruction at `site`. One that only finds a lock taken is a wait, and does not count.
pub fn time(site: usize, work: impl FnOnce() -> Effect) {
    let began = clock::now();
    if work() == Effect::Unchanged {
        return;
    }
    let Some(worst) = LATEST.with(|spell| spell.add(site, began, clock::now())) else { return };
    if !HAS_WARNED.glance_at(|&has| has) && !HAS_WARNED.with(|has| std::mem::replace(has, true)) {
        runtime::warn(format_args!(
            "{} has done little but atomic instructions for {SPELL:?}, most of all at {}. Each takes round trips between \
             machines; count in a local variable or a `reduction`, and add once at the end. If that line stores to a \
             `volatile` that no thread waits for, compile with -fno-atomic-volatile",
            runtime::welcome().job.name_of(me()),
            place_of(worst)
        ));
    }
}

impl Spell {
    /// Gives the costliest place, if this instruction ends a spell in which the thread has crawled.
    fn add(&mut self, site: usize, began: Duration, ended: Duration) -> Option<usize> {
        let length = ended.saturating_sub(*self.began.get_or_insert(began));
        *self.costs.entry(site).or_default() += ended.saturating_sub(began);
        self.instructions = self.instructions.saturating_add(1);
        let is_busy = length.saturating_sub(self.costs.values().sum()) < length / SHARE_LEFT;
        if length < SPELL || is_busy && self.instructions < LEAST_INSTRUCTIONS {
            return None;
        }
        let worst = std::mem::take(self).costs.into_iter().max_by_key(|&(_, cost)| cost);
        worst.filter(|_| is_busy).map(|(site, _)| site)
    }
}
