//! What a simulated program can do. Programs are `async` functions, which stop at each load, store and call.

use crate::Oracle;
use lockclock_memory::{Address, Page, Stamp};
use lockclock_protocol::call::{Access, Answer, Call, Outcome, Question};
use lockclock_protocol::posted::Update;
use lockclock_protocol::{CondId, LockId, WorkerId};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// A program in progress.
pub type Task = Pin<Box<dyn Future<Output = ()>>>;

/// One step of a program, for its process to carry out.
#[derive(Debug)]
pub enum Step {
    Call(Call, Patience),
    /// Within one page.
    Load(Address, usize),
    /// Within one page. Bytes that would race are left out.
    Store(Address, Vec<u8>),
    Compute(Duration),
    Posting(Posting),
}

/// What a thread that posts updates has its worker do.
#[derive(Debug)]
pub enum Posting {
    /// Takes a page from the program.
    Withhold(Page),
    /// Gives all back.
    WithholdNothing,
    /// Lets it read one with these runs on top.
    Show(Page, Vec<u32>),
    /// Has that follow an update.
    Amend(Update),
}

/// When a call's deadline passes.
#[derive(Clone, Debug)]
pub enum Patience {
    /// Never.
    Endless,
    /// After this long.
    For(Duration),
    /// Some time after one of these has died.
    WhileAlive(Vec<WorkerId>),
}

/// Where a program leaves its next step, and finds the result.
#[derive(Default)]
pub struct Mailbox {
    pub step: Cell<Option<Step>>,
    pub outcome: Cell<Option<Outcome>>,
    pub loaded: Cell<Vec<u8>>,
    pub time: Cell<Stamp>,
    /// Whether the oracle has let each `free` through, since the program was last polled.
    verdicts: RefCell<VecDeque<bool>>,
    /// Those are given in advance, and the oracle is not asked.
    is_replaying: Cell<bool>,
}

/// All that a program learns from one step to the next. Given the same again, it does the same again.
#[derive(Clone, Default)]
pub struct Mail {
    outcome: Option<Outcome>,
    loaded: Vec<u8>,
    time: Stamp,
    verdicts: VecDeque<bool>,
}

impl Mailbox {
    /// A copy of what the program has yet to take.
    pub fn copy(&self) -> Mail {
        let loaded = self.loaded.take();
        self.loaded.set(loaded.clone());
        Mail { outcome: self.outcome.get(), loaded, time: self.time.get(), verdicts: VecDeque::new() }
    }

    pub fn fill(&self, mail: Mail) {
        self.outcome.set(mail.outcome);
        self.loaded.set(mail.loaded);
        self.time.set(mail.time);
        self.verdicts.replace(mail.verdicts);
    }

    /// Runs a program up to its next step, unless it ends. What it learns meanwhile is added to `mail`.
    pub fn poll(&self, task: &mut Task, mail: Option<&mut Mail>) -> Option<Step> {
        let is_done = task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready();
        let verdicts = self.verdicts.take();
        if let Some(mail) = mail {
            mail.verdicts = verdicts;
        }
        (!is_done).then(|| self.step.take().expect("a program waits only for its steps"))
    }

    /// Has a program do again what it did with this mail. The step that it comes to is not carried out.
    pub fn replay(&self, task: &mut Task, mail: &Mail) {
        self.fill(mail.clone());
        self.is_replaying.set(true);
        self.poll(task, None);
        self.is_replaying.set(false);
    }
}

/// A program's handle on its worker.
#[derive(Clone)]
pub struct Thread {
    /// Which worker this is.
    pub id: WorkerId,
    pub(crate) mailbox: Rc<Mailbox>,
    pub(crate) oracle: Rc<RefCell<Oracle>>,
    held: Rc<RefCell<BTreeSet<LockId>>>,
    /// The last mark that it stored, if it leaves marks for the oracle.
    mark: Option<Rc<Cell<u64>>>,
}

impl Thread {
    pub(crate) fn new(id: WorkerId, oracle: Rc<RefCell<Oracle>>, marks: bool) -> Self {
        let first_mark = oracle.borrow().earlier_runs << 48 | u64::from(id.0) << 32;
        let mark = marks.then(|| Rc::new(Cell::new(first_mark)));
        Self { id, mailbox: Rc::default(), oracle, held: Rc::default(), mark }
    }

    /// Whether any worker may die in this job.
    pub(crate) fn is_mortal(&self) -> bool {
        self.mark.is_some()
    }

    async fn take(&self, step: Step) {
        let mut step = Some(step);
        std::future::poll_fn(|_| {
            let Some(step) = step.take() else { return Poll::Ready(()) };
            self.mailbox.step.set(Some(step));
            Poll::Pending
        })
        .await;
    }

    /// Lets time pass.
    pub async fn compute(&self, time: Duration) {
        self.take(Step::Compute(time)).await;
    }

    /// Loads bytes, which the oracle checks.
    pub async fn load(&self, range: Range<Address>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (at, length) in by_page(range) {
            self.take(Step::Load(at, length)).await;
            bytes.append(&mut self.mailbox.loaded.take());
        }
        bytes
    }

    /// Stores those of the bytes that it can without a race.
    pub async fn store(&self, start: Address, bytes: &[u8]) {
        for (at, length) in by_page(start..Address(start.0 + bytes.len() as u64)) {
            self.take(Step::Store(at, bytes[(at.0 - start.0) as usize..][..length].to_vec())).await;
        }
    }

