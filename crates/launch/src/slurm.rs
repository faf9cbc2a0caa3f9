//! Finds a job's machines and its secret from inside a Slurm step.

use anyhow::Context;
use lockclock_node::seal::{JobKey, random};
use std::collections::{HashMap, HashSet};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::process::Command;
use std::sync::OnceLock;
use std::time::Duration;
use std::{env, fs, thread};

/// The user's standing secret, below the home directory, which a cluster's machines share.
const KEY_FILE: &str = ".config/lockclock/key";
/// Slurm numbers its own steps, such as an interactive shell's, from here up.
const FIRST_SPECIAL_STEP: u32 = 0xFFFF_FFF0;
/// What Slurm's commands say if the controller has had no time for them, and the least waits before each further try.
const BUSY: [&str; 3] = ["timed out", "Zero Bytes", "temporarily unavailable"];
const RETRY_GAPS_MS: [u64; 4] = [250, 1000, 2000, 4000];

/// The `srun` that started this process.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Step {
    /// `JOB.STEP`.
    pub id: String,
    node_list: String,
    /// This machine's place in the list.
    pub machine: u16,
    /// Whether this is the machine's first task. Any others have nothing to do.
    pub is_first_task: bool,
}

/// Where machines are, by their names in Slurm. It lacks what Slurm will not say.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Layout {
    /// Their names on the network.
    addresses: HashMap<String, String>,
    /// Their lowest switches, or their blocks.
    pub racks: HashMap<String, String>,
}

/// What Slurm has told the command that has started this task.
static ADOPTED: OnceLock<Layout> = OnceLock::new();

impl Layout {
    /// Makes it this step's, so that Slurm is not asked again.
    pub fn adopt(self) {
        ADOPTED.get_or_init(|| self);
    }

    /// That of the machines in this list.
    pub fn ask(list: &str) -> Self {
        let records = scontrol(&["--oneliner", "show", "node", list]).unwrap_or_default();
        let address = |record| Some((field(record, "NodeName")?.into(), field(record, "NodeAddr")?.into()));
        let mut racks = racks_in(&scontrol(&["show", "topology"]).unwrap_or_default());
        let names = HashSet::<String>::from_iter(super::hostlist::expand(list).unwrap_or_default());
        racks.retain(|name, _| names.contains(name));
        Self { addresses: records.lines().filter_map(address).collect(), racks }
    }

    /// A machine's name on the network.
    pub fn address_of(&self, name: &str) -> String {
        self.addresses.get(name).map_or(name, String::as_str).into()
    }
}

/// What one of Slurm's commands prints, or its complaint. A controller that is too busy to answer is asked again.
fn ask(command: &str, arguments: &[&str]) -> Result<String, String> {
    let mut gaps = RETRY_GAPS_MS.into_iter();
    loop {
        let output = Command::new(command).args(arguments).output();
        let output = output.map_err(|error| format!("cannot run {command}: {error}"))?;
        if output.status.success() {
            return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
        }
        let complaint = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        match gaps.next().filter(|_| BUSY.iter().any(|it| complaint.contains(it))) {
            // All machines may have been refused at once.
            Some(gap) => thread::sleep(Duration::from_millis(gap + u64::from_le_bytes(random()) % gap)),
            None => return Err(complaint),
        }
    }
}

/// A container may not have it.
fn scontrol(arguments: &[&str]) -> Option<String> {
    ask("scontrol", arguments).ok()
}

/// The list of the allocation's machines. Its variables still name those that Slurm has lost since the script began.
pub fn machines_left() -> Option<String> {
    let job = env::var("SLURM_JOB_ID").ok()?;
    let records = scontrol(&["--oneliner", "show", "job", &job]).unwrap_or_default();
    // The number of an array's last task stands for all of them too.
    let own = records.lines().find(|it| field(it, "JobId") == Some(&job));
    own.and_then(|it| field(it, "NodeList")).map(String::from).or_else(|| env::var("SLURM_JOB_NODELIST").ok())
}

/// Has Slurm send a signal to every process of a step.
pub fn signal_step(step: &str, signal: i32) -> Result<(), String> {
    ask("scancel", &[&format!("--signal={signal}"), step]).map(drop)
}

fn field<'a>(record: &'a str, name: &str) -> Option<&'a str> {
    record.split_whitespace().find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}

