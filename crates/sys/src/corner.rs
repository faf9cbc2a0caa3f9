//! The cores to which a worker keeps while it waits, so that its node has the others, or finds it on its own.
//!
//! It has all its cores back before its program goes on, or a handler of that runs. So no program counts fewer, and no thread or child inherits them.

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use std::cell::Cell;

thread_local! {
    /// The thread's own cores, and those to which it keeps just now.
    static KEPT: Cell<Option<[CpuSet; 2]>> = const { Cell::new(None) };
}

/// Whether libgomp would bind a process to one core as it is loaded. A worker then takes its node's cores again, so that must have all.
pub fn is_binding_asked_for() -> bool {
    ["OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY"].iter().any(|name| std::env::var_os(name).is_some())
}

/// A run of cores, by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Corner {
    /// The lowest.
    pub first: u16,
    /// The one after the highest.
    pub end: u16,
}

impl Corner {
    /// No corner at all.
    pub const NONE: Self = Self { first: 0, end: 0 };

    pub(crate) fn from_word(word: u32) -> Self {
        Self { first: word as u16, end: (word >> u16::BITS) as u16 }
    }

    pub(crate) fn to_word(self) -> u32 {
        u32::from(self.first) | u32::from(self.end) << u16::BITS
    }

    /// Has the calling thread keep to those of its cores that lie here, if any does, until it [leaves](leave). One that is here already
    /// is left free, which spares four system calls: the scheduler seldom moves it to a core on which a node spins.
    /// But a corner of one core is the node's own, and the scheduler would wake the thread anywhere else.
    pub fn enter(self) {
        let cores = usize::from(self.first)..usize::from(self.end);
        if cores.len() == 1 || !cores.is_empty() && !cores.contains(&sched_getcpu()) {
            self.keep_to();
        }
    }

    fn keep_to(self) {
        if KEPT.get().is_some() {
            return;
        }
        let (Ok(own), mut kept) = (sched_getaffinity(None), CpuSet::new()) else { return };
        let cores = usize::from(self.first)..usize::from(self.end).min(CpuSet::MAX_CPU);
        cores.filter(|&core| own.is_set(core)).for_each(|core| kept.set(core));
        // The kernel refuses a set that is empty.
        KEPT.set(sched_setaffinity(None, &kept).is_ok().then_some([own, kept]));
    }
}

/// Gives the calling thread its cores back, unless it has been given others meanwhile. A signal's handler may do so in the middle of this.
pub fn leave() {
    let Some([own, kept]) = KEPT.get() else { return };
    if sched_getaffinity(None) == Ok(kept) {
        // Where this is not allowed, the job is only slower.
        let _ = sched_setaffinity(None, &own);
    }
    KEPT.set(None);
}

/// Whether the calling thread keeps to a corner.
pub(crate) fn is_kept() -> bool {
    KEPT.get().is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_has_its_own_cores_again_afterwards() {
        let own = sched_getaffinity(None).unwrap();
        let first = (0..).find(|&core| own.is_set(core.into())).unwrap();
        Corner { first, end: first + 1 }.enter();
        assert_eq!(sched_getaffinity(None).unwrap().count(), 1);
        leave();
        assert_eq!(sched_getaffinity(None), Ok(own));
    }
}
