//! Starts a job, and stays with it to its end.

use crate::options::RunOptions;
use std::ffi::OsString;

/// Runs `program` (its path, then its arguments) as a job, and gives the job's exit status.
pub fn run(options: &RunOptions, program: &[OsString]) -> anyhow::Result<u8> {
    let job = options.job(options.nodes.unwrap_or(3).into())?;
    anyhow::bail!("this build has no daemon to run {program:?} on {} nodes", job.slots())
}
