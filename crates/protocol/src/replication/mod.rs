//! Replication: each shard's chain of copies, and the log on disk.

pub(crate) mod chain;
pub mod disk;
