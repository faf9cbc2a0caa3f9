//! Keeps the ids of the program's children apart, though machines that are alike deal the same ones.
//!
//! A kernel deals its ids in order, so a machine claims the *blocks* of them that it is about to deal. Before a child is started, ids
//! are used up until the next lies in such a block, with a whole one after it for other processes to take meanwhile.
//!
//! On its way there a thread passes through other machines' blocks, where no neighbour's child may be born. So each holds a `flock` on
//! the process namespace until its child has an id: a shared one, or an exclusive one if it must pass through.
//!
//! That can fail, on a very busy machine or once a claim has been forgotten. A third thread's call that names two children then stops the job.

use crate::base::commons::{List, Place, Record};
use crate::base::context::in_program;
use crate::base::signal_set::Signals;
use crate::base::single_thread::IS_RUNNING_SHELL;
use crate::base::system_call::{SystemCall, borrow};
use crate::remote::handover::lift;
use crate::trap::thread_ids::{Dealer, own_dealer};
use libc::{CLONE_FILES, CLONE_FS, CLONE_SIGHAND, CLONE_THREAD, CLONE_VFORK, CLONE_VM};
use lockclock::runtime;
use rustix::fs::{FlockOperation, Mode, OFlags, flock};
use rustix::io::Errno;
use std::os::fd::{IntoRawFd, RawFd};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const BLOCK_IDS: usize = 32;
/// The oldest is forgotten for the next. They cover three eighths of the ids of a kernel that has the usual 32,768.
const MAX_CLAIMS: usize = 384;
/// So many are enough to get past all claims, and the gaps between them that are too short.
const MAX_WASTED: usize = 2 * (MAX_CLAIMS + 1) * BLOCK_IDS;
/// A busy machine may be past its blocks each time that it has claimed them.
const MAX_TRIES: usize = 4;

/// Any process can hold that lock, and may be stopped. So after this many pauses a thread goes on without it.
const MAX_PAUSES: usize = 4000;
const PAUSE: Duration = Duration::from_micros(500);
const NONE: RawFd = -1;

/// From [`make_way`] to [`after_clone`]: a descriptor of the process namespace.
static NAMESPACE: AtomicI32 = AtomicI32::new(NONE);

type Claims = List<(usize, Dealer), MAX_CLAIMS>;

// SAFETY: zeroes are an empty list.
static CLAIMS: Record<Claims> = unsafe { Record::at(Place::ChildIds) };

/// For a `clone` of `posix_spawn`'s. The program is never told the id of a shell that libc starts.
/// Tells whether it must be followed by [`after_clone`].
pub fn before_clone(call: SystemCall) -> bool {
    let is_spawn = call.clone_flags().is_some_and(|flags| flags & CLONE_VFORK != 0);
    (is_spawn && in_program() && !IS_RUNNING_SHELL.get()).then(make_way).is_some()
}

/// For both the parent and the child, which may be running in its parent's memory, and may wait long before its `exec`.
pub fn after_clone(is_child: bool) {
    let namespace = if is_child { NAMESPACE.load(Relaxed) } else { NAMESPACE.swap(NONE, Relaxed) };
    if namespace != NONE {
        // The lock ends with the descriptor at the latest.
        let _is_free = flock(borrow(namespace), FlockOperation::Unlock);
        if !is_child {
            // SAFETY: `make_way` has opened it, and it is not used again.
            unsafe { rustix::io::close(namespace) };
        }
    }
}

fn lock_namespace(how: FlockOperation) {
    let namespace = NAMESPACE.load(Relaxed);
    for _ in 0..MAX_PAUSES {
        if namespace == NONE || flock(borrow(namespace), how) != Err(Errno::WOULDBLOCK) {
            return;
        }
        runtime::on_private_stack(|| runtime::privately(|| std::thread::sleep(PAUSE)));
    }
}

/// To be called just before a child is started, and followed by [`after_clone`].
pub fn make_way() {
    let open = || {
        let namespace = rustix::fs::open(c"/proc/self/ns/pid", OFlags::CLOEXEC, Mode::empty());
        namespace.and_then(lift).map_or(NONE, IntoRawFd::into_raw_fd)
    };
    NAMESPACE.store(runtime::on_private_stack(move || runtime::privately(open)), Relaxed);
    lock_namespace(FlockOperation::NonBlockingLockShared);
    let mut is_passing = false;
    let (dealer, mut tries) = (own_dealer(), 0);
    let owner = |claims: &Claims, block| claims.iter().find(|it| it.0 == block).map(|it| it.1);
    let is_foreign = |claims: &Claims, block| owner(claims, block).is_some_and(|it| it != dealer);
    for id in std::iter::from_fn(use_up_id).take(MAX_WASTED) {
        let blocks = [id / BLOCK_IDS, id / BLOCK_IDS + 1];
        let are_free = |claims: &Claims| !blocks.iter().any(|&block| is_foreign(claims, block));
        if CLAIMS.glance_at(|claims| blocks.map(|block| owner(claims, block))) == [Some(dealer); 2] {
            return;
        } else if !CLAIMS.glance_at(are_free) {
            if !std::mem::replace(&mut is_passing, true) {
                lock_namespace(FlockOperation::NonBlockingLockExclusive);
            }
            continue;
        }
        let claim = |claims: &mut Claims| {
            claims.retain(|it| !blocks.contains(&it.0));
            claims.drain(..(claims.len() + blocks.len()).saturating_sub(MAX_CLAIMS));
            claims.extend(blocks.map(|block| (block, dealer)));
        };
        tries += usize::from(CLAIMS.with(|claims| are_free(claims).then(|| claim(claims))).is_some());
        if tries == MAX_TRIES {
            return;
        }
    }
}

/// Makes a thread that ends at once, and gives its id. Unlike a process, that sends no signal and need not be waited for.
fn use_up_id() -> Option<usize> {
    let flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_VFORK;
    Signals(!0).during(libc::SIG_BLOCK, || {
        let id: isize;
        // SAFETY: the thread touches no memory and takes no signal, so it needs no stack of its own.
        unsafe {
            std::arch::asm!(
                "syscall", "test rax, rax", "jnz 2f", "mov eax, {exit}", "xor edi, edi", "syscall", "2:",
                exit = const libc::SYS_exit,
                inout("rax") libc::SYS_clone as isize => id, in("rdi") flags as usize, in("rsi") 0_usize,
                out("rcx") _, out("r11") _, options(nostack),
            );
        }
        usize::try_from(id).ok()
    })
}
