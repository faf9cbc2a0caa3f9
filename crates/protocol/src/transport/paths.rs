//! Paths: whether packets get to each other machine and back, and the detour to take while they do not.
//!
//! One link carries too little traffic to notice a stall soon, but an acknowledgement from any of a machine's nodes
//! shows that the path to all of them works. A path is *in doubt* while something sent on it is unacknowledged, and
//! after a while it is pinged. If that goes unanswered, a second ping, the *scout*, is relayed through a third
//! machine. If the scout returns first, the machine is alive and only the path has stalled. Every small packet is
//! then also sent through that relay, until a direct ping is answered.
//!
//! Why it is safe: to a link, a detour is one more way for a packet to be late or repeated.

use super::rtt_estimator::RttEstimator;
use crate::types::job::Job;
use crate::{Machine, Slot, Time};
use std::time::Duration;

/// How long a path may go without an acknowledgement before it is pinged, on top of the round trip. The more paths a
/// busy node has, the longer each takes to be proven by its traffic, so a large job waits up to three times as long.
const UNPROVEN_WAIT: Duration = Duration::from_millis(40);
const UNPROVEN_WAIT_PER_MACHINE: Duration = Duration::from_micros(1500);
/// The shortest wait for the answer to a ping, and the shortest interval between two scans of all paths.
const SHORTEST_WAIT: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
struct Doubt {
    /// When the oldest segment was sent since which nothing has been acknowledged.
    since: Time,
    due: Time,
    pings: u32,
    /// How long the path has been silent. It is summed from the waits between pings, so a pause of this node adds
    /// nothing.
    unanswered: Duration,
    relay: Option<Slot>,
}

#[derive(Clone, Copy, Debug)]
struct Path {
    last_sent: Time,
    doubt: Option<Doubt>,
}

/// What to do about a path in doubt.
pub struct Step {
    pub ping: Slot,
    /// Ping it through this member too.
    pub scout: Option<Slot>,
}

#[derive(Debug)]
pub struct Paths {
    job: Job,
    home: Machine,
    by_machine: Vec<Path>,
    alarm: Option<Time>,
    /// Counts the choices of a relay or of a node to ping, so that they rotate.
    turn: usize,
}

impl Paths {
    pub fn new(me: Slot, job: &Job) -> Self {
        let by_machine = vec![Path { last_sent: Time(0), doubt: None }; job.machines.into()];
        Self { job: job.clone(), home: job.machine_of(me), by_machine, alarm: None, turn: me.index() }
    }

    /// The place in `by_machine` of the path that leads to a slot.
    fn index(&self, to: Slot) -> usize {
        self.job.machine_of(to).0.into()
    }

    fn unproven_wait(&self) -> Duration {
        (UNPROVEN_WAIT_PER_MACHINE * self.job.machines.into()).clamp(UNPROVEN_WAIT, 3 * UNPROVEN_WAIT)
    }

    fn doubt_of(&self, to: Slot) -> Option<Doubt> {
        self.by_machine[self.index(to)].doubt
    }

    /// Nothing, if the job has no third machine that could relay.
    fn path(&mut self, to: Slot) -> Option<&mut Path> {
        let index = self.index(to);
        (self.job.machine_of(to) != self.home && self.job.machines > 2).then(|| &mut self.by_machine[index])
    }

    /// The member that packets for `to` also go through.
    pub fn relay(&self, to: Slot) -> Option<Slot> {
        self.doubt_of(to)?.relay
    }

    /// How long packets to `to` have gone by a detour. The link cannot tell, since they are acknowledged.
    pub fn detoured(&self, to: Slot) -> Duration {
        self.doubt_of(to)
            .filter(|doubt| doubt.relay.is_some())
            .map_or(Duration::ZERO, |doubt| doubt.unanswered)
    }

    /// A segment leaves.
    pub fn handle_sent(&mut self, to: Slot, now: Time, rtt: &RttEstimator) {
        let Some(path) = self.path(to) else { return };
        path.last_sent = now;
        if path.doubt.is_none() {
            self.doubt(to, now, now + self.unproven_wait() + rtt.retry());
        }
    }

