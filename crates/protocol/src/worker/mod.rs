//! The worker's page logic: finds what the program writes, and keeps what it reads fresh enough.
//!
//! Why it is safe. Open pages are compared whenever the set of locks held changes, so each changed byte is
//! bound to exactly the locks under which it was written. A page is only ever filled from the node's
//! copy, merged by stamp with the worker's own unsent bytes, so it can be discarded at any moment. And
//! each answer moves the worker's time past all that the node has seen, so a write is stamped later than
//! whatever it overwrites.
//!
//! The program does not stand still during a call: between two replies, a signal handler may write to any open page.

mod ahead;
mod frames;
mod plan;
mod show;
mod silent;
mod standing;
mod writes;

use crate::types::call::{Access, Answer, Call, Memory, Outcome, Question, Refusal};
use crate::types::job::{Consistency, Job, Mode};
use crate::wire::request::{Done, Part, Reply, Request};
use crate::{Limits, LockId, WorkerId};
use ahead::{Ahead, EVERYWHERE};
use frames::{Closing, Frames};
use lockclock_memory::{Address, Block, Changes, Page, PageSet, Stamp};
use plan::Step;
use silent::Silent;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use writes::Writes;

/// A worker that is crowded again after fewer faults than this gives up its exclusive pages too.
const FAULTS_PER_SHEDDING: u32 = 64;

/// The locks whose bytes a worker has met since its last publication.
#[derive(Clone, Copy, PartialEq)]
enum Used {
    None,
    One(LockId),
    Many,
}

/// One worker's side of the protocol.
pub struct Worker {
    id: WorkerId,
    mode: Mode,
    consistency: Consistency,
    limits: Limits,
    /// Whether a section must stay whole even when an inner publishing mutex is unlocked.
    sections_stay_whole: bool,
    has_held_back: bool,
    time: Stamp,
    frames: Frames,
    writes: Writes,
    ahead: Ahead,
    silent: Silent,
    used: Used,
    /// The mutexes that it has found to publish, under `auto`.
    publishing: BTreeSet<LockId>,
    /// A mutex that does not publish, if unlocking it was the last thing done.
    just_unlocked: Option<LockId>,
    /// What is left of the call in progress, and how it has gone so far.
    steps: VecDeque<Step>,
    outcome: Option<Outcome>,
    /// The step whose request is outstanding.
    awaited: Option<Step>,
    /// Stale pages that a signal handler has written during the wait at a barrier. They go with its answer.
    overdue: Vec<(Block, PageSet)>,
    /// Faults for which the last shedding should still have made room.
    faults_due: u32,
    deadline_passed: bool,
    next: bool,
    requests: VecDeque<Request>,
}

impl Worker {
    /// A worker with no pages, in a job that [outlives its workers](Job::outlives_workers) or does not.
    pub fn new(id: WorkerId, job: &Job, outlives_workers: bool) -> Self {
        Self {
            id,
            mode: job.mode,
            consistency: job.consistency,
            limits: job.limits,
            sections_stay_whole: outlives_workers,
            has_held_back: false,
            time: Stamp::ZERO,
            frames: Frames::new(&job.limits),
            writes: Writes::default(),
            ahead: Ahead::default(),
            silent: Silent::default(),
            used: Used::None,
            publishing: BTreeSet::new(),
            just_unlocked: None,
            steps: VecDeque::new(),
            outcome: None,
            awaited: None,
            overdue: Vec::new(),
            faults_due: 0,
            deadline_passed: false,
            next: false,
            requests: VecDeque::new(),
        }
    }

    /// Starts a call. The outcome of the one before must have been taken.
    pub fn begin(&mut self, call: Call, memory: &mut impl Memory) {
        assert!(self.outcome.is_none(), "a worker makes one call at a time");
        self.deadline_passed = false;
        self.outcome = Some(self.plan(call).map(|()| Answer::Done));
        self.advance(memory);
    }

