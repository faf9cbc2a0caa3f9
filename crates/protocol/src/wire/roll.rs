//! The messages of an epoch's roll call.

use crate::NodeId;
use lockclock_memory::{Page, Stamp};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How each node learns that it has all that the others carry over from earlier epochs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Roll {
    /// The sender has said all of that to the receiver.
    Reported,
    /// To the registry's primary: the sender is in this epoch.
    Present {
        /// How many of the registry's facts it has.
        facts: u32,
        /// The members to which it has sent [`Self::Reported`].
        addressees: Vec<NodeId>,
        /// When pages were last discarded, for a node that has joined since.
        tombstones: Vec<(Range<Page>, Stamp)>,
    },
    /// From there: these members are.
    Called {
        /// Which.
        attendance: Attendance,
        /// How many of them have sent the receiver [`Self::Reported`].
        reports: u32,
        /// The latest of their tombstones.
        tombstones: Vec<(Range<Page>, Stamp)>,
    },
}

/// The members that a roll call waits for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Attendance {
    /// Those that are not suspended.
    Unsuspended,
    /// All.
    Full,
}
