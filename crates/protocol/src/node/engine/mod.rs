//! One node's agent and home, and the epochs that fence them.
//!
//! Why it is safe. Failure has one path. On entering an epoch a node drops every message of earlier ones,
//! voids each token that no worker is using, and reports to the homes what it still holds and what it has
//! not seen saved. A home serves nothing until every member has reported. So within an epoch each lock has
//! one token, and nothing that a dropped node sends later, or sent and is still on its way, has any effect.

mod disk;

use super::agent::Agent;
use super::home::Home;
use super::news::NewsCounts;
use super::post::Post;
use crate::context::{Context, Event, Races};
pub use crate::context::{Counters, SectionWaits, TICK};
pub use crate::lock::LockStatus;
use crate::registry::{Ask, Roster};
use crate::replication::{Data, Startup};
use crate::types::job::{Death, Ending, Exit, Job, Mode, Shortage};
use crate::types::race::OnRace;
use crate::types::view::View;
use crate::wire::request::Request;
use crate::wire::{FromCoordinator, Inconsistency, Message, Peer, PeerError, ToCoordinator, WellFormed};
use crate::{Epoch, Machine, NodeId, ShardId, WorkerId};
use lockclock_memory::{Image, PageMap};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use tracing::{debug, info, trace, warn};

/// Everything that a node does for locks, pages and barriers.
pub struct Engine {
    cx: Context,
    agent: Agent,
    home: Home,
    post: Post,
    news: NewsCounts,
    /// The epoch that each peer last announced.
    peers: FxHashMap<NodeId, Epoch>,
    /// Messages of epochs that this node has yet to enter.
    early: Vec<(NodeId, Epoch, Message)>,
    /// Requests that came while the home was recovering.
    parked: Vec<(NodeId, Message)>,
    /// A shard has no copy left, or this node has given up, so nothing more may be done.
    halted: bool,
    /// With `--data`, until the copies are in place.
    startup: Option<Box<Startup>>,
}

impl Engine {
    /// A node that founds the job, if the view is the first, or else joins it with nothing.
    pub fn new(me: NodeId, job: Job, view: View, image: Box<dyn Image>, data: Option<Data>) -> Self {
        let cx = Context::new(me, job, view.clone(), image);
        let (home, startup) = (Home::new(&cx), data.map(|data| Box::new(Startup::new(data))));
        let (agent, post, news, peers, early, parked) = Default::default();
        let mut engine = Self { cx, agent, home, post, news, peers, early, parked, halted: false, startup };
        if data.is_some() {
            engine.cx.log_writer = Some(Box::default());
        } else {
            engine.agent.start_first_workers(&mut engine.cx);
            if view.epoch != Epoch::FIRST {
                engine.enter(view, Epoch(0));
            }
        }
        engine
    }

    /// Says what the job does about data races, before its workers have stored anything.
    pub(super) fn set_races(&mut self, policy: OnRace) {
        self.cx.races = Races::new(policy, &self.cx.job);
    }

    /// To be told before a later epoch of the members that have yet to acknowledge some message.
    pub(super) fn note_unacknowledged(&mut self, members: Vec<NodeId>) {
        self.cx.roll_call.unacknowledged = members;
    }

    /// Enters a later epoch.
    pub fn handle_view(&mut self, view: View) {
        match self.startup {
            _ if view.epoch <= self.cx.view.epoch || self.halted => {}
            Some(_) => self.handle_view_in_startup(view),
            None => self.enter(view, self.cx.view.epoch),
        }
    }

    /// Takes the next message of a member's link.
    pub fn handle_message(&mut self, from: NodeId, message: Message) {
        if let Message::Entered(epoch) = message {
            self.peers.insert(from, epoch);
        } else if let Message::Depth(depth) = message {
            self.cx.hops.handle_announcement(from, depth);
        } else if !message.is_well_formed() {
            self.refuse(from, Inconsistency::Malformed, &message);
        } else if let Message::Time(time) = message {
            self.cx.time = self.cx.time.max(time);
        } else if let Message::Reading(reading) = message {
            self.cx.image.clock_words().latest_reading.fetch_max(reading, SeqCst);
        } else if let Message::News(node, count) = message {
            if self.news.note(node, count) {
                self.cx.image.clock_words().news_elsewhere.fetch_add(1, SeqCst);
            }
        } else if !self.halted {
            self.cx.hops.handle_message(from, &message);
            self.admit(from, self.peers.get(&from).copied().unwrap_or(Epoch::FIRST), message);
            self.run();
        }
    }

