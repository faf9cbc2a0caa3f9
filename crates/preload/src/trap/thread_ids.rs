//! Two machines may give their threads the same id. So a thread whose ids are not dealt with `main`'s is shown its own with its node's
//! number above it, where no real id has a bit.

use crate::base::context::{Flag, MAIN, ProcessWide, me};
use crate::base::signals::{mains_process, own_process, programs_thread};
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::{
    self,
    coherence::{caches, devices},
};
use libc::pid_t;
use lockclock::runtime;
use lockclock_sys::clock;
use std::sync::OnceLock;

/// Linux deals no id with more.
const REAL_BITS: u32 = 22;
const MAX_PREFIX: pid_t = pid_t::MAX >> REAL_BITS;

/// A running kernel, and one of its process namespaces.
pub type Dealer = (u64, u64);

/// Whether this thread has been shown such an id.
pub static HAS_PREFIX: Flag = Flag::new();
static MAINS_DEALER: OnceLock<Dealer> = OnceLock::new();
/// What is above the real id, with the count of this process's moves when that was found.
static PREFIX: ProcessWide<Option<(u32, pid_t)>> = ProcessWide::new(None);

pub fn own_dealer() -> Dealer {
    let look = || (caches::machine(), rustix::fs::stat(c"/proc/self/ns/pid").map_or(0, |it| it.st_ino));
    runtime::on_private_stack(move || runtime::privately(look))
}

/// For a thread's creator.
pub fn mains_dealer() -> Dealer {
    let mains = *MAINS_DEALER.get_or_init(own_dealer);
    inherit(mains);
    mains
}

pub fn inherit(mains: Dealer) {
    MAINS_DEALER.get_or_init(|| mains);
    devices::note_first_machine(mains.0);
}

/// What `gettid` gives the program.
pub fn own() -> pid_t {
    if me() != MAIN && PREFIX.with(|known| known.is_none_or(|it| it.0 != clock::moves())) {
        let prefix = if own_dealer() == mains_dealer() {
            Some(0)
        } else if runtime::in_handler() && !runtime::handlers::may_call() {
            None
        } else {
            runtime::privately(|| remote::locate(me()))
                .map(|it| (it.node.0 as pid_t).rem_euclid(MAX_PREFIX) + 1)
        };
        PREFIX.with(|known| *known = prefix.map(|it| (clock::moves(), it)).or(*known));
        HAS_PREFIX.set(HAS_PREFIX.get() || prefix > Some(0));
    }
    shown()
}

/// The same, as far as the program has been told.
pub fn shown() -> pid_t {
    match me() {
        MAIN => mains_process(),
        _ => PREFIX.with(|known| known.map_or(0, |it| it.1)) << REAL_BITS | programs_thread(),
    }
}

/// Has `make` make a call with the real id, if it has this thread's shown one where any thread stands for its process, or for a
/// descriptor's owner. [`first_thread`](super::first_thread) has the calls that are about one thread.
pub fn make_with_real(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    use libc::*;
    const F_SETOWN_EX: c_int = 15;
    let make = |call: SystemCall| Some(make(call).unwrap_or_else(|| call.make_staged()));
    let index = match call.number {
        _ if !HAS_PREFIX.get() => return None,
        SYS_kill
        | SYS_rt_sigqueueinfo
        | SYS_prlimit64
        | SYS_move_pages
        | SYS_migrate_pages
        | SYS_getsid
        | SYS_getpgid
        | SYS_sched_rr_get_interval
        | SYS_process_vm_readv => 0,
        SYS_fcntl if call.arguments[1] as c_int == F_SETOWN => 2,
        // SAFETY: the call's pointers are null or good, and the copy outlives it.
        SYS_fcntl if call.arguments[1] as c_int == F_SETOWN_EX => unsafe {
            let [kind, owner] = *(call.arguments[2] as *const [pid_t; 2]).as_ref()?;
            let real = [kind, programs_thread()];
            return is_shown(owner).then(|| make(call.with(2, real.as_ptr().expose_provenance())))?;
        },
        _ => return None,
    };
    // SAFETY: it only names this process.
    let real = unsafe { call.with(index, own_process() as usize) };
    is_shown(call.arguments[index] as pid_t).then(|| make(real))?
}

fn is_shown(id: pid_t) -> bool {
    id == shown() && id != programs_thread()
}
