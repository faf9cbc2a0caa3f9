//! Which of the files that a family has changed it may be writing to just now. What happens to any other is another program's doing.
//!
//! Why it is safe. Each call that changes a file is reported, and is over when its thread has made another, has ended, or is seen
//! elsewhere. Until the next the file *rests*, and must stay as it is. Between two writes it may be no longer than they explain.
//! Stores are not reported, so a file that has been mapped never rests while a process has it, but only a call can lengthen it. A file server learns of the last writes
//! within the `close`, and only then gives the file its time. So there the next call counts too, and a file that stays open is synced.

use super::writes::Write;
use crate::files::{Recorder, is_local, sight, trace_of};
use lockclock_protocol::restart::Trace;
use lockclock_sys::descendants::children_of;
use lockclock_sys::watcher::Call;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::process::Pid;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// So many rests are logged at once. Beyond them, only one in each [`Recorder::SETTLING_TIME`] is, and those that last as long.
const PROMPT_RESTS: u32 = 16;

/// Why a file may yet be written to.
#[derive(Clone, Copy, PartialEq)]
enum Reason {
    Call(Pending),
    /// This process has it open under that number.
    Descriptor(u32, RawFd),
    /// This process has it mapped, or is ending and has yet to close its files.
    Process(u32),
}

/// A call that may be under way.
#[derive(Clone, Copy, PartialEq)]
struct Pending {
    thread: u32,
    number: Option<i64>,
    /// When it was reported or last looked for, and the ticks that its thread had then spent outside the kernel.
    seen: (Instant, Option<u64>),
}

impl Pending {
    fn reason(call: &Call) -> Reason {
        Reason::Call(Self { thread: call.thread, number: call.number, seen: (Instant::now(), None) })
    }

    /// False if its thread has been found asleep in another call, or to have computed.
    fn may_last(&mut self) -> bool {
        if self.seen.0.elapsed() < Recorder::SETTLING_TIME {
            return true;
        }
        let (number, ticks) = sight::whereabouts(self.thread);
        let (_, earlier) = std::mem::replace(&mut self.seen, (Instant::now(), ticks));
        number.is_none_or(|it| Some(it) == self.number) && earlier.is_none_or(|it| Some(it) == ticks)
    }
}

#[derive(Default)]
struct Opening {
    reasons: Vec<Reason>,
    /// The greatest length that the family's calls explain, if that is known.
    limit: Option<u64>,
    /// Since when it rests, and how it then was, unless a server would have had to be asked.
    rest: Option<(Instant, Option<Trace>)>,
}

impl Opening {
    fn is_disturbed(&self, path: &Path) -> bool {
        self.limit.is_some_and(|it| length_of(path) > it)
            || self.rest.and_then(|it| it.1).is_some_and(|it| it != trace_of(path))
    }

    /// Whether it has become longer than it was when its last call had ended.
    fn has_outgrown(&mut self, path: &Path) -> bool {
        if self.limit.is_none() && !self.reasons.iter().any(|it| matches!(it, Reason::Call(_))) {
            self.limit = Some(length_of(path));
        }
        self.limit.is_some_and(|it| length_of(path) > it)
    }

    fn is_only_open(&self) -> bool {
        self.reasons.iter().all(|it| matches!(it, Reason::Descriptor(..)))
    }
}

/// A file that the family has closed, or that rests.
pub struct Left {
    pub path: PathBuf,
    pub trace: Trace,
    /// Whether the family's calls fail to explain that.
    pub is_disturbed: bool,
}

#[derive(Default)]
pub struct Openings {
    all: BTreeMap<PathBuf, Opening>,
    mapped: BTreeSet<PathBuf>,
    /// The processes that have changed a name.
    processes: BTreeSet<u32>,
    /// Until when the rests that have been logged at once are paid for.
    paid_until: Option<Instant>,
}

impl Openings {
    /// For a call that is about to change this name.
    pub fn note_call(&mut self, call: &Call, path: PathBuf) {
        self.processes.extend(sight::process_of(call.thread));
        let opening = self.all.entry(path).or_default();
        (opening.limit, opening.rest) = (None, None);
        opening.reasons.push(Pending::reason(call));
    }

