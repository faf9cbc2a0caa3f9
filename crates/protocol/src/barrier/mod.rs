//! Barriers, and the rounds in which every node has its locks written back.
//!
//! Every node is a `user`, which takes part in rounds. The coordinator keeps the `arrivals`, knows when there is a
//! `lull`, and gives out `charters`. Whether a barrier is complete is for the registry to say.

pub(crate) mod arrivals;
pub(crate) mod charters;
pub(crate) mod lull;
mod pledge;
mod user;

pub(crate) use user::{BarrierUser, RoundReport};
