//! The replicated state of the membership: the view changes so far, and the view that follows from them.
//!
//! The first view follows from the job's settings, and each later one from a short list of view changes. So nodes
//! send each other changes of a few bytes, never whole views. They may accept a change from anyone, because it is
//! sent only after Raft has committed it, so every node's list is a prefix of the same list.

use super::placement::Placement;
use crate::types::crews::Crews;
use crate::types::job::Job;
use crate::types::view::{Member, View};
use crate::{Epoch, Machine, NodeId, ShardId, Slot};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::num::NonZeroU16;

/// One decision of the voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewChange {
    /// Lets the processes with these boot numbers into these vacant slots. It starts a new epoch.
    Admit(Vec<(Slot, u64)>),
    /// These nodes get no more leases. This is the first of the two steps that remove a node.
    Revoke(Vec<NodeId>),
    /// Removes these revoked nodes, whose leases have run out. It starts a new epoch.
    Drop(Vec<NodeId>),
    /// These new copies have received all of their shards' contents in the current epoch.
    Filled(Vec<(ShardId, NodeId)>),
    /// Removes the copies that joiners have replaced. It starts a new epoch.
    Settle,
    /// These are the voters now: one more or one fewer than before.
    Voters(Vec<NodeId>),
}

/// One attempt to form a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formation {
    /// The boot number of the process in slot 0.
    pub boot: u64,
    /// That process's setting, which becomes the job's.
    pub workers_per_node: NonZeroU16,
}

/// Counts the changes of the set of voters. A majority of grants or of reports counts only if all are of one generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation(u32);

/// The node that holds a slot, or that held it last.
#[derive(Clone, Copy, Debug)]
struct Occupant {
    node: NodeId,
    boot: Option<u64>,
    /// The length of the list of view changes just after the one that dropped it.
    vacated: Option<usize>,
}

#[derive(Debug, getset::Getters, getset::CopyGetters)]
pub struct Configuration {
    #[getset(get = "pub")]
    job: Job,
    #[getset(get = "pub")]
    view_changes: Vec<ViewChange>,
    #[getset(get = "pub")]
    view: View,
    #[getset(get = "pub")]
    placement: Placement,
    occupants: Vec<Occupant>,
    #[getset(get = "pub")]
    revoked: BTreeSet<NodeId>,
    joining: BTreeSet<NodeId>,
    #[getset(get = "pub")]
    voters: Vec<NodeId>,
    #[getset(get_copy = "pub")]
    generation: Generation,
}

/// How many voters a job of so many machines should have. With two machines both vote, so that neither can carry on
/// alone with the only copy of everything.
pub fn voters_for(machines: usize) -> usize {
    match machines {
        5.. => 5,
        3.. => 3,
        _ => machines,
    }
}

/// The last node on each of a few machines in different racks. Slot 0 is avoided, since it also starts as the registry's primary.
pub fn first_voters(job: &Job) -> Vec<NodeId> {
    let machines =
        BTreeSet::from_iter(job.spread_machines().into_iter().take(voters_for(job.machines.into())));
    machines.into_iter().map(|machine| NodeId(u32::from(job.slots_on(machine).end) - 1)).collect()
}

impl View {
    /// The view in which a job is formed.
    pub fn first(job: &Job) -> Self {
        let members =
            (0..job.slots()).map(|slot| Member { id: NodeId(slot.into()), slot: Slot(slot) }).collect();
        let chains = Placement::first(job).chains().to_vec();
        Self { epoch: Epoch::FIRST, members, chains, neighbourhood_bits: job.limits.neighbourhood_bits }
    }
}

impl Configuration {
    pub fn new(job: &Job) -> Self {
        let view = View::first(job);
        Self {
            job: job.clone(),
            view_changes: Vec::new(),
            occupants: view.nodes().map(|node| Occupant { node, boot: None, vacated: None }).collect(),
            view,
            placement: Placement::first(job),
            revoked: BTreeSet::new(),
            joining: BTreeSet::new(),
            voters: first_voters(job),
            generation: Generation::default(),
        }
    }

    /// Takes view change number `index`, if it is the next one.
    pub fn learn(&mut self, index: usize, view_change: ViewChange) {
        if index != self.view_changes.len() {
            return;
        }
        match &view_change {
            ViewChange::Admit(applicants) => self.admit(applicants),
            ViewChange::Revoke(nodes) => self.revoked.extend(nodes),
            ViewChange::Drop(nodes) => self.drop_nodes(nodes),
            ViewChange::Filled(copies) => {
                copies.iter().for_each(|&(shard, node)| self.placement.mark_filled(shard, node))
            }
            ViewChange::Settle => {
                self.placement.settle();
                self.begin_epoch();
            }
            ViewChange::Voters(voters) => {
                self.voters.clone_from(voters);
                self.generation.0 += 1;
            }
        }
        if !self.joining.is_empty() && self.placement.is_all_filled() && !self.placement.has_surplus() {
            self.joining.clear();
        }
        self.view_changes.push(view_change);
    }

