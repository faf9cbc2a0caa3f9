//! The undo log's account of when and where the job has written, by which another program's writes are told from its own.
//!
//! A *burst* is a run of one thread's calls on one file, between which nothing else has changed that file. Its beginning is in
//! the log before its first call is made. Its end follows within a few hundredths of a second, unless the machine is lost.

use super::{Birth, Lock, Peer, Place};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::SystemTime;

/// What `stat` has said of a file at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    /// Which file.
    pub birth: Birth,
    /// In bytes.
    pub length: u64,
    /// When its contents last changed.
    pub modified: SystemTime,
    /// When anything of it did.
    pub changed: SystemTime,
}

/// The beginning of a burst.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Burst {
    /// Tells it from all others.
    pub id: u64,
    /// The file's name then.
    pub place: Place,
    /// The file before its first call.
    pub found: Stamp,
    /// It writes nothing outside these.
    pub bytes: Range<u64>,
    /// The exclusive locks that its process had on any files, but for those that an earlier burst has named.
    pub guards: Vec<Lock>,
    /// If it is a single write that another program's may follow at once: an append, or one under such a lock, which passes on as
    /// soon as the worker dies.
    pub exact: Option<ExactWrite>,
}

impl Burst {
    /// The id of a warden's burst that has so many before it.
    pub fn id_of(warden: Peer, earlier: u64) -> u64 {
        warden.boot.wrapping_add(earlier)
    }

    /// Whether it is this warden's. Boots are random, and so lie much further apart than any warden can count.
    pub fn is_of(&self, warden: Peer) -> bool {
        self.id.wrapping_sub(warden.boot) < 1 << 36
    }
}

/// What one write changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExactWrite {
    /// Where it goes, if no other comes first.
    pub bytes: Range<u64>,
    /// For each page of the file that it touches, the checksums of its part before and after.
    pub pages: Vec<[u32; 2]>,
}

/// The end of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BurstEnd {
    /// As in [`Burst::id`].
    pub id: u64,
    /// As in [`Burst::place`].
    pub place: Place,
    /// The file after its last call.
    pub left: Stamp,
    /// What it may have written.
    pub bytes: Vec<Range<u64>>,
}
