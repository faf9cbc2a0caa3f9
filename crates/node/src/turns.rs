//! Cores for the turns at a lock that most of a node's workers wait for.
//!
//! The next few waiters are woken ahead of their turns. Left to the scheduler they wake on the node's core or on the holder's,
//! since a virtual machine's idle cores count as taken, and the whole line then waits. So the node keeps to the first core of its
//! share, and [pins](lockclock_sys::pinning) those waiters to the next few in rotation.

use crate::reserve::{move_task, set_free, set_of};
use lockclock_protocol::request::WOKEN_AHEAD;
use lockclock_protocol::{Time, WorkerId};
use lockclock_sys::corner::Corner;
use rustix::thread::CpuSet;
use std::time::Duration;

/// Each waiter that is woken ahead adds 2 to a node's credit, and each acquire takes 1. So it has some only if most waits are in long lines.
const LEAST_CREDIT: u32 = 32;
const MOST_CREDIT: u32 = 1024;
/// The node has all its cores again when it has pinned nobody for so long.
pub const SPAN: Duration = Duration::from_millis(50);
/// A pinned holder that is silent for longer may be queued behind a task that computes, or has a section beside which a wake-up is nothing.
const SLOW_TURN: Duration = Duration::from_millis(1);
/// Nobody is then pinned for so many times as long, up to a limit.
const REST: u32 = 16;
const LONGEST_REST: Duration = Duration::from_millis(200);
/// For so long after a waiter was pinned, its token is about to come.
const EXPECTATION: Duration = Duration::from_micros(500);

/// The cores that the node may use at other times, its own meanwhile, and its waiters'.
struct Cores {
    allowed: CpuSet,
    nodes: CpuSet,
    waiters: Corner,
}

/// One node's.
#[derive(Default)]
pub struct Turns {
    /// `None` if it has too few.
    cores: Option<Cores>,
    credit: u32,
    rotation: u16,
    /// When it last gave out a core, if it still keeps to its own.
    last_given: Option<Time>,
    /// The pinned worker that has last been granted its lock, and when.
    holder: Option<(WorkerId, Time)>,
    rests_until: Time,
}

impl Turns {
    /// For a node that has this `share` of the cores that are `allowed`.
    pub fn new(allowed: CpuSet, share: &[usize]) -> Self {
        let run = share.get(..=WOKEN_AHEAD).filter(|run| run[WOKEN_AHEAD] == run[0] + WOKEN_AHEAD);
        let cores = run.map(|run| Cores {
            allowed,
            nodes: set_of(&run[..1]),
            waiters: Corner { first: run[1] as u16, end: run[WOKEN_AHEAD] as u16 + 1 },
        });
        Self { cores, ..Self::default() }
    }

    /// Where waiters may be pinned.
    pub fn cores(&self) -> Corner {
        self.cores.as_ref().map_or(Corner::NONE, |cores| cores.waiters)
    }

    pub fn is_on(&self) -> bool {
        self.last_given.is_some()
    }

    pub fn expect_token(&self, now: Time) -> bool {
        self.holder.is_none() && self.last_given.is_some_and(|given| now < given + EXPECTATION)
    }

    /// The core for a waiter that is being woken ahead, if it is to have one. So many workers wait for no answer.
    pub fn give_core(&mut self, running: usize, now: Time) -> Option<usize> {
        self.credit = MOST_CREDIT.min(self.credit + 2);
        let is_wanted = self.credit >= LEAST_CREDIT && running < WOKEN_AHEAD && now >= self.rests_until;
        let cores = self.cores.as_ref().filter(|_| is_wanted)?;
        if self.last_given.replace(now).is_none() {
            move_task(None, &cores.allowed, &cores.nodes);
        }
        self.rotation = (self.rotation + 1) % WOKEN_AHEAD as u16;
        Some(usize::from(cores.waiters.first + self.rotation))
    }

    /// A worker that was pinned has its answer.
    pub fn note_grant(&mut self, worker: WorkerId, now: Time) {
        self.holder = Some((worker, now));
    }

    pub fn note_request(&mut self, worker: WorkerId, is_acquire: bool, now: Time) {
        self.credit = self.credit.saturating_sub(is_acquire.into());
        if let Some((_, granted)) = self.holder.take_if(|&mut (holder, _)| holder == worker)
            && now - granted > SLOW_TURN
        {
            self.rests_until = now + LONGEST_REST.min((now - granted) * REST);
        }
    }

    /// Gives the node its cores back, if it has had no use for this.
    pub fn end_if_due(&mut self, now: Time) {
        if let Some(cores) = &self.cores
            && self.last_given.take_if(|&mut given| now >= given + SPAN).is_some()
        {
            set_free(&cores.nodes, &cores.allowed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKER: WorkerId = WorkerId(1);

    /// No thread has an empty set of cores, so none is moved.
    fn after_a_long_line() -> Turns {
        let mut turns = Turns::new(CpuSet::new(), &[8, 9, 10, 11]);
        (1..LEAST_CREDIT / 2).for_each(|_| assert_eq!(turns.give_core(1, Time(0)), None));
        turns
    }

    #[test]
    fn a_long_line_takes_the_cores_in_rotation_while_few_others_run() {
        let mut turns = after_a_long_line();
        assert_eq!(
            [1, 0, 2, 1, 3].map(|running| turns.give_core(running, Time(0))),
            [Some(10), Some(11), Some(9), Some(10), None]
        );
        turns.end_if_due(Time(0) + SPAN);
        assert!(!turns.is_on());
    }

    #[test]
    fn short_lines_among_many_locks_take_none() {
        let mut turns = Turns::new(CpuSet::new(), &[8, 9, 10, 11]);
        for _ in 0..1000 {
            assert_eq!(turns.give_core(1, Time(0)), None);
            (0..2).for_each(|_| turns.note_request(WORKER, true, Time(0)));
        }
    }

    #[test]
    fn nor_does_any_for_a_while_after_a_slow_turn() {
        let (mut turns, late) = (after_a_long_line(), Time(0) + 3 * SLOW_TURN);
        turns.note_grant(WORKER, Time(0));
        turns.note_request(WORKER, false, late);
        assert!(
            turns.give_core(1, late + 47 * SLOW_TURN).is_none()
                && turns.give_core(1, late + 48 * SLOW_TURN).is_some()
        );
    }
}
