//! The kernel's names for this process and its threads, and signals to them.

use super::context::{Flag, in_program, is_child, is_rank};
use super::signal_set::Signals;
use super::system_call::SystemCall;
use libc::{c_int, pid_t};
use lockclock::runtime;
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI32, AtomicU64};

/// The kernel's names for the program's thread in this process, and for `main`'s process.
static PROGRAMS_THREAD: AtomicI32 = AtomicI32::new(0);
static MAINS_PROCESS: AtomicI32 = AtomicI32::new(0);
/// The process that a checkpoint has last been brought back in, if any.
static COPY: AtomicI32 = AtomicI32::new(0);
/// What [`beneath_tick`] gives.
static BENEATH_TICK: AtomicU64 = AtomicU64::new(!0);
/// Whether the program has asked for its id here. Until then a copy of it can do with the real one.
pub static KNOWS_ITS_ID: Flag = Flag::new();
/// Whether a threads program has gone back, and has kept the id of a process that is gone.
pub static HAS_FORMER_ID: Flag = Flag::new();

/// A signal, and the value that `sigqueue` sends with it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sent {
    pub signal: c_int,
    pub value: Option<usize>,
    /// The start of its `siginfo_t`, where all that the kernel knows is, if it has been pending in another process.
    pub origin: Option<[usize; 6]>,
}

pub fn own_thread() -> pid_t {
    rustix::thread::gettid().as_raw_pid()
}

pub fn own_process() -> pid_t {
    rustix::process::getpid().as_raw_pid()
}

pub fn is_own_thread(thread: pid_t) -> bool {
    // SAFETY: it takes no pointer, and sends no signal.
    unsafe { SystemCall::new(libc::SYS_tgkill, [own_process() as usize, thread as usize]) }.make_raw().is_ok()
}

/// To be called by the program's thread, before it runs.
pub fn start() {
    PROGRAMS_THREAD.store(own_thread(), Relaxed);
    MAINS_PROCESS.store(own_process(), Relaxed);
}

/// To be called by the program's thread, in a copy of its process.
pub fn note_moved() {
    PROGRAMS_THREAD.store(own_thread(), Relaxed);
    if is_rank() && !KNOWS_ITS_ID.get() {
        set_mains_process(own_process());
    }
    COPY.store(if own_process() == mains_process() { 0 } else { own_process() }, Relaxed);
}

/// Whether this process is a rank, and no child of one, whose id is not the one that it had at first.
pub fn rank_has_moved() -> bool {
    let copy = COPY.load(Relaxed);
    copy != 0 && is_rank() && copy == own_process()
}

/// The real id and the first of such a rank, if this process has been forked from one.
pub fn moved_ancestor() -> Option<(pid_t, pid_t)> {
    let copy = COPY.load(Relaxed);
    (copy != 0 && is_rank() && copy != own_process()).then(|| (copy, mains_process()))
}

pub fn programs_thread() -> pid_t {
    PROGRAMS_THREAD.load(Relaxed)
}

pub fn is_programs_thread() -> bool {
    programs_thread() == own_thread()
}

/// Runs the handler of ticks and interrupts, which blocks the program's signals, and has interrupted code with this mask.
pub fn during_tick(interrupted: Signals, handler: impl FnOnce()) {
    if !is_programs_thread() {
        return handler();
    }
    BENEATH_TICK.store(interrupted.0, SeqCst);
    handler();
    BENEATH_TICK.store(!0, SeqCst);
}

/// That mask while the program's thread is in that handler, and otherwise every signal.
pub fn beneath_tick() -> Signals {
    Signals(BENEATH_TICK.load(SeqCst))
}

pub fn mains_process() -> pid_t {
    MAINS_PROCESS.load(Relaxed)
}

pub fn set_mains_process(process: pid_t) {
    MAINS_PROCESS.store(process, Relaxed);
}

/// All threads give the number that `main`'s process had at first, so a file that is named after it has one name.
#[unsafe(no_mangle)]
extern "C" fn getpid() -> pid_t {
    let is_ranks = is_rank() && !runtime::inside();
    if is_ranks || in_program() {
        KNOWS_ITS_ID.set(true);
    }
    // A checkpoint may come at any step. A copy made after this one has moved, unless it has the same id.
    let own = own_process();
    if in_program() && !is_child() || is_ranks && rank_has_moved() { mains_process() } else { own }
}

/// Signals a thread of this process.
pub fn send_here(thread: pid_t, signal: c_int) {
    Sent::plain(signal).deliver(Some(thread));
}

pub fn raise(signal: c_int) {
    send_here(own_thread(), signal);
}

/// Whether a signal's handler is waiting for the call or the RPC in progress to end.
pub fn is_signalled() -> bool {
    runtime::deferred().next().is_some()
}

/// Whether a call that the waiting handlers have interrupted is to be made again after them.
pub fn is_restarted() -> bool {
    runtime::deferred().all(|signal| runtime::action_of(signal).sa_flags & libc::SA_RESTART != 0)
}

impl Sent {
    pub fn plain(signal: c_int) -> Self {
        Self { signal, value: None, origin: None }
    }

    /// Sends it to a thread of this process, or to the whole of it.
    pub fn deliver(self, thread: Option<pid_t>) {
        let (process, signal) = (own_process() as usize, self.signal as usize);
        let sender = process | (rustix::process::getuid().as_raw() as usize) << 32;
        let mut info = [0; size_of::<libc::siginfo_t>() / size_of::<usize>()];
        info[..4].copy_from_slice(&[signal, libc::SI_QUEUE as u32 as usize, sender, self.value.unwrap_or(0)]);
        self.origin.inspect(|origin| info[..origin.len()].copy_from_slice(origin));
        let (info, own) = (info.as_ptr().addr(), own_thread());
        let (number, arguments) = match (thread, self.value) {
            // A thread may send the kernel's own codes only to itself, or to its process by its own number. Only the program's
            // thread can take that.
            (Some(thread), _) if self.origin.is_some() && thread == own => {
                (libc::SYS_rt_tgsigqueueinfo, [process, own as usize, signal, info])
            }
            _ if self.origin.is_some() => (libc::SYS_rt_sigqueueinfo, [own as usize, signal, info, 0]),
            (None, None) => (libc::SYS_kill, [process, signal, 0, 0]),
            (None, Some(_)) => (libc::SYS_rt_sigqueueinfo, [process, signal, info, 0]),
            (Some(thread), None) => (libc::SYS_tgkill, [process, thread as usize, signal, 0]),
            (Some(thread), Some(_)) => {
                (libc::SYS_rt_tgsigqueueinfo, [process, thread as usize, signal, info])
            }
        };
        // SAFETY: the information is whole, and private.
        _ = unsafe { SystemCall::new(number, arguments) }.make();
    }
}
