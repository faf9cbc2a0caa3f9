//! The fault test of `--on-failure restart`: any program must end as it does natively, whatever befalls its machines.
//!
//! The program is run again and again, each time in an empty folder, until enough faults have struck it. Its exit
//! status, its standard output and all its files are then compared with those of a native run.

use super::{Cluster, Network, Starter};
use clap::value_parser;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// How long a job may take to restart, and to end once it is left alone.
const RESTART_PATIENCE: Duration = Duration::from_secs(60);
const END_PATIENCE: Duration = Duration::from_secs(600);
/// The longest gap between faults, in failure timeouts. It is halved, down to the least, after each run that outran them.
const GAP: f64 = 2.0;
const LEAST_GAP: f64 = 0.01;
const POLL: Duration = Duration::from_millis(10);
/// What a new initiator says if the last one was lost between showing output and telling of that.
const DOUBT: &str = "may have shown the next ";
/// What the job then says in place of ending with 0.
const ENDED_IN_DOUBT: &str = "the program has ended with 0, but";

/// The options of that test.
#[derive(Clone, Debug, clap::Args)]
pub struct Storm {
    /// Machines to emulate
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = value_parser!(u8).range(4..=64))]
    machines: u8,
    /// How many faults to cause
    #[arg(long, value_name = "N", default_value_t = 20)]
    faults: u32,
    /// Decides the faults [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// The job's failure timeout, to which faults and the gaps between them are scaled
    #[arg(long, value_name = "T", default_value = "1s", value_parser = humantime::parse_duration)]
    failure_timeout: Duration,
    /// The time between checkpoints
    #[arg(long, value_name = "T", default_value = "300ms", value_parser = humantime::parse_duration)]
    checkpoint_every: Duration,
    /// Consecutive workers that stay together on one node
    #[arg(long, value_name = "K", default_value_t = 1)]
    workers_per_node: u16,
    /// Run so many ranks; they are compared with a job of them in which nothing fails
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    ranks: Option<u32>,
    /// Programs that it has started may be run again
    #[arg(long)]
    rerun_children: bool,
    /// The exit status that the program gives when all is well
    #[arg(long, value_name = "N", default_value_t = 0)]
    status: i32,
    /// The program, which must give the same output and files each time, and its arguments. It runs in an empty folder
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    program: Vec<OsString>,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Reboot,
    /// The machine stays away until the job has restarted.
    Kill,
    /// A second machine is killed about when the job restarts.
    KillTwo,
    ShortPause,
    LongPause,
    ShortCut,
    LongCut,
    /// Only its packets to the others are lost.
    Mute,
}

/// All that a run leaves behind.
#[derive(PartialEq)]
struct Remains {
    status: Option<i32>,
    output: Vec<u8>,
    /// Each with its mode and contents.
    files: BTreeMap<PathBuf, (u32, Vec<u8>)>,
}

impl Remains {
    fn gather(status: Option<i32>, folder: &Path) -> io::Result<Self> {
        let (work, mut files) = (folder.join("work"), BTreeMap::new());
        let mut folders = vec![work.clone()];
        while let Some(next) = folders.pop() {
            for entry in fs::read_dir(next)? {
                let path = entry?.path();
                let status = path.symlink_metadata()?;
                let contents = match status.file_type() {
                    kind if kind.is_symlink() => fs::read_link(&path)?.into_os_string().into_encoded_bytes(),
                    kind if kind.is_file() => fs::read(&path)?,
                    _ => Vec::new(),
                };
                files.insert(path.strip_prefix(&work).unwrap_or(&path).into(), (status.mode(), contents));
                if status.is_dir() {
                    folders.push(path);
                }
            }
        }
        Ok(Self { status, output: fs::read(folder.join("output"))?, files })
    }

    /// How this differs from a native run's. So many bytes of output may have come twice, with a warning.
    fn difference(&self, native: &Self, in_doubt: usize) -> Option<String> {
        let mut names = self.files.keys().chain(native.files.keys());
        let extra = self.output.len().wrapping_sub(native.output.len());
        let same = self.output.iter().zip(&native.output).take_while(|(one, other)| one == other).count();
        let repeats = extra <= in_doubt && self.output[same + extra..] == native.output[same..];
        match names.find(|&name| self.files.get(name) != native.files.get(name)) {
            _ if self.status != native.status => {
                Some(format!("it ended with {:?}, and natively with {:?}", self.status, native.status))
            }
            _ if !repeats => Some(format!("its output differs from byte {same} on")),
            name => name.map(|name| format!("{} differs", name.display())),
        }
    }
}

/// Makes a run's folder, and opens its output.
fn prepare(folder: &Path) -> io::Result<File> {
    fs::create_dir_all(folder.join("work"))?;
    File::options().create(true).append(true).open(folder.join("output"))
}

