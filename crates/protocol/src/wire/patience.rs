//! How long a message may wait in its link for another to share a packet with. No promise depends on that.

use super::{Message, Pace::Lazy, ToCopy, ToLockHome, ToLockUser};
use std::time::Duration;

/// Until a release is on its chain, each grant carries it whole.
const APPEND: Duration = Duration::from_millis(40);
/// Until a releaser hears of that, it and its witness only keep a copy. This goes between any two nodes, so company is rarer.
const WORD_OF_SAVING: Duration = Duration::from_millis(300);

impl Message {
    /// Zero, unless nobody waits for it.
    pub(crate) fn patience(&self) -> Duration {
        match self {
            Self::Copy(_, ToCopy::Append(.., Lazy)) => APPEND,
            Self::LockHome(_, ToLockHome::Await(_, Lazy)) | Self::LockUser(_, ToLockUser::Saved(_, Lazy)) => {
                WORD_OF_SAVING
            }
            _ => Duration::ZERO,
        }
    }

    /// Whether it makes a packet leave.
    pub(crate) fn is_prompt(&self) -> bool {
        self.patience().is_zero()
    }
}
