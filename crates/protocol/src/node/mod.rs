//! A whole node: its membership, its links and its engine. The daemon and the simulator drive this.
//!
//! After each batch of inputs, drain [`Node::poll_event`] and [`Node::poll_transmit`], then sleep until
//! [`Node::poll_timeout`] or the next input. What waits for one peer is batched as it is polled.
//!
//! Why it is safe: workers are served only under the lease. While it is out, their requests wait outside
//! the engine and their replies inside the node. So by the time a view drops this node and its locks go
//! to others, it has stopped granting from its cached tokens, and no unlock here returns any more.

pub(crate) mod agent;
pub(crate) mod coordinator;
pub mod engine;
pub(crate) mod home;
mod news;
mod post;
mod service;
mod status;
mod waste;

pub use crate::context::Event;
pub use crate::membership::{FORMATION_PATIENCE, STRANDED_PATIENCE};
pub use crate::replication::Data;
pub use crate::transport::{LARGEST_PACKET, Signal, Transmit};
pub use status::{Status, Traffic};

use crate::disk::{DiskTask, Done};
use crate::membership::{Membership, Turn, is_control_packet};
use crate::transport::{Links, Refusal};
use crate::types::job::{Ending, Exit, Job, Shortage};
use crate::types::race::OnRace;
use crate::types::view::View;
use crate::wire::Peer;
use crate::wire::request::Request;
use crate::{NodeId, Slot, Time, WorkerId};
use engine::Engine;
use lockclock_memory::Image;
use service::Service;
use std::collections::VecDeque;
use std::time::Duration;
use tracing::{debug, info};

/// How long after the job's end a node serves those that have not heard of it: so many failure timeouts,
/// in case one of them has died, and a little more.
const LINGER_TIMEOUTS: u32 = 3;
const LINGER: Duration = Duration::from_secs(10);

/// The longest that a node stays after the job's end, for the sake of those that have yet to hear of it.
pub fn linger(failure_timeout: Duration) -> Duration {
    failure_timeout * LINGER_TIMEOUTS + LINGER
}

/// The most nodes that a [`Status`] names as out of reach.
const MAX_UNREACHED: usize = 4;

/// How long a dismissed node waits for its last messages to be acknowledged.
const DRAIN: Duration = Duration::from_secs(2);

enum FromWorker {
    Request(Request),
    Exit(Exit),
}

enum Phase {
    Running,
    /// The job is over, but others may still need this node.
    Ended {
        ending: Ending,
        dismissed: bool,
        leave_at: Time,
    },
    /// The last event, held back until the last packets have been polled.
    Leaving(Box<Event>),
    Gone,
}

/// One node of a job, with no I/O of its own.
#[derive(getset::Getters)]
pub struct Node {
    packet_limit: usize,
    now: Time,
    phase: Phase,
    membership: Membership,
    /// The service takes it, once this node is a member.
    image: Option<Box<dyn Image>>,
    service: Option<Service>,
    /// These two wait for the lease. Workers wait for their replies, which keeps both short.
    from_workers: VecDeque<(WorkerId, FromWorker)>,
    to_workers: VecDeque<Event>,
    events: VecDeque<Event>,
    /// What this node has sent.
    #[getset(get = "pub")]
    traffic: Traffic,
    data: Option<Data>,
    races: OnRace,
}

impl Node {
    /// A process that has just started in `slot`, to found the job or rejoin it. `boot` must differ for
    /// each start. Packets other than bulk will have at most `packet_limit` bytes, which is 64 or more.
    pub fn new(
        slot: Slot,
        job: Job,
        image: Box<dyn Image>,
        boot: u64,
        packet_limit: usize,
        now: Time,
    ) -> Self {
        Self {
            packet_limit,
            now,
            phase: Phase::Running,
            membership: Membership::new(slot, &job, boot, now),
            image: Some(image),
            service: None,
            from_workers: VecDeque::new(),
            to_workers: VecDeque::new(),
            events: VecDeque::new(),
            traffic: Traffic::default(),
            data: None,
            races: OnRace::default(),
        }
    }

    /// Makes a new node keep what it saves on disk. Either all nodes of a job do, or none.
    #[must_use]
    pub fn with_disk(self, opening: crate::disk::Opening, boot: u64) -> Self {
        Self { data: Some(Data { opening, nonce: boot }), ..self }
    }

