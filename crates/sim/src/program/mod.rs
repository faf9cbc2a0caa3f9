//! Programs for simulated workers.

mod arena;
mod bulletin;
mod cascade;
mod churn;
mod grid;
mod mix;
mod pot;
mod progress;
mod random;
mod relay;
mod rota;
mod scramble;
mod shots;
mod stack;
mod steps;
mod sums;
mod team;
mod thread;
mod words;

pub use random::RandomProgram;
pub(crate) use thread::{Mail, Step};
pub use thread::{Patience, Task, Thread};
