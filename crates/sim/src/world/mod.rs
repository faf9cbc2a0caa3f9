//! One job on simulated machines: the real nodes and the real workers' page logic, with nothing else real.

mod agenda;
mod disks;
mod faults;
mod handler;
mod host;
mod memory;
mod network;
mod pause;
mod process;
mod revival;
mod station;
mod watch;

pub(crate) use agenda::Agenda;
pub use disks::Data;
pub use memory::SharedImage;
pub use network::Weather;
pub(crate) use revival::{Lineage, Moment};
pub(crate) use station::Station;

use crate::program::{Task, Thread};
use crate::{Dice, Oracle, Tally, trace};
use disks::Disks;
use host::Host;
use lockclock_memory::Page;
use lockclock_protocol::job::{Ending, Job};
use lockclock_protocol::node::Node;
use lockclock_protocol::race::OnRace;
use lockclock_protocol::{Epoch, Machine, Slot, WorkerId};
use network::Network;
use process::Process;
use revival::Ward;
use std::cell::{Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::rc::Rc;
use std::time::Duration;

/// Events at one instant, beyond which something must be spinning.
const MOST_EVENTS_AT_ONCE: u32 = 1_000_000;

/// All that is fixed about a world.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The job's settings.
    pub job: Job,
    /// The network's noise.
    pub weather: Weather,
    /// The longest packet that a node may fill.
    pub packet_limit: usize,
    /// Pages present at which a worker's memory is crowded.
    pub room: usize,
    /// How often in a hundred requests a node hears that its machine is short of memory.
    pub shortages: u32,
    /// How often in a hundred a signal's handler interrupts a call, or does so once more.
    pub signals: u32,
    /// Pages that no worker can map, as if each had private bytes there.
    pub unshareable: Vec<Page>,
    /// Whether workers may die, so that releases must leave marks for the oracle.
    pub mortal: bool,
    /// What the job does about data races.
    pub races: OnRace,
}

/// What each worker runs when it starts. A worker without a task waits for [`World::assign`].
pub type Main = Box<dyn Fn(Thread) -> Option<Task>>;

/// The machines, the wires between them, and the oracle that watches.
pub struct World {
    setup: Setup,
    dice: Dice,
    agenda: Agenda<Event>,
    network: Network,
    hosts: Vec<Host>,
    disks: Option<Disks>,
    /// If the job is one incarnation of a job that restarts.
    ward: Option<Ward>,
    /// See [`Self::blackout`].
    blackout: Option<bool>,
    processes: BTreeMap<WorkerId, Process>,
    main: Main,
    oracle: Rc<RefCell<Oracle>>,
    /// Machines that a view may drop. It must drop no others.
    suspects: BTreeSet<Machine>,
    /// Calls that programs may still begin; then they compute until there are more.
    allowance: u64,
    parked: Vec<WorkerId>,
    /// The latest epoch that any node has seen.
    epoch: Epoch,
    ending: Option<Ending>,
    /// The pages that workers were waiting for when the job ended.
    wanted_at_end: Vec<Page>,
    last_outcome: Duration,
    /// Whether a story has made a racing store. Random programs make none.
    has_raced: bool,
    /// What the user has been told.
    pub warnings: Vec<String>,
    tally: Tally,
}

enum Event {
    Packet {
        from: Slot,
        to: Slot,
        bytes: Vec<u8>,
    },
    Timeout(Slot),
    /// A node has had a batch of inputs.
    Drain(Slot),
    /// Its disk has done a disk task.
    DiskTask(Slot),
    Blackout,
    /// The oldest message in a worker's ring reaches its node.
    ToNode(WorkerId),
    ToWorker(WorkerId),
    /// A program has finished computing.
    Resume(WorkerId),
    /// The deadline of a worker's n-th call.
    Deadline(WorkerId, u64),
    /// A worker that waits on a seat is woken, or has waited there long enough in its n-th call.
    SeatWoken(WorkerId),
    Impatience(WorkerId, u64),
    /// A signal's handler begins or goes on in its n-th call.
    Handler(WorkerId, u64),
    /// Its warden's request to stand still, or to look again, reaches a worker.
    Pause(WorkerId),
}

impl World {
    /// Starts every node.
    pub fn new(setup: Setup, dice: Dice, main: Main) -> Self {
        Self::with_data(setup, dice, main, None)
    }

    /// The same with `--data`.
    pub fn with_data(setup: Setup, dice: Dice, main: Main, data: Option<Data>) -> Self {
        let mut world = Self::switched_off(setup, dice, main, data);
        world.machines().for_each(|machine| world.restart(machine));
        world
    }

    fn switched_off(setup: Setup, mut dice: Dice, main: Main, mut data: Option<Data>) -> Self {
        let earlier = data.as_mut().and_then(|data| data.earlier.take());
        Self {
            hosts: Host::all(&setup, &mut dice),
            disks: data.map(|data| Disks::new(data, earlier.is_some())),
            ward: None,
            blackout: None,
            agenda: Agenda::new(),
            network: Network::new(setup.weather.clone()),
            processes: BTreeMap::new(),
            oracle: Rc::new(RefCell::new(earlier.unwrap_or_else(|| Oracle::new(&setup.job)))),
            suspects: BTreeSet::new(),
            allowance: u64::MAX,
            parked: Vec::new(),
            has_raced: false,
            warnings: Vec::new(),
            epoch: Epoch::FIRST,
            ending: None,
            wanted_at_end: Vec::new(),
            last_outcome: Duration::ZERO,
            tally: Tally::default(),
            setup,
            dice,
            main,
        }
    }