    /// Keeps a new node out of a job that has formed without it.
    pub fn only_found(&mut self) {
        self.membership.only_found();
    }

    /// Says what a new node does about data races. All nodes of a job do the same.
    #[must_use]
    pub fn with_races(self, races: OnRace) -> Self {
        Self { races, ..self }
    }

    /// Takes a packet that the process in `from` is known to have sent.
    pub fn handle_packet(&mut self, from: Slot, bytes: &[u8], now: Time) {
        self.now = now;
        let taken = if from.0 >= self.job().slots() || !self.is_active() {
            false
        } else if is_control_packet(bytes) {
            self.membership.handle_packet(from, bytes, now)
        } else {
            self.handle_link_packet(from, bytes)
        };
        self.traffic.refused_packets += u64::from(!taken);
        self.follow_membership();
    }

    fn handle_link_packet(&mut self, from: Slot, bytes: &[u8]) -> bool {
        let Some(service) = &mut self.service else { return false };
        match service.handle_packet(from, bytes, self.now) {
            Ok(None) => { if bytes.len() > self.packet_limit {
                    self.membership.handle_bulk(from);
                }
                return true;
            }
            Ok(Some(NodeId(peer))) => self.stop(Event::GaveUp(format!(
                "node {peer} sent a message that cannot be read; run the same version of lockclock on every machine"
            ))),
Err(Refusal::Stranger(node)) => self.membership.handle_stranger(node),
Err(refusal) => debug!(from = from.0, "refusing a packet: {refusal}"),
        }
        false
    }

    /// Does what is due. Packets that have already arrived should be handled first.
    pub fn handle_timeout(&mut self, now: Time) {
        self.now = now;
        if let Some(service) = &mut self.service {
            service.handle_timeout(now);
        }
        self.membership.handle_timeout(self.service.as_ref().map(|service| &service.links), now);
        self.follow_membership();
    }

    /// Takes a worker's next request.
    pub fn handle_request(&mut self, worker: WorkerId, request: Request, now: Time) {
        self.now = now;
        self.from_workers.push_back((worker, FromWorker::Request(request)));
        self.serve_workers();
    }

    /// Learns that a worker's process has ended, after the last of its requests.
    pub fn handle_exit(&mut self, worker: WorkerId, exit: Exit, now: Time) {
        self.now = now;
        self.from_workers.push_back((worker, FromWorker::Exit(exit)));
        self.serve_workers();
    }

    /// Learns that an [`Event::Interrupted`] has been reached.
    pub fn handle_interrupted(&mut self, sender: Peer, now: Time) {
        self.now = now;
        if let Some(service) = &mut self.service {
            service.engine.handle_interrupted(sender);
        }
    }

    /// Learns what the machine lacks of memory.
    pub fn handle_shortage(&mut self, shortage: Shortage, now: Time) {
        self.now = now;
        if let Some(service) = self.service.as_mut()
            && self.membership.is_leased(now)
        {
            service.engine.handle_shortage(shortage);
        }
    }

    /// Learns how the last disk task went.
    pub fn handle_done(&mut self, done: Done) {
        self.engine_mut().handle_done(done);
    }

    /// The next task for the disk, once the last is done. Ask after each batch of inputs and events.
    pub fn poll_disk_task(&mut self) -> Option<DiskTask> {
        if self.is_active() { self.service.as_mut()?.engine.poll_disk_task() } else { None }
    }

    /// When to call [`Self::handle_timeout`], once events and packets have been drained.
    pub fn poll_timeout(&self) -> Option<Time> {
        let leave_at = match self.phase {
            Phase::Running => None,
            Phase::Ended { leave_at, .. } => Some(leave_at),
            Phase::Leaving(_) => return Some(self.now),
            Phase::Gone => return None,
        };
        let service = self.service.as_ref().and_then(Service::poll_timeout);
        Time::earlier(leave_at, Time::earlier(service, self.membership.poll_timeout()))
    }

    /// The next packet to send, of those that the last [`Self::poll_event`] found due.
    pub fn poll_transmit(&mut self, now: Time) -> Option<Transmit> {
        if let Some(transmit) = self.membership.poll_transmit() {
            self.traffic.count_control_message(transmit.bytes.len());
            return Some(transmit);
        }
        if !self.is_active() {
            return None;
        }
        let links = &mut self.service.as_mut()?.links;
        let transmit = links.poll_transmit(now)?;
        self.traffic.count_packet(transmit.bytes.len());
        self.traffic.overhead = links.overhead();
        Some(transmit)
    }

