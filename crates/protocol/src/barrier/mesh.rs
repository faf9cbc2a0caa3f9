//! A mesh: the nodes of one team, which pass its barrier among themselves, with no log.
//!
//! They go through numbered *exchanges*, each a dissemination barrier (`stages`). A node *enters* one when all its members
//! have arrived, and *completes* it when it has heard that all nodes have entered, and has had the updates meant for it.
//!
//! In two cases the other nodes wait for word from the first node, which *releases* them. If a member needs a round, the first
//! node has one run beforehand. And a node whose members all *stay* for the next meeting, as OpenMP's do between regions,
//! signals only the first. If all the others stay, that one holds their release back for a *serial phase*, until its own
//! members have come again or a tick has. In the first case one release stands for both meetings.
//!
//! Why it is safe. An entry is never taken back, so if one node completes an exchange, all do. A node *closes* the mesh by
//! naming an exchange that it has not entered, which none can then complete. That also ends a serial phase, whose second
//! meeting nobody has passed. Every node therefore lets its members through the same meetings, and takes those that are
//! left to the registry. A round is asked for once all have entered, as it would be there.
//!
//! A node may let its members go while another still lacks some updates. Nobody can tell, because no worker of that node
//! synchronises meanwhile: it is *quiesced*. If some node has outsiders that are awake, it cannot be quiesced, and then the
//! meeting takes a second exchange, which each node enters once it has its updates.

use super::stages::{ACROSS, Stage, stages};
use crate::context::Context;
use crate::types::call::Barrier;
use crate::wire::request::Pass;
use crate::wire::{Founding, MeshId, Message, News, ToCoordinator, ToMesh};
use crate::{NodeId, WorkerId};
use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// In exchange 0, which shows that every node has been told of the mesh.
    Greeting,
    /// It has yet to enter the exchange.
    Gathering,
    Arrived {
        is_quiesced: bool,
    },
    /// In a meeting's second exchange.
    Confirming,
    /// The first node's members are back from their serial phase. That meeting has no exchange.
    Returned,
}

/// What a member says as it arrives, or all of a node's members together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wishes {
    pub needs_round: bool,
    /// How many will come straight back.
    pub staying: usize,
}

/// How far the first node has come with an exchange's round.
#[derive(Clone, Copy, Default, PartialEq)]
enum Round {
    #[default]
    Unasked,
    Asked,
    Over,
}

/// What a node knows of one exchange.
#[derive(Default)]
struct Heard {
    /// The stage of each signal.
    signals: Vec<u8>,
    markers: BTreeSet<NodeId>,
    news: News,
    /// It has entered without signalling the others, so only a release will do.
    is_quiet: bool,
    /// At the first node, how many of the others stay.
    staying: usize,
    round: Round,
    /// At the others, once they are released, whether that was from two meetings.
    release: Option<bool>,
}

/// Members that have passed a meeting.
pub(crate) struct Passage {
    pub barrier: Barrier,
    pub members: Vec<WorkerId>,
    pub pass: Pass,
    /// This node has the serial waiter, which is the first of them.
    pub has_serial: bool,
}

pub(super) struct Mesh {
    id: MeshId,
    pub barrier: Barrier,
    pub nodes: Vec<NodeId>,
    pub members: Vec<WorkerId>,
    pub gathered: Vec<WorkerId>,
    wishes: Wishes,
    stages: Vec<Stage>,
    /// Whether every node signals every other. Otherwise each has signals to pass on, and none can stay.
    is_flat: bool,
    phase: Phase,
    exchange: u64,
    /// The stage whose signals it has sent, and waits for.
    stage: usize,
    /// Of this exchange, and of the next. No node can be further ahead.
    heard: [Heard; 2],
    /// During a serial phase, the news of the exchange before.
    serial_phase: Option<News>,
    /// The nodes that it has ever had updates for.
    borrowers: BTreeSet<NodeId>,
    /// The first exchange that is known never to complete.
    end: u64,
    meetings: u64,
}

