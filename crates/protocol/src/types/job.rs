//! What every node of a job agrees on from the start, and how a job ends.

use super::crews::Crews;
use super::racks::{Racks, Ring};
use crate::{Limits, Machine, NodeId, Slot, WorkerId};
use serde::{Deserialize, Serialize};
use std::num::{NonZeroU16, NonZeroU64};
use std::time::Duration;

pub use super::ids::SHARED_BASE;

/// A job's settings: the same on every node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// Machines in the host list.
    pub machines: u16,
    /// Nodes on each machine.
    pub nodes_per_host: u16,
    /// Consecutive workers that stay together on one node. Machines may differ in their default for this, so
    /// each node takes it from slot 0 as the job is formed, and then has their [`Self::crews`].
    pub workers_per_node: NonZeroU16,
    /// Whether `main` takes the first place among the threads.
    pub count_main: bool,
    /// Machines that hold each saved write or, where unlocks run ahead, each checkpoint.
    pub copies: u8,
    /// Ranks or threads.
    pub mode: Mode,
    /// Which mutexes publish.
    pub consistency: Consistency,
    /// What has a second copy, and what a death does to the job.
    pub regime: Regime,
    /// Silence after which a machine is given up.
    pub failure_timeout: Duration,
    /// Bytes of address space from [`SHARED_BASE`] on.
    pub memory: u64,
    /// The most bytes that a node and its workers keep of pages stored elsewhere.
    pub cache: Option<u64>,
    /// Where the protocol changes its course. Only the simulator departs from the usual ones.
    pub limits: Limits,
    /// Only what is encoded [`with_racks`] has them. They would not fit into a packet, and nothing on disk depends on them.
    #[serde(skip)]
    pub racks: Racks,
    /// Likewise. Each node's own [`Self::workers_per_node`], once the job has been formed.
    #[serde(skip)]
    pub crews: Crews,
}

/// For `#[serde(with)]`: a job as its command tells it to wardens and nodes, and a node to its workers.
pub mod with_racks {
    use super::Job;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    /// Encodes it.
    pub fn serialize<S: Serializer>(job: &Job, serializer: S) -> Result<S::Ok, S::Error> {
        (job, &job.racks, &job.crews).serialize(serializer)
    }

    /// Decodes it.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Job, D::Error> {
        Deserialize::deserialize(deserializer).map(|(job, racks, crews)| Job { racks, crews, ..job })
    }
}

/// What a machine lacks of memory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shortage {
    /// It would like pages back.
    Pages(Lack),
    /// It has so little left that Linux would soon kill a process, so the job must end.
    Fatal {
        /// The bytes of a program's memory for which one such machine has room, with their copies.
        capacity: NonZeroU64,
    },
}

/// The pages that a machine would like back, by its [budget](crate::restart::Ledger).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Lack {
    /// To leave room for checkpoints too. They are given only as far as that costs no other machine anything.
    pub wanted: usize,
    /// Those of them that are spilled if need be.
    pub needed: usize,
    /// As many or more, for a small machine: they are spilled while `main` has no threads, and so the other machines are empty.
    pub advisable: usize,
    /// Whether first touches must wait, since the warden is about to make room.
    pub holds: bool,
    /// The most spilled pages that it has room for on their way, if it has said.
    pub window: Option<usize>,
    /// If workers are [throttled](crate::restart::Claim::throttle): the pages that the time since the last look lets them fill.
    pub allowance: Option<usize>,
    /// Whether only what is needed may be spilled, since a checkpoint is finding out where the pages are.
    pub rests: bool,
    /// The pages by which the program is within the machine's margin. Unless that many can be freed at once, others are told to spill nothing here.
    pub deficit: usize,
    /// Whether it is so far within that it must spill even to those who have said so.
    pub is_dire: bool,
    /// All the machine's pages, and those that could be had before any is needed back.
    pub size: usize,
    /// See `size`.
    pub spare: usize,
}

impl Job {
    /// Places for nodes, on all machines together.
    pub fn slots(&self) -> u16 {
        self.machines * self.nodes_per_host
    }

    /// The machine that a slot is on.
    pub fn machine_of(&self, slot: Slot) -> Machine {
        Machine(slot.0 / self.nodes_per_host)
    }

