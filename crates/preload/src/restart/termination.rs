//! SIGTERM in a job with `--data`, where it asks for a last checkpoint.
//!
//! A scheduler sends it to every process. A program that has seen it, in a handler, in `sigwait` or as the failure of a child, has left
//! the course that a resumed job must follow. So a worker passes the signal to its warden and not to the program, and
//! refuses to be saved if a child has failed as it came.

use super::{CONTROL, REQUESTS, close_untrapped};
use crate::base::context::Flag;
use crate::base::signal_set::Signals;
use crate::base::system_call::{SystemCall, borrow};
use crate::base::{actions, signals};
use libc::{SIGTERM, c_int, siginfo_t, ucontext_t};
use lockclock::runtime;
use lockclock_protocol::restart::HAS_SEEN_SIGTERM;
use lockclock_sys::warden::{self, PAUSE_SIGNAL};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions};
use rustix::{net, process};
use std::io::Write;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// For how many nanoseconds a child may have been dead of the signal before that reaches its parent.
const SIGNALLING_TIME: u64 = 2_000_000_000;

static ADJOURNS: Flag = Flag::new();
/// When the signal first came, and when a child was last found to have failed, in nanoseconds since boot. Or 0.
static CAME_AT: AtomicU64 = AtomicU64::new(0);
static CHILD_FAILED_AT: AtomicU64 = AtomicU64::new(0);
/// A child that was there when the signal came may have handled it, and ended in any way. Otherwise a status is its answer.
static HAS_SIGNALLED_CHILD: Flag = Flag::new();

/// To be called before the environment is hidden.
pub fn read_environment() {
    ADJOURNS.set(std::env::var_os(warden::ADJOURNS_VARIABLE).is_some());
}

/// To be called by the program's thread, before it runs.
pub fn start() {
    if ADJOURNS.get() {
        runtime::divert_termination(divert);
        if runtime::action_of(SIGTERM).sa_sigaction == libc::SIG_DFL {
            actions::keep_signal(SIGTERM, handle, libc::SA_RESTART);
            actions::hold_off(PAUSE_SIGNAL, SIGTERM);
        }
    }
}

/// To be called in a copy, whose job has had no such signal.
pub fn forget() {
    [&CAME_AT, &CHILD_FAILED_AT].into_iter().for_each(|time| time.store(0, Relaxed));
    HAS_SIGNALLED_CHILD.set(false);
}

fn now() -> u64 {
    warden::since_boot().as_nanos() as u64
}

fn sender(info: &siginfo_t) -> c_int {
    // SAFETY: this signal always has a sender.
    unsafe { info.si_pid() }
}

/// Only the program's own SIGTERM ends it. Any other asks for a last checkpoint.
extern "C" fn handle(signal: c_int, info: &siginfo_t, _: &mut ucontext_t) {
    if sender(info) == process::getpid().as_raw_pid() || !runtime::joined() {
        actions::restore_default(signal);
        return signals::raise(signal);
    }
    pass_on();
}

/// Takes the signal from the program's handler, unless the program or a child of its has sent it.
fn divert(info: &siginfo_t) -> bool {
    let node = process::getppid().map(|it| it.as_raw_pid());
    let mut ancestors = std::iter::successors(Some(sender(info)), |&pid| parent_of(pid));
    let is_from_outside = info.si_code == libc::SI_USER && !ancestors.any(|it| Some(it) == node);
    if is_from_outside {
        pass_on();
    }
    is_from_outside
}

/// It allocates nothing.
fn parent_of(pid: c_int) -> Option<c_int> {
    let (mut path, mut text) = ([0; 32], [0; 128]);
    write!(&mut path[..], "/proc/{pid}/stat").ok()?;
    let path = std::ffi::CStr::from_bytes_until_nul(&path).ok()?;
    let file = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let length = rustix::io::read(&file, &mut text);
    close_untrapped(file);
    let length = length.ok()?;
    let after_name = text[..length].rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(after_name).ok()?.split_whitespace().nth(1)?.parse().ok()
}

fn has_children() -> bool {
    process::waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT)
        .is_ok()
}

fn pass_on() {
    REQUESTS.fetch_add(1, Relaxed);
    if CAME_AT.load(Relaxed) == 0 {
        CAME_AT.store(now(), Relaxed);
        HAS_SIGNALLED_CHILD.set(has_children());
    }
    let warden = net::sockopt::socket_peercred(borrow(CONTROL.load(Relaxed)));
    // If the warden is gone, so is the job.
    let _ = warden.and_then(|warden| process::kill_process(warden.pid, process::Signal::TERM));
}