impl Mesh {
    pub fn new(Founding { id, barrier, nodes, members }: Founding, cx: &mut Context) -> Self {
        let machine_of = |&node: &NodeId| cx.job.machine_of_node(node);
        let machines: Vec<_> = nodes.chunk_by(|one, other| machine_of(one) == machine_of(other)).collect();
        let widest = cx.job.limits.widest_stage;
        let mut mesh = Self {
            id,
            barrier,
            stages: stages(&machines, cx.me, widest),
            is_flat: machines.len() == nodes.len() && nodes.len() <= widest,
            nodes,
            members,
            gathered: Vec::new(),
            wishes: Wishes::default(),
            phase: Phase::Greeting,
            exchange: 0,
            stage: 0,
            heard: Default::default(),
            serial_phase: None,
            borrowers: BTreeSet::new(),
            end: u64::MAX,
            meetings: 0,
        };
        mesh.enter(Phase::Greeting, cx);
        mesh
    }

    /// Whether this node speaks for the mesh, and has the serial waiter of each meeting.
    pub fn is_first(&self, cx: &Context) -> bool {
        self.nodes[0] == cx.me
    }

    pub fn gather(&mut self, member: WorkerId, wishes: Wishes) {
        self.gathered.push(member);
        self.wishes.staying += wishes.staying;
        planted::bug!(MeshTakenAfterLock => return);
        self.wishes.needs_round |= wishes.needs_round;
    }

    /// Whether all this node's members have come, and it has yet to [arrive](Self::arrive).
    pub fn is_full(&self) -> bool {
        self.phase == Phase::Gathering && self.gathered.len() == self.members.len() && !self.is_over()
    }

    pub fn is_quiesced(&self) -> bool {
        self.phase == Phase::Arrived { is_quiesced: true }
    }

    /// Enters an exchange, while the updates to these `borrowers`, which are nodes of the mesh, are still on their way.
    pub fn arrive(&mut self, borrowers: BTreeSet<NodeId>, has_outsiders: bool, cx: &mut Context) {
        let (Wishes { needs_round, staying }, is_first) =
            (std::mem::take(&mut self.wishes), self.is_first(cx));
        let heard = &mut self.heard[0];
        heard.news.needs_round |= needs_round;
        if self.serial_phase.is_some() {
            return self.phase = Phase::Returned;
        }
        let stays = if is_first { staying > 0 } else { staying == self.members.len() };
        heard.is_quiet = self.is_flat && stays && !has_outsiders;
        heard.news.has_outsiders |= has_outsiders;
        for borrower in borrowers {
            self.borrowers.insert(borrower);
            heard.news.updates.insert((cx.me, borrower));
            if !(is_first && heard.is_quiet) {
                cx.send(borrower, Message::Mesh(self.id, ToMesh::Marker { exchange: self.exchange }));
            }
        }
        if heard.is_quiet && !is_first {
            let stay = ToMesh::Stay { exchange: self.exchange, news: heard.news.clone() };
            cx.send(self.nodes[0], Message::Mesh(self.id, stay));
        }
        self.enter(Phase::Arrived { is_quiesced: !has_outsiders }, cx);
    }

    fn enter(&mut self, phase: Phase, cx: &mut Context) {
        (self.phase, self.stage) = (phase, 0);
        self.signal(cx);
    }

    fn signal(&self, cx: &mut Context) {
        let stage = self.stages.get(self.stage).filter(|_| !self.heard[0].is_quiet);
        for &node in stage.into_iter().flat_map(|stage| &stage.targets) {
            let (exchange, stage, news) = (self.exchange, self.stage as u8, self.heard[0].news.clone());
            cx.send(node, Message::Mesh(self.id, ToMesh::Signal { exchange, stage, news }));
        }
    }