impl Storm {
    /// Runs the test with this `lockclock`, and tells whether it passed. Only a failed test's folder is kept.
    pub fn run(&self, lockclock: &Path) -> io::Result<bool> {
        let seed = self.seed.unwrap_or_else(|| fastrand::u32(..).into());
        let top = std::env::temp_dir().join(format!("lockclock-storm-{:08x}", fastrand::u32(..)));
        let (native, folder) = (top.join("native"), top.join("cluster"));
        println!("seed {seed}, logs in {}", top.display());
        let mut program = self.program.clone();
        // Links are not followed: Python finds its packages by the name that it was started with.
        if Path::new(&program[0]).is_file() {
            program[0] = std::path::absolute(&program[0])?.into();
        }
        let mut command = self.clean_run(lockclock, &program[0]);
        command.args(&program[1..]).stdin(Stdio::null()).stdout(prepare(&native)?);
        let clean = command.current_dir(native.join("work")).output()?;
        if clean.status.code() != Some(self.status) {
            print!("{}", String::from_utf8_lossy(&clean.stderr));
            return Err(io::Error::other(format!(
                "the program fails with no fault ({}); it runs in an empty folder, so name its inputs by absolute \
                 paths, or give --status if that is as it should be",
                clean.status
            )));
        }
        let native = Remains::gather(clean.status.code(), &native)?;
        let (network, mut dice, mut left) =
            (Rc::new(self.network(&folder)?), Rng::with_seed(seed), self.faults);
        let mut gap = GAP;
        while left > 0 {
            fs::remove_dir_all(&folder)?;
            let (arguments, output) = (self.arguments(&program), Some(prepare(&folder)?));
            let cluster =
                Cluster::start_with_output(network.clone(), lockclock, &folder, arguments, false, output)?;
            let mut job = Job {
                cluster,
                machines: self.machines.into(),
                timeout: self.failure_timeout,
                dice: dice.fork(),
                status: None,
            };
            let struck = job.weather(left, gap)?;
            let logs = job.logs();
            let in_doubt =
                logs.split(DOUBT).skip(1).filter_map(|it| it.split(' ').next()?.parse::<usize>().ok()).sum();
            let (status, restarts) = (job.status, job.restarts());
            drop(job);
            // A job whose output is in doubt must not end with 0.
            let status = match status {
                Some(0)
                    if in_doubt > 0
                        && fs::metadata(folder.join("output"))?.len() != native.output.len() as u64 =>
                {
                    None
                }
                Some(70) if in_doubt > 0 && logs.contains(ENDED_IN_DOUBT) => Some(0),
                status => status,
            };
            let remains = Remains::gather(status, &folder)?;
            if let Some(difference) = remains.difference(&native, in_doubt) {
                println!("{logs}{difference}\nFAILED");
                return Ok(false);
            }
            let twice = remains.output.len() - native.output.len();
            println!(
                "right after {struck} faults and {restarts} restarts; {twice} bytes of output came twice, with a warning"
            );
            gap /= if struck == 0 { 2.0 } else { 1.0 };
            if gap < LEAST_GAP {
                return Err(io::Error::other(
                    "the program ends before any fault can strike; give it more to do",
                ));
            }
            left = left.saturating_sub(struck);
        }
        println!("PASSED");
        fs::remove_dir_all(top).map(|()| true)
    }

    /// Ranks cannot run natively, so theirs is an ordinary job.
    fn clean_run(&self, lockclock: &Path, program: &OsString) -> Command {
        let Some(ranks) = self.ranks else { return Command::new(program) };
        let mut command = Command::new(lockclock);
        command
            .args(["run", "--nodes", "1", "--copies", "1", "--ranks", &ranks.to_string(), "--"])
            .arg(program);
        command
    }

    fn network(&self, folder: &Path) -> io::Result<Network> {
        prepare(folder)?;
        let work = folder.join("work");
        let starter: Starter = Rc::new(move |program| {
            let mut command = Command::new(program);
            command.current_dir(&work);
            command
        });
        Ok(Network::isolated(self.machines.into(), starter.clone()).unwrap_or_else(|error| {
            println!("no machine will be cut off: {error}");
            Network::loopback(self.machines.into(), starter)
        }))
    }

    fn arguments(&self, program: &[OsString]) -> Vec<OsString> {
        let options = format!(
            "--on-failure restart --copies 3 --failure-timeout {}ms --checkpoint-every {}ms --workers-per-node {} {}{}--",
            self.failure_timeout.as_millis(),
            self.checkpoint_every.as_millis(),
            self.workers_per_node,
            self.ranks.map(|ranks| format!("--ranks {ranks} ")).unwrap_or_default(),
            if self.rerun_children { "--rerun-children " } else { "" },
        );
        options.split(' ').map(Into::into).chain(program.iter().cloned()).collect()
    }
}

