//! The registry: the one replicated record of what concerns the whole job.
//!
//! Why it is safe. It changes only by its shard's log, deterministically, so every copy agrees, and an
//! answer is given only from confirmed state. Each worker numbers its questions, and the last answer is
//! kept, so a question that is put again after a failure gets the same answer and has no second effect.

mod barriers;
pub(crate) mod format_11;
mod roster;
mod shortage;

pub use roster::Roster;

use crate::types::call::{Answer, Barrier, Outcome, Question, Refusal};
use crate::types::job::{Death, Ending, Exit, Job, Mode, OnFailure, SHARED_BASE};
use crate::{LockId, NodeId, WorkerId};
use barriers::Barriers;
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE, Page};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::ops::Range;
use tracing::{debug, info};

/// Regions start on blocks, so that small ones have different homes; large ones start on huge pages.
const BLOCK_BYTES: u64 = BLOCK_PAGES * PAGE_SIZE as u64;
const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// One input to the registry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ask {
    /// A worker's question, with its number.
    Question(WorkerId, u64, Question),
    /// The same for a new thread, with what it is handed and the node that the coordinator has chosen.
    Spawn(WorkerId, u64, Vec<u8>, NodeId),
    /// A worker's process ended without leaving, and it is settled which of its writes were saved.
    Exit(WorkerId, Exit),
    /// The job cannot go on.
    Stop(String),
    /// It cannot, since this node's machine is out of memory. One like it holds so many bytes of a program's.
    OutOfMemory(NodeId, NonZeroU64),
    /// A barrier that a death has broken has waited long enough for the survivors.
    GiveUp(Barrier),
    /// The job goes on from a checkpoint.
    Reinstate(Roster),
    /// Whether a worker has long been waiting for a lock or a signal. Nodes say so only once there has been a death.
    Asleep(WorkerId, bool),
    /// As [`Question::SavedPrivately`], when the node has found that out.
    SavedPrivately,
    /// A worker takes back its arrival at a barrier, which was this question. That is refused as busy, unless it has been answered.
    Withdraw(WorkerId, u64),
    /// From a worker's node: whether it has a section that is [cut](crate::types::call::Call::LeaveToOuter).
    Cut(WorkerId, bool),
}

/// Something that every node is told, once and in order, and at once if it concerns that node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// A thread is to start on this node, with what its creator handed to it.
    Spawned(WorkerId, NodeId, Vec<u8>),
    /// A worker has finished, with this value for whoever joins it.
    Left(WorkerId, u64),
    /// A worker is dead.
    Died(Death),
    /// Only in logs of formats up to 15, under `auto`.
    Publishing(LockId),
    /// A scratch region has been made.
    Scratch(Range<Address>),
    /// A worker has marked these pages as scratch, so they may be owned even if the job outlives its workers.
    MarkedScratch(Range<Page>),
    /// The job is over.
    Ended(Ending),
    /// `main` has saved writes on pages that can be owned.
    SavedPrivately,
    /// A thread has ended while it held a mutex.
    Orphan,
    /// These pages are no longer scratch.
    UnmarkedScratch(Range<Page>),
    /// What this node has [asked](Ask::Cut) is on record.
    Cut(WorkerId, NodeId, bool),
}

impl Fact {
    pub(crate) fn concerns(&self, node: NodeId) -> bool {
        !matches!(*self, Self::Spawned(_, at, _) | Self::Cut(_, at, _) if at != node)
    }

    /// Without what this node has no use for.
    pub(crate) fn for_node(&self, node: NodeId) -> Self {
        match *self {
            Self::Spawned(worker, at, _) if at != node => Self::Spawned(worker, at, Vec::new()),
            _ => self.clone(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Life {
    Living,
    Left(u64),
    Dead(Exit),
}

/// Those that a region of this size may have, the better first.
fn alignments(bytes: u64) -> [u64; 2] {
    [if bytes >= HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { BLOCK_BYTES }, PAGE_SIZE as u64]
}

/// How long a region lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Term {
    /// Through every job that resumes this one.
    Lasting,
    Scratch,
    /// It is no region, but what an earlier job has left of its scratch. Its name is its address. Only scratch is dealt from that, and
    /// every resume discards all of it again: a copy may have missed the last resume.
    Free,
}

/// An answer, and whether a round must pass before it is given.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub(crate) outcome: Outcome,
    pub(crate) after_round: bool,
}

/// What others can know of a worker's open sections. The first two are encoded as the `bool` of earlier formats was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Exposure {
    None,
    /// They may wait for its writes without its locks.
    HeldBack,
    /// Only in logs of format 15: a section has changes in that format's ledger, which tells whether it can be discarded.
    Ledgered,
    /// A section is [cut](crate::types::call::Call::LeaveToOuter).
    Cut,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) node: NodeId,
    pub(crate) life: Life,
    children: Vec<WorkerId>,
    pub(crate) exposure: Exposure,
    /// The number of its last question, and the answer once there is one.
    pub(crate) asked: u64,
    pub(crate) verdict: Option<Verdict>,
}

