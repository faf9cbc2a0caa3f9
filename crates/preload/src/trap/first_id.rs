//! A rank keeps the process id that it had at first, since it may have named files after it. Once it has been brought back from a
//! checkpoint, the calls that name it or its first thread by that id are given the real one.

use crate::base::image;
use crate::base::signals::{mains_process, own_process, own_thread, programs_thread, rank_has_moved};
use crate::base::signature::Argument;
use crate::base::system_call::{Emulated, SystemCall};
use libc::*;
use lockclock::interpose::{Use, in_libc};
use lockclock::runtime;
use std::io::Write;
use std::ops::Range;
use std::sync::OnceLock;

/// Longer names are not of the process's own entries.
const MAX_NAME: usize = 256;

static LIBCS_CODE: OnceLock<Range<usize>> = OnceLock::new();

/// To be called before the rank's calls are trapped.
pub fn start() {
    LIBCS_CODE.get_or_init(|| image::code_around(in_libc(c"syscall").addr()));
}

/// Does a call from `site` that asks for that id, or has it for an argument.
pub fn emulate(call: SystemCall, site: usize) -> Emulated {
    if !rank_has_moved() {
        return None;
    }
    let kind = call.arguments[0] as c_int;
    let (process, thread): (&[usize], &[usize]) = match call.number {
        // Programs know their first thread by its having the process's id. A Rust rank's copy of the runtime does without libc.
        SYS_gettid => {
            let is_programs = !runtime::inside() && LIBCS_CODE.get()?.contains(&site);
            return (is_programs && own_thread() == programs_thread()).then(|| Ok(mains_process() as usize));
        }
        SYS_kill
        | SYS_rt_sigqueueinfo
        | SYS_prlimit64
        | SYS_getpgid
        | SYS_getsid
        | SYS_pidfd_open
        | SYS_process_vm_readv
        | SYS_process_vm_writev => (&[0], &[]),
        SYS_setpgid => (&[0, 1], &[]),
        SYS_fcntl if call.arguments[1] as c_int == F_SETOWN => (&[2], &[]),
        SYS_tgkill | SYS_rt_tgsigqueueinfo => (&[0], &[1]),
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
        _ => return make_on_own_entry(call),
    };
    let places =
        process.iter().map(|&at| (at, own_process())).chain(thread.iter().map(|&at| (at, programs_thread())));
    let mut stale = places.filter(|&(at, _)| call.arguments[at] as pid_t == mains_process()).peekable();
    stale.peek()?;
    // SAFETY: it only names this process, or its first thread.
    Some(stale.fold(call, |call, (at, id)| unsafe { call.with(at, id as usize) }).make_staged())
}

/// Does a call on a name below `/proc/ID`.
fn make_on_own_entry(call: SystemCall) -> Emulated {
    let index = call.signature().iter().position(|it| matches!(it, Argument::Pointer(Use::Text)))?;
    let name = call.text(index)?.to_bytes().strip_prefix(b"/proc/")?;
    let is_first_id = |part: &[u8]| str::from_utf8(part).is_ok_and(|it| it.parse() == Ok(mains_process()));
    let mut real = [0; MAX_NAME];
    let (mut rest, mut before, mut is_changed) = (&mut real[..MAX_NAME - 1], None, false);
    rest.write_all(b"/proc").ok()?;
    for part in name.split(|&byte| byte == b'/') {
        let id = match before.replace(part) {
            None => Some(own_process()),
            Some(b"task") => Some(programs_thread()),
            Some(_) => None,
        };
        match id.filter(|_| is_first_id(part)) {
            Some(id) => write!(rest, "/{id}").inspect(|()| is_changed = true),
            None => rest.write_all(b"/").and_then(|()| rest.write_all(part)),
        }
        .ok()?;
    }
    // SAFETY: the name ends with a zero, and outlives the call.
    is_changed.then(|| unsafe { call.with(index, real.as_ptr().expose_provenance()) }.make_staged())
}
