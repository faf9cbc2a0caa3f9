//! Which machines may fail together, and where copies and voters go so that they do not.
//!
//! The machines stand in a *ring*, rack after rack. One whose racks are not known is the host list, in which neighbours are taken to
//! share a switch or a power supply. A machine's copies go to a few fixed *copysets* across the ring. With few copysets, few pairs of
//! deaths are fatal. With more than one, several machines share a dead one's work.

use crate::Machine;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// In a list of no more machines than this, none is far from another, and each backs all the others.
const SHORT_LIST: usize = 5;
/// A longer one is cut into as many parts, which take turns in this order. Each is two parts from the last.
const TURNS: [usize; SHORT_LIST] = [0, 3, 1, 4, 2];

/// The rack of each machine of a job. It is empty if they are not known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Racks(Vec<u16>);

impl Racks {
    /// Takes any name for each machine's. One rack that has them all says nothing.
    pub fn named<T: PartialEq>(names: impl IntoIterator<Item = T>) -> Self {
        let mut known = Vec::new();
        let number = |name| {
            let found = known.iter().position(|it| *it == name);
            found.unwrap_or_else(|| (known.push(name), known.len() - 1).1) as u16
        };
        let racks = Vec::from_iter(names.into_iter().map(number));
        Self(if known.len() > 1 { racks } else { Vec::new() })
    }

    /// So many `racks` of consecutive machines, as equal as can be.
    pub fn equal(machines: u16, racks: u16) -> Self {
        Self::named((0..u32::from(machines)).map(|it| it * u32::from(racks) / u32::from(machines)))
    }

    /// Whether anyone has said which there are.
    pub fn are_known(&self) -> bool {
        !self.0.is_empty()
    }

    /// The number of a machine's. It is 0 if they are not known.
    pub fn of(&self, Machine(machine): Machine) -> u16 {
        self.0.get(usize::from(machine)).copied().unwrap_or(0)
    }
}

/// Some machines, each known by its place in their list, and how far apart their copies must be.
#[derive(Clone, Debug)]
pub struct Ring {
    racks: Racks,
    copies: usize,
    /// The places in the ring's order, and the position in that of each place.
    order: Vec<usize>,
    positions: Vec<usize>,
}

impl Ring {
    /// For so many `machines`, which keep so many `copies` of each thing.
    pub fn new(machines: usize, racks: Racks, copies: usize) -> Self {
        let mut order = Vec::from_iter(0..machines);
        order.sort_by_key(|&place| racks.of(Machine(place as u16)));
        let mut positions = vec![0; machines];
        order.iter().enumerate().for_each(|(position, &place)| positions[place] = position);
        Self { racks, copies: copies.clamp(1, machines.max(1)), order, positions }
    }

    fn is_short_list(&self) -> bool {
        !self.racks.are_known() && self.order.len() <= SHORT_LIST
    }

    fn rack(&self, place: usize) -> u16 {
        self.racks.of(Machine(place as u16))
    }

    /// Whether two machines may fail together.
    pub fn are_near(&self, one: usize, other: usize) -> bool {
        let (count, gap) = (self.order.len(), one.abs_diff(other));
        match self.racks.are_known() {
            true => self.rack(one) == self.rack(other),
            false if self.is_short_list() => gap == 0,
            false => gap.min(count - gap) * 2 * self.copies.max(2) < count,
        }
    }

    /// How many of `others` may fail together with a machine.
    pub fn clashes(&self, place: usize, others: impl IntoIterator<Item = usize>) -> usize {
        others.into_iter().filter(|&other| self.are_near(place, other)).count()
    }

    /// The machines that keep the other copies of a machine's thing number `turn`. All are in different racks, if there are enough.
    pub fn copyset(&self, place: usize, turn: usize) -> Vec<usize> {
        let (count, backups) = (self.order.len(), self.copies - 1);
        if self.is_short_list() {
            return Vec::from_iter(
                (0..backups).map(|it| (place + 1 + (turn * backups + it) % (count - 1)) % count),
            );
        }
        planted::bug!(CopiesShareRack => return Vec::from_iter((1..self.copies).map(|it| (place + it) % count)));
        let shifts = self.shifts();
        let (turn, mut set) = (turn % shifts.len(), vec![place]);
        for copy in 1..self.copies {
            let target = (self.positions[place] + copy * count / self.copies + count)
                .wrapping_add_signed(shifts[turn]);
            let clashes = |it: usize| (set.contains(&it), self.clashes(it, set.iter().copied()));
            let mut chosen = self.order[target % count];
            if clashes(chosen) != (false, 0) {
                let fewest = (0..count).map(clashes).min();
                let best = Vec::from_iter(self.order.iter().filter(|&&it| Some(clashes(it)) == fewest));
                chosen = *best[(self.positions[place] + turn) % best.len()];
            }
            set.push(chosen);
        }
        set.split_off(1)
    }