/// Regions, workers, barriers and the job's end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Registry {
    pub(crate) workers: Vec<Record>,
    pub(crate) living: usize,
    pub(crate) deaths: usize,
    /// A program that has not said so would go on with a dead worker's share missing.
    handles_deaths: bool,
    has_private_saves: bool,
    asleep: BTreeSet<WorkerId>,
    /// The builds of the ranks' libraries.
    libraries: BTreeMap<String, Vec<u8>>,
    regions: BTreeMap<(Term, String), (Address, u64)>,
    /// Bytes of the shared address space that have been dealt.
    dealt: u64,
    /// The most that a threads program's heap has had, roughly.
    heap: u64,
    barriers: Barriers,
    /// Who waits for whom to finish.
    pub(crate) joining: BTreeMap<WorkerId, WorkerId>,
    /// The same for the joins that have a deadline, or are about to.
    timed: BTreeMap<WorkerId, WorkerId>,
    /// Unused. Formats up to 15 have some, under `auto`.
    publishing: Vec<LockId>,
    pub(crate) facts: Vec<Fact>,
    /// The first rank that exited with a status other than 0, under `--on-failure continue`.
    failure: Option<Ending>,
    pub(crate) ended: bool,
    /// Workers whose answers the last change settled.
    #[serde(skip)]
    answered: Vec<WorkerId>,
}

impl Registry {
    /// The registry of a job that is just formed.
    pub(crate) fn new(job: &Job) -> Self {
        let mut registry = Self::default();
        for (_, node) in job.first_workers() {
            registry.add_worker(node);
        }
        registry
    }

    /// A job resumes the one that this was of. Only the lasting regions stay, and only the `free` ranges are dealt again.
    pub(crate) fn restart(&mut self, job: &Job, free: &[Range<Address>]) {
        // The first rank may yet write there what the ledger of format 15 has.
        let has_ledger = self.workers.iter().any(|it| it.exposure == Exposure::Ledgered);
        let mut regions = std::mem::take(&mut self.regions);
        regions.retain(|(term, _), _| *term == Term::Lasting);
        // A lock's mark is in its region, so every later job must look for it.
        let facts = Vec::from_iter(self.facts.iter().find(|&fact| *fact == Fact::Orphan).cloned());
        *self = Self { regions, dealt: self.dealt, facts, ..Self::new(job) };
        free.iter().filter(|_| !has_ledger).for_each(|range| self.add_free(range.start.0..range.end.0));
    }