/// For a worker that is about to be saved, with all signals blocked. Passes on a SIGTERM that is waiting, whatever the
/// program's mask. An error says why the worker must not be saved. Otherwise it tells whether one that comes from now on
/// can be left out of the checkpoint.
pub fn before_saving() -> Result<bool, String> {
    if !ADJOURNS.get() {
        return Ok(false);
    }
    // SAFETY: all zeroes is a valid one.
    let (mut info, set, at_once): (siginfo_t, _, _) =
        (unsafe { std::mem::zeroed() }, Signals(0).with(SIGTERM), [0_u64; 2]);
    let arguments =
        [&raw const set.0 as usize, &raw mut info as usize, at_once.as_ptr() as usize, size_of::<u64>()];
    // SAFETY: all three outlive the call.
    let is_pending = unsafe { SystemCall::new(libc::SYS_rt_sigtimedwait, arguments) }.make_raw().is_ok();
    if is_pending && !divert(&info) {
        // It is the program's, and waits again for this thread or for any.
        match info.si_code {
            libc::SI_TKILL => signals::raise(SIGTERM),
            _ => {
                process::kill_process(process::getpid(), process::Signal::TERM).expect("it may signal itself")
            }
        }
        return Ok(false);
    }
    let (came, failed) = (CAME_AT.load(Relaxed), CHILD_FAILED_AT.load(Relaxed));
    if came > 0 && failed > 0 && failed + SIGNALLING_TIME > came {
        Err(HAS_SEEN_SIGTERM.into())
    } else {
        Ok(true)
    }
}

/// Makes a sleep, whose pointers must be private. A `sigwait` that has taken the signal from outside ends as if a request
/// for a pause had come, and so is made again.
pub fn sleep(mut call: SystemCall) -> Result<usize, Errno> {
    if !ADJOURNS.get() || call.number != libc::SYS_rt_sigtimedwait {
        return call.sleep();
    }
    // SAFETY: all zeroes is a valid one.
    let mut own: siginfo_t = unsafe { std::mem::zeroed() };
    if call.arguments[1] == 0 {
        // SAFETY: it outlives the call.
        call = unsafe { call.with(1, &raw mut own as usize) };
    }
    let signal = call.make_raw()?;
    // SAFETY: the kernel has just written there.
    let info = unsafe { (call.arguments[1] as *const siginfo_t).read_unaligned() };
    if signal == SIGTERM as usize && divert(&info) { Err(Errno::INTR) } else { Ok(signal) }
}

/// Whether a call must be made by [`wait`].
pub fn concerns(call: SystemCall) -> bool {
    ADJOURNS.get() && [libc::SYS_wait4, libc::SYS_waitid].contains(&call.number)
}

/// Makes a wait for a child, and notes if that may have failed by the signal. Its pointers must be private.
pub fn wait(mut call: SystemCall) -> Result<usize, Errno> {
    // Where the call's pointer to the outcome is, and which number of that is the status.
    let (index, status) = if call.number == libc::SYS_wait4 { (1, 0) } else { (2, 6) };
    let mut own: [c_int; size_of::<siginfo_t>() / size_of::<c_int>()] = [0; _];
    if call.arguments[index] == 0 {
        // SAFETY: it is large enough for either call, and outlives it.
        call = unsafe { call.with(index, own.as_mut_ptr() as usize) };
    }
    let result = call.make_raw()?;
    // SAFETY: the kernel has just written there. A `wait4` that gives 0 has not.
    let status = || unsafe { (call.arguments[index] as *const c_int).add(status).read_unaligned() };
    if result > 0 || call.number == libc::SYS_waitid {
        // A shell passes on its own child's death as a status. `waitid` gives either as a plain number.
        let is_of_signal = [SIGTERM, 128 + SIGTERM, (128 + SIGTERM) << 8].contains(&status());
        if is_of_signal || status() != 0 && HAS_SIGNALLED_CHILD.get() {
            CHILD_FAILED_AT.store(now(), Relaxed);
        }
        if HAS_SIGNALLED_CHILD.get() && !has_children() {
            HAS_SIGNALLED_CHILD.set(false);
        }
    }
    Ok(result)
}
