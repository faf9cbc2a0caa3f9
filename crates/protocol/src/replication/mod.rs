//! Replication: each shard's `chain` of copies, and the `startup` that takes copies from disks to where they belong.

pub(crate) mod chain;
mod startup;

pub use startup::Data;
pub(crate) use startup::Startup;
