//! What runs did, so that a pass can be told from a run in which nothing happened.

use std::hash::BuildHasher;
use std::ops::Add;
use std::time::Duration;

macro_rules! tally {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Counts of what happened.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Tally {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Add for Tally {
            type Output = Self;
            fn add(self, other: Self) -> Self {
                Self { $($name: self.$name.wrapping_add(other.$name),)* }
            }
        }
    };
}

tally! {
    /// Jobs whose program ran to its end.
    finished,
    /// Waits that a signal's handler has adjourned.
    adjournments,
    /// Jobs that outlive their workers.
    outliving,
    /// Jobs that stopped, for a reason that the memory model allows.
    stopped,
    /// Jobs that waited for ever, having lost most of their voters.
    blocked,
    /// Unlocks that returned.
    sections,
    /// Releases that owed a write-back.
    loose_releases,
    /// Debts that tokens carried.
    debts_carried,
    /// Bound pages that were needed without their locks.
    breaches,
    /// First uses of bytes on sealed pages.
    bookings,
    /// Tries that failed.
    tries_failed,
    /// Condition waits that returned.
    waits,
    /// Barriers that completed.
    barriers,
    /// Barriers that were passed on a seat.
    meetings,
    /// Barriers that were passed on a mesh.
    mesh_meetings,
    /// Pages that passed from one owner to another.
    pages_moved,
    /// Pages that large sections were stored to.
    pages_stored,
    /// Pages that were lent.
    pages_lent,
    /// Pages of zeroes that were freed for lack of memory.
    zeroes_freed,
    /// Pages that were sent home for lack of it.
    pages_spilled,
    /// Bytes loaded for which just one value was right.
    bytes_checked,
    /// Owned pages that went back to their homes.
    recalls,
    /// Stores over bytes that another worker held back.
    overwrites,
    /// Discards that returned.
    discards,
    /// Freed blocks that could not be used again, for a lost page.
    reuses_refused,
    /// Entries for blocks that nodes forgot, to stay within `--cache`.
    blocks_forgotten,
    /// The same for locks.
    locks_forgotten,
    /// Kills, crashes, pauses and partitions.
    faults,
    /// Epochs after the first.
    views,
    /// Unlocks in doubt that turned out not to be saved.
    releases_lost,
    /// Jobs that began from the disks of an earlier one.
    resumes,
    /// Jobs that would not, for want of good disks.
    refusals,
    /// Disks that were found damaged, and restored.
    damaged_disks,
    /// Checkpoints that were committed, and whose pages were checked.
    checkpoints,
    /// Incarnations that began from one.
    restarts,
    /// Workers that were brought back in a section.
    revived_holding,
    /// Workers that were brought back in a blocked call.
    revived_waiting,
    /// Packets sent.
    packets,
    /// A hash of every packet and its time: equal for equal runs.
    fingerprint,
}

impl Tally {
    pub(crate) fn count_packet(&mut self, time: Duration, bytes: &[u8]) {
        self.packets += 1;
        self.fingerprint = rustc_hash::FxBuildHasher.hash_one((self.fingerprint, time, bytes));
    }
}
