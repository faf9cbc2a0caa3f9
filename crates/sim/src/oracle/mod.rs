//! The memory model, as a judge of everything that workers do. It knows nothing of the protocol.
//!
//! The oracle keeps every write, and for each worker the set of writes that the model entitles it to see. Locks,
//! barriers, threads and publications pass those sets on. Every byte loaded is checked against them, and a store
//! is let through only where the worker is entitled to the latest write, so any program is free of write races.
//!
//! A broken promise is a panic that says which.

mod barriers;
mod checkpoint;
mod history;
mod resume;
mod sections;
mod tenure;
mod tries;

use crate::Tally;
use barriers::{Barriers, Past};
use history::{BatchId, Fate, History, Knowledge};
use lockclock_memory::{Address, Page};
use lockclock_protocol::call::{Access, Answer, Call, Outcome, Question, Refusal};
use lockclock_protocol::job::{Consistency, Job, Mode};
use lockclock_protocol::{CondId, LockId, NodeId, WorkerId};
use sections::{Lock, Release, ReleaseId};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use tenure::Tenures;
use tries::Tries;

/// The judge of one job.
#[derive(Clone)]
pub struct Oracle {
    consistency: Consistency,
    /// Whether sections stay whole even when an inner mutex is unlocked.
    outlives_workers: bool,
    /// Whether the job ends with its first worker all the same.
    has_main: bool,
    /// Whether a worker that is cut off may go on with a lock that is biased to it. The job ends with that worker.
    run_ahead: bool,
    history: History,
    workers: Vec<Worker>,
    locks: BTreeMap<LockId, Lock>,
    releases: Vec<Release>,
    barriers: Barriers,
    tenures: Tenures,
    tries: Tries,
    /// Batches whose unlock has returned.
    saved: Knowledge,
    /// Those of them that an unlock saved, and that every later barrier must show, unless unlocks run ahead.
    promised: Knowledge,
    /// What completed publications have passed on: any later acquire shows it.
    published: Knowledge,
    /// Waiters that the signals so far may still wake.
    wakeups: BTreeMap<CondId, usize>,
    regions: BTreeMap<String, Address>,
    /// The pages on which the program judges for itself, since it uses atomics there.
    unjudged: Vec<Page>,
    /// Whether any worker or machine has failed.
    troubled: bool,
    lost_a_node: bool,
    /// Whether the program may be told of a death. Ranks always may, and threads once they have asked to be.
    handles_deaths: bool,
    /// Jobs before this one on the same disks.
    pub(crate) earlier_runs: u64,
    pub(crate) tally: Tally,
}

#[derive(Clone, Default)]
struct Worker {
    /// Where it runs, once it has started.
    node: Option<NodeId>,
    life: Life,
    known: Knowledge,
    /// The batch that stores go to.
    batch: Option<BatchId>,
    /// Its batches that are [`Fate::Private`] or [`Fate::Open`].
    private: Vec<BatchId>,
    open: Vec<BatchId>,
    /// All the batches that it has made outside any lock.
    unlocked: Knowledge,
    /// Those that it has handed over while they were open. Whoever comes after that must wait for them.
    held_back: Vec<BatchId>,
    /// Those that its last unlock saved.
    unlocking: Vec<BatchId>,
    /// The bytes whose value each open batch changed.
    changed: Vec<(BatchId, Address)>,
    /// The unlocked writes that barriers within its node have published to its team alone. Its next acquire publishes them to all.
    owed: Knowledge,
    /// What it passes on to whoever takes a lock after it.
    past: Past,
    /// While it waits on a condition variable: what happened before every signal that could be the one to wake it.
    signalled: Option<Knowledge>,
    /// The saved writes of those whom it was told are dead. Its barriers must show them.
    bequeathed: Knowledge,
    /// Since its last barrier it has met other workers in no other way.
    has_only_stepped: bool,
    /// Since then it has been created, has been woken or has joined, when there were so many batches. It may have heard of any of them.
    overheard: BatchId,
    /// It has promised to come straight back from its next barrier, or has counted as back since it came to its last.
    stays: bool,
    is_back: bool,
    held: BTreeSet<LockId>,
    /// Releases that it has made or been shown, which must be saved before anything of its own is.
    depends_on: Vec<ReleaseId>,
    call: Option<Pending>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Life {
    #[default]
    Running,
    Left(u64),
    Dead {
        /// Whether it had begun to leave, and with what value.
        left: Option<u64>,
    },
}

/// A call in progress, and how things stood when it began.
#[derive(Clone)]
struct Pending {
    call: Call,
    begun_alive: bool,
    published: Knowledge,
}

fn addresses(range: Range<Address>) -> impl Iterator<Item = Address> {
    (range.start.0..range.end.0).map(Address)
}

impl Oracle {
    /// The judge of a job that is about to start.
    pub fn new(job: &Job) -> Self {
        let workers = if let Mode::Ranks(ranks) = job.mode { ranks } else { 1 };
        Self {
            consistency: job.consistency,
            outlives_workers: job.outlives_workers(),
            has_main: job.mode == Mode::Threads,
            run_ahead: job.runs_ahead(),
            history: History::default(),
            workers: (0..workers).map(|_| Worker::default()).collect(),
            locks: BTreeMap::new(),
            releases: Vec::new(),
            barriers: Barriers::default(),
            tenures: Tenures::default(),
            tries: Tries::default(),
            saved: Knowledge::default(),
            promised: Knowledge::default(),
            published: Knowledge::default(),
            wakeups: BTreeMap::new(),
            regions: BTreeMap::new(),
            unjudged: Vec::new(),
            troubled: false,
            lost_a_node: false,
            handles_deaths: job.mode != Mode::Threads,
            earlier_runs: 0,
            tally: Tally::default(),
        }
    }

