//! A rank keeps the process id that it had at first, since it may have named files after it. Once it has been brought back from a
//! checkpoint, the calls that name it or its first thread by that id are given the real one. One that has never asked for its id
//! takes the new one.

use super::own_entry::{self, is_child, is_dealt_again};
use crate::base::image;
use crate::base::signal_set::Signals;
use crate::base::signals::{KNOWS_ITS_ID, is_own_thread, moved_ancestor};
use crate::base::signals::{mains_process, own_process, own_thread, programs_thread, rank_has_moved};
use crate::base::system_call::{Emulated, SystemCall};
use crate::restart::former_ids;
use libc::*;
use lockclock::interpose::in_libc;
use lockclock::runtime;
use rustix::io::Errno;
use rustix::process::Pid;
use std::ops::Range;
use std::sync::OnceLock;

/// The functions by which a program asks for its thread's id. libc's own questions, as in `raise`, get the real one.
static ASKERS: OnceLock<[Range<usize>; 2]> = OnceLock::new();

/// To be called before the rank's calls are trapped.
pub fn start() {
    let libc = image::around(in_libc(c"syscall").addr());
    let code_of = |name| libc.as_ref().and_then(|it| it.definition(name)).unwrap_or(0..0);
    ASKERS.get_or_init(|| [c"gettid", c"syscall"].map(code_of));
}

/// A child that such a rank has forked knows it by that id too. Its calls are not trapped.
#[unsafe(no_mangle)]
extern "C" fn getppid() -> pid_t {
    let parent = Pid::as_raw(rustix::process::getppid());
    moved_ancestor().filter(|it| it.0 == parent).map_or(parent, |it| it.1)
}

#[unsafe(no_mangle)]
extern "C" fn kill(process: pid_t, signal: c_int) -> c_int {
    let ancestor =
        moved_ancestor().filter(|it| it.1 == process && process != own_process() && !is_dealt_again(process));
    // SAFETY: it takes no pointer. libc's own function would have to be looked up, which no handler may do.
    unsafe { syscall(SYS_kill, ancestor.map_or(process, |it| it.0), signal) as c_int }
}

/// Does a call from `site` that asks for that id, or has it for an argument.
pub fn emulate(call: SystemCall, site: usize) -> Emulated {
    // Programs know their first thread by its having the process's id. A Rust rank's copy of the runtime does without libc.
    let is_asked = call.number == SYS_gettid
        && !runtime::inside()
        && ASKERS.get()?.iter().any(|code| code.contains(&site))
        && own_thread() == programs_thread();
    if is_asked {
        KNOWS_ITS_ID.set(true);
        return Some(Ok(mains_process() as usize));
    } else if call.number == SYS_tgkill {
        return Some(signal_thread(call));
    } else if !rank_has_moved() {
        return None;
    }
    let kind = call.arguments[0] as c_int;
    let (process, thread): (&[usize], &[usize]) = match call.number {
        // The rank may lead a group or a session, which then has its id.
        SYS_getpgrp => return Some(call.make_raw().map(as_shown)),
        SYS_getpgid | SYS_getsid => {
            return Some(with_real_ids(call, &[0], &[]).unwrap_or(call).make_raw().map(as_shown));
        }
        SYS_kill if kind == -mains_process() && !is_dealt_again(-kind) => {
            // SAFETY: it takes no pointer.
            return Some(unsafe { call.with(0, -own_process() as usize) }.make());
        }
        SYS_kill
        | SYS_rt_sigqueueinfo
        | SYS_prlimit64
        | SYS_move_pages
        | SYS_migrate_pages
        | SYS_pidfd_open
        | SYS_process_vm_readv
        | SYS_process_vm_writev => (&[0], &[]),
        SYS_setpgid => (&[0, 1], &[]),
        SYS_fcntl if call.arguments[1] as c_int == F_SETOWN => (&[2], &[]),
        SYS_rt_tgsigqueueinfo => (&[0], &[1]),
        SYS_tkill
        | SYS_sched_setaffinity
        | SYS_sched_getaffinity
        | SYS_sched_setscheduler
        | SYS_sched_getscheduler
        | SYS_sched_setparam
        | SYS_sched_getparam
        | SYS_sched_setattr
        | SYS_sched_getattr => (&[], &[0]),
        SYS_setpriority | SYS_getpriority if kind == PRIO_PROCESS as c_int => (&[], &[1]),
        SYS_perf_event_open => (&[], &[1]),
        SYS_timer_create => return super::first_thread::create_timer(call),
        _ => return own_entry::make_on(call, mains_process(), |_| None),
    };
    with_real_ids(call, process, thread).map(SystemCall::make_staged)
}

fn as_shown(id: usize) -> usize {
    if id == own_process() as usize { mains_process() as usize } else { id }
}

/// The call that is meant, if the first id is among the arguments that name a `process` or a `thread`.
fn with_real_ids(call: SystemCall, process: &[usize], thread: &[usize]) -> Option<SystemCall> {
    let places =
        process.iter().map(|&at| (at, own_process())).chain(thread.iter().map(|&at| (at, programs_thread())));
    let mut stale = places.filter(|&(at, _)| call.arguments[at] as pid_t == mains_process()).peekable();
    stale.peek().filter(|_| rank_has_moved() && !is_dealt_again(mains_process()))?;
    // SAFETY: it only names this process, or its first thread.
    Some(stale.fold(call, |call, (at, id)| unsafe { call.with(at, id as usize) }))
}

/// Makes a `tgkill`. libc has read its two ids a moment ago, and a checkpoint may have come since.
fn signal_thread(call: SystemCall) -> Result<usize, Errno> {
    // None comes from here on. The mask comes back with the return from the trap, and a signal to this thread is taken then.
    Signals(u64::MAX).change_mask(SIG_BLOCK);
    let [process, thread, ..] = call.arguments.map(|it| it as pid_t);
    let is_first = |id| rank_has_moved() && id == mains_process();
    let is_own =
        process == own_process() || is_first(process) || former_ids::present(process) == Some(own_process());
    let meant = match thread {
        _ if !is_own || is_child(process) => return call.make_raw(),
        _ if is_own_thread(thread) => thread,
        _ if is_first(thread) => programs_thread(),
        _ => former_ids::present(thread).unwrap_or(thread),
    };
    // SAFETY: it takes no pointer.
    unsafe { call.with(0, own_process() as usize).with(1, meant as usize) }.make_raw()
}
