//! One job on emulated machines, each started as a real one would be, with `--hosts` and `--host-index`.

use super::network::Network;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use serde::Deserialize;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus, Stdio};
use std::rc::Rc;
use std::time::Duration;

/// Below the ports that the kernel deals out. Every machine has an address of its own, so they can share it.
const PORT: &str = "7677";
const USUAL_COPIES: usize = 2;

/// What `lockclock status --json` says, as far as it matters here.
#[derive(Debug, Deserialize)]
struct Status {
    under_replicated: usize,
    nodes: Vec<Node>,
}

#[derive(Debug, Deserialize)]
struct Node {
    machine: usize,
    state: String,
    pid: Option<u32>,
    workers: Vec<u32>,
}

/// A running job whose machines can be killed, paused and started again. All are killed when it is dropped.
pub struct Cluster {
    network: Rc<Network>,
    lockclock: PathBuf,
    folder: PathBuf,
    name: String,
    arguments: Vec<OsString>,
    has_disks: bool,
    /// Where all machines append their standard output, if not to their logs.
    output: Option<File>,
    launchers: Vec<Child>,
}

impl Cluster {
    /// Starts `lockclock run` with `arguments` on every machine. Its key, its logs and any disks go in `folder`.
    pub fn start(
        network: Rc<Network>,
        lockclock: &Path,
        folder: &Path,
        arguments: Vec<OsString>,
        has_disks: bool,
    ) -> io::Result<Self> {
        Self::start_with_output(network, lockclock, folder, arguments, has_disks, None)
    }

