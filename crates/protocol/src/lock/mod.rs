//! Locks and condition variables.
//!
//! A lock has two sides. Its `home` keeps the queue of nodes that want it, and logs its releases in order. At every
//! other node, the `user` holds a `token` for it, with which that node's workers take turns in their `sections`.
//!
//! Nothing here knows about pages. A lock's bytes leave as [`NewBytes`], and a turn as a [`Grant`]. The node passes them on.

mod condvars;
mod guesses;
mod heavy;
mod home;
mod sections;
mod token;
mod tries;
mod user;
mod working_set;

pub(crate) use condvars::{Conds, Waiter};
pub(crate) use home::Locks;
pub(crate) use token::NewBytes;
pub use user::LockStatus;
pub(crate) use user::{Grant, LockUser};
pub(crate) use working_set::Wanted;