    fn worker(&self, id: WorkerId) -> &Worker {
        &self.workers[id.0 as usize]
    }

    fn worker_mut(&mut self, id: WorkerId) -> &mut Worker {
        &mut self.workers[id.0 as usize]
    }

    /// Whether only an unlock may save the worker's sections.
    fn is_outlived(&self, id: WorkerId) -> bool {
        self.outlives_workers && !(self.has_main && id == WorkerId(0))
    }

    /// Whether another worker's open section has written any of these bytes. It holds them back even if they have been overwritten since.
    pub fn may_be_held_back(&self, id: WorkerId, range: Range<Address>) -> bool {
        let writes = addresses(range).flat_map(|at| self.history.writes(at));
        writes.map(|write| write.batch).any(|batch| self.is_anothers_open(id, batch))
    }

    fn is_anothers_open(&self, id: WorkerId, batch: BatchId) -> bool {
        self.history.batches[batch].fate == Fate::Open && self.history.batches[batch].writer != id
    }

    /// Whether the latest write to any of these bytes is of such a section.
    fn is_in_others_section(&self, id: WorkerId, range: Range<Address>) -> bool {
        let latest = addresses(range).filter_map(|at| self.history.writes(at).next());
        latest.map(|write| write.batch).any(|batch| self.is_anothers_open(id, batch))
    }

    /// Whether the worker was killed or its node dropped. It may be running still.
    pub fn is_dead(&self, id: WorkerId) -> bool {
        id == resume::BYGONE
            || self.workers.get(id.0 as usize).is_some_and(|worker| matches!(worker.life, Life::Dead { .. }))
    }

    /// Whether it is dead, or is a thread that has not started and may have been dealt to a node that failed.
    pub fn may_be_dead(&self, id: WorkerId) -> bool {
        self.is_dead(id)
            || (self.lost_a_node
                && self.workers.get(id.0 as usize).is_some_and(|worker| worker.node.is_none()))
    }

    /// Whether any worker or machine has failed.
    pub fn is_troubled(&self) -> bool {
        self.troubled
    }

    /// Whether the program can go on without a worker.
    pub fn handles_deaths(&self) -> bool {
        self.handles_deaths
    }

    /// Every worker that the job has had, or been asked for.
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> {
        (0..self.workers.len() as u32).map(WorkerId)
    }

    /// Whether the worker has made its last call.
    pub fn has_left(&self, id: WorkerId) -> bool {
        matches!(self.worker(id).life, Life::Left(_) | Life::Dead { left: Some(_) })
    }

    /// Whether every worker has left or died.
    pub fn all_done(&self) -> bool {
        self.workers.iter().all(|worker| worker.life != Life::Running)
    }

