//! `flockfile`. A program may guard its own data with a stream's lock, so that passes on writes as a mutex does.
//!
//! The lock of `stdout` and that of `stderr` are locks of the job's, since each thread has its own copy of those streams.

use super::whole_calls::Stream;
use crate::base::commons::Place;
use crate::base::context::{Solo, in_program, is_alone};
use crate::base::halting::{self, STREAM_LOCKS};
use crate::base::interposers::interposers;
use crate::services::output;
use crate::services::streams::{self, is_foreign};
use crate::synchronisation::{self, insist, publish_in_passing, refresh};
use libc::c_int;
use lockclock::{next, runtime};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use std::sync::atomic::Ordering::Relaxed;

/// How many times this thread has locked each of those two.
static DEPTHS: Solo<[usize; 2]> = Solo::new();

/// Keeps other threads from a stream between two calls, and does nothing for the program's memory.
pub fn hold(stream: Stream) {
    output::note_locked(stream);
    // SAFETY: the program is using the stream.
    if is_foreign(stream) { streams::lock(stream) } else { unsafe { next!(fn flockfile(Stream))(stream) } }
}

pub fn let_go(stream: Stream) {
    output::note_unlocked(stream);
    if is_foreign(stream) {
        streams::unlock(stream)
    } else {
        // SAFETY: the program is using the stream.
        unsafe { next!(fn funlockfile(Stream))(stream) }
    }
}

fn try_own(stream: Stream) -> bool {
    // SAFETY: the program is using the stream.
    unsafe { next!(fn ftrylockfile(Stream) -> c_int)(stream) == 0 }
}

fn lock_of(index: usize) -> LockId {
    [Place::StandardOutput, Place::StandardError][index].lock()
}

/// Synchronises, but sends no part of what is being printed under the lock of `stdout`.
fn sparing_output<R>(synchronise: impl FnOnce() -> R) -> R {
    if output::is_locked() { runtime::privately(synchronise) } else { synchronise() }
}

/// A handler may have interrupted one of the thread's own calls.
fn may_synchronise() -> bool {
    in_program() && !is_alone() && !runtime::in_handler()
}

/// Gives 0, unless it `is_try` and another thread has the lock.
fn lock(stream: Stream, is_try: bool) -> c_int {
    let Some(index) = output::index_of_stream(stream) else {
        if is_foreign(stream) {
            if !streams::lock_now(stream, is_try) {
                return libc::EBUSY;
            }
        } else if !is_try {
            hold(stream);
        } else if !try_own(stream) {
            return libc::EBUSY;
        }
        refresh();
        return 0;
    };
    if DEPTHS.with(|depths| depths[index]) == 0 {
        let call = if is_try { Call::TryLock(lock_of(index)) } else { Call::Lock(lock_of(index)) };
        if sparing_output(|| synchronisation::synchronise(call)).is_err() {
            return libc::EBUSY;
        }
    }
    DEPTHS.with(|depths| depths[index] += 1);
    hold(stream);
    0
}

fn unlock(stream: Stream) {
    let Some(index) = output::index_of_stream(stream) else {
        sparing_output(publish_in_passing);
        return let_go(stream);
    };
    let_go(stream);
    // It has none if it locked the stream before there was a second thread.
    let depth = DEPTHS.with(|depths| {
        let depth = depths[index];
        depths[index] = depth.saturating_sub(1);
        depth
    });
    if depth == 1 {
        sparing_output(|| {
            publish_in_passing();
            insist(Call::UnlockOwn(lock_of(index)));
        });
    }
}

/// Gives what `ftrylockfile` does.
fn take(stream: Stream, is_try: bool) -> c_int {
    // It is counted first, since a signal that waits for the lock's RPC comes as soon as that ends.
    let count = usize::from(in_program());
    STREAM_LOCKS.fetch_add(count, Relaxed);
    let refusal = if may_synchronise() {
        lock(stream, is_try)
    } else if !is_try || is_foreign(stream) {
        hold(stream);
        0
    } else if try_own(stream) {
        output::note_locked(stream);
        0
    } else {
        libc::EBUSY
    };
    if refusal != 0 {
        STREAM_LOCKS.fetch_sub(count, Relaxed);
    }
    refusal
}

interposers! {
    fn [flockfile](stream: Stream) => _ = take(stream, false);
    fn [ftrylockfile](stream: Stream) -> c_int => take(stream, true);
    fn [funlockfile](stream: Stream) => {
        if may_synchronise() { unlock(stream) } else { let_go(stream) }
        if in_program() {
            STREAM_LOCKS.store(STREAM_LOCKS.load(Relaxed).saturating_sub(1), Relaxed);
            halting::take_chance();
        }
    };
}