    /// By how much each copyset departs from even spacing. With two copies, each machine backs just those that back it.
    fn shifts(&self) -> Vec<isize> {
        let [count, copies] = [self.order.len(), self.copies].map(|it| it as isize);
        let is_far = |gap: isize| gap * (copies + 1) >= count;
        let keeps_apart = |&shift: &isize| {
            shift == 0
                || is_far(count / copies + shift) && is_far(count - (copies - 1) * count / copies - shift)
        };
        (-1..=if count % copies == 0 { 1 } else { 2 }).filter(keeps_apart).collect()
    }

    /// All the places, in an order in which the racks take turns. So the first few are spread over all, and neighbours are in different ones.
    pub fn spread(&self) -> Vec<usize> {
        let count = self.order.len();
        planted::bug!(VotersShareRack => return Vec::from_iter(0..count));
        let part = |place: usize| match self.racks.are_known() {
            true => self.rack(place).into(),
            false if self.is_short_list() => place,
            false => TURNS[place * SHORT_LIST / count],
        };
        let parts = self.order.chunk_by(|&a, &b| part(a) == part(b));
        let seats =
            parts.flat_map(|places| places.iter().enumerate().map(|(round, &it)| (round, part(it), it)));
        BTreeSet::from_iter(seats).into_iter().map(|(.., place)| place).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn copysets(ring: &Ring) -> BTreeSet<BTreeSet<usize>> {
        let set = |place, turn| ring.copyset(place, turn).into_iter().chain([place]).collect();
        (0..ring.order.len()).flat_map(|place| (0..16).map(move |turn| set(place, turn))).collect()
    }

    #[test]
    fn no_rack_has_two_copies_if_there_are_as_many_racks_nor_all_if_there_are_two() {
        for seed in 0..300 {
            let mut dice = fastrand::Rng::with_seed(seed);
            let (count, kinds, copies) = (dice.usize(3..40), dice.u16(2..7), dice.usize(2..4));
            let racks = Racks::named((0..count).map(|_| dice.u16(0..kinds)));
            let ring = Ring::new(count, racks.clone(), copies);
            let expected = BTreeSet::from_iter(&racks.0).len().clamp(1, copies);
            for set in copysets(&ring) {
                assert_eq!(set.len(), copies);
                assert_eq!(
                    BTreeSet::from_iter(set.iter().map(|&it| ring.rack(it))).len(),
                    expected,
                    "{racks:?}"
                );
            }
        }
    }

    #[test]
    fn without_racks_no_third_of_a_list_has_both_copies_or_most_voters() {
        for count in (6..100).chain([256, 1024]) {
            let ring = Ring::new(count, Racks::default(), 2);
            let (sets, voters) = (copysets(&ring), &ring.spread()[..5]);
            for lost in (0..=count - count / 3).map(|first| first..first + count / 3) {
                assert!(
                    sets.iter().all(|set| !set.iter().all(|it| lost.contains(it))),
                    "{lost:?} of {count}"
                );
                assert!(voters.iter().filter(|it| lost.contains(it)).count() <= 2, "{lost:?} of {count}");
            }
        }
    }

    #[test]
    fn few_pairs_of_deaths_are_fatal() {
        for (count, pairs) in [(8, 12), (16, 24), (64, 96), (255, 510), (256, 384), (1024, 1536)] {
            assert_eq!(copysets(&Ring::new(count, Racks::default(), 2)).len(), pairs);
        }
        assert_eq!(copysets(&Ring::new(256, Racks::equal(256, 8), 2)).len(), 384);
    }

    #[test]
    fn racks_take_turns() {
        assert_eq!(Ring::new(7, Racks::named("aaabbcc".chars()), 2).spread(), [0, 3, 5, 1, 4, 6, 2]);
        assert_eq!(Ring::new(10, Racks::default(), 2).spread(), [0, 4, 8, 2, 6, 1, 5, 9, 3, 7]);
        assert_eq!(Ring::new(4, Racks::default(), 2).spread(), [0, 1, 2, 3]);
    }
}
