//! SIGTERM in a job with `--data`, where it asks for a last checkpoint.
//!
//! A scheduler sends it to every process. A program that has seen it, in a handler, in `sigwait` or as the failure of a child, has left
//! the course that a resumed job must follow. So a worker passes the signal to its warden and not to the program, and
//! tells it of each child's failure that the signal may have caused. The warden then refuses the checkpoint.

use super::{CONTROL, REQUESTS, ask_control, senders};
use crate::base::context::Flag;
use crate::base::signal_set::Signals;
use crate::base::system_call::{SystemCall, borrow};
use crate::base::{actions, signals};
use libc::{SIGTERM, c_int, siginfo_t, ucontext_t};
use lockclock::runtime;
use lockclock_sys::ancestry::{has_children, status_of};
use lockclock_sys::warden::{self, FromWorker, PAUSE_SIGNAL, Suspicion};
use rustix::io::Errno;
use rustix::{net, process};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

static ADJOURNS: Flag = Flag::new();
/// When the signal first came, in nanoseconds since boot. Or 0.
static CAME_AT: AtomicU64 = AtomicU64::new(0);
/// A child that was there when the signal came may have ended by it in any way.
static HAS_SIGNALLED_CHILD: Flag = Flag::new();

/// Fields of `/proc/PID/stat`, as proc(5) numbers them.
const CHILDRENS_FAULTS_FIELD: usize = 11;
const BLOCKED_FIELD: usize = 32;
const CAUGHT_FIELD: usize = 34;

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
            runtime::held_off().for_each(|other| actions::hold_off(other, SIGTERM));
        }
    }
}

/// To be called in a copy, whose job has had no such signal.
pub fn forget() {
    CAME_AT.store(0, Relaxed);
    senders::forget();
    runtime::user_signals::set_adjourning(false);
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
    // A child that has just been forked has yet to learn that it is no worker.
    let is_forked = crate::base::context::is_rank() && !signals::is_own_thread(signals::programs_thread());
    if sender(info) == process::getpid().as_raw_pid() || !runtime::joined() || is_forked {
        actions::restore_default(signal);
        return signals::raise(signal);
    }
    pass_on();
}

/// Takes the signal from the program's handler, unless the program or a child of its has sent it.
fn divert(info: &siginfo_t) -> bool {
    let is_from_outside = info.si_code == libc::SI_USER && !senders::is_the_jobs(sender(info));
    if is_from_outside {
        pass_on();
    }
    is_from_outside
}

/// For a signal that is to go to another process, which could not tell who its sender is. `None` unless that matters, and
/// otherwise whether it has been taken from the program.
pub fn divert_early(info: &siginfo_t) -> Option<bool> {
    (ADJOURNS.get() && info.si_signo == SIGTERM && info.si_code == libc::SI_USER).then(|| divert(info))
}

fn pass_on() {
    REQUESTS.fetch_add(1, Relaxed);
    runtime::user_signals::set_adjourning(true);
    if CAME_AT.load(Relaxed) == 0 {
        CAME_AT.store(now(), Relaxed);
        HAS_SIGNALLED_CHILD.set(has_children());
    }
    let warden = net::sockopt::socket_peercred(borrow(CONTROL.load(Relaxed)));
    // If the warden is gone, so is the job.
    let _ = warden.and_then(|warden| process::kill_process(warden.pid, process::Signal::TERM));
}

/// For a worker that is about to be saved, with all signals blocked. Passes on a SIGTERM that is waiting, whatever the
/// program's mask. Tells whether one that comes from now on can be left out of the checkpoint.
pub fn before_saving() -> bool {
    if !ADJOURNS.get() {
        return false;
    }
    // SAFETY: all zeroes is a valid one.
    let (mut info, set, at_once): (siginfo_t, _, _) =
        (unsafe { std::mem::zeroed() }, Signals(0).with(SIGTERM), [0_u64; 2]);
    let arguments =
        [&raw const set.0 as usize, &raw mut info as usize, at_once.as_ptr() as usize, size_of::<u64>()];
    // SAFETY: all three outlive the call.
    let is_pending = unsafe { SystemCall::new(libc::SYS_rt_sigtimedwait, arguments) }.make_raw().is_ok();
    let is_programs = is_pending && !divert(&info);
    if is_programs {
        // It is the program's, and waits again for this thread or for any.
        match info.si_code {
            libc::SI_TKILL => signals::raise(SIGTERM),
            _ => {
                process::kill_process(process::getpid(), process::Signal::TERM).expect("it may signal itself")
            }
        }
        return false;
    }
    // A program that ignores `SIGCHLD` never learns how they have ended.
    if HAS_SIGNALLED_CHILD.get() && !has_children() {
        ask_control(&FromWorker::ChildFailed(Suspicion::Strong, warden::since_boot()));
    }
    // The signal that was passed on may not have been taken yet.
    if let came @ 1.. = CAME_AT.load(Relaxed) {
        ask_control(&FromWorker::Signalled(Duration::from_nanos(came)));
    }
    true
}