    /// The same, but all machines may have one standard output, as they do under Slurm.
    pub fn start_with_output(
        network: Rc<Network>,
        lockclock: &Path,
        folder: &Path,
        arguments: Vec<OsString>,
        has_disks: bool,
        output: Option<File>,
    ) -> io::Result<Self> {
        let name = format!("chaos-{:016x}", fastrand::u64(..));
        // Only its owner may read a key, so it is made as the job's processes are started.
        let mut maker = network.command(0, "sh".as_ref());
        maker
            .args(["-c", r#"umask 077; head -c 32 /dev/urandom > "$0""#])
            .arg(std::path::absolute(folder.join("key"))?);
        if !maker.status()?.success() {
            return Err(io::Error::other(format!("cannot make a key in {}", folder.display())));
        }
        let (lockclock, folder) = (lockclock.to_owned(), folder.to_owned());
        let mut cluster =
            Self { network, lockclock, folder, name, arguments, has_disks, output, launchers: Vec::new() };
        for machine in 0..cluster.network.addresses().len() {
            let launcher = cluster.launch(machine)?;
            cluster.launchers.push(launcher);
        }
        Ok(cluster)
    }

    fn launch(&self, machine: usize) -> io::Result<Child> {
        let hosts: Vec<_> = self.network.addresses().iter().map(ToString::to_string).collect();
        let log = File::options().create(true).append(true).open(self.log_path(machine))?;
        let mut command = self.network.command(machine, self.lockclock.as_os_str());
        command.args(["run", "--hosts", &hosts.join(","), "--host-index", &machine.to_string()]);
        // A namespace looks like a real machine. The job's own arguments come later, and prevail.
        command.args(["--workers-per-node=1", "--rejoin"]);
        command.args(["--port", PORT, "--name", &self.name, "--key-file"]).arg(self.folder.join("key"));
        command.args(
            self.has_disks.then(|| [Path::new("--data").into(), self.disk(machine)]).into_iter().flatten(),
        );
        command
            .args(&self.arguments)
            .stdin(Stdio::null())
            .stdout(self.output.as_ref().unwrap_or(&log).try_clone()?)
            .stderr(log);
        // SAFETY: needed so that no machine outlives us. One system call is sound between fork and exec.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        command.spawn()
    }

    /// A machine's `--data`.
    pub fn disk(&self, machine: usize) -> PathBuf {
        self.folder.join(format!("disk-{machine}"))
    }

    /// Kills all machines, none of which sees another die.
    pub fn kill_all(&mut self) {
        self.pause(&Vec::from_iter(0..self.launchers.len()));
        (0..self.launchers.len()).for_each(|machine| self.kill(machine));
    }

    /// Starts another job on all machines, with other arguments.
    pub fn start_again(&mut self, arguments: Vec<OsString>) -> io::Result<()> {
        self.kill_all();
        self.arguments = arguments;
        (0..self.launchers.len()).try_for_each(|machine| self.restart(machine))
    }

    /// The network that the machines are on.
    pub fn network(&self) -> &Network {
        &self.network
    }

    fn log_path(&self, machine: usize) -> PathBuf {
        self.folder.join(format!("machine-{machine}.log"))
    }

    /// All that a machine has printed, in all its lives.
    pub fn log(&self, machine: usize) -> String {
        fs::read_to_string(self.log_path(machine)).unwrap_or_default()
    }

    /// How a machine's command ended, if it has.
    pub fn exit_status(&mut self, machine: usize) -> Option<ExitStatus> {
        self.launchers[machine].try_wait().expect("it is our child")
    }

    /// The machines whose command has not ended.
    pub fn running(&mut self) -> Vec<usize> {
        (0..self.launchers.len()).filter(|&machine| self.exit_status(machine).is_none()).collect()
    }

    /// Sends a signal to every process of these machines, as nearly at once as can be.
    fn signal_all(&mut self, machines: &[usize], which: Signal) {
        let running = self.running().into_iter().filter(|machine| machines.contains(machine));
        let launchers = running.map(|machine| self.launchers[machine].id()).collect();
        families(launchers).into_iter().for_each(|pid| signal(pid, which));
    }

    /// Freezes machines.
    pub fn pause(&mut self, machines: &[usize]) {
        self.signal_all(machines, Signal::STOP);
    }

    /// Wakes them.
    pub fn resume(&mut self, machines: &[usize]) {
        self.signal_all(machines, Signal::CONT);
    }

    /// Freezes machines, and wakes them after `span`.
    pub fn pause_for(&mut self, machines: &[usize], span: Duration) {
        self.pause(machines);
        std::thread::sleep(span);
        self.resume(machines);
    }

    /// Kills a machine. It is frozen first, so that none of its processes can report another's death.
    pub fn kill(&mut self, machine: usize) {
        self.pause(&[machine]);
        self.signal_all(&[machine], Signal::KILL);
        self.launchers[machine].wait().expect("it is our child");
    }

    /// Kills only a machine's command, and leaves its nodes to notice.
    pub fn kill_launcher(&mut self, machine: usize) {
        signal(self.launchers[machine].id(), Signal::KILL);
        self.launchers[machine].wait().expect("it is our child");
    }

    /// Runs a machine's command again, killing the machine first if it still runs.
    pub fn restart(&mut self, machine: usize) -> io::Result<()> {
        self.kill(machine);
        self.launchers[machine] = self.launch(machine)?;
        Ok(())
    }

    fn status(&self, machine: usize) -> Option<Status> {
        let mut command = self.network.command(machine, self.lockclock.as_os_str());
        serde_json::from_slice(
            &command.args(["status", "--json", "--name", &self.name]).output().ok()?.stdout,
        )
        .ok()
    }

    fn own_nodes(&self, machine: usize) -> impl Iterator<Item = Node> {
        self.status(machine)
            .into_iter()
            .flat_map(|status| status.nodes)
            .filter(move |node| node.machine == machine)
    }

    /// The process ids of a machine's nodes.
    pub fn nodes(&self, machine: usize) -> Vec<u32> {
        self.own_nodes(machine).filter_map(|node| node.pid).collect()
    }

    /// The process ids of a machine's workers.
    pub fn workers(&self, machine: usize) -> Vec<u32> {
        self.own_nodes(machine).flat_map(|node| node.workers).collect()
    }

    /// The job's `--copies`.
    fn copies(&self) -> usize {
        let words = self.arguments.iter().filter_map(|word| word.to_str()).flat_map(|word| word.split('='));
        let value = words.take_while(|&word| word != "--").skip_while(|&word| word != "--copies").nth(1);
        value.and_then(|value| value.parse().ok()).unwrap_or(USUAL_COPIES)
    }

    /// Whether all running machines say that they, and no others, are in the job, and that no copy is missing
    /// for which there is a machine.
    pub fn is_repaired(&mut self) -> bool {
        let running = self.running();
        let has_room = running.len() >= self.copies();
        let agrees = |status: Status| {
            let is_right =
                |node: &Node| node.state == if running.contains(&node.machine) { "up" } else { "down" };
            (status.under_replicated == 0 || !has_room) && status.nodes.iter().all(is_right)
        };
        !running.is_empty() && running.iter().all(|&machine| self.status(machine).is_some_and(agrees))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.launchers.len()).for_each(|machine| self.kill(machine));
    }
}

/// Signals one process, which may be gone already.
pub fn signal(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        let _ = kill_process(pid, signal);
    }
}

/// Processes and all their descendants, parents first.
fn families(roots: Vec<u32>) -> Vec<u32> {
    let parent_of = |pid: u32| -> Option<u32> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()
    };
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let parents: Vec<(u32, u32)> = pids.filter_map(|pid| Some((pid, parent_of(pid)?))).collect();
    let (mut family, mut next) = (roots, 0);
    while let Some(&member) = family.get(next) {
        family.extend(parents.iter().filter(|&&(_, parent)| parent == member).map(|&(pid, _)| pid));
        next += 1;
    }
    family
}
