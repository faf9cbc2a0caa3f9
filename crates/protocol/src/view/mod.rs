//! The view: which nodes are in the job, and where each shard is kept.

mod layout;

pub use layout::{Chain, Copy, Member, View};
