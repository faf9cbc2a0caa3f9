//! What a node is told of its job before it listens.

use crate::emulation::EmulatedNetwork;
use crate::program::Earlier;
use crate::seal::JobKey;
use crate::standing::Standing;
use lockclock_marking::policy::Policy;
use lockclock_protocol::disk::Opening;
use lockclock_protocol::job::Job;
use lockclock_protocol::race::OnRace;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::PathBuf;

/// All that a node must know of its job, except the program, which is on its command line.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The job's settings.
    #[serde(with = "lockclock_protocol::job::with_racks")]
    pub job: Job,
    /// `--strict` and `--trust`, which only the workers need.
    pub policy: Policy,
    /// What the job does about data races.
    pub races: OnRace,
    /// Whether `job.workers_per_node` is to be replaced by the number of a node's cores.
    pub fill_cores: bool,
    /// The job's secret.
    pub key: JobKey,
    /// A hash of what tells this job from another with the same key.
    pub identity: [u8; 32],
    /// How far this machine's loop of like commands has come.
    pub standing: Standing,
    /// Where each slot listens.
    pub addresses: Vec<SocketAddr>,
    /// The largest IP packet to send, if the routes are not to be trusted.
    pub mtu: Option<usize>,
    /// With `--link`.
    pub link: Option<EmulatedNetwork>,
    /// Whether each node and its workers keep to their share of the cores, if the user has said.
    pub bind: Option<bool>,
    /// For tests: nodes act as busy ones do.
    pub feigns_load: bool,
    /// Whether ranks keep address randomisation even where they share cores.
    pub random_addresses: bool,
    /// The bytes of each machine's memory that are to stay free, if the user has said.
    pub keep_free: Option<u64>,
    /// The machines that hold each part of a checkpoint, or 0 if the job takes none.
    pub checkpoint_copies: u8,
    /// Whether those are given up if the program needs their memory.
    pub is_best_effort: bool,
    /// Whether the job can go on without this machine if its memory runs out. The launcher is then told, and not the other nodes.
    pub is_undersized: bool,
    /// Whether each machine has a launcher of its own, so that no launcher hears from every node.
    pub apart: bool,
    /// Whether the launcher wants samples for `--trace`.
    pub trace: bool,
    /// With `--profile`.
    pub profile: bool,
    /// With `--data`.
    pub data: Option<Data>,
    /// In a job that has gone back: what its workers had before.
    pub earlier: Earlier,
}

/// Where a job keeps what it saves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Data {
    /// The directory, which has one folder for each node.
    #[serde(with = "crate::control::any_path")]
    pub path: PathBuf,
    /// Whether to go on from what is there.
    pub resume: bool,
    /// Whether to start afresh if nothing is.
    pub may_be_new: bool,
    /// Whether to go on even from what may be in need of repair.
    pub repair: bool,
}

impl Data {
    /// What the job is to do with what it finds there.
    pub fn opening(&self) -> Opening {
        let Self { resume, may_be_new, repair, .. } = *self;
        Opening { resume, may_be_new, repair }
    }
}
