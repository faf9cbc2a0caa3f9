//! Which of a node's workers have which seats.
//!
//! A seat is given to a team that the registry has just passed, all of it on this node. It is free again only once it
//! is closed and every member has been told, so nobody can sleep through to another team's meeting.

use super::seat::{SEATS, Seat};
use crate::WorkerId;
use crate::types::call::Barrier;
use lockclock_memory::Image;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// The most seats that one worker keeps open. With one more, its oldest is closed.
const SEATS_PER_WORKER: usize = 16;

#[derive(Default)]
pub(super) struct Seating {
    members: BTreeMap<Seat, Vec<WorkerId>>,
    /// Each worker's seats, the oldest first.
    seats: FxHashMap<WorkerId, Vec<(Barrier, Seat)>>,
}

impl Seating {
    pub fn of(&self, worker: WorkerId) -> &[(Barrier, Seat)] {
        self.seats.get(&worker).map_or(&[], Vec::as_slice)
    }

    /// Seats a team, unless the node has no seat left.
    pub fn give(&mut self, barrier: Barrier, team: &[WorkerId], image: &dyn Image) {
        let Some(seat) = (0..SEATS).map(Seat).find(|seat| !self.members.contains_key(seat)) else { return };
        seat.open(image);
        self.members.insert(seat, team.to_vec());
        for &worker in team {
            let seats = self.seats.entry(worker).or_default();
            seats.push((barrier, seat));
            seats.iter().rev().skip(SEATS_PER_WORKER).for_each(|(_, oldest)| oldest.close(image));
        }
    }

    /// Closes a worker's seat for a barrier, and tells whether it had one.
    pub fn close(&self, worker: WorkerId, barrier: Barrier, image: &dyn Image) -> bool {
        let seat = self.of(worker).iter().find(|&&(seated, _)| seated == barrier);
        seat.inspect(|(_, seat)| seat.close(image)).is_some()
    }

    pub fn close_all(&self, image: &dyn Image) {
        self.members.keys().for_each(|seat| seat.close(image));
    }

    /// Takes a worker off its closed seats. It must have published for their teams.
    pub fn leave_closed(&mut self, worker: WorkerId, image: &dyn Image) {
        let Some(seats) = self.seats.get_mut(&worker) else { return };
        for (_, seat) in seats.extract_if(.., |(_, seat)| seat.is_closed(image)) {
            let members = self.members.entry(seat).or_default();
            members.retain(|&member| member != worker);
            if members.is_empty() {
                self.members.remove(&seat);
            }
        }
        if seats.is_empty() {
            self.seats.remove(&worker);
        }
    }

    pub fn check_invariants(&self, image: &dyn Image) {
        let places: usize = self.members.values().map(Vec::len).sum();
        assert_eq!(places, self.seats.values().map(Vec::len).sum(), "every member of a seat has that seat");
        for (worker, seats) in &self.seats {
            let mut open = BTreeSet::new();
            for &(barrier, seat) in seats {
                let members = &self.members[&seat];
                assert!(members.contains(worker), "a worker is a member of each of its seats");
                if !seat.is_closed(image) {
                    let is_filled =
                        matches!(barrier, Barrier::At { count, .. } if count as usize == members.len());
                    assert!(is_filled, "an open seat has just the workers that fill its barrier");
                    assert!(open.insert(barrier), "a worker has at most one open seat for a barrier");
                }
            }
        }
    }

    /// A worker, and all those whose writes it could have been shown through a chain of meetings on seats.
    pub fn team_of(&self, worker: WorkerId) -> Vec<WorkerId> {
        let (mut team, mut visited, mut next) = (vec![worker], BTreeSet::new(), 0);
        while let Some(&member) = team.get(next) {
            for (_, seat) in self.of(member).iter().filter(|&&(_, seat)| visited.insert(seat)) {
                let strangers: Vec<_> =
                    self.members[seat].iter().filter(|other| !team.contains(other)).collect();
                team.extend(strangers);
            }
            next += 1;
        }
        planted::bug!(TeamPartlyPublished => team.truncate(1));
        team
    }
}