fn racks_in(topology: &str) -> HashMap<String, String> {
    let mut racks = HashMap::new();
    for record in topology.lines().filter(|it| field(it, "Level").is_none_or(|level| level == "0")) {
        let Some(rack) = field(record, "SwitchName").or(field(record, "BlockName")) else { continue };
        // A machine that cannot be placed keeps the topology from being used.
        for name in field(record, "Nodes").and_then(|it| super::hostlist::expand(it).ok()).unwrap_or_default()
        {
            racks.entry(name).or_insert_with(|| rack.into());
        }
    }
    racks
}

/// Whether the site has `KillOnBadExit`. If Slurm will not say, there is nothing to warn of.
fn kills_by_default() -> bool {
    let settings = scontrol(&["show", "config"]).unwrap_or_default();
    settings.lines().any(|line| {
        matches!(Vec::from_iter(line.split_whitespace())[..], ["KillOnBadExit", "=", "1" | "yes" | "Yes"])
    })
}

/// Whether Slurm ends a step some time after its first task has exited, given the options of `srun`.
fn has_wait_time(options: &[&str]) -> bool {
    let given = options.iter().enumerate().rev().find_map(|(at, &word)| match word {
        "-W" | "--wait" => options.get(at + 1).copied(),
        _ => word.strip_prefix("--wait=").or(word.strip_prefix("-W")),
    });
    let sites = || {
        let settings = scontrol(&["show", "config"])?;
        let line = settings.lines().find(|line| line.split_whitespace().next() == Some("WaitTime"))?;
        line.split_whitespace().nth(2).map(String::from)
    };
    let seconds = given.map(String::from).or_else(|| env::var("SLURM_WAIT").ok()).or_else(sites);
    seconds.is_some_and(|it| it.parse::<u32>().is_ok_and(|it| it > 0))
}

/// Whether this is Slurm's process for a step, or a task of its that has yet to run its program.
pub fn is_step_daemon(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|name| name.starts_with("slurmstepd"))
}

/// Whether this command may have been typed at a shell. A step that is started from one has its variables too, but not its terminal.
fn is_typed() -> bool {
    fs::File::open("/dev/tty").is_ok() && !is_step_daemon(std::os::unix::process::parent_id())
}

/// Whether the task that this process belongs to is a batch script. One that a step has submitted has that step's variables.
fn is_in_batch_script() -> bool {
    let daemons_title = || {
        let parent =
            lockclock_sys::ancestry::line_of(env::var("SLURM_TASK_PID").ok()?.parse().ok()?).nth(1)?;
        fs::read_to_string(format!("/proc/{parent}/cmdline")).ok()
    };
    daemons_title().is_some_and(|it| it.starts_with("slurmstepd") && it.contains(".batch"))
}

/// Whether a batch script's `srun` has started this process. If Slurm will not say, it may have.
pub fn is_step_of_batch_job() -> bool {
    let (Ok(job), Some(_)) = (env::var("SLURM_JOB_ID"), env::var_os("SLURM_STEP_ID")) else { return false };
    // `--export` may have dropped the variable.
    env::var("ENVIRONMENT").is_ok_and(|it| it == "BATCH")
        || scontrol(&["--oneliner", "show", "job", &job])
            .is_none_or(|it| field(&it, "BatchFlag") != Some("0"))
}

impl Step {
    /// The step that this process is a task of, if any.
    pub fn current() -> Option<Self> {
        let variable = |name: &str| env::var(name).ok();
        let step =
            variable("SLURM_STEP_ID")?.parse::<u32>().ok().filter(|&step| step < FIRST_SPECIAL_STEP)?;
        // Under `srun --pty bash`, a command typed at that one shell is not run on the other machines.
        if variable("SLURM_PTY_PORT").is_some() && is_typed() || is_in_batch_script() {
            return None;
        }
        Some(Self {
            id: format!("{}.{step}", variable("SLURM_JOB_ID")?),
            node_list: variable("SLURM_STEP_NODELIST")?,
            machine: variable("SLURM_NODEID")?.parse().ok()?,
            is_first_task: variable("SLURM_LOCALID")? == "0",
        })
    }

    /// Its machines, as Slurm calls them.
    pub fn names(&self) -> anyhow::Result<Vec<String>> {
        super::hostlist::expand(&self.node_list)
    }

    /// Where they are.
    pub fn layout(&self) -> Layout {
        ADOPTED.get().cloned().unwrap_or_else(|| Layout::ask(&self.node_list))
    }