    /// The next thing for the driver to do. The lease is checked against this `now`, so it must be fresh.
    pub fn poll_event(&mut self, now: Time) -> Option<Event> {
        self.advance(now);
        let for_worker = if self.membership.is_leased(now) { self.to_workers.pop_front() } else { None };
        for_worker.or_else(|| self.events.pop_front()).or_else(|| self.take_last_event())
    }

    /// The last event, if the node is leaving and has sent its last packets.
    pub fn take_last_event(&mut self) -> Option<Event> {
        let Phase::Leaving(event) = &self.phase else { return None };
        let event = (!self.membership.has_transmit()).then(|| Event::clone(event))?;
        self.phase = Phase::Gone;
        Some(event)
    }

    /// Packets for a driver to keep at hand, and to send each [`Self::heartbeat_interval`] for as long as
    /// one call into this node keeps it busy. They stop the machine from being given up as silent.
    pub fn excuses(&self) -> impl Iterator<Item = Transmit> {
        self.membership.excuses()
    }

    /// How often the voters expect to hear from this node.
    pub fn heartbeat_interval(&self) -> Duration {
        self.membership.heartbeat_interval()
    }

    /// The job as this node sees it.
    pub fn status(&self) -> Status {
        let has_seen_job = self.membership.has_seen_job();
        let Some(service) = &self.service else { return Status { has_seen_job, ..Status::default() } };
        let configuration = self.membership.configuration();
        let unreached = service.links.out_of_reach(self.job().failure_timeout);
        Status {
            id: Some(service.me),
            epoch: Some(service.epoch),
            nodes: service.members.clone(),
            joining: configuration.view().nodes().filter(|&node| configuration.is_joining(node)).collect(),
            under_replicated: configuration.under_replicated(),
            leader: self.membership.leader(),
            voters: configuration.voters().to_vec(),
            leased: self.membership.is_leased(self.now),
            is_in_touch: self.membership.is_in_touch(),
            has_seen_job,
            is_over: self.membership.is_over(),
            out_of_reach: unreached.take(MAX_UNREACHED).map(|node| self.job().slot_of(node)).collect(),
        }
    }

    /// Checks what must hold between any two inputs. It is slow, so only the simulator calls it, at every step.
    ///
    /// # Panics
    /// If an invariant is broken.
    pub fn check_invariants(&self) {
        self.engine().inspect(|engine| engine.check_invariants());
    }

    /// The engine, once this node is a member.
    pub fn engine(&self) -> Option<&Engine> {
        self.service.as_ref().map(|service| &service.engine)
    }

    /// The engine of a member, for its disk and for the chores of a checkpoint.
    pub(crate) fn engine_mut(&mut self) -> &mut Engine {
        &mut self.service.as_mut().expect("the node is a member").engine
    }

    /// The latest view that this node knows, once it is a member.
    pub fn view(&self) -> Option<&View> {
        self.service.as_ref().map(|_| self.membership.configuration().view())
    }

    /// The job's settings, as settled by its formation once this node is a member.
    pub fn job(&self) -> &Job {
        self.membership.configuration().job()
    }

    fn is_active(&self) -> bool {
        matches!(self.phase, Phase::Running | Phase::Ended { .. })
    }

    fn serve_workers(&mut self) {
        if !self.membership.is_leased(self.now) {
            return;
        }
        let Some(service) = &mut self.service else { return };
        while let Some((worker, input)) = self.from_workers.pop_front() {
            match input {
                FromWorker::Request(request) => service.engine.handle_request(worker, request),
                FromWorker::Exit(exit) => service.engine.handle_exit(worker, exit),
            }
        }
    }