    /// The numbers of a machine's slots.
    pub fn slots_on(&self, machine: Machine) -> std::ops::Range<u16> {
        machine.0 * self.nodes_per_host..(machine.0 + 1) * self.nodes_per_host
    }

    /// Whether nodes with these settings can be in one job.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let (racks, crews) = (self.racks.clone(), self.crews.clone());
        *self == Self { workers_per_node: self.workers_per_node, racks, crews, ..other.clone() }
    }

    /// Its machines, for the placing of a shard's copies.
    pub fn ring(&self) -> Ring {
        Ring::new(self.machines.into(), self.racks.clone(), self.chain_length().into())
    }

    /// All its machines, in an order in which the racks take turns. Voters are the first few.
    pub fn spread_machines(&self) -> Vec<Machine> {
        self.ring().spread().into_iter().map(|place| Machine(place as u16)).collect()
    }

    /// How many workers fill every node once.
    pub fn places(&self) -> u32 {
        let alike = u32::from(self.slots()) * u32::from(self.workers_per_node.get());
        self.crews.places().map_or(alike, |places| places.try_into().unwrap_or(u32::MAX))
    }

    /// How many nodes have had their turn before a place is dealt.
    pub fn turn_of_place(&self, Place(place): Place) -> u32 {
        self.crews.turn_of(place).unwrap_or(place / u32::from(self.workers_per_node.get()))
    }

    /// The slot to which a place is dealt.
    pub fn slot_of_place(&self, place: Place) -> Slot {
        Slot((self.turn_of_place(place) % u32::from(self.slots())) as u16)
    }

    /// A worker's place, unless its creator names another.
    pub fn place_of(&self, WorkerId(worker): WorkerId) -> Place {
        Place(worker.saturating_sub((self.mode == Mode::Threads && !self.count_main).into()))
    }

    /// The workers that start with the job, each with the founder that runs it.
    pub fn first_workers(&self) -> impl Iterator<Item = (WorkerId, NodeId)> {
        let count = if let Mode::Ranks(ranks) = self.mode { ranks } else { 1 };
        let founder = |worker| self.node_in(self.slot_of_place(self.place_of(worker)), 0);
        (0..count).map(WorkerId).map(move |worker| (worker, founder(worker)))
    }

    /// Whether the job cannot go on without this worker.
    pub fn death_ends_job(&self, worker: WorkerId) -> bool {
        self.on_failure() == OnFailure::Stop || (self.mode == Mode::Threads && worker.0 == 0)
    }

    /// Whether what is saved is still wanted after a worker's death: by the others, or by a job that resumes this one.
    pub fn outlives_workers(&self) -> bool {
        matches!(self.regime, Regime::OutliveWorkers(_))
    }

    /// Whether what this worker has saved is still wanted after its death, so that only an unlock may save its sections.
    pub fn outlives(&self, worker: WorkerId) -> bool {
        self.outlives_workers() && (self.mode != Mode::Threads || worker.0 != 0)
    }

    /// Whether every unlock passes on all that happened before it, so that nodes keep [debts](crate::context::Debts).
    pub(crate) fn keeps_debts(&self) -> bool {
        self.consistency == Consistency::Release
    }

    /// Whether a token may carry unpaid debts to its successor. No release that those name may be lost while the job goes on.
    pub(crate) fn carries_debts(&self) -> bool {
        self.keeps_debts() && self.runs_ahead()
    }

    /// Whether an unlock returns while its save is still on the way.
    pub fn runs_ahead(&self) -> bool {
        self.regime == Regime::RunAhead
    }

    /// What a worker's death does to the job.
    pub fn on_failure(&self) -> OnFailure {
        match self.regime {
            Regime::Stop | Regime::RunAhead => OnFailure::Stop,
            Regime::OutliveWorkers(on_failure) => on_failure,
        }
    }

    /// The machines that hold each shard of locks and pages.
    pub fn chain_length(&self) -> u8 {
        if self.runs_ahead() { 1 } else { self.copies }
    }

    /// What users call a worker.
    pub fn name_of(&self, worker: WorkerId) -> String {
        match (self.mode, worker.0) {
            (Mode::Ranks(_), rank) => format!("rank {rank}"),
            (Mode::Threads, 0) => "the main thread".to_owned(),
            (Mode::Threads, thread) => format!("thread {thread}"),
        }
    }
}

