//! The daemon's part: drives a node with packets, rings and a clock of its own.

use super::memory::SharedImage;
use super::{Event, Setup, Station, World};
use crate::{Dice, trace};
use lockclock_protocol::job::Ending;
use lockclock_protocol::job::{Lack, Shortage};
use lockclock_protocol::node::{self, Node, Transmit};
use lockclock_protocol::restart::{Chore, Chores, Findings};
use lockclock_protocol::types::view::Member;
use lockclock_protocol::{NodeId, Slot, Time, WorkerId};
use std::time::Duration;

const MILLION: u64 = 1_000_000;

/// A slot, and the node in it.
pub struct Host {
    pub node: Option<Node>,
    pub image: SharedImage,
    pub paused_until: Duration,
    pub station: Station,
    clock: Clock,
    /// When the node asked to be woken.
    alarm: Option<Duration>,
    draining: bool,
}

/// A machine's monotonic clock, which starts anywhere and runs a little fast or slow.
#[derive(Clone, Copy)]
struct Clock {
    start: u64,
    micros_per_second: u64,
}

impl Clock {
    fn read(self, now: Duration) -> Time {
        Time(self.start + now.as_micros() as u64 * self.micros_per_second / MILLION)
    }

    /// The first true time at which it reads `time`.
    fn reaches(self, time: Time) -> Duration {
        let ticks = time.0.saturating_sub(self.start).saturating_mul(MILLION);
        Duration::from_micros(ticks.div_ceil(self.micros_per_second))
    }
}

impl Host {
    pub fn all(setup: &Setup, dice: &mut Dice) -> Vec<Self> {
        let drift = setup.weather.drift;
        let clocks = (0..setup.job.machines).map(|_| Clock {
            start: dice.roll(0..=100 * MILLION),
            micros_per_second: dice.pick(&[MILLION - drift, MILLION, MILLION + drift]),
        });
        let host = |clock| Self {
            node: None,
            image: SharedImage::default(),
            paused_until: Duration::ZERO,
            station: Station::default(),
            clock,
            alarm: None,
            draining: false,
        };
        clocks.flat_map(|clock| (0..setup.job.nodes_per_host).map(move |_| host(clock))).collect()
    }
}

impl World {
    pub(super) fn boot(&mut self, slot: Slot) {
        let (boot, now) = (self.dice.roll(0..=u64::MAX), self.host(slot).clock.read(self.now()));
        trace::set_actor(trace::Actor::Node(slot));
        let job = self.job().clone();
        let image = SharedImage::default();
        self.host_mut(slot).image = image.clone();
        let mut node = Node::new(slot, job, Box::new(image), boot, self.setup.packet_limit, now)
            .with_races(self.setup.races);
        if let Some(disks) = &self.disks {
            node = node.with_disk(disks.opening, boot);
        }
        self.stop_disk(slot);
        self.host_mut(slot).node = Some(node);
        self.input(slot, |_, _| {});
    }

    /// Gives a node an input, if it is running, and soon collects its outputs.
    pub(super) fn input(&mut self, slot: Slot, give: impl FnOnce(&mut Node, Time)) {
        let host = &mut self.hosts[usize::from(slot.0)];
        let Some(node) = &mut host.node else { return };
        trace::set_actor(trace::Actor::Node(slot));
        give(node, host.clock.read(self.agenda.now()));
        node.check_invariants();
        if !std::mem::replace(&mut host.draining, true) {
            self.agenda.after(self.dice.up_to(self.setup.weather.batch), Event::Drain(slot));
        }
    }

    /// Tells a node that its machine would like so many pages of memory back.
    pub fn run_short(&mut self, slot: Slot, pages: usize) {
        self.lack(slot, Lack { wanted: pages, needed: pages, ..Lack::default() });
    }

    /// The same in full.
    pub fn lack(&mut self, slot: Slot, lack: Lack) {
        self.input(slot, |node, now| node.handle_shortage(Shortage::Pages(lack), now));
    }

    /// Has a node do a chore for which it needs no other.
    pub fn do_local_chore(&mut self, slot: Slot, chore: Chore) -> Findings {
        let mut findings = None;
        self.input(slot, |node, now| findings = Chores::default().begin(chore, node, now));
        findings.expect("it is done at once")
    }

    pub(super) fn timeout(&mut self, slot: Slot) {
        let now = self.now();
        if self.host_mut(slot).alarm.take_if(|alarm| *alarm <= now).is_some() {
            self.input(slot, Node::handle_timeout);
        }
    }

