//! A seeded simulator: the real protocol on simulated machines, judged by an oracle of the memory model.
//!
//! [`run`] turns a seed into a job, a random program, a network and a series of faults, and a seed always replays
//! exactly. A [`World`] can also be driven by hand, to tell one story. See `docs/internals/TESTING.md`.
#![forbid(unsafe_code)]

mod dice;
mod nemesis;
mod oracle;
mod platter;
pub mod program;
mod restart;
mod resume;
mod seed;
mod tally;
pub mod trace;
mod trial;
mod world;

pub use dice::Dice;
pub use oracle::Oracle;
pub use platter::Platter;
pub use restart::{Fallback, Harm, Twist, run_restarting, run_twisted, run_under};
pub use seed::{FIRST_SIGNALLED_SEED, Scale, run, variation};
pub use tally::Tally;
pub use trial::Trial;
pub use world::{Data, Main, Setup, SharedImage, Weather, World};