    /// Lets the program load and store anything on a page.
    pub fn look_away(&mut self, page: Page) {
        if !self.unjudged.contains(&page) {
            self.unjudged.push(page);
        }
    }

    /// Checks what a worker loaded.
    pub fn load(&mut self, id: WorkerId, start: Address, values: &[u8]) {
        if self.is_dead(id) || self.unjudged.contains(&start.page()) {
            return;
        }
        let known = &self.workers[id.0 as usize].known;
        self.tally.bytes_checked += self.check(format_args!("{id:?} loaded"), start, values, known);
    }

    /// Checks bytes within one page, and gives for how many of them just one value was right.
    fn check(&self, what: fmt::Arguments, start: Address, values: &[u8], known: &Knowledge) -> u64 {
        self.history.check(start, values, known).unwrap_or_else(|at| {
            panic!(
                "wrong byte: {what} {} at page {} offset {}. Its writes, latest first:{}",
                values[(at.0 - start.0) as usize],
                at.page().0,
                at.offset(),
                self.history.explain(at, known),
            )
        })
    }

    /// Tells whether a worker may store this byte without a race, and if so records that it did.
    pub fn store(&mut self, id: WorkerId, at: Address, value: u8) -> bool {
        if self.is_dead(id) || self.unjudged.contains(&at.page()) {
            return true;
        }
        if !self.may_change(id, at) {
            return false;
        }
        let latest = self.history.writes(at).next();
        let old = latest.map_or(Some(0), |write| write.value);
        let worker = self.worker(id);
        // Two stores in one batch could cancel out, and then neither would bind anything.
        if old.is_some() && latest.is_some_and(|write| Some(write.batch) == worker.batch) {
            return false;
        }
        let initialised = latest.is_some_and(|write| worker.private.contains(&write.batch));
        // An inner section saves all that it stores to, even where an outer one has left the same value.
        let is_outers = |batch: BatchId| {
            worker.open.contains(&batch) && self.history.batches[batch].locks.len() < worker.held.len()
        };
        let overwrites = self.is_outlived(id) && latest.is_some_and(|write| is_outers(write.batch));
        if old != Some(value) || overwrites || (initialised && !worker.held.is_empty()) {
            let batch = self.batch_of(id);
            self.history.record(at, batch, Some(value));
            if old != Some(value) {
                self.note_change(id, batch, at);
            }
        }
        true
    }

    /// Whether another worker has handed some of these bytes over from its open section, and none of them is in a race.
    pub fn is_handed_over(&self, id: WorkerId, range: Range<Address>) -> bool {
        let Worker { known, batch, .. } = self.worker(id);
        let is_stored_twice = |at| self.history.writes(at).next().is_some_and(|it| Some(it.batch) == *batch);
        !self.is_dead(id)
            && self.is_in_others_section(id, range.clone())
            && addresses(range).all(|at| self.history.is_settled(at, known) && !is_stored_twice(at))
    }

    /// Records a store over such bytes, which counts whatever its values.
    pub fn overwrite(&mut self, id: WorkerId, start: Address, values: &[u8]) {
        self.touch(id, start.page(), Access::Write);
        let batch = self.batch_of(id);
        for (at, &value) in (start.0..).map(Address).zip(values) {
            self.history.record(at, batch, Some(value));
            self.note_change(id, batch, at);
        }
        self.tally.overwrites += 1;
    }

    /// Whether another worker has overwritten this byte, and a store by this one would race with that.
    pub fn is_anothers(&self, id: WorkerId, at: Address) -> bool {
        let is_others =
            self.history.writes(at).next().is_some_and(|it| self.history.batches[it.batch].writer != id);
        is_others && !(self.is_dead(id) || self.unjudged.contains(&at.page()) || self.may_change(id, at))
    }

    fn may_change(&self, id: WorkerId, at: Address) -> bool {
        self.history.is_settled(at, &self.worker(id).known)
            && !self.is_in_others_section(id, at..Address(at.0 + 1))
    }

    /// Takes `range` out of use until it is rewritten, if the worker could free it without a race.
    pub fn free(&mut self, id: WorkerId, range: Range<Address>) -> bool {
        let usable = |at| self.may_change(id, at);
        let allowed = !self.is_dead(id) && addresses(range.clone()).all(usable);
        if allowed {
            let known_to_nobody = self.history.new_batch(id, Vec::new());
            addresses(range).for_each(|at| self.history.record(at, known_to_nobody, None));
        }
        allowed
    }