    /// Takes the node's next reply.
    pub fn handle_reply(&mut self, reply: Reply, memory: &mut impl Memory) {
        match reply {
            Reply::Recall { block, pages } => self.surrender(block, pages, memory),
            Reply::Halo { block, shown } => self.show_halo(block, shown, memory),
            Reply::Stale(stale) => self.show(&stale, Vec::new(), |_| Access::Read, memory),
            Reply::Next => self.next = true,
            Reply::Done(done) => {
                self.next = false;
                let step = self.awaited.take().expect("the node answers only what was asked");
                self.finish(step, done, memory);
                self.advance(memory);
            }
        }
    }

    /// Gives up the `Lock`, `TryLock`, `Wait` or `Join` in progress, unless it has already succeeded.
    pub fn handle_deadline(&mut self) {
        if !std::mem::replace(&mut self.deadline_passed, true) {
            self.cancel_if_late();
        }
    }

    /// The next request for the node. Send each before asking for another: what can be done while the node
    /// works on one is left until then.
    pub fn poll_request(&mut self, memory: &mut impl Memory) -> Option<Request> {
        match self.awaited {
            _ if !self.requests.is_empty() => {}
            Some(Step::Acquire { .. }) => self.frames.close_exclusive(memory),
            Some(_) => {}
            None => self.advance(memory),
        }
        self.requests.pop_front()
    }

    /// How the call ended, once it has.
    pub fn poll_outcome(&mut self) -> Option<Outcome> {
        self.outcome.take_if(|_| self.awaited.is_none() && self.steps.is_empty())
    }

    /// A time later than every write that the worker has seen or made, those on open pages included
    /// once a lock call or a publication has closed them.
    pub fn time(&self) -> Stamp {
        self.time
    }

    /// Whether the worker's turn is near, at a lock that is on its node.
    pub fn is_next(&self) -> bool {
        self.next
    }

    /// Whether the worker holds `lock`.
    pub fn holds(&self, lock: LockId) -> bool {
        self.writes.sections.iter().any(|section| section.lock == lock)
    }

    /// The locks that the worker holds.
    pub fn held(&self) -> impl Iterator<Item = LockId> {
        self.writes.sections.iter().map(|section| section.lock)
    }

    /// Whether a recall may come while the program computes.
    pub fn has_exclusive_pages(&self) -> bool {
        self.frames.has_exclusive()
    }

    /// Takes steps until one has something for the node.
    fn advance(&mut self, memory: &mut impl Memory) {
        while self.requests.is_empty()
            && let Some(step) = self.steps.pop_front()
        {
            if let Some(request) = self.start(&step, memory) {
                self.requests.push_back(request);
                self.awaited = Some(step);
                return self.cancel_if_late();
            }
        }
    }

    fn cancel_if_late(&mut self) {
        if self.deadline_passed
            && matches!(
                self.awaited,
                Some(Step::Sleep | Step::Acquire { timed: true, .. } | Step::Ask(Question::Join(_)))
            )
        {
            self.requests.push_back(Request::Cancel);
        }
    }

    fn start(&mut self, step: &Step, memory: &mut impl Memory) -> Option<Request> {
        match *step {
            Step::Touch { page, access, optional } => return self.touch(page, access, optional, memory),
            Step::Rewrite(ref range) => self.rewrite(range.clone(), memory),
            Step::Acquire { lock, wait, .. } => {
                self.just_unlocked = None;
                self.close(Closing::NotStanding, memory);
                let standing = self.frames.standing().map(|page| (page, self.writes.on(page))).collect();
                return Some(Request::Acquire { lock, wait, standing });
            }
            Step::Release { lock, keep } => return Some(self.release(lock, keep)),
            Step::SaveOuter(inner) => self.save_outer(inner),
            Step::Publish(except) => return self.publish(except),
            Step::Arrive(barrier) => {
                self.silent.forget_stores();
                return Some(self.publish_all(step, |changes, oldest| Request::Arrive {
                    changes,
                    barrier,
                    oldest,
                }));
            }
            Step::Spawn(ref start) => {
                let start = start.clone();
                return Some(self.publish_all(step, |changes, oldest| Request::Spawn {
                    changes,
                    start,
                    oldest,
                }));
            }
            Step::Sleep => return Some(Request::Sleep),
            Step::Ask(ref question) => {
                return Some(Request::Ask { question: question.clone(), oldest: self.writes.oldest() });
            }
            Step::Close(which) => self.close(which, memory),
            Step::CloseBulkFirst => {
                self.report_silent_stores(memory);
                self.close_bulk_first(memory);
            }
            Step::Forward { block, early } => self.forward(block, early, memory),
            Step::CloseIdle(ref blocks) => self.close_within(blocks.clone(), Closing::Idle, memory),
            Step::Abandon => self.writes.sections.clear(),
            Step::SurrenderAll => self.surrender_all(memory),
            Step::Send(ref request) => return Some(request.clone()),
        }
        None
    }

