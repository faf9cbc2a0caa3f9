//! This node as a member. Every member sends heartbeats and learns view changes. A voter also runs a failure detector
//! and Raft, and the voter that leads runs the leader's policy.

use super::configuration::{Formation, ViewChange, first_voters};
use super::control_message::{
    CONTROL_MESSAGE_ENTRIES, ControlMessage, Grant, Heartbeat, JoinRequest, ViewChanges,
};
use super::failure_detector::FailureDetector;
use super::flood::Flood;
use super::joiner::mismatch;
use super::leader_policy::LeaderPolicy;
use super::lease::Lease;
use super::raft_group::RaftGroup;
use super::step::Step;
use super::timing::LATE_TICKS;
use crate::transport::Links;
use crate::{NodeId, Slot, Time};
use std::time::Duration;
use tracing::{debug, info, warn};

/// How soon a node without a lease first asks again. It backs off to once a tick.
const FIRST_RETRY: Duration = Duration::from_millis(5);

#[derive(getset::CopyGetters)]
pub struct LocalMember {
    #[getset(get_copy = "pub")]
    id: NodeId,
    formation: Formation,
    tick_at: Time,
    heartbeat_at: Time,
    retry: Duration,
    lease: Lease,
    ticks_unleased: u32,
    /// Those of them since bulk last came. While it comes, the voters' answers may only be queued behind it.
    ticks_stranded: u32,
    flood: Flood,
    #[getset(get_copy = "pub")]
    leader: Option<NodeId>,
    /// The view changes that it has acted on.
    followed: usize,
    out_of_reach: Vec<NodeId>,
    detector: Option<FailureDetector>,
    /// Once made it is kept for life, even if this node stops being a voter, because Raft must never forget a vote.
    raft_group: Option<Box<RaftGroup>>,
    policy: Option<LeaderPolicy>,
}

impl LocalMember {
    pub fn new(me: NodeId, formation: Formation, step: &Step) -> Self {
        let &Step { ref configuration, timing, now, .. } = step;
        let (job, is_voter) = (configuration.job(), configuration.voters().contains(&me));
        Self {
            id: me,
            formation,
            tick_at: now + timing.tick,
            heartbeat_at: now,
            retry: FIRST_RETRY,
            lease: Lease::new(timing, configuration),
            ticks_unleased: 0,
            ticks_stranded: 0,
            flood: Flood::default(),
            leader: None,
            followed: configuration.view_changes().len(),
            out_of_reach: Vec::new(),
            detector: is_voter.then(|| FailureDetector::new(timing, configuration, now)),
            raft_group: first_voters(job).contains(&me).then(|| Box::new(RaftGroup::new(me, job))),
            policy: None,
        }
    }

    pub fn is_leased(&self, now: Time) -> bool {
        self.lease.holds(now)
    }

    pub fn is_in_touch(&self) -> bool {
        self.lease.is_fresh()
    }

    /// Why it is time to give up, if it has been without a lease for too long.
    pub fn why_stranded(&self, step: &Step) -> Option<String> {
        let (job, patience) = (step.configuration.job(), step.timing.patience);
        (self.ticks_stranded > step.timing.ticks_in(patience - step.timing.lease)).then(|| {
            let unheard = self.lease.voters().filter(|&(_, deaf)| deaf > LATE_TICKS);
            format!(
                "lost {} for {} s, and so the majority that keeps the job together; unless only this machine \
                 was cut off, the saved writes whose copies were all on lost machines are lost with them",
                job.name_machines(unheard.map(|(voter, _)| job.slot_of(voter))),
                patience.as_secs()
            )
        })
    }

    pub fn poll_timeout(&self) -> Time {
        self.tick_at.min(self.heartbeat_at)
    }

    pub fn handle_timeout(&mut self, links: Option<&Links>, step: &mut Step) {
        if self.tick_at <= step.now {
            let out_of_reach = links.into_iter().flat_map(|links| links.out_of_reach(step.timing.reach));
            self.out_of_reach = out_of_reach.take(CONTROL_MESSAGE_ENTRIES).collect();
            self.tick(step);
        }
        if self.heartbeat_at <= step.now {
            self.heartbeat(step);
        }
        self.advance(step);
    }