    fn add_free(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.regions.insert(
                (Term::Free, format!("{:#x}", range.start)),
                (Address(range.start), range.end - range.start),
            );
        }
    }

    /// Deals the start of a free range, if one is long enough.
    fn deal_again(&mut self, bytes: u64) -> Option<Address> {
        let mut free = self.regions.range((Term::Free, String::new())..);
        let (name, start, end) = free.find_map(|(name, &(Address(first), length))| {
            let starts = alignments(bytes).map(|alignment| first.next_multiple_of(alignment));
            let fits =
                |start: &u64| bytes > 0 && start.checked_add(bytes).is_some_and(|end| end <= first + length);
            Some((name.clone(), starts.into_iter().find(fits)?, first + length))
        })?;
        let (Address(first), _) = self.regions.remove(&name)?;
        self.add_free(first..start);
        self.add_free((start + bytes).next_multiple_of(PAGE_SIZE as u64)..end);
        Some(Address(start))
    }

    /// The workers that have a section which is cut.
    pub(crate) fn cut_workers(&self) -> impl Iterator<Item = WorkerId> {
        (0..).map(WorkerId).zip(&self.workers).filter(|(_, it)| it.exposure == Exposure::Cut).map(|it| it.0)
    }

    /// The name of the region that has this byte.
    pub(crate) fn region_at(&self, address: Address) -> Option<&str> {
        let has_it = |(start, bytes): &(Address, u64)| (start.0..start.0 + bytes).contains(&address.0);
        self.regions.iter().find(|(_, place)| has_it(place)).map(|((_, name), _)| name.as_str())
    }

    /// Where the scratch regions and the free ranges are, in whole pages. Neighbours are joined.
    pub(crate) fn scratch(&self) -> impl Iterator<Item = Range<Address>> {
        let mut all =
            Vec::from_iter(self.regions.iter().map(|((term, _), &(start, bytes))| (start, bytes, *term)));
        all.sort_unstable();
        let runs = all.chunk_by(|one, next| one.2 != Term::Lasting && next.2 != Term::Lasting);
        let range = |run: &[(Address, u64, Term)]| {
            let (start, bytes, _) = run[run.len() - 1];
            run[0].0..Address((start.0 + bytes).next_multiple_of(PAGE_SIZE as u64))
        };
        Vec::from_iter(runs.filter(|run| run[0].2 != Term::Lasting).map(range)).into_iter()
    }

    /// Applies inputs, and gives the workers that can now be answered.
    pub(crate) fn apply(&mut self, asks: &[Ask], job: &Job) -> Vec<WorkerId> {
        for ask in asks {
            // A backup cannot check this on receipt, since it may not yet have applied the worker's creation.
            if !self.ended && self.knows_workers_of(ask) {
                self.apply_one(ask, job);
            }
        }
        self.complete_barriers(job);
        if self.living == 0 {
            let ending = self.failure.take().or_else(|| self.unnoticed_death(job));
            let ending = ending.unwrap_or(Ending { status: 0, reason: None });
            self.end(ending);
        }
        std::mem::take(&mut self.answered)
    }

    /// The job's ending, if a rank has died and the program has never asked about deaths.
    fn unnoticed_death(&self, job: &Job) -> Option<Ending> {
        let died = |fact: &Fact| if let Fact::Died(death) = *fact { Some(death) } else { None };
        let death = self.facts.iter().filter(|_| !self.handles_deaths).find_map(died)?;
        let reason = format!(
            "the job has failed, since {} died and no rank has called lockclock_alive() or lockclock_handles_deaths()",
            job.name_of(death.worker)
        );
        Some(Ending { reason: Some(reason), ..ending_by(death, job) })
    }

    /// Whether every worker that an ask would change exists.
    pub(crate) fn knows_workers_of(&self, ask: &Ask) -> bool {
        match ask {
            Ask::Question(worker, ..)
            | Ask::Spawn(worker, ..)
            | Ask::Exit(worker, _)
            | Ask::Withdraw(worker, _)
            | Ask::Cut(worker, _)
            | Ask::Asleep(worker, _) => self.find(*worker).is_ok(),
            Ask::Stop(_)
            | Ask::OutOfMemory(..)
            | Ask::GiveUp(_)
            | Ask::Reinstate(_)
            | Ask::SavedPrivately => true,
        }
    }

    pub(crate) fn find(&self, worker: WorkerId) -> Result<&Record, Refusal> {
        self.workers.get(worker.0 as usize).ok_or(Refusal::NoSuchWorker)
    }

    /// Whether its counts and lists agree, as they do in any that was built by applying asks.
    pub(crate) fn is_consistent(&self) -> bool {
        let count = |is: fn(Life) -> bool| self.workers.iter().filter(|record| is(record.life)).count();
        self.living == count(|life| life == Life::Living)
            && self.deaths == count(|life| matches!(life, Life::Dead(_)))
            && self.dealt <= u64::MAX / 2
            && self.regions.values().all(|(start, bytes)| start.0.checked_add(*bytes).is_some())
            && self.joining.keys().all(|&worker| self.find(worker).is_ok())
            && self.has_consistent_barriers()
    }

    pub(crate) fn check_invariants(&self) {
        assert!(self.is_consistent(), "the registry's counts agree with its lists");
        let mut waiters = BTreeSet::new();
        for worker in self.barriers.waiters().chain(self.joining.keys().copied()) {
            let record = &self.workers[worker.0 as usize];
            assert!(
                record.life == Life::Living && record.verdict.is_none(),
                "a waiter lives, and has no answer yet"
            );
            assert!(waiters.insert(worker), "a worker waits for one thing at a time");
        }
        let is_living = |target: &WorkerId| self.workers[target.0 as usize].life == Life::Living;
        assert!(self.joining.values().all(is_living), "a join ends with its thread");
        self.barriers.check_invariants(self.living);
    }

    fn apply_one(&mut self, ask: &Ask, job: &Job) {
        match ask {
            Ask::Question(worker, number, question) => {
                if self.is_new(*worker, *number) {
                    self.consider(*worker, question, job);
                }
            }
            Ask::Spawn(worker, number, start, node) => {
                if self.is_new(*worker, *number) {
                    self.spawn(*worker, start, *node);
                }
            }
            Ask::Reinstate(roster) => self.reinstate(roster),
            Ask::SavedPrivately => self.note_private_saves(),
            Ask::Asleep(worker, true) if self.record(*worker).life == Life::Living => {
                _ = self.asleep.insert(*worker)
            }
            Ask::Asleep(worker, _) => _ = self.asleep.remove(worker),
            Ask::Withdraw(worker, number) => {
                if self.record(*worker).asked == *number && self.barriers.withdraw(*worker) {
                    self.answer(*worker, Err(Refusal::Busy), false);
                }
            }
            &Ask::Cut(worker, is_cut) => {
                let record = self.record(worker);
                if (record.exposure == Exposure::Cut) != is_cut {
                    record.exposure = if is_cut { Exposure::Cut } else { Exposure::HeldBack };
                    let fact = Fact::Cut(worker, record.node, is_cut);
                    self.facts.push(fact);
                }
            }
            Ask::GiveUp(barrier) => self.give_up_on(*barrier, job),
            Ask::Exit(worker, exit) => self.exit(*worker, *exit, job),
            Ask::Stop(reason) => self.end(Ending::failed(reason.clone())),
            Ask::OutOfMemory(node, capacity) => {
                let bytes = self.dealt.saturating_add(self.heap);
                self.end(Ending::failed(shortage::reason(*node, bytes, *capacity, job.machines)));
            }
        }
    }

    fn note_private_saves(&mut self) {
        if !std::mem::replace(&mut self.has_private_saves, true) {
            self.facts.push(Fact::SavedPrivately);
        }
    }

    fn spawn(&mut self, creator: WorkerId, start: &[u8], node: NodeId) {
        let thread = self.add_worker(node);
        self.record(creator).children.push(thread);
        debug!(thread = thread.0, creator = creator.0, node = node.0, "placed a thread");
        self.facts.push(Fact::Spawned(thread, node, start.to_vec()));
        self.answer(creator, Ok(Answer::Done), false);
    }

    fn record(&mut self, worker: WorkerId) -> &mut Record {
        &mut self.workers[worker.0 as usize]
    }

    fn add_worker(&mut self, node: NodeId) -> WorkerId {
        let (life, children) = (Life::Living, Vec::new());
        self.workers.push(Record { node, life, children, exposure: Exposure::None, asked: 0, verdict: None });
        self.living += 1;
        WorkerId(self.workers.len() as u32 - 1)
    }

    /// Notes a question. One that has been answered before is answered again.
    fn is_new(&mut self, worker: WorkerId, number: u64) -> bool {
        let record = self.record(worker);
        let new = number > record.asked && record.life == Life::Living;
        if new {
            (record.asked, record.verdict) = (number, None);
        } else if number == record.asked && record.verdict.is_some() {
            self.answered.push(worker);
        }
        new
    }

    fn answer(&mut self, worker: WorkerId, outcome: Outcome, after_round: bool) {
        self.record(worker).verdict = Some(Verdict { outcome, after_round });
        self.answered.push(worker);
    }

    fn consider(&mut self, worker: WorkerId, question: &Question, job: &Job) {
        let outcome = match *question {
            Question::Region { ref name, bytes } => self.region((Term::Lasting, name.clone()), bytes, job),
            Question::Scratch { ref name, bytes } => self.region((Term::Scratch, name.clone()), bytes, job),
            Question::Frontier => Ok(Answer::Address(Address(SHARED_BASE.0 + self.dealt))),
            Question::Allocated(bytes) => {
                self.heap = self.heap.max(bytes);
                Ok(Answer::Done)
            }
            Question::SavedPrivately => {
                self.note_private_saves();
                Ok(Answer::Done)
            }
            Question::NewBarrier(barrier) => {
                self.set_up(barrier);
                Ok(Answer::Done)
            }
            Question::Library { ref name, ref build } => {
                let first = self.libraries.entry(name.clone()).or_insert_with(|| build.clone());
                if first == build { Ok(Answer::Done) } else { Err(Refusal::WrongSize) }
            }
            Question::HasRegion(ref name) => self
                .regions
                .get(&(Term::Lasting, name.clone()))
                .map(|_| Answer::Done)
                .ok_or(Refusal::WrongSize),
            Question::Orphan => {
                self.facts.push(Fact::Orphan);
                // After a round every node has the fact, so the mutex's next holder cannot miss it.
                return self.answer(worker, Ok(Answer::Done), true);
            }
            Question::UnmarkScratch(ref pages) => {
                self.facts.push(Fact::UnmarkedScratch(pages.clone()));
                // After a round no node owns them, so their next user's bytes go to two machines.
                return self.answer(worker, Ok(Answer::Done), true);
            }
            Question::TimesJoin(target) => {
                self.timed.insert(worker, target);
                Ok(Answer::Done)
            }
            Question::HoldsBack => {
                let exposure = &mut self.record(worker).exposure;
                *exposure = Exposure::HeldBack.max(*exposure);
                Ok(Answer::Done)
            }
            Question::HasLedgeredSection(has_one) => {
                self.record(worker).exposure = if has_one { Exposure::Ledgered } else { Exposure::HeldBack };
                Ok(Answer::Done)
            }
            Question::HandlesDeaths => {
                self.handles_deaths = true;
                Ok(Answer::Done)
            }
            Question::Round | Question::Publishing(_) => return self.answer(worker, Ok(Answer::Done), true),
            Question::Barrier(barrier) => return self.arrive(worker, barrier),
            Question::MarkScratch(ref pages) => {
                self.facts.push(Fact::MarkedScratch(pages.clone()));
                // After a round every node has the fact, so none of its releases can miss it.
                return self.answer(worker, Ok(Answer::Done), true);
            }
            Question::Spawn { .. } => unreachable!("threads come as Ask::Spawn"),
            Question::Child(parent, index) => {
                let child = self.find(parent).ok().and_then(|record| record.children.get(index as usize));
                child.copied().map(Answer::Spawned).ok_or(Refusal::NoSuchWorker)
            }
            Question::Locate(target) => self.find(target).map(|record| Answer::Node(record.node)),
            Question::Join(target) | Question::TryJoin(target) if target == worker => Err(Refusal::Deadlock),
            Question::Join(target) | Question::TryJoin(target) => {
                match self.find(target).map(|record| record.life) {
                    Err(refusal) => Err(refusal),
                    Ok(Life::Left(value)) => Ok(Answer::Joined(value)),
                    Ok(Life::Dead(_)) => Err(Refusal::OwnerDead),
                    Ok(Life::Living) if matches!(question, Question::TryJoin(_)) => {
                        self.joining.remove(&worker);
                        self.timed.remove(&worker);
                        Err(Refusal::Busy)
                    }
                    Ok(Life::Living) => {
                        self.joining.insert(worker, target);
                        return;
                    }
                }
            }
            // A worker that knows of the cut has saved the rest, and unlocked.
            Question::Leave { .. } if self.record(worker).exposure == Exposure::Cut => {
                return self.end(Ending::failed(format!(
                    "{} ended in a critical section that cannot be discarded: a part of it has been passed on; unlock first",
                    job.name_of(worker)
                )));
            }
            Question::Leave { value } => {
                self.retire(worker, Life::Left(value));
                Ok(Answer::Done)
            }
            Question::End { status, ref reason } => {
                return self.end(Ending { status, reason: reason.clone() });
            }
        };
        self.answer(worker, outcome, false);
    }

    fn region(&mut self, name: (Term, String), bytes: u64, job: &Job) -> Outcome {
        if let Some(&(address, size)) = self.regions.get(&name) {
            return if size == bytes { Ok(Answer::Address(address)) } else { Err(Refusal::WrongSize) };
        }
        let again = (name.0 == Term::Scratch).then(|| self.deal_again(bytes)).flatten();
        let address = again.map_or_else(|| self.deal(bytes, job), Ok)?;
        if name.0 == Term::Scratch {
            self.facts.push(Fact::Scratch(address..Address(address.0 + bytes)));
        }
        debug!(name = name.1, address = format_args!("{:#x}", address.0), bytes, "made a region");
        self.regions.insert(name, (address, bytes));
        Ok(Answer::Address(address))
    }

    fn deal(&mut self, bytes: u64, job: &Job) -> Result<Address, Refusal> {
        if bytes == 0 {
            return Err(Refusal::WrongSize);
        }
        let starts = alignments(bytes).map(|alignment| self.dealt.next_multiple_of(alignment));
        let fits = |start: &u64| start.checked_add(bytes).is_some_and(|end| end <= job.memory);
        let start = starts.into_iter().find(fits).ok_or(Refusal::NoSpace)?;
        self.dealt = (start + bytes).next_multiple_of(PAGE_SIZE as u64);
        Ok(Address(SHARED_BASE.0 + start))
    }

    fn exit(&mut self, worker: WorkerId, exit: Exit, job: &Job) {
        if self.record(worker).life != Life::Living {
            return;
        }
        let threads = job.mode == Mode::Threads;
        let death = Death { worker, node: self.record(worker).node, exit };
        let ending = ending_by(death, job);
        match exit {
            Exit::Status(status) if threads => self.end(Ending { status, reason: None }),
            Exit::Status(0) => self.retire(worker, Life::Left(0)),
            _ if job.death_ends_job(worker) => self.end(ending),
            _ if threads && !self.handles_deaths => self.end(Ending {
                reason: ending.reason.map(|death| {
                    format!(
                        "{death}, and the program has not called lockclock_handles_deaths(); one that needs all \
                         its threads can outlive a machine with --on-failure restart"
                    )
                }),
                ..ending
            }),
            _ if self.record(worker).exposure >= Exposure::Ledgered => {
                self.end(Ending::failed(format!(
                    "{}, in a critical section that cannot be discarded: a part of it has been passed on. That happens once \
                     another has waited a second for an atomic or an initialiser within it, or a long inner section has \
                     changed its word on the stack. Move those out of the section",
                    death.describe(job)
                )))
            }
            _ => {
                if matches!(exit, Exit::Status(_))
                    || (self.living == 1 && self.deaths + 1 == self.workers.len())
                {
                    self.failure.get_or_insert(ending);
                }
                self.retire(worker, Life::Dead(exit));
            }
        }
    }

    fn retire(&mut self, worker: WorkerId, life: Life) {
        self.record(worker).life = life;
        self.living -= 1;
        self.joining.remove(&worker);
        self.asleep.remove(&worker);
        self.timed.remove(&worker);
        let outcome = match life {
            Life::Living => unreachable!("a worker retires by leaving or by dying"),
            Life::Left(value) => {
                debug!(worker = worker.0, living = self.living, "a worker has left");
                self.facts.push(Fact::Left(worker, value));
                self.barriers.forget(worker);
                Ok(Answer::Joined(value))
            }
            Life::Dead(exit) => {
                let node = self.record(worker).node;
                info!(worker = worker.0, ?exit, living = self.living, "a worker's death is on record");
                self.facts.push(Fact::Died(Death { worker, node, exit }));
                self.deaths += 1;
                self.barriers.bury(worker);
                Err(Refusal::OwnerDead)
            }
        };
        let joiners: Vec<_> = self.joining.extract_if(.., |_, target| *target == worker).collect();
        for (joiner, _) in joiners {
            self.answer(joiner, outcome, false);
        }
    }

    fn end(&mut self, ending: Ending) {
        if !std::mem::replace(&mut self.ended, true) {
            self.facts.push(Fact::Ended(ending));
        }
    }
}

/// The job's ending, if this death is what ends it.
fn ending_by(death: Death, job: &Job) -> Ending {
    let mut reason = death.describe(job);
    let status = match death.exit {
        Exit::Status(status) => status,
        Exit::Signal(signal) => signal.saturating_add(128),
        Exit::MachineLost | Exit::Vanished => Ending::FAILED,
    };
    if death.exit == Exit::MachineLost && job.on_failure() == OnFailure::Stop {
        reason.push_str("; with --on-failure restart the job would have gone back to a checkpoint");
    }
    Ending { status, reason: Some(reason) }
}
