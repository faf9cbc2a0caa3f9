//! What a command in an allocation tells the tasks of its step, and what they report back.
//!
//! The first travels in a variable. A report is a line of a task's standard error that begins with a random mark, since that
//! stream reaches the command through any firewall that `srun` gets through.

use crate::ends::InputFile;
use crate::slurm::Layout;
use serde::{Deserialize, Serialize};
use std::io::{self, Write};

/// The variable, which no program inherits.
pub const VARIABLE: &str = "LOCKCLOCK_HANDOVER";
/// How the names of the sockets begin at which a command gives out its standard streams.
pub const SOCKET_KIND: &str = "lockclock-streams";

/// What every task is told.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    /// How reports begin.
    pub mark: String,
    /// At this socket the first task takes the command's streams, if it runs on the same machine.
    pub socket: String,
    /// Otherwise it may find the file that the input is redirected from.
    pub input: Option<InputFile>,
    /// Whether the command's standard input and output are files.
    pub are_files: [bool; 2],
    /// A terminal stays with the command, which alone knows when it is in the foreground.
    pub is_typed: bool,
    pub ignored_signals: Vec<i32>,
    /// Those that were kept from `srun`, and that the program is to have.
    pub variables: Vec<(String, String)>,
    /// Slurm is asked once for all machines, so that they agree.
    pub layout: Layout,
}

/// From a task to the command.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// The step has this `JOB.STEP`, and its first task now takes signals.
    Begun(String),
    /// Whether the first task needs the input from `srun`.
    WantsInput(bool),
    /// It has opened the input's file anew, and has left it at this offset.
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
