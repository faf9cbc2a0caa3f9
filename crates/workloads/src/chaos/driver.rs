//! The fault driver: runs the workload, strikes it with one fault after another, and has the records checked.
//!
//! The promises cover one machine's failure at a time, so each fault waits until the job has repaired the last and
//! passed barriers again. A machine that rejoins brings no ranks, so a job wears out, and a new one follows it.

use super::blackout::Mishap;
use super::check::{self, Promise, Records, Verdict, Violation};
use super::cluster::Cluster;
use super::dealer::Dealer;
use super::fault::{Fault, Kind};
use super::network::{Network, Starter};
use super::options::Chaos;
use super::record::{self, RecordError};
use super::workload::stop_file;
use clap::ValueEnum;
use fastrand::Rng;
use std::path::Path;
use std::process::Command;
use std::rc::Rc;
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{fs, io};

/// How long a healed job may take to repair itself and go on, or to finish, before that counts as a hang.
const HANG: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);
/// What no injected fault leaves in a log.
const CRASHES: [&str; 7] = ["panicked", "SIGABRT", "SIGBUS", "SIGSEGV", "signal 6", "signal 7", "signal 11"];
/// Keeps one job's records small enough to check in memory.
const MOST_FAULTS_PER_JOB: u32 = 20;
/// How long an attempt to resume lives, at most, when it is to be cut short.
const BRIEF_MILLIS: u64 = 250;

/// Why a fault test could not be carried out.
#[derive(Debug, thiserror::Error)]
pub enum ChaosError {
    /// A file or a process could not be made.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The records could not be read.
    #[error(transparent)]
    Record(#[from] RecordError),
    /// Cuts were asked for by name.
    #[error("cuts need network namespaces, and those cannot be made here: {0}")]
    CannotCut(io::Error),
    /// Not even a fresh job can take a fault.
    #[error("the job is too small to lose a machine, or as many as --at-once; raise --machines or --workers")]
    TooSmall,
}

impl Chaos {
    /// Runs the test with the command at `lockclock`, printing what happens. True if every promise was kept.
    pub fn run(&self, lockclock: &Path) -> Result<bool, ChaosError> {
        let seed = self.seed.unwrap_or_else(|| fastrand::u32(..).into());
        let fresh = || std::env::temp_dir().join(format!("lockclock-chaos-{:08x}", fastrand::u32(..)));
        let folder = std::path::absolute(self.keep.clone().unwrap_or_else(fresh))?;
        fs::create_dir(&folder)
            .map_err(|error| io::Error::other(format!("{}: {error}", folder.display())))?;
        println!("seed {seed}, records in {}", folder.display());
        let mut driver = Driver::new(self, lockclock, Rc::new(self.network()?), seed);
        for job in 1.. {
            let folder = folder.join(format!("job-{job}"));
            let verdict = driver.run_job(&folder)?;
            if !verdict.passed() {
                println!(
                    "{verdict}\nFAILED with seed {seed}: the records and logs are in {}",
                    folder.display()
                );
                return Ok(false);
            }
            println!("job {job} passed: {}", verdict.extent());
            if self.keep.is_none() {
                fs::remove_dir_all(folder)?;
            }
            if driver.faults == self.faults {
                break;
            }
        }
        if self.keep.is_none() {
            fs::remove_dir(folder)?;
        }
        let Driver { faults, needless_drops, .. } = driver;
        println!("PASSED with seed {seed}: {faults} faults, {needless_drops} machines dropped without cause");
        Ok(true)
    }

    fn network(&self) -> Result<Network, ChaosError> {
        let starter: Starter = Rc::new(|program| Command::new(program));
        match Network::isolated(self.machines.into(), starter.clone()) {
            Ok(network) => Ok(network),
            Err(error) if self.kinds.iter().any(|kind| kind.is_cut()) => Err(ChaosError::CannotCut(error)),
            Err(error) => {
                println!("no machine will be cut off: {}", ChaosError::CannotCut(error));
                Ok(Network::loopback(self.machines.into(), starter))
            }
        }
    }
}

/// Why a job did not get to its end.
enum Halt {
    /// It hung, crashed, or ended by itself.
    Failed(String),
    Error(ChaosError),
}

impl<E: Into<ChaosError>> From<E> for Halt {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

struct Driver<'a> {
    options: &'a Chaos,
    lockclock: &'a Path,
    network: Rc<Network>,
    rng: Rng,
    dealer: Dealer,
    faults: u32,
    blackouts: u16,
    /// How often the job has been started again.
    resumptions: u16,
    needless_drops: usize,
}

impl<'a> Driver<'a> {
    fn new(options: &'a Chaos, lockclock: &'a Path, network: Rc<Network>, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut kinds =
            if options.kinds.is_empty() { Kind::value_variants() } else { &options.kinds }.to_vec();
        kinds.retain(|kind| !kind.is_cut() || network.can_cut());
        let dealer = Dealer::new(rng.fork(), kinds, options.failure_timeout, options.threads.is_some());
        Self {
            options,
            lockclock,
            network,
            rng,
            dealer,
            faults: 0,
            blackouts: 0,
            resumptions: 0,
            needless_drops: 0,
        }
    }

    fn run_job(&mut self, folder: &Path) -> Result<Verdict, ChaosError> {
        fs::create_dir(folder)?;
        let arguments = self.options.arguments(self.lockclock, folder, self.rng.u64(..), 0);
        let has_disks = self.options.blackouts > 0;
        let mut cluster = Cluster::start(self.network.clone(), self.lockclock, folder, arguments, has_disks)?;
        let outcome = self.torment(&mut cluster, folder);
        drop(cluster);
        let mut verdict = check::check_folder(folder, Records::Complete)?;
        match outcome {
            Ok(()) => {}
            Err(Halt::Failed(evidence)) => {
                verdict.violations.push(Violation { promise: Promise::Progress, evidence })
            }
            Err(Halt::Error(error)) => return Err(error),
        }
        Ok(verdict)
    }

