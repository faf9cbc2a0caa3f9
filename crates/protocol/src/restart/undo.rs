//! The undo log: what lay in the job's files before each change since the last checkpoint.
//!
//! It holds states and not operations, so going back can be interrupted and begun again, and a change that was recorded
//! need never have been made. Of the records since a checkpoint, the earliest is the one that counts.

use super::CheckpointId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;

/// Where a file is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// Whose disks it is on, unless it is on a shared file system.
    pub disks: Option<u64>,
    /// Its name.
    pub path: OsString,
}

/// What lay under a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are as in `stat`")]
pub enum Was {
    Nothing,
    Directory { mode: u32 },
    Link(OsString),
    File { length: u64, mode: u32, inode: u64 },
}

/// One entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// What lay under a name.
    Name(Place, Was),
    /// What lay in a file, from this offset on.
    Bytes(Place, u64, ByteBuf),
    /// The offset of a descriptor that the job's command was given, by its number.
    Offset(i32, u64),
    /// Something that cannot be put back. The text follows "the program".
    Irreversible(String),
}

/// The records since the last whole checkpoint, each with the attempt at a checkpoint that it follows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UndoLog(Vec<(CheckpointId, Record)>);

impl Place {
    /// Its name.
    pub fn path(&self) -> &Path {
        self.path.as_ref()
    }
}

impl UndoLog {
    /// Adds the records of changes that follow an attempt at a checkpoint.
    pub fn add(&mut self, interval: CheckpointId, records: Vec<Record>) {
        self.0.extend(records.into_iter().map(|record| (interval, record)));
    }

    pub(super) fn forget_before(&mut self, checkpoint: CheckpointId) {
        planted::bug!(CommitForgetsLaterChanges => return self.0.clear());
        self.0.retain(|(interval, _)| *interval >= checkpoint);
    }

    /// All of them, the earliest first.
    pub fn records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.0.iter().map(|(_, record)| record)
    }

    /// What the program has done that cannot be undone.
    pub fn irreversible(&self) -> Option<&str> {
        self.records()
            .find_map(|record| if let Record::Irreversible(what) = record { Some(&**what) } else { None })
    }

    /// What lay under each name at the checkpoint.
    pub fn earliest(&self) -> BTreeMap<&Place, &Was> {
        let names = self.records().rev().filter_map(|record| match record {
            Record::Name(place, was) => Some((place, was)),
            _ => None,
        });
        names.collect()
    }

    /// The names that have been changed.
    pub fn places(&self) -> Vec<Place> {
        self.earliest().into_keys().cloned().collect()
    }
}
