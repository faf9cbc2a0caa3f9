//! The undo log's account of which files the job has written, and when. What it wrote is in the [tally](super::tally).
//!
//! A *burst* is a run of one thread's calls on one file, between which nothing else has changed that file. Its beginning is in
//! the log before its first call is made. Its end follows within a few hundredths of a second, unless the machine is lost.

use super::{Birth, Lock, Peer, Place};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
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
    /// Whether it may change the file's bytes or length, and not only its mode or times.
    pub writes: bool,
    /// Whether its calls' entries reach the disk before they do.
    pub is_synced: bool,
    /// The exclusive locks that its process had on any files, but for those that an earlier burst has named.
    pub guards: Vec<Lock>,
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

/// The end of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BurstEnd {
    /// As in [`Burst::id`].
    pub id: u64,
    /// As in [`Burst::place`].
    pub place: Place,
    /// The file after its last call.
    pub left: Stamp,
    /// The most bytes that its calls can have given the file. Another burst may have found those, before a cut.
    pub longest: u64,
}

/// A file that has one machine's entries for one file system.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TallyFile {
    /// Its name.
    pub path: OsString,
    /// The disks of that machine, which stand for its clock.
    pub disks: u64,
    /// With `--data`, if the file system is the machine's own: stands for the kernel and the mount, whose cache a power cut loses.
    pub cache: Option<[u64; 2]>,
}
