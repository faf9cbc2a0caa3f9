//! Gang scheduling: where a node has more teams than cores for them, they step one after another.
//!
//! Teams that share the cores evenly finish their steps together, and then all wait for the network together. So after each
//! barrier, one member is *held* while teams that began earlier keep the cores busy. Its team waits for it at the next barrier.
//!
//! It only ever delays a worker, so no answer depends on it. Nobody is held behind a team that waits, or whose turn has lasted long.

use crate::futex::Deadline;
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const MILLISECOND: u64 = 1_000_000;
/// Teams that are told apart. More share places, and take their turns together.
const PLACES: usize = u64::BITS as usize;
/// A held worker looks this often at what the teams before it have done, or after so many of its own steps if those take longer.
const WINDOW: u64 = 20 * MILLISECOND;
const WINDOW_STEPS: u64 = 3;
/// The share of the cores' time, in percent, that they must have used.
const BUSY_PERCENT: u64 = 50;
/// A team that was held in vain is let be for so many windows, and twice as many each time up to the most.
const EXCUSED_WINDOWS: u64 = 8;
const MOST_DOUBLINGS: u32 = 4;
/// A team goes to the back of the line when it has paused for so long, or has been running for so long.
const PAUSE: u64 = 500 * MILLISECOND;
const TURN: u64 = 5000 * MILLISECOND;

/// One team. Times are in nanoseconds.
#[repr(C, align(64))]
struct Gang {
    /// When it joined the line, last passed a barrier, and was last held.
    joined: AtomicU64,
    stepped: AtomicU64,
    held: AtomicU64,
    /// The processor time that its members have used while they stepped.
    work: AtomicU64,
    excused_until: AtomicU64,
    doublings: AtomicU32,
    size: AtomicU32,
}

/// A node's teams.
#[repr(C)]
pub struct Gangs {
    /// The node's cores, or zero if it has one for each worker.
    pub(super) scarce_cores: AtomicU32,
    gangs: [Gang; PLACES],
}

fn clock(id: ClockId) -> u64 {
    Duration::try_from(clock_gettime(id)).unwrap_or_default().as_nanos() as u64
}

impl Gangs {
    fn cores(&self) -> u64 {
        self.scarce_cores.load(Relaxed).into()
    }

    /// Whether a member of this team has been held within so much time.
    pub fn was_held(&self, team: usize, within: Duration) -> bool {
        let held = self.gangs[team % PLACES].held.load(Relaxed);
        Duration::from_nanos(clock(ClockId::Monotonic).saturating_sub(held)) < within
    }

    /// Whether this team has the cores, as far as other teams go. Its members may then wait for each other without sleeping.
    pub fn has_turn(&self, team: usize) -> bool {
        self.cores() > 0 && self.before(&self.gangs[team % PLACES], clock(ClockId::Monotonic)).is_none()
    }

    fn among(&self, places: u64) -> impl Iterator<Item = &Gang> {
        self.gangs.iter().enumerate().filter(move |(place, _)| places >> place & 1 == 1).map(|(_, gang)| gang)
    }

    /// The places of the teams that are before this one in the line, if they have a member for each core.
    fn before(&self, gang: &Gang, now: u64) -> Option<u64> {
        let is_before = |other: &Gang| {
            other.joined.load(Relaxed) < gang.joined.load(Relaxed)
                && now.saturating_sub(other.active()) < PAUSE
        };
        let places =
            self.gangs.iter().rev().fold(0, |places, other| places << 1 | u64::from(is_before(other)));
        let members: u64 = self.among(places).map(|other| u64::from(other.size.load(Relaxed))).sum();
        (members >= self.cores()).then_some(places)
    }

    fn work(&self, places: u64) -> u64 {
        self.among(places).fold(0, |work, gang| work.wrapping_add(gang.work.load(Relaxed)))
    }
}

impl Gang {
    fn active(&self) -> u64 {
        self.stepped.load(Relaxed).max(self.held.load(Relaxed))
    }
}

/// A time for which a held worker watches the teams before it.
#[derive(Clone, Copy)]
struct Window {
    began: u64,
    places: u64,
    work: u64,
}

/// One worker, as a member of its team.
#[derive(Default)]
pub struct Member {
    /// Its processor time when it last passed a barrier, and how much of that its last step took.
    work: u64,
    step: u64,
    window: Option<Window>,
}

impl Member {
    /// It has passed a barrier with a team of this size.
    pub fn note_step(&mut self, gangs: &Gangs, team: usize, size: u32) {
        if gangs.cores() == 0 {
            return;
        }
        let (gang, now, work) =
            (&gangs.gangs[team % PLACES], clock(ClockId::Monotonic), clock(ClockId::ThreadCPUTime));
        self.step = work.saturating_sub(std::mem::replace(&mut self.work, work));
        let turn_began = gang.joined.load(Relaxed).max(gang.held.load(Relaxed));
        if now.saturating_sub(gang.active()) >= PAUSE || now.saturating_sub(turn_began) >= TURN {
            gang.joined.store(now, Relaxed);
        }
        gang.work.fetch_add(self.step, Relaxed);
        gang.stepped.store(now, Relaxed);
        gang.size.store(size, Relaxed);
        self.window = None;
    }

    /// Gives the moment until which it is held, if it is. It must then ask again.
    pub fn hold(&mut self, gangs: &Gangs, team: usize) -> Option<Deadline> {
        let (gang, now) = (&gangs.gangs[team % PLACES], clock(ClockId::Monotonic));
        let length = WINDOW.max(WINDOW_STEPS * self.step);
        if gangs.cores() == 0 || length >= PAUSE || now < gang.excused_until.load(Relaxed) {
            return None;
        }
        if let Some(Window { began, places, work }) =
            self.window.take_if(|window| now >= window.began + length)
        {
            if gangs.work(places).wrapping_sub(work) < (now - began) * gangs.cores() / 100 * BUSY_PERCENT {
                let doublings = gang.doublings.fetch_add(1, Relaxed).min(MOST_DOUBLINGS);
                gang.excused_until.store(now + (EXCUSED_WINDOWS << doublings) * length, Relaxed);
                return None;
            }
            gang.doublings.store(0, Relaxed);
        }
        let places = gangs.before(gang, now)?;
        let window = self.window.get_or_insert(Window { began: now, places, work: gangs.work(places) });
        gang.held.store(now, Relaxed);
        Some(Deadline::Monotonic(Duration::from_nanos(window.began + length)))
    }
}
