//! What every other module speaks of: ids, the job, the view, and the calls that a program makes.

pub mod call;
pub(crate) mod ids;
pub mod job;
mod node_ids;
pub mod view;
