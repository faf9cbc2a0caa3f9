//! lockclock's protocol: state machines with no I/O, clock, thread, randomness or `unsafe`.
//!
//! Inputs are named `handle_*`, outputs `poll_*`, and time is an argument. The daemon, the worker's
//! runtime and the simulator all drive this one copy.
#![forbid(unsafe_code)]

mod barrier;
mod consensus;
mod context;
pub mod decoders;
pub mod disk;
mod lock;
pub mod membership;
pub mod node;
mod page;
pub mod posted;
pub mod registry;
mod replication;
pub mod restart;
mod store;
#[cfg(test)]
mod testing;
mod transport;
pub mod types;
pub mod wire;
pub mod worker;

pub use types::ids::{
    CondId, Epoch, LockId, Machine, NodeId, PRIVATE_FILE_AREAS, STACK_AREAS, ShardId, Slot, Time, WaitId,
    WorkerId,
};
pub use types::limits::Limits;
pub use types::{call, heap, job, race, racks};
pub use wire::request;
