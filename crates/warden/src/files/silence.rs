//! Whether a lost machine may still make a call. One that is frozen or cut off is only *silent*, and no lease stops a call that has begun.

use super::sight;
use lockclock_protocol::restart::{Peer, Process, Record, UndoLog};
use std::fs;
use std::os::unix::fs::MetadataExt;

/// This process, which is that warden.
pub fn own_process(peer: Peer) -> Process {
    let kernel = crc32fast::hash(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default());
    let namespace = fs::metadata("/proc/self/ns/pid").map_or(0, |it| it.ino());
    Process { peer, kernel, id: (namespace, std::process::id()) }
}

/// The wardens that have logged something.
pub struct Wardens<'a> {
    all: Vec<&'a Process>,
    members: &'a [Peer],
    own: Process,
}

impl<'a> Wardens<'a> {
    pub fn of(log: &'a UndoLog, me: Peer, members: &'a [Peer]) -> Self {
        let all = log.records().filter_map(|it| if let Record::Warden(it) = it { Some(it) } else { None });
        Self { all: all.collect(), members, own: own_process(me) }
    }

    pub fn is_member(&self, boot: u64) -> bool {
        self.members.iter().any(|it| it.boot == boot)
    }

    /// Whether it has run under this very kernel, so that no power cut has come since.
    pub fn has_this_kernel(&self, boot: u64) -> bool {
        self.all.iter().any(|it| it.peer.boot == boot && it.kernel == self.own.kernel)
    }

    /// Whether neither that warden nor a worker of its can still run. So it is if its machine is a member, and so has killed those
    /// workers or been started again, or if its process can be seen to have ended.
    pub fn has_ended(&self, it: &Process) -> bool {
        self.members.iter().any(|member| member.machine == it.peer.machine)
            || (it.kernel, it.id.0) == (self.own.kernel, self.own.id.0) && !sight::lives(it.id.1)
    }

    /// Whether that is not known of the warden that `is_it`.
    pub fn is_silent(&self, is_it: impl Fn(Peer) -> bool) -> bool {
        !self.all.iter().any(|it| is_it(it.peer) && self.has_ended(it))
    }
}
