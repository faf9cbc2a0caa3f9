//! What the job itself, or a child of it, has changed since the checkpoint.

use super::children::Children;
use lockclock_protocol::restart::{Place, Record, UndoLog, Was};
use std::collections::BTreeSet;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub struct Own<'a> {
    names: BTreeSet<&'a Path>,
    /// Those that it has removed or renamed, and those that have yet to be put back.
    vacated: BTreeSet<&'a Path>,
    outstanding: BTreeSet<&'a Path>,
    inodes: BTreeSet<u64>,
    pub children: Children<'a>,
}

impl<'a> Own<'a> {
    pub fn of(log: &'a UndoLog) -> Self {
        let (mut names, mut vacated, mut inodes) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for record in log.records() {
            if let Record::Name(place, was) = record {
                names.insert(place.path());
                inodes.extend(if let Was::File(_, traits) = was { Some(traits.inode) } else { None });
            } else if let Record::Vacated { place, .. } = record {
                vacated.insert(place.path());
            }
        }
        let outstanding = log.earliest().into_keys().map(Place::path).collect();
        Self { names, vacated, outstanding, inodes, children: Children::of(log.records()) }
    }

    pub fn has_logged(&self, path: &Path) -> bool {
        self.names.contains(path)
    }

    pub fn has_vacated(&self, path: &Path) -> bool {
        self.vacated.contains(path)
    }

    /// Whether it has changed this name since it last went back.
    pub fn will_put_back(&self, path: &Path) -> bool {
        self.outstanding.contains(path)
    }

    /// Whether it may have put there what now has this name, or have taken away what the job had found there.
    pub fn has_name(&self, path: &Path) -> bool {
        self.has_logged(path) || self.has_taken_folder_of(path) || self.children.will_remake(path)
    }

    /// Whether a name is gone, and the job has changed a directory above it.
    pub fn has_taken_folder_of(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.has_logged(it)) && path.symlink_metadata().is_err()
    }

    /// Whether the job may have changed a file by another name. One with a single name has only been given that inode again.
    pub fn has_linked(&self, status: &Metadata) -> bool {
        status.nlink() > 1 && self.inodes.contains(&status.ino())
    }
}
