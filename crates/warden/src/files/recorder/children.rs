//! The records of what a [watched](crate::watcher) child does. Nothing is copied for it, since nothing of that is put back.

use super::Recorder;
use crate::files::children::trace_of;
use crate::files::{resolve, sight};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{ChildsDeed, Place, Record, Trace};
use lockclock_sys::warden::{Change, Name, is_installed, is_systems};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// What this machine's children have changed in one interval.
#[derive(Default)]
pub(super) struct Work {
    /// The names that running children may still be changing, each with their process ids and what the log has of them.
    unfinished: BTreeMap<PathBuf, BTreeSet<(u32, bool)>>,
    /// Those that they have replaced, each as they have left it, once they have.
    products: BTreeMap<PathBuf, Option<Trace>>,
    /// The names whose bytes going back would set aside.
    at_stake: BTreeSet<PathBuf>,
    /// Those that are unfinished, and that two children have been at work on since they last were not.
    crowded: BTreeSet<PathBuf>,
    /// The files that running children have opened for writing, each with their process ids.
    drafters: BTreeMap<PathBuf, BTreeSet<u32>>,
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

    /// For what a child is about to rename, if that is a directory or a symbolic link. Tells whether it is. A file counts as read.
    pub fn note_childs_move(&mut self, path: &Path) -> bool {
        let text = std::fs::read_link(path).ok();
        if text.is_none() && !path.is_dir() {
            return false;
        } else if !self.has_given_up && !self.children.products.contains_key(path) && self.count_reading() {
            let disks = self.place_of(path.parent().unwrap_or(path)).disks;
            let (place, seen) = (Place { disks, path: path.into() }, self.seen_now());
            self.send_soon(match text {
                Some(text) => Record::Link(place, text.into(), seen),
                None => Record::ChildMoves(place),
            });
            self.expose();
        }
        true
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
            self.drafts.forget(&path);
            let replaces = deed.replaces();
            let is_logged =
                |all: &BTreeSet<_>| all.contains(&(child, true)) || all.contains(&(child, replaces));
            if self.children.unfinished.get(&path).is_some_and(is_logged) || !self.count_reading() {
                continue;
            }
            let writers = self.children.unfinished.entry(path.clone()).or_default();
            writers.insert((child, replaces));
            self.children.crowded.extend(writers.iter().any(|it| it.0 != child).then(|| path.clone()));
            self.children.products.extend(replaces.then(|| (path.clone(), None)));
            if matches!(deed, ChildsDeed::Makes(_))
                || replaces && path.ancestors().any(|it| self.known.contains_key(it))
            {
                self.children.at_stake.insert(path.clone());
            }
            // It must follow the record of any reading that came before.
            self.unsent.push(Record::Childs(path.into(), deed));
            self.send_unsent();
        }
        self.take_records()
    }

    /// For a file that a `child`'s family is about to open for writing. Its records go with that call's others.
    pub fn note_childs_writing(&mut self, child: u32, path: &Path) {
        let drafters = self.children.drafters.entry(path.into()).or_default();
        if drafters.insert(child) && drafters.len() == 1 && !self.is_full() {
            self.records.push(Record::Drafting(path.into(), trace_of(path), SystemTime::now()));
        }
    }

    /// Whether going back would set aside what is written under this name, so that a child's writes must be told from others'.
    pub fn is_at_stake(&self, path: &Path) -> bool {
        self.children.at_stake.contains(path)
    }

    /// Whether it is, and has changed since this machine's children last closed it.
    pub fn has_changed_since_closing(&self, path: &Path) -> bool {
        let left = self.children.products.get(path).copied().flatten().filter(|_| self.is_at_stake(path));
        left.is_some_and(|it| it != trace_of(path))
    }

    /// Whether a change that one child's family has not made may be another's of this machine.
    pub fn is_crowded(&self, path: &Path) -> bool {
        self.children.crowded.contains(path)
    }

    /// For a name that a `child`'s family has left so, and will not change without another record.
    pub fn note_closing(&mut self, child: u32, path: &Path, trace: Trace) {
        let Some(writers) = self.children.unfinished.get_mut(path) else { return };
        writers.retain(|it| it.0 != child);
        if writers.is_empty() {
            self.children.unfinished.remove(path);
            let trace = if self.children.crowded.remove(path) { trace_of(path) } else { trace };
            self.children.products.entry(path.into()).and_modify(|it| *it = Some(trace));
            self.send_soon(Record::Childs(path.into(), ChildsDeed::Leaves(trace)));
        }
    }

    /// For a descriptor with which a child begins. A file that is its output counts as if it had made that, but for a log.
    pub fn note_childs_descriptor(&mut self, child: u32, number: RawFd) -> Vec<Record> {
        let may_write = |flags| flags & libc::O_ACCMODE != libc::O_RDONLY && flags & libc::O_CLOEXEC == 0;
        if let Ok(path) = std::fs::read_link(format!("/proc/{child}/fd/{number}"))
            && (self.known.contains_key(&path) || self.is_at_stake(&path))
            && let Some(flags) = sight::flags_of(child, number).filter(|&it| may_write(it))
        {
            self.note_exposure(&path);
            let deed = match self.known.contains_key(&path) {
                true if number <= libc::STDERR_FILENO && flags & libc::O_APPEND == 0 => ChildsDeed::Replaces,
                true => return Vec::new(),
                false => ChildsDeed::Alters,
            };
            return self.prepare_childs_changes(child, child, [].iter(), vec![(deed, path)]);
        }
        Vec::new()
    }

    /// Asks for a checkpoint if the job has read or written what a child may change, since going back would find that changed.
    fn note_exposure(&mut self, path: &Path) {
        let is_input = self.read.contains_key(path) && !self.children.products.contains_key(path);
        // A directory comes just before what is in it.
        let next = self.known.range::<Path, _>((Bound::Included(path), Bound::Unbounded)).next();
        let is_written = next.is_some_and(|(it, _)| {
            it == path || it.starts_with(path) && !self.children.products.contains_key(path)
        });
        if is_input || is_written {
            self.expose();
        }
    }

    fn expose(&mut self) {
        if !std::mem::replace(&mut self.children.is_exposed, true) {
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
        let is_its = |all: &BTreeSet<(u32, bool)>| all.iter().any(|it| it.0 == child);
        let own =
            Vec::from_iter(self.children.unfinished.iter().filter(|it| is_its(it.1)).map(|it| it.0.clone()));
        own.iter().for_each(|path| self.note_closing(child, path, trace_of(path)));
        let drafted = self.children.drafters.extract_if(.., |_, all| all.remove(&child) && all.is_empty());
        self.records.extend(drafted.map(|(path, _)| Record::Drafted(path.into())));
        if let Some(path) = self.drafts.passed_over_by(child) {
            self.refuse_draft(&path);
        }
        self.flush_readings()
    }
}
