//! Lets a thread meet its team on a seat, in a job that outlives its workers.
//!
//! What such a barrier publishes has one copy until the thread next publishes. It does so by itself before it synchronises in any
//! other way, and here before it tells anything to the world outside: by a system call, an RPC or its output. Nothing sees a store to
//! memory that the kernel shares, so a thread that may have such memory does not defer.

use super::context::{Flag, in_program};
use super::system_call::SystemCall;
use super::system_calls::{self, Contact};
use lockclock::runtime;
use lockclock_protocol::call::Call;

/// Whether the thread has deferred since it last found that it owed nothing.
static MAY_OWE: Flag = Flag::new();
static HAS_ATTACHED: Flag = Flag::new();

/// To come just before a barrier, unless a file is mapped.
pub fn allow() {
    if !HAS_ATTACHED.get() {
        MAY_OWE.set(true);
        runtime::call(Call::MayDefer).expect("a promise is never refused");
    }
}

/// Publishes what the thread has deferred.
pub fn end() {
    if !MAY_OWE.get() || !in_program() {
        return;
    }
    // A handler may have interrupted a barrier that is yet to be passed.
    MAY_OWE.set(runtime::in_handler());
    let may_call = !runtime::in_handler() || runtime::handlers::may_call();
    if may_call && runtime::inspect(|worker| worker.owes_publication()) {
        runtime::call(Call::PublishAroundSections).expect("a publication is never refused");
    }
}

/// To be told of each of the program's system calls.
pub fn before_system_call(call: SystemCall) {
    use libc::*;
    let shares = call.number == SYS_mmap && call.arguments[3] as c_int & MAP_SHARED != 0;
    if shares || call.number == SYS_shmat {
        note_attachment();
    }
    let starts_child = matches!(call.number, SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork);
    if starts_child || system_calls::contact(call.number) == Contact::Tells {
        end();
    }
}

/// The thread is about to attach memory that the kernel shares with other processes.
pub fn note_attachment() {
    HAS_ATTACHED.set(true);
    end();
}