    /// Takes a worker's next request.
    pub fn handle_request(&mut self, worker: WorkerId, request: Request) {
        if !self.halted {
            self.cx.hops.handle_request(worker);
            match request {
                Request::Mail(to, mail) => {
                    self.agent.count_call(worker, &mail, &mut self.cx);
                    self.post.send(worker, to, mail, &mut self.cx)
                }
                Request::Interrupt(kind) => self.agent.ordering.interrupt(worker, kind, &mut self.cx),
                Request::Cede => self.agent.ordering.cede(worker, &mut self.cx),
                Request::Label(label) if request.is_in_range() => self.cx.races.label(label),
                Request::Raced(page, clash) if request.is_in_range() => {
                    self.cx.note_clash(page, self.cx.races.are_sought_on(page).then_some(clash))
                }
                request => self.agent.handle_request(worker, request, &mut self.cx),
            }
            self.run();
        }
    }

    /// Learns that an [`Event::Interrupted`] has been reached.
    pub fn handle_interrupted(&mut self, sender: Peer) {
        if !self.halted && self.cx.view.has(sender.node) {
            self.cx.send(sender.node, Message::Interrupted(sender.worker));
            self.run();
        }
    }

    /// The pages that have been spilled since the last time.
    pub fn take_spilled(&mut self) -> lockclock_memory::PageMap {
        self.agent.pages.take_spilled()
    }

    /// The pages that are waiting for their turn to be spilled.
    pub fn leaving_pages(&self) -> PageMap {
        self.agent.pages.leaving(&self.cx)
    }

    /// Has these go first among them.
    pub fn expedite(&mut self, pages: &PageMap) {
        self.agent.pages.expedite(pages);
    }

    /// Learns what the machine lacks of memory.
    pub fn handle_shortage(&mut self, shortage: Shortage) {
        if !self.halted && self.startup.is_none() {
            match shortage {
                Shortage::Pages(lack) => self.agent.handle_lack(lack, &mut self.cx),
                Shortage::Fatal { capacity } => self.cx.ask_registry(Ask::OutOfMemory(self.cx.me, capacity)),
            }
            self.run();
        }
    }

    /// Learns that a worker's process has ended, after the last of its requests.
    pub fn handle_exit(&mut self, worker: WorkerId, exit: Exit) {
        if !self.halted {
            self.cx.hops.handle_exit(worker);
            self.post.handle_exit(worker, &mut self.cx);
            self.agent.handle_exit(worker, exit, &mut self.cx);
            self.run();
        }
    }

    /// What a checkpoint keeps of the registry, if this node is its primary.
    pub fn roster(&self) -> Option<Roster> {
        self.cx.is_primary(ShardId::REGISTRY).then(|| self.home.chains.registry().roster())
    }

    /// The written pages of this node's shards, by the machine that has their master copies.
    pub fn masters(&self) -> BTreeMap<Machine, PageMap> {
        let mut masters = BTreeMap::<_, PageMap>::new();
        for (node, block, pages) in self.home.masters(&self.cx) {
            masters.entry(self.cx.job.machine_of_node(node)).or_default().add([(block, pages)]);
        }
        masters
    }

    /// Has a job that has just been formed go on with the threads of a checkpoint.
    pub fn reinstate(&mut self, roster: Roster) {
        if roster.living().count() > 1 {
            self.agent.pages.note_threads();
        }
        if self.cx.is_primary(ShardId::REGISTRY) {
            self.cx.ask_registry(Ask::Reinstate(roster));
        }
        self.run();
    }

    /// The pages that have been discarded since the last call, of which an earlier checkpoint may have bytes.
    pub fn take_discarded(&mut self) -> PageMap {
        self.agent.pages.take_discarded()
    }

    /// The pages that workers can write without a fault.
    pub fn open_pages(&self) -> PageMap {
        self.agent.pages.open_pages()
    }

