//! The logic of `--on-failure restart`, which lives outside the job that it restarts.
//!
//! Each machine has a *warden*, a process that outlives failures. The wardens run the job as a series of
//! [`Incarnation`]s, each an ordinary job with fresh nodes. They agree on the next when one fails (`agreement`), and
//! choose where each part of the checkpoint is to be kept and run (`succession`). A checkpoint is taken at a moment
//! that `cut` finds consistent.

mod agreement;
mod cut;
mod succession;
#[cfg(test)]
mod tests;

pub use agreement::{Agreement, Beat};
pub use cut::{Census, Claim, deal_pages, is_consistent};
pub use succession::{CheckpointId, Holding, Incarnation, Keeping, Peer, ShareId};
