//! Many real nodes under paced sections, with none of the checks that make a [`World`](lockclock_sim::World) too slow for that.
//!
//! Its workers are only their requests. Each section checks the count in its record, and rewrites all of that record.

use lockclock_memory::{Address, Image, PAGE_SIZE, Page, PageBytes, PageDiff};
use lockclock_protocol::call::Access;
use lockclock_protocol::job::{Consistency, Job, Mode, OnFailure, SHARED_BASE};
use lockclock_protocol::node::{Event, Node};
use lockclock_protocol::request::{Done, Promise, Release, Reply, Request, Unlocked, Within};
use lockclock_protocol::{Limits, LockId, Slot, Time, WorkerId};
use lockclock_sim::SharedImage;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::time::Duration;

const RECORD_BYTES: usize = 320;
const RECORDS_PER_PAGE: u64 = (PAGE_SIZE / RECORD_BYTES) as u64;
/// What IP, UDP and sealing add to a packet.
const HEADER_BYTES: u64 = 55;
const HOP: Duration = Duration::from_millis(1);

/// The traffic of `lockclock bench`, with locks chosen at a Zipf exponent of 0.5.
#[derive(Clone, Copy)]
pub struct Load {
    pub machines: u16,
    pub nodes_per_host: u16,
    pub workers: u32,
    pub locks: u64,
    pub records_per_lock: u64,
    pub sections_per_s: f64,
    pub copies: u8,
    pub limits: Limits,
}

/// For each section.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub packets: f64,
    pub wire_bytes: f64,
    /// From its acquire to its unlock's return.
    pub hops: f64,
}

enum Input {
    Packet(Slot, Vec<u8>),
    Timeout,
    Arrival(WorkerId),
}

#[derive(Default)]
struct Worker {
    mapped: FxHashSet<Page>,
    arrival: Time,
    began: Option<Time>,
    /// Its lock and record, until it has released them.
    section: Option<(LockId, Address)>,
}

struct Host {
    node: Node,
    image: SharedImage,
    alarm: Option<Time>,
}

pub struct Rig {
    load: Load,
    hosts: Vec<Host>,
    workers: FxHashMap<WorkerId, Worker>,
    agenda: BTreeMap<(Time, u64), (Slot, Input)>,
    inputs: u64,
    now: Time,
    dice: fastrand::Rng,
    counts: FxHashMap<Address, u8>,
    sections: u64,
    waited: Duration,
}

fn place(record: u64) -> Address {
    let (page, index) = (record / RECORDS_PER_PAGE, record % RECORDS_PER_PAGE);
    Address(SHARED_BASE.0 + page * PAGE_SIZE as u64 + index * RECORD_BYTES as u64)
}

impl Rig {
    pub fn new(load: Load) -> Self {
        let job = Job {
            machines: load.machines,
            nodes_per_host: load.nodes_per_host,
            dealing: NonZeroU16::MIN.into(),
            racks: Default::default(),
            guests: 0,
            count_main: true,
            is_checked: false,
            copies: load.copies,
            mode: Mode::Ranks(load.workers),
            consistency: Consistency::Auto,
            regime: OnFailure::Continue.into(),
            failure_timeout: Duration::from_secs(1),
            memory: 1 << 37,
            cache: None,
            limits: load.limits,
        };
        let host = |slot| {
            let image = SharedImage::default();
            let node =
                Node::new(Slot(slot), job.clone(), Box::new(image.clone()), slot.into(), 8900, Time(0));
            Host { node, image, alarm: None }
        };
        let hosts = (0..job.slots()).map(host).collect();
        let (workers, agenda, inputs, now, counts, sections, waited) = Default::default();
        let dice = fastrand::Rng::with_seed(1);
        let mut rig = Self { load, hosts, workers, agenda, inputs, now, dice, counts, sections, waited };
        (0..job.slots()).for_each(|slot| rig.drain(Slot(slot)));
        rig
    }

    /// Runs so many more sections.
    pub fn run(&mut self, sections: u64) -> Cost {
        let (before, goal) = (self.totals(), self.sections + sections);
        while self.sections < goal {
            let ((now, _), (slot, input)) = self.agenda.pop_first().expect("nodes always have timers");
            self.now = now;
            let Host { node, alarm, .. } = &mut self.hosts[slot.index()];
            match input {
                Input::Packet(from, bytes) => node.handle_packet(from, &bytes, now),
                Input::Timeout if alarm.take_if(|alarm| *alarm <= now).is_none() => continue,
                Input::Timeout => node.handle_timeout(now),
                Input::Arrival(worker) => self.acquire(slot, worker),
            }
            self.drain(slot);
        }
        let after = self.totals();
        let [packets, wire_bytes, micros] =
            [0, 1, 2].map(|it| (after[it] - before[it]) as f64 / sections as f64);
        Cost { packets, wire_bytes, hops: micros / HOP.as_micros() as f64 }
    }

    fn totals(&self) -> [u64; 3] {
        let traffic = || self.hosts.iter().map(|host| host.node.traffic());
        let packets = traffic().map(|it| it.packets).sum();
        let bytes: u64 = traffic().map(|it| it.bytes).sum();
        [packets, bytes + packets * HEADER_BYTES, self.waited.as_micros() as u64]
    }

    fn plan(&mut self, at: Time, slot: Slot, input: Input) {
        self.inputs += 1;
        self.agenda.insert((at.max(self.now), self.inputs), (slot, input));
    }

