//! How the command speaks to its user: remarks on standard error, answers on standard output.

use lockclock_protocol::job::Ending;
use std::io::{self, Write};

/// The exit status when lockclock itself cannot do what it was asked.
pub const FAILED: u8 = 1;
/// And when its options are wrong, as the parser of the command line has it.
const MISUSED: u8 = 2;

/// Options that the parser has let through, and that contradict each other or are out of range.
#[derive(Debug)]
pub struct BadOption(pub anyhow::Error);

impl std::fmt::Display for BadOption {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:#}", self.0)
    }
}

impl std::error::Error for BadOption {}

/// A job that its workers would stop, for this reason. It has the same status as if they had.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

/// The exit status for an error of the command's own.
pub fn status_for(error: &anyhow::Error) -> u8 {
    if error.is::<BadOption>() {
        MISUSED
    } else if error.is::<Refused>() {
        Ending::FAILED as u8
    } else {
        FAILED
    }
}

/// Tells the user something, in one write so that it is never torn.
pub fn say(message: impl std::fmt::Display) {
    let _ = io::stderr().write_all(format!("lockclock: {message}\n").as_bytes());
}

/// Prints, and gives the exit status. A reader such as `head` that has had enough is no failure.
pub fn print(text: &str) -> u8 {
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => FAILED,
        _ => 0,
    }
}
