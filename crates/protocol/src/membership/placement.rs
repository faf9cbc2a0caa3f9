//! Where each shard's copies are, and how they move when nodes leave and join.
//!
//! Every node computes this for itself from the same view changes, so it must depend on nothing else. It keeps the
//! rules at the top of `types::view`: a copy is only ever inserted empty, to be *filled* from its neighbour, or
//! removed.

use crate::types::job::Job;
use crate::types::racks::Ring;
use crate::types::view::{Chain, Copy, View};
use crate::{Epoch, Machine, NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// The chains as they will be in the next epoch: the current ones, with the fills recorded since.
#[derive(Clone, Debug, getset::Getters)]
pub struct Placement {
    job: Job,
    #[getset(get = "pub")]
    ring: Ring,
    #[getset(get = "pub")]
    chains: Vec<Chain>,
    /// For each chain that has a copy too many, the one that is removed once the joiner's copy is filled.
    leaving: BTreeMap<usize, NodeId>,
}

/// Primary and backup places are balanced separately.
#[derive(Clone, Copy, PartialEq)]
enum Duty {
    Primary,
    Backup,
}

impl Duty {
    fn of(position: usize) -> Self {
        if position == 0 { Self::Primary } else { Self::Backup }
    }
}

impl Placement {
    /// Gives each node an equal share, and deals the backups of each machine's shards round its [copysets](Ring::copyset).
    pub fn first(job: &Job) -> Self {
        assert!(
            (1..=job.machines).contains(&job.chain_length().into()),
            "each copy needs a machine of its own"
        );
        let ([slots, per_host], ring) = ([job.slots(), job.nodes_per_host].map(usize::from), job.ring());
        let wanted = job.limits.fewest_shards.div_ceil(slots).max(job.limits.shards_per_slot);
        let rounds = wanted.min(usize::from(u16::MAX) / slots);
        let chain = |shard: usize| {
            let (round, primary) = (shard / slots, shard % slots);
            let (machine, seat) = (primary / per_host, primary % per_host);
            let machines = [machine].into_iter().chain(ring.copyset(machine, round * per_host + seat));
            let nodes = machines.map(|machine| NodeId((machine * per_host + seat) as u32));
            Chain {
                copies: nodes.map(|node| Copy { node, filled: true }).collect(),
                primary_since: Epoch::FIRST,
            }
        };
        let chains = (0..rounds * slots).map(chain).collect();
        Self { job: job.clone(), ring, chains, leaving: BTreeMap::new() }
    }

    /// The chains for the epoch after `last`.
    pub fn chains_after(&mut self, last: &View, epoch: Epoch) -> Vec<Chain> {
        let primary = |chain: &Chain| chain.copies.first().map(|copy| copy.node);
        for (chain, before) in self.chains.iter_mut().zip(&last.chains) {
            if primary(chain) != primary(before) {
                chain.primary_since = epoch;
            }
        }
        self.chains.clone()
    }

    /// Whether `node` has a copy of `shard` that is not known to be filled.
    pub fn awaits(&self, shard: ShardId, node: NodeId) -> bool {
        let chain = self.chains.get(usize::from(shard.0));
        chain.is_some_and(|chain| chain.copies.contains(&Copy { node, filled: false }))
    }

    pub fn mark_filled(&mut self, shard: ShardId, node: NodeId) {
        for copy in &mut self.chains[usize::from(shard.0)].copies {
            copy.filled |= copy.node == node;
        }
    }

    /// Shards with fewer filled copies than the job asks for.
    pub fn under_replicated(&self) -> usize {
        self.chains.iter().filter(|chain| filled(chain).count() < self.job.chain_length().into()).count()
    }

    pub fn is_all_filled(&self) -> bool {
        self.chains.iter().flat_map(|chain| &chain.copies).all(|copy| copy.filled)
    }

    pub fn has_surplus(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Whether some shard's only filled copy is on `machine`.
    pub fn depends_on(&self, machine: Machine) -> bool {
        self.chains.iter().any(|chain| filled(chain).map(|node| self.job.machine_of_node(node)).eq([machine]))
    }

    /// The nodes that between them have every filled copy of some shard, among those that are `doubtful`.
    pub fn last_holders(&self, is_doubtful: impl Fn(NodeId) -> bool) -> BTreeSet<NodeId> {
        self.chains.iter().filter(|chain| filled(chain).all(&is_doubtful)).flat_map(filled).collect()
    }

    /// Removes the copies of all but `members`, which are in order, and starts new ones in their place.
    pub fn shrink_to(&mut self, members: &[NodeId]) {
        for chain in &mut self.chains {
            chain.copies.retain(|copy| members.binary_search(&copy.node).is_ok());
            match chain.copies.iter().position(|copy| copy.filled) {
                Some(first_filled) => chain.copies.rotate_left(first_filled),
                None => chain.copies.clear(),
            }
        }
        self.leaving.retain(|&shard, _| self.chains[shard].copies.len() > self.job.chain_length().into());
        self.replenish(members);
    }

    /// Gives each of the `joiners` among `members` its share, as copies still to be filled.
    pub fn grow_to(&mut self, members: &[NodeId], joiners: &[NodeId]) {
        self.replenish(members);
        for duty in [Duty::Primary, Duty::Backup] {
            let mut loads = self.loads(members, |position| Duty::of(position) == duty);
            // The joiners take one place each in turn, so that none finds every chain taken by the others.
            while joiners.iter().filter(|&&joiner| self.relieve(joiner, duty, &mut loads)).count() > 0 {}
        }
    }

    /// Drops the copies that joiners have replaced. All copies must be filled.
    pub fn settle(&mut self) {
        assert!(self.is_all_filled(), "a copy is given up only for a filled one");
        for (shard, node) in std::mem::take(&mut self.leaving) {
            self.chains[shard].copies.retain(|copy| copy.node != node);
        }
    }

    /// Appends copies to short chains, on the least loaded nodes of other racks, while there are machines for them.
    fn replenish(&mut self, members: &[NodeId]) {
        let mut loads = self.loads(members, |_| true);
        for shard in 0..self.chains.len() {
            while (1..self.job.chain_length().into()).contains(&self.chains[shard].copies.len()) {
                let (before, after) = members.split_at(shard % members.len());
                let fitting = after.iter().chain(before).filter(|&&node| self.fits(shard, node));
                let cost = |&&node: &&NodeId| (self.clashes(shard, node, None), loads[&node]);
                let Some(&node) = fitting.min_by_key(cost) else {
                    break;
                };
                self.chains[shard].copies.push(Copy { node, filled: false });
                *loads.entry(node).or_default() += 1;
            }
        }
    }

    /// Lets `joiner` take one place of `duty` from the most loaded node, if that evens them out.
    fn relieve(&mut self, joiner: NodeId, duty: Duty, loads: &mut BTreeMap<NodeId, usize>) -> bool {
        let movable =
            |&(shard, _): &(usize, &Chain)| !self.leaving.contains_key(&shard) && self.fits(shard, joiner);
        let places = self.chains.iter().enumerate().filter(movable).flat_map(|(shard, chain)| {
            let copies = chain.copies.iter().enumerate().filter(|&(position, _)| Duty::of(position) == duty);
            copies.map(move |(_, copy)| (shard, copy.node))
        });
        let keeps_apart = |&(shard, node): &(usize, NodeId)| {
            self.clashes(shard, joiner, Some(node)) <= self.clashes(shard, node, Some(node))
        };
        // Where racks are only guessed, an even load counts for more.
        let allowed = places.filter(|place| !self.job.racks.are_known() || keeps_apart(place));
        let busiest = allowed.max_by_key(|place| (loads[&place.1], keeps_apart(place)));
        let Some((shard, node)) = busiest.filter(|(_, node)| loads[node] > loads[&joiner] + 1) else {
            return false;
        };
        let copies = &mut self.chains[shard].copies;
        let position = if duty == Duty::Primary { 1 } else { copies.len() };
        copies.insert(position, Copy { node: joiner, filled: false });
        self.leaving.insert(shard, node);
        *loads.entry(node).or_default() -= 1;
        *loads.entry(joiner).or_default() += 1;
        true
    }

    /// How many places each member will have, among the `counted` positions, once the surplus has gone.
    fn loads(&self, members: &[NodeId], counted: impl Fn(usize) -> bool) -> BTreeMap<NodeId, usize> {
        let mut loads: BTreeMap<_, _> = members.iter().map(|&node| (node, 0)).collect();
        for (shard, chain) in self.chains.iter().enumerate() {
            let staying = chain.copies.iter().filter(|copy| self.leaving.get(&shard) != Some(&copy.node));
            for (_, copy) in staying.enumerate().filter(|&(position, _)| counted(position)) {
                *loads.entry(copy.node).or_default() += 1;
            }
        }
        loads
    }

    /// How many of a shard's copies, but for one that is to go, may fail together with `node`.
    fn clashes(&self, shard: usize, node: NodeId, going: Option<NodeId>) -> usize {
        planted::bug!(RepairIgnoresRacks => return 0);
        let place = |node| usize::from(self.job.machine_of_node(node).0);
        let staying = self.chains[shard].copies.iter().filter(|copy| Some(copy.node) != going);
        self.ring.clashes(place(node), staying.map(|copy| place(copy.node)))
    }

    fn fits(&self, shard: usize, node: NodeId) -> bool {
        let machine = self.job.machine_of_node(node);
        self.chains[shard].copies.iter().all(|copy| self.job.machine_of_node(copy.node) != machine)
    }
}

fn filled(chain: &Chain) -> impl Iterator<Item = NodeId> {
    chain.copies.iter().filter(|copy| copy.filled).map(|copy| copy.node)
}