    fn finish(&mut self, step: Step, done: Done, memory: &mut impl Memory) {
        self.time = self.time.max(done.time);
        self.discard_overdue(memory);
        for (block, pages) in done.exclusive {
            self.own(block, pages, memory);
        }
        // Pages are read ahead only for a program that goes through them in order, so it will write those too.
        let writes_on = matches!(step, Step::Touch { access: Access::Write, .. });
        let access =
            |page| if writes_on || done.predicted.contains(&page) { Access::Write } else { Access::Read };
        self.show(&done.stale, done.shown, access, memory);
        for page in done.predicted {
            self.frames.open(page.block(), PageSet::of(page), memory);
        }
        if let (Step::Acquire { lock, .. }, Ok(_)) = (&step, done.outcome) {
            self.frames.close_exclusive(memory);
            self.writes.enter(*lock, done.publishing);
            self.publishing
                .extend((done.publishing && self.consistency == Consistency::Auto).then_some(*lock));
            self.note_use(*lock);
        }
        if let Err(Refusal::Lost(_)) = done.outcome {
            self.steps.clear();
        }
        if done.outcome != Ok(Answer::Done) {
            self.outcome = Some(done.outcome);
        }
    }

    fn touch(
        &mut self,
        page: Page,
        access: Access,
        optional: bool,
        memory: &mut impl Memory,
    ) -> Option<Request> {
        if self.frames.exclusive(page.block()).contains(page) {
            if self.writes.sections.is_empty() {
                self.frames.open_exclusive(page, memory);
                self.leave_behind(page.block());
                return None;
            }
            // A saved write needs the bytes around it to be as safe as itself.
            self.surrender(page.block(), PageSet::of(page), memory);
        }
        if access == Access::Write && !self.writes.sections.is_empty() {
            self.frames.note_store(page);
        }
        self.shed_if_crowded(memory);
        if !self.frames.is_present(page) {
            return Some(Request::Fetch { page, own: self.writes.on(page), optional });
        }
        if access == Access::Write {
            self.frames.open(page.block(), self.pages_to_open(page), memory);
        }
        None
    }

    fn rewrite(&mut self, range: Range<Address>, memory: &mut impl Memory) {
        if range.is_empty() {
            return;
        }
        let page = range.start.page();
        if self.frames.is_open(page) {
            let end = range.end.min(page.next().start());
            self.frames.rewrite(page, range.start.offset()..(end.0 - page.start().0) as usize);
            self.steps.push_front(Step::Rewrite(end..range.end));
        } else {
            self.surrender_exclusive(page.block(), PageSet::of(page), memory);
            self.steps.push_front(Step::Rewrite(range));
            self.steps.push_front(Step::Touch { page, access: Access::Write, optional: true });
        }
    }

    fn release(&mut self, lock: LockId, keep: bool) -> Request {
        let changes = self.writes.take_section(lock);
        if !keep {
            self.writes.leave(lock);
        }
        self.note_use(lock);
        let withheld = self.consistency == Consistency::Auto && self.writes.has_unpublished();
        Request::Release { lock, changes, keep, withheld }
    }

