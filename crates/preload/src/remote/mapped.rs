//! The job's list of the windows in which files are mapped. A call on a file must keep it and those that follow it in agreement.

use super::identity::Identity;
use super::opened::Opened;
use crate::base::commons::{List, Place, Record};
use crate::base::stop;
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// More than Linux lets one process have mappings. One more gives `ENOMEM`.
pub const MAX_WINDOWS: usize = 1 << 16;

/// A range of addresses at which the job sees a file.
#[derive(Clone, Copy)]
pub struct Mapped {
    /// Its place in the list, which it keeps. So a glance finds it whatever becomes of the others meanwhile.
    pub slot: usize,
    pub file: Identity,
    pub start: usize,
    /// 0 for a free slot.
    pub end: usize,
    pub offset: u64,
    /// Whether it must be told of changes to its file. The kernel of one machine needs no telling.
    pub is_followed: bool,
    pub is_writable: bool,
    /// POSIX leaves open what such a one shows, so it is never a reason to stop.
    pub is_private: bool,
    /// Whether the program has placed it within another mapping.
    pub is_placed: bool,
    /// Whether later mappings of its file may lie in it too.
    pub is_joinable: bool,
    /// The worker that is changing what is mapped there.
    pub claimant: Option<WorkerId>,
}

impl Mapped {
    pub fn new(slot: usize, file: Identity, Range { start, end }: Range<usize>, offset: u64) -> Self {
        let [is_followed, is_writable, is_private, is_placed, is_joinable] = [false; _];
        Self {
            slot,
            file,
            start,
            end,
            offset,
            is_followed,
            is_writable,
            is_private,
            is_placed,
            is_joinable,
            claimant: None,
        }
    }

    pub fn range(&self) -> Range<usize> {
        self.start..self.end
    }

    /// Whether stores to it are to reach its file.
    pub fn is_copy(&self) -> bool {
        self.is_writable && !self.is_private
    }

    pub fn owns(&self, address: usize) -> bool {
        !self.is_placed && self.range().contains(&address)
    }
}

pub struct Slots {
    all: List<Mapped, MAX_WINDOWS>,
    version: u64,
    has_had_copy: bool,
    /// Whether the program has sent, received or linked descriptors, by which another may have a file that has no name.
    pub has_passed_files: bool,
}

impl Slots {
    /// It grows whenever an entry, or what is mapped in its window, has changed.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn iter(&self) -> impl Iterator<Item = &Mapped> {
        self.all.iter().filter(|it| it.end != 0)
    }

    pub fn followed(&self) -> impl Iterator<Item = &Mapped> {
        self.iter().filter(|it| it.is_followed)
    }

    pub fn free_slot(&self) -> Option<usize> {
        self.all.iter().position(|it| it.end == 0).or((!self.all.is_full()).then_some(self.all.len()))
    }

    pub fn put(&mut self, mapped: Mapped) {
        self.has_had_copy |= mapped.is_copy();
        self.version += 1;
        match self.all.get_mut(mapped.slot) {
            Some(slot) => *slot = mapped,
            None => self.all.push(mapped),
        }
    }

    pub fn remove(&mut self, slot: usize) {
        self.version += 1;
        self.all[slot].end = 0;
        self.all.truncate(self.iter().last().map_or(0, |last| last.slot + 1));
    }
}

/// Bytes of a regular file, among which are some that have just been written.
#[derive(Serialize, Deserialize)]
pub struct Written {
    pub inode: u64,
    pub offsets: Range<u64>,
}

// SAFETY: zeroes are an empty list.
pub static MAPPED: Record<Slots> = unsafe { Record::at(Place::MappedFiles) };

/// Runs `work` where no mapping can be listed meanwhile. Afterwards a glance shows all that had been.
pub fn with_list_locked<R>(work: impl FnOnce() -> R) -> R {
    MAPPED.with(|_| work())
}

/// Whether any window is followed.
pub fn are_any() -> bool {
    MAPPED.glance_at(|list| list.followed().next().is_some())
}

pub fn are_any_copies() -> bool {
    MAPPED.glance_at(|list| list.followed().any(Mapped::is_copy))
}

pub fn note_passed_files() {
    if !MAPPED.glance_at(|list| list.has_passed_files) {
        MAPPED.announce(|list| (list.has_passed_files, list.version) = (true, list.version + 1));
    }
}

pub fn have_been_copies() -> bool {
    MAPPED.glance_at(|list| list.has_had_copy)
}

pub fn seems_mapped(inode: u64) -> bool {
    MAPPED.glance_at(|list| list.followed().any(|mapped| mapped.file.inode == inode))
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
        let is_its = |mapped: &Mapped| !mapped.is_private && mapped.file == opened.trail.identity;
        MAPPED.glance_at(|list| {
            list.followed().any(|mapped| is_its(mapped) && (may_write || mapped.is_writable))
        })
    };
    let opened = foreign(descriptor);
    if opened.as_ref().is_some_and(is_at_odds) {
        stop(format_args!(
            "used {what} of a file that is also mapped. That works only in the thread that has it open"
        ));
    }
    opened.is_some()
}
