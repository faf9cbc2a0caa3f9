//! Every timeout of the membership protocol, derived from the job's failure timeout.
//!
//! Leases, on which safety rests, are measured on the clock. Suspicion is counted in *ticks*, and a node that runs
//! late skips the ticks that it missed. So a node that was paused or starved does not wake up and suspect all the
//! others.

use std::time::Duration;

/// How long a node waits for the job to form, or to be let into a running one.
pub const FORMATION_PATIENCE: Duration = Duration::from_secs(60);
/// How long after the failure timeout a node that reaches no majority of the voters gives up.
pub const STRANDED_PATIENCE: Duration = Duration::from_secs(30);

/// Ticks from one heartbeat to the next.
pub const HEARTBEAT_TICKS: u32 = 2;
/// Silence up to this many ticks is an ordinary lost heartbeat.
pub const LATE_TICKS: u32 = 2 * HEARTBEAT_TICKS + 1;

const TICKS_PER_TIMEOUT: u32 = 20;
const SHORTEST_TICK: Duration = Duration::from_millis(1);
const LONGEST_TICK: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub tick: Duration,
    /// The time from one heartbeat to the next.
    pub heartbeat: Duration,
    /// How long a node acts on a grant, from when it *sent* the heartbeat.
    pub lease: Duration,
    /// How long a voter honours a grant, from when it *received* the heartbeat: the failure timeout. It outlasts the lease
    /// even if the voter's clock runs a quarter faster than the node's.
    pub promise: Duration,
    /// How long a link goes unanswered before its node complains. By then a dead peer has been dropped.
    pub reach: Duration,
    /// How long a node does without a majority before it gives up.
    pub patience: Duration,
}

impl Timing {
    pub fn new(timeout: Duration) -> Self {
        let tick = (timeout / TICKS_PER_TIMEOUT).clamp(SHORTEST_TICK, LONGEST_TICK);
        let (lease, reach, patience) = (timeout * 4 / 5, timeout * 3 / 2, timeout + STRANDED_PATIENCE);
        Self { tick, heartbeat: tick * HEARTBEAT_TICKS, lease, promise: timeout, reach, patience }
    }

    /// A node that is silent for longer has failed. A pause may begin just before a heartbeat is due, so this allows
    /// for one more heartbeat than the failure timeout does.
    pub fn silence_ticks(&self) -> u32 {
        self.ticks_in(self.promise) + HEARTBEAT_TICKS + 1
    }

    pub fn ticks_in(&self, span: Duration) -> u32 {
        span.as_micros().div_ceil(self.tick.as_micros()).min((u32::MAX / 4).into()) as u32
    }
}