/// One run of the program.
struct Job {
    cluster: Cluster,
    machines: usize,
    timeout: Duration,
    dice: Rng,
    status: Option<i32>,
}

impl Job {
    fn logs(&self) -> String {
        (0..self.machines).map(|machine| self.cluster.log(machine)).collect()
    }

    /// Each restart's line, by its number.
    fn restart_lines(&self, machine: usize) -> Vec<usize> {
        let log = self.cluster.log(machine);
        log.split("lockclock: restart ").skip(1).filter_map(|it| it.split(':').next()?.parse().ok()).collect()
    }

    fn restarts(&self) -> usize {
        (0..self.machines).flat_map(|machine| self.restart_lines(machine)).max().unwrap_or(0)
    }

    /// The machine that runs `main` is the one that announced the last restart.
    fn mains_machine(&self) -> usize {
        (0..self.machines)
            .rev()
            .max_by_key(|&machine| self.restart_lines(machine).last().copied())
            .unwrap_or(0)
    }

    /// Waits until `is_due`, but no longer than `span`. False if the job has ended.
    fn wait(&mut self, span: Duration, is_due: impl Fn(&Self) -> bool) -> bool {
        let start = Instant::now();
        while self.status.is_none() && start.elapsed() < span && !is_due(self) {
            sleep(POLL);
            self.status = (0..self.machines).find_map(|machine| self.cluster.exit_status(machine)?.code());
        }
        self.status.is_none()
    }

    fn rest(&mut self, least: f64, most: f64) -> bool {
        let span = self.timeout.mul_f64(least + (most - least) * self.dice.f64());
        self.wait(span, |_| false)
    }

    /// Causes up to `most` faults, and then waits for the job's end. Gives their number.
    fn weather(&mut self, most: u32, gap: f64) -> io::Result<u32> {
        use Fault::*;
        let cuts = if self.cluster.network().can_cut() { &[ShortCut, LongCut, Mute][..] } else { &[] };
        let (kinds, mut struck, mut may_double) =
            ([&[Reboot, Kill, KillTwo, ShortPause, LongPause], cuts].concat(), 0, true);
        self.wait(RESTART_PATIENCE, |job| !job.cluster.workers(0).is_empty());
        while struck < most && self.rest(0.0, gap) {
            let fault = match kinds[self.dice.usize(..kinds.len())] {
                // Two of five leave a majority.
                KillTwo if !may_double || self.machines < 6 => Kill,
                fault => fault,
            };
            let victim =
                if self.dice.u8(..3) == 0 { self.mains_machine() } else { self.dice.usize(..self.machines) };
            println!("  {fault:?} of machine {victim}");
            may_double = !matches!(fault, KillTwo);
            self.strike(fault, victim)?;
            struck += if may_double { 1 } else { 2 };
        }
        self.wait(END_PATIENCE, |_| false);
        Ok(struck)
    }

    /// Returns when the machine is back, and the job has had time to do without it.
    fn strike(&mut self, fault: Fault, victim: usize) -> io::Result<()> {
        let (before, others) = (self.restarts(), (0..self.machines).filter(move |&it| it != victim));
        // A spare's loss causes no restart.
        let is_member = !self.cluster.nodes(victim).is_empty();
        let patience = if is_member { RESTART_PATIENCE } else { 3 * self.timeout };
        let await_restart = |job: &mut Self| job.wait(patience, |job| job.restarts() > before);
        match fault {
            Fault::Reboot => self.cluster.restart(victim)?,
            Fault::Kill | Fault::KillTwo => self.cluster.kill(victim),
            Fault::ShortPause | Fault::LongPause => self.cluster.pause(&[victim]),
            Fault::ShortCut | Fault::LongCut => {
                self.cluster.network().cut(others.flat_map(|it| [(victim, it), (it, victim)]))?
            }
            Fault::Mute => self.cluster.network().cut(others.map(|it| (victim, it)))?,
        }
        match fault {
            Fault::ShortPause | Fault::ShortCut => self.rest(0.1, 1.1),
            Fault::KillTwo => {
                let second = (victim + self.dice.usize(1..self.machines)) % self.machines;
                self.rest(0.9, 1.3);
                self.cluster.restart(second)?;
                self.rest(1.5, 1.5) && await_restart(self)
            }
            _ => await_restart(self),
        };
        match fault {
            Fault::Reboot => {}
            Fault::Kill | Fault::KillTwo => self.cluster.restart(victim)?,
            Fault::ShortPause | Fault::LongPause => self.cluster.resume(&[victim]),
            Fault::ShortCut | Fault::LongCut | Fault::Mute => self.cluster.network().heal()?,
        }
        Ok(())
    }
}
