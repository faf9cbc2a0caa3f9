//! The event loop: one turn takes all the input that is ready, and only then sends, so that messages batch.

use crate::aside::{Aside, Farewell};
use crate::clock::{self, now};
use crate::control::{Notice, Order, Plan};
use crate::launcher::Launcher;
use crate::net::{Contact, MAX_PACKET, Network};
use crate::seal::{Lane, random};
use crate::snapshot::Snapshot;
use crate::source::Source;
use crate::workers::Workers;
use lockclock_protocol::job::{Ending, Exit, Mode, Welcome};
use lockclock_protocol::node::{Event, Node};
use lockclock_protocol::{NodeId, Slot, Time, WorkerId};
use mio::{Events, Poll};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

/// Events taken from the kernel in one turn.
const MAX_EVENTS: usize = 256;
/// How long workers that have left may take over their exit, once the node itself is finished.
const EXIT_GRACE: Duration = Duration::from_secs(10);
/// The longest sleep while the node is winding down.
const ENDING_PACE: Duration = Duration::from_millis(20);
/// How a worker ends whose process could not be started, as in a shell.
const NOT_STARTED: Exit = Exit::Status(126);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    /// The job is over, and others may still need this node to learn that.
    Ended,
    /// The protocol has no more need of this node, since that time.
    Finished(Time),
    /// The node is out of the job.
    Left,
}

/// A running node.
pub struct Daemon<'a> {
    slot: Slot,
    plan: Plan,
    node: Node,
    network: Network,
    workers: Workers,
    launcher: &'a Launcher,
    farewell: Farewell,
    phase: Phase,
}

impl<'a> Daemon<'a> {
    pub fn new(slot: Slot, plan: Plan, network: Network, workers: Workers, launcher: &'a Launcher) -> Self {
        let boot = u64::from_le_bytes(random());
        let node = Node::new(slot, plan.job.clone(), boot, network.packet_limit(), now());
        Self {
            slot,
            plan,
            node,
            network,
            workers,
            launcher,
            farewell: Farewell::default(),
            phase: Phase::Running,
        }
    }

    /// Serves until the job is over, or goes on without this node.
    pub fn run(&mut self, mut poll: Poll) -> io::Result<()> {
        let mut events = Events::with_capacity(MAX_EVENTS);
        let spin = Duration::from_micros(lockclock_sys::futex::knob("NS"));
        let (mut active, mut idle) = (now(), false);
        loop {
            self.transmit();
            let spinning = now() - active < spin;
            if spinning && idle { std::thread::yield_now(); }
            if self.is_done() {
                self.launcher.tell(Notice::Snapshot(self.snapshot(None)));
                return Ok(());
            }
            // After a stop, the wait is interrupted. What has arrived must be seen before any timeout.
            while let Err(error) = poll.poll(&mut events, if spinning { Some(Duration::ZERO) } else { self.sleep() }) {
                if error.kind() != io::ErrorKind::Interrupted {
                    return Err(error);
                }
            }
            self.workers.woke();
            for event in &events {
                match event.token().into() {
                    Source::Exit(worker) => self.bury(worker),
                    Source::Helper => self.attend_helpers(),
                    _ => self.network.handle_event(event),
                }
            }
            self.receive_packets();
            idle = !self.receive_requests() && events.is_empty();
            let now = now();
            if !idle { active = now; }
            if self.node.poll_timeout().is_some_and(|due| due <= now) {
                self.node.handle_timeout(now);
            }
        }
    }

    fn is_done(&self) -> bool {
        match self.phase {
            Phase::Running | Phase::Ended => false,
            Phase::Finished(since) => {
                self.farewell.is_over(now()) && (self.workers.count() == 0 || now() >= since + EXIT_GRACE)
            }
            Phase::Left => true,
        }
    }

    /// How long the next poll may sleep.
    fn sleep(&mut self) -> Option<Duration> {
        let protocol = self.node.poll_timeout().map(|due| due - now());
        let ending = (self.phase != Phase::Running).then_some(ENDING_PACE);
        let sleep = [protocol, self.network.due(), ending].into_iter().flatten().min();
        if sleep == Some(Duration::ZERO) || self.workers.may_sleep() { sleep } else { Some(Duration::ZERO) }
    }