    pub(super) fn drain(&mut self, slot: Slot) {
        let host = &mut self.hosts[usize::from(slot.0)];
        host.draining = false;
        let Some(node) = &mut host.node else { return };
        trace::set_actor(trace::Actor::Node(slot));
        let now = host.clock.read(self.agenda.now());
        host.station.begin_chore(node, now);
        let mut events = Vec::new();
        while let Some(event) = node.poll_event(now) {
            match event {
                node::Event::Reply { worker: WorkerId::CHECKPOINTER, reply } => {
                    host.station.handle_reply(reply, node, now)
                }
                event => events.push(event),
            }
        }
        let transmits: Vec<_> = std::iter::from_fn(|| node.poll_transmit(now)).collect();
        node.check_invariants();
        let wanted = node.poll_timeout().map(|time| host.clock.reaches(time));
        if let Some(time) = wanted.filter(|&time| host.alarm.is_none_or(|alarm| time < alarm)) {
            host.alarm = Some(time);
            self.agenda.at(time, Event::Timeout(slot));
        }
        transmits.into_iter().for_each(|transmit| self.transmit(slot, transmit));
        events.into_iter().for_each(|event| self.act_on(slot, event));
        self.wake_seats(slot);
        self.call_warden_if(self.host(slot).station.findings.is_some(), slot);
        self.begin_disk_task(slot);
    }

    fn transmit(&mut self, from: Slot, Transmit { to, bytes }: Transmit) {
        self.tally.count_packet(self.agenda.now(), &bytes);
        for arrival in self.network.carry(from, to, &bytes, self.agenda.now(), &mut self.dice) {
            self.agenda.at(arrival, Event::Packet { from, to, bytes: bytes.clone() });
        }
    }

    fn act_on(&mut self, slot: Slot, event: node::Event) {
        if !matches!(event, node::Event::Reply { .. } | node::Event::Collect(_)) {
            tracing::info!("{event:?}");
            self.tell_warden(slot, &event);
        }
        match event {
            node::Event::Reply { worker, reply } => self.reply(worker, &reply),
            node::Event::Collect(worker) => self.collect(worker),
            node::Event::Interrupt { .. } | node::Event::Interrupted(_) | node::Event::Remind { .. } => {
                unreachable!("no simulated worker interrupts others, or has its stores ordered")
            }
            node::Event::Start { worker, .. } => self.spawn(worker, slot),
            node::Event::Died(death) => {
                assert!(self.oracle().may_be_dead(death.worker), "the user was wrongly told of {death:?}")
            }
            node::Event::Warning(text) => {
                self.tally.damaged_disks += u64::from(text.contains("damaged"));
                self.warnings.push(text);
            }
            node::Event::PageLost(_) => self.oracle.borrow_mut().ask_to_stop(),
            node::Event::Raced(at) => {
                assert!(self.has_raced, "a race was found at {at:?}, and the program has none")
            }
            node::Event::NewView { epoch, lost, .. } => {
                self.tally.views += u64::from(epoch > self.epoch);
                self.epoch = self.epoch.max(epoch);
                lost.into_iter().for_each(|member| self.dropped(member));
            }
            node::Event::Ended(ending) => self.ended(slot, ending),
            node::Event::Finished => self.host_mut(slot).node = None,
            node::Event::Refused(error) => panic!("{slot:?} refused a message: {error}"),
            node::Event::Expelled | node::Event::GaveUp(_) => self.halt(slot),
        }
    }

    /// From now on the node's workers count as dead, though they may be running still.
    fn dropped(&mut self, member: Member) {
        let machine = self.job().machine_of(member.slot);
        let excused = self.suspects.contains(&machine) || self.ending.is_some();
        assert!(excused, "{member:?} was dropped, though its machine had not failed");
        self.bury(member.id);
    }

    pub(super) fn bury(&mut self, node: NodeId) {
        let started = self.processes.iter().filter(|(_, process)| process.node == node).map(|(&id, _)| id);
        let dealt = self.job().first_workers().filter(|&(_, founder)| founder == node).map(|(id, _)| id);
        let mut oracle = self.oracle.borrow_mut();
        oracle.lose_node(node);
        started.chain(dealt).for_each(|id| oracle.die(id));
    }

    /// A node that never got into the job has only its own end to tell.
    fn ended(&mut self, slot: Slot, ending: Ending) {
        let engine = self.host(slot).node.as_ref().and_then(Node::engine);
        let counters = engine.map(|engine| engine.counters().clone()).unwrap_or_default();
        self.tally.recalls += counters.pages_surrendered;
        self.tally.loose_releases += counters.loose_releases;
        self.tally.debts_carried += counters.debts_carried;
        self.tally.breaches += counters.breaches;
        self.tally.bookings += counters.bookings;
        self.tally.pages_moved += counters.pages_moved;
        self.tally.pages_stored += counters.pages_stored;
        self.tally.mesh_meetings += counters.mesh_meetings;
        self.tally.pages_lent += counters.pages_lent;
        self.tally.zeroes_freed += counters.zeroes_freed;
        self.tally.pages_spilled += counters.pages_spilled;
        let member = self.host(slot).node.as_ref().is_some_and(|node| node.status().id.is_some());
        if self.ending.is_none() && (member || self.suspects.is_empty()) {
            self.wanted_at_end = self.processes.values().flat_map(|process| process.wanted_pages()).collect();
            self.ending = Some(ending);
        }
        if let Some(engine) = self.hosts[usize::from(slot.0)].node.as_ref().and_then(Node::engine) {
            self.tally.blocks_forgotten += engine.counters().blocks_forgotten;
            self.tally.locks_forgotten += engine.counters().locks_forgotten;
        }
        self.processes.values_mut().filter(|process| process.slot == slot).for_each(|process| process.stop());
    }
}