    /// Why the loss of one machine would make Slurm end the whole step, if it would.
    pub fn fragility(&self) -> Option<&'static str> {
        let is_set = |name: &str| env::var(name).is_ok_and(|value| !["0", "off"].contains(&value.as_str()));
        let words = self.command_line();
        let options = || words.iter().flatten().take_while(|word| !word.ends_with("lockclock"));
        let has = |short: &str, long: &str| {
            options().any(|word| {
                (word.starts_with(short) || word.starts_with(long))
                    && !word.ends_with("off")
                    && !word.ends_with('0')
            })
        };
        let is_overruled = || {
            env::var_os("SLURM_KILL_BAD_EXIT").is_some()
                || options().any(|it| it.starts_with("-K") || it.starts_with("--kill-on-bad-exit"))
        };
        if has("-K", "--kill-on-bad-exit") || is_set("SLURM_KILL_BAD_EXIT") {
            Some(
                "warning: Slurm may end the whole job if one machine dies; run srun without --kill-on-bad-exit",
            )
        } else if kills_by_default() && !is_overruled() {
            Some(
                "warning: this site's Slurm ends the whole job if one machine dies; give srun --kill-on-bad-exit=0",
            )
        } else if has_wait_time(&Vec::from_iter(options().map(String::as_str))) {
            Some(
                "warning: Slurm will end the whole job soon after one machine has left it; give srun --wait=0",
            )
        } else if has("-k", "--no-kill") || is_set("SLURM_NO_KILL") {
            None
        } else if words.is_some() {
            Some(
                "warning: Slurm will end the whole job if one machine dies; give --no-kill to srun, and to sbatch",
            )
        } else {
            Some(
                "Slurm does not say whether srun was given --no-kill; without it, one machine's death ends the job",
            )
        }
    }

    /// Whether `srun` runs on this machine, and its process id.
    fn srun(&self) -> Option<(bool, u32)> {
        let step = scontrol(&["--oneliner", "show", "step", &self.id])?;
        let (host, pid) = field(&step, "SrunHost:Pid")?.rsplit_once(':')?;
        let here = fs::read_to_string("/proc/sys/kernel/hostname").ok()?;
        Some((here.trim().split('.').next() == host.split('.').next(), pid.parse().ok()?))
    }

    /// The id of `srun`, if that runs on this machine and passes the tasks' output on as its own.
    pub fn local_printer(&self) -> Option<u32> {
        let (true, pid) = self.srun()? else { return None };
        let words = self.command_line()?;
        let mut options = words.iter().take_while(|word| !word.ends_with("lockclock"));
        (!options.any(|it| it.starts_with("-o") || it.starts_with("--output"))).then_some(pid)
    }

    /// How `srun` was called. Slurm shows that only in its accounts, which not every cluster keeps.
    fn command_line(&self) -> Option<Vec<String>> {
        let line = if let (true, pid) = self.srun()? {
            fs::read(format!("/proc/{pid}/cmdline")).ok()?
        } else {
            Command::new("sacct").args(["-nP", "-oSubmitLine", "-j", &self.id]).output().ok()?.stdout
        };
        let line = String::from_utf8_lossy(&line);
        line.contains("srun").then(|| line.split(['\0', ' ']).map(String::from).collect())
    }

    /// This step's secret, which is derived from the user's standing one. That is made on first use.
    pub fn key(&self) -> anyhow::Result<JobKey> {
        let path = env::home_dir().context("there is no home directory; give --key-file")?.join(KEY_FILE);
        if !path.exists() {
            create_key(&path).with_context(|| format!("cannot use {}; give --key-file", path.display()))?;
        }
        let secret = super::key::read(&path)?;
        Ok(JobKey::from_contents(&[&secret, self.id.as_bytes()].concat()))
    }
}

/// Every task may try this at once. A link is atomic, on NFS too, so they all end up with one whole key.
fn create_key(path: &Path) -> std::io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path.parent().expect("it has a directory"))?;
    let draft = path.with_extension(format!("{:x}", u64::from_le_bytes(random())));
    let mut file = fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
    file.write_all(&random::<32>())?;
    file.sync_all()?;
    let linked = fs::hard_link(&draft, path);
    fs::remove_file(draft)?;
    linked.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machines_rack_is_its_lowest_switch() {
        let racks = racks_in(
            "SwitchName=top Level=1 LinkSpeed=1 Nodes=n[01-03],gpu1 Switches=s[0-1]\n\
             SwitchName=s0 Level=0 LinkSpeed=1 Nodes=n[01-02]\nSwitchName=s1 Level=0 LinkSpeed=1 Nodes=n03,gpu1\n",
        );
        assert_eq!(["n01", "n02", "n03", "gpu1"].map(|it| &racks[it]), ["s0", "s0", "s1", "s1"]);
    }
}
