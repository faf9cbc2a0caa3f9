//! The files that a child was writing when it was cut short, and that going back has left in place, as it does an older one.
//!
//! Why it is safe. Such a *draft* may be half written, though its time says that it is new. So nobody may use it until it has been
//! written to again: the job stops before anyone reads or renames it, and when a child ends that has only looked at it.

use super::children::trace_of;
use super::own::Own;
use super::products::COARSEST_TICK;
use super::versions;
use lockclock_protocol::restart::{Record, Trace, UndoLog};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// One machine's.
#[derive(Default)]
pub struct Drafts {
    /// Each as it has been left, with the record that tells of it.
    all: BTreeMap<PathBuf, (Trace, Record)>,
    /// The running children that have looked at one.
    looks: BTreeSet<(u32, PathBuf)>,
}

impl Drafts {
    /// To be called once the files have been put back.
    pub fn of(log: &UndoLog) -> Self {
        let (own, mut all) = (Own::of(log), BTreeMap::new());
        for record in log.records() {
            match record {
                Record::Drafting(path, before, time) => {
                    all.entry(Path::new(path)).or_insert((record, before, time));
                }
                Record::Drafted(path) => _ = all.remove(Path::new(path)),
                _ => {}
            }
        }
        let left = all.into_iter().filter_map(|(path, (record, before, time))| {
            let (status, now) = (path.symlink_metadata().ok()?, trace_of(path));
            // An older one is this machine's own namesake.
            let is_changed = now != *before && versions::stamp_of(&status).1 + COARSEST_TICK >= *time;
            (status.is_file() && is_changed && !own.has_logged(path))
                .then(|| (path.into(), (now, record.clone())))
        });
        Self { all: left.collect(), looks: BTreeSet::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether this is one, and no machine has written to it since.
    pub fn has(&self, path: &Path) -> bool {
        self.all.get(path).is_some_and(|it| it.0 == trace_of(path))
    }

    /// A child is about to change what has this name.
    pub fn forget(&mut self, path: &Path) {
        self.all.remove(path);
    }

    pub fn note_look(&mut self, child: u32, path: PathBuf) {
        self.looks.extend(self.all.contains_key(&path).then_some((child, path)));
    }

    /// For a child that has ended: one that it has taken for finished work.
    pub fn passed_over_by(&mut self, child: u32) -> Option<PathBuf> {
        let looks = Vec::from_iter(self.looks.extract_if(.., |it| it.0 == child));
        looks.into_iter().map(|it| it.1).find(|it| self.has(it))
    }

    /// The records by which those that remain outlast a checkpoint.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.all.iter().filter(|it| self.has(it.0)).map(|(_, it)| it.1.clone())
    }
}

/// Why the job stops at the use of one.
pub fn refusal(path: &Path) -> String {
    format!(
        "{} may be half written, since going back has cut short the child that wrote it, and no child has written it again; remove it, \
         or put its old version back",
        path.display()
    )
}
