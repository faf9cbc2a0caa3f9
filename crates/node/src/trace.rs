//! Every few milliseconds a node samples its traffic and its workers' marks. With `--trace`, it sends its launcher those.
//!
//! Nothing here grows without bound. While the launcher is behind, marks stay in the workers' rings, and a worker
//! whose ring is full leaves a gap in its timeline and goes on.

use crate::clock;
use lockclock_protocol::node::Traffic;
use lockclock_protocol::{Time, WorkerId};
use lockclock_sys::channel::{Change, Flow, Mark, State};
use serde::{Deserialize, Serialize};
use std::time::{Duration, SystemTime};

/// The time between two samples, for the graphs of a trace.
pub const TRACE_GAP: Duration = Duration::from_millis(5);
/// The same for a profile, which only needs the rings emptied. A node spins after each waking, so those are not free.
pub const PROFILE_GAP: Duration = Duration::from_millis(25);
/// A sample takes no more marks once it has this many.
const MAX_MARKS: usize = 1 << 18;

/// What a node and its workers have done since the last sample. Times are by [`Mark::clock`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// What to add to this node's times to make them nanoseconds since 1970.
    pub clock_offset: u64,
    /// When it was taken.
    pub time: u64,
    /// As in a [`Mark`].
    pub flow: Flow,
    /// All that the node has sent so far.
    pub traffic: Traffic,
    /// Each worker's marks, in order.
    pub marks: Vec<(WorkerId, Vec<Mark>)>,
}

/// Gathers the next sample.
pub(crate) struct Recorder {
    clock_offset: u64,
    gap: Duration,
    due: Time,
    marks: Vec<(WorkerId, Vec<Mark>)>,
    count: usize,
    /// What the node has sent and received so far.
    pub flow: Flow,
}

impl Recorder {
    pub fn new(gap: Duration) -> Self {
        let date = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        Self {
            clock_offset: date.saturating_sub(Mark::clock()),
            gap,
            due: Time(0),
            marks: Vec::new(),
            count: 0,
            flow: Flow::default(),
        }
    }

    /// How long the node may sleep before the next sample.
    pub fn sleep(&self) -> Duration {
        self.due - clock::now()
    }

    /// True once for each sample.
    pub fn poll_due(&mut self) -> bool {
        let now = clock::now();
        let is_due = now >= self.due;
        if is_due {
            self.due = now + self.gap;
        }
        is_due
    }

    pub fn is_full(&self) -> bool {
        self.count >= MAX_MARKS
    }

    /// Notes a change that only the node can see: a worker's start or end.
    pub fn mark(&mut self, worker: WorkerId, state: State) {
        self.add(worker, vec![Mark::now(state, self.flow)]);
    }

    /// Notes a worker's own marks. Beyond the limit, only a gap is noted.
    pub fn add_own(&mut self, worker: WorkerId, marks: Vec<Mark>) {
        match marks.first() {
            None => {}
            Some(first) if self.is_full() => {
                self.add(worker, vec![Mark { change: Change::State(State::Unrecorded, None), ..*first }])
            }
            Some(_) => self.add(worker, marks),
        }
    }

    fn add(&mut self, worker: WorkerId, marks: Vec<Mark>) {
        self.count += marks.len();
        self.marks.push((worker, marks));
    }

    pub fn take_sample(&mut self, traffic: Traffic) -> Sample {
        self.count = 0;
        let marks = std::mem::take(&mut self.marks);
        Sample { clock_offset: self.clock_offset, time: Mark::clock(), flow: self.flow, traffic, marks }
    }
}
