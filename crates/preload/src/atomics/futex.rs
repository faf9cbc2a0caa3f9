//! The `futex` system call on a shared word: a condition variable at the word, and a lock for all words of one hash.
//!
//! A wake publishes before it takes that lock. A wait takes it, is shown what has been published, and only then compares the word and joins
//! the queue. So no wake-up is lost.
//! Every caller of `futex` must expect to be woken for nothing, which two things here rely on: a wake that picks among
//! the waiters wakes them all, and a wait lasts no longer than [`LONGEST_WAIT`] until many have been in vain.
//!
//! Waiters are counted too, so that a wake can say how many it has woken. One that leaves for another reason may take the place of one that is
//! woken, but then both return.

use super::{order_writes, publish, refresh};
use crate::base::commons::{List, Place, Record};
use crate::base::context::Solo;
use crate::base::patience::deadline;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{cuts, stop};
use crate::synchronisation::{insist, signal, synchronise_until};
use libc::{c_int, timespec};
use lockclock::runtime::{self, Deadline};
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::{CondId, LockId};
use rustc_hash::FxBuildHasher;
use rustix::io::Errno;
use std::hash::BuildHasher;
use std::time::Duration;

/// Libraries skip the wake if a plain load shows no waiters, and here such a load can be out of date.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// After so many of those in a row, it is worth bringing all threads up to date. The next wait then needs no deadline, and lets the job
/// see that all are blocked, if they are.
const MOST_VAIN_WAITS: u32 = 20;
const BUCKET_COUNT: usize = 1 << 12;

/// The word of the last wait, and how many waits in a row on it have ended without a wake.
static VAIN_WAITS: Solo<(usize, u32)> = Solo::new();

/// Makes the call, if its word is shared.
pub fn emulate(call: SystemCall) -> Emulated {
    let [word, operation, value, ..] = call.arguments;
    let (operation, value) = (operation as c_int, value as u32);
    runtime::is_shared(word).then(|| match operation & libc::FUTEX_CMD_MASK {
        _ if !word.is_multiple_of(size_of::<u32>()) => Err(Errno::INVAL),
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET => {
            let time = call.words(3).map(|[seconds, part]| timespec { tv_sec: seconds as _, tv_nsec: part as _ });
            wait(word, value, time.map(|time| deadline_of(operation, time)).transpose()?)
        }
        libc::FUTEX_WAKE => wake(word, value, value > 1),
        libc::FUTEX_WAKE_BITSET | libc::FUTEX_REQUEUE => wake(word, value, true),
        libc::FUTEX_CMP_REQUEUE => wake(word, value.saturating_add(call.arguments[3] as u32), true),
        other => stop(format_args!(
            "asked for futex operation {other} on shared memory, where only waits, wakes and requeues work; use a \
             mutex or a condition variable"
        )),
    })
}

/// A plain wait's time is a span, and the other's is a moment.
fn deadline_of(operation: c_int, time: timespec) -> Result<Deadline, Errno> {
    let is_span = operation & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT;
    let is_realtime = operation & libc::FUTEX_CLOCK_REALTIME != 0;
    // A span is on no clock, and must not be converted as a moment on the program's is.
    match deadline(if is_realtime || is_span { libc::CLOCK_REALTIME } else { libc::CLOCK_MONOTONIC }, time) {
        Some(Deadline::Realtime(span)) if is_span => Ok(Deadline::after(span)),
        moment => moment.ok_or(Errno::INVAL),
    }
}

fn queue_of(word: usize) -> CondId {
    CondId(Address(word as u64))
}

/// The threads that wait on a word.
struct Waiters {
    word: usize,
    asleep: u32,
    /// Those that a wake has counted, and that have yet to return.
    woken: u32,
}

/// The words with one hash, under a lock of their own. The waiters of any more go uncounted.
#[repr(align(4096))]
struct Bucket(List<Waiters, 255>);

