//! `--on-failure restart`: runs a job again from its last checkpoint, for as long as it takes.
//!
//! Each machine has a `warden`. Where one command starts the whole job, that is a `head`, which starts the wardens and
//! passes on their `streams`. What they decide is in [`lockclock_protocol::restart`], and here is their I/O.
//!
//! A warden's threads share its `state`, of which a `run` lasts one incarnation. They reach other wardens over the `network`. As a `host` it runs its machine's
//! `nodes`, serves their `workers`, reads each one's `process` within a `budget`, puts `files` back, and gives `main` its `input`. With
//! `--data`, each machine has a copy of its part of the checkpoint in a `folder`.

mod budget;
mod files;
mod folder;
pub mod head;
mod host;
mod input;
mod network;
mod nodes;
mod process;
mod run;
mod state;
mod streams;
pub mod warden;
mod workers;

use super::cluster::Role;
use super::report::Report;
use super::setting::Setting;
use crate::terminal::say;

/// Runs a job that restarts, and gives its exit status.
pub fn run(mut setting: Setting, report: Report) -> anyhow::Result<u8> {
    setting.fix_port()?;
    let (ending, picture) = match setting.cluster.role {
        Role::Posing | Role::Head => head::run(&setting)?,
        Role::Member(_) | Role::Task(_) => warden::run(setting, streams::Streams::Own)?,
    };
    ending.reason.iter().for_each(say);
    picture.map(|picture| report.deliver(&ending, picture)).transpose()?;
    Ok(ending.status as u8)
}
