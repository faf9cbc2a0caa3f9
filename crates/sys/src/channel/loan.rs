//! With a worker on every core, the node's thread runs on the core of one that waits.
//!
//! Left to Linux, it wakes wherever it last ran and spins there, against a worker that has just been told to go on. So a
//! worker that waits *lends* its core: it pins the node's thread there, and yields. The node spins only while it has
//! a lender, and ends the loan with its next word to that worker. Any other that still waits then makes a new one.
//!
//! No answer depends on these words. If a race or a stray store spoils them, the node only runs on the wrong core.

use crate::cores;
use crate::process::namespace_of_ids;
use rustix::process::Pid;
use rustix::thread::{gettid, sched_getcpu};
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize, Ordering::SeqCst};

/// Lines and cores are stored plus one, so that zero is none.
#[repr(C, align(64))]
pub(super) struct Loan {
    lender: AtomicUsize,
    /// Where the node's thread is pinned. That outlasts a loan, since the next is likely to be of the same core.
    core: AtomicUsize,
    thread: AtomicI32,
    namespace: AtomicU64,
}

impl Loan {
    /// Makes the calling thread the one that borrows.
    pub fn become_borrower(&self) {
        self.thread.store(gettid().as_raw_pid(), SeqCst);
        self.namespace.store(namespace_of_ids(), SeqCst);
    }

    /// That thread, unless its id means another here.
    pub fn borrower(&self) -> Option<Pid> {
        let namespace = self.namespace.load(SeqCst);
        Pid::from_raw(self.thread.load(SeqCst).max(0))
            .filter(|_| namespace != 0 && namespace == namespace_of_ids())
    }

    pub fn lender(&self) -> Option<usize> {
        self.lender.load(SeqCst).checked_sub(1)
    }

    pub fn core(&self) -> Option<usize> {
        self.core.load(SeqCst).checked_sub(1)
    }

    /// Lends the caller's core, unless there is a lender. A borrower that is `asleep` is pinned there, so that it disturbs nobody
    /// when it wakes. One that is awake [follows](Self::follow) by itself: to move it would block the caller, which would then
    /// be woken on the core that it has left.
    pub fn begin(&self, line: usize, asleep: Option<Pid>) -> bool {
        let has_begun =
            self.lender().is_none() && self.lender.compare_exchange(0, line + 1, SeqCst, SeqCst).is_ok();
        if has_begun && self.name_core() && asleep.is_some() {
            cores::pin(asleep, &[sched_getcpu()]);
        }
        has_begun
    }

    /// For the lender: says where it is, and tells whether that is news.
    pub fn name_core(&self) -> bool {
        let here = sched_getcpu();
        self.core() != Some(here) && self.core.swap(here + 1, SeqCst) != here + 1
    }

    /// For the borrower: goes to the lent core, and tells whether there is one.
    pub fn follow(&self) -> bool {
        let core = self.lender().and(self.core());
        core.filter(|&core| core != sched_getcpu()).inspect(|&core| cores::pin(None, &[core]));
        core.is_some_and(|core| core == sched_getcpu())
    }

    /// Ends the loan, if it is this line's.
    pub fn end(&self, line: usize) {
        if self.lender() == Some(line) {
            let _ = self.lender.compare_exchange(line + 1, 0, SeqCst, SeqCst);
        }
    }

    /// For the borrower, which may then run anywhere.
    pub fn unpin(&self) {
        self.core.store(0, SeqCst);
        cores::unpin();
    }
}
