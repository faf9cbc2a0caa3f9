//! Programs for simulated workers.

mod arena;
mod bulletin;
mod cascade;
mod churn;
mod grid;
mod ledger;
mod mix;
mod pot;
mod random;
mod rota;
mod scramble;
mod shots;
mod stack;
mod steps;
mod team;
mod thread;

pub use random::RandomProgram;
pub(crate) use thread::{Mail, Step};
pub use thread::{Patience, Task, Thread};