    fn tick(&mut self, step: &mut Step) {
        // A tick that is a little late does not shift the later ones. Ticks that were missed altogether are skipped.
        self.tick_at = (self.tick_at + step.timing.tick).max(step.now + step.timing.tick / 2);
        let leased = self.lease.holds(step.now);
        match (leased, self.ticks_unleased) {
            (false, 0) => warn!("the lease has run out, so workers are not served"),
            (true, ticks @ 1..) => info!(ticks, "the lease is back"),
            _ => {}
        }
        self.ticks_unleased = if leased { 0 } else { self.ticks_unleased + 1 };
        self.ticks_stranded = if leased { 0 } else { self.ticks_stranded + 1 };
        self.lease.handle_tick(self.id);
        self.raft_group.iter_mut().for_each(|raft_group| raft_group.handle_tick());
        self.policy.iter_mut().for_each(LeaderPolicy::handle_tick);
        if let Some(detector) = &mut self.detector {
            detector.handle_tick(leased);
            detector.excuse_the_flooded(&step.configuration);
        }
        self.report(step);
    }

    fn heartbeat(&mut self, step: &mut Step) {
        if !step.bulk_from.is_empty() {
            self.ticks_stranded = 0;
            self.flood.handle_bulk(step.now);
        } else if self.flood.lasts(step.now) {
            step.bulk_from.insert(step.configuration.job().machine_of(step.slot));
        }
        for (voter, deaf) in self.lease.voters() {
            self.heartbeat_to(voter, deaf, step);
        }
        step.bulk_from.clear();
        if self.lease.holds(step.now) {
            self.heartbeat_at = step.now + step.timing.heartbeat;
            self.retry = FIRST_RETRY;
            return;
        }
        self.heartbeat_at = step.now + self.retry;
        self.retry = (self.retry * 2).min(step.timing.tick);
        // All the voters that this node knows of may have been replaced. Any member can tell it who they are now.
        let members = &step.configuration.view().members;
        let other = members[(self.id.0 + self.ticks_unleased) as usize % members.len()].id;
        if self.ticks_unleased > 0 && !step.configuration.voters().contains(&other) {
            self.heartbeat_to(other, self.ticks_unleased, step);
        }
    }

    fn heartbeat_to(&self, to: NodeId, deaf: u32, step: &mut Step) {
        let epoch = step.configuration.view().epoch;
        let filled = step.filled.iter().filter(|filled| filled.0 == epoch).map(|filled| filled.1);
        let heartbeat = Heartbeat {
            from: self.id,
            sent: step.now,
            known: step.configuration.view_changes().len(),
            deaf,
            losses: self.lease.losses(),
            leased: self.lease.holds(step.now),
            bulk_from: step.bulk_from.iter().copied().take(CONTROL_MESSAGE_ENTRIES).collect(),
            out_of_reach: self.out_of_reach.clone(),
            filled: filled.take(CONTROL_MESSAGE_ENTRIES).collect(),
            epoch,
        };
        step.send(to, ControlMessage::Heartbeat(heartbeat));
    }

    fn report(&self, step: &mut Step) {
        let leader = self.raft_group.as_ref().and_then(|raft_group| raft_group.leader());
        let Some((detector, leader)) = self.detector.as_ref().zip(leader) else { return };
        let report = detector.report(self.id, &step.configuration, step.now);
        if !report.is_empty() {
            debug!(?report, "reporting suspects to the leader");
            step.send(leader, ControlMessage::Report(report));
        }
    }

    pub fn handle_message(&mut self, from: Slot, message: ControlMessage, step: &mut Step) {
        match message {
            // Heartbeats and grants are by far the most common, and what follows from them can wait for the next
            // tick.
            ControlMessage::Heartbeat(heartbeat) => return self.handle_heartbeat(&heartbeat, step),
            ControlMessage::Grant(grant) if grant.to == self.id => return self.handle_grant(&grant, step),
            ControlMessage::Busy(node) => {
                self.detector.iter_mut().for_each(|detector| detector.handle_busy(node))
            }
            ControlMessage::Resigned(node) => {
                self.detector.iter_mut().for_each(|detector| detector.handle_resignation(node))
            }
            ControlMessage::JoinRequest(join_request) => self.handle_join_request(from, &join_request, step),
            ControlMessage::ViewChanges(news) => {
                if news.tell(&mut step.configuration) {
                    self.heartbeat_at = step.now;
                }
            }
            ControlMessage::Report(report) => {
                if let Some(policy) = &mut self.policy {
                    policy.handle_report(report);
                }
            }
            ControlMessage::Raft { from, to, message }
                if to == self.id && !step.configuration.is_out(from) =>
            {
                let start = || Box::new(RaftGroup::new(to, step.configuration.job()));
                self.raft_group.get_or_insert_with(start).handle_message(&message);
            }
            _ => return,
        }
        self.advance(step);
    }

