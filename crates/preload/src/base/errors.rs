//! The errors of POSIX that stand for the runtime's refusals.

use libc::c_int;
use lockclock_protocol::call::Refusal;

/// The POSIX error for a refusal.
pub fn errno(refusal: Refusal) -> c_int {
    match refusal {
        Refusal::Busy => libc::EBUSY,
        Refusal::TimedOut => libc::ETIMEDOUT,
        Refusal::NotHeld => libc::EPERM,
        Refusal::Deadlock => libc::EDEADLK,
        Refusal::OwnerDead => libc::EOWNERDEAD,
        Refusal::NoSpace => libc::ENOMEM,
        Refusal::WrongSize => libc::EINVAL,
        Refusal::NoSuchWorker => libc::ESRCH,
        Refusal::Lost(_) => libc::ENOTRECOVERABLE,
    }
}

/// What a `pthread_` function returns for an outcome.
pub fn status<T>(outcome: Result<T, Refusal>) -> c_int {
    outcome.map_or_else(errno, |_| 0)
}

/// The calling thread's `errno`.
pub fn last_error() -> c_int {
    std::io::Error::last_os_error().raw_os_error().unwrap_or(libc::EIO)
}

/// Runs `work`, and then puts `errno` back.
pub fn keeping_error<R>(work: impl FnOnce() -> R) -> R {
    let error = last_error();
    let result = work();
    lockclock::interpose::fail(error);
    result
}
