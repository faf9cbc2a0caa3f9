//! Where threads run. Whatever the kernel refuses here makes a job only slower.
//!
//! A process's first thread is never left pinned, so it always tells which cores the process may use.

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::io;
use std::sync::Mutex;

/// In nanoseconds: less than the usual time slice on two cores or more. A far shorter one would only cost more timer interrupts.
const SHORT_SLICE: u64 = 1_000_000;

/// What [`confine`] has asked for since [`move_to`] last began. That would otherwise undo it.
static CONFINED: Mutex<Option<CpuSet>> = Mutex::new(None);

/// The cores that this process may use.
pub fn allowed() -> Vec<usize> {
    let set = sched_getaffinity(Some(getpid())).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

/// Keeps a thread, or else the caller, to these cores.
pub fn pin(thread: Option<Pid>, cores: &[usize]) {
    let _ = sched_setaffinity(thread, &set_of(cores));
}

/// Keeps the program's thread to these cores, even if it is in [`move_to`].
pub fn confine(thread: Pid, cores: &[usize]) {
    if let Ok(mut confined) = CONFINED.lock() {
        let _ = sched_setaffinity(Some(thread), confined.insert(set_of(cores)));
    }
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    set
}

/// Gives the calling thread all of its process's cores again.
pub fn unpin() {
    let _ = sched_getaffinity(Some(getpid())).and_then(|all| sched_setaffinity(None, &all));
}

/// Moves the calling thread to the core that `choose` picks of those that it may use, and leaves it as free as it was.
pub fn move_to(choose: impl FnOnce(&CpuSet) -> Option<usize>) {
    let Ok(_) = CONFINED.try_lock().map(|mut confined| confined.take()) else { return };
    let Ok(own) = sched_getaffinity(None) else { return };
    if let Some(core) = choose(&own).filter(|&core| core < CpuSet::MAX_CPU && own.is_set(core)) {
        pin(None, &[core]);
        let _ = sched_setaffinity(None, &own);
        if let Ok(Some(confined)) = CONFINED.lock().as_deref() {
            let _ = sched_setaffinity(None, confined);
        }
    }
}

/// Starts a thread that does not inherit the caller's pin.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let unpinned = move || {
        unpin();
        work()
    };
    std::thread::Builder::new().name(name.into()).spawn(unpinned).map(drop)
}

/// From Linux 6.12 on, the calling thread then preempts a computing task when it wakes. Otherwise it may have to wait
/// for the end of that task's slice, which is milliseconds away. Threads that it starts have the usual slice.
pub fn shorten_slice() {
    // SAFETY: only raw calls do this. The struct is all integers, and the kernel keeps within the size that it is told.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let is_known =
            libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of_val(&attributes), 0) == 0;
        if is_known && attributes.sched_policy == libc::SCHED_OTHER as u32 {
            attributes.sched_runtime = SHORT_SLICE;
            attributes.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
