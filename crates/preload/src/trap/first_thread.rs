//! `main`'s thread has the number of its process, by which programs know it. Here it is that process's second thread, so
//! it is told the process's number, and the calls that name a thread by that are given its own. So are those that name another by its
//! [id](thread_ids).

use super::{delivery, thread_ids};
use crate::base::context::{MAIN, is_rank, me};
use crate::base::signal_set::SIGNALS;
use crate::base::signals::{KNOWS_ITS_ID, Sent, mains_process, own_process, programs_thread};
use crate::base::system_call::{Emulated, SystemCall};
use libc::c_int;

/// libc sends these itself, as for `setuid`, and means the process's real first thread.
const LIBCS_SIGNALS: [c_int; 2] = [32, 33];
const IOPRIO_WHO_PROCESS: c_int = 1;

/// Does a call that asks for `main`'s number, or has it for an argument.
pub fn emulate(call: SystemCall) -> Emulated {
    use libc::*;
    let first = call.arguments[0] as c_int;
    let index = match call.number {
        SYS_gettid if me() == MAIN => {
            KNOWS_ITS_ID.set(true);
            return Some(Ok(mains_process() as usize));
        }
        SYS_gettid => return Some(Ok(thread_ids::own() as usize)),
        SYS_timer_create if me() == MAIN => return create_timer(call),
        SYS_tgkill if LIBCS_SIGNALS.contains(&(call.arguments[2] as c_int)) => return None,
        SYS_tgkill | SYS_rt_tgsigqueueinfo if [own_process(), mains_process()].contains(&first) => 1,
        SYS_tkill
        | SYS_sched_setaffinity
        | SYS_sched_getaffinity
        | SYS_sched_setscheduler
        | SYS_sched_getscheduler
        | SYS_sched_setparam
        | SYS_sched_getparam
        | SYS_sched_setattr
        | SYS_sched_getattr => 0,
        SYS_setpriority | SYS_getpriority if first == PRIO_PROCESS as c_int => 1,
        SYS_ioprio_set | SYS_ioprio_get if first == IOPRIO_WHO_PROCESS => 1,
        SYS_perf_event_open => 1,
        _ => return None,
    };
    // On another machine, a thread may have that number by chance.
    let (named, own) = (call.arguments[index] as pid_t, thread_ids::shown());
    if named != mains_process() && named != own || named == programs_thread() {
        return None;
    } else if named != own {
        let signal = call.arguments[index + 1] as c_int;
        let is_sent = matches!(call.number, SYS_tkill | SYS_tgkill) && SIGNALS.contains(&signal);
        return is_sent.then(|| delivery::send_to(MAIN, Sent::plain(signal))).map(|()| Ok(0));
    }
    let names_process = matches!(call.number, SYS_tgkill | SYS_rt_tgsigqueueinfo);
    // SAFETY: it only names another thread of this process.
    let call = unsafe {
        if names_process { call.with(0, own_process() as usize) } else { call }
            .with(index, programs_thread() as usize)
    };
    Some(call.make_staged())
}

/// Makes a timer whose signal is for the calling thread, if that is what the call asks.
pub fn create_timer(call: SystemCall) -> Emulated {
    // SAFETY: the call's pointers are null or good.
    let mut event = *unsafe { (call.arguments[1] as *const libc::sigevent).as_ref() }?;
    let own = if is_rank() { mains_process() } else { thread_ids::shown() };
    (event.sigev_notify == libc::SIGEV_THREAD_ID && event.sigev_notify_thread_id == own).then(|| {
        event.sigev_notify_thread_id = programs_thread();
        // SAFETY: it is a whole event, and outlives the call.
        unsafe { call.with(1, (&raw const event).expose_provenance()) }.make_staged()
    })
}
