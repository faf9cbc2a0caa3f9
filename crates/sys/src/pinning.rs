//! Lets a node choose the core on which a worker wakes for its turn at a lock.
//!
//! The worker *offers* its thread while it sleeps. The node may then *pin* it to one core, just before it wakes it. The worker
//! withdraws the offer as it wakes, and before any signal's handler, and takes its own cores back. So no program sees fewer.

use crate::corner::{self, Corner};
use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity, sched_yield};
use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

/// Flags above the thread's id.
const PINNING: u32 = 1 << 31;
const PINNED: u32 = 1 << 30;
const THREAD: u32 = PINNED - 1;

thread_local! {
    /// The thread's own cores, as of its last offer.
    static OWN: Cell<Option<CpuSet>> = const { Cell::new(None) };
}

/// A word that a worker shares with its node. It is zero while no thread is offered.
#[derive(Default)]
#[repr(transparent)]
pub struct Offer(AtomicU32);

fn own_id() -> u32 {
    gettid().as_raw_pid() as u32
}

/// Whether the calling thread has ever been offered. A signal's handler may ask.
pub fn has_offered() -> bool {
    OWN.get().is_some()
}

impl Offer {
    /// Has the calling thread on offer while it does `sleep`, if it may use all these cores, and there are any.
    pub fn during(&self, cores: Corner, sleep: impl FnOnce()) {
        let has_all = |own: &CpuSet| {
            (cores.first..cores.end).all(|it| usize::from(it) < CpuSet::MAX_CPU && own.is_set(it.into()))
        };
        // A handler may give a thread in a corner its cores back, and those of the corner would then pass for its own.
        let own = (cores != Corner::NONE && !corner::is_kept())
            .then(|| sched_getaffinity(None).ok())
            .flatten()
            .filter(has_all);
        if own.is_none() {
            return sleep();
        }
        OWN.set(own);
        let is_offered = self.0.compare_exchange(0, own_id(), SeqCst, SeqCst).is_ok();
        sleep();
        if is_offered {
            self.withdraw();
        }
    }

    /// Ends the calling thread's offer, if it has one. A signal's handler may do that at any moment.
    pub fn withdraw(&self) {
        loop {
            let word = self.0.load(SeqCst);
            if word == 0 || word & THREAD != own_id() {
                return;
            } else if word & PINNING != 0 {
                sched_yield();
                continue;
            }
            if let Some(own) = OWN.get().filter(|_| word & PINNED != 0) {
                // Where this is not allowed, the job is only slower.
                let _ = sched_setaffinity(None, &own);
            }
            if self.0.compare_exchange(word, 0, SeqCst, SeqCst).is_ok() {
                return;
            }
        }
    }

    /// For the node: pins the thread that is on offer, and tells whether it has. Its id must be of the caller's namespace.
    pub fn pin(&self, core: usize) -> bool {
        let word = self.0.load(SeqCst);
        if !(1..=THREAD).contains(&word)
            || self.0.compare_exchange(word, word | PINNING, SeqCst, SeqCst).is_err()
        {
            return false;
        }
        let mut one = CpuSet::new();
        one.set(core);
        let is_pinned = sched_setaffinity(Pid::from_raw(word as i32), &one).is_ok();
        self.0.store(if is_pinned { word | PINNED } else { word }, SeqCst);
        is_pinned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_core() -> (CpuSet, usize, Corner) {
        let own = sched_getaffinity(None).unwrap();
        let first = (0..).find(|&core| own.is_set(core)).unwrap();
        (own, first, Corner { first: first as u16, end: first as u16 + 1 })
    }

    #[test]
    fn a_thread_is_pinned_only_while_it_is_on_offer() {
        let ((own, core, cores), offer) = (first_core(), Offer::default());
        let pin = || std::thread::scope(|scope| scope.spawn(|| offer.pin(core)).join().unwrap());
        assert!(!pin());
        offer.during(cores, || {
            assert!(pin());
            assert_eq!(sched_getaffinity(None).unwrap().count(), 1);
        });
        assert_eq!(sched_getaffinity(None), Ok(own));
        offer.during(cores, || {
            assert!(pin());
            offer.withdraw();
            assert_eq!((pin(), sched_getaffinity(None)), (false, Ok(own)));
        });
        offer.during(Corner::NONE, || assert!(!pin()));
    }

    #[test]
    fn it_has_its_own_cores_again_however_the_two_race() {
        let ((own, core, cores), offer) = (first_core(), Offer::default());
        std::thread::scope(|scope| {
            let node = scope.spawn(|| (0..2000).for_each(|_| _ = (offer.pin(core), sched_yield())));
            while !node.is_finished() {
                offer.during(cores, || {});
                assert_eq!(sched_getaffinity(None), Ok(own));
                sched_yield();
            }
        });
    }
}
