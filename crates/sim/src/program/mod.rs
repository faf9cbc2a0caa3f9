//! Programs for simulated workers.

mod arena;
mod bulletin;
mod cascade;
mod churn;
mod depots;
mod grid;
mod ledger;
mod mix;
mod poster;
mod pot;
mod random;
mod reductions;
mod rota;
mod scramble;
mod shots;
mod stack;
mod steps;
mod team;
mod thread;

pub(crate) use poster::replay;
pub use random::RandomProgram;
pub(crate) use thread::{Mail, Step};
pub use thread::{Patience, Posting, Task, Thread};
