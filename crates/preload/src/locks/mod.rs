//! Mutexes, condition variables and their kin, where they lie in shared memory. Ranks use them as threads do.

mod any_lock;
mod barrier;
mod cond;
mod mutex;
mod once;
mod private_guard;
mod rwlock;
mod semaphore;
mod spin;
pub mod stalled;

use crate::libraries::reach;
use lockclock::runtime;
use lockclock_memory::Address;

/// The object's name in the job, if it lies in shared memory.
pub fn shared<T>(object: *const T) -> Option<Address> {
    reach(object.addr());
    if runtime::is_shared(object.addr()) { Some(Address(object.addr() as u64)) } else { None }
}

/// Hands a call on to libc's own function, unless `$object` is shared. Else gives its [`Address`].
/// One that locks or unlocks names the function of [`owners`](crate::restart::owners) that is to count it.
macro_rules! shared_or_libc {
    ($object:ident, $name:ident($($argument:ident: $type:ty),*), $around:ident) => {
        match $crate::locks::shared($object) {
            Some(address) => address,
            None => {
                let real = lockclock::next!(fn $name($($type),*) -> libc::c_int);
                // SAFETY: our caller has promised what libc's function asks.
                return unsafe { $crate::restart::owners::$around($object, || real($($argument),*)) };
            }
        }
    };
    ($object:ident, $name:ident($($argument:ident: $type:ty),*)) => {
        match $crate::locks::shared($object) {
            Some(address) => address,
            // SAFETY: our caller has promised what libc's function asks.
            None => return unsafe { lockclock::next!(fn $name($($type),*) -> libc::c_int)($($argument),*) },
        }
    };
}
pub(crate) use shared_or_libc;

/// Defines the four functions that wait for an object (without end, not at all, until a time, and until a
/// time by a given clock) by one that takes its address and a [`Patience`](crate::base::patience::Patience).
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
use waits;
