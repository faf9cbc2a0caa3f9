//! A node's part of `--profile`: it turns its workers' marks into sums for each location in the program.
//!
//! A worker's life is cut into *phases* by its barriers (`follower`). The phases that end at one *episode* of a barrier
//! take the same wall time, and all of it is charged to what the busiest of them did (`episode`). So no two machines'
//! clocks are compared. A node settles the episodes whose members are all its own, and passes on the rest to be
//! [merged](Profile::merge) with other nodes' parts of them.

mod cost;
mod episode;
mod follower;
mod pace;
mod row;

pub use cost::{Cost, Measure};
pub use pace::Pace;
pub use row::{Fault, Kind, Location, Row};

use crate::plan::Plan;
use crate::trace::Sample;
use episode::Episode;
use follower::Follower;
use lockclock_protocol::job::Mode;
use lockclock_protocol::{Slot, WorkerId};
use lockclock_sys::channel::{Change, Flow, Site, State};
use pace::Pacer;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// With more bytes than this, a pass waits for them and not only for round trips.
pub const BULK: u64 = 256 << 10;
/// The nanoseconds between two of a node's updates. A job that is killed loses that much of its profile.
const UPDATE_GAP: u64 = 100_000_000;
/// And between two looks at its [`Pace`], once it has made so many.
const PACE_GAP: u64 = 500_000_000;
const EAGER_LOOKS: u64 = 10;
/// Episodes that wait for more members. With more, as after a worker's death, all are settled as they are.
const MAX_UNSETTLED: usize = 1 << 16;
/// Allocations that are remembered. Further ones have no name.
const MAX_ALLOCATIONS: usize = 1 << 16;

/// Where some workers' time went. Times are in nanoseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Profile {
    /// The sums for each location.
    pub rows: FxHashMap<Location, Row>,
    /// All that all workers have computed.
    pub work: u64,
    /// The time during which `main` had threads that it had not yet joined, other than OpenMP's.
    pub threaded: u64,
    /// The part of that in which `main` did not wait for them.
    pub main_threaded: u64,
    /// The most such threads at one time.
    pub threads: u32,
    /// The paths of the files that sites lie in.
    pub files: BTreeMap<u32, String>,
    /// By its start, the end of the latest allocation there, and the locations that asked for it.
    pub allocations: BTreeMap<u64, (u64, [Option<Site>; 2])>,
    /// That of each node that has had workers.
    pub paces: BTreeMap<Slot, Pace>,
    unsettled: FxHashMap<u64, Episode>,
}

impl Profile {
    /// Adds another node's profile, or a later one.
    pub fn merge(&mut self, other: Self) {
        self.work += other.work;
        self.threaded += other.threaded;
        self.main_threaded += other.main_threaded;
        self.threads = self.threads.max(other.threads);
        self.files.extend(other.files);
        other.paces.into_iter().for_each(|(slot, pace)| self.paces.entry(slot).or_default().merge(pace));
        other
            .allocations
            .into_iter()
            .for_each(|(start, (end, sites))| self.add_allocation(start, end, sites));
        other.rows.into_iter().for_each(|(location, row)| self.row(location).merge(row));
        other.unsettled.into_iter().for_each(|(number, part)| self.add_arrivals(number, part));
        if self.unsettled.len() > MAX_UNSETTLED {
            self.settle_all();
        }
    }

    /// Charges the episodes of which some members have not been heard from.
    pub fn settle_all(&mut self) {
        std::mem::take(&mut self.unsettled).into_values().for_each(|episode| episode.settle(self));
    }

    fn row(&mut self, location: Location) -> &mut Row {
        self.rows.entry(location).or_default()
    }

    fn add_arrivals(&mut self, number: u64, mut episode: Episode) {
        if let Some(earlier) = self.unsettled.remove(&number) {
            episode.merge(earlier);
        }
        if episode.is_whole() {
            episode.settle(self);
        } else {
            self.unsettled.insert(number, episode);
        }
    }

    fn add_allocation(&mut self, start: u64, end: u64, sites: [Option<Site>; 2]) {
        if self.allocations.len() < MAX_ALLOCATIONS {
            self.allocations.insert(start, (end, sites));
        }
    }
}

/// What a node sends from time to time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    /// Tells one run of one node from all others.
    pub source: u64,
    /// Counts that node's updates.
    pub number: u64,
    /// The phases that have ended since the last update.
    pub ended: Profile,
    /// Those that are under way, as if they ended now. This replaces the last update's.
    pub under_way: Profile,
}

/// Makes a node's updates.
pub(crate) struct Profiler {
    slot: Slot,
    mode: Mode,
    /// The same on all nodes, and another after each restart, when barriers are counted anew.
    incarnation: u64,
    source: u64,
    updates: u64,
    followers: FxHashMap<WorkerId, Follower>,
    profile: Profile,
    /// The time and the node's flow at the latest sample.
    now: (u64, Flow),
    due: u64,
    pacer: Pacer,
    looks: u64,
    look_due: u64,
}

impl Profiler {
    pub fn new(slot: Slot, plan: &Plan, source: u64) -> Self {
        let incarnation = u64::from_le_bytes(*plan.identity.first_chunk().expect("a hash is longer"));
        let (followers, profile) = Default::default();
        Self {
            slot,
            mode: plan.job.mode,
            incarnation,
            source,
            updates: 0,
            followers,
            profile,
            now: Default::default(),
            due: 0,
            pacer: Pacer::default(),
            looks: 0,
            look_due: 0,
        }
    }

    pub fn add(&mut self, sample: &Sample) {
        self.now = (sample.time, sample.flow);
        for (worker, marks) in &sample.marks {
            let new = || Follower::new(*worker, self.slot, self.mode, self.incarnation);
            let follower = self.followers.entry(*worker).or_insert_with(new);
            marks.iter().for_each(|mark| follower.handle_mark(mark, &mut self.profile));
            if marks.last().is_some_and(|mark| matches!(mark.change, Change::State(State::Ended, _))) {
                self.followers.remove(worker);
            }
        }
    }

    pub fn is_due(&self) -> bool {
        self.now.0 >= self.due
    }

    pub fn wants_pace(&self) -> bool {
        self.now.0 >= self.look_due
    }

    /// Looks at how fast the workers with these processes have been able to compute.
    pub fn look_at_pace(&mut self, processes: &[u32]) {
        if !processes.is_empty() {
            self.looks += 1;
            self.profile.paces.entry(self.slot).or_default().merge(self.pacer.look(processes));
        }
        self.look_due = self.now.0 + if self.looks < EAGER_LOOKS { UPDATE_GAP } else { PACE_GAP };
    }

    pub fn take_update(&mut self) -> Box<Update> {
        self.updates += 1;
        self.due = self.now.0 + UPDATE_GAP;
        let mut under_way = Profile::default();
        self.followers.values().for_each(|follower| follower.clone().cut_short(self.now, &mut under_way));
        let ended = std::mem::take(&mut self.profile);
        Box::new(Update { source: self.source, number: self.updates, ended, under_way })
    }
}
