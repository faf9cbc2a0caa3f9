//! Lays a job out for Perfetto: a group for each node, with a row for each worker and a graph for each kind of traffic.

use super::perfetto::{Packets, Track};
use crate::names::Names;
use crate::setting::Setting;
use lockclock_memory::Address;
use lockclock_node::trace::Sample;
use lockclock_protocol::{Slot, WorkerId};
use lockclock_sys::channel::{Change, State};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The low bits of a track's number order a node's rows: the node's own, its workers', and then its graphs.
const FIRST_WORKER_ROW: u32 = 1;
const FIRST_GRAPH_ROW: u32 = 1 << 30;

/// The rows of one node. A job that restarts has new ones each time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Group {
    pub restarts: u32,
    /// Among the slots of all the job's machines.
    pub slot: Slot,
}

/// Turns samples into packets. It remembers nothing of a worker that has ended.
pub struct Timeline {
    setting: Setting,
    names: Names,
    nodes: BTreeMap<Group, NodeRows>,
    /// The gaps so far in the workers' rows.
    pub gaps: u64,
}

#[derive(Default)]
struct NodeRows {
    /// When the latest sample was taken.
    time: u64,
    /// The state that each running worker is in. Each has a slice open.
    workers: BTreeMap<WorkerId, State>,
    /// The kinds of traffic that have a graph.
    graphs: BTreeMap<&'static str, Graph>,
}

struct Graph {
    track: Track,
    bytes_so_far: u64,
    rate: i64,
}

/// Numbers depend only on the job, so that the parts which several launchers write fit together.
fn track(group: Group, row: u32) -> Track {
    Track(u64::from(group.restarts) << 48 | (u64::from(group.slot.0) + 1) << 32 | u64::from(row))
}

fn worker_track(group: Group, worker: WorkerId) -> Track {
    track(group, FIRST_WORKER_ROW + worker.0)
}

impl Timeline {
    pub fn new(setting: &Setting) -> Self {
        Self { setting: setting.clone(), names: Names::new(setting), nodes: BTreeMap::new(), gaps: 0 }
    }

    pub fn add(&mut self, group: Group, sample: &Sample, out: &mut Packets) {
        let time = sample.time + sample.clock_offset;
        let mut node = self.nodes.remove(&group).unwrap_or_else(|| {
            let mut name = self.setting.node(group.slot);
            if group.restarts > 0 {
                name += &format!(", after restart {}", group.restarts);
            }
            out.describe(track(group, 0), None, name, None);
            NodeRows { time, ..NodeRows::default() }
        });
        for (worker, marks) in &sample.marks {
            for mark in marks {
                if let Change::State(state, _) = mark.change {
                    let time = mark.time.saturating_add(sample.clock_offset);
                    self.add_state(group, &mut node, *worker, (time, state), out);
                }
            }
        }
        node.add_traffic(group, sample, time, out);
        node.time = time;
        self.nodes.insert(group, node);
    }

    fn add_state(
        &mut self,
        group: Group,
        node: &mut NodeRows,
        worker: WorkerId,
        (time, state): (u64, State),
        out: &mut Packets,
    ) {
        let row = worker_track(group, worker);
        match node.workers.insert(worker, state) {
            Some(before) if before == state => return,
            Some(_) => out.end(row, time),
            None => out.describe(row, Some(track(group, 0)), self.setting.worker(worker), None),
        }
        self.gaps += u64::from(state == State::Unrecorded);
        match label(state) {
            Some((name, subject)) => {
                let detail = subject.map(|(what, address)| (what, self.names.of(Address(address))));
                out.begin(row, time, name, detail);
            }
            None => drop(node.workers.remove(&worker)),
        }
    }

    /// Shows on a node's own row that it has learnt of these nodes' going or coming, just after its latest sample.
    pub fn add_change(&mut self, group: Group, others: BTreeSet<Slot>, what: &str, out: &mut Packets) {
        let Some(node) = self.nodes.get(&group) else { return };
        for other in others {
            out.instant(track(group, 0), node.time, format!("node {} {what}", other.0));
        }
    }

    /// Ends whatever is still open, each when its node was last heard from.
    pub fn close(&mut self, out: &mut Packets) {
        for (group, node) in std::mem::take(&mut self.nodes) {
            node.workers.keys().for_each(|&worker| out.end(worker_track(group, worker), node.time));
            node.graphs.values().for_each(|graph| out.count(graph.track, node.time, 0));
        }
    }
}

impl NodeRows {
    /// Draws the rates at which the node has sent between its last sample and this one.
    fn add_traffic(&mut self, group: Group, sample: &Sample, time: u64, out: &mut Packets) {
        let seconds = time.saturating_sub(self.time) as f64 / 1e9;
        let rows = (FIRST_GRAPH_ROW..).zip(sample.traffic.by_purpose());
        for (row, (purpose, bytes)) in rows.filter(|(_, (_, bytes))| *bytes > 0 && seconds > 0.0) {
            let graph = self.graphs.entry(purpose).or_insert_with(|| {
                out.describe(
                    track(group, row),
                    Some(track(group, 0)),
                    format!("sent: {purpose}"),
                    Some("B/s"),
                );
                Graph { track: track(group, row), bytes_so_far: 0, rate: 0 }
            });
            let sent = bytes.saturating_sub(std::mem::replace(&mut graph.bytes_so_far, bytes));
            let rate = (sent as f64 / seconds) as i64;
            if std::mem::replace(&mut graph.rate, rate) != rate {
                out.count(graph.track, self.time, rate);
            }
        }
    }
}

/// The name of a state's slice, and what kind of thing it concerns at which address. The end has no slice.
fn label(state: State) -> Option<(&'static str, Option<(&'static str, u64)>)> {
    Some(match state {
        State::Starting => ("starting", None),
        State::Computing => ("computing", None),
        State::InSection(_) => ("critical section", None),
        State::ReadFault(address) => ("read fault", Some(("address", address))),
        State::WriteFault(address) => ("write fault", Some(("address", address))),
        State::Acquire(lock) => ("acquire", Some(("lock", lock))),
        State::Unlock(lock) => ("unlock", Some(("lock", lock))),
        State::Wait(cond) => ("condition wait", Some(("condition", cond))),
        State::Signal(cond) => ("signal", Some(("condition", cond))),
        State::Barrier { .. } => ("barrier", None),
        State::Publish => ("publication", None),
        State::Create => ("thread create", None),
        State::Join => ("join", None),
        State::Leave => ("leaving", None),
        State::Discard => ("discard", None),
        State::OtherCall => ("other call", None),
        State::Unrecorded => ("not recorded", None),
        State::Ended => return None,
    })
}
