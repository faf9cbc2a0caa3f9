//! Which of the files that a family has changed it may still be writing to. What happens to any other is another program's doing.
//!
//! Why it is safe. A process gets a descriptor for writing by a call that is reported, or from an ancestor that had one. It gives that
//! up by a call that waits while its file is looked at, or by its end or an `exec`, which the family's next call or pause brings to light.
//! A file server learns of the last writes within the `close`, and only then gives the file its time. So there the next call counts too.

use crate::files::{is_local, sight};
use lockclock_sys::descendants::children_of;
use rustix::process::Pid;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

/// Why a file may yet be written to.
#[derive(Clone, Copy, PartialEq)]
enum Reason {
    /// This thread's call on it may be under way.
    Call(u32),
    /// This process has it open under that number.
    Descriptor(u32, RawFd),
    /// This process has it mapped, or is ending and has yet to close its files.
    Process(u32),
}

#[derive(Default)]
pub struct Openings {
    reasons: BTreeMap<PathBuf, Vec<Reason>>,
    /// The processes that have changed a name.
    processes: BTreeSet<u32>,
}

impl Openings {
    /// For a call that is about to change this name.
    pub fn note_call(&mut self, thread: u32, path: PathBuf) {
        self.processes.extend(sight::process_of(thread));
        self.reasons.entry(path).or_default().push(Reason::Call(thread));
    }

    pub fn is_empty(&self) -> bool {
        self.reasons.is_empty()
    }

    /// The names that are done with, now that this `thread` makes another call, by which it may be `closing` a descriptor. Without a
    /// thread, the family has paused. Any of the `orphans` may be of it.
    pub fn take_closed(
        &mut self,
        thread: Option<u32>,
        closing: Option<RawFd>,
        orphans: impl Fn() -> Vec<u32>,
    ) -> Vec<PathBuf> {
        let closing =
            closing.filter(|_| !self.is_empty()).and_then(|it| Some((sight::process_of(thread?)?, it)));
        let mut living = BTreeMap::new();
        let mut lives = |id| *living.entry(id).or_insert_with(|| is_running(id));
        let mut stands = |reason: &Reason| match *reason {
            Reason::Call(its) => thread != Some(its) && lives(its),
            Reason::Descriptor(process, file) => {
                thread.is_some() && closing != Some((process, file)) && lives(process)
            }
            Reason::Process(process) => thread.is_some() && lives(process),
        };
        let due = self.reasons.extract_if(.., |_, all| {
            all.retain(&mut stands);
            all.is_empty()
        });
        let mut due = Vec::from_iter(due.map(|it| it.0));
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
                let reason = reason_in(process, path, closing.zip(thread));
                self.reasons.extend(reason.map(|it| (path.clone(), vec![it])));
                reason.is_none()
            });
            next.extend(children(process));
        }
        // A folder's trace says nothing that could go out of date.
        due.retain(|path| !path.is_dir());
        due
    }
}

pub fn children(process: u32) -> impl Iterator<Item = u32> {
    Pid::from_raw(process as i32).into_iter().flat_map(children_of).map(|it| it.as_raw_pid() as u32)
}

/// Whether a thread is there, and no zombie.
fn is_running(thread: u32) -> bool {
    let status = std::fs::read(format!("/proc/{thread}/stat")).unwrap_or_default();
    let state = status.rsplit(|&it| it == b')').next().and_then(|it| it.get(1));
    state.is_some_and(|it| !b"ZX".contains(it))
}

/// By what a process can change this file. A thread may be `closing` one of its descriptors.
fn reason_in(process: u32, path: &Path, closing: Option<((u32, RawFd), u32)>) -> Option<Reason> {
    let status = path.symlink_metadata().ok().filter(|it| it.is_file())?;
    let writes = |&file: &RawFd| {
        sight::flags_of(process, file).is_some_and(|it| it & libc::O_ACCMODE != libc::O_RDONLY)
    };
    let reason = |file| match closing {
        Some((its, thread)) if its == (process, file) => (!is_local(path)).then_some(Reason::Call(thread)),
        _ => Some(Reason::Descriptor(process, file)),
    };
    let other = || {
        (sight::maps(process, path) || !is_local(path) && !sight::lives(process))
            .then_some(Reason::Process(process))
    };
    sight::descriptors_on(process, &status).filter(writes).find_map(reason).or_else(other)
}
