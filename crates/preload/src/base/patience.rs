//! The four ways in which POSIX waits for anything, as one.

use libc::{clockid_t, timespec};
use lockclock::runtime::Deadline;
use std::time::Duration;

/// How long a caller will wait.
#[derive(Clone, Copy)]
pub(crate) enum Patience {
    Endless,
    None,
    Until(Deadline),
    /// It gave a bad time, which is an error only if it would have to wait.
    Invalid,
}

impl Patience {
    /// # Safety
    /// `moment` must be good for reads.
    pub(crate) unsafe fn until(clock: clockid_t, moment: *const timespec) -> Self {
        // SAFETY: the caller's promise.
        deadline(clock, unsafe { *moment }).map_or(Self::Invalid, Self::Until)
    }
}

/// `None` is `EINVAL`.
pub(crate) fn deadline(clock: clockid_t, moment: timespec) -> Option<Deadline> {
    let nanoseconds = u32::try_from(moment.tv_nsec).ok().filter(|&count| count < 1_000_000_000)?;
    let moment = Duration::new(moment.tv_sec.max(0) as u64, nanoseconds);
    match clock {
        libc::CLOCK_MONOTONIC => Some(Deadline::Monotonic(moment)),
        libc::CLOCK_REALTIME => Some(Deadline::Realtime(moment)),
        _ => None,
    }
}

/// Defines the four functions that wait for an object (without end, not at all, until a time, and until a
/// time by a given clock) by one that takes its address and a [`Patience`].
macro_rules! waits {
    ($($type:ty => $wait:ident, [$($endless:ident)?], $trying:ident, $timed:ident, $clocked:ident;)*) => {$(
        $(waits!(@one $type, $wait, $endless(), Patience::Endless);)?
        waits!(@one $type, $wait, $trying(), Patience::None);
        waits!(@one $type, $wait, $timed(moment: *const libc::timespec), Patience::until(libc::CLOCK_REALTIME, moment));
        waits!(
            @one $type, $wait, $clocked(clock: libc::clockid_t, moment: *const libc::timespec), Patience::until(clock, moment)
        );
    )*};
    (@one $type:ty, $wait:ident, $name:ident($($parameter:ident: $kind:ty),*), $patience:expr) => {
        #[unsafe(no_mangle)]
        pub(crate) unsafe extern "C" fn $name(object: *mut $type, $($parameter: $kind),*) -> libc::c_int {
            let address = $crate::locks::shared_or_libc!(object, $name(object: *mut $type $(, $parameter: $kind)*), taking);
            #[allow(unused_unsafe)]
            // SAFETY: the caller's pointer to a time is good.
            $wait(address, unsafe { $patience })
        }
    };
}
pub(crate) use waits;
