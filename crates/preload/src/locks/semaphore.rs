//! Unnamed semaphores in shared memory: a count, under a lock and a condition variable at its own address.

use super::inherited::by_libc;
use super::unlinked::resolve;
use super::{is_named, is_shared, name_of, waits};
use crate::base::context::is_child;
use crate::base::interposers::interposers;
use crate::base::patience::Patience;
use crate::base::signals;
use crate::base::stores::rewrite;
use crate::services::mappings::signs;
use crate::synchronisation;
use crate::synchronisation::synchronise_until;
use libc::{c_int, c_uint, sem_t};
use lockclock::interpose::fail;
use lockclock::runtime::{self, Deadline};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Refusal};
use lockclock_protocol::{CondId, LockId};

const SEM_VALUE_MAX: c_uint = c_int::MAX as c_uint;

/// Runs `work` on the count under its lock. A signal handler may post, so none runs meanwhile.
fn with_count<T>(address: Address, work: impl FnOnce(*mut c_uint) -> T) -> T {
    let count = address.0 as *mut c_uint;
    // Whoever has set it up in a section may need its lock, to post, before it unlocks.
    if !is_child() && runtime::is_held_back(&(count.addr()..count.addr() + size_of::<c_uint>())) {
        // SAFETY: the count is in the caller's semaphore.
        unsafe { count.read_volatile() };
    }
    runtime::holding_handlers(|| synchronisation::locked(LockId(address), || work(count)))
}

/// Its error is the -1 that goes with `errno`.
fn wait(address: Address, patience: Patience) -> Result<(), c_int> {
    // SAFETY: the count is in the caller's semaphore.
    let attempt =
        || with_count(address, |count| unsafe { take(address, count, patience) }).err().unwrap_or(0);
    loop {
        // SAFETY: nothing here has to be dropped.
        match unsafe { runtime::cancellation::point(attempt) } {
            libc::ERESTART => {}
            0 => return Ok(()),
            error => return Err(fail(error)),
        }
    }
}

/// Waits for a unit. `ERESTART` asks to be called again, once a signal's handler has run.
///
/// # Safety
/// `count` must be that of the semaphore at `address`, whose lock is held.
unsafe fn take(address: Address, count: *mut c_uint, patience: Patience) -> Result<(), c_int> {
    let deadline = match patience {
        Patience::Invalid => return Err(libc::EINVAL),
        Patience::Until(deadline) => Some(deadline),
        Patience::Endless | Patience::None => None,
    };
    let mut refusal = if let Patience::None = patience { Some(libc::EAGAIN) } else { None };
    // SAFETY: the caller's promise.
    unsafe {
        while count.read_volatile() == 0 {
            if let Some(error) = refusal {
                return Err(error);
            }
            let wait = Call::Wait { cond: CondId(address), lock: LockId(address), publishes: false };
            refusal =
                (synchronise_until(wait, deadline) == Err(Refusal::TimedOut)).then(|| why_given_up(deadline));
        }
        count.write_volatile(count.read_volatile() - 1);
    }
    Ok(())
}

/// As in Linux, a wait outlasts a handler only if it has no deadline and the handler has `SA_RESTART`.
fn why_given_up(deadline: Option<Deadline>) -> c_int {
    match deadline {
        Some(deadline) if deadline.has_passed() => libc::ETIMEDOUT,
        None if signals::is_restarted() => libc::ERESTART,
        _ => libc::EINTR,
    }
}

fn post(address: Address) -> c_int {
    super::once::before_ranks_handover();
    synchronisation::publish();
    // SAFETY: the count is in the caller's semaphore.
    with_count(address, |count| unsafe {
        let more = Some(count.read_volatile() + 1).filter(|&more| more <= SEM_VALUE_MAX);
        count.write_volatile(more.ok_or(libc::EOVERFLOW)?);
        synchronisation::signal(CondId(address), false);
        Ok(())
    })
    .map_or_else(fail, |()| 0)
}

waits!(sem_t, |_| false => wait, [sem_wait], sem_trywait, sem_timedwait, sem_clockwait);

interposers! {
    fn [sem_init](semaphore: *mut sem_t, across_processes: c_int, value: c_uint) -> c_int
        where is_shared(semaphore) && value <= SEM_VALUE_MAX => {
        // If the page is lost, the store below stops the job.
        _ = rewrite(semaphore.addr()..semaphore.addr() + size_of::<c_uint>());
        semaphore.cast::<c_uint>().write(value);
        0
    };
    fn [sem_destroy](semaphore: *mut sem_t) -> c_int where is_shared(semaphore) => 0;
    fn [sem_post](semaphore: *mut sem_t) -> c_int as real => {
        let semaphore = resolve(semaphore);
        if is_shared(semaphore) {
            return post(name_of(semaphore));
        } else if is_named(semaphore) {
            synchronisation::publish_in_passing();
            signs::before_giving();
        }
        super::named::before_post(semaphore.addr());
        by_libc(semaphore, || real(semaphore))
    };
    fn [sem_getvalue](semaphore: *mut sem_t, value: *mut c_uint) -> c_int where is_shared(resolve(semaphore)) => {
        value.write(with_count(name_of(resolve(semaphore)), |count| count.read_volatile()));
        0
    };
}
