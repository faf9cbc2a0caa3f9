//! Whether the output that a task has written has left its machine.
//!
//! It goes through a pipe, or a script's [`Pipeline`], to Slurm's process for the step, and from there over TCP to `srun`. If the reader is behind, megabytes
//! wait in that process and in the kernel, and would be lost with the machine. So they must not count as shown.
//!
//! Slurm tells nothing of its queue. But that has bytes only while the connection takes none, and the kernel tells of that.
//! Once the connection has ended, Slurm goes on taking bytes, and drops them.
//!
//! The `srun` of a batch script is killed with that script, and what it has yet to write is lost. So that is waited for too.

use super::connections::Connection;
use lockclock_launch::pipeline::{self, Pipeline, Traffic, parent_of};
use lockclock_launch::slurm::{Step, is_step_daemon};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, geteuid};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

const LOOK_GAP: Duration = Duration::from_millis(10);
/// A process that dies may close its connection this much sooner than its pipes.
const DYING_NANOSECONDS: i64 = 200_000_000;
/// How much longer a job that is stopping waits. SIGTERM leaves little time for a last checkpoint.
const STOPPING_PATIENCE: Duration = Duration::from_secs(2);
/// If Slurm writes less than this to a connection that has room, its queue is empty. Standard error may go on meanwhile.
const TRICKLE_BYTES: u64 = 4 << 10;
/// Its queue has less than this, and keeps the order.
const QUEUE_BYTES: u64 = 4 << 20;

/// Slurm's connection to `srun`.
pub struct Relay {
    /// With it, those of the user's other steps on this machine, if they cannot be told from it.
    connections: Vec<Connection>,
    /// The process that has it, and its child from which this one descends.
    daemon: u32,
    task: Pid,
    at_first: OnceLock<Option<Traffic>>,
}

/// What has become of output that Slurm has taken.
#[derive(Clone, Copy, PartialEq)]
pub enum Delivery {
    /// `srun` has it.
    Done,
    /// The job is stopping, and can wait no longer to find out.
    Unconfirmed,
    /// The connection to `srun` has ended.
    NoSrun,
    /// Slurm's process on this machine has died, with whatever it had.
    NoDaemon,
}

/// The task of Slurm's that this process is a part of, unless a container hides that.
fn own_task() -> Option<Pid> {
    let mut lineage = std::iter::successors(Some(std::process::id()), |&pid| parent_of(pid));
    Pid::from_raw(lineage.find(|&pid| parent_of(pid).is_some_and(is_step_daemon))? as i32)
}

