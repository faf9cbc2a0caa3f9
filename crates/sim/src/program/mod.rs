//! Programs for simulated workers.

mod arena;
mod grid;
mod mix;
mod pot;
mod random;
mod scramble;
mod steps;
mod team;
mod thread;

pub use random::RandomProgram;
pub(crate) use thread::Step;
pub use thread::{Patience, Task, Thread};
