//! A borrowed generator, from which all the threads of the borrower's node draw at once.
//!
//! Each has a copy of the state. It takes the next position in the sequence from a counter that the node's workers share, and
//! steps its copy that far.
//!
//! Why it is safe. The counter gives each position once, and only to copies of the loan whose number it has. The borrower closes it
//! and steps to its last position before the state leaves its process, by a recall or in a checkpoint.

use super::Generator;
use crate::base::context::me;
use lockclock_protocol::WorkerId;
use lockclock_sys::image::WorkersPage;
use serde::{Deserialize, Serialize};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// Each counter has a cache line.
const STRIDE: usize = 8;

/// A generator's words in the page of a node's workers.
#[derive(Clone, Copy)]
pub struct Counter {
    /// A loan's number above its next position. Zero while it is closed.
    word: &'static AtomicU64,
    borrower: &'static AtomicU64,
}

impl Counter {
    pub fn at(page: &'static WorkersPage, index: usize) -> Self {
        Self { word: &page[index * STRIDE], borrower: &page[index * STRIDE + 1] }
    }

    fn open(self, loan: u32, position: u32) {
        self.borrower.store(me().0.into(), SeqCst);
        self.word.store(u64::from(loan) << u32::BITS | u64::from(position), SeqCst);
    }

    /// Whose loan it counts, if it has a position to give.
    pub fn borrower(self) -> Option<WorkerId> {
        let word = self.word.load(SeqCst);
        (word != 0 && (word as u32) < u32::MAX).then(|| WorkerId(self.borrower.load(SeqCst) as u32))
    }

    fn take(self, loan: u32) -> Option<u32> {
        let next =
            |word: u64| (word >> u32::BITS == loan.into() && (word as u32) < u32::MAX).then(|| word + 1);
        self.word.fetch_update(SeqCst, SeqCst, next).ok().map(|word| word as u32)
    }

    fn close(self) -> u32 {
        self.word.swap(0, SeqCst) as u32
    }
}

/// What the borrower's neighbours copy of its loan.
#[derive(Clone, Serialize, Deserialize)]
pub struct Terms<C> {
    /// It counts the generator's loans, and is never zero.
    pub number: u32,
    pub borrower: WorkerId,
    /// The state after so many of the loan's draws.
    pub state: C,
    pub position: u32,
    /// How long it took to get, and how long the borrower was ready to wait before it asked.
    pub cost: Duration,
    pub turn: Duration,
}

/// It stays once it is over, since the thread that has recalled it may die before it has saved the state.
pub struct Loan<T: Generator> {
    pub terms: Terms<T::Copy>,
    pub holder: Holder,
    counter: Option<Counter>,
    /// This thread's own.
    pub draws: u64,
    pub began: Duration,
    /// When it was recalled, and who can say where the generator has gone.
    pub end: Option<(Duration, WorkerId)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Holder {
    /// The borrower, and no other thread may draw from it.
    Sole,
    /// The borrower, and others may.
    Host,
    Neighbour,
}

impl<T: Generator> Loan<T> {
    pub fn new(terms: Terms<T::Copy>, holder: Holder, counter: Counter, began: Duration) -> Self {
        let joined = (holder == Holder::Neighbour).then_some(counter);
        let mut loan = Self { terms, holder, counter: joined, draws: 0, began, end: None };
        loan.share(counter);
        loan
    }

    /// Whether it lacks only an open counter to be shared.
    pub fn wants_counter(&self) -> bool {
        self.holder == Holder::Host && self.counter.is_none() && self.end.is_none()
    }

    pub fn share(&mut self, counter: Counter) {
        if self.wants_counter() {
            counter.open(self.terms.number, self.terms.position);
            self.counter = Some(counter);
        }
    }

    /// At the borrower: makes the state that after all the node's draws.
    pub fn stop_sharing(&mut self) {
        assert!(self.holder != Holder::Neighbour, "only the borrower closes the counter");
        if let Some(counter) = self.counter.take() {
            self.skip_to(counter.close());
        }
    }

    /// `None` if the loan is over, or its counter is full.
    pub fn step(&mut self) -> Option<u64> {
        self.end.is_none().then_some(())?;
        if let Some(counter) = self.counter {
            self.skip_to(counter.take(self.terms.number)?);
        }
        self.terms.position = self.terms.position.saturating_add(1);
        Some(T::step_copy(&mut self.terms.state))
    }

    fn skip_to(&mut self, position: u32) {
        (self.terms.position..position).for_each(|_| _ = T::step_copy(&mut self.terms.state));
        self.terms.position = position;
    }
}
