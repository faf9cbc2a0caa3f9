//! The job's list of shared mappings of files. A call on such a file must keep it and its mappings in agreement.

use super::identity::Identity;
use super::opened::Opened;
use crate::base::commons::{List, Place, Record};
use crate::base::stop;
use libc::c_int;
use lockclock::runtime;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// More than Linux lets one process have.
const MAX_MAPPINGS: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq)]
pub struct Mapped {
    pub file: Identity,
    pub start: usize,
    pub is_writable: bool,
    /// POSIX leaves open what such a one shows, so it is never a reason to stop.
    pub is_private: bool,
    /// Whether the program has placed it within another mapping.
    pub is_placed: bool,
    /// Whether its block has room for more of the file than it was made for.
    pub has_margins: bool,
    /// Whether it is writable and its contents have been published, so that later mappings can share its memory.
    pub is_joinable: bool,
}

/// Bytes of a regular file, among which are some that have just been written.
#[derive(Serialize, Deserialize)]
pub struct Written {
    pub inode: u64,
    pub offsets: Range<u64>,
}

// SAFETY: zeroes are an empty list.
pub static MAPPED: Record<List<Mapped, MAX_MAPPINGS>> = unsafe { Record::at(Place::MappedFiles) };

/// Runs `work` where no mapping can be listed meanwhile. Afterwards a glance shows all that had been.
pub fn with_list_locked<R>(work: impl FnOnce() -> R) -> R {
    MAPPED.with(|_| work())
}

/// Whether the program has a shared mapping of any file.
pub fn are_any() -> bool {
    !MAPPED.glance_at(List::is_empty)
}

pub fn seems_mapped(inode: u64) -> bool {
    MAPPED.glance_at(|list| list.iter().any(|mapped| mapped.file.inode == inode))
}

/// The file of another thread's descriptor, if it has shared mappings.
pub fn foreign(descriptor: c_int) -> Option<Opened> {
    if runtime::in_handler() || !are_any() {
        return None;
    }
    Opened::of(descriptor).filter(|opened| seems_mapped(opened.trail.identity.inode))
}

/// Stops the job if a mapping and another thread's descriptor could disagree, once a deputy has used that for `what`.
/// A deputy cannot look at the mapping. True if the file has mappings that are no reason to stop.
pub fn refuse_deputy(descriptor: c_int, may_write: bool, what: &str) -> bool {
    let is_at_odds = |opened: &Opened| {
        let is_its = |mapped: &Mapped| !mapped.is_private && mapped.file.inode == opened.trail.identity.inode;
        MAPPED.glance_at(|list| list.iter().any(|mapped| is_its(mapped) && (may_write || mapped.is_writable)))
    };
    let opened = foreign(descriptor);
    if opened.as_ref().is_some_and(is_at_odds) {
        stop(format_args!(
            "used {what} of a file that is also mapped. That works only in the thread that has it open"
        ));
    }
    opened.is_some()
}