    fn rewrite(&mut self, id: WorkerId, range: Range<Address>) {
        let batch = self.batch_of(id);
        for at in addresses(range.clone()) {
            if at == range.start || at.offset() == 0 {
                self.touch(id, at.page(), Access::Write);
            }
            self.history.record(at, batch, None);
            self.note_change(id, batch, at);
        }
    }

    /// Freed pages have become zeroes, as if the worker had stored and published those, whatever locks it holds.
    fn discard(&mut self, id: WorkerId, pages: &[Range<Page>]) {
        let batch = self.history.new_batch(id, Vec::new());
        self.history.batches[batch].fate = Fate::Offered;
        for range in pages {
            addresses(range.start.start()..range.end.start())
                .for_each(|at| self.history.record(at, batch, Some(0)));
        }
        self.worker_mut(id).known.add(batch);
        self.published.add(batch);
        self.tally.discards += 1;
    }

    /// A rewrite got only as far as `page`.
    fn refuse(&mut self, id: WorkerId, range: Range<Address>, page: Page) {
        let is_within = range.start.page() <= page && page.start() < range.end;
        assert!(is_within && self.may_be_lost(page), "{id:?} was refused {page:?} without need");
        self.tally.reuses_refused += 1;
        if range.start < page.start() {
            self.rewrite(id, range.start..page.start());
        }
    }

    fn note_change(&mut self, id: WorkerId, batch: BatchId, at: Address) {
        let worker = self.worker_mut(id);
        if !worker.held.is_empty() {
            worker.changed.push((batch, at));
        }
    }

    fn batch_of(&mut self, id: WorkerId) -> BatchId {
        let worker = &mut self.workers[id.0 as usize];
        *worker.batch.get_or_insert_with(|| {
            let batch = self.history.new_batch(id, worker.held.iter().copied().collect());
            worker.known.add(batch);
            if worker.held.is_empty() {
                worker.private.push(batch);
                worker.unlocked.add(batch);
            } else {
                worker.open.push(batch);
            }
            batch
        })
    }

    /// A worker makes a call.
    pub fn begin(&mut self, id: WorkerId, call: &Call) {
        let begun_alive = !self.is_dead(id);
        let publishes = self.consistency == Consistency::Release;
        let pending = Pending { call: call.clone(), begun_alive, published: self.published.clone() };
        self.worker_mut(id).call = Some(pending);
        self.note_claim(id, call);
        if !begun_alive {
            return;
        }
        self.meet_signals(id, call);
        match call {
            &(Call::Unlock(lock) | Call::Wait { lock, publishes: true, .. }) => {
                if publishes {
                    self.save_outer(id, lock);
                }
                self.unlock(id, lock, publishes);
            }
            &Call::Wait { lock, .. } => self.unlock(id, lock, publishes),
            &Call::UnlockOwn(lock) => self.unlock(id, lock, false),
            &Call::Signal { cond, all, .. } => {
                *self.wakeups.entry(cond).or_default() += if all { self.workers.len() } else { 1 };
            }
            Call::Publish => self.save_so_far(id),
            Call::Ask(Question::Join(_)) => self.worker_mut(id).has_only_stepped = false,
            Call::Ask(Question::MarkScratch(pages)) => self.mark_scratch(id, pages.clone()),
            Call::Stay => self.worker_mut(id).stays = true,
            &Call::Ask(Question::Barrier(barrier)) => self.arrive(id, barrier),
            Call::Ask(Question::Spawn { .. }) => {
                self.save_so_far(id);
                let (known, past) = (self.worker(id).known.clone(), self.past_of(id));
                let overheard = self.history.batches.len();
                self.workers.push(Worker { known, past, overheard, ..Worker::default() });
            }
            &Call::Ask(Question::Leave { value }) => {
                self.discard_sections(id);
                self.worker_mut(id).life = Life::Left(value);
            }
            Call::Ask(Question::End { .. }) => self.worker_mut(id).life = Life::Left(0),
            _ => {}
        }
    }

