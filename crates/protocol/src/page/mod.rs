//! Pages: each node's image of them, their homes, and the write-back of what was written under locks.
//!
//! A page is in one of two regimes. An *owned* page is written by one node only, which keeps it, lends plain copies to
//! readers, and needs no twin while it has none. Any other page is *homed*: its block's `home` keeps it, and merges the
//! stamped diffs of any number of writers. Every node is a `user` of both kinds.

pub(crate) mod home;
mod user;
pub(crate) mod write_back;

pub(crate) use user::{ENTRIES_SHARE, Fault, Miss, MissCause, Need, Occasion, PageUser, Publisher, Stamped};
