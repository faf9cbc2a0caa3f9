//! `--on-failure restart`: runs a job again from its last checkpoint, for as long as it takes.
//!
//! Each machine has a `warden`. Where one command starts the whole job, that is a `head`, which starts the wardens and
//! passes on their `streams`. What they decide is in [`lockclock_protocol::restart`], and here is their I/O.
//!
//! | Module | Has |
//! |---|---|
//! | `state`, `run` | what a warden's threads share, and the part of it that lasts one incarnation |
//! | `network`, `outage` | the connections to other wardens, and how long to wait for those |
//! | `host`, `nodes`, `workers` | the running of this machine's nodes, and the talk with their workers |
//! | `process`, `budget` | the reading of a worker's memory, and how much memory can be spared for that |
//! | `beginnings` | what a worker that starts or comes back is given of its earlier runs |
//! | `offsets`, `extended` | where the program leaves the files that its command was given |
//! | `watcher` | what the program's children do to files, and with a process id that it has lost |
//! | `lineage` | whether the sender of a SIGTERM was a child of the program's |
//! | `user_signals` | the signals that are passed on, until a checkpoint has what the program made of them |
//! | `attachment` | the hearing of a head, and the time without one |
//! | `steering`, `pace` | leaving and joining in good order, and whether this machine is starved |
//! | `dismissals` | how a task of Slurm's learns that the job has gone on without it |
//! | `output`, `keepers` | the output's file, for a program that looks at it and a job that resumes |
//! | `relay`, `connections` | whether Slurm has passed the output on |
//! | `vdso` | the bringing back of a worker under another kernel |
//! | `files`, `input` | the undoing of changes to files, and `main`'s standard input |
//! | `folder`, `label`, `writes` | with `--data`, this machine's part of the checkpoint on disk, which job's that is, and whether the disk hangs |

mod attachment;
mod attempts;
mod beginnings;
mod boards;
mod budget;
mod calls;
mod connections;
mod dismissals;
mod entries;
mod extended;
mod files;
mod folder;
pub mod head;
mod host;
mod input;
mod inquiries;
mod keepers;
mod label;
mod lineage;
mod logging;
mod network;
mod nodes;
mod offsets;
mod outage;
mod output;
mod pace;
mod process;
mod processor;
mod relay;
mod run;
mod sightings;
mod state;
mod steering;
mod streams;
mod user_signals;
mod vdso;
mod warden;
mod watcher;
mod workers;
mod writes;

use anyhow::Context;
pub use attachment::{COMMAND as REACH_COMMAND, reach};
pub use keepers::note_last_length;
use lockclock_launch::cluster::Role;
use lockclock_launch::event::Interrupted;
use lockclock_launch::nodes::leftovers::Leftovers;
use lockclock_launch::races::RaceNames;
use lockclock_launch::report::{Outcome, Report};
use lockclock_launch::setting::Setting;
use lockclock_launch::signals::{self, Scope};
use lockclock_launch::terminal::say;
use lockclock_protocol::job::Ending;
use lockclock_sys::descendants::{adopt_orphans, children, end_descendants};
use network::{Message, Network};
use std::ops::ControlFlow;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, mpsc};

/// Runs a job that restarts.
pub fn run(mut setting: Setting, report: &Arc<Report>) -> anyhow::Result<Outcome> {
    let _claim = setting.fix_port()?;
    setting.ends.output_shape.as_ref().inspect(|it| lockclock_launch::nodes::layout::keep(it.length));
    if setting.ends.is_slurms {
        relay::find_early();
    }
    let lends = setting.is_best_effort()
        && setting.cluster.role == Role::Emulating
        && setting.ends.output_shape.is_some();
    let output = lends.then(|| std::io::stdout().as_fd().try_clone_to_owned()).transpose()?;
    setting.ends.heads_output = output.as_ref().map(AsRawFd::as_raw_fd);
    let has_data = setting.data.is_some();
    let mut races = RaceNames::new(&setting);
    let outcome = match setting.cluster.role {
        Role::Emulating | Role::Head => head::run(&setting, report, None)?,
        Role::Member(_) | Role::Task(_) => {
            attend_to_signals(report.clone());
            let report = report.clone();
            let hear = Box::new(move |progress| report.hear(progress));
            let (outcome, leftovers) = warden::run(setting, None, hear)?;
            leftovers.into_iter().for_each(Leftovers::show_here);
            outcome
        }
    };
    conclude(outcome, &mut races, has_data)
}

/// Gives the rest of the output of a job whose head is lost, and its status.
pub fn attach(options: &head::AttachOptions) -> anyhow::Result<u8> {
    let (setting, inheritance) = options.find()?;
    signals::start(setting.data.is_some());
    lockclock_launch::logging::start("launcher".into())?;
    let outcome = head::run(&setting, &Report::silent(&setting), Some(inheritance))?;
    let mut ending = conclude(outcome, &mut RaceNames::new(&setting), setting.data.is_some())?.ending;
    lockclock_launch::nodes::console::admit_loss(&mut ending);
    Ok(ending.status as u8)
}

/// Says why the job has ended.
fn conclude(outcome: Outcome, races: &mut RaceNames, has_data: bool) -> anyhow::Result<Outcome> {
    lockclock_launch::nodes::backlog::leave().context("cannot leave the rest of the output behind")?;
    let outcome = Outcome { ending: races.named(outcome.ending), ..outcome };
    // With `--data`, it says how to go on.
    let is_obvious = !has_data && signals::cause_of(outcome.ending.status).is_some();
    outcome.ending.reason.iter().filter(|_| !is_obvious).for_each(say);
    Ok(outcome)
}

/// Listens in the place of `machine`'s warden, and sends nothing. Gives for each beat whether it is of a job that has formed.
pub fn overhear(mut setting: Setting, machine: u16) -> anyhow::Result<std::io::Result<mpsc::Receiver<bool>>> {
    setting.fix_port()?;
    let (sender, beats) = mpsc::channel();
    let listening = Network::of(&setting, machine)?.listen(move || {
        let sender = sender.clone();
        Box::new(move |message| match message {
            Message::Beat(beat) if sender.send(beat.incarnation().is_some()).is_err() => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        })
    });
    Ok(listening.map(|()| beats))
}

/// A warden with no head dies of a signal that interrupts it, as its machine might.
fn attend_to_signals(report: Arc<Report>) {
    let strangers = children();
    adopt_orphans();
    signals::attend(Scope::Machine, user_signals::announce, move |signal| {
        let ending = Ending { status: Interrupted(signal).status(), reason: None };
        report.deliver(Outcome { ending, picture: None, has_left: true }).unwrap_or_else(say);
        end_descendants(&strangers);
        extended::move_to_ends();
    });
}