    /// POSIX hands on all of a thread's writes with any unlock. Here that would save part of a section, which is
    /// harmless only if the job ends with the section's owner.
    fn save_outer(&mut self, inner: LockId) {
        let Some(outer) = self.writes.unsaved_outside(inner) else { return };
        if !self.sections_stay_whole {
            self.steps.push_front(Step::Release { lock: outer, keep: true });
        } else if !std::mem::replace(&mut self.has_held_back, true) {
            self.requests.push_back(Request::HeldBack { outer, inner });
        }
    }

    fn publish(&mut self, except: Option<LockId>) -> Option<Request> {
        let changes = self.writes.take_unpublished(self.limits.part_pages);
        if self.writes.has_unpublished() {
            return Some(self.publish_more(changes, Step::Publish(except)));
        }
        let left = except.map_or(Used::None, Used::One);
        let used = std::mem::replace(&mut self.used, left);
        let write_backs = used != Used::None && used != left;
        let begun = self.ahead.finish();
        (write_backs || begun || !changes.is_empty())
            .then_some(Request::Publish { changes, part: Part::Last { except } })
    }

    /// A publication whose `last` part also asks the registry something, so that the worker need not wake between.
    fn publish_all(&mut self, step: &Step, last: impl FnOnce(Changes, Option<Stamp>) -> Request) -> Request {
        let changes = self.writes.take_unpublished(self.limits.part_pages);
        if self.writes.has_unpublished() {
            return self.publish_more(changes, step.clone());
        }
        self.used = Used::None;
        self.ahead.finish();
        last(changes, self.writes.oldest())
    }

    fn publish_more(&mut self, changes: Changes, again: Step) -> Request {
        self.steps.push_front(again);
        Request::Publish { changes, part: Part::More }
    }

    fn note_use(&mut self, lock: LockId) {
        self.used =
            if [Used::None, Used::One(lock)].contains(&self.used) { Used::One(lock) } else { Used::Many };
    }

    fn close(&mut self, which: Closing, memory: &mut impl Memory) {
        self.close_within(EVERYWHERE, which, memory);
    }

    fn close_within(&mut self, blocks: Range<Block>, which: Closing, memory: &mut impl Memory) {
        self.time = self.time.next(self.id.0);
        let compared = self.frames.close(blocks.start.start()..blocks.end.start(), self.time, which, memory);
        self.note_compared(&compared, which);
        compared.into_iter().for_each(|(page, diff)| self.writes.bind(page, diff));
    }

    fn shed_if_crowded(&mut self, memory: &mut impl Memory) {
        self.faults_due = self.faults_due.saturating_sub(1);
        if memory.crowded() {
            self.close(Closing::All, memory);
            for block in self.frames.blocks() {
                self.frames.discard(block, PageSet::ALL, memory);
            }
            // Exclusive pages can leave so little room that an instruction never has all its pages at once.
            if std::mem::replace(&mut self.faults_due, FAULTS_PER_SHEDDING) > 0 {
                self.surrender_all(memory);
            }
            self.requests.push_back(Request::Shed);
        }
    }

    /// A page that was overdue is gone, though its node granted it in the belief that the worker has it.
    fn own(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        self.frames.own(block, pages, memory);
        let absent = pages & !self.frames.exclusive(block);
        if !absent.is_empty() {
            self.surrender(block, absent, memory);
        }
    }

    fn surrender_all(&mut self, memory: &mut impl Memory) {
        for block in self.frames.blocks() {
            self.surrender_exclusive(block, PageSet::ALL, memory);
        }
    }

    fn surrender_exclusive(&mut self, block: Block, among: PageSet, memory: &mut impl Memory) {
        let pages = among & self.frames.exclusive(block);
        if !pages.is_empty() {
            self.surrender(block, pages, memory);
        }
    }

    fn surrender(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        let surrender = self.frames.surrender(block, pages, memory);
        self.requests.push_back(Request::Surrender(surrender));
    }
}