    /// Runs until `done`, and tells whether that came within `patience`.
    pub fn run_until(&mut self, patience: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let limit = self.now() + patience;
        let (mut instant, mut events) = (self.now(), 0);
        while !done(self) {
            let event = self.agenda.next(limit);
            trace::set_time(self.now());
            let Some(event) = event else { return false };
            events = if std::mem::replace(&mut instant, self.now()) == self.now() { events + 1 } else { 0 };
            assert!(events < MOST_EVENTS_AT_ONCE, "time stands still: something asks for its turn for ever");
            self.dispatch(event);
        }
        true
    }

    /// Lets time pass.
    pub fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    fn dispatch(&mut self, event: Event) {
        let paused_until = match event {
            Event::Packet { to: slot, .. }
            | Event::Timeout(slot)
            | Event::Drain(slot)
            | Event::DiskTask(slot) => self.host(slot).paused_until,
            Event::Blackout => Duration::ZERO,
            Event::ToNode(id) => self.host(self.processes[&id].slot).paused_until,
            Event::ToWorker(id)
            | Event::Resume(id)
            | Event::Deadline(id, _)
            | Event::Handler(id, _)
            | Event::SeatWoken(id)
            | Event::Impatience(id, _)
                if self.stands_still(id) =>
            {
                return self.process(id).pause.deferred.push(event);
            }
            Event::ToWorker(id)
            | Event::Pause(id)
            | Event::Resume(id)
            | Event::Deadline(id, _)
            | Event::Handler(id, _)
            | Event::SeatWoken(id)
            | Event::Impatience(id, _) => self.processes[&id].paused_until,
        };
        if paused_until > self.now() {
            let waking = self.dice.up_to(self.setup.weather.batch);
            return self.agenda.at(paused_until + waking, event);
        }
        match event {
            Event::Packet { bytes, .. } if self.is_muffled(&bytes) => {}
            Event::Packet { from, to, bytes } => {
                self.input(to, |node, now| node.handle_packet(from, &bytes, now))
            }
            Event::Timeout(slot) => self.timeout(slot),
            Event::Drain(slot) => self.drain(slot),
            Event::DiskTask(slot) => self.finish_disk_task(slot),
            Event::Blackout => self.black_out(),
            Event::ToNode(id) => self.ring_to_node(id),
            Event::ToWorker(id) => self.ring_to_worker(id),
            Event::Pause(id) => self.handle_pause(id),
            Event::Resume(id) => self.resume(id),
            Event::SeatWoken(id) => self.look_at_seat(id),
            Event::Impatience(id, call) => self.lose_patience(id, call),
            Event::Handler(id, call) => self.step_handler(id, call),
            Event::Deadline(id, call) => self.deadline(id, call),
        }
    }

    /// The time since the world began.
    pub fn now(&self) -> Duration {
        self.agenda.now()
    }

    /// The job's settings.
    pub fn job(&self) -> &Job {
        &self.setup.job
    }

    /// Every machine, up or not.
    pub fn machines(&self) -> impl Iterator<Item = Machine> + use<> {
        (0..self.job().machines).map(Machine)
    }

    /// The nodes that are running.
    pub fn nodes(&self) -> impl Iterator<Item = (Slot, &Node)> {
        (0..).map(Slot).zip(&self.hosts).filter_map(|(slot, host)| Some((slot, host.node.as_ref()?)))
    }

    /// The latest epoch that any node has seen.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// How the job ended, by the first of its members to say so.
    pub fn ending(&self) -> Option<&Ending> {
        self.ending.as_ref()
    }

    /// Whether `reason` names a page that a worker waited for, or a scratch page that a survivor had stored to, and that may have died with its owner.
    pub fn wanted_lost_page(&self, reason: &str) -> bool {
        let is_named = |page: Page| reason.contains(&format!("the page at {:#x} ", page.start().0));
        let (oracle, mut wanted) = (self.oracle(), self.wanted_at_end.clone());
        if self.job().outlives_workers() {
            wanted.extend(oracle.stored_by_survivors());
        }
        wanted.into_iter().any(|page| is_named(page) && oracle.may_be_lost(page))
    }

    /// How long it is since any call returned.
    pub fn stalled_for(&self) -> Duration {
        self.now() - self.last_outcome
    }

    /// The judge.
    pub fn oracle(&self) -> Ref<'_, Oracle> {
        self.oracle.borrow()
    }

    /// What has happened so far.
    pub fn tally(&self) -> Tally {
        self.tally + self.oracle().tally
    }

    /// What every node and worker is doing, for the report of a hang.
    pub fn describe(&self) -> String {
        let mut text = String::new();
        for (slot, node) in self.nodes() {
            _ = write!(text, "\n  {slot:?}: {:?}", node.status());
            node.engine()
                .iter()
                .flat_map(|engine| engine.locks())
                .for_each(|lock| _ = write!(text, "\n    {lock:?}"));
        }
        self.processes.iter().for_each(|(id, process)| _ = write!(text, "\n  {id:?} {process}"));
        text
    }

    fn host(&self, slot: Slot) -> &Host {
        &self.hosts[usize::from(slot.0)]
    }

    fn host_mut(&mut self, slot: Slot) -> &mut Host {
        &mut self.hosts[usize::from(slot.0)]
    }
}