    fn handle_heartbeat(&mut self, heartbeat: &Heartbeat, step: &mut Step) {
        if step.configuration.is_out(heartbeat.from) {
            return step.send(heartbeat.from, ControlMessage::Out(heartbeat.from));
        }
        if heartbeat.known < step.configuration.view_changes().len() {
            let news = ViewChanges::after(heartbeat.known, &step.configuration);
            step.send(heartbeat.from, ControlMessage::ViewChanges(news));
        }
        if let Some(detector) = self.detector.as_mut()
            && step.configuration.is_in(heartbeat.from)
        {
            detector.handle_heartbeat(heartbeat, &step.configuration, step.now);
            self.policy.iter_mut().for_each(|policy| policy.handle_heartbeat(heartbeat));
            let (generation, leads) = (step.configuration.generation(), self.policy.is_some());
            let grant = Grant { from: self.id, to: heartbeat.from, sent: heartbeat.sent, generation, leads };
            step.send(grant.to, ControlMessage::Grant(grant));
        }
    }

    fn handle_grant(&mut self, grant: &Grant, step: &mut Step) {
        let job = step.configuration.job();
        if job.machine_of_node(grant.from) != job.machine_of(step.slot) {
            self.flood.handle_answer(grant.sent, step.now);
        }
        if self.lease.handle_grant(grant) > LATE_TICKS {
            // That voter believes that this node cannot hear it, and may be about to report it as failed.
            self.heartbeat_to(grant.from, 0, step);
        }
        if grant.leads && self.leader.replace(grant.from) != Some(grant.from) {
            info!(leader = grant.from.0, "following a new leader");
        }
    }

    /// Whether the process that asks has promised to join this very job.
    pub fn is_founder(&self, join_request: &JoinRequest) -> bool {
        join_request.promise == Some(self.formation)
    }

    fn handle_join_request(&mut self, from: Slot, join_request: &JoinRequest, step: &mut Step) {
        let (configuration, job) = (&step.configuration, step.configuration.job());
        let answer = if join_request.job.agrees_with(job) {
            if let Some(policy) = self.policy.as_mut()
                && join_request.promise != Some(self.formation)
                && configuration.is_open_to(from, join_request.known)
            {
                policy.handle_applicant(from, join_request.boot);
            }
            ControlMessage::Running(
                self.formation,
                job.crews.clone(),
                ViewChanges::after(join_request.known, configuration),
            )
        } else {
            let reason = mismatch(from, &join_request.job, job);
            ControlMessage::Refused { boot: join_request.boot, reason }
        };
        step.outbox.push_back((from, answer));
    }

    /// Lets Raft and the leader policy do all that they can, and acts on each view change before anything else happens.
    fn advance(&mut self, step: &mut Step) {
        loop {
            self.raft_group.iter_mut().for_each(|raft_group| raft_group.drive(step));
            self.follow(step);
            let Some((raft_group, detector)) =
                self.raft_group.as_mut().filter(|it| it.leads()).zip(self.detector.as_ref())
            else {
                self.policy = None;
                return;
            };
            let policy = self.policy.get_or_insert_with(|| LeaderPolicy::new(self.id, step.timing));
            if !raft_group.may_propose(&step.configuration) {
                return;
            }
            let Some(proposal) = policy.decide(&step.configuration, detector, raft_group.learner()) else {
                return;
            };
            raft_group.propose(&proposal);
        }
    }

    fn follow(&mut self, step: &mut Step) {
        let configuration = &step.configuration;
        let new = &configuration.view_changes()[self.followed..];
        if new.is_empty() {
            return;
        }
        for view_change in new {
            match view_change {
                ViewChange::Filled(copies) => debug!(copies = copies.len(), "new copies count as filled"),
                _ => info!(?view_change, "the voters have decided"),
            }
        }
        let is_urgent = new.iter().any(|view_change| !matches!(view_change, ViewChange::Filled(_)));
        if is_urgent && self.policy.is_some() {
            // Filled copies are announced only in answers to heartbeats, so a member may lack the changes just before
            // this one.
            let earlier = configuration.view_changes()[..self.followed].iter().rev();
            let fills = earlier
                .take_while(|view_change| matches!(view_change, ViewChange::Filled(_)))
                .take(LATE_TICKS as usize);
            let news = ViewChanges::after(self.followed - fills.count(), configuration);
            let others = configuration.view().members.iter().filter(|member| member.id != self.id);
            step.outbox.extend(others.map(|member| (member.slot, ControlMessage::ViewChanges(news.clone()))));
        }
        self.followed = configuration.view_changes().len();
        step.filled.retain(|&(epoch, shard)| {
            epoch == configuration.view().epoch && configuration.placement().awaits(shard, self.id)
        });
        self.lease.follow(configuration);
        if configuration.voters().contains(&self.id) {
            self.detector
                .get_or_insert_with(|| FailureDetector::new(step.timing, configuration, step.now))
                .follow(configuration, step.now);
        } else {
            self.detector = None;
        }
        self.report(step);
    }
}