/// Whether Slurm may keep an unfinished line of this process's. It does not if that goes to another program, nor with `--unbuffered`,
/// which gives the task a terminal.
pub fn may_keep_lines() -> bool {
    static IS_SO: LazyLock<bool> = LazyLock::new(|| {
        own_task().is_none_or(|task| pipeline::is_pipe(task, 1) && Pipeline::to(task).is_some())
    });
    *IS_SO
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

/// Whether a thread of a process has yet to do all that it can.
fn is_busy(process: u32, states: &[char]) -> bool {
    let is_so = |thread: fs::DirEntry| {
        let status = fs::read_to_string(thread.path().join("status")).unwrap_or_default();
        status.split_once("\nState:\t").is_some_and(|(_, state)| state.starts_with(states))
    };
    fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten().any(is_so)
}

/// The `srun` that prints this step's output, if it runs on this machine.
pub fn local_srun() -> Option<u32> {
    static SRUN: LazyLock<Option<u32>> = LazyLock::new(|| Step::current()?.local_printer());
    *SRUN
}

/// Whether `srun` has written all that has reached its machine. It sleeps only then, or while its reader is behind.
fn has_printed_all(srun: u32) -> bool {
    let is_idle = || !is_busy(srun, &['R', 'D', 'T', 't']);
    is_idle() && !pipeline::is_output_full(srun) && is_idle()
}

/// Looks for the connection to `srun` while it is still there. One that has ended could not be told from one that is hidden.
pub fn find_early() {
    LazyLock::force(&OWN);
}

static OWN: LazyLock<Option<Relay>> = LazyLock::new(Relay::find);

impl Relay {
    /// The one that takes this process's standard output, if one does.
    pub fn own() -> Option<&'static Self> {
        OWN.as_ref().filter(|it| it.traffic_at_first().is_some())
    }

    /// What the pipeline had moved before it got any output, if one leads to Slurm. It may not have been started at the early look.
    fn traffic_at_first(&self) -> Option<&Traffic> {
        self.at_first.get_or_init(|| Some(Pipeline::to(self.task)?.traffic())).as_ref()
    }

    /// Whether a program of the pipeline may have output in a buffer of its own, though all has been [delivered](Self::await_delivery).
    pub fn may_have_kept_some(&self) -> bool {
        let both = Pipeline::to(self.task).zip(self.traffic_at_first());
        both.is_some_and(|(pipeline, at_first)| !pipeline.has_passed_all_since(at_first))
    }

    fn find() -> Option<Self> {
        let task = own_task()?;
        let (mut all, daemon) = (Connection::all().ok()?, parent_of(task.as_raw_pid() as u32)?);
        match sockets_of(daemon) {
            Ok(daemons) => all.retain(|it| daemons.contains(&it.inode)),
            // Slurm's process is root's, but has connected in the user's name.
            Err(_) => {
                let users = users_sockets()?;
                all.retain(|it| it.user == geteuid().as_raw() && it.inode != 0 && !users.contains(&it.inode));
            }
        }
        all.retain(|it| it.now().is_some());
        Some(Self { connections: all, daemon, task, at_first: OnceLock::new() })
    }

    /// Waits until `srun`'s machine has all that has been written, and until a `printer` here has written it too.
    pub fn await_delivery(&self, printer: Option<u32>, is_stopping: impl Fn() -> bool) -> Delivery {
        let since = Cell::new(None);
        let is_late = || {
            since.set(since.get().or_else(|| is_stopping().then(Instant::now)));
            since.get().is_some_and(|it| it.elapsed() > STOPPING_PATIENCE)
        };
        let living = || Vec::from_iter(self.connections.iter().filter_map(Connection::now));
        // In `srun a | srun b`, the other step's may be waiting for this job to read on.
        let is_shared = living().len() > 1;
        let must_hurry =
            || is_late() || is_shared && rustix::io::ioctl_fionread(io::stdin()).is_ok_and(|count| count > 0);
        let mut is_confirmed = true;
        for connection in living() {
            is_confirmed &= self.await_on(connection, printer, &must_hurry).is_some();
        }
        if is_confirmed && !living().is_empty() || self.connections.is_empty() {
            Delivery::Done
        } else if is_late() {
            Delivery::Unconfirmed
        } else if !living().is_empty() {
            // Another step's connection has ended, or must not be waited for.
            Delivery::Done
        } else if has_reader(DYING_NANOSECONDS) {
            Delivery::NoSrun
        } else {
            Delivery::NoDaemon
        }
    }

    /// Gives nothing if the connection ends first, or it `must_hurry`.
    fn await_on(
        &self,
        connection: Connection,
        printer: Option<u32>,
        must_hurry: &dyn Fn() -> bool,
    ) -> Option<u64> {
        let look = || connection.now().filter(|_| !must_hurry());
        let await_that = |is_so: &dyn Fn(Connection) -> bool| {
            while !is_so(look()?) {
                thread::sleep(LOOK_GAP);
            }
            look().map(|now| now.written)
        };
        let first =
            await_that(&|_| !has_unread() && Pipeline::to(self.task).is_none_or(|it| it.is_drained()))?;
        let (mut written, is_through) = (first, |written| written > first + QUEUE_BYTES);
        loop {
            await_that(&|now| now.has_delivered(written))?;
            let later = await_that(&|now| is_through(now.written) || !is_busy(self.daemon, &['R']))?;
            if later < written + TRICKLE_BYTES || is_through(later) {
                await_that(&|now| now.has_delivered(later))?;
                return await_that(&|_| printer.is_none_or(has_printed_all));
            }
            written = later;
        }
    }
}
