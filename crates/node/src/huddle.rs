//! One core for a node and its workers, while those stand in a line whose token comes seldom.
//!
//! The machine's cores have then halted by the time that it comes. Each turn would wake two or three of them, and on a crowded
//! host each wake-up waits for the hypervisor, for a millisecond or more. Turns are taken one at a time anyway. So the node keeps to
//! the core that it is on, its workers sleep in that [`Corner`], and nobody spins or is woken ahead (journal 3402).
//! Where cores wake promptly that is slower, so it is done only while the [`Host`] steals much of the machine's time.

use crate::reserve::{move_task, set_free, set_of};
use lockclock_protocol::Time;
use lockclock_sys::corner::Corner;
use lockclock_sys::stolen::Ticks;
use rustix::thread::{CpuSet, sched_getcpu};
use std::time::Duration;

/// Each waiter whose turn is announced adds 2 to a node's credit, and each acquire takes 1. So it has some only if most waits are in long lines.
const LEAST_CREDIT: u32 = 16;
const MOST_CREDIT: u32 = 128;
/// A line has gone cold if no worker has been heard for so long. After so many acquires without that, the token is here most of the time.
const COLD: Duration = Duration::from_millis(10);
const WARM_ACQUIRES: u32 = 128;
/// The node has all its cores again once most workers have been out of line for so long.
pub const SPAN: Duration = Duration::from_millis(50);

/// A host is crowded if it steals so much time for each unit that the machine works. That is judged by so many ticks, and no more often.
const CROWDED_THEFT: f64 = 0.25;
const LEAST_TICKS: u64 = 30;
const LOOK_GAP: Duration = Duration::from_millis(500);

/// What a node has seen of its hypervisor.
#[derive(Default)]
pub struct Host {
    is_crowded: bool,
    judged: Ticks,
    next_look: Time,
}

impl Host {
    pub fn is_crowded(&mut self, look: impl FnOnce() -> Ticks, now: Time) -> bool {
        if now >= self.next_look {
            self.next_look = now + LOOK_GAP;
            let ticks = look();
            if ticks.worked + ticks.stolen >= self.judged.worked + self.judged.stolen + LEAST_TICKS {
                self.is_crowded =
                    ticks.stolen_since(std::mem::replace(&mut self.judged, ticks)) >= CROWDED_THEFT;
            }
        }
        self.is_crowded
    }
}

/// One node's.
#[derive(Default)]
pub struct Huddle {
    /// The cores that the node may use at other times. `None` if it must keep them.
    allowed: Option<CpuSet>,
    core: Option<usize>,
    credit: u32,
    /// The acquires that may yet come before the line counts as warm.
    cold_for: u32,
    last_in_line: Time,
}

impl Huddle {
    pub fn new(allowed: Option<CpuSet>) -> Self {
        Self { allowed, ..Self::default() }
    }

    pub fn is_on(&self) -> bool {
        self.core.is_some()
    }

    /// Whether [`Self::decide`] has anything to do.
    pub fn is_due(&self) -> bool {
        self.is_on() || self.is_earned()
    }

    fn is_earned(&self) -> bool {
        self.credit >= LEAST_CREDIT && self.cold_for > 0
    }

    /// A waiter's turn is near, and no worker had been heard for so long.
    pub fn note_next(&mut self, silence: Duration) {
        self.credit = MOST_CREDIT.min(self.credit + 2);
        if silence >= COLD {
            self.cold_for = WARM_ACQUIRES;
        }
    }

    pub fn note_acquire(&mut self) {
        (self.credit, self.cold_for) = (self.credit.saturating_sub(1), self.cold_for.saturating_sub(1));
    }

    /// Begins or ends it, and then gives where the workers are to wait. They `are_in_line` if most wait for a lock just now.
    pub fn decide(&mut self, is_allowed: bool, are_in_line: bool, now: Time) -> Option<Corner> {
        if are_in_line {
            self.last_in_line = now;
        } else if now >= self.last_in_line + SPAN {
            self.credit = 0;
        }
        let allowed = self.allowed?;
        match (self.core, is_allowed && self.is_earned()) {
            (None, true) if are_in_line => {
                let core = *self.core.insert(sched_getcpu());
                move_task(None, &allowed, &set_of(&[core]));
                Some(Corner { first: core as u16, end: core as u16 + 1 })
            }
            (Some(core), false) => {
                self.core = None;
                set_free(&set_of(&[core]), &allowed);
                Some(Corner::NONE)
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No thread has an empty set of cores, so none is moved.
    fn new() -> Huddle {
        Huddle::new(Some(CpuSet::new()))
    }

    /// Whether it is on after so many visits, each of eight turns of which some are `announced`.
    fn after(huddle: &mut Huddle, visits: u32, announced: u32, away: Duration) -> bool {
        for _ in 0..visits {
            (0..announced).for_each(|turn| huddle.note_next(if turn == 0 { away } else { Duration::ZERO }));
            (0..8).for_each(|_| huddle.note_acquire());
            huddle.decide(true, true, Time(0));
        }
        huddle.is_on()
    }

    #[test]
    fn a_line_has_one_core_only_while_it_is_long_and_its_token_comes_seldom() {
        assert!(!after(&mut new(), 100, 7, COLD / 2));
        assert!(!after(&mut new(), 100, 3, COLD));
        let huddle = &mut new();
        assert!(after(huddle, 3, 7, COLD) && after(huddle, 100, 7, COLD));
        assert!(!after(huddle, WARM_ACQUIRES / 8, 7, COLD / 2));
    }

    #[test]
    fn workers_that_leave_the_line_have_all_cores_again_though_they_ask_for_nothing() {
        let huddle = &mut new();
        assert!(after(huddle, 100, 7, COLD));
        assert_eq!(huddle.decide(true, false, Time(0) + SPAN / 2), None);
        assert_eq!(huddle.decide(true, false, Time(0) + SPAN), Some(Corner::NONE));
        assert!(!huddle.is_due());
    }

    #[test]
    fn a_host_is_judged_by_its_latest_ticks_once_there_are_enough() {
        let (mut host, mut now) = (Host::default(), Time(0));
        let verdicts = [(1000, 0), (1005, 5), (1030, 20), (1035, 20), (1100, 25)].map(|(worked, stolen)| {
            now = now + LOOK_GAP;
            host.is_crowded(|| Ticks { worked, stolen }, now)
        });
        assert_eq!(verdicts, [false, false, true, true, false]);
        assert!(!host.is_crowded(|| unreachable!("it has just looked"), now));
    }

    #[test]
    fn a_node_that_is_bound_or_not_allowed_keeps_its_cores() {
        assert!(!after(&mut Huddle::new(None), 100, 7, COLD));
        let huddle = &mut new();
        assert!(after(huddle, 100, 7, COLD));
        assert_eq!(huddle.decide(false, true, Time(0)), Some(Corner::NONE));
    }
}
