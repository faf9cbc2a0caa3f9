//! What the launcher's threads tell its one loop.

use lockclock_node::control::Notice;
use lockclock_protocol::Slot;
use lockclock_sys::user_signal::UserSignal;
use serde::{Deserialize, Serialize};
use std::os::unix::net::UnixStream;

/// Something that the launcher must attend to.
pub enum Event {
    /// Of one of its nodes.
    News(Slot, News),
    /// `status` or `top` wants a picture of the job.
    Query(UnixStream),
    /// The job is to end as if by this signal.
    Signal(i32),
    /// The program is to get this signal.
    Forward(UserSignal),
    /// The job must stop, for this reason.
    Stop(String),
    /// The output is not what the program has written, so the job has failed even if that has ended well.
    Spoilt(String),
    /// The connection to a node's machine has ended. The node may not know that, and run on.
    Disconnected(Slot),
}

/// What is heard from a node, or of it.
#[derive(Debug, Serialize, Deserialize)]
pub enum News {
    Notice(Notice),
    /// Its process has ended, or cannot be reached any more. The text says how, after the node's name.
    Gone(String),
}

/// The job was ended by this signal to the launcher.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {0}")]
pub struct Interrupted(pub i32);

impl Interrupted {
    /// The exit status by which a shell reports that signal.
    pub fn status(&self) -> i32 {
        128 + self.0
    }
}
