//! Keeps the ids of the program's children apart, though machines that are alike deal the same ones.
//!
//! A kernel deals its ids in order, so a machine claims the *blocks* of them that it is about to deal. Before a child is started, ids
//! are used up until the next lies in such a block, with a whole one after it for other processes to take meanwhile.
//!
//! That can fail, on a very busy machine or once a claim has been forgotten. A third thread's call that names two children then stops the job.

use crate::base::commons::{List, Place, Record};
use crate::base::context::in_program;
use crate::base::signal_set::Signals;
use crate::base::single_thread::IS_RUNNING_SHELL;
use crate::base::system_call::SystemCall;
use crate::trap::thread_ids::{Dealer, own_dealer};
use libc::{CLONE_FILES, CLONE_FS, CLONE_SIGHAND, CLONE_THREAD, CLONE_VFORK, CLONE_VM};

const BLOCK_IDS: usize = 32;
/// The oldest is forgotten for the next. They cover three eighths of the ids of a kernel that has the usual 32,768.
const MAX_CLAIMS: usize = 384;
/// So many are enough to get past all claims, and the gaps between them that are too short.
const MAX_WASTED: usize = 2 * (MAX_CLAIMS + 1) * BLOCK_IDS;
/// A busy machine may be past its blocks each time that it has claimed them.
const MAX_TRIES: usize = 4;

type Claims = List<(usize, Dealer), MAX_CLAIMS>;

// SAFETY: zeroes are an empty list.
static CLAIMS: Record<Claims> = unsafe { Record::at(Place::ChildIds) };

/// For a `clone` of `posix_spawn`'s. The program is never told the id of a shell that libc starts.
pub fn before_clone(call: SystemCall) {
    if call.clone_flags().is_some_and(|flags| flags & CLONE_VFORK != 0)
        && in_program()
        && !IS_RUNNING_SHELL.get()
    {
        make_way();
    }
}

/// To be called just before a child is started.
pub fn make_way() {
    let (dealer, mut tries) = (own_dealer(), 0);
    let owner = |claims: &Claims, block| claims.iter().find(|it| it.0 == block).map(|it| it.1);
    let is_foreign = |claims: &Claims, block| owner(claims, block).is_some_and(|it| it != dealer);
    for id in std::iter::from_fn(use_up_id).take(MAX_WASTED) {
        let blocks = [id / BLOCK_IDS, id / BLOCK_IDS + 1];
        let are_free = |claims: &Claims| !blocks.iter().any(|&block| is_foreign(claims, block));
        if CLAIMS.glance_at(|claims| blocks.map(|block| owner(claims, block))) == [Some(dealer); 2] {
            return;
        } else if !CLAIMS.glance_at(are_free) {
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