    /// An acknowledgement has come straight back, of a segment that left at `sent`.
    pub fn handle_acknowledged(&mut self, by: Slot, sent: Time, rtt: &RttEstimator) {
        let Some(path) = self.path(by) else { return };
        let proven = path.doubt.take_if(|doubt| doubt.relay.is_none() && doubt.since <= sent).is_some();
        let last_sent = path.last_sent;
        if proven && sent < last_sent {
            self.doubt(by, last_sent, last_sent + self.unproven_wait() + rtt.retry());
        }
    }

    pub fn handle_pong(&mut self, from: Slot, round_trip: Duration, rtt: &mut RttEstimator) {
        if self.path(from).and_then(|path| path.doubt.take()).is_some() {
            // The time that a stalled packet took is no measure of the usual round trip.
            rtt.handle_round_trip(round_trip.min(2 * rtt.retry()));
        }
    }

    /// A scout has come back through `relay`. Tells whether that begins a detour.
    pub fn handle_scout(&mut self, from: Slot, relay: Slot, sent: Time) -> bool {
        let doubt = self.path(from).and_then(|path| path.doubt.as_mut()).filter(|doubt| doubt.since <= sent);
        doubt.is_some_and(|doubt| doubt.relay.replace(relay).is_none())
    }

    /// A segment has come through `relay` first. Tells whether that begins a detour back the same way.
    pub fn handle_overtaken(&mut self, from: Slot, relay: Slot, now: Time) -> bool {
        if self.path(from).is_none() || self.relay(from).is_some() {
            return false;
        }
        self.doubt(from, now, now);
        self.handle_scout(from, relay, now)
    }

    fn doubt(&mut self, to: Slot, since: Time, due: Time) {
        self.alarm = Some(self.alarm.map_or(due, |alarm| alarm.min(due)));
        let doubt = Doubt { since, due, pings: 0, unanswered: Duration::ZERO, relay: None };
        let index = self.index(to);
        self.by_machine[index].doubt = Some(doubt);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.alarm
    }

    /// Pings or scouts each path whose wait is over.
    pub fn handle_timeout(
        &mut self,
        now: Time,
        rtt: &RttEstimator,
        is_peer: impl Fn(Slot) -> bool,
    ) -> Vec<Step> {
        if self.alarm.is_none_or(|alarm| now < alarm) {
            return Vec::new();
        }
        let steps =
            (0..self.job.machines).filter_map(|machine| self.step(Machine(machine), now, rtt, &is_peer));
        let steps = steps.collect();
        self.alarm =
            self.by_machine.iter().filter_map(|path| Some(path.doubt?.due.max(now + SHORTEST_WAIT))).min();
        steps
    }

    fn step(
        &mut self,
        machine: Machine,
        now: Time,
        rtt: &RttEstimator,
        is_peer: impl Fn(Slot) -> bool,
    ) -> Option<Step> {
        let index = usize::from(machine.0);
        let mut doubt = self.by_machine[index].doubt.take_if(|doubt| doubt.due <= now)?;
        self.turn += 1;
        let ping = self.choose(self.job.slots_on(machine), &is_peer)?;
        let is_clear = |slot| {
            let (via, doubt) = (self.job.machine_of(slot), self.doubt_of(slot));
            via != machine && via != self.home && is_peer(slot) && doubt.is_none_or(|doubt| doubt.pings == 0)
        };
        let scout = if doubt.pings > 0 { self.choose(0..self.job.slots(), is_clear) } else { None };
        let wait = rtt.backoff(doubt.pings).max(SHORTEST_WAIT);
        (doubt.due, doubt.pings, doubt.unanswered) = (now + wait, doubt.pings + 1, doubt.unanswered + wait);
        self.by_machine[index].doubt = Some(doubt);
        Some(Step { ping, scout })
    }

    /// Chooses one of these slots that is suitable, starting from a different one each time.
    fn choose(&self, slots: std::ops::Range<u16>, will_do: impl Fn(Slot) -> bool) -> Option<Slot> {
        const STRIDE: usize = 61;
        let first = self.turn.wrapping_mul(STRIDE) % slots.len();
        slots.clone().skip(first).chain(slots.take(first)).map(Slot).find(|&slot| will_do(slot))
    }
}
