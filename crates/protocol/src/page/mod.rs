//! Pages: a node's cache of them, their homes, and the write-back of what was written under locks.
//!
//! A block's `home` keeps its published bytes and knows who has copies. At every other node, the `user` keeps one
//! `cache` for all its workers, and publishes their unlocked writes. It tells the node what follows as a [`PageEvent`].

pub(crate) mod cache;
pub(crate) mod delegations;
pub(crate) mod home;
mod streaks;
mod user;
pub(crate) mod write_back;

pub(crate) use user::{PageEvent, PageUser};