    fn follow_membership(&mut self) {
        while let Some(turn) = self.membership.poll_turn() {
            match turn {
                Turn::Entered(me) => self.enter(me),
                Turn::Refused(reason) => {
                    self.end(Ending::failed(reason));
                    self.stop(Event::Finished);
                }
                Turn::Expelled => self.stop(Event::Expelled),
                Turn::Stranded(reason) => self.stop(Event::GaveUp(reason)),
                Turn::Farewell(slot, ending) => {
                    self.end(ending);
                    self.dismiss();
                    self.service.iter_mut().for_each(|service| service.links.close(slot));
                }
            }
        }
        let (is_active, view) = (self.is_active(), self.membership.configuration().view());
        if let Some(service) = self.service.as_mut().filter(|service| is_active && service.epoch < view.epoch)
        {
            // A peer whose farewell was lost is dropped like a dead one. That is no news to a node that is only draining.
            if let Phase::Ended { dismissed: true, leave_at, .. } = &mut self.phase {
                *leave_at = self.now;
                return;
            }
            let before = service.handle_view(view);
            let joined = view.members.iter().filter(|member| !before.contains(member)).copied().collect();
            let lost = before.into_iter().filter(|member| !view.has(member.id)).collect();
            self.events.push_back(Event::NewView { epoch: view.epoch, lost, joined });
        }
    }

    /// A founder starts in the first epoch however late it is, since its workers and copies date from then.
    fn enter(&mut self, me: NodeId) {
        let image = self.image.take().expect("a node enters the job once");
        let job = self.job();
        let view = if job.generation_of(me) == 0 {
            View::first(job)
        } else {
            self.membership.configuration().view().clone()
        };
        let mut engine = Engine::new(me, job.clone(), view.clone(), image, self.data);
        engine.set_races(self.races);
        self.service = Some(Service::new(me, engine, Links::new(me, job, self.packet_limit), &view));
    }

    fn advance(&mut self, now: Time) {
        self.now = now;
        if !self.is_active() {
            return;
        }
        self.serve_workers();
        if let Some(service) = &mut self.service {
            service.flush(&mut self.traffic, now);
            while let Some((shard, epoch)) = service.engine.poll_fill() {
                self.membership.handle_filled(shard, epoch);
            }
        }
        while let Some(event) = self.service.as_mut().and_then(|service| service.engine.poll_event()) {
            self.pass_on(event);
        }
        if let Phase::Ended { ending, dismissed, leave_at } = &self.phase {
            if !self.membership.is_leased(now) {
                // The workers are being stopped: a lease that came back must not start or answer one.
                self.to_workers.clear();
            }
            let is_drained = || self.service.as_ref().is_none_or(|service| service.links.are_drained());
            if *leave_at <= now || (*dismissed && is_drained()) {
                if *dismissed {
                    let is_acquaintance = |slot| self.service.iter().any(|it| it.links.is_used(slot));
                    self.membership.say_farewell(ending.clone(), is_acquaintance);
                }
                self.stop(Event::Finished);
            }
        }
    }

    /// Queues one of the engine's events. Those for workers wait for the lease.
    fn pass_on(&mut self, event: Event) {
        match event {
            Event::Reply { .. }
            | Event::Collect(_)
            | Event::Interrupt { .. }
            | Event::Interrupted(_)
            | Event::Remind { .. }
            | Event::Start { .. } => self.to_workers.push_back(event),
            Event::Ended(ending) => self.end(ending),
            Event::Finished => self.dismiss(),
            Event::Refused(_) | Event::GaveUp(_) => self.stop(event),
            _ => self.events.push_back(event),
        }
    }

    fn end(&mut self, ending: Ending) {
        if let Phase::Running = self.phase {
            info!(status = ending.status, reason = ending.reason, "the job has ended");
            self.events.push_back(Event::Ended(ending.clone()));
            let leave_at = self.now + linger(self.job().failure_timeout);
            self.membership.note_end();
            self.phase = Phase::Ended { ending, dismissed: false, leave_at };
            self.service.iter_mut().for_each(|service| service.links.hurry(self.now));
        }
    }

    fn dismiss(&mut self) {
        if let Phase::Ended { dismissed, leave_at, .. } = &mut self.phase {
            *dismissed = true;
            *leave_at = (*leave_at).min(self.now + DRAIN);
        }
    }

    /// Once the job is over, whatever stops this node is no failure.
    fn stop(&mut self, last: Event) {
        self.membership.leave();
        match self.phase {
            Phase::Running => self.phase = Phase::Leaving(last.into()),
            Phase::Ended { .. } => self.phase = Phase::Leaving(Event::Finished.into()),
            Phase::Leaving(_) | Phase::Gone => {}
        }
    }
}
