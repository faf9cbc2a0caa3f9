//! Memberships and links on a pretend network. After every step it checks the rule that all else rests
//! on: no node holds a lease once any view has dropped it.

use crate::membership::configuration::Configuration;
use crate::membership::{Membership, Turn, is_control_packet};
use crate::testing::Dice;
use crate::transport::{Links, Transmit};
use crate::types::job::Job;
use crate::{Epoch, NodeId, Slot, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(2);

pub struct Process {
    pub membership: Membership,
    pub id: Option<NodeId>,
    /// How it ended, if it has.
    pub end: Option<Turn>,
    pub paused: bool,
    links: Option<Links>,
    epoch: Epoch,
    /// Its clock's speed, in percent.
    rate: u64,
    inbox: Vec<(Slot, Vec<u8>)>,
}

pub struct Cluster {
    pub job: Job,
    pub processes: Vec<Option<Process>>,
    /// Machines of which the first cannot send to the second.
    pub cuts: BTreeSet<(u16, u16)>,
    /// What a machine's packets wait in its queues, each way.
    pub queues: BTreeMap<u16, Duration>,
    /// The same for the queue in front of a machine alone.
    pub inward_queues: BTreeMap<u16, Duration>,
    pub loss: u64,
    /// A machine whose port loses this share of the packets, each way, that are at least this long.
    pub bad_port: Option<(u16, u64, usize)>,
    /// The most steps that a packet takes beyond the first.
    pub jitter: u64,
    /// How far, in percent, the clocks of new processes may be off either way.
    pub drift: u64,
    pub dice: Dice,
    pub now: Time,
    flight: BTreeMap<(Time, u64), (Slot, Transmit)>,
    serial: u64,
}

impl Process {
    fn clock(&self, now: Time) -> Time {
        Time(now.0 * self.rate / 100)
    }

    fn step(&mut self, now: Time) -> Vec<Transmit> {
        let now = self.clock(now);
        for (from, bytes) in std::mem::take(&mut self.inbox) {
            if is_control_packet(&bytes) {
                assert!(self.membership.handle_packet(from, &bytes, now));
            } else if let Some(links) = &mut self.links {
                links.handle_packet(from, &bytes, now, |_, _| {}).ok();
            }
        }
        self.links.iter_mut().for_each(|links| links.handle_timeout(now));
        self.membership.handle_timeout(self.links.as_ref(), now);
        while let Some(turn) = self.membership.poll_turn() {
            if let Turn::Entered(id) = turn {
                self.id = Some(id);
                self.links = Some(Links::new(id, self.membership.configuration().job(), 1_400));
            } else {
                self.end = Some(turn);
            }
        }
        self.follow_view();
        std::iter::from_fn(|| {
            self.membership.poll_transmit().or_else(|| self.links.as_mut()?.poll_transmit(now))
        })
        .collect()
    }

    /// In each epoch it greets every member, and has its new copies filled at once.
    fn follow_view(&mut self) {
        let view = self.membership.configuration().view();
        let Some((me, links)) = self.id.zip(self.links.as_mut()).filter(|_| self.epoch < view.epoch) else {
            return;
        };
        self.epoch = view.epoch;
        links.set_members(view.nodes());
        view.nodes().for_each(|node| _ = links.send(node, b"hello"));
        let placement = self.membership.configuration().placement();
        for shard in view.shards().filter(|&shard| placement.awaits(shard, me)).collect::<Vec<_>>() {
            self.membership.handle_filled(shard, self.epoch);
        }
    }
}

impl Cluster {
    /// No process has started yet.
    pub fn empty(job: Job, seed: u64) -> Self {
        let processes = (0..job.slots()).map(|_| None).collect();
        let (cuts, queues, inward_queues, flight) = Default::default();
        Self {
            job,
            processes,
            cuts,
            queues,
            inward_queues,
            loss: 0,
            bad_port: None,
            jitter: 0,
            drift: 0,
            dice: Dice(seed),
            now: Time(0),
            flight,
            serial: 0,
        }
    }

    pub fn formed(job: Job) -> Self {
        let mut cluster = Self::empty(job, 0);
        cluster.form();
        cluster
    }

    pub fn form(&mut self) {
        (0..self.job.machines).for_each(|machine| self.start(machine));
        self.heal();
    }

    fn slots_of(&self, machine: u16) -> impl Iterator<Item = usize> + use<> {
        self.job.slots_on(crate::Machine(machine)).map(usize::from)
    }

    pub fn start(&mut self, machine: u16) {
        self.start_as(machine, &self.job.clone());
    }

    pub fn start_as(&mut self, machine: u16, job: &Job) {
        let rate = 100 - self.drift + self.dice.below(2 * self.drift + 1);
        for slot in self.slots_of(machine) {
            self.serial += 1;
            let membership =
                Membership::new(Slot(slot as u16), job, self.serial, Time(self.now.0 * rate / 100));
            let (id, end, paused, links, inbox) = Default::default();
            self.processes[slot] =
                Some(Process { membership, id, end, paused, links, epoch: Epoch(0), rate, inbox });
        }
    }

    pub fn kill(&mut self, machine: u16) {
        self.slots_of(machine).for_each(|slot| self.processes[slot] = None);
    }

    pub fn pause(&mut self, machine: u16, paused: bool) {
        for slot in self.slots_of(machine) {
            self.processes[slot].iter_mut().for_each(|process| process.paused = paused);
        }
    }

    /// Cuts `side` off from all other machines, both ways.
    pub fn isolate(&mut self, side: &[u16]) {
        for other in (0..self.job.machines).filter(|machine| !side.contains(machine)) {
            self.cuts.extend(side.iter().flat_map(|&machine| [(machine, other), (other, machine)]));
        }
    }

    /// Gives every link something to carry.
    pub fn chatter(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            let view = process.membership.configuration().view();
            process
                .links
                .iter_mut()
                .for_each(|links| view.nodes().for_each(|node| _ = links.send(node, b"work")));
        }
    }

    /// One machine's first node sends another's a message that fills a packet.
    pub fn send_large(&mut self, from: u16, to: u16) {
        let (noise, to) = (
            Vec::from_iter((0..1300).map(|_| self.dice.below(256) as u8)),
            self.on(to).id.expect("it is in"),
        );
        let process = self.processes[usize::from(self.job.slots_on(crate::Machine(from)).start)].as_mut();
        process.and_then(|process| process.links.as_mut()).expect("it is in").send(to, &noise);
    }

    /// Sends the excuses of a machine that is too busy to be driven.
    pub fn excuse(&mut self, machine: u16) {
        let from = Slot(machine * self.job.nodes_per_host);
        for transmit in self.on(machine).membership.excuses().collect::<Vec<_>>() {
            self.serial += 1;
            self.flight.insert((self.now, self.serial), (from, transmit));
        }
    }

    /// For so long, bulk from one machine's first node keeps reaching another's.
    pub fn haul(&mut self, from: u16, to: u16, span: Duration) {
        let (end, nodes) = (self.now + span, self.job.nodes_per_host);
        while self.now < end {
            let receiver = self.processes[usize::from(to * nodes)].as_mut().expect("it was started");
            receiver.membership.handle_bulk(Slot(from * nodes));
            self.step();
        }
    }

    pub fn on(&self, machine: u16) -> &Process {
        self.processes[usize::from(machine * self.job.nodes_per_host)].as_ref().expect("it was started")
    }

    pub fn living(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().flatten().filter(|process| process.end.is_none())
    }

    pub fn is_leased(&self, process: &Process) -> bool {
        process.membership.is_leased(process.clock(self.now))
    }

    /// The longest configuration that any process has.
    pub fn configuration(&self) -> &Configuration {
        let configurations =
            self.processes.iter().flatten().map(|process| process.membership.configuration());
        configurations
            .max_by_key(|configuration| configuration.view_changes().len())
            .expect("some process is left")
    }

    pub fn leading_machine(&self) -> u16 {
        let leader = self.living().find_map(|process| process.membership.leader());
        self.job.machine_of_node(leader.expect("there is a leader")).0
    }

    pub fn machines(&self) -> Vec<u16> {
        let machines =
            self.configuration().view().members.iter().map(|member| self.job.machine_of(member.slot).0);
        machines.collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        self.run_until(|cluster| cluster.now >= end);
    }

    /// Returns how long it took.
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(
                self.now - start < Duration::from_secs(100),
                "stuck after {:?}",
                self.configuration().view_changes()
            );
            self.step();
        }
        self.now - start
    }

    /// Runs until the members are exactly the living, all leased and agreed, with nothing left to repair.
    pub fn heal(&mut self) {
        self.run_until(|cluster| {
            let configuration = cluster.configuration();
            let is_whole = |process: &Process| {
                process.id.is_some_and(|id| configuration.is_in(id) && !configuration.is_joining(id))
                    && process.membership.configuration().view_changes() == configuration.view_changes()
                    && process.membership.leader().is_some_and(|leader| configuration.is_in(leader))
                    && cluster.is_leased(process)
            };
            cluster.living().all(is_whole)
                && cluster.living().count() == configuration.view().members.len()
                && configuration.voters().len() == configuration.voters_wanted()
                && configuration.under_replicated() == 0
        });
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        while let Some(entry) = self.flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (from, Transmit { to, bytes }) = entry.remove();
            if let Some(process) = &mut self.processes[to.index()] {
                process.inbox.push((from, bytes));
            }
        }
        for from in (0..self.job.slots()).map(Slot) {
            let running = self.processes[from.index()].as_mut().filter(|it| !it.paused && it.end.is_none());
            for transmit in running.map(|process| process.step(self.now)).unwrap_or_default() {
                let path = (self.job.machine_of(from).0, self.job.machine_of(transmit.to).0);
                let is_spoilt = self.bad_port.is_some_and(|(machine, loss, length)| {
                    (path.0 == machine) != (path.1 == machine)
                        && transmit.bytes.len() >= length
                        && self.dice.chance(loss)
                });
                if !self.cuts.contains(&path) && !is_spoilt && !self.dice.chance(self.loss) {
                    self.serial += 1;
                    let queues = [path.0, path.1].into_iter().filter_map(|end| self.queues.get(&end));
                    let queues = queues.chain(self.inward_queues.get(&path.1));
                    let queued = queues.filter(|_| path.0 != path.1).sum::<Duration>();
                    let delay = queued + STEP * self.dice.below(self.jitter + 1) as u32;
                    self.flight.insert((self.now + delay, self.serial), (from, transmit));
                }
            }
        }
        self.check();
    }

    fn check(&self) {
        let configuration = self.configuration();
        for process in self.processes.iter().flatten() {
            let is_dropped = process.id.is_some_and(|id| !configuration.view().has(id));
            assert!(!(is_dropped && self.is_leased(process)), "{:?} was dropped under its lease", process.id);
            let view_changes = process.membership.configuration().view_changes();
            assert!(
                view_changes.last() == configuration.view_changes()[..view_changes.len()].last(),
                "two nodes disagree"
            );
        }
    }
}
