//! The machines that a scheduler has given to a batch script. A command that names no others uses those, as `mpirun` does.

use crate::options::RunOptions;
use crate::slurm::{self, Step};
use crate::terminal::say;
use anyhow::{Context, bail};
use lockclock_sys::ancestry;
use std::env;
use std::os::unix::process::{CommandExt, parent_id};
use std::process::Command;

/// PBS and LSF name a file of the job's hosts in these.
const HOST_FILES: [&str; 2] = ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE"];
/// One task on each machine, with all of its cores and this environment, in a step that outlives any of them.
const STEP_OPTIONS: [&str; 9] = [
    "--ntasks-per-node=1",
    "--whole",
    "--overlap",
    "--cpu-bind=none",
    "--export=ALL",
    "--no-kill",
    "--kill-on-bad-exit=0",
    "--wait=0",
    "--",
];

/// Gives the options with the allocation's hosts. In Slurm's, this process becomes an `srun` of the same command instead.
/// It must have no other thread yet.
pub fn enter(mut options: RunOptions) -> anyhow::Result<RunOptions> {
    if options.hosts.is_some() || options.nodes.is_some() || options.link.is_some() {
        return Ok(options);
    }
    if let Some(step) = Step::current() {
        if options.ranks.is_none() && step.names()?.len() > 1 {
            widen_team(&step);
        }
        return Ok(options);
    }
    if let Some(machines @ 2..) = env::var("SLURM_JOB_NUM_NODES").ok().and_then(|it| it.parse::<u32>().ok()) {
        let error = Command::new("srun")
            .args([format!("--nodes={machines}"), format!("--ntasks={machines}")])
            .args(STEP_OPTIONS)
            .arg(env::current_exe()?)
            .args(env::args_os().skip(1))
            .exec();
        return Err(error).with_context(|| {
            format!(
                "cannot run srun, to use the {machines} machines of this allocation; put srun in front of the container, \
                 or give --nodes to emulate machines on this one"
            )
        });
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
    Ok(options)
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
