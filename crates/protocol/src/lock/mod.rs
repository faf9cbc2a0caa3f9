//! Locks: the side of the node that has a token, the side of its home, tries and condition variables.

pub(crate) mod condvars;
pub(crate) mod home;
pub(crate) mod token;
mod tries;
