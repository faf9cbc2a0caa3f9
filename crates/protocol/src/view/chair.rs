//! The leader's judgement: what to put to the vote next.
//!
//! Only one rule here bears on safety: a node is dropped when a majority of one session's voters report
//! its lease expired. All else is policy, and all that the chair knows is told again to its successor.

use super::council::{Learner, Motion};
use super::note::{Beat, Knock, NOTE_ENTRIES, Report};
use super::roster::{Decree, Roster};
use super::timing::{BEAT_TICKS, LATE_TICKS, Timing};
use super::watch::Watch;
use crate::{Epoch, Machine, NodeId, ShardId, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// Ticks for which a report or a knock counts.
const FRESH_TICKS: u32 = 3;
/// Ticks for which complaints and knocks are gathered, so that one epoch serves all with one cause.
const GATHER_TICKS: u32 = 2 * BEAT_TICKS;

#[derive(Debug)]
struct Applicant {
    boot: u64,
    since: u32,
    heard: u32,
}

#[derive(Debug)]
pub struct Chair {
    me: NodeId,
    timing: Timing,
    ticks: u32,
    /// Each voter's latest report, and the tick when it came.
    reports: BTreeMap<NodeId, (u32, Report)>,
    applicants: BTreeMap<Slot, Applicant>,
    filled: BTreeSet<(Epoch, ShardId, NodeId)>,
    /// Ticks for which some pair of members has been reported cut off from each other.
    cut_ticks: u32,
}

impl Chair {
    pub fn new(me: NodeId, timing: Timing) -> Self {
        let (reports, applicants, filled) = Default::default();
        Self { me, timing, ticks: 0, reports, applicants, filled, cut_ticks: 0 }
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

    pub fn handle_beat(&mut self, beat: &Beat) {
        self.filled.extend(beat.filled.iter().map(|&shard| (beat.epoch, shard, beat.from)));
    }

    pub fn handle_knock(&mut self, slot: Slot, knock: &Knock, roster: &Roster) {
        if roster.is_open_to(slot, knock.known) {
            let since = self.applicants.get(&slot).map_or(self.ticks, |applicant| applicant.since);
            self.applicants.insert(slot, Applicant { boot: knock.boot, since, heard: self.ticks });
        }
    }

    /// The most urgent motion. Fills come first, since a new epoch would throw them away.
    pub fn decide(&mut self, roster: &Roster, watch: &Watch, learner: Option<Learner>) -> Option<Motion> {
        let urgent = self.record_fills(roster).or_else(|| self.condemn_silent(roster, watch));
        if urgent.is_some() || !roster.condemned().is_empty() {
            return urgent.or_else(|| self.drop_expired(roster)).map(Motion::Decree);
        }
        if let Some(motion) = self.mend_voters(roster, watch, learner) {
            return Some(motion);
        }
        let may_settle = roster.placement().has_surplus() && roster.placement().is_all_filled();
        let settle = || may_settle.then_some(Decree::Settle);
        self.condemn_cut(roster, watch).or_else(settle).or_else(|| self.admit(roster)).map(Motion::Decree)
    }

    fn record_fills(&mut self, roster: &Roster) -> Option<Decree> {
        self.filled.retain(|&(epoch, shard, node)| {
            epoch == roster.view().epoch && roster.placement().awaits(shard, node)
        });
        let copies = self.filled.iter().take(NOTE_ENTRIES).map(|&(_, shard, node)| (shard, node));
        some(copies.collect()).map(Decree::Filled)
    }

    fn drop_expired(&self, roster: &Roster) -> Option<Decree> {
        let expired = self.agreed(roster, |report| &report.expired);
        roster
            .condemned()
            .is_subset(&expired)
            .then(|| Decree::Drop(roster.condemned().iter().copied().collect()))
    }

    /// A silent node takes its whole machine along, unless the voter there cannot be spared.
    fn condemn_silent(&self, roster: &Roster, watch: &Watch) -> Option<Decree> {
        let mut doomed = BTreeSet::new();
        for node in
            self.agreed(roster, |report| &report.silent).into_iter().filter(|&node| roster.is_in(node))
        {
            let with_machine =
                roster.nodes_on(roster.job().machine_of_node(node)).chain(doomed.clone()).collect();
            let alone = doomed.iter().copied().chain([node]).collect();
            let spared = [with_machine, alone].into_iter().find(|nodes| can_spare(nodes, roster, watch));
            doomed = spared.unwrap_or(doomed);
        }
        some(doomed.into_iter().filter(|&node| roster.is_in(node)).collect()).map(Decree::Condemn)
    }

    /// Of machines that reach the voters but not each other, the one that is cut off from most goes. One
    /// with the last copy of a shard is spared, until it is plain that the network will not heal.
    fn condemn_cut(&mut self, roster: &Roster, watch: &Watch) -> Option<Decree> {
        if self.cut_ticks < GATHER_TICKS {
            return None;
        }
        let mut cut_from: BTreeMap<Machine, BTreeSet<Machine>> = BTreeMap::new();
        let pairs = self.reports.values().flat_map(|(_, report)| &report.cut);
        for &(node, peer) in pairs.filter(|&&(node, peer)| roster.is_in(node) && roster.is_in(peer)) {
            let [one, other] = [node, peer].map(|node| roster.job().machine_of_node(node));
            cut_from.entry(one).or_default().insert(other);
            cut_from.entry(other).or_default().insert(one);
        }
        let is_hopeless = self.cut_ticks > self.timing.ticks_in(self.timing.patience());
        cut_from.retain(|&machine, _| {
            (is_hopeless || !roster.placement().depends_on(machine))
                && can_spare(&roster.nodes_on(machine).collect(), roster, watch)
        });
        let (&machine, _) = cut_from.iter().max_by_key(|&(machine, others)| (others.len(), machine))?;
        self.cut_ticks = 0;
        Some(Decree::Condemn(roster.nodes_on(machine).collect()))
    }

    fn mend_voters(&self, roster: &Roster, watch: &Watch, learner: Option<Learner>) -> Option<Motion> {
        let (voters, wanted) = (roster.voters(), roster.voters_wanted());
        if let Some(learner) = learner.filter(|learner| !roster.is_in(learner.node) || voters.len() >= wanted)
        {
            return Some(Motion::Remove(learner.node));
        }
        if !watch.is_calm() {
            return None;
        }
        if let Some(&dead) = voters.iter().find(|&&voter| !roster.is_in(voter)) {
            return Some(Motion::Remove(dead));
        }
        if voters.len() > wanted {
            let others = voters.iter().copied().filter(|&voter| voter != self.me);
            return others.max_by_key(|&voter| !watch.hears(voter)).map(Motion::Remove);
        }
        if let Some(learner) = learner {
            return learner.caught_up.then_some(Motion::Promote(learner.node));
        }
        let machine = |node| roster.job().machine_of_node(node);
        let is_apart = |node| voters.iter().all(|&voter| machine(voter) != machine(node));
        let candidates = roster.view().nodes().filter(|&node| watch.hears(node) && is_apart(node));
        candidates.take(wanted - voters.len()).next().map(Motion::AddLearner)
    }

    fn admit(&mut self, roster: &Roster) -> Option<Decree> {
        self.applicants.retain(|&slot, _| roster.is_open_to(slot, roster.decrees().len()));
        let gathered = self.applicants.values().any(|applicant| self.ticks - applicant.since >= GATHER_TICKS);
        let take = |(slot, applicant): (Slot, Applicant)| (slot, applicant.boot);
        gathered.then(|| Decree::Admit(std::mem::take(&mut self.applicants).into_iter().map(take).collect()))
    }

    /// The nodes that a majority of this session's voters name in one list of their reports.
    fn agreed(&self, roster: &Roster, list: impl Fn(&Report) -> &Vec<NodeId>) -> BTreeSet<NodeId> {
        let reports = roster.voters().iter().filter_map(|voter| self.reports.get(voter));
        let mut votes: BTreeMap<NodeId, usize> = BTreeMap::new();
        for (_, report) in reports.filter(|(_, report)| report.session == roster.session()) {
            list(report).iter().for_each(|&node| *votes.entry(node).or_default() += 1);
        }
        votes.into_iter().filter(|&(_, votes)| votes >= roster.majority()).map(|(node, _)| node).collect()
    }
}

/// Whether a working majority of the voters is left without `nodes`.
fn can_spare(nodes: &BTreeSet<NodeId>, roster: &Roster, watch: &Watch) -> bool {
    let works = |&&voter: &&NodeId| roster.is_in(voter) && watch.hears(voter) && !nodes.contains(&voter);
    roster.voters().iter().filter(works).count() >= roster.majority()
}

fn some<T>(items: Vec<T>) -> Option<Vec<T>> {
    (!items.is_empty()).then_some(items)
}
