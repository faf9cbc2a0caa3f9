//! Keeps the ids of the program's children apart, though machines that are alike deal the same ones.
//!
//! A kernel deals its ids in order, so a machine claims the *blocks* of them that it is about to deal. Before a child is started, ids
//! are used up until the next lies in such a block, with a whole one after it for other processes to take meanwhile.
//!
//! On its way there a thread passes through other machines' blocks, where no neighbour's child may be born. So each holds a `flock` on
//! the process namespace until its child has an id: a shared one, or an exclusive one if it must pass through.
//!
//! Old claims are forgotten, so a block is also passed over while another machine has a child there that nobody has waited for.
//!
//! That can fail on a very busy machine. A call that names two children then stops the job.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{in_program, me};
use crate::base::signal_set::Signals;
use crate::base::single_thread::IS_RUNNING_SHELL;
use crate::base::system_call::{SystemCall, borrow};
use crate::remote::{self, handover::lift};
use crate::trap::own_entry;
use crate::trap::thread_ids::{Dealer, own_dealer};
use libc::{CLONE_FILES, CLONE_FS, CLONE_SIGHAND, CLONE_THREAD, CLONE_VFORK, CLONE_VM, pid_t};
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustix::fs::{FlockOperation, Mode, OFlags, flock};
use rustix::io::Errno;
use std::collections::BTreeMap;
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

/// Only its own thread can wait for a later child.
const MAX_CHILDREN: usize = 1 << 24;

pub type Children = List<(pid_t, WorkerId), MAX_CHILDREN>;

/// The children that the program has been told of, oldest first, and their parents.
// SAFETY: as above.
pub static PARENTS: Record<Children> = unsafe { Record::at(Place::Children) };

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
    let mut occupied = None;
    for id in std::iter::from_fn(use_up_id).take(MAX_WASTED) {
        let blocks = [id / BLOCK_IDS, id / BLOCK_IDS + 1];
        let are_free = |claims: &Claims| !blocks.iter().any(|&block| is_foreign(claims, block));
        if CLAIMS.glance_at(|claims| blocks.map(|block| owner(claims, block))) == [Some(dealer); 2] {
            return;
        }
        let mut is_occupied = || {
            occupied =
                occupied.filter(|it| blocks.contains(it)).or_else(|| with_foreign_child(blocks, dealer));
            occupied.is_some()
        };
        if !CLAIMS.glance_at(are_free) || is_occupied() {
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

/// One of these blocks in which another machine has a child that nobody has waited for.
fn with_foreign_child(blocks: [usize; 2], dealer: Dealer) -> Option<usize> {
    let block_of = |child| child as usize / BLOCK_IDS;
    let is_near = |&(child, parent): &(pid_t, WorkerId)| parent != me() && blocks.contains(&block_of(child));
    let mut near = BTreeMap::<WorkerId, Vec<pid_t>>::new();
    for (child, parent) in PARENTS.with(|all| Vec::from_iter(all.iter().copied().filter(is_near))) {
        near.entry(parent).or_default().push(child);
    }
    let find = |(dealer, ids): (Dealer, Vec<pid_t>)| {
        ids.into_iter().find(|&id| own_entry::is_child(id)).filter(|_| own_dealer() != dealer)
    };
    near.into_iter().find_map(|(parent, ids)| remote::try_ask(parent, find, (dealer, ids))?).map(block_of)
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
