//! `--on-failure restart`: runs a job again from its last checkpoint, for as long as it takes.
//!
//! Each machine has a `warden`. Where one command starts the whole job, that is a `head`, which starts the wardens and
//! passes on their `streams`. What they decide is in [`lockclock_protocol::restart`], and here is their I/O.
//!
//! | Module | Has |
//! |---|---|
//! | `state`, `run` | what a warden's threads share, and the part of it that lasts one incarnation |
//! | `network` | the connections to other wardens |
//! | `host`, `nodes`, `workers` | the running of this machine's nodes, and the talk with their workers |
//! | `process`, `budget` | the reading of a worker's memory, and how much memory can be spared for that |
//! | `files`, `input` | the undoing of changes to files, and `main`'s standard input |
//! | `folder`, `label` | with `--data`, this machine's part of the checkpoint on disk, and which job's that is |

mod budget;
mod files;
mod folder;
pub mod head;
mod host;
pub mod input;
mod label;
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
    (setting.input, setting.outputs) = (input::InputFile::own(), streams::output_files());
    let (ending, picture) = match setting.cluster.role {
        Role::Posing | Role::Head => head::run(&setting)?,
        Role::Member(_) | Role::Task(_) => warden::run(setting, streams::Streams::Own)?,
    };
    ending.reason.iter().for_each(say);
    picture.map(|picture| report.deliver(&ending, picture)).transpose()?;
    Ok(ending.status as u8)
}
