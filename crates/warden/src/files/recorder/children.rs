//! The records of what a [watched](crate::watcher) child does. Nothing is copied for it, since nothing of that is put back.

use super::Recorder;
use crate::files::children::trace_of;
use crate::files::{resolve, sight};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{ChildsDeed, Record, Trace};
use lockclock_sys::warden::{Change, Name, is_installed, is_systems};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

/// What this machine's children have changed in one interval.
#[derive(Default)]
pub(super) struct Work {
    /// The names that running children have changed, each with their process ids and what the log has of them.
    unfinished: BTreeMap<PathBuf, BTreeSet<(u32, bool)>>,
    /// Those that they have replaced, each as they have left it, once they have.
    products: BTreeMap<PathBuf, Option<Trace>>,
    is_exposed: bool,
}

impl Recorder {
    /// For a change that is recorded as if the child's parent made it.
    pub fn prepare_for_child(&mut self, parent: WorkerId, thread: u32, change: Change) -> Vec<Record> {
        self.record(parent, thread, change);
        self.take_records()
    }

    pub fn note_childs_links(&mut self, thread: u32, name: &Name) {
        self.note_links(thread, name);
    }

    pub fn note_childs_read(&mut self, parent: WorkerId, thread: u32, name: &Name) {
        // A compiler looks for most of its files in vain.
        let is_missing = !is_systems(name.path.as_ref()) && !sight::as_seen_by(thread, name).exists();
        let Some(target) = (!is_missing && !self.has_given_up).then(|| resolve(thread, name)).flatten()
        else {
            return;
        };
        if self.children.products.contains_key(&target) {
            return self.note_links(thread, name);
        }
        // The child is not kept waiting while its libraries are hashed.
        let spent = is_installed(&target).then(|| std::mem::replace(&mut self.promptly_hashed, u64::MAX));
        self.note_read(parent, thread, name, &target);
        self.promptly_hashed = spent.unwrap_or(self.promptly_hashed);
    }

    /// For a call of a `child`'s family, which has these `names`.
    pub fn prepare_childs_changes<'a>(
        &mut self,
        child: u32,
        thread: u32,
        names: impl Iterator<Item = &'a Name>,
        changes: Vec<(ChildsDeed, PathBuf)>,
    ) -> Vec<Record> {
        names.for_each(|name| self.note_links(thread, name));
        for (deed, path) in changes {
            self.note_exposure(&path);
            let replaces = deed.replaces();
            let is_logged =
                |all: &BTreeSet<_>| all.contains(&(child, true)) || all.contains(&(child, replaces));
            if self.children.unfinished.get(&path).is_some_and(is_logged) || !self.count_reading() {
                continue;
            }
            self.children.unfinished.entry(path.clone()).or_default().insert((child, replaces));
            self.children.products.extend(replaces.then(|| (path.clone(), None)));
            // It must follow the record of any reading that came before.
            self.unsent.push(Record::Childs(path.into(), deed));
            self.records.append(&mut self.unsent);
        }
        self.take_records()
    }

    /// For a descriptor with which a child begins. A file that is its output counts as if it had made that, but for a log.
    pub fn note_childs_descriptor(&mut self, child: u32, number: RawFd) -> Vec<Record> {
        let may_write = |flags| flags & libc::O_ACCMODE != libc::O_RDONLY && flags & libc::O_CLOEXEC == 0;
        if let Ok(path) = std::fs::read_link(format!("/proc/{child}/fd/{number}"))
            && self.known.contains_key(&path)
            && let Some(flags) = sight::flags_of(child, number).filter(|&it| may_write(it))
        {
            self.note_exposure(&path);
            if number <= libc::STDERR_FILENO && flags & libc::O_APPEND == 0 {
                return self.prepare_childs_changes(
                    child,
                    child,
                    [].iter(),
                    vec![(ChildsDeed::Replaces, path)],
                );
            }
        }
        Vec::new()
    }

    /// Asks for a checkpoint if the job has read or written what a child may change, since going back would find that changed.
    fn note_exposure(&mut self, path: &Path) {
        let is_input = self.read.contains_key(path) && !self.children.products.contains_key(path);
        if (is_input || self.known.contains_key(path))
            && !std::mem::replace(&mut self.children.is_exposed, true)
        {
            self.records.push(Record::Exposed);
        }
    }

    /// For a name that the program is about to remove. Tells whether that is a file just as a child has made it, and which need not come
    /// back, since that child will run again.
    pub(super) fn uses_up_product(&mut self, path: &Path) -> bool {
        let trace = trace_of(path);
        let is_product = matches!(trace, Trace::File(..))
            && self.children.products.get(path) == Some(&Some(trace))
            && !self.known.contains_key(path);
        self.records
            .extend(is_product.then(|| Record::Childs(path.into(), ChildsDeed::Leaves(Trace::Nothing))));
        is_product
    }

    /// The records of how a child's family has left the names that no other is still at work on.
    pub fn note_end_of(&mut self, child: u32) -> Vec<Record> {
        let is_finished = |_: &PathBuf, all: &mut BTreeSet<(u32, bool)>| {
            all.retain(|it| it.0 != child);
            all.is_empty()
        };
        for (path, _) in self.children.unfinished.extract_if(.., is_finished) {
            let trace = trace_of(&path);
            self.children.products.entry(path.clone()).and_modify(|it| *it = Some(trace));
            self.records.push(Record::Childs(path.into(), ChildsDeed::Leaves(trace)));
        }
        self.flush_readings()
    }
}
