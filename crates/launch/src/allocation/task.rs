//! A task's side of the command that has started its step. In a step of the user's own there is none, and nothing here acts.

use super::handover::{Handover, Report, VARIABLE};
use crate::ends::InputFile;
use crate::report::Outcome;
use crate::slurm::{Layout, Step};
use crate::status::picture::State;
use crate::status::socket;
use anyhow::Context;
use lockclock_sys::descriptor::receive_file;
use rustix::stdio::{dup2_stderr, dup2_stdin, dup2_stdout};
use std::collections::BTreeSet;
use std::env;
use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::sync::OnceLock;
use tracing::debug;

/// Like the standard streams, it belongs to the whole process.
static COMMAND: OnceLock<Command> = OnceLock::new();

struct Command {
    handover: Handover,
    streams: Streams,
    /// The standard error that Slurm has given to this task.
    reports: File,
    /// The step's `JOB.STEP`, in its first task.
    step: Option<String>,
}

/// Whose standard streams a task has.
#[derive(Clone, Copy, PartialEq)]
enum Streams {
    /// All the command's, but for a terminal's input.
    Commands,
    /// Slurm's, but for the input, which is the command's file opened anew.
    SameInput,
    Slurms,
}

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
    COMMAND.get_or_init(|| Command { handover, streams, reports, step: is_first.then(|| step.id.clone()) });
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
        return Ok(Streams::Commands);
    }
    let open = |input: &InputFile| input.open().zip(Some(input.start));
    let Some((mut file, start)) = handover.input.as_ref().and_then(open) else { return Ok(Streams::Slurms) };
    file.seek(SeekFrom::Start(start))?;
    dup2_stdin(file)?;
    Ok(Streams::SameInput)
}

fn report(report: &Report) {
    if let Some(Command { handover, reports, .. }) = COMMAND.get()
        && let Err(error) = (&*reports).write_all(report.line(&handover.mark).as_bytes())
    {
        debug!(?report, "the command will go by srun's status: {error}");
    }
}

/// Whether this task's standard output is the command's own, and does not pass through Slurm.
pub fn has_commands_streams() -> bool {
    COMMAND.get().is_some_and(|it| it.streams == Streams::Commands)
}

/// Whether the command's standard input and output are files, where this task may have pipes instead.
pub fn commands_files() -> Option<[bool; 2]> {
    COMMAND.get().map(|it| it.handover.are_files)
}

/// What Slurm has told the command.
pub fn layout() -> Option<&'static Layout> {
    COMMAND.get().map(|it| &it.handover.layout)
}

/// Says that signals no longer kill this process.
pub fn note_attending() {
    COMMAND.get().and_then(|it| it.step.clone()).into_iter().for_each(|step| report(&Report::Begun(step)));
}

/// Says that one has come.
pub fn note_signal(number: i32) {
    report(&Report::Signalled(number));
}

/// Tells the command how the job has ended, if this machine has stayed until then. The input must have been left where it belongs.
/// If `output_is_held` for checkpoints, it has all been shown before any machine learns of the end.
pub fn note_end(outcome: &Outcome, output_is_held: bool) {
    if COMMAND.get().is_some_and(|it| it.streams == Streams::SameInput)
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
