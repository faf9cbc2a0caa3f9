//! The Raft leader's policy: which view change to propose next.
//!
//! Only one rule here bears on safety: a node is dropped only when a majority of one generation's voters report that its
//! lease has run out. This state is not replicated, since voters and joiners repeat their messages to a new leader.

use super::configuration::{Configuration, ViewChange};
use super::control_message::{CONTROL_MESSAGE_ENTRIES, Heartbeat, Report};
use super::failure_detector::FailureDetector;
use super::raft_group::{Learner, Proposal};
use super::timing::{HEARTBEAT_TICKS, LATE_TICKS, Timing};
use crate::{Epoch, Machine, NodeId, ShardId, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// Ticks for which a voter's report or a join request stays valid.
const FRESH_TICKS: u32 = 3;
/// Ticks for which complaints and join requests are gathered, so that those with one cause start only one epoch.
const GATHER_TICKS: u32 = 2 * HEARTBEAT_TICKS;
/// A machine that misses fewer of the voters' answers is not blamed for that.
const LOSSY_PERCENT: u8 = 25;

#[derive(Debug)]
struct Applicant {
    boot: u64,
    since: u32,
    heard: u32,
}

#[derive(Debug)]
pub struct LeaderPolicy {
    me: NodeId,
    timing: Timing,
    ticks: u32,
    /// Each voter's latest report, and the tick when it came.
    reports: BTreeMap<NodeId, (u32, Report)>,
    applicants: BTreeMap<Slot, Applicant>,
    filled: BTreeSet<(Epoch, ShardId, NodeId)>,
    /// Ticks for which some pair of members has been reported cut off from each other.
    cut_ticks: u32,
    /// The tick since which silent machines have been spared for their last copies.
    spared_since: Option<u32>,
}

impl LeaderPolicy {
    pub fn new(me: NodeId, timing: Timing) -> Self {
        let (reports, applicants, filled) = Default::default();
        Self { me, timing, ticks: 0, reports, applicants, filled, cut_ticks: 0, spared_since: None }
    }

    pub fn handle_tick(&mut self) {
        self.ticks += 1;
        self.reports.retain(|_, (heard, _)| self.ticks - *heard <= FRESH_TICKS);
        self.applicants.retain(|_, applicant| self.ticks - applicant.heard <= LATE_TICKS);
        let any_cut = self.reports.values().any(|(_, report)| !report.cut.is_empty());
        self.cut_ticks = if any_cut { self.cut_ticks + 1 } else { 0 };
    }

    pub fn handle_report(&mut self, report: Report) {
        self.reports.insert(report.from, (self.ticks, report));
    }

    pub fn handle_heartbeat(&mut self, heartbeat: &Heartbeat) {
        self.filled.extend(heartbeat.filled.iter().map(|&shard| (heartbeat.epoch, shard, heartbeat.from)));
    }

    /// The process with this boot number asks for a slot that is open to it.
    pub fn handle_applicant(&mut self, slot: Slot, boot: u64) {
        let since = self.applicants.get(&slot).map_or(self.ticks, |applicant| applicant.since);
        self.applicants.insert(slot, Applicant { boot, since, heard: self.ticks });
    }

    /// The most urgent proposal. Finished copies are recorded first, since a new epoch would start them again.
    pub fn decide(
        &mut self,
        configuration: &Configuration,
        detector: &FailureDetector,
        learner: Option<Learner>,
    ) -> Option<Proposal> {
        let urgent = self.record_fills(configuration).or_else(|| self.revoke_silent(configuration, detector));
        if urgent.is_some() || !configuration.revoked().is_empty() {
            return urgent.or_else(|| self.drop_expired(configuration)).map(Proposal::ViewChange);
        }
        if let Some(proposal) = self.mend_voters(configuration, detector, learner) {
            return Some(proposal);
        }
        let may_settle = configuration.placement().has_surplus() && configuration.placement().is_all_filled();
        let settle = || may_settle.then_some(ViewChange::Settle);
        self.revoke_cut(configuration, detector)
            .or_else(settle)
            .or_else(|| self.admit(configuration))
            .map(Proposal::ViewChange)
    }

    fn record_fills(&mut self, configuration: &Configuration) -> Option<ViewChange> {
        self.filled.retain(|&(epoch, shard, node)| {
            epoch == configuration.view().epoch && configuration.placement().awaits(shard, node)
        });
        let copies = self.filled.iter().take(CONTROL_MESSAGE_ENTRIES).map(|&(_, shard, node)| (shard, node));
        some(copies.collect()).map(ViewChange::Filled)
    }

    fn drop_expired(&self, configuration: &Configuration) -> Option<ViewChange> {
        let (revoked, expired) = (configuration.revoked(), self.agreed(configuration, |it| &it.expired));
        revoked.is_subset(&expired).then(|| ViewChange::Drop(revoked.iter().copied().collect()))
    }

    /// When a node is silent, all nodes of its machine are removed with it, unless the voter there is needed for a
    /// majority. Machines that are silent together, and have every copy of some shard, are waited for as long as they would
    /// wait for the voters: to drop them ends the job, and any one of them may be the one that comes back.
    fn revoke_silent(
        &mut self,
        configuration: &Configuration,
        detector: &FailureDetector,
    ) -> Option<ViewChange> {
        let (mut doomed, silent) = (BTreeSet::new(), self.agreed(configuration, |report| &report.silent));
        let spared = self.spare_last_copies(&silent, configuration, detector);
        for node in silent.into_iter().filter(|&node| configuration.is_in(node)) {
            let machine = configuration.job().machine_of_node(node);
            if spared.contains(&machine) {
                continue;
            }
            let with_machine = configuration.nodes_on(machine).chain(doomed.clone()).collect();
            let alone = doomed.iter().copied().chain([node]).collect();
            let spared = [with_machine, alone].into_iter().find(|it| can_spare(it, configuration, detector));
            doomed = spared.unwrap_or(doomed);
        }
        some(doomed.into_iter().filter(|&node| configuration.is_in(node)).collect()).map(ViewChange::Revoke)
    }

    fn spare_last_copies(
        &mut self,
        silent: &BTreeSet<NodeId>,
        configuration: &Configuration,
        detector: &FailureDetector,
    ) -> BTreeSet<Machine> {
        let job = configuration.job();
        // A job with one copy has chosen to end with any machine that is silent for its timeout.
        if job.chain_length() == 1 {
            return BTreeSet::new();
        }
        planted::bug!(PatienceBeginsAnew if silent.is_empty() => self.spared_since = None);
        // One late report can empty `silent`. So a wait that has begun ends only when its machines are heard or gone.
        if silent.is_empty() && self.spared_since.is_none() {
            return BTreeSet::new();
        }
        planted::bug!(LastCopiesDropped => return BTreeSet::new());
        let unheard =
            configuration.view().nodes().filter(|&node| silent.contains(&node) || !detector.hears(node));
        let doubtful = BTreeSet::from_iter(unheard.map(|node| job.machine_of_node(node)));
        let is_doubtful = |node| doubtful.contains(&job.machine_of_node(node)) || !configuration.is_in(node);
        let holders = configuration.placement().last_holders(is_doubtful);
        self.spared_since = (!holders.is_empty()).then(|| self.spared_since.unwrap_or(self.ticks));
        let patience = self.timing.ticks_in(self.timing.patience - self.timing.promise);
        let is_hopeless = self.spared_since.is_some_and(|since| self.ticks - since > patience);
        holders.into_iter().filter(|_| !is_hopeless).map(|node| job.machine_of_node(node)).collect()
    }

    /// When machines reach the voters but not each other, the one that is cut off from the most others is removed, or else
    /// the one that loses the most packets.
    /// One that has the last copy of a shard is spared, until it is plain that the network will not heal.
    fn revoke_cut(
        &mut self,
        configuration: &Configuration,
        detector: &FailureDetector,
    ) -> Option<ViewChange> {
        if self.cut_ticks < GATHER_TICKS {
            return None;
        }
        let mut cut_from: BTreeMap<Machine, BTreeSet<Machine>> = BTreeMap::new();
        let pairs = self.reports.values().flat_map(|(_, report)| &report.cut);
        for &(node, peer) in
            pairs.filter(|&&(node, peer)| configuration.is_in(node) && configuration.is_in(peer))
        {
            let [one, other] = [node, peer].map(|node| configuration.job().machine_of_node(node));
            cut_from.entry(one).or_default().insert(other);
            cut_from.entry(other).or_default().insert(one);
        }
        // One pair does not say which end is at fault. Their links to third machines are being tried, and may yet.
        let is_one_pair = cut_from.values().all(|others| others.len() == 1);
        if is_one_pair && self.cut_ticks < GATHER_TICKS + self.timing.ticks_in(self.timing.promise / 2) {
            return None;
        }
        let is_hopeless = self.cut_ticks > self.timing.ticks_in(self.timing.patience);
        cut_from.retain(|&machine, _| {
            (is_hopeless || !configuration.placement().depends_on(machine))
                && can_spare(&configuration.nodes_on(machine).collect(), configuration, detector)
        });
        let losses =
            |&machine: &Machine| configuration.nodes_on(machine).map(|node| detector.losses(node)).min();
        let blame = |machine| losses(machine).filter(|&percent| percent >= LOSSY_PERCENT);
        let (&machine, _) =
            cut_from.iter().max_by_key(|&(machine, others)| (others.len(), blame(machine), machine))?;
        self.cut_ticks = 0;
        Some(ViewChange::Revoke(configuration.nodes_on(machine).collect()))
    }

    fn mend_voters(
        &self,
        configuration: &Configuration,
        detector: &FailureDetector,
        learner: Option<Learner>,
    ) -> Option<Proposal> {
        let (voters, wanted) = (configuration.voters(), configuration.voters_wanted());
        if let Some(learner) =
            learner.filter(|learner| !configuration.is_in(learner.node) || voters.len() >= wanted)
        {
            return Some(Proposal::Remove(learner.node));
        }
        if !detector.is_calm() {
            return None;
        }
        if let Some(&dead) = voters.iter().find(|&&voter| !configuration.is_in(voter)) {
            return Some(Proposal::Remove(dead));
        }
        if voters.len() > wanted {
            let others = voters.iter().copied().filter(|&voter| voter != self.me);
            return others
                .max_by_key(|&voter| (!detector.hears(voter), configuration.voters_near(voter)))
                .map(Proposal::Remove);
        }
        if let Some(learner) = learner {
            return learner.caught_up.then_some(Proposal::Promote(learner.node));
        }
        if voters.len() == wanted {
            planted::bug!(VotersStayInOneRack => return None);
            let crowd = configuration.crowded_voters(|node| detector.hears(node));
            let all_work = voters.iter().all(|&voter| detector.hears(voter));
            return crowd.into_iter().find(|&voter| all_work && voter != self.me).map(Proposal::Remove);
        }
        let candidates = configuration.candidates().filter(|&node| detector.hears(node));
        candidates.min_by_key(|&node| configuration.voters_near(node)).map(Proposal::AddLearner)
    }

    fn admit(&mut self, configuration: &Configuration) -> Option<ViewChange> {
        self.applicants.retain(|&slot, _| configuration.is_open_to(slot, configuration.view_changes().len()));
        let gathered = self.applicants.values().any(|applicant| self.ticks - applicant.since >= GATHER_TICKS);
        let take = |(slot, applicant): (Slot, Applicant)| (slot, applicant.boot);
        gathered
            .then(|| ViewChange::Admit(std::mem::take(&mut self.applicants).into_iter().map(take).collect()))
    }

    /// The nodes that a majority of this generation's voters name in one list of their reports.
    fn agreed(&self, configuration: &Configuration, list: fn(&Report) -> &Vec<NodeId>) -> BTreeSet<NodeId> {
        let reports = configuration.voters().iter().filter_map(|voter| self.reports.get(voter));
        let mut votes: BTreeMap<NodeId, usize> = BTreeMap::new();
        for (_, report) in reports.filter(|(_, report)| report.generation == configuration.generation()) {
            list(report).iter().for_each(|&node| *votes.entry(node).or_default() += 1);
        }
        votes.retain(|_, votes| *votes >= configuration.majority());
        votes.into_keys().collect()
    }
}

/// Whether a working majority of the voters is left without `nodes`.
fn can_spare(nodes: &BTreeSet<NodeId>, configuration: &Configuration, detector: &FailureDetector) -> bool {
    let works =
        |&&voter: &&NodeId| configuration.is_in(voter) && detector.hears(voter) && !nodes.contains(&voter);
    configuration.voters().iter().filter(works).count() >= configuration.majority()
}

fn some<T>(items: Vec<T>) -> Option<Vec<T>> {
    (!items.is_empty()).then_some(items)
}