    /// A worker's call returns.
    pub fn end(&mut self, id: WorkerId, outcome: Outcome) {
        let pending = self.worker_mut(id).call.take().expect("an outcome answers a call");
        if self.is_dead(id) {
            return self.end_for_the_dead(id, &pending, outcome);
        }
        let is_told_of_a_death = outcome == Err(Refusal::OwnerDead);
        assert!(
            self.handles_deaths || !is_told_of_a_death,
            "{id:?} went on after a death that it cannot handle"
        );
        if let Call::Wait { .. } | Call::Ask(Question::Join(_)) = pending.call {
            self.worker_mut(id).overheard = self.history.batches.len();
        }
        match (&pending.call, outcome) {
            (&Call::Lock(lock), Ok(Answer::Done)) => self.acquire(id, lock, &pending),
            (Call::Lock(_), Err(Refusal::TimedOut)) => {}
            (&Call::TryLock(lock), Ok(Answer::Done)) => {
                self.try_succeeded(id, lock);
                self.acquire(id, lock, &pending);
            }
            (&Call::TryLock(lock), Err(Refusal::Busy)) => self.try_failed(id, lock),
            (Call::Unlock(_), Ok(Answer::Done)) => {
                self.confirm(id);
                self.promise(id);
                self.tally.sections += 1;
            }
            (&Call::Wait { cond, lock, .. }, Ok(Answer::Done) | Err(Refusal::TimedOut)) => {
                self.confirm(id);
                self.acquire(id, lock, &pending);
                self.wake(id, cond, outcome.is_ok());
            }
            (Call::Signal { .. }, Ok(Answer::Done)) => {}
            (Call::SignalNobody(_), Ok(Answer::Done) | Err(Refusal::Busy)) => {}
            (Call::Publish, Ok(Answer::Done)) => self.publish(id),
            (Call::UnlockOwn(_), Ok(Answer::Done)) => self.confirm(id),
            (
                Call::Stay | Call::Foresee(_) | Call::Allocated(_) | Call::LeaveToOuter { .. },
                Ok(Answer::Done),
            ) => {}
            (Call::Discard(pages), Ok(Answer::Done)) => self.discard(id, pages),
            (Call::Rewrite { range, .. }, Ok(_)) => self.rewrite(id, range.clone()),
            (Call::Rewrite { range, .. }, Err(Refusal::Lost(page))) => self.refuse(id, range.clone(), page),
            (Call::Ask(Question::Leave { .. }), Ok(_)) => self.publish(id),
            (&Call::Alive(other), Ok(Answer::Alive(alive))) => {
                if !alive && !self.has_left(other) {
                    self.reported_dead(other);
                    self.bequeath(other, id);
                }
            }
            (Call::Ask(question), _) => self.answer(id, question, outcome),
            (call, _) => panic!("{id:?} called {call:?} and got {outcome:?}"),
        }
    }

    fn answer(&mut self, id: WorkerId, question: &Question, outcome: Outcome) {
        match (question, outcome) {
            (&Question::Barrier(barrier), Err(Refusal::TimedOut)) => self.withdraw(id, barrier),
            (&Question::Barrier(barrier), _) => self.pass(id, barrier, outcome),
            (Question::Region { name, .. }, Ok(Answer::Address(address))) => {
                let first = *self.regions.entry(name.clone()).or_insert(address);
                assert_eq!(address, first, "region {name} has two addresses");
            }
            (Question::HandlesDeaths, Ok(Answer::Done)) => self.handles_deaths = true,
            (
                Question::MarkScratch(_) | Question::UnmarkScratch(_) | Question::SavedPrivately,
                Ok(Answer::Done),
            ) => {}
            (Question::Spawn { .. }, Ok(Answer::Done)) => self.publish(id),
            (&Question::Child(_, index), Ok(Answer::Spawned(child))) => {
                assert_eq!(child.0, index + 1, "threads are numbered in order");
            }
            (&Question::Join(child), Ok(Answer::Joined(value))) => {
                let Worker { life, known, .. } = self.worker(child);
                let left = [Life::Left(value), Life::Dead { left: Some(value) }].contains(life);
                assert!(left, "{child:?} was joined with {value}, but it is {life:?}");
                let (known, past) = (known.clone(), self.past_of(child));
                self.worker_mut(id).past.learn(&past);
                self.worker_mut(id).known.learn(&known);
            }
            (&Question::Join(child), Err(Refusal::OwnerDead)) => {
                self.reported_dead(child);
                self.bequeath(child, id);
            }
            _ => panic!("{id:?} asked {question:?} and got {outcome:?}"),
        }
    }

