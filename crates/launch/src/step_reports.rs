//! What the tasks of a step report to the command that has started it. In a step of the user's own there is none, and nothing here acts.
//!
//! A report is a line of a task's standard error that begins with a random mark, since that stream reaches the command through any
//! firewall that `srun` gets through.

use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, Write};
use std::sync::OnceLock;
use tracing::debug;

/// Like the standard streams, it belongs to the whole process.
pub(crate) static COMMAND: OnceLock<Command> = OnceLock::new();

/// What a task knows of the command.
pub(crate) struct Command {
    /// How reports begin, and the standard error that Slurm has given to this task.
    pub mark: String,
    pub reports: File,
    pub streams: Streams,
    /// Whether the command's standard input and output are files.
    pub are_files: [bool; 2],
    /// The step's `JOB.STEP`, in its first task.
    pub step: Option<String>,
}

/// Whose standard streams a task has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Streams {
    /// All the command's, but for a terminal's input. That runs on this machine, with this process id if it can be seen.
    Commands(Option<u32>),
    /// Slurm's, but for the input, which is the command's file opened anew.
    SameInput,
    Slurms,
}

pub(crate) fn report(report: &Report) {
    if let Some(Command { mark, reports, .. }) = COMMAND.get()
        && let Err(error) = (&*reports).write_all(report.line(mark).as_bytes())
    {
        debug!(?report, "the command will go by srun's status: {error}");
    }
}

/// Says that signals no longer kill this process. If the job `adjourns`, it leaves SIGTERM to its warden.
pub(crate) fn note_attending(adjourns: bool) {
    COMMAND
        .get()
        .and_then(|it| it.step.clone())
        .into_iter()
        .for_each(|step| report(&Report::Begun { step, adjourns }));
}

/// Whether this task writes to the command's own streams, as the command does for the others.
pub(crate) fn has_commands_streams() -> bool {
    COMMAND.get().is_some_and(|it| matches!(it.streams, Streams::Commands(_)))
}

/// Cuts bytes at the ends of lines, into pieces that a pipe keeps whole beside another writer's.
pub(crate) fn atomic_pieces(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let last_line = bytes.get(..libc::PIPE_BUF).and_then(|it| memchr::memrchr(b'\n', it));
        let length = last_line.or_else(|| memchr::memchr(b'\n', bytes)).map_or(bytes.len(), |it| it + 1);
        let piece = bytes.split_off(..if bytes.len() <= libc::PIPE_BUF { bytes.len() } else { length })?;
        (!piece.is_empty()).then_some(piece)
    })
}

/// Whether this is the command's process.
pub(crate) fn is_command(process: u32) -> bool {
    COMMAND.get().is_some_and(|it| it.streams == Streams::Commands(Some(process)))
}

/// From a task to the command.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// The step has this `JOB.STEP`, and its first task now takes signals. In a job that `adjourns`, SIGTERM must reach all tasks.
    Begun { step: String, adjourns: bool },
    /// Whether the first task needs the input from `srun`.
    WantsInput(bool),
    /// It has begun to take the bytes of the command's pipe, which until then it had only looked at.
    InputTaken,
    /// The program has come to this offset of its input, and no task can leave the command's there.
    InputAt(u64),
    /// This signal has reached the step.
    Signalled(i32),
    /// The job has ended with this status. So many tasks may have had output to show until then, if that is known.
    Ended { status: u8, witnesses: Option<usize> },
}

impl Report {
    /// The line that stands for it.
    pub fn line(&self, mark: &str) -> String {
        format!("{mark}{}\n", serde_json::to_string(self).expect("it can be encoded"))
    }
}

/// Takes the reports out of a stream of errors.
pub struct Sieve {
    mark: Vec<u8>,
    /// The end of what has come, if a report may begin there.
    held: Vec<u8>,
}

impl Sieve {
    /// The mark must begin with a byte that text lacks, or a prompt could be held back.
    pub fn new(mark: &str) -> Self {
        Self { mark: mark.into(), held: Vec::new() }
    }

    /// Gives the reports that `bytes` complete, and writes all else to `rest`.
    pub fn sift(&mut self, bytes: &[u8], rest: &mut Vec<u8>) -> Vec<Report> {
        let mut reports = Vec::new();
        self.held.extend(bytes);
        while let Some(start) = memchr::memmem::find(&self.held, &self.mark) {
            rest.extend(self.held.drain(..start));
            let Some(end) = memchr::memchr(b'\n', &self.held) else { return reports };
            // A task that has died may have left half a line.
            reports.extend(serde_json::from_slice(&self.held[self.mark.len()..end]).ok());
            self.held.drain(..=end);
        }
        let kept = (1..self.mark.len()).rev().find(|&count| self.held.ends_with(&self.mark[..count]));
        rest.extend(self.held.drain(..self.held.len() - kept.unwrap_or(0)));
        reports
    }

    /// Writes what has turned out to be no report.
    pub fn finish(self, mut rest: impl Write) -> io::Result<()> {
        rest.write_all(if self.held.starts_with(&self.mark) { &[] } else { &self.held })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_are_found_wherever_the_stream_is_cut() {
        let mark = "\u{1}abc";
        let stream = format!(
            "half a line{}\u{1}ab\n{}\u{1}",
            Report::Signalled(10).line(mark),
            Report::InputAt(7).line(mark)
        );
        for size in 1..=stream.len() {
            let (mut sieve, mut rest) = (Sieve::new(mark), Vec::new());
            let reports =
                Vec::from_iter(stream.as_bytes().chunks(size).flat_map(|it| sieve.sift(it, &mut rest)));
            sieve.finish(&mut rest).unwrap();
            assert_eq!(reports, [Report::Signalled(10), Report::InputAt(7)]);
            assert_eq!(rest, b"half a line\x01ab\n\x01");
        }
    }
}
