//! Which of a node's workers have which seats.
//!
//! A seat is given to a team that the registry has just passed, all of it on this node. It is free again only once it
//! is closed and every member has been told, so nobody can sleep through to another team's meeting.

use super::seat::{SEATS, Seat};
use crate::WorkerId;
use crate::context::Context;
use crate::types::call::Barrier;
use lockclock_memory::Image;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// The most seats that one worker keeps open. With one more, its oldest is closed.
const SEATS_PER_WORKER: usize = 16;
/// Barriers whose last meetings are remembered. With more, all are forgotten and learned again.
const REMEMBERED_BARRIERS: usize = 4096;
/// The most meetings in a row that a team can be made to pass through the registry before it is seated.
const MOST_DOUBT: u32 = 1 << 10;

/// What a node has seen of one barrier.
#[derive(Default)]
struct History {
    /// Meetings in a row at which its own workers were the whole team.
    local_meetings: u32,
    /// How many such meetings go by before a seat is given. A seat that proves wrong costs its members a long wait.
    doubt: u32,
    is_seated: bool,
}

#[derive(Default)]
pub(crate) struct Seating {
    histories: BTreeMap<Barrier, History>,
    members: BTreeMap<Seat, Vec<WorkerId>>,
    /// Each worker's seats, the oldest first.
    seats: FxHashMap<WorkerId, Vec<(Barrier, Seat)>>,
}

impl Seating {
    pub fn of(&self, worker: WorkerId) -> &[(Barrier, Seat)] {
        self.seats.get(&worker).map_or(&[], Vec::as_slice)
    }

    /// The registry has let these workers of this node through a barrier together. They `may_seat` unless a death
    /// broke it, or the next meeting needs a round.
    pub fn pass(&mut self, barrier: Barrier, members: &[WorkerId], may_seat: bool, cx: &Context) {
        members.iter().for_each(|&worker| self.leave_closed(worker, &*cx.image));
        if self.histories.len() >= REMEMBERED_BARRIERS {
            self.histories.clear();
        }
        let history = self.histories.entry(barrier).or_default();
        let is_whole = matches!(barrier, Barrier::At { count, .. } if count as usize == members.len());
        history.local_meetings = if is_whole { history.local_meetings.saturating_add(1) } else { 0 };
        if history.is_seated && !is_whole {
            history.doubt = (4 * history.doubt + 4).min(MOST_DOUBT);
        }
        // With `--data`, what a barrier publishes must reach the disks before it returns.
        history.is_seated = may_seat && history.local_meetings > history.doubt && cx.log_writer.is_none();
        if history.is_seated {
            self.give(barrier, members, &*cx.image);
        }
    }

    /// Seats a team, unless the node has no seat left.
    fn give(&mut self, barrier: Barrier, team: &[WorkerId], image: &dyn Image) {
        let Some(seat) = (0..SEATS).map(Seat).find(|seat| !self.members.contains_key(seat)) else { return };
        seat.open(image);
        self.members.insert(seat, team.to_vec());
        for &worker in team {
            let seats = self.seats.entry(worker).or_default();
            seats.push((barrier, seat));
            seats.iter().rev().skip(SEATS_PER_WORKER).for_each(|(_, oldest)| oldest.close(image));
        }
    }

    /// A worker has brought its arrival to the node, so its team must follow.
    pub fn close(&self, worker: WorkerId, barrier: Barrier, image: &dyn Image) {
        self.of(worker).iter().find(|&&(seated, _)| seated == barrier).inspect(|(_, seat)| seat.close(image));
    }

    /// A worker has stale pages, which it must hear of when it next passes a barrier on a seat.
    pub fn note_stale_pages(&self, worker: WorkerId, image: &dyn Image) {
        self.of(worker).iter().for_each(|(_, seat)| seat.count_invalidation(image));
    }

    /// A worker's process has ended, so its teams must ask the registry what has become of their barriers.
    pub fn handle_exit(&self, worker: WorkerId, image: &dyn Image) {
        self.of(worker).iter().for_each(|(_, seat)| seat.close(image));
    }

    /// So must every team, once any worker has died. That one may have used their barriers too. Likewise if they need rounds.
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
