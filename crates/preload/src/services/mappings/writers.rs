//! Tells the threads that write to files of a new shared mapping, since they only glance at the list of those.
//!
//! Why it is safe. A thread enrols under the list's lock, and so sees every mapping listed before. Whoever lists one
//! later strikes all threads off, and only then reads the file. So a write either comes before that reading, or its
//! thread finds itself struck off when the write is done, enrols again, and sees the mapping.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{is_alone, me};
use crate::base::stop;
use crate::remote;
use crate::remote::mapped;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

/// Threads that have ended stay until the next mapping is made.
const MAX_WRITERS: usize = 1 << 30;

// SAFETY: zeroes are an empty list.
static WRITERS: Record<List<WorkerId, MAX_WRITERS>> = unsafe { Record::at(Place::FileWriters) };
static IS_ENROLLED: AtomicBool = AtomicBool::new(false);

/// A signal handler may not be able to take a lock.
pub fn may_enrol() -> bool {
    !is_alone() && !runtime::in_handler()
}

/// False if this thread was enrolled already.
pub fn enrol() -> bool {
    let is_new = may_enrol() && !IS_ENROLLED.swap(true, SeqCst);
    if is_new && mapped::with_list_locked(|| WRITERS.with(|writers| writers.try_push(me()))).is_err() {
        stop(format_args!("is one of more than {MAX_WRITERS} threads that have written to files"));
    }
    is_new
}

/// With `--cache`, a sign asks the threads which blocks they have stored to. They must note that from their first store on.
pub fn have_stores_noted(copy: Range<usize>) {
    if runtime::welcome().job.cache.is_some() {
        let others = if is_alone() { BTreeSet::new() } else { remote::others() };
        for thread in others.into_iter().chain([me()]) {
            remote::try_ask(thread, |copy| _ = runtime::stored_since(u64::MAX, copy), copy.clone());
        }
    }
}

/// To be called once a window is listed as followed, and before its file is read.
pub fn strike_off_all() {
    let strike_off = |()| IS_ENROLLED.store(false, SeqCst);
    if !is_alone() {
        mapped::with_list_locked(|| {
            let others =
                WRITERS.with(|writers| BTreeSet::from_iter(writers.drain(..).filter(|&it| it != me())));
            remote::ask_all(others, strike_off, (), None);
            strike_off(());
        });
    }
}
