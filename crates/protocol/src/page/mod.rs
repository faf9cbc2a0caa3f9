//! Pages: a node's cache of them, their homes, and the write-back of what was written under locks.

pub(crate) mod cache;
pub(crate) mod delegations;
pub(crate) mod home;
pub(crate) mod streaks;
pub(crate) mod write_back;