// SAFETY: zeroes are empty lists.
static BUCKETS: Record<[Bucket; BUCKET_COUNT]> = unsafe { Record::at(Place::FutexWaiters) };

fn bucket_of(word: usize) -> *mut Bucket {
    BUCKETS.pointer().cast::<Bucket>().wrapping_add(FxBuildHasher.hash_one(word) as usize % BUCKET_COUNT)
}

/// Publishes, and runs `work` under the lock of a word's bucket. Its name is odd, like that of a word's own. `work` reads so many bytes of the word.
fn with_bucket<R>(word: usize, bytes: usize, work: impl FnOnce(LockId) -> R) -> R {
    let lock = LockId(Address(bucket_of(word).addr() as u64 + 1));
    runtime::holding_handlers(|| {
        publish();
        let read = word..word + bytes;
        cuts::lock_when_free(&[read], lock, insist);
        let result = work(lock);
        insist(Call::UnlockOwn(lock));
        result
    })
}

/// Runs `work` on a word's waiters, if there is room for them. To be called under that lock.
fn with_waiters<R>(word: usize, work: impl FnOnce(&mut Waiters) -> R) -> Option<R> {
    // SAFETY: it is in the record, and no other worker uses it while we hold its lock.
    let Bucket(all) = unsafe { &mut *std::hint::black_box(bucket_of(word)) };
    let index = all.iter().position(|it| it.word == word);
    let mut waiters = index.map_or(Waiters { word, asleep: 0, woken: 0 }, |index| all.swap_remove(index));
    let result = (!all.is_full()).then(|| work(&mut waiters));
    if waiters.asleep + waiters.woken > 0 {
        all.push(waiters);
    }
    result
}

fn wait(word: usize, expected: u32, deadline: Option<Deadline>) -> Result<usize, Errno> {
    let is_for_good =
        deadline.is_none() && VAIN_WAITS.with(|vain| vain.0 == word && vain.1 >= MOST_VAIN_WAITS);
    if is_for_good {
        runtime::holding_handlers(order_writes);
    }
    with_bucket(word, size_of::<u32>(), |lock| {
        refresh();
        // SAFETY: the word is the caller's.
        if unsafe { (word as *const u32).read_volatile() } != expected {
            return Err(Errno::AGAIN);
        }
        let until = deadline.filter(|it| it.left() < LONGEST_WAIT).unwrap_or(Deadline::after(LONGEST_WAIT));
        let wait = Call::Wait { cond: queue_of(word), lock, publishes: false };
        let is_counted = with_waiters(word, |it| it.asleep += 1).is_some();
        let outcome = synchronise_until(wait, (!is_for_good).then_some(until));
        let leave = |it: &mut Waiters| {
            let is_woken = it.woken > 0 && (outcome.is_ok() || it.asleep == 0);
            let count = if is_woken { &mut it.woken } else { &mut it.asleep };
            *count = count.saturating_sub(1);
            is_woken
        };
        let is_woken = is_counted && with_waiters(word, leave) == Some(true);
        VAIN_WAITS.with(|vain| {
            *vain = if outcome.is_err() && vain.0 == word { (word, vain.1 + 1) } else { (word, 0) }
        });
        match outcome {
            _ if is_woken => Ok(0),
            Err(_) if deadline.is_some_and(Deadline::has_passed) => Err(Errno::TIMEDOUT),
            Err(_) if runtime::deferred().next().is_some() => Err(Errno::INTR),
            _ => Ok(0),
        }
    })
}

/// Wakes one or all, and says that it has woken at most `most`.
fn wake(word: usize, most: u32, all: bool) -> Result<usize, Errno> {
    let count = |it: &mut Waiters| {
        let count = it.asleep.min(most.max(1));
        (it.asleep, it.woken) = (it.asleep - count, it.woken + count);
        count as usize
    };
    Ok(with_bucket(word, 0, |_| {
        signal(queue_of(word), all);
        with_waiters(word, count).unwrap_or(0)
    }))
}
