//! The worker's page logic: finds what the program writes, and keeps what it reads fresh enough.
//!
//! Why it is safe. Open pages are closed whenever the set of locks held changes, so each changed byte is
//! bound to exactly the locks under which it was written. A page is only ever filled from the node's
//! copy, merged by stamp with the worker's own unsent bytes, so it can be discarded at any moment. And
//! each answer moves the worker's time past all that the node has seen, so a write is stamped later than
//! whatever it overwrites.

mod frames;
mod plan;
mod writes;

use crate::call::{Access, Answer, Call, Memory, Outcome};
use crate::job::{Consistency, Job, Mode};
use crate::request::{Contents, Done, Part, Reply, Request};
use crate::{LockId, WorkerId};
use frames::Frames;
use lockclock_memory::{Address, Block, PAGE_SIZE, Page, PageSet, Stamp};
use plan::Step;
use std::collections::VecDeque;
use std::ops::Range;
use writes::Writes;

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
    time: Stamp,
    frames: Frames,
    writes: Writes,
    used: Used,
    /// A mutex that does not publish, if unlocking it was the last thing done.
    just_unlocked: Option<LockId>,
    /// What is left of the call in progress, and how it has gone so far.
    steps: VecDeque<Step>,
    outcome: Option<Outcome>,
    /// The step whose request is outstanding.
    awaited: Option<Step>,
    deadline_passed: bool,
    next: bool,
    requests: VecDeque<Request>,
}

impl Worker {
    /// A worker with no pages.
    pub fn new(id: WorkerId, job: &Job) -> Self {
        Self {
            id,
            mode: job.mode,
            consistency: job.consistency,
            time: Stamp::ZERO,
            frames: Frames::default(),
            writes: Writes::default(),
            used: Used::None,
            just_unlocked: None,
            steps: VecDeque::new(),
            outcome: None,
            awaited: None,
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
            Reply::Next => self.next = true,
            Reply::Done(done) => {
                self.next = false;
                let step = self.awaited.take().expect("the node answers only what was asked");
                self.finish(step, done, memory);
                self.advance(memory);
            }
        }
    }

    /// Gives up the `Lock` or `Wait` in progress, unless it has already succeeded.
    pub fn handle_deadline(&mut self) {
        if !std::mem::replace(&mut self.deadline_passed, true) {
            self.cancel_if_late();
        }
    }

    /// The next request for the node.
    pub fn poll_request(&mut self) -> Option<Request> {
        self.requests.pop_front()
    }

    /// How the call ended, once it has.
    pub fn poll_outcome(&mut self) -> Option<Outcome> {
        self.outcome.take_if(|_| self.awaited.is_none())
    }

    /// A time later than every write that the worker has seen or made, those on open pages included
    /// once a lock call or a publication has closed them.
    pub fn time(&self) -> Stamp {
        self.time
    }

    /// Whether the worker is next in line for a lock that is on its node.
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

    /// Takes steps until one has to wait for the node.
    fn advance(&mut self, memory: &mut impl Memory) {
        while let Some(step) = self.steps.pop_front() {
            if let Some(request) = self.start(&step, memory) {
                self.requests.push_back(request);
                self.awaited = Some(step);
                return self.cancel_if_late();
            }
        }
    }

    fn cancel_if_late(&mut self) {
        if self.deadline_passed
            && matches!(self.awaited, Some(Step::Sleep | Step::Acquire { timed: true, .. }))
        {
            self.requests.push_back(Request::Cancel);
        }
    }

    fn start(&mut self, step: &Step, memory: &mut impl Memory) -> Option<Request> {
        match *step {
            Step::Touch { page, access } => return self.touch(page, access, memory),
            Step::Rewrite(ref range) => self.rewrite(range.clone(), memory),
            Step::Acquire { lock, wait, .. } => {
                self.just_unlocked = None;
                self.close(memory);
                self.frames.close_exclusive(memory);
                return Some(Request::Acquire { lock, wait });
            }
            Step::Release { lock, keep } => return Some(self.release(lock, keep)),
            Step::Publish(part) => return self.publish(part),
            Step::Sleep => return Some(Request::Sleep),
            Step::Ask(ref question) => {
                return Some(Request::Ask { question: question.clone(), oldest: self.writes.oldest() });
            }
            Step::Close => self.close(memory),
            Step::Abandon => self.writes.sections.clear(),
            Step::SurrenderAll => {
                for block in self.frames.blocks() {
                    self.surrender_exclusive(block, PageSet::ALL, memory);
                }
            }
            Step::Send(ref request) => return Some(request.clone()),
        }
        None
    }

