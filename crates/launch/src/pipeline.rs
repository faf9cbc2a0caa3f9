//! The programs through which a shell pipes this command's output, as in `lockclock run ... | tee log`.

use lockclock_sys::descendants::children_of;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fmt::Display;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

/// How long they may take to open or to finish their files, and the time between two looks.
const PATIENCE: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_millis(2);

/// Their processes, in the order in which the output passes them.
pub struct Pipeline(Vec<Pid>);

/// The bytes that each of them has read and written.
pub struct Traffic(Vec<(Pid, [u64; 2])>);

/// The first file that one of them has been told to write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PipedFile {
    pub name: OsString,
    /// Its length at the command's start.
    pub length: u64,
    pub appends: bool,
    /// Its writer's arguments name it, as those of `tee` do. That is taken to drop nothing.
    pub is_named: bool,
    stages: Vec<i32>,
}

impl PipedFile {
    /// The one that takes the standard output of `source`. It waits for the pipeline to start.
    pub fn after(source: u32) -> Option<Self> {
        let pid = |it: u32| Pid::from_raw(it as i32);
        let first = pid(source).filter(|&it| is_pipe(it, 1))?;
        let mut lineage = std::iter::successors(Some(source), |&it| parent_of(it)).filter_map(pid).peekable();
        let mut shell = first;
        while let Some(writer) = lineage.next_if(|&it| stream_of(it, 1) == stream_of(first, 1)) {
            shell = *lineage.peek().unwrap_or(&writer);
        }
        let program = |it: Pid| fs::read_link(format!("/proc/{it}/exe")).ok();
        let look = || {
            let (Pipeline(stages), _) = Pipeline::from(first, shell)?;
            let unborn = children_of(shell).into_iter().filter(|&it| program(it) == program(shell));
            let all = [shell].into_iter().chain(unborn).chain(stages).filter(|&it| it != first);
            all.map(|it| Some((it, sleeps_of(it)?))).collect::<Option<Vec<_>>>()
        };
        await_rest(look);
        let (Pipeline(stages), _) = Pipeline::from(first, shell)?;
        let file = stages.iter().find_map(|&stage| Self::of(stage, shell))?;
        Some(Self { stages: stages.into_iter().map(Pid::as_raw_pid).collect(), ..file })
    }

    /// One that its arguments name, as those of `tee` do, or else its output, unless that is the whole script's.
    fn of(stage: Pid, shell: Pid) -> Option<Self> {
        let words = fs::read(format!("/proc/{stage}/cmdline")).ok()?;
        let is_named = |&number: &u8| {
            let name = stream_of(stage, number).and_then(|it| Some(it.file_name()?.to_owned()));
            name.is_some_and(|name| {
                words.split(|&it| it == 0).any(|it| it.ends_with(name.as_encoded_bytes()))
            })
        };
        let output = (stream_of(stage, 1) != stream_of(shell, 1)).then_some(1);
        let mut numbers = (3..=u8::MAX).filter(is_named).chain(output);
        let (((name, length), appends), number) =
            numbers.find_map(|it| written_file(stage, it).zip(Some(it)))?;
        Some(Self { name, length, appends, is_named: number != 1, stages: Vec::new() })
    }

    /// Waits until the pipeline has passed on all that it is going to, but not for a reader that has stalled.
    pub fn await_drained(&self) {
        let stages = Pipeline(self.stages.iter().copied().filter_map(Pid::from_raw).collect());
        await_rest(|| stages.is_drained().then_some(()));
    }

    /// Closes this process's end of the pipeline, and gives the file's length once that has done all that it will.
    pub fn last_length(&self) -> std::io::Result<u64> {
        let nowhere = fs::File::options().write(true).open("/dev/null")?;
        if super::shape::is_one_place() {
            rustix::stdio::dup2_stderr(&nowhere)?;
        }
        rustix::stdio::dup2_stdout(&nowhere)?;
        await_rest(|| {
            self.stages.iter().map(|&it| sleeps_of(Pid::from_raw(it)?)).collect::<Option<Vec<_>>>()
        });
        Ok(fs::metadata(&self.name)?.len())
    }
}

/// Waits until two looks find processes asleep, and find the same.
fn await_rest<T: PartialEq>(look: impl Fn() -> Option<T>) {
    let start = Instant::now();
    while look().is_none_or(|it| look() != Some(it)) && start.elapsed() < PATIENCE {
        thread::sleep(LOOK_GAP);
    }
}

/// The name and length of a file that a process in /proc has open for writing, and whether that is for appending.
pub fn written_file(process: impl Display, number: impl Display) -> Option<((OsString, u64), bool)> {
    let link = format!("/proc/{process}/fd/{number}");
    let file = fs::metadata(&link).ok().filter(fs::Metadata::is_file)?;
    let details = fs::read_to_string(format!("/proc/{process}/fdinfo/{number}")).ok()?;
    let flags =
        details.lines().find_map(|line| u32::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok())?;
    let flags = Some(OFlags::from_bits_retain(flags)).filter(|it| it.intersects(OFlags::RWMODE))?;
    Some(((fs::read_link(link).ok()?.into(), file.len()), flags.contains(OFlags::APPEND)))
}

pub fn parent_of(pid: u32) -> Option<u32> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
}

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
        let (pipeline, reached) = Self::from(rustix::process::getpid(), task)?;
        reached.contains(&stream_of(task, 1)?).then_some(pipeline)
    }

    /// Those of the family of `shell` that the output of `source` passes, and the streams to which it and they print.
    fn from(source: Pid, shell: Pid) -> Option<(Self, Vec<PathBuf>)> {
        let (mut reached, mut stages, mut rest) = (vec![stream_of(source, 1)?], Vec::new(), family_of(shell));
        let reads = |process, all: &[PathBuf]| {
            is_pipe(process, 0) && stream_of(process, 0).is_some_and(|it| all.contains(&it))
        };
        while let Some(next) = rest.iter().position(|&it| reads(it, &reached)).map(|at| rest.remove(at)) {
            reached.extend(stream_of(next, 1));
            stages.push(next);
        }
        Some((Self(stages), reached))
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
    let sleeps = sleeps_of(process)?;
    // Slurm's own pipe may be root's, and closed to us.
    let is_writing =
        fs::read_to_string(format!("/proc/{process}/wchan")).is_ok_and(|it| it.contains("pipe_write"));
    (!is_writing && !(0..=1).any(|number| has_unread(process, number))).then_some(sleeps)
}

/// How often a process has gone to sleep, if it sleeps now or has ended.
fn sleeps_of(process: Pid) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let is_busy = ["\nState:\tR", "\nState:\tD"].iter().any(|it| status.contains(it));
    (!is_busy).then(|| status.lines().filter(|it| it.starts_with("voluntary_ctxt")).collect())
}