/// Makes a sleep, whose pointers must be private. A `sigwait` that has taken the signal from outside ends as if a request
/// for a pause had come, and so is made again.
pub fn sleep(call: SystemCall) -> Result<usize, Errno> {
    let is_sigwait = ADJOURNS.get() && call.number == libc::SYS_rt_sigtimedwait;
    match if is_sigwait { call.words(0) } else { None } {
        Some([wanted]) if Signals(wanted).has(SIGTERM) => {
            Signals(0).with(PAUSE_SIGNAL).during(libc::SIG_BLOCK, || wait_for(Signals(wanted), call))
        }
        _ => call.sleep(),
    }
}

/// A copy must not find the signal in its hands. So a request for a pause is waited for too, and raised again.
fn wait_for(wanted: Signals, call: SystemCall) -> Result<usize, Errno> {
    // SAFETY: all zeroes is a valid one.
    let (mut own, set): (siginfo_t, _) = (unsafe { std::mem::zeroed() }, wanted.with(PAUSE_SIGNAL).0);
    let info = if call.arguments[1] == 0 { &raw mut own as usize } else { call.arguments[1] };
    // SAFETY: both outlive the call.
    let signal = unsafe { call.with(0, &raw const set as usize).with(1, info) }.make_raw()?;
    // SAFETY: the kernel has just written there.
    let info = unsafe { (info as *const siginfo_t).read_unaligned() };
    match signal as c_int {
        PAUSE_SIGNAL => signals::raise(PAUSE_SIGNAL),
        SIGTERM if divert(&info) => {}
        _ => return Ok(signal),
    }
    Err(Errno::INTR)
}

/// Whether the warden must know how children end, and the kernel would tell nobody.
pub(super) fn misses_ends() -> bool {
    let is_dropped =
        |it: libc::sigaction| it.sa_sigaction == libc::SIG_IGN || it.sa_flags & libc::SA_NOCLDWAIT != 0;
    ADJOURNS.get() && is_dropped(runtime::action_of(libc::SIGCHLD))
}

/// Whether SIGTERM asks for a last checkpoint.
pub(super) fn adjourns() -> bool {
    ADJOURNS.get()
}

/// To be called for a child that has ended, before it is reaped, since `/proc` knows its handlers until then. Tells whether
/// it could have turned the signal into an ordinary status: by a handler or by `sigwait`, or less likely by a child of its own.
pub(super) fn note_ending(child: c_int) -> Option<Suspicion> {
    senders::note_reaping(child);
    let has_signal = |mask: u64| mask >> (SIGTERM - 1) & 1 == 1;
    let status = status_of(child, [BLOCKED_FIELD, CAUGHT_FIELD, CHILDRENS_FAULTS_FIELD]);
    match status {
        Some([blocked, caught, childrens_faults]) if !has_signal(blocked | caught) => {
            (childrens_faults > 0).then_some(Suspicion::Weak)
        }
        _ => Some(Suspicion::Strong),
    }
}

/// Takes a child's status, as `wait4` or `waitid` gives it, and what [`note_ending`] has told. Gives what the warden must hear.
pub(super) fn note_end(status: c_int, could_answer: Option<Suspicion>, is_last: bool) -> Option<Suspicion> {
    // A shell passes on its own child's death as a status.
    let is_death = [SIGTERM, 128 + SIGTERM, (128 + SIGTERM) << 8].contains(&status);
    let has_been_signalled = HAS_SIGNALLED_CHILD.get();
    let is_of_signal = is_death || status != 0 && has_been_signalled;
    if is_last {
        HAS_SIGNALLED_CHILD.set(false);
    }
    // Whoever has killed it may have signalled the job's command too, and no other process.
    let suspicion = match status {
        SIGTERM => Suspicion::Ended,
        0 if could_answer == Some(Suspicion::Weak) && !has_been_signalled => Suspicion::Weak,
        _ => Suspicion::Strong,
    };
    (ADJOURNS.get() && (could_answer.is_some() || is_of_signal)).then_some(suspicion)
}
