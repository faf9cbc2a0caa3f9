//! The machines that a scheduler has given to a batch script. A command that names no others uses those, as `mpirun` does.
//!
//! Under Slurm the command stays as the [`parent`] of an `srun`, which starts the same command as a [`task`] on each machine.
//! `srun` would turn files into pipes, answer SIGTERM with SIGKILL, and fail for a machine that the job has outlived. So streams,
//! signals and status go round it.

mod handover;
mod parent;
pub mod task;

use crate::options::RunOptions;
use crate::slurm::{self, Step};
use crate::terminal::say;
use anyhow::bail;
use lockclock_sys::ancestry;
use std::env;
use std::os::unix::process::parent_id;

/// PBS and LSF name a file of the job's hosts in these.
const HOST_FILES: [&str; 2] = ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE"];

/// Has `run` run the job with the allocation's hosts, in this process or in the tasks of a step. Gives the job's exit status.
/// The process must have no other thread yet.
pub fn run(
    mut options: RunOptions,
    run: impl FnOnce(RunOptions) -> anyhow::Result<u8>,
) -> anyhow::Result<u8> {
    if options.hosts.is_some() || options.nodes.is_some() || options.link.is_some() {
        return run(options);
    }
    if let Some(step) = Step::current() {
        task::begin(&step)?;
        if options.ranks.is_none() && step.names()?.len() > 1 {
            widen_team(&step);
        }
        return run(options).inspect_err(task::note_failure);
    }
    if let Some(machines @ 2..) = env::var("SLURM_JOB_NUM_NODES").ok().and_then(|it| it.parse::<usize>().ok())
    {
        return parent::run(machines);
    }
    let is_slurms = || ancestry::line_of(parent_id() as i32).any(|it| slurm::is_step_daemon(it as u32));
    if env::var_os("SLURM_JOB_ID").is_none() && is_slurms() {
        bail!(
            "Slurm has started this command, but its variables are gone, so the machines are unknown; keep those that \
             begin with SLURM_, or give --nodes to emulate machines on this one"
        );
    }
    for file in HOST_FILES.into_iter().flat_map(env::var) {
        let list = format!("@{file}");
        let names = crate::host_file::read(&list)?;
        if names.iter().any(|it| it.name != names[0].name) {
            options.hosts = Some(list);
        }
    }
    run(options)
}

/// Most scripts give OpenMP Slurm's count of one machine's cores, and mean all that they have. The whole team would fit on the first.
fn widen_team(step: &Step) {
    const TEAM: &str = "OMP_NUM_THREADS";
    let is_team = |name: &&str| env::var(name).is_ok_and(|it| env::var(TEAM) == Ok(it));
    let Some(count) = ["SLURM_CPUS_PER_TASK", "SLURM_CPUS_ON_NODE"].into_iter().find(is_team) else { return };
    // SAFETY: the process has only this thread.
    unsafe { env::remove_var(TEAM) };
    if step.machine == 0 && step.is_first_task {
        say(format_args!(
            "{TEAM} is {count}, one machine's cores, so teams get those of every machine; set OMP_THREAD_LIMIT for fewer"
        ));
    }
}
