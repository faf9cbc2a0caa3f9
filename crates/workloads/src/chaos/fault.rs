//! The faults, each of which can cost the job at most one machine.

use super::ambush;
use super::cluster::{Cluster, signal};
use super::network::Network;
use clap::ValueEnum;
use fastrand::Rng;
use rustix::process::Signal;
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;
use std::{fmt, io};

/// What can go wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// One worker is killed
    KillWorker,
    /// One worker stands still, perhaps for longer than the timeout
    PauseWorker,
    /// One node is killed, and the rest of its machine is not
    KillNode,
    /// One node stands still while its workers run, for about the timeout or much longer
    PauseNode,
    /// A machine is killed, and stays away until the job has repaired itself
    KillMachine,
    /// A machine is killed and started again at once, and may die again while it rejoins
    Reboot,
    /// A machine stands still for well under the timeout
    ShortPause,
    /// A machine stands still for about the timeout, or much longer
    LongPause,
    /// All machines stand still together, as when a scheduler suspends the job
    Suspend,
    /// A machine is cut off, both ways
    Cut,
    /// A machine hears nobody
    CutIncoming,
    /// Nobody hears a machine
    CutOutgoing,
    /// Two machines reach all but each other
    CutLink,
}

impl Kind {
    /// Whether it needs a network that can be cut.
    pub fn is_cut(self) -> bool {
        matches!(self, Self::Cut | Self::CutIncoming | Self::CutOutgoing | Self::CutLink)
    }

    /// Whether it needs a machine that has workers.
    pub fn strikes_a_worker(self) -> bool {
        matches!(self, Self::KillWorker | Self::PauseWorker)
    }

    /// How long it lasts, in hundredths of the failure timeout.
    fn span(self) -> Range<u32> {
        match self {
            Self::KillWorker | Self::KillNode | Self::KillMachine => 0..1,
            Self::ShortPause => 5..40,
            Self::Reboot | Self::PauseWorker => 0..150,
            _ => 70..300,
        }
    }
}

/// One fault, decided in full.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    kind: Kind,
    machine: usize,
    /// The far end of a cut link.
    other: usize,
    /// Chooses among the machine's processes, and among their steps.
    choice: usize,
    span: Duration,
}

impl Fault {
    /// A fault of this kind on `machine`, which takes `other` too if it needs two.
    pub fn new(kind: Kind, machine: usize, other: usize, timeout: Duration, rng: &mut Rng) -> Self {
        Self { kind, machine, other, choice: rng.usize(..), span: timeout * rng.u32(kind.span()) / 100 }
    }

    /// Whether it gives the job a reason to drop `machine`.
    pub fn endangers(&self, machine: usize) -> bool {
        match self.kind {
            Kind::KillWorker | Kind::PauseWorker | Kind::ShortPause | Kind::Suspend => false,
            Kind::CutLink => machine == self.machine || machine == self.other,
            _ => machine == self.machine,
        }
    }

    /// Causes the fault, and returns when any pause or cut is over.
    pub fn inflict(&self, cluster: &mut Cluster) -> io::Result<()> {
        let Self { machine, other, span, .. } = *self;
        let others = (0..cluster.network().addresses().len()).filter(|&peer| peer != machine);
        let (incoming, outgoing) =
            (others.clone().map(|peer| (peer, machine)), others.map(|peer| (machine, peer)));
        match self.kind {
            Kind::KillWorker => {
                let workers = cluster.workers(machine);
                let caught = ambush::freeze(&workers, self.choice);
                self.signal_one(&caught.map_or(workers, |pid| vec![pid]), Signal::KILL);
            }
            Kind::KillNode => self.signal_one(&cluster.nodes(machine), Signal::KILL),
            Kind::KillMachine => {
                ambush::freeze(&cluster.workers(machine), self.choice);
                cluster.kill(machine);
            }
            Kind::PauseWorker => self.pause_one(&cluster.workers(machine)),
            Kind::PauseNode => self.pause_one(&cluster.nodes(machine)),
            Kind::Reboot => {
                cluster.restart(machine)?;
                sleep(span);
                if self.choice.is_multiple_of(2) {
                    cluster.restart(machine)?;
                }
            }
            Kind::ShortPause | Kind::LongPause => cluster.pause_for(&[machine], span),
            Kind::Suspend => {
                let all = cluster.running();
                cluster.pause_for(&all, span);
            }
            Kind::Cut => self.cut(cluster.network(), incoming.chain(outgoing))?,
            Kind::CutIncoming => self.cut(cluster.network(), incoming)?,
            Kind::CutOutgoing => self.cut(cluster.network(), outgoing)?,
            Kind::CutLink => self.cut(cluster.network(), [(machine, other), (other, machine)])?,
        }
        Ok(())
    }

    fn signal_one(&self, pids: &[u32], which: Signal) {
        if let Some(index) = self.choice.checked_rem(pids.len()) {
            signal(pids[index], which);
        }
    }

    fn pause_one(&self, pids: &[u32]) {
        self.signal_one(pids, Signal::STOP);
        sleep(self.span);
        self.signal_one(pids, Signal::CONT);
    }

    fn cut(&self, network: &Network, pairs: impl IntoIterator<Item = (usize, usize)>) -> io::Result<()> {
        network.cut(pairs)?;
        sleep(self.span);
        network.heal()
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = self.kind.to_possible_value().expect("no kind is hidden");
        match self.kind {
            Kind::Suspend => write!(f, "{}", kind.get_name()),
            Kind::CutLink => {
                write!(f, "{} between machines {} and {}", kind.get_name(), self.machine, self.other)
            }
            _ => write!(f, "{} on machine {}", kind.get_name(), self.machine),
        }?;
        if !self.span.is_zero() {
            write!(f, " for {} ms", self.span.as_millis())?;
        }
        Ok(())
    }
}
