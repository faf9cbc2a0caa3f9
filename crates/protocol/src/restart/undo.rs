//! The undo log: what lay in the job's files before each change since the last checkpoint.
//!
//! It holds states and not operations, so going back can be interrupted and begun again, and a change that was recorded
//! need never have been made. Of the records since the files were last as at the checkpoint, the earliest is the one that counts.

use super::CheckpointId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, BTreeSet};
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

/// Names, each with the length of its file, or 0 if it is something else.
pub type Lengths = BTreeMap<Place, u64>;

/// What a file or directory has besides its contents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traits {
    /// As in `stat`.
    pub mode: u32,
    /// As in `stat`.
    pub inode: u64,
    /// Its user and its group.
    pub owner: (u32, u32),
    /// When it was last modified, in seconds and nanoseconds.
    pub modified: (i64, i64),
    /// Its extended attributes, ACLs among them, by name.
    pub attributes: BTreeMap<OsString, ByteBuf>,
}

/// What lay under a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Was {
    /// The name was free.
    Nothing,
    /// A directory.
    Directory(Traits),
    /// A symbolic link to this.
    Link(OsString),
    /// A file of this length.
    File(u64, Traits),
}

/// One entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// What lay under a name.
    Name(Place, Was),
    /// What lay in a file, from this offset on.
    Bytes(Place, u64, ByteBuf),
    /// The job may make this file as long as it likes. Otherwise it adds no more than is [`Self::Appended`].
    Grown(Place),
    /// One machine's account of what it appends to a file, by which another program's bytes are told from the job's.
    Appended {
        /// Which file.
        place: Place,
        /// So many of the bytes that the machine had claimed have not been appended, and will not be.
        unused: u64,
        /// How long the file is now.
        length: u64,
        /// So many more may be appended.
        claimed: u64,
    },
    /// What has this inode is about to get that other name.
    Moved(Place, u64, OsString),
    /// The program has started a child that may be run again, and that may write to its files unseen.
    Spawned,
    /// The offset of a descriptor that the job's command was given, by its number.
    Offset(i32, u64),
    /// Before the first checkpoint: a hash of the program, or of a library that it began with.
    Code(Place, [u8; 32]),
    /// Something that cannot be put back. The text follows "the program".
    Irreversible(String),
    /// Every file is as it was at the checkpoint again, so what came before is not to be undone a second time.
    PutBack,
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

impl Record {
    /// The name that it says is changed.
    pub fn place(&self) -> Option<&Place> {
        match self {
            Self::Name(place, _)
            | Self::Bytes(place, ..)
            | Self::Grown(place)
            | Self::Appended { place, .. }
            | Self::Moved(place, ..) => Some(place),
            Self::Spawned | Self::Offset(..) | Self::Code(..) | Self::Irreversible(_) | Self::PutBack => None,
        }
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

    /// Those of the changes that have not been undone, the earliest first.
    pub fn outstanding(&self) -> impl DoubleEndedIterator<Item = &Record> {
        let mark = self.0.iter().rposition(|(_, record)| matches!(record, Record::PutBack));
        self.0[mark.map_or(0, |it| it + 1)..].iter().map(|(_, record)| record)
    }

    /// What the program has done that cannot be undone.
    pub fn irreversible(&self) -> Option<&str> {
        self.records()
            .find_map(|record| if let Record::Irreversible(what) = record { Some(&**what) } else { None })
    }

    /// What lay at the checkpoint under each name that has yet to be put back.
    pub fn earliest(&self) -> BTreeMap<&Place, &Was> {
        let names = self.outstanding().rev().filter_map(|record| match record {
            Record::Name(place, was) => Some((place, was)),
            _ => None,
        });
        names.collect()
    }

    /// Those names.
    pub fn places(&self) -> BTreeSet<Place> {
        self.earliest().into_keys().cloned().collect()
    }
}
