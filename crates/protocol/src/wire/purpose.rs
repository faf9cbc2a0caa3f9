//! What traffic is for, in the words that users see.

use super::{Message, ToCopy, ToLockHome, ToLockUser, ToPageHome, ToPageUser};

/// What a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantNames)]
#[strum(serialize_all = "lowercase")]
pub enum Purpose {
    /// Asking for tokens, and handing them over with their bytes.
    Grants,
    /// Releases on their way to their lock's home.
    Releases,
    /// Changes on their way to backups.
    Replication,
    /// Pages, and bytes that a lazy grant left out.
    Fetches,
    /// Unlocked writes, write-backs and notices.
    Publications,
    /// Condition variables.
    Conditions,
    /// Barriers, and the rest of the registry.
    Barriers,
    /// What threads do with files that other threads have opened, and the signals that they send.
    Files,
    /// New epochs, and the filling of new copies.
    Repair,
}

impl Message {
    /// What this is for.
    pub fn purpose(&self) -> Purpose {
        match self {
            Self::LockHome(_, ToLockHome::Submit(_) | ToLockHome::Deposit { .. } | ToLockHome::Await(_))
            | Self::Witness { .. }
            | Self::LockUser(_, ToLockUser::Saved(_) | ToLockUser::Witnessed(_))
            | Self::LockUser(_, ToLockUser::Deposited(_) | ToLockUser::Logged(_)) => Purpose::Releases,
            Self::LockHome(_, ToLockHome::Read { .. })
            | Self::LockUser(_, ToLockUser::Bytes(_))
            | Self::PageHome(
                _,
                ToPageHome::Fetch { .. }
                | ToPageHome::Probe(_)
                | ToPageHome::Inquire(_)
                | ToPageHome::Surrender(..),
            )
            | Self::PageUser(
                _,
                ToPageUser::Fetched(_)
                | ToPageUser::Cells(..)
                | ToPageUser::Lost { .. }
                | ToPageUser::Recall(_)
                | ToPageUser::Lend(..)
                | ToPageUser::Relay { .. }
                | ToPageUser::Lent(_),
            ) => Purpose::Fetches,
            Self::LockHome(..) | Self::LockUser(..) | Self::Time(_) | Self::Reading(_) | Self::News(..) => {
                Purpose::Grants
            }
            Self::PageHome(..) | Self::PageUser(..) | Self::Discard(..) | Self::HeldBack(..) => {
                Purpose::Publications
            }
            Self::WriteBack(..)
            | Self::Pay(..)
            | Self::Done(_)
            | Self::Interrupt(..)
            | Self::Interrupted(_) => Purpose::Publications,
            Self::Arbiter(_) | Self::Writer(_) | Self::Reservation(_) | Self::Short(_) => {
                Purpose::Publications
            }
            Self::Mail { .. } => Purpose::Files,
            Self::Cond(..) | Self::Wake(..) | Self::FoundWaiter(_) => Purpose::Conditions,
            Self::Copy(
                _,
                ToCopy::Append(..) | ToCopy::Deposit(..) | ToCopy::Confirmed(_) | ToCopy::Synced(_),
            ) => Purpose::Replication,
            Self::Coordinator(_) | Self::FromCoordinator(_) | Self::Mesh(..) | Self::Depth(_) => {
                Purpose::Barriers
            }
            Self::Copy(..) | Self::Entered(_) | Self::Reported { .. } | Self::Disk(_) => Purpose::Repair,
            Self::ReportedTo(_) | Self::ReportedByProxy { .. } => Purpose::Repair,
        }
    }
}
