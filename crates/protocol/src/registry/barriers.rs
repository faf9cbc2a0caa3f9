//! When a barrier is complete, deaths included.
//!
//! A barrier that a death has broken still gathers the survivors that can be expected, so that they all
//! see each other's writes, and all get `EOWNERDEAD` in the same phase. But a survivor may never come, so
//! the coordinator's patience is limited, and once it has run out that barrier holds nobody any more. One that
//! only lacks threads works again once enough have been created.

use super::Registry;
use crate::WorkerId;
use crate::types::call::{Answer, Barrier, Refusal};
use crate::types::job::{Job, Mode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Gathering {
    waiting: Vec<WorkerId>,
    /// Living workers that have used it, if it is a barrier of some.
    users: BTreeSet<WorkerId>,
    /// Users that died. For the barrier of all: ranks that died since it was last complete.
    dead: usize,
    /// Patience ran out while too few workers were alive to fill it, and it has not been filled since.
    given_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Barriers {
    all: Gathering,
    some: BTreeMap<Barrier, Gathering>,
    /// The barriers of some that have waiters.
    busy: BTreeSet<Barrier>,
}

impl Barriers {
    pub fn bury(&mut self, worker: WorkerId) {
        self.all.waiting.retain(|&waiter| waiter != worker);
        self.all.dead += 1;
        for gathering in self.some.values_mut() {
            gathering.waiting.retain(|&waiter| waiter != worker);
            gathering.dead += usize::from(gathering.users.remove(&worker));
        }
    }

    pub fn waiters(&self) -> impl Iterator<Item = WorkerId> {
        self.some.values().chain([&self.all]).flat_map(|gathering| gathering.waiting.iter().copied())
    }

    pub fn check_invariants(&self, living: usize) {
        assert!(
            self.all.waiting.len() < living.max(1),
            "the barrier of all is complete once the living have come"
        );
        for (&barrier, Gathering { waiting, users, dead, .. }) in &self.some {
            if !waiting.is_empty() {
                assert!(self.busy.contains(&barrier), "a barrier with waiters is listed as busy");
                assert!(
                    waiting.iter().all(|waiter| users.contains(waiter)),
                    "a waiter's death would be noticed"
                );
                assert!(
                    waiting.len() + dead < count(barrier),
                    "nobody waits for the dead, or at a full barrier"
                );
            }
        }
    }

    /// Forgets the idle barriers that were at the address of a new one.
    fn forget_earlier(&mut self, new: Barrier) {
        let Barrier::At { address, .. } = new else { return };
        let first = Barrier::At { address, count: 0, instance: 0 };
        let last = Barrier::At { address, count: u32::MAX, instance: u64::MAX };
        let idle = |_: &Barrier, old: &mut Gathering| old.waiting.is_empty() && old.dead == 0;
        self.some.extract_if(first..=last, idle).for_each(drop);
    }
}

impl Registry {
    pub(super) fn has_consistent_barriers(&self) -> bool {
        let Barriers { all, some, busy } = &self.barriers;
        let is_sound = |it: &Gathering| {
            it.dead <= u32::MAX as usize && it.waiting.iter().all(|&it| self.find(it).is_ok())
        };
        some.values().chain([all]).all(is_sound) && busy.iter().all(|barrier| some.contains_key(barrier))
    }

    pub(super) fn arrive(&mut self, worker: WorkerId, barrier: Barrier) {
        if barrier == Barrier::All {
            return self.barriers.all.waiting.push(worker);
        }
        if !self.barriers.some.contains_key(&barrier) {
            self.barriers.forget_earlier(barrier);
        }
        let gathering = self.barriers.some.entry(barrier).or_default();
        gathering.waiting.push(worker);
        gathering.users.insert(worker);
        self.barriers.busy.insert(barrier);
        if gathering.waiting.len() + gathering.dead >= count(barrier) {
            let broken = gathering.dead > 0;
            self.complete(barrier, broken);
        }
    }

    /// Completes the barriers that are no longer waiting for anyone who can come.
    pub(super) fn complete_barriers(&mut self, job: &Job) {
        if self.living > 0 && self.barriers.all.waiting.len() >= self.living {
            let Gathering { waiting, dead, .. } = std::mem::take(&mut self.barriers.all);
            self.pass(waiting, dead > 0);
        }
        if self.deaths == 0 {
            return;
        }
        let busy: Vec<Barrier> = self.barriers.busy.iter().copied().collect();
        let gathered: usize = busy.iter().map(|barrier| self.barriers.some[barrier].waiting.len()).sum();
        let stuck = gathered + self.barriers.all.waiting.len() + self.joining.len() >= self.living;
        let short = |barrier: &Barrier| {
            let gathering = &self.barriers.some[barrier];
            // More threads may yet be created, but there will be no more ranks.
            let too_few = job.mode != Mode::Threads && self.living < count(*barrier);
            // Once all its users are known, the death of any other worker says nothing about who will come.
            let has_strangers = gathering.users.len() + gathering.dead < count(*barrier);
            let missing = if too_few && has_strangers { self.deaths } else { gathering.dead };
            gathering.waiting.len() + missing >= count(*barrier)
                || (gathering.given_up && self.living < count(*barrier))
        };
        let mut broken: Vec<Barrier> = busy.iter().copied().filter(short).collect();
        if broken.is_empty() && stuck {
            broken = busy;
        }
        broken.into_iter().for_each(|barrier| self.complete(barrier, true));
    }

    /// The barriers whose waiters are sure to get `EOWNERDEAD`.
    pub(crate) fn doomed_barriers(&self) -> impl Iterator<Item = Barrier> {
        let is_doomed = |barrier: &Barrier| {
            self.deaths > 0 && (self.barriers.some[barrier].dead > 0 || self.living < count(*barrier))
        };
        self.barriers.busy.iter().copied().filter(is_doomed)
    }

    /// Stops waiting for survivors, now and for as long as the barrier is doomed.
    pub(super) fn give_up_on(&mut self, barrier: Barrier) {
        if self.doomed_barriers().any(|doomed| doomed == barrier) {
            match self.barriers.some.get_mut(&barrier).expect("it has waiters") {
                Gathering { dead: 0, given_up, .. } => *given_up = true,
                Gathering { dead, .. } => *dead = count(barrier),
            }
            self.complete(barrier, true);
        }
    }

    fn complete(&mut self, barrier: Barrier, broken: bool) {
        self.barriers.busy.remove(&barrier);
        let gathering = self.barriers.some.get_mut(&barrier).expect("it has had waiters");
        gathering.given_up &= broken;
        let waiting = std::mem::take(&mut gathering.waiting);
        self.pass(waiting, broken);
    }

    fn pass(&mut self, waiting: Vec<WorkerId>, broken: bool) {
        for (place, worker) in waiting.into_iter().enumerate() {
            let outcome =
                if broken { Err(Refusal::OwnerDead) } else { Ok(Answer::Passed { serial: place == 0 }) };
            self.answer(worker, outcome, true);
        }
    }
}

fn count(barrier: Barrier) -> usize {
    match barrier {
        Barrier::All => usize::MAX,
        Barrier::At { count, .. } => count as usize,
    }
}