    /// Loads 8 bytes as a number.
    pub async fn get(&self, at: Address) -> u64 {
        u64::from_le_bytes(self.load(at..Address(at.0 + 8)).await.try_into().expect("8 bytes were loaded"))
    }

    /// Stores a number in 8 bytes.
    pub async fn set(&self, at: Address, value: u64) {
        self.store(at, &value.to_le_bytes()).await;
    }

    pub(super) async fn for_posting(&self, step: Posting) {
        self.take(Step::Posting(step)).await;
    }

    /// Loads 8 bytes, or stores a `value` there. If their page is withheld, it gives the access that has faulted.
    pub(super) async fn unless_withheld(&self, at: Address, value: Option<u64>) -> Result<u64, Access> {
        self.take(value.map_or(Step::Load(at, 8), |value| Step::Store(at, value.to_le_bytes().into()))).await;
        match self.mailbox.outcome.take() {
            Some(Ok(Answer::Withheld(access))) => Err(access),
            _ => Ok(value.unwrap_or_else(|| {
                u64::from_le_bytes(self.mailbox.loaded.take().try_into().expect("8 were loaded"))
            })),
        }
    }

    /// Takes bytes out of use, if it can do that without a race.
    pub fn free(&self, range: Range<Address>) -> bool {
        let mut verdicts = self.mailbox.verdicts.borrow_mut();
        if self.mailbox.is_replaying.get() {
            return verdicts.pop_front().expect("it does the same again");
        }
        *verdicts.push_back_mut(self.oracle.borrow_mut().free(self.id, range))
    }

    /// The locks that it holds, in order.
    pub fn held(&self) -> Vec<LockId> {
        self.held.borrow().iter().copied().collect()
    }

    /// Makes any call. Around it go the stores and loads of marks, by which the oracle settles unlocks in doubt.
    pub async fn call(&self, call: Call, patience: Patience) -> Outcome {
        let (released, acquired) = match call {
            Call::Lock(lock) | Call::TryLock(lock) => (None, Some(lock)),
            Call::Unlock(lock) | Call::UnlockOwn(lock) => (Some(lock), None),
            Call::Wait { lock, .. } => (Some(lock), Some(lock)),
            _ => (None, None),
        };
        let publishes =
            matches!(call, Call::Publish | Call::Ask(Question::Barrier(_) | Question::Spawn { .. }));
        if released.is_some() || publishes {
            self.leave_marks(released).await;
        }
        self.take(Step::Call(call, patience)).await;
        let outcome = self.mailbox.outcome.take().expect("the call has returned");
        if let Some(lock) = acquired
            && (outcome.is_ok() || released.is_some())
        {
            self.held.borrow_mut().insert(lock);
            self.find_mark(lock).await;
        } else if let Some(lock) = released {
            self.held.borrow_mut().remove(&lock);
        }
        outcome
    }

    async fn leave_marks(&self, released: Option<LockId>) {
        let Some(mark) = &self.mark else { return };
        if self.oracle.borrow().has_writes(self.id, released) {
            mark.set(mark.get() + 1);
            for lock in self.held() {
                self.set(lock.0, mark.get()).await;
            }
        }
    }

    async fn find_mark(&self, lock: LockId) {
        if self.oracle.borrow_mut().in_doubt(lock) {
            let mark = self.get(lock.0).await;
            self.oracle.borrow_mut().resolve(self.id, lock, mark);
        }
    }

    /// Makes a call whose outcome only the oracle cares about.
    pub async fn just(&self, call: Call) {
        _ = self.call(call, Patience::Endless).await;
    }

    /// Takes a mutex.
    pub async fn lock(&self, lock: LockId) {
        self.just(Call::Lock(lock)).await;
    }

    /// Ends a section.
    pub async fn unlock(&self, lock: LockId) {
        self.just(Call::Unlock(lock)).await;
    }

    /// Has the oracle pass over the page of this address. The program must check what it finds there.
    pub fn judge_alone(&self, at: Address) {
        self.oracle.borrow_mut().look_away(at.page());
    }

    /// Adds one to a word on such a page, under that word's `lock`, as the runtime does for an atomic. Gives what it had been.
    pub async fn count(&self, word: Address, lock: LockId) -> u64 {
        let is_in_section = !self.held().is_empty();
        self.just(Call::Publish).await;
        self.get(word).await;
        self.lock(lock).await;
        let old = self.get(word).await;
        self.set(word, old + 1).await;
        if is_in_section {
            self.just(Call::LeaveToOuter { lock, interrupts: true }).await;
        }
        self.just(Call::UnlockOwn(lock)).await;
        self.just(Call::Publish).await;
        old
    }

    /// Wakes one waiter, or all.
    pub async fn signal(&self, cond: CondId, all: bool) {
        self.just(Call::Signal { cond, all, publishes: true }).await;
    }

    /// Asks the registry.
    pub async fn ask(&self, question: Question) -> Outcome {
        self.call(Call::Ask(question), Patience::Endless).await
    }

    /// The worker's Lamport time.
    pub fn time(&self) -> Stamp {
        self.mailbox.time.get()
    }
}

/// The start and length of each page's share of a range.
fn by_page(mut range: Range<Address>) -> impl Iterator<Item = (Address, usize)> {
    std::iter::from_fn(move || {
        let start = range.start;
        range.start = start.page().next().start().min(range.end);
        (start < range.end).then(|| (start, (range.start.0 - start.0) as usize))
    })
}
