//! `--on-failure restart`: runs a job again from its last checkpoint, for as long as it takes.
//!
//! Each machine has a `warden`. Where one command starts the whole job, that is a `head`, which starts the wardens and
//! passes on their streams. The wardens' agreement is in [`lockclock_protocol::restart`].
//!
//! In each incarnation, the first member is the `conductor`. It gives one order at a time to every `member`, itself
//! included, by `notes` over the `network`. A member runs its machine's `nodes`, and serves their `workers`. What must
//! outlive a machine is kept by several: the `shares` of a checkpoint, which hold pages and each worker's `process`;
//! what is needed to put `files` back; standard `input`; and output that has not been shown. With
//! `--data`, each machine has a copy of its part in a `folder`.

mod conductor;
mod files;
mod folder;
pub mod head;
mod input;
mod member;
mod network;
mod nodes;
mod notes;
mod process;
mod shares;
mod state;
pub mod warden;
mod workers;

use super::cluster::Role;
use super::report::Report;
use super::setting::Setting;
use crate::terminal::say;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// What the user has asked of checkpoints.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checkpoints {
    /// The time between them, unless that is to follow from their cost.
    pub every: Option<Duration>,
}

/// Runs a job that restarts, and gives its exit status.
pub fn run(mut setting: Setting, report: Report) -> anyhow::Result<u8> {
    setting.fix_port()?;
    let (ending, picture) = match setting.cluster.role {
        Role::Posing | Role::Head => head::run(&setting)?,
        Role::Member(_) | Role::Task(_) => warden::run(setting, warden::Streams::Own)?,
    };
    ending.reason.iter().for_each(say);
    picture.map(|picture| report.deliver(&ending, picture)).transpose()?;
    Ok(ending.status as u8)
}
