//! A whole job at one moment, as `status --json` and `--report` write it. Scripts rely on these names.

use lockclock_node::figures::{Figures, Waits};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Picture {
    pub name: String,
    /// The same for all launchers of one job, and different for jobs that run at the same time.
    pub job: String,
    /// The process id of the launcher that was asked.
    pub launcher: u32,
    pub elapsed_s: f64,
    /// The number of the newest view, once the job has formed.
    pub epoch: Option<u32>,
    /// The id of the node that leads the voters.
    pub leader: Option<u32>,
    /// Shards that lack a copy, counting as lacking those on nodes that do not answer.
    pub under_replicated: usize,
    /// Nodes whose figures are fresh. The others' are as last heard.
    pub nodes_reporting: usize,
    /// One for each slot, in order, so `main`'s is first.
    pub nodes: Vec<NodePicture>,
    /// The running workers.
    pub activity: Vec<WorkerPicture>,
    /// The locks that have been waited for longest, in all.
    pub busiest_locks: Vec<LockPicture>,
    pub failures: Vec<Failure>,
    pub sections: u64,
    pub changed_bytes: u64,
    /// All that the nodes have sent, with sealing and IP, UDP and TCP headers.
    pub wire_bytes: u64,
    /// These add up to `wire_bytes`, but for packets that were dropped or are still queued.
    pub bytes_by_purpose: BTreeMap<String, u64>,
    /// The sum of the workers' lifetimes.
    pub worker_s: f64,
    pub waits: BTreeMap<String, WaitPicture>,
    pub counters: BTreeMap<String, u64>,
    /// With `--on-failure restart`. All the rest is then of the time since the last restart.
    pub restart: Option<Restarts>,
}

/// A job's restarts, and its last checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restarts {
    pub restarts: u32,
    pub checkpoints: u32,
    pub checkpoint_age_s: Option<f64>,
    /// How long the workers stood still for it.
    pub checkpoint_pause_s: f64,
    /// What was sent to other machines for it, and the size of one copy of it.
    pub checkpoint_sent_bytes: u64,
    pub checkpoint_bytes: u64,
}

/// One slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodePicture {
    /// Its incarnation: the slot's number at first, and a new one after each return.
    pub id: u32,
    pub slot: u16,
    pub machine: u16,
    pub host: String,
    pub address: String,
    /// Unknown if the node has never been heard from.
    pub pid: Option<u32>,
    pub state: State,
    pub responding: bool,
    pub voter: bool,
    /// Their process ids.
    pub workers: Vec<u32>,
    pub sections: u64,
    pub wire_bytes: u64,
    pub resident_bytes: u64,
    pub processor_s: f64,
}

/// A node's part in the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Up,
    Joining,
    Down,
}

/// One worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerPicture {
    pub worker: u32,
    /// As in `rank 3`, `main` or `thread 2`.
    pub name: String,
    pub host: String,
    pub pid: u32,
    pub holds: Vec<String>,
    /// As in `for lock queue, held by rank 2`.
    pub waits: Option<String>,
    pub waited_s: f64,
}

/// One lock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockPicture {
    pub name: String,
    pub address: u64,
    /// As in `solver.c:57`, or a function's name if the program was compiled without `-g`.
    pub taken_at: Option<String>,
    pub grants: u64,
    pub waited_s: f64,
}

/// The loss of a node or a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// When the launcher heard of it, from the job's start.
    pub at_s: f64,
    pub host: String,
    pub slot: u16,
    pub worker: Option<u32>,
    pub what: String,
}

/// One kind of wait, timed at the node, from reading a request to answering it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WaitPicture {
    pub count: u64,
    pub total_s: f64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
    /// Pairs of a bucket's upper bound in microseconds and its count.
    pub histogram: Vec<(u64, u64)>,
}

impl From<&Waits> for WaitPicture {
    fn from(waits: &Waits) -> Self {
        Self {
            count: waits.count(),
            total_s: waits.total_us as f64 / 1e6,
            p50_us: waits.quantile(0.5),
            p99_us: waits.quantile(0.99),
            max_us: waits.quantile(1.0),
            histogram: waits.buckets.iter().map(|(&bound, &count)| (bound, count)).collect(),
        }
    }
}

/// The protocol's bytes by purpose, and as one more purpose all that was sent around them.
pub fn bytes_by_purpose(figures: &Figures) -> BTreeMap<String, u64> {
    let mut bytes = figures.bytes_by_purpose.clone();
    bytes.insert("headers".into(), figures.wire.bytes.saturating_sub(bytes.values().sum()));
    bytes
}