    fn torment(&mut self, cluster: &mut Cluster, folder: &Path) -> Result<(), Halt> {
        self.await_recovery(cluster, folder)?;
        self.wear_out(cluster, folder)?;
        while self.blackouts < self.options.blackouts {
            self.black_out(cluster, folder)?;
            self.wear_out(cluster, folder)?;
        }
        finish(cluster, folder)
    }

    /// Causes the faults that come before the next blackout, or as many as the job can take.
    fn wear_out(&mut self, cluster: &mut Cluster, folder: &Path) -> Result<(), Halt> {
        let share =
            (self.options.faults - self.faults) / u32::from(self.options.blackouts - self.blackouts + 1);
        let (first, last) = (self.faults, self.faults + share.min(MOST_FAULTS_PER_JOB));
        while self.faults < last {
            let count = u32::from(self.options.at_once).min(last - self.faults) as usize;
            let targets = cluster.running().into_iter().map(|at| (at, cluster.workers(at).len())).collect();
            match self.dealer.deal(count, targets) {
                Some(faults) => self.strike(&faults, cluster, folder)?,
                None if self.faults == first => return Err(ChaosError::TooSmall.into()),
                None => break,
            }
        }
        Ok(())
    }

    fn black_out(&mut self, cluster: &mut Cluster, folder: &Path) -> Result<(), Halt> {
        let mishap = Mishap::ALL[usize::from(self.blackouts) % Mishap::ALL.len()];
        let machine = self.rng.usize(..usize::from(self.options.machines));
        self.blackouts += 1;
        println!("blackout {}: {}", self.blackouts, mishap.describe(machine));
        mishap.prepare(&cluster.disk(machine))?;
        if mishap == Mishap::DiesFirst {
            cluster.kill(machine);
        }
        sleep(self.options.failure_timeout * self.rng.u32(20..150) / 100);
        cluster.kill_all();
        mishap.inflict(&cluster.disk(machine), &mut self.rng)?;
        if mishap == Mishap::Twice {
            self.resume(cluster, folder)?;
            sleep(Duration::from_millis(self.rng.u64(..BRIEF_MILLIS)));
        }
        self.resume(cluster, folder)?;
        self.await_recovery(cluster, folder)
    }

    fn resume(&mut self, cluster: &mut Cluster, folder: &Path) -> io::Result<()> {
        self.resumptions += 1;
        let seed = self.rng.u64(..);
        cluster.start_again(self.options.arguments(self.lockclock, folder, seed, self.resumptions))
    }

    fn strike(
        &mut self,
        faults: &[(Duration, Fault)],
        cluster: &mut Cluster,
        folder: &Path,
    ) -> Result<(), Halt> {
        let mut lost = cluster.running();
        for (gap, fault) in faults {
            sleep(*gap);
            self.faults += 1;
            println!("fault {}: {fault}", self.faults);
            fault.inflict(cluster)?;
        }
        self.await_recovery(cluster, folder)?;
        lost.retain(|&machine| cluster.exit_status(machine).is_some());
        for &machine in &lost {
            if !faults.iter().any(|(_, fault)| fault.endangers(machine)) {
                println!("machine {machine} was dropped without cause");
                self.needless_drops += 1;
            }
        }
        if lost.is_empty() || self.options.no_rejoin {
            return Ok(());
        }
        lost.into_iter().try_for_each(|machine| cluster.restart(machine))?;
        self.await_recovery(cluster, folder)
    }

    /// Waits until the job has looked repaired for a whole timeout, since a machine that was silent for nearly that
    /// long may still be dropped, and has done a whole round meanwhile.
    fn await_recovery(&self, cluster: &mut Cluster, folder: &Path) -> Result<(), Halt> {
        let mut calm_since = None;
        await_that("the job to repair itself and go on", || {
            if cluster.running().is_empty() {
                return Err(Halt::Failed("the job ended before it was told to".to_owned()));
            }
            if !cluster.is_repaired() {
                calm_since = None;
                return Ok(false);
            }
            let barrier = record::last_barrier(folder)?;
            let (time, first_barrier) = *calm_since.get_or_insert((Instant::now(), barrier));
            Ok(time.elapsed() >= self.options.failure_timeout && barrier > first_barrier + 2)
        })
    }
}

/// Ends the job. It would survive a crash of lockclock's own as it does any other, so the logs are searched too.
fn finish(cluster: &mut Cluster, folder: &Path) -> Result<(), Halt> {
    let survivors = cluster.running();
    fs::write(stop_file(folder), "")?;
    await_that("the job to finish", || Ok(cluster.running().is_empty()))?;
    for machine in 0..cluster.network().addresses().len() {
        let log = cluster.log(machine);
        if let Some(line) = log.lines().find(|line| CRASHES.iter().any(|sign| line.contains(sign))) {
            return Err(Halt::Failed(format!("machine {machine} said: {line}")));
        }
        if let Some(status) = cluster.exit_status(machine).filter(|status| !status.success())
            && survivors.contains(&machine)
        {
            return Err(Halt::Failed(format!("machine {machine} finished with {status}")));
        }
    }
    Ok(())
}

fn await_that(what: &str, mut holds: impl FnMut() -> Result<bool, Halt>) -> Result<(), Halt> {
    let start = Instant::now();
    while !holds()? {
        if start.elapsed() > HANG {
            return Err(Halt::Failed(format!("waited {HANG:?} for {what}")));
        }
        sleep(POLL);
    }
    Ok(())
}