    pub fn handle_signal(&mut self, exchange: u64, stage: u8, mut news: News) {
        if let Some(heard) = self.heard_of(exchange).filter(|heard| heard.release.is_none()) {
            heard.signals.push(stage);
            heard.news.updates.append(&mut news.updates);
            heard.news.has_outsiders |= news.has_outsiders;
            heard.news.needs_round |= news.needs_round;
        }
    }

    pub fn handle_stay(&mut self, exchange: u64, news: News) {
        self.heard_of(exchange).into_iter().for_each(|heard| heard.staying += 1);
        self.handle_signal(exchange, ACROSS, news);
    }

    /// A release follows the first node's updates on their link, and so is a marker too.
    pub fn handle_release(&mut self, exchange: u64, news: News, is_double: bool) {
        self.handle_marker(exchange, self.nodes[0]);
        if let Some(heard) = self.heard_of(exchange) {
            (heard.news, heard.release) = (news, Some(is_double));
        }
    }

    pub fn handle_marker(&mut self, exchange: u64, from: NodeId) {
        self.heard_of(exchange).map(|heard| heard.markers.insert(from));
    }

    pub fn handle_round_over(&mut self) {
        self.heard[0].round = Round::Over;
    }

    /// The coordinator of a new epoch has not been asked.
    pub fn forget_question(&mut self) {
        if self.heard[0].round == Round::Asked {
            self.heard[0].round = Round::Unasked;
        }
    }

    fn heard_of(&mut self, exchange: u64) -> Option<&mut Heard> {
        self.heard.get_mut(usize::try_from(exchange.checked_sub(self.exchange)?).ok()?)
    }

