//! Fault tests on real processes, in three pieces that meet only in the records.
//!
//! - The [`Workload`] runs in each rank, and writes down all that it does and sees.
//! - The driver, [`Chaos`], runs it on emulated machines and kills, pauses and cuts them off.
//! - The [`check`]er reads the records, from here or from real machines, and judges them by the five promises.
//!
//! A job that restarts needs no records. A [`Storm`] compares what any program leaves with what it leaves natively.

mod ambush;
mod blackout;
mod board;
mod cell;
pub mod check;
mod cluster;
mod dealer;
mod driver;
mod fault;
mod network;
mod options;
pub mod record;
mod slabs;
mod storm;
mod witness;
mod workload;

pub use cluster::Cluster;
pub use driver::ChaosError;
pub use network::{Network, Starter};
pub use options::Chaos;
pub use storm::Storm;
pub use witness::WorkError;
pub use workload::Workload;
