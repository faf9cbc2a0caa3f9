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

/// What happened before a release, through any chain of locks and barriers.
#[derive(Clone, Default)]
pub struct Past {
    /// Any write. A barrier must show those of them that are saved.
    pub heard: Knowledge,
    /// Those that a barrier within a node has published, and the unlocked ones that a mutex has passed on. An acquire must show them.
    pub published: Knowledge,
}

impl Past {
    pub fn learn(&mut self, other: &Self) {
        self.heard.learn(&other.heard);
        self.published.learn(&other.published);
    }
}

#[derive(Clone, Default)]
struct Round {
    /// What each arrival knew, with all that was published by then, and the saved writes that it must pass on.
    /// Beside that, those that were earlier only by the clock, which a team on several nodes is shown too.
    brought: BTreeMap<WorkerId, (Knowledge, Knowledge)>,
    /// Whether those who passed heard of a death.
    broken: Option<bool>,
    passed: usize,
    serials: usize,
}

impl Oracle {
    pub(super) fn past_of(&self, id: WorkerId) -> Past {
        let worker = self.worker(id);
        let mut past = worker.past.clone();
        past.heard.learn(&worker.known.without(&worker.open));
        past
    }

    /// Whether a worker that stays is sure to come back, unless the job ends.
    pub fn ends_with_any_failure(&self) -> bool {
        !self.outlives_workers
    }

    /// A worker that stays enters two rounds at once, and so none when it comes back.
    pub(super) fn arrive(&mut self, id: WorkerId, barrier: Barrier) {
        let worker = self.worker_mut(id);
        let stays = std::mem::take(&mut worker.stays);
        if !std::mem::replace(&mut worker.is_back, stays) {
            (0..=usize::from(stays)).for_each(|_| self.enter(id, barrier));
        }
    }

    fn enter(&mut self, id: WorkerId, barrier: Barrier) {
        self.save_so_far(id);
        let mut brought = self.worker(id).known.clone();
        brought.learn(&self.published);
        brought.learn(&self.promised);
        brought.learn(&self.worker(id).bequeathed);
        // A member can have heard of any other saved write only through a lock, a signal, a join or its creation.
        let worker = &mut self.workers[id.0 as usize];
        let overheard = std::mem::take(&mut worker.overheard);
        let has_only_stepped = std::mem::replace(&mut worker.has_only_stepped, worker.held.is_empty());
        let earlier = if has_only_stepped && barrier != Barrier::All {
            Knowledge::default()
        } else {
            self.saved.clone()
        };
        let is_owed = |batch| !worker.held.is_empty() || batch < overheard || worker.past.heard.has(batch);
        brought.learn(&earlier.among(is_owed));
        let rounds = self.barriers.0.entry(barrier).or_default();
        let count = if let Barrier::At { count, .. } = barrier { count as usize } else { usize::MAX };
        let has_room = |round: &Round| round.brought.len() < count && !round.brought.contains_key(&id);
        if !rounds.last().is_some_and(has_room) {
            rounds.push(Round::default());
        }
        let round = rounds.iter_mut().find(|round| has_room(round)).expect("one was just added");
        round.brought.insert(id, (brought, earlier));
    }

    /// An arrival has been refused for its deadline, so nobody can have passed on its strength.
    pub(super) fn withdraw(&mut self, id: WorkerId, barrier: Barrier) {
        let worker = self.worker_mut(id);
        worker.has_only_stepped = false;
        let count = 1 + usize::from(std::mem::take(&mut worker.is_back));
        let rounds = self.barriers.0.get_mut(&barrier).expect("it was entered");
        for round in rounds.iter_mut().rev().filter(|round| round.brought.contains_key(&id)).take(count) {
            assert_eq!(
                round.passed, 0,
                "another has passed {barrier:?} before all had come, since {id:?} has withdrawn"
            );
            round.brought.remove(&id);
        }
    }

    pub(super) fn pass(&mut self, id: WorkerId, barrier: Barrier, outcome: Outcome) {
        let (broken, serial) = match outcome {
            Ok(Answer::Passed { serial }) => (false, serial),
            Err(Refusal::OwnerDead) if self.troubled => (true, false),
            _ => panic!("{id:?} got {outcome:?} at {barrier:?}"),
        };
        let mut rounds = self.barriers.0.remove(&barrier).expect("it was entered");
        let mut entered = rounds.iter_mut().rev().filter(|round| round.brought.contains_key(&id));
        let round = entered.nth(self.worker(id).is_back.into()).expect("it was entered");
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
        let is_here = |&other: &WorkerId| self.worker(other).node == self.worker(id).node;
        let is_local = !broken && barrier != Barrier::All && round.brought.keys().all(is_here);
        for (_, (brought, earlier)) in round.brought.iter().filter(|&(&other, _)| met(other)) {
            learnt.learn(brought);
            if !is_local {
                learnt.learn(earlier);
            }
        }
        self.worker_mut(id).known.learn(&learnt);
        if is_local {
            self.confirm(id);
            if self.outlives_workers {
                self.published.learn(&self.workers[id.0 as usize].unlocked);
            }
            let published = self.offer_private(id);
            let unlocked = published.among(|batch| self.history.batches[batch].locks.is_empty());
            self.worker_mut(id).owed.learn(&unlocked);
            self.worker_mut(id).past.published.learn(&published);
        } else {
            self.publish(id);
        }
        self.barriers.0.insert(barrier, rounds);
        self.tally.barriers += u64::from(serial);
    }
}
