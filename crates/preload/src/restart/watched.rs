//! A child that is to be [watched](lockclock_sys::watcher) hands itself over to the warden, as the first thing that it does.

use super::effects;
use crate::base::context::is_rank;
use crate::base::signals::{self, HAS_FORMER_ID};
use crate::base::system_call::{SystemCall, borrow};
use lockclock::runtime;
use lockclock_sys::warden::{Change, FromWorker, ToWorker};
use lockclock_sys::watcher::Plan;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;

/// The status of a shell whose command could not be run.
const NOT_RUN: i32 = 127;

/// For the next child. It changes only when the job goes back, and is never freed, since a child takes no lock.
static PLAN: AtomicPtr<Plan> = AtomicPtr::new(std::ptr::null_mut());

fn plan() -> Option<&'static Plan> {
    // SAFETY: a plan is never changed or freed.
    unsafe { PLAN.load(SeqCst).as_ref() }
}

/// To be called before a child is started. Gives what the warden must hear of that.
pub(super) fn prepare(query: fn(&FromWorker) -> ToWorker) -> Change {
    let has_lost_id = if is_rank() { signals::rank_has_moved() } else { HAS_FORMER_ID.get() };
    let former = has_lost_id.then(|| signals::mains_process() as u32);
    let ToWorker::Watch(wanted) = query(&FromWorker::AskWatch(former)) else {
        unreachable!("there is no other answer")
    };
    // Its child may be another user, or be forbidden to reach the warden.
    let (is_unseen, wanted) = if effects::is_confined() { (wanted.is_some(), None) } else { (false, wanted) };
    if wanted.as_ref() != plan() {
        PLAN.store(wanted.map_or(std::ptr::null_mut(), |it| Box::into_raw(Box::new(it))), SeqCst);
    }
    if is_unseen {
        Change::Irreversible("ran a child that could not be watched".into())
    } else {
        Change::Spawn
    }
}

/// Whether a call starts a process that must [`join`].
pub fn concerns(call: SystemCall) -> bool {
    plan().is_some() && call.clone_flags().is_some_and(|flags| flags & libc::CLONE_THREAD == 0)
}

/// For a new child. It may be running in its parent's memory, so this allocates nothing, and calls nothing of libc's.
pub fn join() {
    if plan().is_some_and(|it| it.join().is_err()) {
        let words =
            b"lockclock: a child cannot reach its warden, as for want of descriptors, and is not run\n";
        // There is nowhere else to tell of it.
        let _is_told = rustix::io::write(borrow(libc::STDERR_FILENO), words);
        runtime::at_once(NOT_RUN);
    }
}
