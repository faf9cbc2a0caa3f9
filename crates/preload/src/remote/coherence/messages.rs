//! What the manager of the tokens and their holders say to each other.

use serde::{Deserialize, Serialize};
use std::ffi::CString;

/// One kernel's cache of one file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cache {
    pub machine: u64,
    pub device: u64,
}

/// A token, as one worker has it. Only an inode's number is the same on all machines, so the files of different file systems may
/// have one token. That costs time, and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub inode: u64,
    pub cache: Cache,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    #[default]
    None,
    Read,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Want {
    Read,
    Write,
    /// The right to write, in order to take a name from the file.
    Remove,
    /// No right any more: the worker has closed the file.
    Close,
    /// No new right, but word of whether a holder objects to this.
    Lock(Claim),
}

/// A lock on a file, or on any part of it, where each machine [keeps its own](super::claims).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub is_flock: bool,
    pub is_exclusive: bool,
    pub is_childs: bool,
}

impl Want {
    pub fn right(self) -> Right {
        match self {
            Self::Read => Right::Read,
            Self::Write | Self::Remove => Right::Write,
            Self::Close | Self::Lock(_) => Right::None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// Whether the file may have been written through another cache since this one was last renewed. The next request waits until
    /// the worker [says](Message::Done) that it has seen to that.
    pub is_stale: bool,
    /// Whether any grant of this token has been stale.
    pub is_shared: bool,
    /// Whether the file that is to be removed is open on another machine.
    pub must_keep: bool,
    /// The last [`Message::Length`], if the cache is stale.
    pub length: Option<u64>,
    /// Whether the token [would not do](super::paths).
    pub is_in_vain: bool,
    /// Whether a holder has objected to a lock.
    pub is_contested: bool,
}

/// What a holder is to give up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Recall {
    Writing,
    All,
    /// All, and it is to say when it has closed the file.
    ForRemoval,
    /// Only the descriptor by which it has kept a removed file.
    Kept,
    /// Nothing, but it is to object if this conflicts with a lock of its own or its children's.
    Lock(Claim),
}

/// A file that is about to be used, on a file system where tokens [may not do](super::paths).
#[derive(Serialize, Deserialize)]
pub struct Naming {
    pub path: CString,
    pub writes: bool,
    pub is_cached_on_disk: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    /// It comes before a request.
    Naming(Naming),
    /// This path may come to mean another file.
    Unnamed(CString),
    /// A name in this folder has changed.
    Changed(CString),
    Want(Want),
    Grant(Grant),
    Recall(Recall),
    Objection,
    /// From a process to itself, which needs a thread to [hear of its children's locks](super::lockers).
    Listen,
    /// How long a writer has left the file, where other caches [may never learn that](super::lengths).
    Length(u64),
    /// The answer to a recall, or to a grant that has found the cache stale.
    Done {
        is_open: bool,
    },
}
