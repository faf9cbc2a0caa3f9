//! When a barrier is complete, deaths included.
//!
//! A barrier that a death has broken still gathers the survivors that can be expected, so that they all
//! see each other's writes, and all get `EOWNERDEAD` in the same phase. But a survivor may never come, so
//! the coordinator's patience is limited, and once it has run out that barrier holds nobody any more. One that
//! only lacks threads works again once enough have been created.
//!
//! A worker that dies before its first arrival is missed only when too few are left, or when all are blocked. A member that
//! was blocked elsewhere may come after that. So that barrier fails in every later phase too, and none slips.

use super::{Life, Registry};
use crate::WorkerId;
use crate::types::call::{Answer, Barrier, Refusal};
use crate::types::job::{Job, Mode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Stands among a barrier's users from the end of one of them until its next phase is complete. A new team may have it by then.
const VACANCY: WorkerId = WorkerId(u32::MAX);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Gathering {
    waiting: Vec<WorkerId>,
    /// Living workers that have used it, if it is a barrier of some.
    users: BTreeSet<WorkerId>,
    /// Users that died. For the barrier of all: ranks that died since it was last complete.
    dead: usize,
    /// Patience ran out while too few workers were alive to fill it, and it has not been filled since.
    given_up: bool,
    /// The job's deaths when it was set up. Those were not of its members.
    earlier_deaths: usize,
    /// How many workers the job had had when it last failed for lack of a stranger. It fails until there is a new one.
    lacked_at: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Barriers {
    all: Gathering,
    some: BTreeMap<Barrier, Gathering>,
    /// The barriers of some that have waiters.
    busy: BTreeSet<Barrier>,
}

impl Gathering {
    /// Once all its users are known, the death of any other worker says nothing about who will come.
    fn has_strangers(&self, barrier: Barrier) -> bool {
        self.users.contains(&VACANCY) || self.users.len() + self.dead < count(barrier)
    }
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

    /// Another may take the place of a worker that has finished. If it has ended at a barrier of some, its arrival still counts.
    pub fn forget(&mut self, worker: WorkerId) {
        self.all.waiting.retain(|&waiter| waiter != worker);
        for Gathering { users, .. } in self.some.values_mut() {
            if users.remove(&worker) {
                users.insert(VACANCY);
            }
        }
    }

    /// Tells whether the worker was waiting.
    pub fn withdraw(&mut self, worker: WorkerId) -> bool {
        let was_waiting = self.waiters().any(|waiter| waiter == worker);
        for gathering in self.some.values_mut().chain([&mut self.all]) {
            gathering.waiting.retain(|&waiter| waiter != worker);
        }
        self.busy.retain(|barrier| !self.some[barrier].waiting.is_empty());
        was_waiting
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
                    users.contains(&VACANCY) || waiting.iter().all(|waiter| users.contains(waiter)),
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

    /// A rank's barrier may have the name of an old one, if its memory has been cleared. And a rank that sets one up together with
    /// others may find them waiting already.
    pub(super) fn set_up(&mut self, barrier: Barrier) {
        if barrier != Barrier::All && self.barriers.some.get(&barrier).is_none_or(|it| it.waiting.is_empty())
        {
            self.barriers.forget_earlier(barrier);
            self.barriers
                .some
                .insert(barrier, Gathering { earlier_deaths: self.deaths, ..Gathering::default() });
        }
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
            let broken = gathering.dead > 0 || gathering.lacked_at == Some(self.workers.len());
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
        let short = |barrier: &Barrier| {
            let gathering = &self.barriers.some[barrier];
            // More threads may yet be created, but there will be no more ranks.
            let too_few = job.mode != Mode::Threads && self.living < count(*barrier);
            // The dead need not have been its members, so only that many are sure never to come.
            let lacking =
                if too_few && gathering.has_strangers(*barrier) { count(*barrier) - self.living } else { 0 };
            let missing = lacking.max(gathering.dead);
            gathering.waiting.len() + missing >= count(*barrier)
                || gathering.given_up
                    && (self.living < count(*barrier) || gathering.lacked_at == Some(self.workers.len()))
        };
        let mut broken: Vec<Barrier> = busy.iter().copied().filter(short).collect();
        if broken.is_empty() && self.blocked() >= self.living && !self.has_timed_join() {
            broken = self.suspects();
            broken.iter().for_each(|&barrier| self.note_lack(barrier));
        }
        broken.into_iter().for_each(|barrier| self.complete(barrier, true));
    }

    fn is_living(&self, worker: WorkerId) -> bool {
        self.find(worker).is_ok_and(|it| it.life == Life::Living)
    }

    /// How many workers wait at barriers or in joins.
    fn blocked(&self) -> usize {
        let waiters = self.barriers.busy.iter().flat_map(|it| &self.barriers.some[it].waiting);
        let gathered = waiters.filter(|&&waiter| self.is_living(waiter)).count();
        gathered + self.barriers.all.waiting.len() + self.joining.len()
    }

    /// Whether one of those may go on by itself. It then counts only as a sleeper does.
    fn has_timed_join(&self) -> bool {
        self.timed.iter().any(|(worker, target)| self.joining.get(worker) == Some(target))
    }

    /// Whether any worker waits at this barrier.
    pub(crate) fn is_busy(&self, barrier: Barrier) -> bool {
        self.barriers.busy.contains(&barrier)
    }

    /// The barriers to break when all are blocked: those that are likeliest to be waiting for the dead. The waiters of the
    /// others may well be waiting for theirs.
    fn suspects(&self) -> Vec<Barrier> {
        let suspicion = |barrier: &Barrier| match &self.barriers.some[barrier] {
            it if it.dead > 0 || it.lacked_at == Some(self.workers.len()) => 3,
            it if it.earlier_deaths >= self.deaths => 0,
            it => 1 + u8::from(it.has_strangers(*barrier)),
        };
        let highest = self.barriers.busy.iter().map(suspicion).max();
        self.barriers.busy.iter().copied().filter(|barrier| Some(suspicion(barrier)) == highest).collect()
    }

    fn note_lack(&mut self, barrier: Barrier) {
        self.barriers.some.entry(barrier).and_modify(|it| it.lacked_at = Some(self.workers.len()));
    }

    /// The barriers whose waiters get `EOWNERDEAD`, unless that changes soon.
    pub(crate) fn doomed_barriers(&self, job: &Job) -> impl Iterator<Item = Barrier> {
        let has_sleeper = !self.asleep.is_empty() || self.has_timed_join();
        let are_all_blocked = has_sleeper && self.blocked() + self.asleep.len() >= self.living;
        let may_grow = job.mode == Mode::Threads;
        let is_doomed = move |barrier: &Barrier| {
            let gathering = &self.barriers.some[barrier];
            let harmless_deaths = if may_grow { gathering.earlier_deaths } else { 0 };
            let may_have_lost_member = self.deaths > harmless_deaths;
            let may_count_the_dead =
                may_have_lost_member || self.deaths > 0 && self.living < count(*barrier) + self.joining.len();
            gathering.dead > 0
                || may_have_lost_member && self.living < count(*barrier)
                || may_count_the_dead && are_all_blocked && gathering.has_strangers(*barrier)
        };
        self.barriers.busy.iter().copied().filter(is_doomed)
    }

    /// Stops waiting for survivors, now and for as long as the barrier is doomed.
    pub(super) fn give_up_on(&mut self, barrier: Barrier, job: &Job) {
        if self.doomed_barriers(job).any(|doomed| doomed == barrier) {
            match self.barriers.some.get_mut(&barrier).expect("it has waiters") {
                Gathering { dead: 0, given_up, .. } => *given_up = true,
                Gathering { dead, .. } => *dead = count(barrier),
            }
            self.note_lack(barrier);
            self.complete(barrier, true);
        }
    }

    fn complete(&mut self, barrier: Barrier, broken: bool) {
        self.barriers.busy.remove(&barrier);
        let gathering = self.barriers.some.get_mut(&barrier).expect("it has had waiters");
        gathering.given_up &= broken;
        if !broken {
            gathering.users.remove(&VACANCY);
        }
        let waiting = std::mem::take(&mut gathering.waiting);
        self.pass(waiting, broken);
    }

    fn pass(&mut self, mut waiting: Vec<WorkerId>, broken: bool) {
        waiting.retain(|&waiter| self.is_living(waiter));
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
