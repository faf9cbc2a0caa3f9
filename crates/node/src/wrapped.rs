//! A rank's program that is not the node's child, but has been started by that: by a script, say.
//!
//! The node hears at once only of its child's end. A script may run on long after the program has been killed, and the
//! program's locks would stay held meanwhile.

use lockclock_protocol::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use std::os::fd::OwnedFd;
use std::time::Duration;

/// How long the script has to end by itself, with a status that says more than the node knows.
const GRACE: Duration = Duration::from_secs(1);

/// What the node knows of that program.
#[derive(Default)]
pub(crate) enum Wrapped {
    #[default]
    Unwatched,
    /// With a pidfd.
    Running(OwnedFd),
    /// It was first found so at this time.
    Ended(Time),
}

impl Wrapped {
    /// Looks at the process again. True once it has been gone for a while. After an error it is tried the next time.
    pub fn is_long_gone(&mut self, process: Pid, now: Time) -> bool {
        if let Self::Unwatched = self {
            match pidfd_open(process, PidfdFlags::empty()) {
                Ok(handle) => *self = Self::Running(handle),
                Err(Errno::SRCH) => *self = Self::Ended(now),
                Err(_) => {}
            }
        }
        if let Self::Running(handle) = self
            && poll(&mut [PollFd::new(handle, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
        {
            *self = Self::Ended(now);
        }
        matches!(*self, Self::Ended(since) if now >= since + GRACE)
    }
}