    /// Goes as far as what has been heard allows.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Passage> {
        if self.is_over() {
            self.end_serial_phase(false, cx);
        } else if self.phase == Phase::Returned {
            self.has_had_round(cx).then_some(())?;
            self.end_serial_phase(true, cx);
            (self.phase, self.heard[0]) = (Phase::Gathering, Heard::default());
            return Some(self.pass(Pass::Second, cx));
        }
        while self.phase != Phase::Gathering && !self.is_over() && self.has_heard_all(cx) {
            self.heard.swap(0, 1);
            let heard = std::mem::take(&mut self.heard[1]);
            let pass = if heard.release == Some(true) { Pass::Double } else { Pass::Single };
            let needs_confirming = self.complete(heard, cx);
            planted::bug!(MeshIgnoresOutsiders => let needs_confirming = false);
            match std::mem::replace(&mut self.phase, Phase::Gathering) {
                Phase::Greeting => {}
                Phase::Arrived { .. } if needs_confirming && self.is_over() => {}
                Phase::Arrived { .. } if needs_confirming => self.enter(Phase::Confirming, cx),
                _ => return Some(self.pass(pass, cx)),
            }
        }
        None
    }

    /// Sends the signals that are due. A marker that has died with its node is waited for until the job ends.
    fn has_heard_all(&mut self, cx: &mut Context) -> bool {
        let release = self.heard[0].release;
        let have_all_entered = match release {
            Some(_) => true,
            None if !self.has_all_signals(cx) => false,
            None if self.is_first(cx) => self.has_had_round(cx),
            None => !self.heard[0].is_quiet && !self.heard[0].news.needs_round,
        };
        planted::bug!(MeshOvertakesUpdates => return have_all_entered);
        let Heard { news, markers, .. } = &self.heard[0];
        let is_awaited = |&(writer, borrower): &_| {
            planted::bug!(DeadWritersMarkerSkipped if !cx.view.has(writer) => return false);
            borrower == cx.me && !markers.contains(&writer)
        };
        have_all_entered && !news.updates.iter().any(is_awaited)
    }

    fn has_all_signals(&mut self, cx: &mut Context) -> bool {
        while let Some(stage) = self.stages.get(self.stage) {
            let signals = self.heard[0].signals.iter().filter(|&&stage| usize::from(stage) == self.stage);
            if signals.count() < stage.sources {
                return false;
            }
            self.stage += 1;
            self.signal(cx);
        }
        true
    }

    /// Asks for the round, if one is needed.
    fn has_had_round(&mut self, cx: &mut Context) -> bool {
        let Heard { news, round, .. } = &mut self.heard[0];
        if news.needs_round && *round == Round::Unasked {
            *round = Round::Asked;
            cx.tell_coordinator(ToCoordinator::MeshWantsRound(self.id));
        }
        *round != Round::Asked
    }

    /// Goes on to the next exchange, and tells whether that must confirm this one.
    fn complete(&mut self, Heard { mut news, is_quiet, staying, .. }: Heard, cx: &mut Context) -> bool {
        self.exchange += 1;
        if staying + 1 == self.nodes.len() {
            // All the others are quiesced, and this node has its updates.
            news.has_outsiders = false;
            self.serial_phase = Some(news);
            return false;
        }
        if self.is_first(cx) && (is_quiet || staying > 0 || news.needs_round) {
            self.release(&news, false, cx);
        }
        news.has_outsiders && !news.updates.is_empty()
    }

    pub fn is_in_serial_phase(&self) -> bool {
        self.serial_phase.is_some() && self.phase == Phase::Gathering
    }

    /// A long serial phase saves nothing, and a checkpoint cannot be taken in one.
    pub fn handle_tick(&mut self, cx: &mut Context) {
        if self.is_in_serial_phase() {
            self.end_serial_phase(false, cx);
        }
    }

    fn end_serial_phase(&mut self, is_double: bool, cx: &mut Context) {
        planted::bug!(SerialPhaseEndsAsTwoMeetings => let is_double = true);
        self.serial_phase.take().inspect(|news| self.release(news, is_double, cx));
    }

    fn release(&self, news: &News, is_double: bool, cx: &mut Context) {
        for &node in &self.nodes[1..] {
            let release = ToMesh::Release { exchange: self.exchange - 1, news: news.clone(), is_double };
            cx.send(node, Message::Mesh(self.id, release));
        }
    }

    fn pass(&mut self, pass: Pass, cx: &mut Context) -> Passage {
        self.meetings += 1;
        if self.is_first(cx) && self.meetings.is_multiple_of(cx.job.limits.barriers_per_round.into()) {
            cx.tell_coordinator(ToCoordinator::RoundIsDue);
        }
        let members = std::mem::take(&mut self.gathered);
        Passage { barrier: self.barrier, members, pass, has_serial: self.is_first(cx) }
    }

    /// Enters no further exchange, and completes none from `end` on. Tells whether that ends the mesh sooner than was known.
    pub fn close(&mut self, end: u64) -> bool {
        let has_entered = !matches!(self.phase, Phase::Gathering | Phase::Returned);
        planted::bug!(MeshEntryTakenBack => let has_entered = self.phase == Phase::Greeting);
        let end = end.min(self.end).min(self.exchange + u64::from(has_entered));
        std::mem::replace(&mut self.end, end) > end
    }

    /// Whether no more members will pass here. Nobody waits for a greeting.
    pub fn is_over(&self) -> bool {
        self.end <= self.exchange || (self.end != u64::MAX && self.phase == Phase::Greeting)
    }

    /// Passes on the end, behind this node's signals and markers. Gives the nodes that were told.
    pub fn announce_end(&self, cx: &mut Context) -> BTreeSet<NodeId> {
        let targets = self.stages.iter().flat_map(|stage| &stage.targets).chain(&self.borrowers);
        let targets: BTreeSet<_> = targets.copied().filter(|&node| cx.view.has(node)).collect();
        for &node in &targets {
            cx.send(node, Message::Mesh(self.id, ToMesh::Closed { end: self.end }));
        }
        targets
    }

    /// Tells the coordinator how well the mesh has paid.
    pub fn report(&self, cx: &mut Context) {
        if self.is_first(cx) {
            cx.tell_coordinator(ToCoordinator::MeshClosed { barrier: self.barrier, meetings: self.meetings });
        }
    }
}