/// A position in the order in which workers are dealt round the nodes, [`Job::workers_per_node`] at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place(pub u32);

/// The first thing that a node tells a worker's process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// Who the process is.
    pub worker: WorkerId,
    /// What it is part of.
    #[serde(with = "with_racks")]
    pub job: Job,
    /// What a thread's creator handed over. Empty for ranks and `main`.
    pub start: Vec<u8>,
    /// Tells the job from the earlier ones whose regions it has resumed. Zero if regions are not kept on disk.
    pub run: u32,
    /// Whether the job has `--repair`.
    pub repairs: bool,
}

/// The two ways to write a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// This many copies of `main`. Rank `r` has [`Place`] `r`.
    Ranks(u32),
    /// One `main`, in slot 0, which creates threads.
    Threads,
}

/// Which mutexes pass on more than their own writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// None.
    Entry,
    /// All.
    #[default]
    Release,
}

/// What has a second copy, and what a death does to the job. The protocol has no other modes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Regime {
    /// An unlock waits for a second copy, and unlocked writes have none. A machine's death ends the job, unless that
    /// machine had neither a worker nor the only copy of a page.
    Stop,
    /// Nothing has a second copy, an unlock does not wait, and any machine's death ends the job. That is
    /// `--run-ahead`, and each incarnation of a job with `--on-failure restart`.
    RunAhead,
    /// An unlock waits for a second copy, and published writes have one too, but for scratch memory. That is
    /// `--on-failure continue`, and ranks with `--data`, which a later job can resume even if a death stops this one.
    OutliveWorkers(OnFailure),
}

impl From<OnFailure> for Regime {
    /// The regime of a job with no other option.
    fn from(on_failure: OnFailure) -> Self {
        match on_failure {
            OnFailure::Stop => Self::Stop,
            OnFailure::Continue => Self::OutliveWorkers(on_failure),
        }
    }
}

/// What a worker's death does to the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnFailure {
    /// It ends the job.
    Stop,
    /// The others go on.
    Continue,
}

/// How a worker's process ended. Its text goes on a sentence whose subject is the worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
pub enum Exit {
    /// By itself, with this status.
    #[display("exited with status {_0}")]
    Status(i32),
    /// By this signal.
    #[display("was killed by signal {_0}{}", signal_name(*_0))]
    Signal(i32),
    /// With its machine.
    #[display("was lost with its machine")]
    MachineLost,
    /// With status 0, though the rank had used the job and had not left it.
    #[display(
        "ended without leaving the job, as by an exit_group in assembly, or when a script goes on after its program has been killed"
    )]
    Vanished,
}

fn signal_name(signal: i32) -> &'static str {
    match signal {
        4 => " (SIGILL, illegal instruction)",
        6 => " (SIGABRT, aborted)",
        7 => " (SIGBUS, bus error)",
        8 => " (SIGFPE, arithmetic error)",
        9 => " (SIGKILL)",
        11 => " (SIGSEGV, segmentation fault)",
        13 => " (SIGPIPE, broken pipe)",
        15 => " (SIGTERM)",
        _ => "",
    }
}

/// A worker's death, once it is settled which of its writes were saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Death {
    /// The worker.
    pub worker: WorkerId,
    /// Where it ran.
    pub node: NodeId,
    /// The cause.
    pub exit: Exit,
}

impl Death {
    /// In the user's words.
    pub fn describe(&self, job: &Job) -> String {
        format!("{} on node {} {}", job.name_of(self.worker), self.node.0, self.exit)
    }
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// The command's exit status.
    pub status: i32,
    /// What to tell the user, unless the program simply finished.
    pub reason: Option<String>,
}

impl Ending {
    /// The reason of a command that may only found a job, and has found its job running.
    pub const RUNS_ALREADY: &str = "this job is running already, and only a command with --rejoin joins it";

    /// The status of a job that was stopped by a failure, not by its program.
    pub const FAILED: i32 = 70;

    /// The ending of such a job.
    pub fn failed(reason: String) -> Self {
        Self { status: Self::FAILED, reason: Some(reason) }
    }
}
