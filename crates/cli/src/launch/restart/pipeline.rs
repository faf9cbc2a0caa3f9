//! The programs through which a task's script pipes this command's output, as in `lockclock run ... | tee log`.

use lockclock_sys::descendants::children_of;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::process::Pid;
use std::fmt::Display;
use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;

/// Their processes, in the order in which the output passes them.
pub struct Pipeline(Vec<Pid>);

/// The bytes that each of them has read and written.
pub struct Traffic(Vec<(Pid, [u64; 2])>);

fn traffic_of(process: Pid) -> Option<[u64; 2]> {
    let counts = fs::read_to_string(format!("/proc/{process}/io")).ok()?;
    let count = |name| counts.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
    Some([count("rchar: ")?, count("wchar: ")?])
}

fn stream_of(process: Pid, number: u8) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{process}/fd/{number}")).ok()
}

fn family_of(process: Pid) -> Vec<Pid> {
    std::iter::once(process).chain(children_of(process).into_iter().flat_map(family_of)).collect()
}

/// Whether a standard stream of a process is a pipe.
pub fn is_pipe(process: Pid, number: u8) -> bool {
    stream_of(process, number).is_some_and(|it| it.to_string_lossy().starts_with("pipe:"))
}

/// A writing end of it, if it is a pipe that has a reader.
fn open_pipe(process: impl Display, number: u8) -> Option<OwnedFd> {
    let (path, flags) =
        (format!("/proc/{process}/fd/{number}"), OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC);
    fs::metadata(&path).ok().filter(|it| it.file_type().is_fifo())?;
    rustix::fs::open(path, flags, Mode::empty()).ok()
}

/// Whether it is a pipe that has bytes in it, and a reader.
fn has_unread(process: Pid, number: u8) -> bool {
    is_pipe(process, number)
        && open_pipe(process, number)
            .is_some_and(|it| rustix::io::ioctl_fionread(it).is_ok_and(|count| count > 0))
}

/// Whether the standard output of a process is a pipe that has no room.
pub fn is_output_full(process: u32) -> bool {
    open_pipe(process, 1)
        .is_some_and(|it| poll(&mut [PollFd::new(&it, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0))
}

impl Pipeline {
    /// The one from this process's standard output to that of `task`, if any leads there. It is empty if they are the same.
    pub fn to(task: Pid) -> Option<Self> {
        let (end, mut rest) = (stream_of(task, 1)?, family_of(task));
        let (mut reached, mut stages) = (vec![stream_of(rustix::process::getpid(), 1)?], Vec::new());
        let reads = |process, all: &[PathBuf]| {
            is_pipe(process, 0) && stream_of(process, 0).is_some_and(|it| all.contains(&it))
        };
        while let Some(next) = rest.iter().position(|&it| reads(it, &reached)).map(|at| rest.remove(at)) {
            reached.extend(stream_of(next, 1));
            stages.push(next);
        }
        reached.contains(&end).then_some(Self(stages))
    }

    pub fn traffic(&self) -> Traffic {
        Traffic(self.0.iter().filter_map(|&it| Some((it, traffic_of(it)?))).collect())
    }

    /// Whether each has written every byte that it has read: once as `cat` does, or several times as `tee` does.
    /// Of any other, nobody can tell what it has dropped from what it keeps.
    pub fn has_passed_all_since(&self, before: &Traffic) -> bool {
        let has_passed_all = |&process: &Pid| {
            let (then, now) = (before.0.iter().find(|it| it.0 == process)?.1, traffic_of(process)?);
            let (read, written) = (now[0] - then[0], now[1] - then[1]);
            Some(written >= read && written.is_multiple_of(read))
        };
        self.0.iter().all(|it| has_passed_all(it) == Some(true))
    }

    /// Whether each has passed on all that it is going to, until it gets more. None may have run between two looks.
    pub fn is_drained(&self) -> bool {
        let look = || self.0.iter().map(|&it| sleeps_of_idle(it)).collect::<Option<Vec<_>>>();
        look().is_some_and(|first| look() == Some(first))
    }
}

/// How often a process has gone to sleep, if it sleeps now, with nothing to read and nothing waiting to be written.
fn sleeps_of_idle(process: Pid) -> Option<String> {
    // One that has ended holds nothing.
    let read = |name| fs::read_to_string(format!("/proc/{process}/{name}")).unwrap_or_default();
    let status = read("status");
    let is_busy = ["\nState:\tR", "\nState:\tD"].iter().any(|it| status.contains(it))
        // Slurm's own pipe may be root's, and closed to us.
        || read("wchan").contains("pipe_write")
        || (0..=1).any(|number| has_unread(process, number));
    (!is_busy).then(|| status.lines().filter(|it| it.starts_with("voluntary_ctxt")).collect())
}
