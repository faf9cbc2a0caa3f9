//! Barriers: nobody passes early, all hear the same, and each learns what all brought.
//!
//! No more workers use a barrier at one time than fill it, so a call belongs to the first round that has room for it.

use super::history::Knowledge;
use super::{Life, Oracle};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Barrier, Outcome, Refusal};
use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub struct Barriers(BTreeMap<Barrier, Vec<Round>>);

#[derive(Clone, Default)]
struct Round {
    /// What each arrival knew, with all that was published by then, and the saved writes that it must pass on.
    brought: BTreeMap<WorkerId, Knowledge>,
    /// Whether those who passed heard of a death.
    broken: Option<bool>,
    passed: usize,
    serials: usize,
}

impl Oracle {
    pub(super) fn enter(&mut self, id: WorkerId, barrier: Barrier) {
        self.save_so_far(id);
        let mut brought = self.worker(id).known.clone();
        brought.learn(&self.published);
        brought.learn(&self.worker(id).bequeathed);
        // A member can have heard of any other saved write only through a lock or a join.
        let worker = self.worker_mut(id);
        if !std::mem::replace(&mut worker.has_only_stepped, worker.held.is_empty()) || barrier == Barrier::All
        {
            brought.learn(&self.saved);
        }
        let rounds = self.barriers.0.entry(barrier).or_default();
        let count = if let Barrier::At { count, .. } = barrier { count as usize } else { usize::MAX };
        let has_room = |round: &Round| round.brought.len() < count && !round.brought.contains_key(&id);
        if !rounds.last().is_some_and(has_room) {
            rounds.push(Round::default());
        }
        let round = rounds.iter_mut().find(|round| has_room(round));
        round.expect("one was just added").brought.insert(id, brought);
    }

    pub(super) fn pass(&mut self, id: WorkerId, barrier: Barrier, outcome: Outcome) {
        let (broken, serial) = match outcome {
            Ok(Answer::Passed { serial }) => (false, serial),
            Err(Refusal::OwnerDead) if self.troubled => (true, false),
            _ => panic!("{id:?} got {outcome:?} at {barrier:?}"),
        };
        let mut rounds = self.barriers.0.remove(&barrier).expect("it was entered");
        let round = rounds.iter_mut().rfind(|round| round.brought.contains_key(&id)).expect("it was entered");
        assert_eq!(
            *round.broken.get_or_insert(broken),
            broken,
            "waiters at {barrier:?} heard different things"
        );
        round.passed += 1;
        round.serials += usize::from(serial);
        let expected = usize::from(!broken && round.passed == round.brought.len());
        assert!((expected..=1).contains(&round.serials), "{barrier:?} had {} serial waiters", round.serials);

        let arrived = |other| round.brought.contains_key(&other);
        let complete = match barrier {
            Barrier::All => {
                (0..).zip(&self.workers).all(|(n, it)| it.life != Life::Running || arrived(WorkerId(n)))
            }
            Barrier::At { count, .. } => round.brought.len() == count as usize,
        };
        assert!(
            complete || (broken && barrier != Barrier::All),
            "{id:?} passed {barrier:?} before all had come"
        );

        // A counted barrier that is broken lets its waiters go one by one, and the dead may not have arrived.
        let met = |other| !broken || other == id || (barrier == Barrier::All && !self.is_dead(other));
        let mut learnt = Knowledge::default();
        round.brought.iter().filter(|&(&other, _)| met(other)).for_each(|(_, brought)| learnt.learn(brought));
        self.worker_mut(id).known.learn(&learnt);
        let is_here = |&other: &WorkerId| self.worker(other).node == self.worker(id).node;
        if !broken && barrier != Barrier::All && round.brought.keys().all(is_here) {
            self.confirm(id);
            let owed = self.offer_private(id);
            self.worker_mut(id).owed.learn(&owed);
        } else {
            self.publish(id);
        }
        self.barriers.0.insert(barrier, rounds);
        self.tally.barriers += u64::from(serial);
    }
}
