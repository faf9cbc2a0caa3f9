//! The ids that a rank's threads had before it was brought back. One may have been read just before a checkpoint, to be used
//! just after. The first thread's are the process's too.

use libc::pid_t;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;

/// Each with the one that its thread has now, the latest first. It takes no lock, since a handler may look.
static IDS: AtomicPtr<Vec<(pid_t, pid_t)>> = AtomicPtr::new(std::ptr::null_mut());

fn all() -> &'static [(pid_t, pid_t)] {
    // SAFETY: a list is never changed or freed.
    unsafe { IDS.load(SeqCst).as_ref() }.map_or(&[], Vec::as_slice)
}

fn find(ids: &[(pid_t, pid_t)], former: pid_t) -> Option<pid_t> {
    ids.iter().find(|it| it.0 == former).map(|it| it.1)
}

/// The id that a thread has, or had until it ended, if it has had this one.
pub fn present(former: pid_t) -> Option<pid_t> {
    find(all(), former)
}

/// To be called in a copy, with the old id and the new of each thread.
pub fn add(mut ids: Vec<(pid_t, pid_t)>) {
    let earlier =
        Vec::from_iter(all().iter().filter_map(|&(former, last)| Some((former, find(&ids, last)?))));
    ids.extend(earlier);
    IDS.store(Box::leak(Box::new(ids)), SeqCst);
}