    /// For a call that is about to make this `write`.
    pub fn note_write(&mut self, call: &Call, write: &Write) {
        if !self.has(&write.path) {
            self.processes.extend(sight::process_of(call.thread));
        }
        self.mapped.extend(write.maps.then(|| write.path.clone()));
        let opening = self.all.entry(write.path.clone()).or_default();
        let is_busy = opening.reasons.iter().any(|it| matches!(it, Reason::Call(_)));
        let length = if is_busy { opening.limit } else { Some(length_of(&write.path)) };
        (opening.limit, opening.rest) = (length.and_then(|it| write.length_after(it, is_busy)), None);
        opening.reasons.push(Pending::reason(call));
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn has(&self, path: &Path) -> bool {
        self.all.contains_key(path)
    }

    /// Whether it is one of them, and has changed in a way that the family's calls do not explain.
    pub fn is_disturbed(&self, path: &Path) -> bool {
        self.all.get(path).is_some_and(|it| it.is_disturbed(path))
    }

    /// The names that are done with, now that the family makes another call, by which it may be `closing` a descriptor or `writing` to
    /// a file. Without a call, it has paused. Any of the `orphans` may be of it.
    pub fn take_left(
        &mut self,
        call: Option<&Call>,
        closing: Option<RawFd>,
        writing: Option<&Path>,
        orphans: impl Fn() -> Vec<u32>,
    ) -> Vec<Left> {
        let closed = self.find_closed(call, closing, writing, orphans);
        let is_resting = |(path, it): &(&PathBuf, &Opening)| {
            !it.reasons.is_empty()
                && it.is_only_open()
                && Some(&***path) != writing
                && !self.mapped.contains(*path)
        };
        let mut resting = Vec::from_iter(self.all.iter().filter(is_resting).map(|it| it.0.clone()));
        resting.retain(|path| self.note_rest(path));
        for path in resting.iter().filter(|it| !is_local(it)) {
            // An error is the child's own to meet, and can only make the file seem to be another's.
            let _is_synced = std::fs::File::open(path).and_then(|it| it.sync_data());
        }
        let outgrown = Vec::from_iter(self.all.iter_mut().filter_map(|(path, it)| {
            (self.mapped.contains(path) && Some(&**path) != writing && it.has_outgrown(path))
                .then(|| path.clone())
        }));
        let take = |path: PathBuf| {
            let is_disturbed = self.all.remove(&path)?.is_disturbed(&path);
            // A folder's trace says nothing that could go out of date.
            (!path.is_dir()).then(|| Left { trace: trace_of(&path), path, is_disturbed })
        };
        closed.into_iter().chain(resting).chain(outgrown).filter_map(take).collect()
    }

    /// Tells whether it is time to log that.
    fn note_rest(&mut self, path: &Path) -> bool {
        let (now, opening) = (Instant::now(), self.all.get_mut(path).expect("it was listed"));
        if let Some((since, _)) = opening.rest {
            return now >= since + Recorder::SETTLING_TIME;
        }
        opening.rest = Some((now, is_local(path).then(|| trace_of(path))));
        let paid_until = self.paid_until.map_or(now, |it| it.max(now)) + Recorder::SETTLING_TIME;
        let is_prompt = paid_until <= now + PROMPT_RESTS * Recorder::SETTLING_TIME;
        self.paid_until = if is_prompt { Some(paid_until) } else { self.paid_until };
        is_prompt
    }

    /// Strikes off the reasons that no longer hold, and gives the names for which no other is found.
    fn find_closed(
        &mut self,
        call: Option<&Call>,
        closing: Option<RawFd>,
        writing: Option<&Path>,
        orphans: impl Fn() -> Vec<u32>,
    ) -> Vec<PathBuf> {
        let thread = call.map(|it| it.thread);
        let closing =
            closing.filter(|_| !self.is_empty()).and_then(|it| Some((sight::process_of(thread?)?, it)));
        let mut living = BTreeMap::from_iter(thread.map(|it| (it, true)));
        let mut lives = |id| *living.entry(id).or_insert_with(|| is_running(id));
        let mut stands = |reason: &mut Reason| match *reason {
            Reason::Call(ref mut it) => thread != Some(it.thread) && lives(it.thread) && it.may_last(),
            Reason::Descriptor(process, file) => {
                thread.is_some() && closing != Some((process, file)) && lives(process)
            }
            Reason::Process(process) => thread.is_some() && lives(process),
        };
        self.all.values_mut().for_each(|it| it.reasons.retain_mut(&mut stands));
        let due = self.all.iter().filter(|(path, it)| it.reasons.is_empty() && Some(&***path) != writing);
        let mut due = Vec::from_iter(due.map(|it| it.0.clone()));
        // Each is looked into before its children are listed, and orphans come last, since it may start one and end meanwhile.
        let (mut seen, mut next) = (BTreeSet::new(), Vec::from_iter(self.processes.iter().copied()));
        while !due.is_empty() {
            if next.is_empty() {
                next.extend(orphans().into_iter().filter(|it| !seen.contains(it)));
            }
            let Some(process) = next.pop() else { break };
            if !seen.insert(process) {
                continue;
            } else if !is_running(process) && !sight::lives(process) {
                self.processes.remove(&process);
                continue;
            }
            due.retain(|path| {
                let reason = reason_in(process, path, closing.zip(call));
                self.all.get_mut(path).expect("it was listed").reasons.extend(reason);
                reason.is_none()
            });
            next.extend(children(process));
        }
        due
    }
}

pub fn children(process: u32) -> impl Iterator<Item = u32> {
    Pid::from_raw(process as i32).into_iter().flat_map(children_of).map(|it| it.as_raw_pid() as u32)
}

/// As this machine knows it. To ask a server would send it each write.
fn length_of(path: &Path) -> u64 {
    statx(CWD, path, AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW, StatxFlags::SIZE)
        .map_or(0, |it| it.stx_size)
}

/// Whether a thread is there, and no zombie.
fn is_running(thread: u32) -> bool {
    let status = std::fs::read(format!("/proc/{thread}/stat")).unwrap_or_default();
    let state = status.rsplit(|&it| it == b')').next().and_then(|it| it.get(1));
    state.is_some_and(|it| !b"ZX".contains(it))
}

/// By what a process can change this file. A thread may be `closing` one of its descriptors.
fn reason_in(process: u32, path: &Path, closing: Option<((u32, RawFd), &Call)>) -> Option<Reason> {
    let status = path.symlink_metadata().ok().filter(|it| it.is_file())?;
    let writes = |&file: &RawFd| {
        sight::flags_of(process, file).is_some_and(|it| it & libc::O_ACCMODE != libc::O_RDONLY)
    };
    let reason = |file| match closing {
        Some((its, call)) if its == (process, file) => (!is_local(path)).then(|| Pending::reason(call)),
        _ => Some(Reason::Descriptor(process, file)),
    };
    let other = || {
        (sight::maps(process, path) || !is_local(path) && !sight::lives(process))
            .then_some(Reason::Process(process))
    };
    sight::descriptors_on(process, &status).filter(writes).find_map(reason).or_else(other)
}