    fn admit(&mut self, applicants: &[(Slot, u64)]) {
        let mut joiners = Vec::new();
        for &(slot, boot) in applicants {
            let occupant = &mut self.occupants[slot.index()];
            assert!(occupant.vacated.is_some(), "only a vacant slot is given away");
            let node = self.job.node_in(slot, self.job.generation_of(occupant.node) + 1);
            *occupant = Occupant { node, boot: Some(boot), vacated: None };
            joiners.push(node);
        }
        self.placement.grow_to(&self.seated(), &joiners);
        self.joining.extend(joiners);
        self.begin_epoch();
    }

    fn drop_nodes(&mut self, nodes: &[NodeId]) {
        for node in nodes {
            assert!(self.revoked.remove(node), "only a revoked node is dropped");
            self.occupants[self.job.slot_of(*node).index()].vacated = Some(self.view_changes.len() + 1);
        }
        self.placement.shrink_to(&self.seated());
        self.begin_epoch();
    }

    fn seated(&self) -> Vec<NodeId> {
        let seated = self.occupants.iter().filter(|occupant| occupant.vacated.is_none());
        let mut nodes = Vec::from_iter(seated.map(|occupant| occupant.node));
        nodes.sort_unstable();
        nodes
    }

    fn begin_epoch(&mut self) {
        let epoch = Epoch(self.view.epoch.0 + 1);
        let members = self.seated().into_iter().map(|id| Member { id, slot: self.job.slot_of(id) }).collect();
        self.view =
            View { epoch, members, chains: self.placement.chains_after(&self.view, epoch), ..self.view };
    }

    /// Takes what the job's formation settled. No view depends on it.
    pub fn adopt(&mut self, formation: Formation, crews: Crews) {
        (self.job.workers_per_node, self.job.crews) = (formation.workers_per_node, crews);
    }

    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Whether `node` is still taking over its share of the shards.
    pub fn is_joining(&self, node: NodeId) -> bool {
        self.joining.contains(&node)
    }

    /// Whether `node` is a member, and not revoked.
    pub fn is_in(&self, node: NodeId) -> bool {
        let occupant = self.occupants[self.job.slot_of(node).index()];
        occupant.node == node && occupant.vacated.is_none() && !self.revoked.contains(&node)
    }

    /// Whether `node` was revoked or dropped. A node that is neither in nor out was admitted by a view change that
    /// has not arrived here yet.
    pub fn is_out(&self, node: NodeId) -> bool {
        node <= self.occupants[self.job.slot_of(node).index()].node && !self.is_in(node)
    }

    /// The id under which the process with this boot number was admitted, if it is in.
    pub fn admitted(&self, slot: Slot, boot: u64) -> Option<NodeId> {
        let occupant = self.occupants[slot.index()];
        (occupant.boot == Some(boot) && self.is_in(occupant.node)).then_some(occupant.node)
    }

    /// Whether `slot` is free for a process that knows `known` view changes. The process must know of the change that
    /// vacated the slot. That rules out a delayed request from the slot's previous holder.
    pub fn is_open_to(&self, slot: Slot, known: usize) -> bool {
        self.occupants[slot.index()].vacated.is_some_and(|vacated| vacated <= known)
    }

    pub fn nodes_on(&self, machine: Machine) -> impl Iterator<Item = NodeId> {
        self.view.nodes().filter(move |&node| self.job.machine_of_node(node) == machine)
    }

    /// How many voters suit the machines that are left.
    pub fn voters_wanted(&self) -> usize {
        let machines = BTreeSet::from_iter(self.view.nodes().map(|node| self.job.machine_of_node(node)));
        voters_for(machines.len())
    }

    /// How many voters on other machines may fail together with `node`.
    pub fn voters_near(&self, node: NodeId) -> usize {
        let place = |node| usize::from(self.job.machine_of_node(node).0);
        let others = self.voters.iter().map(|&it| place(it)).filter(|&it| it != place(node));
        self.placement.ring().clashes(place(node), others)
    }

    /// The members on machines that have no voter.
    pub fn candidates(&self) -> impl Iterator<Item = NodeId> {
        let machine = |node| self.job.machine_of_node(node);
        self.view
            .nodes()
            .filter(move |&node| self.voters.iter().all(|&voter| machine(voter) != machine(node)))
    }

    /// The voters of a rack that has most of them, if one could move to a candidate that `is_sound`, in a rack with fewer. That is
    /// so when a rack has come back.
    pub fn crowded_voters(&self, is_sound: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let is_crowded =
            |&voter: &NodeId| self.job.racks.are_known() && self.voters_near(voter) + 1 >= self.majority();
        let crowd = Vec::from_iter(self.voters.iter().copied().filter(is_crowded));
        let is_better = |node| is_sound(node) && self.voters_near(node) + 1 < crowd.len();
        if !crowd.is_empty() && self.candidates().any(is_better) { crowd } else { Vec::new() }
    }

    /// How many shards lack a filled copy, plus one if a voter has yet to be replaced.
    pub fn under_replicated(&self) -> usize {
        let living = self.voters.iter().filter(|&&voter| self.is_in(voter)).count();
        let lacks_voter =
            living < self.voters_wanted().max(self.voters.len()) || !self.crowded_voters(|_| true).is_empty();
        self.placement.under_replicated() + usize::from(lacks_voter)
    }
}
