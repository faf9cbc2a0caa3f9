//! Whether the output that a task has written has left its machine.
//!
//! It goes through a pipe to Slurm's process for the step, and from there over TCP to `srun`. If the reader is behind, megabytes
//! wait in that process and in the kernel, and would be lost with the machine. So they must not count as shown.
//!
//! Slurm tells nothing of its queue. But that has bytes only while the connection takes none, and the kernel tells of that.

use super::connections::Connection;
use crate::launch::slurm::is_step_daemon;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::geteuid;
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, io, thread};

const LOOK_GAP: Duration = Duration::from_millis(10);
/// A process that dies may close its connection this much sooner than its pipes.
const DYING_NANOSECONDS: i64 = 200_000_000;
/// If Slurm writes less than this to a connection that has room, its queue is empty. Standard error may go on meanwhile.
const TRICKLE_BYTES: u64 = 4 << 10;
/// Its queue has less than this, and keeps the order.
const QUEUE_BYTES: u64 = 4 << 20;

/// Slurm's connection to `srun`.
pub struct Relay {
    connection: Connection,
    /// The process that has it.
    daemon: u32,
}

fn parent_of(pid: u32) -> Option<u32> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
}

/// The inodes of a process's sockets.
fn sockets_of(pid: u32) -> io::Result<BTreeSet<u32>> {
    let inode = |entry: fs::DirEntry| {
        fs::read_link(entry.path()).ok()?.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    };
    Ok(fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().filter_map(inode).collect())
}

/// Those of all this user's processes.
fn users_sockets() -> Option<BTreeSet<u32>> {
    let is_own = |entry: &fs::DirEntry| entry.metadata().is_ok_and(|it| it.uid() == geteuid().as_raw());
    let sockets = |entry: fs::DirEntry| sockets_of(entry.file_name().to_str()?.parse().ok()?).ok();
    Some(fs::read_dir("/proc").ok()?.flatten().filter(is_own).filter_map(sockets).flatten().collect())
}

/// Whether standard output's pipe has a reader, and keeps it for so many nanoseconds.
fn has_reader(tv_nsec: i64) -> bool {
    let stdout = io::stdout();
    poll(&mut [PollFd::new(&stdout, PollFlags::empty())], Some(&Timespec { tv_sec: 0, tv_nsec })) != Ok(1)
}

fn has_unread() -> bool {
    has_reader(0) && rustix::io::ioctl_fionread(io::stdout()).is_ok_and(|count| count > 0)
}

impl Relay {
    /// The one that takes this process's standard output, if one does and can be told from others.
    pub fn own() -> Option<&'static Self> {
        static OWN: LazyLock<Option<Relay>> = LazyLock::new(Relay::find);
        OWN.as_ref()
    }

    fn find() -> Option<Self> {
        let mut lineage = std::iter::successors(Some(std::process::id()), |&pid| parent_of(pid));
        let task = lineage.find(|&pid| parent_of(pid).is_some_and(is_step_daemon))?;
        let output = |pid: u32| fs::read_link(format!("/proc/{pid}/fd/1")).ok();
        (output(task)? == output(std::process::id())?).then_some(())?;
        let (mut all, daemon) = (Connection::all().ok()?, parent_of(task)?);
        match sockets_of(daemon) {
            Ok(daemons) => all.retain(|it| daemons.contains(&it.inode)),
            // Slurm's process is root's, but has connected in the user's name.
            Err(_) => {
                let users = users_sockets()?;
                all.retain(|it| it.user == geteuid().as_raw() && it.inode != 0 && !users.contains(&it.inode));
            }
        }
        all.retain(|it| it.now().is_some());
        // Another step's may be waiting for this job to read on, so it must never be waited for.
        (all.len() == 1).then(|| Self { connection: all[0], daemon })
    }

    /// Whether Slurm's process has yet to do all that it can.
    fn is_busy(&self) -> bool {
        let runs = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("status")).is_ok_and(|it| it.contains("\nState:\tR"))
        };
        fs::read_dir(format!("/proc/{}/task", self.daemon)).into_iter().flatten().flatten().any(runs)
    }

    /// Waits until `srun`'s machine has all that has been written, or the connection has ended, or it `must_hurry`.
    /// Fails if Slurm's process here has died meanwhile, with whatever it had.
    pub fn await_delivery(&self, must_hurry: impl Fn() -> bool) -> Result<(), &'static str> {
        let look = || self.connection.now().filter(|_| !must_hurry());
        let await_that = |is_so: &dyn Fn(Connection) -> bool| {
            while !is_so(look()?) {
                thread::sleep(LOOK_GAP);
            }
            look().map(|now| now.written)
        };
        let wait = || {
            let first = await_that(&|_| !has_unread())?;
            let (mut written, is_through) = (first, |written| written > first + QUEUE_BYTES);
            loop {
                await_that(&|now| now.has_delivered(written))?;
                let later = await_that(&|now| is_through(now.written) || !self.is_busy())?;
                if later < written + TRICKLE_BYTES || is_through(later) {
                    return await_that(&|now| now.has_delivered(later));
                }
                written = later;
            }
        };
        match wait().is_some() || must_hurry() || has_reader(DYING_NANOSECONDS) {
            true => Ok(()),
            false => Err("Slurm's process on this machine has died, so the machine leaves the job"),
        }
    }
}