    fn finish(&mut self, step: Step, done: Done, memory: &mut impl Memory) {
        self.time = self.time.max(done.time);
        for (block, pages) in done.stale {
            self.discard(block, pages, memory);
        }
        if let (Step::Acquire { lock, .. }, Ok(_)) = (&step, done.outcome) {
            self.writes.enter(*lock, done.publishing);
            self.note_use(*lock);
        }
        let mut writable = done.predicted;
        if let Step::Touch { page, access: Access::Write } = step {
            writable.push(page);
        }
        for (page, contents) in done.shown {
            let access = if writable.contains(&page) { Access::Write } else { Access::Read };
            self.install(page, contents, access, memory);
        }
        for page in writable {
            if self.frames.is_present(page) && !self.frames.exclusive(page.block()).contains(page) {
                self.frames.open(page, memory);
            }
        }
        for (block, pages) in done.exclusive {
            self.frames.own(block, pages);
        }
        if done.outcome != Ok(Answer::Done) {
            self.outcome = Some(done.outcome);
        }
    }

    fn touch(&mut self, page: Page, access: Access, memory: &mut impl Memory) -> Option<Request> {
        if self.frames.exclusive(page.block()).contains(page) {
            if self.writes.sections.is_empty() {
                self.frames.open_exclusive(page, memory);
                return None;
            }
            // A saved write needs the bytes around it to be as safe as itself.
            self.surrender(page.block(), PageSet::of(page), memory);
        }
        self.shed_if_crowded(memory);
        if !self.frames.is_present(page) {
            return Some(Request::Fetch { page, stamped: self.writes.on(page).next().is_some() });
        }
        if access == Access::Write {
            self.frames.open(page, memory);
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
            self.steps.push_front(Step::Touch { page, access: Access::Write });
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

    fn publish(&mut self, part: Part) -> Option<Request> {
        let changes = self.writes.take_unpublished();
        if self.writes.has_unpublished() {
            self.steps.push_front(Step::Publish(part));
            return Some(Request::Publish { changes, part: Part::More });
        }
        let left = match part {
            Part::Last { except: Some(lock) } => Used::One(lock),
            _ => Used::None,
        };
        let used = std::mem::replace(&mut self.used, left);
        let folds = part != Part::BeforeBarrier && used != Used::None && used != left;
        (folds || !changes.is_empty()).then_some(Request::Publish { changes, part })
    }

    fn note_use(&mut self, lock: LockId) {
        self.used =
            if [Used::None, Used::One(lock)].contains(&self.used) { Used::One(lock) } else { Used::Many };
    }

    fn close(&mut self, memory: &mut impl Memory) {
        self.time = self.time.next(self.id.0);
        for (page, patch) in self.frames.close(self.time, memory) {
            self.writes.bind(page, patch);
        }
    }

    fn install(&mut self, page: Page, contents: Contents, access: Access, memory: &mut impl Memory) {
        if self.frames.is_present(page) || !memory.covers(page) {
            return;
        }
        let mut bytes = [0; PAGE_SIZE];
        match contents {
            // Without stamps it cannot be merged with the worker's own bytes. A fault will ask properly.
            Contents::Plain(_) if self.writes.on(page).next().is_some() => return,
            Contents::Plain(image) => image.write_to(&mut bytes),
            Contents::Stamped(mut patch) => {
                self.writes.drop_superseded(page, &patch);
                for own in self.writes.on(page) {
                    patch.merge(own);
                }
                patch.write_to(&mut bytes);
            }
        }
        self.frames.install(page, &bytes, access, memory);
    }

    fn discard(&mut self, block: Block, pages: PageSet, memory: &mut impl Memory) {
        if block.pages(pages).any(|page| self.frames.is_open(page)) {
            self.close(memory);
        }
        self.surrender_exclusive(block, pages, memory);
        self.frames.discard(block, pages, memory);
    }

    fn shed_if_crowded(&mut self, memory: &mut impl Memory) {
        if memory.crowded() {
            self.close(memory);
            for block in self.frames.blocks() {
                self.frames.discard(block, PageSet::ALL, memory);
            }
            self.requests.push_back(Request::Shed);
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
