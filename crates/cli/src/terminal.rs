//! How the command speaks to its user: remarks on standard error, answers on standard output.

use std::io::{self, Write};

/// The exit status when lockclock itself cannot do what it was asked.
pub const FAILED: u8 = 1;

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
