//! A worker's process from its start to its end: the ways in from the kernel and the loader, its threads and children, and
//! its checkpoints. These call on the rest of threads mode, which never calls them.

pub mod checkpoint;
pub mod child;
mod child_ids;
pub mod children;
mod clones;
pub mod deputy;
pub mod ending;
pub mod exit;
mod fork_handlers;
pub mod handler;
mod inheritance;
pub mod lifecycle;
pub mod masks;
pub mod own_instructions;
pub mod rank_calls;
mod services;
pub mod start;
pub mod stubs;
mod timers;
mod usage;
