//! Mutexes, condition variables and their kin, where they lie in shared memory. Ranks use them as threads do.

mod barrier;
mod c11;
mod cond;
mod inherited;
mod machines_own;
mod mutex;
mod named;
pub mod once;
mod private_guard;
mod rwlock;
mod semaphore;
mod spin;
pub mod stalled;
mod unlinked;

pub use barrier::new_instance;

use crate::base::context::in_program;
use crate::base::layout;
use crate::libraries::reach;
use crate::services::mappings::{self, signs};
use crate::services::stacks;
use lockclock::runtime;
use lockclock_memory::Address;

/// Whether an object lies in shared memory.
fn is_shared<T>(object: *const T) -> bool {
    reach(object.addr());
    mappings::reach(object.addr());
    stacks::reach(object.addr());
    runtime::is_shared(object.addr())
}

/// Whether a private one lies where named semaphores do, which other threads on this machine may have opened too.
fn is_named<T>(object: *const T) -> bool {
    layout::ATTACHMENTS.contains(&object.addr()) && in_program()
}

/// Whoever has let such a wait end may be another thread, or a child.
fn after_named_wait(result: libc::c_int) {
    crate::synchronisation::refresh();
    if result == 0 {
        signs::after_taking(true);
    }
}

/// A shared object's name in the job.
fn name_of<T>(object: *const T) -> Address {
    Address(object.addr() as u64)
}

/// Defines the functions that wait for an object (without end, not at all, until a time, and until a time by a given clock)
/// by one that takes its name and a [`Patience`](crate::base::patience::Patience). `$knows_holder` is asked of a private one.
macro_rules! waits {
    ($type:ty, $knows_holder:expr => $wait:ident, [$($endless:ident)?], $trying:ident, $timed:ident, $clocked:ident) => {
        $(waits!(@one $type, $knows_holder, $wait, $endless(), Patience::Endless);)?
        waits!(@one $type, $knows_holder, $wait, $trying(), Patience::None);
        waits!(@one $type, $knows_holder, $wait, $timed(moment: *const libc::timespec), Patience::until(libc::CLOCK_REALTIME, moment));
        waits!(
            @one $type, $knows_holder, $wait, $clocked(clock: libc::clockid_t, moment: *const libc::timespec), Patience::until(clock, moment)
        );
    };
    (@one $type:ty, $knows_holder:expr, $wait:ident, $name:ident($($parameter:ident: $kind:ty),*), $patience:expr) => {
        interposers! {
            fn [$name](object: *mut $type, $($parameter: $kind),*) -> c_int as real => match super::unlinked::resolve(object) {
                object if is_shared(object) => $wait(name_of(object), $patience).err().unwrap_or(0),
                object => {
                    let take = || super::inherited::by_libc(object, || real(object, $($parameter),*));
                    let result = $crate::restart::owners::taking($knows_holder(object), take);
                    if super::is_named(object) {
                        super::after_named_wait(result);
                    } else if result == 0 {
                        super::named::after_wait(object.addr());
                    }
                    result
                }
            };
        }
    };
}
use waits;
