//! Which machines may fail together, and how copies and voters are kept apart.
//!
//! The machines stand in a [`Ring`], rack by rack. A machine's copies go to a few *partners* on the far side, and it holds
//! theirs. Two deaths are then fatal only if they are of partners, where copies that are scattered make every pair fatal.
//! If no racks are named, the ring is the host list, and no copy shares a run of a third of that with its original.

use super::job::Job;
use crate::{Machine, NodeId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Machines that may fail as one. Where none is named, each machine is one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rack(pub u16);

/// Each machine's rack, if the user or the scheduler has named them. A rack has the number of its first machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Racks(Arc<[Rack]>);

impl Racks {
    /// From the name of each machine's, in order. One rack for all says as little as one for each.
    pub fn named<T: Ord>(names: impl IntoIterator<Item = T>) -> Self {
        let mut known = std::collections::BTreeMap::new();
        let racks = (0..).zip(names).map(|(machine, name)| *known.entry(name).or_insert(Rack(machine)));
        let racks: Arc<[Rack]> = racks.collect();
        if (2..racks.len()).contains(&known.len()) { Self(racks) } else { Self::default() }
    }

    /// For `machines` that lie in their order in so many `racks`.
    pub fn equal(racks: u16, machines: u16) -> Self {
        Self::named((0..machines).map(|machine| u32::from(machine) * u32::from(racks) / u32::from(machines)))
    }

    /// What stands for them in a datagram, where they may not fit. It is zero if none are named.
    pub fn digest(&self) -> u32 {
        crc32fast::hash(&Vec::from_iter(self.0.iter().flat_map(|rack| rack.0.to_le_bytes())))
    }
}

impl Job {
    /// The rack that a machine is in. One that the host list lacks has its own.
    pub fn rack_of(&self, Machine(machine): Machine) -> Rack {
        self.racks.0.get(usize::from(machine)).copied().unwrap_or(Rack(machine))
    }

    /// The rack that a node is in.
    pub fn rack_of_node(&self, node: NodeId) -> Rack {
        self.rack_of(self.machine_of_node(node))
    }

    /// Whether two machines do not fail together.
    pub fn are_apart(&self, one: Machine, other: Machine) -> bool {
        self.rack_of(one) != self.rack_of(other)
    }

    /// All its machines, each by its number.
    pub fn ring(&self) -> Ring {
        Ring::new((0..self.machines).map(|machine| self.rack_of(Machine(machine))))
    }
}

/// Some machines in a circle, with each rack's side by side. They are named by their places in the list that was given.
pub struct Ring {
    racks: Vec<Rack>,
    /// The machine at each position, and the position of each machine.
    machines: Vec<usize>,
    positions: Vec<usize>,
}

impl Ring {
    /// Of machines that are in these racks.
    pub fn new(racks: impl IntoIterator<Item = Rack>) -> Self {
        let racks = Vec::from_iter(racks);
        let (mut machines, mut positions) = (Vec::from_iter(0..racks.len()), vec![0; racks.len()]);
        machines.sort_by_key(|&machine| racks[machine]);
        machines.iter().enumerate().for_each(|(position, &machine)| positions[machine] = position);
        Self { racks, machines, positions }
    }

    /// The steps from one machine to another, by the shorter way round.
    pub fn distance(&self, one: usize, other: usize) -> usize {
        let steps = self.positions[one].abs_diff(self.positions[other]);
        steps.min(self.racks.len() - steps)
    }

    /// Whether two machines are in different racks, and in no run of a third of the ring.
    pub fn are_far(&self, one: usize, other: usize) -> bool {
        self.racks[one] != self.racks[other] && self.distance(one, other) >= self.racks.len() / 3
    }

    /// Every other machine, in the order in which they are offered copies of something of `owner`'s. Its partners come
    /// first, of which it has at most `width`. Each `turn` begins with another of them.
    pub fn candidates(&self, owner: usize, width: usize, turn: usize) -> impl Iterator<Item = usize> + Clone {
        let count = self.racks.len();
        // As many lie before the opposite point as after it, so a machine is its partners' partner.
        let nearest = (count + 1).saturating_sub(width).div_ceil(2).clamp(1, count.div_ceil(2));
        let opposite = (nearest..=count - nearest).map(|steps| self.after(owner, steps));
        let mut partners = Vec::from_iter(opposite.filter(|&other| self.are_far(owner, other)));
        let first = turn % partners.len().max(1);
        partners.rotate_left(first);
        let outwards = move |index: usize| match index % 2 {
            0 => count / 2 - index / 2,
            _ => count / 2 + index.div_ceil(2),
        };
        let rest = (0..count - 1).map(move |index| self.after(owner, outwards(index)));
        partners.clone().into_iter().chain(rest.filter(move |other| !partners.contains(other)))
    }

    /// So many machines at even distances, from the first on. If it can be helped, no rack has half of them.
    pub fn quorum(&self, size: usize) -> Vec<usize> {
        let (count, mut chosen) = (self.racks.len(), Vec::new());
        let size = size.min(count);
        for index in 0..size {
            let onwards = (0..count).map(|steps| self.after(0, index * count / size + steps));
            let free = onwards.filter(|machine| !chosen.contains(machine));
            let is_crowded = |&machine: &usize| {
                2 * (chosen.iter().filter(|&&other| self.racks[other] == self.racks[machine]).count() + 1)
                    >= size
            };
            chosen.push(free.min_by_key(is_crowded).expect("there are as many"));
        }
        chosen.sort_unstable();
        chosen
    }

    fn after(&self, machine: usize, steps: usize) -> usize {
        self.machines[(self.positions[machine] + steps) % self.machines.len()]
    }
}

/// Adds candidates to `holders` until those are in `copies` racks. Where racks are too few, it makes do with so many machines.
pub fn add_copies<T: Copy + PartialEq>(
    holders: &mut Vec<T>,
    copies: usize,
    candidates: impl Iterator<Item = T> + Clone,
    rack_of: impl Fn(T) -> Rack,
) {
    let mut racks = std::collections::BTreeSet::from_iter(holders.iter().map(|&holder| rack_of(holder)));
    let (mut apart, mut any) = (candidates.clone(), candidates);
    while racks.len() < copies
        && let Some(holder) = apart.find(|&candidate| racks.insert(rack_of(candidate)))
    {
        holders.push(holder);
    }
    while holders.len() < copies
        && let Some(holder) = any.find(|candidate| !holders.contains(candidate))
    {
        holders.push(holder);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Dice, job};
    use std::collections::BTreeSet;

    /// Up to 40 machines, at random in racks of which none has half.
    fn uneven_rings() -> impl Iterator<Item = Ring> {
        let draw = |seed| {
            let mut dice = Dice(seed);
            let (machines, racks) = (3 + dice.below(38), 3 + dice.below(4));
            Ring::new((0..machines).map(|_| Rack(dice.below(racks) as u16)))
        };
        let is_minor = |ring: &Ring, rack: &Rack| {
            2 * ring.racks.iter().filter(|&it| it == rack).count() < ring.racks.len()
        };
        (0..500).map(draw).filter(move |ring| ring.racks.iter().all(|rack| is_minor(ring, rack)))
    }

    #[test]
    fn every_other_machine_is_a_candidate_once_and_the_first_is_in_another_rack() {
        for ring in uneven_rings().chain((1..12).map(|machines| job(machines, 1, 1).ring())) {
            for (owner, turn) in (0..ring.racks.len()).flat_map(|owner| (0..4).map(move |turn| (owner, turn)))
            {
                let mut all = Vec::from_iter(ring.candidates(owner, 3, turn));
                assert!(all.first().is_none_or(|&first| ring.are_far(owner, first)));
                all.sort_unstable();
                assert!(all.into_iter().eq((0..ring.racks.len()).filter(|&other| other != owner)));
            }
        }
    }

    #[test]
    fn few_pairs_are_partners() {
        for (machines, pairs) in [(16, 24), (17, 17), (32, 48), (1024, 1536)] {
            let ring = &job(machines, 1, 2).ring();
            let pair = |owner, turn| BTreeSet::from([owner, ring.candidates(owner, 3, turn).next().unwrap()]);
            let all = (0..machines.into()).flat_map(|owner| (0..16).map(move |turn| pair(owner, turn)));
            assert_eq!(BTreeSet::from_iter(all).len(), pairs);
        }
    }

    #[test]
    fn no_rack_has_half_of_a_quorum() {
        for (ring, size) in uneven_rings().zip([3, 5, 7].into_iter().cycle()) {
            let racks = Vec::from_iter(ring.quorum(size).into_iter().map(|machine| ring.racks[machine]));
            assert_eq!(racks.len(), size.min(ring.racks.len()));
            assert!(racks.iter().all(|rack| 2 * racks.iter().filter(|&it| it == rack).count() < racks.len()));
        }
    }
}
