//! lockclock's protocol: state machines with no I/O, clock, thread, randomness or `unsafe`.
//!
//! Inputs are named `handle_*`, outputs `poll_*`, and time is an argument. The daemon, the worker's
//! runtime and the simulator all drive this one copy.
#![forbid(unsafe_code)]

mod agent;
pub mod call;
mod context;
pub mod decoders;
pub mod disk;
pub mod engine;
mod home;
mod ids;
pub mod job;
mod link;
pub mod message;
pub mod node;
mod piggybacks;
pub mod registry;
pub mod request;
mod store;
pub mod view;
pub mod worker;

pub use ids::{CondId, Epoch, LockId, Machine, NodeId, ShardId, Slot, Time, WorkerId};
