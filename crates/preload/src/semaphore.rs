//! Unnamed semaphores in shared memory: a count, under a lock and a condition variable at its own address.

use crate::patience::{Patience, waits};
use crate::{rewrite, shared_or_libc, synchronise, synchronise_until};
use libc::{c_int, c_uint, sem_t};
use lockclock::interpose::fail;
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Refusal};
use lockclock_protocol::{CondId, LockId};

const SEM_VALUE_MAX: c_uint = c_int::MAX as c_uint;

/// Runs `work` on the count under its lock, and gives what the semaphore's functions return.
fn with_count(address: Address, work: impl FnOnce(*mut c_uint) -> Result<(), c_int>) -> c_int {
    // Only a signal handler can find the lock held by its own worker.
    if synchronise(Call::Lock(LockId(address))).is_err() {
        return fail(libc::EDEADLK);
    }
    let result = work(address.0 as *mut c_uint);
    synchronise(Call::UnlockOwn(LockId(address))).expect("the lock was taken above");
    result.map_or_else(fail, |()| 0)
}

fn wait(address: Address, patience: Patience) -> c_int {
    let deadline = match patience {
        Patience::Invalid => return fail(libc::EINVAL),
        Patience::Until(deadline) => Some(deadline),
        Patience::Endless | Patience::None => None,
    };
    let mut refusal = matches!(patience, Patience::None).then_some(libc::EAGAIN);
    // SAFETY: the count is in the caller's semaphore.
    with_count(address, |count| unsafe {
        while count.read_volatile() == 0 {
            refusal.map_or(Ok(()), Err)?;
            let wait = Call::Wait { cond: CondId(address), lock: LockId(address), publishes: false };
            refusal =
                (synchronise_until(wait, deadline) == Err(Refusal::TimedOut)).then_some(libc::ETIMEDOUT);
        }
        count.write_volatile(count.read_volatile() - 1);
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sem_init(semaphore: *mut sem_t, across_processes: c_int, value: c_uint) -> c_int {
    shared_or_libc!(semaphore, sem_init(semaphore: *mut sem_t, across_processes: c_int, value: c_uint));
    if value > SEM_VALUE_MAX {
        return fail(libc::EINVAL);
    }
    // If the page is lost, the store below stops the job.
    _ = rewrite(semaphore.addr()..semaphore.addr() + size_of::<c_uint>());
    // SAFETY: the caller's pointer is good.
    unsafe { semaphore.cast::<c_uint>().write(value) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sem_destroy(semaphore: *mut sem_t) -> c_int {
    shared_or_libc!(semaphore, sem_destroy(semaphore: *mut sem_t));
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sem_post(semaphore: *mut sem_t) -> c_int {
    let address = shared_or_libc!(semaphore, sem_post(semaphore: *mut sem_t));
    synchronise(Call::Publish).expect("a publication is never refused");
    // SAFETY: the count is in the caller's semaphore.
    with_count(address, |count| unsafe {
        let more = Some(count.read_volatile() + 1).filter(|&more| more <= SEM_VALUE_MAX);
        count.write_volatile(more.ok_or(libc::EOVERFLOW)?);
        synchronise(Call::Signal { cond: CondId(address), all: false, publishes: false })
            .map(drop)
            .map_err(crate::errno)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sem_getvalue(semaphore: *mut sem_t, value: *mut c_int) -> c_int {
    let address = shared_or_libc!(semaphore, sem_getvalue(semaphore: *mut sem_t, value: *mut c_int));
    let mut found = 0;
    let result = with_count(address, |count| {
        // SAFETY: the count is in the caller's semaphore.
        found = unsafe { count.read_volatile() };
        Ok(())
    });
    // SAFETY: the caller's pointer is good.
    unsafe { value.write(found as c_int) };
    result
}

waits! {
    sem_t => wait, [sem_wait], sem_trywait, sem_timedwait, sem_clockwait;
}
