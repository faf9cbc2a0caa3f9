//! The view: which nodes are in the job, and where each shard is kept.
//!
//! Up to five *voters* agree, by Raft (`council`), on a list of decrees from which every node derives
//! the view (`roster`, `placement`). Each member holds a `lease` from a majority of them; they `watch`
//! for silence, and their leader takes the `chair`. docs/FAILURES.md tells the whole story.

mod chair;
mod council;
mod insider;
mod layout;
mod lease;
mod membership;
mod newcomer;
mod note;
mod placement;
mod roster;
mod seats;
#[cfg(test)]
pub(crate) mod testing;
#[cfg(test)]
mod tests;
mod timing;
mod watch;

pub use layout::{Chain, Copy, Member, View};
pub(crate) use membership::{Membership, Turn};
pub(crate) use note::Note;
pub use timing::{FORMATION_PATIENCE, STRANDED_PATIENCE};