    fn receive_packets(&mut self) {
        let mut asides = Vec::new();
        self.network.receive(now(), |lane, from, bytes| match lane {
            Lane::Link => self.node.handle_packet(from, bytes, now()),
            Lane::Aside => asides.extend(postcard::from_bytes(bytes).map(|aside| (from, aside))),
            Lane::Hello | Lane::Preface => {}
        });
        for (from, aside) in asides {
            self.handle_aside(from, aside);
        }
    }

    fn receive_requests(&mut self) -> bool {
        let mut any = false;
        while let Some((worker, request)) = self.workers.receive() {
            any = true;
            match request {
                Ok(request) => self.node.handle_request(worker, request, now()),
                Err(garbled) => self.warn(format!("worker {} is stopped: {garbled}", worker.0)),
            }
        }
        any
    }

    fn transmit(&mut self) {
        loop {
            while let Some(event) = self.node.poll_event(now()) {
                self.handle_event(event);
            }
            let now = now();
            while let Some(transmit) = self.node.poll_transmit(now) {
                self.network.send(transmit.to, Lane::Link, &transmit.bytes, now);
            }
            match self.node.poll_event(now) {
                Some(event) => self.handle_event(event),
                None => break,
            }
        }
        if let Some(gatherer) = self.farewell.poll_due(now()) {
            self.send_aside(gatherer, &Aside::Tell(self.snapshot(None)));
        }
        // Packets first: they have further to go, and a worker that wakes may take this core.
        self.network.flush();
        self.workers.flush();
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Reply { worker, reply } => self.workers.send(worker, &reply),
            Event::Start { worker, start } if self.phase == Phase::Running => {
                if let Err(error) = self.workers.start(&Welcome { worker, job: self.plan.job.clone(), start })
                {
                    self.fail_to_start(worker, &error);
                }
            }
            Event::Start { .. } => {}
            Event::Warning(text) => self.warn(text),
            Event::NewView { lost, joined, .. } => {
                let [lost, joined] = [lost, joined].map(|nodes| nodes.iter().map(|node| node.slot).collect());
                self.launcher.tell(Notice::Changed { lost, joined });
            }
            Event::Ended(_) if self.phase != Phase::Running => {}
            Event::Ended(ending) => {
                self.phase = Phase::Ended;
                self.launcher.tell(Notice::Snapshot(self.snapshot(None)));
                self.launcher.tell(Notice::Ended(ending));
                self.workers.stop(self.plan.job.mode == Mode::Threads);
                if self.plan.apart {
                    self.farewell.begin(self.slot, &self.node.status(), now());
                }
            }
            Event::Finished => self.phase = Phase::Finished(now()),
            Event::Expelled => self.leave("was dropped from the job, having been silent or cut off".into()),
            Event::GaveUp(why) => self.leave(format!("gave up: {why}")),
        }
    }

    fn leave(&mut self, how: String) {
        self.phase = Phase::Left;
        self.workers.stop(false);
        self.launcher.tell(Notice::Left(how));
    }

    fn warn(&self, text: String) {
        self.launcher.tell(Notice::Warning(text));
    }

    fn fail_to_start(&mut self, worker: WorkerId, error: &io::Error) {
        self.warn(error.to_string());
        self.node.handle_exit(worker, NOT_STARTED, now());
    }

    fn bury(&mut self, worker: WorkerId) {
        let Some(remains) = self.workers.reap(worker) else { return };
        for request in remains.requests {
            self.node.handle_request(worker, request, now());
        }
        self.node.handle_exit(worker, remains.exit, now());
        self.launcher.tell(Notice::Exited { worker, exit: remains.exit, died: remains.died });
    }

    fn attend_helpers(&mut self) {
        while let Some((worker, started)) = self.workers.poll_started() {
            match started {
                Ok(pid) => self.launcher.tell(Notice::Started { worker, pid }),
                Err(error) => self.fail_to_start(worker, &error),
            }
        }
        while let Ok(order) = self.launcher.orders.try_recv() {
            match order {
                Order::Survey { round, others } => self.survey(round, &others),
                Order::Stop(ending) => self.stop(ending),
                Order::Bind(_) | Order::Go => {}
            }
        }
    }

    /// Ends the job here, and tells every other node, each of which does the same.
    fn stop(&mut self, ending: Ending) {
        if self.phase == Phase::Running {
            let (me, aside) = (self.slot, Aside::Stop(ending.clone()));
            for other in (0..self.plan.job.slots()).map(Slot).filter(|&other| other != me) {
                self.send_aside(other, &aside);
            }
            self.handle_event(Event::Ended(ending));
            self.handle_event(Event::Finished);
        }
    }

    fn survey(&mut self, round: u64, others: &[Slot]) {
        let snapshot = self.snapshot(Some(round));
        // A node that is still outside the job tries every machine, so that the next survey can say why.
        for (slot, &contact) in (0..).map(Slot).zip(&snapshot.contacts) {
            if contact != Contact::Made && slot != self.slot && slot.0 % self.plan.job.nodes_per_host == 0 {
                self.network.greet(slot, now());
            }
        }
        self.launcher.tell(Notice::Snapshot(snapshot));
        others.iter().for_each(|&other| self.send_aside(other, &Aside::Ask(round)));
    }

    fn handle_aside(&mut self, from: Slot, aside: Aside) {
        match aside {
            Aside::Ask(round) => self.send_aside(from, &Aside::Tell(self.snapshot(Some(round)))),
            Aside::Tell(snapshot) if snapshot.slot == from => {
                if snapshot.round.is_none() {
                    self.farewell.handle_answer(from);
                    self.send_aside(from, &Aside::Thanks);
                }
                self.launcher.tell(Notice::Snapshot(snapshot));
            }
            Aside::Tell(_) => {}
            Aside::Stop(ending) => self.stop(ending),
            Aside::Thanks => self.farewell.handle_answer(from),
        }
    }

    fn send_aside(&mut self, to: Slot, aside: &Aside) {
        let bytes = postcard::to_stdvec(aside).expect("an aside can be encoded");
        if bytes.len() <= MAX_PACKET {
            self.network.send(to, Lane::Aside, &bytes, now());
        }
    }

    fn snapshot(&self, round: Option<u64>) -> Box<Snapshot> {
        let (status, traffic) = (self.node.status(), self.node.traffic());
        let mut figures = self.workers.figures();
        figures.wire = self.network.wire();
        figures.bytes_by_purpose = traffic.by_purpose().map(|(name, bytes)| (name.into(), bytes)).collect();
        figures.counters = self.node.engine().map(|engine| by_name(engine.counters())).unwrap_or_default();
        figures.counters.insert("resent_packets".into(), traffic.resent_packets);
        let mut shards = FxHashMap::<NodeId, usize>::default();
        for copy in self.node.view().iter().flat_map(|view| &view.chains).flat_map(|chain| &chain.copies) {
            *shards.entry(copy.node).or_default() += 1;
        }
        let workers = self.workers.states();
        Box::new(Snapshot {
            slot: self.slot,
            round,
            pid: std::process::id(),
            contacts: if status.id.is_none() { self.network.contacts() } else { Vec::new() },
            shards: status.nodes.iter().map(|node| shards.get(&node.id).copied().unwrap_or(0)).collect(),
            status,
            starting: self.workers.count() - workers.len(),
            workers,
            busiest: self.workers.busiest(),
            figures,
            resident_bytes: resident_bytes().unwrap_or(0),
            processor_time: clock::processor_time(),
        })
    }
}

/// The numeric fields of a struct, so that a new counter reaches the report without being listed here.
fn by_name(counters: &impl serde::Serialize) -> BTreeMap<String, u64> {
    let Ok(serde_json::Value::Object(fields)) = serde_json::to_value(counters) else {
        return BTreeMap::new();
    };
    fields.into_iter().filter_map(|(name, value)| Some((name, value.as_u64()?))).collect()
}

fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * lockclock_memory::PAGE_SIZE as u64)
}
