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
//! | `process`, `copier`, `budget` | the reading of a worker's memory, and how much memory can be spared for that |
//! | `fallback` | what a job needs whose checkpoints are only the default |
//! | `requests`, `regrouping`, `directory`, `usage` | `drain` and `add`, the machines that were added, and what shows a straggler |
//! | `lineage` | whether the sender of a SIGTERM was a child of the program's |
//! | `user_signals` | SIGUSR1 and SIGUSR2, until a checkpoint has what the program made of them |
//! | `pipes`, `attachment`, `ticket` | the head's connection to each warden, and how a job over ssh outlives it and takes another |
//! | `dismissals` | how a task of Slurm's learns that the job has gone on without it |
//! | `relay`, `pipeline`, `connections` | whether Slurm has passed the output on |
//! | `vdso` | the bringing back of a worker under another kernel |
//! | `files`, `input` | the undoing of changes to files, and `main`'s standard input |
//! | `folder`, `label`, `writes` | with `--data`, this machine's part of the checkpoint on disk, which job's that is, and whether the disk hangs |

mod attachment;
mod budget;
mod connections;
mod copier;
mod directory;
mod dismissals;
mod fallback;
mod files;
mod folder;
pub mod head;
mod host;
mod input;
mod inquiries;
mod label;
mod lineage;
mod logging;
mod network;
mod nodes;
mod pipeline;
mod pipes;
mod process;
mod regrouping;
mod relay;
pub mod requests;
mod run;
mod state;
mod streams;
mod ticket;
mod usage;
mod user_signals;
mod vdso;
pub mod warden;
mod workers;
mod writes;

use super::cluster::Role;
use super::ends::Ends;
use super::event::Interrupted;
use super::nodes::leftovers::Leftovers;
use super::report::{Outcome, Report};
use super::setting::Setting;
use super::signals;
use crate::terminal::say;
use lockclock_protocol::job::Ending;
use lockclock_sys::descendants::{adopt_orphans, children, end_descendants};
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use std::sync::Arc;

/// Runs a job that restarts.
pub fn run(mut setting: Setting, report: &Arc<Report>) -> anyhow::Result<Outcome> {
    let _claim = setting.fix_port()?;
    setting.ends = Ends::own(setting.data.is_some(), setting.checkpoints.is_some_and(|it| it.are_optional));
    let outcome = match setting.cluster.role {
        Role::Emulating | Role::Head => head::run(&setting, report)?,
        Role::Member(_) | Role::Task(_) => {
            die_if_interrupted(report.clone())?;
            signals::forward_user_signals(user_signals::add);
            let (last, strangers) = (report.clone(), children());
            let terminate = Box::new(move || die_of(SIGTERM, &last, &strangers));
            let report = report.clone();
            let hear = Box::new(move |progress| report.hear(progress));
            let (outcome, leftovers) = warden::run(setting, streams::Streams::Own, hear, terminate)?;
            leftovers.into_iter().for_each(Leftovers::show_here);
            outcome
        }
    };
    outcome.ending.reason.iter().for_each(say);
    Ok(outcome)
}

/// Becomes the head of a job that has lost its own, and gives the job's status.
pub fn attach(name: Option<&str>) -> anyhow::Result<u8> {
    signals::block_user_signals();
    crate::logging::start("launcher".into())?;
    let Ending { status, reason } = head::attach(ticket::Detached::find(name)?)?.ending;
    reason.iter().for_each(say);
    Ok(status as u8)
}

/// A warden with no head dies of a signal, as its machine might. At SIGTERM it first tries to leave in good order.
fn die_if_interrupted(report: Arc<Report>) -> std::io::Result<()> {
    let fatal = signals::ending().into_iter().filter(|&signal| signal != SIGTERM);
    let (mut signals, strangers) = (Signals::new(fatal)?, children());
    adopt_orphans();
    std::thread::spawn(move || {
        if let Some(signal) = signals.forever().next() {
            die_of(signal, &report, &strangers);
        }
    });
    Ok(())
}

fn die_of(signal: i32, report: &Report, strangers: &[rustix::process::Pid]) {
    let ending = Ending { status: Interrupted(signal).status(), reason: None };
    report.deliver(Outcome { ending, picture: None, has_left: true }).unwrap_or_else(say);
    end_descendants(strangers);
    let _ = signal_hook::low_level::emulate_default_handler(signal);
}
