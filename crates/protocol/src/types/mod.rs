//! What every other module speaks of: ids, the job and its limits, the view, and the calls that a program makes.

pub mod call;
pub(crate) mod ids;
pub mod job;
pub(crate) mod limits;
mod node_ids;
pub(crate) mod shared;
pub mod view;
