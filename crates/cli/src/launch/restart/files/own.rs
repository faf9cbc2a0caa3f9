//! What the job itself, or a child of it, may have changed since the checkpoint.

use super::aside::{CLOCK_MARGIN, ChildTimes};
use lockclock_protocol::restart::{Record, Seen, UndoLog, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

pub struct Own<'a> {
    names: BTreeSet<&'a Path>,
    inodes: BTreeSet<u64>,
    pub children: ChildTimes,
    /// When the last child of each parent was seen to have ended, if it was.
    ends: BTreeMap<(u64, u32), Option<SystemTime>>,
}

impl<'a> Own<'a> {
    pub fn of(log: &'a UndoLog) -> Self {
        let (mut names, mut inodes, mut ends) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for record in log.records() {
            match record {
                Record::Name(place, was) => {
                    names.insert(place.path());
                    inodes.extend(if let Was::File(_, traits) = was { Some(traits.inode) } else { None });
                }
                Record::Spawned(parent, _) => _ = ends.insert(*parent, None),
                Record::Reaped(parent, time) => {
                    _ = ends.entry(*parent).and_modify(|end| *end = end.or(Some(*time)))
                }
                _ => {}
            }
        }
        Self { names, inodes, children: ChildTimes::of(log.records()), ends }
    }

    pub fn has_logged(&self, path: &Path) -> bool {
        self.names.contains(path)
    }

    /// Whether it may have put there what now has this name, or have taken away what was `seen` there.
    pub fn has_name(&self, path: &Path, seen: Seen) -> bool {
        match fs::symlink_metadata(path) {
            _ if self.has_logged(path) => true,
            Ok(status) => self.children.may_have_made(&status),
            Err(_) => self.has_had_child_since(seen) || path.ancestors().any(|it| self.has_logged(it)),
        }
    }

    fn has_had_child_since(&self, seen: Seen) -> bool {
        self.ends.iter().any(|(&(disks, _), end)| {
            let margin = if disks == seen.disks { Duration::ZERO } else { CLOCK_MARGIN };
            end.is_none_or(|end| end + margin >= seen.time)
        })
    }

    pub fn has_file(&self, status: &Metadata) -> bool {
        // The job may have changed it by another name. A file with one name has only been given that inode again.
        status.nlink() > 1 && self.inodes.contains(&status.ino())
            || status.modified().is_ok_and(|time| self.children.has(time))
            || self.children.may_have_made(status)
    }
}