    fn drain(&mut self, slot: Slot) {
        while let Some(event) = self.hosts[slot.index()].node.poll_event(self.now) {
            match event {
                Event::Start { worker, .. } => {
                    self.workers.insert(worker, Worker { arrival: self.now, ..Worker::default() });
                    self.go_on(slot, worker, &Done::default());
                }
                Event::Reply { worker, reply: Reply::Done(done) } => self.go_on(slot, worker, &done),
                Event::Reply { .. } => {}
                event => panic!("{slot:?}: {event:?}"),
            }
        }
        while let Some(transmit) = self.hosts[slot.index()].node.poll_transmit(self.now) {
            self.plan(self.now + HOP, transmit.to, Input::Packet(slot, transmit.bytes));
        }
        let Host { node, alarm, .. } = &mut self.hosts[slot.index()];
        if let Some(due) = node.poll_timeout().filter(|&due| alarm.is_none_or(|alarm| due < alarm)) {
            *alarm = Some(due);
            self.plan(due, slot, Input::Timeout);
        }
    }

    fn await_arrival(&mut self, slot: Slot, id: WorkerId) {
        let gap = -(1.0 - self.dice.f64()).ln() * f64::from(self.load.workers) / self.load.sections_per_s;
        let worker = self.workers.entry(id).or_default();
        worker.arrival = worker.arrival + Duration::from_secs_f64(gap);
        let arrival = worker.arrival;
        self.plan(arrival, slot, Input::Arrival(id));
    }

    fn acquire(&mut self, slot: Slot, id: WorkerId) {
        let Load { locks, records_per_lock, .. } = self.load;
        let [least, most] = [0.5, locks as f64 + 0.5].map(f64::sqrt);
        let rank = ((least + (most - least) * self.dice.f64()).powi(2) - 0.5) as u64;
        // A prime, so that the busy locks are not neighbours.
        let first = rank * 7919 % locks * records_per_lock;
        let (lock, record) = (LockId(place(first)), place(first + self.dice.u64(..records_per_lock)));
        let worker = self.workers.entry(id).or_default();
        (worker.section, worker.began) = (Some((lock, record)), Some(self.now));
        let (written, counting) = Default::default();
        let request = Request::Acquire { lock, wait: true, written, unlocked: Within::NOWHERE, counting };
        self.hosts[slot.index()].node.handle_request(id, request, self.now);
    }

    fn go_on(&mut self, slot: Slot, id: WorkerId, done: &Done) {
        let (worker, host) = (self.workers.entry(id).or_default(), &mut self.hosts[slot.index()]);
        let Some((lock, record)) = worker.note(done) else {
            // One worker of each node first reads a packed table, so that no section has to fetch its page.
            let is_first = id.0 < u32::from(self.load.machines * self.load.nodes_per_host);
            let reads = is_first && worker.began.is_none() && self.load.records_per_lock == 1;
            let mut table = (0..if reads { self.load.locks } else { 0 }).map(place);
            if let Some(address) = table.find(|record| !worker.mapped.contains(&record.page())) {
                return host.node.handle_request(
                    id,
                    Request::Fetch { address, access: Access::Read },
                    self.now,
                );
            }
            if let Some(began) = worker.began {
                (self.sections, self.waited) = (self.sections + 1, self.waited + (self.now - began));
            }
            return self.await_arrival(slot, id);
        };
        let page = record.page();
        let Some(old) = worker.read(page, done, &mut host.image) else {
            return host.node.handle_request(
                id,
                Request::Fetch { address: record, access: Access::Read },
                self.now,
            );
        };
        let (count, bytes) =
            (self.counts.entry(record).or_default(), record.offset()..record.offset() + RECORD_BYTES);
        assert!(old[bytes.clone()] == [*count; RECORD_BYTES], "{id:?} finds an old record at {record:?}");
        *count = count.wrapping_add(1);
        let (mut new, time) = (old, done.time.next(id.0));
        new[bytes].fill(*count);
        let release = Release {
            lock,
            changes: [(page, PageDiff::diff(&old, &new, time))].into_iter().collect(),
            opened: vec![page],
            stack: Page(0)..Page(0),
            time,
            keep: false,
            leaves_cut_section: false,
            promise: Promise::IfChanged,
            unlocked: Unlocked::Ignored,
        };
        worker.section = None;
        host.node.handle_request(id, Request::Release(release), self.now);
    }
}

impl Worker {
    /// Takes in an answer, and gives the section that is open.
    fn note(&mut self, done: &Done) -> Option<(LockId, Address)> {
        done.stale
            .iter()
            .flat_map(|&(block, pages)| block.pages(pages))
            .for_each(|page| _ = self.mapped.remove(&page));
        self.mapped.extend(done.granted.iter().flat_map(|grant| grant.block.pages(grant.pages)));
        self.section
    }

    fn read(&self, page: Page, done: &Done, image: &mut SharedImage) -> Option<PageBytes> {
        let mut bytes = [0; PAGE_SIZE];
        match done.bypasses.iter().find(|bypass| bypass.page == page) {
            Some(bypass) => {
                bytes[bypass.offset.into()..][..bypass.bytes.len()].copy_from_slice(&bypass.bytes)
            }
            None if self.mapped.contains(&page) => image.read(page, std::slice::from_mut(&mut bytes)),
            None => return None,
        }
        Some(bytes)
    }
}
