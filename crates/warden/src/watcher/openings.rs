//! Which of the files that a family has changed it may still be writing to. What happens to any other is another program's doing.
//!
//! Why it is safe. A process gets a descriptor for writing by a call that is reported, or from an ancestor that had one. It gives that
//! up by a call that waits while its file is looked at, or by its end or an `exec`, which the family's next call or pause brings to light.

use crate::files::sight;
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
    Mapping(u32),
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
        let mut lives =
            |id| *living.entry(id).or_insert_with(|| sight::has_memory(format!("/proc/{id}").as_ref()));
        let mut stands = |reason: &Reason| match *reason {
            Reason::Call(its) => thread != Some(its) && lives(its),
            Reason::Descriptor(process, file) => {
                thread.is_some() && closing != Some((process, file)) && lives(process)
            }
            Reason::Mapping(process) => thread.is_some() && lives(process),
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
            } else if !sight::lives(process) {
                self.processes.remove(&process);
            }
            due.retain(|path| {
                let reason = reason_in(process, path, closing);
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

/// By what a process can write to this file, but for the descriptor that is `closing`.
fn reason_in(process: u32, path: &Path, closing: Option<(u32, RawFd)>) -> Option<Reason> {
    let status = path.symlink_metadata().ok().filter(|it| it.is_file())?;
    let writes = |&file: &RawFd| {
        closing != Some((process, file))
            && sight::flags_of(process, file).is_some_and(|it| it & libc::O_ACCMODE != libc::O_RDONLY)
    };
    let descriptor = sight::descriptors_on(process, &status).find(writes);
    let mapping = || sight::maps(process, path).then_some(Reason::Mapping(process));
    descriptor.map(|it| Reason::Descriptor(process, it)).or_else(mapping)
}