    /// Starts to fetch the pages that a checkpoint is to read here.
    pub fn read_ahead(&mut self, pages: &lockclock_memory::PageMap) {
        self.agent.pages.read_ahead(pages, &mut self.cx);
        self.run();
    }

    /// Whether [`Self::handle_tick`] should be called within [`TICK`].
    pub fn wants_tick(&self) -> bool {
        !self.halted
            && (self.agent.wants_tick()
                || self.home.wants_tick()
                || self.cx.log_writer.as_ref().is_some_and(|it| it.wants_tick()))
    }

    /// Sends what was held back in the hope of company.
    pub fn handle_tick(&mut self) {
        if !self.halted {
            self.cx.hops.handle_tick();
            self.agent.handle_tick(&mut self.cx);
            self.home.handle_tick(&mut self.cx);
            self.cx.tell_observers();
            self.run();
        }
    }

    /// Whether [`Self::end_lingering`] should be called within part of a round trip.
    pub fn has_lingering_tokens(&self) -> bool {
        !self.halted && self.agent.locks.has_lingering_tokens()
    }

    /// Passes on the tokens that have waited for their last holders to come back.
    pub fn end_lingering(&mut self) {
        if !self.halted {
            self.cx.hops.handle_tick();
            self.agent.end_lingering(&mut self.cx);
            self.run();
        }
    }

    /// Whether [`Self::take_up_recalls`] should be called within some round trips.
    pub(super) fn has_put_off_recalls(&self) -> bool {
        !self.halted && self.agent.ordering.has_put_off_recalls()
    }

    pub(super) fn take_up_recalls(&mut self) {
        if !self.halted {
            self.agent.ordering.take_up_recalls();
            self.run();
        }
    }

    /// The messages to send, each over the link to another member.
    pub fn outbox(&mut self) -> &mut Vec<(NodeId, Message)> {
        &mut self.cx.outbox
    }

    /// The Lamport time, which must go ahead of those messages as a [`Message::Time`].
    pub(super) fn time(&self) -> lockclock_memory::Stamp {
        self.cx.time
    }

    /// The same for a [`Message::Reading`].
    pub(super) fn latest_reading(&self) -> u64 {
        self.cx.image.clock_words().latest_reading.load(SeqCst)
    }

    /// The messages to be sent, and the counts that a [`Message::News`] takes ahead of them.
    pub(super) fn outbox_and_news(&mut self) -> (&[(NodeId, Message)], &NewsCounts) {
        self.news.note(self.cx.me, self.cx.image.clock_words().news_here.load(SeqCst));
        (&self.cx.outbox, &self.news)
    }

