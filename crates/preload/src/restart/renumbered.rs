//! How the workers of a threads program that has gone back come to have the same [`aliases`]. Ranks share no list of open files.

use super::{aliases, ask_control};
use crate::base::context::is_rank;
use lockclock_sys::warden::{FromWorker, ToWorker};

/// To be called in a copy, before it waits for the others.
pub fn offer() {
    let files = aliases::files();
    if !is_rank() && !files.is_empty() {
        ask_control(&FromWorker::Renumbered(files));
    }
}

/// To be called after that, and by a new thread before it runs.
pub fn adopt() {
    if !is_rank() {
        let ToWorker::Renumbered(files) = ask_control(&FromWorker::AskRenumbered) else {
            unreachable!("there is no other answer")
        };
        aliases::adopt(&files);
    }
}
