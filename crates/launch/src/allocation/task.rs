//! A task's side of the command that has started its step. In a step of the user's own there is none, and nothing here acts.

use super::handover::{Handover, VARIABLE};
use crate::ends::InputFile;
use crate::report::Outcome;
use crate::slurm::Step;
use crate::status::picture::State;
use crate::status::socket;
use crate::step_reports::{COMMAND, Command, Report, Streams, report};
use anyhow::Context;
use lockclock_sys::descriptor::{peers_process, receive_file};
use rustix::stdio::{dup2_stderr, dup2_stdin, dup2_stdout};
use std::collections::BTreeSet;
use std::env;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsFd;

/// Takes what the command has handed over. The process must have no other thread yet.
pub(super) fn begin(step: &Step) -> anyhow::Result<()> {
    let Ok(text) = env::var(VARIABLE) else { return Ok(()) };
    let handover: Handover = serde_json::from_str(&text)
        .context("this machine has another build of lockclock; install one build on every machine")?;
    // SAFETY: the process has only this thread, and an ignored signal runs no code.
    unsafe {
        env::remove_var(VARIABLE);
        handover.variables.iter().for_each(|(name, value)| env::set_var(name, value));
        handover.ignored_signals.iter().for_each(|&signal| _ = libc::signal(signal, libc::SIG_IGN));
    }
    let reports = io::stderr().as_fd().try_clone_to_owned()?.into();
    let is_first = step.machine == 0;
    let streams = if is_first { take_streams(&handover)? } else { Streams::Slurms };
    let wants_input = streams == Streams::Slurms || handover.is_typed;
    let Handover { mark, are_files, layout, .. } = handover;
    layout.adopt();
    COMMAND.get_or_init(|| Command {
        mark,
        reports,
        streams,
        are_files,
        step: is_first.then(|| step.id.clone()),
    });
    if is_first {
        report(&Report::WantsInput(wants_input));
    }
    Ok(())
}

fn take_streams(handover: &Handover) -> anyhow::Result<Streams> {
    if let Some(command) = socket::connect_to_owner(&handover.socket) {
        let next = || receive_file(&command, &mut [0]).context("the command has not given its streams");
        let (input, output, errors) = (next()?, next()?, next()?);
        if !handover.is_typed {
            dup2_stdin(input)?;
        }
        dup2_stdout(output)?;
        dup2_stderr(errors)?;
        return Ok(Streams::Commands(peers_process(&command).map(|it| it.as_raw_pid() as u32)));
    }
    let open = |input: &InputFile| input.open().zip(Some(input.start));
    let Some((mut file, start)) = handover.input.as_ref().and_then(open) else { return Ok(Streams::Slurms) };
    file.seek(SeekFrom::Start(start))?;
    dup2_stdin(file)?;
    Ok(Streams::SameInput)
}

/// Tells the command how the job has ended, if this machine has stayed until then. The input must have been left where it belongs.
/// If `output_is_held` for checkpoints, it has all been shown before any machine learns of the end.
pub fn note_end(outcome: &Outcome, output_is_held: bool) {
    if !outcome.has_left
        && COMMAND.get().is_some_and(|it| it.streams == Streams::SameInput)
        && let Ok(offset) = rustix::fs::tell(io::stdin())
    {
        report(&Report::InputAt(offset));
    }
    if !outcome.has_left {
        let members = outcome.picture.as_ref().map(|picture| {
            BTreeSet::from_iter(picture.nodes.iter().filter(|it| it.state == State::Up).map(|it| it.machine))
                .len()
        });
        let witnesses = if output_is_held { Some(1) } else { members };
        report(&Report::Ended { status: outcome.ending.status as u8, witnesses });
    }
}

/// Tells the command that this task could not do its part, whatever the others say of the job.
pub(super) fn note_failure(error: &anyhow::Error) {
    report(&Report::Ended { status: crate::terminal::status_for(error), witnesses: None });
}