    /// The next thing for the driver to do.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.events.pop_front()
    }

    pub(super) fn poll_fill(&mut self) -> Option<(ShardId, Epoch)> {
        self.cx.fills.pop()
    }

    /// What this node has done so far.
    pub fn counters(&self) -> &Counters {
        &self.cx.counters
    }

    /// The locks that this node's workers hold or wait for.
    pub fn locks(&self) -> Vec<LockStatus> {
        self.agent.locks.statuses()
    }

    /// The entries in this node's table of workers: the living, and those for which something is left to do.
    pub fn workers_known(&self) -> usize {
        self.agent.clients.iter().len()
    }

    pub(super) fn check_invariants(&self) {
        if self.startup.is_none() && !self.halted {
            self.agent.check_invariants(&self.cx);
            self.home.check_invariants(&self.cx);
        }
    }

    fn enter(&mut self, view: View, previous: Epoch) {
        let lost: Vec<ShardId> = view.shards().filter(|&shard| view.chain(shard).copies.is_empty()).collect();
        if !lost.is_empty() {
            return self.halt(&lost, &view);
        }
        info!(epoch = view.epoch.0, members = view.members.len(), "entering an epoch");
        self.cx.view = view;
        self.cx.unreported_fills = self.cx.has_witnesses().then(Vec::new);
        self.cx.dead_bytes.enter();
        self.parked.clear();
        self.cx.greet_joiners();
        self.cx.announce_epoch();
        self.home.enter(previous, &mut self.cx);
        self.agent.enter(previous, &mut self.cx);
        self.post.enter(&mut self.cx);
        self.cx.repeat_fatal_race();
        let (facts, tombstones) = (self.agent.facts, self.cx.dead_bytes.tombstones());
        self.cx.report(&Message::Reported { facts, tombstones });
        for (from, epoch, message) in std::mem::take(&mut self.early) {
            self.admit(from, epoch, message);
        }
        self.run();
    }

    fn halt(&mut self, lost: &[ShardId], view: &View) {
        let job = &self.cx.job;
        let gone: Vec<NodeId> = self.cx.view.nodes().filter(|&node| !view.has(node)).collect();
        let mut machines: Vec<u16> = gone.iter().map(|&node| job.machine_of_node(node).0).collect();
        machines.sort_unstable();
        machines.dedup();
        let reason = if job.runs_ahead() {
            format!(
                "{}, and a job with --run-ahead has no second copy of anything; with --on-failure restart it would \
                 have gone back to a checkpoint",
                describe_loss(&gone, job)
            )
        } else {
            format!(
                "data was lost: every copy of {} of the {} shards of locks and pages{} went with machines \
                 {machines:?} before it could be repaired; use a larger --copies to survive that",
                lost.len(),
                view.chains.len(),
                if lost.contains(&ShardId::REGISTRY) { ", the job's registry among them," } else { "" },
            )
        };
        warn!(shards = lost.len(), ?machines, "halting, since some shards have no copy left");
        self.fail(reason);
    }

    /// Ends the job without the registry.
    fn fail(&mut self, reason: String) {
        self.halted = true;
        self.agent.end(Ending::failed(reason), &mut self.cx);
        self.cx.emit(Event::Finished);
    }

    /// The fence.
    fn admit(&mut self, from: NodeId, epoch: Epoch, message: Message) {
        if matches!(message, Message::Disk(_)) && self.cx.log_writer.is_none() {
            self.refuse(from, Inconsistency::Unexpected, &message);
        } else if let Message::Disk(message) = message {
            self.handle_disk_message(from, message);
        } else if epoch > self.cx.view.epoch || self.startup.is_some() {
            self.early.push((from, epoch, message));
        } else if self.cx.view.has(from) && (epoch == self.cx.view.epoch || message.is_timeless()) {
            self.dispatch(from, message);
        } else {
            debug!(from = from.0, epoch = epoch.0, "dropping a message of an earlier epoch");
            planted::bug!(FenceRemoved => self.dispatch(from, message));
        }
    }

    /// Does all that follows from an input without hearing from anyone else.
    fn run(&mut self) {
        if self.startup.is_some() {
            return self.run_startup();
        }
        while !self.halted {
            self.home.advance(&mut self.cx);
            if self.home.is_serving() {
                for (from, message) in std::mem::take(&mut self.parked) {
                    self.dispatch(from, message);
                    self.home.advance(&mut self.cx);
                }
            }
            if self.home.take_recovery() {
                info!(epoch = self.cx.view.epoch.0, "this node has recovered");
                let lost = self.home.lost_page(&self.cx);
                self.cx.tell_coordinator(ToCoordinator::Recovered { lost });
            }
            if self.home.take_finished_round() {
                self.agent.finish_round(&mut self.cx);
            }
            self.agent.finish_input(&mut self.cx);
            let Some(message) = self.cx.loopback.pop_front() else { return };
            self.dispatch(self.cx.me, message);
        }
    }

    /// Whether a message fits the view and what this node knows. If it does, no handler can fail on it.
    fn check(&self, from: NodeId, message: &Message) -> Result<(), Inconsistency> {
        if !message.may_pass(from, self.cx.me, &self.cx.view) {
            Err(Inconsistency::Misrouted)
        } else if self.agent.expects(from, message, &self.cx) && self.home.expects(from, message) {
            Ok(())
        } else {
            Err(Inconsistency::Unexpected)
        }
    }

    /// A link delivers every message, so going on without this one could break a promise. The node stops instead.
    #[cold]
    fn refuse(&mut self, from: NodeId, inconsistency: Inconsistency, message: &Message) {
        if !std::mem::replace(&mut self.halted, true) {
            self.cx.emit(Event::Refused(PeerError::new(from, inconsistency, message)));
        }
    }

    fn dispatch(&mut self, from: NodeId, message: Message) {
        if message.needs_recovery() && !(self.home.is_serving() && self.parked.is_empty()) {
            return self.parked.push((from, message));
        }
        trace!("from n{}: {message:?}", from.0);
        if let Err(inconsistency) = self.check(from, &message) {
            return self.refuse(from, inconsistency, &message);
        }
        let (agent, home, cx) = (&mut self.agent, &mut self.home, &mut self.cx);
        match message {
            Message::Entered(_)
            | Message::Time(_)
            | Message::Reading(_)
            | Message::News(..)
            | Message::Depth(_)
            | Message::Disk(_) => {}
            Message::Reported { facts, tombstones } => {
                cx.learn_tombstones(tombstones);
                home.handle_report(from, facts, cx)
            }
            Message::ReportedTo(told) => cx.handle_reported_to(told),
            Message::ReportedByProxy { members, tombstones } => {
                cx.learn_tombstones(tombstones);
                home.count_reports(members, cx)
            }
            Message::Mail { from: worker, to, mail } => {
                self.post.receive(Peer { worker, node: from }, to, mail, agent.clients.presence(to), cx)
            }
            Message::FromCoordinator(message) => self.handle_from_coordinator(message),
            Message::Short(is_short) => agent.pages.handle_short(from, is_short),
            message => {
                if let Message::PageHome(_, crate::wire::ToPageHome::Surrender(..)) = message {
                    agent.pages.note_surrender(from, cx);
                }
                if let Some(message) = home.handle_message(from, message, cx) {
                    agent.handle_message(from, message, home, cx);
                }
            }
        }
    }

    fn handle_from_coordinator(&mut self, message: FromCoordinator) {
        let (agent, home, cx) = (&mut self.agent, &mut self.home, &mut self.cx);
        match message {
            FromCoordinator::Facts { facts, time } => {
                cx.time = cx.time.max(time);
                facts.into_iter().for_each(|fact| agent.handle_fact(fact, cx));
                self.post.handle_facts(|worker| agent.clients.presence(worker), cx);
            }
            FromCoordinator::Round { time, low_watermark } => {
                cx.time = cx.time.max(time);
                cx.low_watermark = cx.low_watermark.max(low_watermark);
                cx.counters.rounds += 1;
                home.begin_round(cx);
            }
            FromCoordinator::Settled => {
                cx.settled = cx.view.epoch;
                home.handle_settled(cx);
                cx.unreported_fills.take().into_iter().flatten().for_each(|shard| cx.report_filled(shard));
                agent.locks.handle_settled();
                // With `--data` they have waited until now, when all that was restored is in its pages.
                agent.start_first_workers(cx);
            }
            FromCoordinator::Farewell => cx.answer_farewell(),
            FromCoordinator::Remember(progress) => cx.remember(progress),
            FromCoordinator::Dismiss => cx.emit(Event::Finished),
            FromCoordinator::Flush { ends_saves } => agent.handle_flush(ends_saves, cx),
            FromCoordinator::ExpectSaves => agent.expect_saves(cx),
            FromCoordinator::MaySave => agent.handle_may_save(cx),
            FromCoordinator::AllWrittenBack => agent.is_all_written_back = true,
            FromCoordinator::Answers(answers) => agent.handle_answers(answers, cx),
            FromCoordinator::FoundMesh(founding) => {
                let is_whole = founding.members.iter().all(|&member| agent.clients.is_running(member));
                agent.meshes.found(founding, is_whole, cx);
            }
            FromCoordinator::CloseMesh(id) => agent.meshes.close(id),
            FromCoordinator::MeshHadRound(id) => agent.meshes.handle_round_over(id),
        }
    }
}

/// Names a worker of the nodes that are gone, if the job began with one there. The registry may be gone with them.
fn describe_loss(gone: &[NodeId], job: &Job) -> String {
    match job.first_workers().find(|(_, node)| gone.contains(node)) {
        Some((worker, node)) => Death { worker, node, exit: Exit::MachineLost }.describe(job),
        None => {
            let nodes: Vec<u32> = gone.iter().map(|node| node.0).collect();
            let threads = if job.mode == Mode::Threads { " and the threads there" } else { "" };
            format!("nodes {nodes:?}{threads} were lost with their machine")
        }
    }
}