    fn reported_dead(&mut self, id: WorkerId) {
        assert!(self.may_be_dead(id), "{id:?} was reported dead, but it is not");
        self.die(id);
    }

    fn bequeath(&mut self, dead: WorkerId, heir: WorkerId) {
        let heard = self.past_of(dead).heard.among(|batch| self.saved.has(batch));
        self.worker_mut(heir).past.heard.learn(&heard);
        let batches = self.history.batches.iter().enumerate();
        for (batch, _) in batches.filter(|&(batch, it)| it.writer == dead && self.saved.has(batch)) {
            self.workers[heir.0 as usize].bequeathed.add(batch);
        }
    }

    /// A worker whose node was dropped may still hear of what it began before, but can begin nothing more.
    fn end_for_the_dead(&mut self, id: WorkerId, pending: &Pending, outcome: Outcome) {
        match (&pending.call, outcome) {
            (Call::Unlock(_), Ok(_)) if pending.begun_alive => self.confirm(id),
            (call @ (Call::Lock(_) | Call::TryLock(_) | Call::Unlock(_)), Ok(_)) => {
                assert!(
                    pending.begun_alive || self.run_ahead,
                    "{id:?} began {call:?} after its node was dropped, and it succeeded"
                );
            }
            _ => {}
        }
    }

    /// Pairs a wait or a signal that begins with the signals or waits that are under way on its condition variable.
    fn meet_signals(&mut self, id: WorkerId, call: &Call) {
        for other in self.workers().collect::<Vec<_>>() {
            let (waiter, signaller) = match (call, self.worker(other).call.as_ref().map(|it| &it.call)) {
                (Call::Wait { cond, .. }, Some(Call::Signal { cond: same, .. })) if cond == same => {
                    (id, other)
                }
                (Call::Signal { cond, .. }, Some(Call::Wait { cond: same, .. })) if cond == same => {
                    (other, id)
                }
                _ => continue,
            };
            let (heard, signalled) = (self.past_of(signaller).heard, &mut self.worker_mut(waiter).signalled);
            *signalled =
                Some(signalled.take().map_or(heard.clone(), |others| others.among(|it| heard.has(it))));
        }
    }

    fn wake(&mut self, id: WorkerId, cond: CondId, signalled: bool) {
        self.tally.waits += 1;
        let (troubled, worker) = (self.troubled, self.worker_mut(id));
        if let Some(heard) = worker.signalled.take()
            && signalled
            && !troubled
        {
            worker.past.heard.learn(&heard);
        }
        if signalled && !self.troubled {
            let wakeups = self.wakeups.entry(cond).or_default();
            assert!(*wakeups > 0, "{id:?} woke from {cond:?} with no signal and no failure");
            *wakeups -= 1;
        }
    }

    /// A worker's process is started.
    pub fn start(&mut self, id: WorkerId, node: NodeId) {
        assert!(self.worker_mut(id).node.replace(node).is_none(), "{id:?} was started twice");
    }

    /// A machine failed, whether or not it had workers.
    pub fn trouble(&mut self) {
        (self.troubled, self.lost_a_node) = (true, true);
    }

    /// A worker was killed, or its node was dropped.
    pub fn die(&mut self, id: WorkerId) {
        self.troubled = true;
        self.discard_sections(id);
        for batch in std::mem::take(&mut self.worker_mut(id).held_back) {
            self.history.batches[batch].is_in_doubt = !self.saved.has(batch);
        }
        let life = &mut self.worker_mut(id).life;
        match *life {
            Life::Running => *life = Life::Dead { left: None },
            Life::Left(value) => *life = Life::Dead { left: Some(value) },
            Life::Dead { .. } => {}
        }
    }

    /// Records that a publication has begun, and returns all that it passes on.
    fn offer_private(&mut self, id: WorkerId) -> Knowledge {
        let worker = &mut self.workers[id.0 as usize];
        worker.private.drain(..).for_each(|batch| self.history.batches[batch].fate = Fate::Offered);
        let kept =
            Vec::from_iter(worker.open.iter().copied().filter(|batch| !worker.held_back.contains(batch)));
        worker.known.without(&kept)
    }
}
