//! POSIX threads: creating one, naming it, and waiting for its end.

pub mod creation;
pub mod handles;
pub mod join;
mod keys;
pub mod surroundings;
