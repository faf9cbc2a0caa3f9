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
//! | `vdso` | the bringing back of a worker under another kernel |
//! | `files`, `input` | the undoing of changes to files, and `main`'s standard input |
//! | `folder`, `label` | with `--data`, this machine's part of the checkpoint on disk, and which job's that is |

mod budget;
mod files;
mod folder;
pub mod head;
mod host;
mod input;
mod label;
mod network;
mod nodes;
mod process;
mod run;
mod state;
mod streams;
mod vdso;
pub mod warden;
mod workers;

use super::cluster::Role;
use super::ends::Ends;
use super::event::Interrupted;
use super::report::Report;
use super::setting::Setting;
use crate::terminal::say;
use lockclock_protocol::job::Ending;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::sync::Arc;

/// Runs a job that restarts, and gives its exit status.
pub fn run(mut setting: Setting, report: Arc<Report>) -> anyhow::Result<u8> {
    setting.fix_port()?;
    setting.ends = Ends::own();
    let (ending, picture) = match setting.cluster.role {
        Role::Emulating | Role::Head => head::run(&setting, &report)?,
        Role::Member(_) | Role::Task(_) => {
            if setting.is_watched {
                report_if_interrupted(report.clone(), &setting)?;
            }
            let report = report.clone();
            warden::run(setting, streams::Streams::Own, Box::new(move |progress| report.hear(progress)))?
        }
    };
    ending.reason.iter().for_each(say);
    report.deliver(&ending, picture)?;
    Ok(ending.status as u8)
}

/// A warden with no head dies of a signal, as its machine might. With `--data`, SIGTERM ends the job in good order instead.
fn report_if_interrupted(report: Arc<Report>, setting: &Setting) -> std::io::Result<()> {
    let mut signals = Signals::new(if setting.data.is_some() { &[SIGINT][..] } else { &[SIGINT, SIGTERM] })?;
    std::thread::spawn(move || {
        if let Some(signal) = signals.forever().next() {
            let ending = Ending { status: Interrupted(signal).status(), reason: None };
            report.deliver(&ending, None).unwrap_or_else(say);
            let _ = signal_hook::low_level::emulate_default_handler(signal);
        }
    });
    Ok(())
}
