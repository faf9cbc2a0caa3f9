//! Signals between threads.
//!
//! A signal for one thread is an RPC to its process. One for the whole program is pending in `main`'s process, as
//! those from outside are, and a thread that waits for it or unblocks it takes it from there. A handler's return unblocks too.
//!
//! Why it is safe. A sender makes the signal pending and then offers it round. A thread first unblocks it and then looks.
//! So either the offer finds it unblocked, or it finds the signal.

use super::forwarded::Forwarded;
use crate::base::context::{Flag, MAIN, in_program, is_alone, me};
use crate::base::dispositions::Disposition;
use crate::base::signal_set::{SIGNALS, Signals};
use crate::base::signals::{self, Sent, mains_process, own_process, own_thread, programs_thread, raise};
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{commons, single_thread};
use crate::{remote, restart, synchronisation};
use libc::{c_int, pid_t};
use lockclock::runtime::{self, Deadline, user_signals::IgnoringInterrupts};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Question};
use lockclock_sys::process::JOB_ENDED;
use lockclock_sys::user_signal;
use lockclock_sys::warden::PAUSE_SIGNAL;
use rustix::io::Errno;
use std::cell::RefCell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

/// The signals that are worth an RPC when this thread next unblocks them. If every handler's return took one, a fast
/// timer would leave no time for the program.
static MAY_BE_PENDING: AtomicU64 = AtomicU64::new(0);

/// Those that this thread is about to wait for in `sigsuspend`. It accepts them already, since it has looked for the last time.
static AWAITED: AtomicU64 = AtomicU64::new(0);
/// Those that its latest `ppoll`, `pselect` or `epoll_pwait` has unblocked. It asks for them only while that lasts.
static POLLED_FOR: AtomicU64 = AtomicU64::new(0);
/// What it has blocked, apart from the masks of its waits.
static USUAL_MASK: AtomicU64 = AtomicU64::new(0);
/// Those that are to be [echoed](echo).
static ECHOES: AtomicU64 = AtomicU64::new(0);
/// Those that the runtime has [taken](take_here) from this process since it [last asked](newly_taken).
static TAKEN: AtomicU64 = AtomicU64::new(0);
static MAY_READ: Flag = Flag::new();

/// Says which those are, until the thread next changes its mask or returns from a handler.
pub fn await_only(signals: Signals) {
    AWAITED.store(signals.0, SeqCst);
    POLLED_FOR.store(0, SeqCst);
}

/// The runtime's own uses of libc's `sigprocmask` come here too.
pub fn note_mask(blocked: Signals) {
    if !is_runtimes(blocked) {
        USUAL_MASK.store(blocked.0 & signals::beneath_tick().0, Relaxed);
    }
}

/// Whether the runtime has set this mask, as in a checkpoint's pause. No program can block that signal.
fn is_runtimes(mask: Signals) -> bool {
    mask.has(JOB_ENDED)
}

pub fn usual_mask() -> Signals {
    Signals(USUAL_MASK.load(Relaxed))
}

/// To be called before a wait for descriptors that unblocks these. It looks only for those that have been offered, since an
/// event loop could not afford an RPC for each turn. A later offer finds it in the wait.
pub fn poll_for(signals: Signals) {
    POLLED_FOR.store(signals.0, SeqCst);
    take_pending(signals);
}

/// Says that such a wait has begun or ended, if the thread spends part of it with its usual mask.
pub fn note_long_poll(has_begun: bool) {
    AWAITED.store(if has_begun { POLLED_FOR.load(SeqCst) } else { 0 }, SeqCst);
}

/// Makes a call that names the program by `getpid` on this process. Here that number may well be a stranger's.
pub fn make_on_own_process(call: SystemCall) -> Emulated {
    if call.arguments[0] as pid_t != mains_process() || mains_process() == own_process() {
        return None;
    }
    // SAFETY: it only names another process.
    Some(unsafe { call.with(0, own_process() as usize) }.make_staged())
}

/// `pthread_kill`. A thread that has ended takes no signal, and that is no error.
pub fn send_to(thread: WorkerId, sent: Sent) {
    if thread != me() {
        single_thread::end_for_handlers();
        synchronisation::publish_in_passing();
    }
    deliver(thread, sent);
}

/// Runs libc's `system`, during which the whole program ignores SIGINT.
pub fn ignoring_interrupts<R>(system: impl FnOnce() -> R) -> R {
    thread_local! {
        /// A deputy's ends with its caller, too.
        static IGNORING: RefCell<Vec<IgnoringInterrupts>> = const { RefCell::new(Vec::new()) };
    }
    /// How long `main` is given to take one that has reached the caller's process too.
    const PATIENCE: Duration = Duration::from_secs(3);
    let own = in_program().then(IgnoringInterrupts::begin);
    let Some(own) = own.as_ref().filter(|_| me() != MAIN) else { return system() };
    let begin = |()| IGNORING.with_borrow_mut(|it| it.push(IgnoringInterrupts::begin()));
    let end = |has_had_one: bool| {
        let (mains, deadline) = (IGNORING.with_borrow_mut(Vec::pop), Deadline::after(PATIENCE));
        while has_had_one && mains.iter().any(|it| !it.has_had_one()) && !deadline.has_passed() {
            Deadline::after(Duration::from_millis(1)).sleep();
        }
    };
    runtime::on_private_stack(move || remote::try_ask(MAIN, begin, ()));
    let (result, has_had_one) = (system(), own.has_had_one());
    runtime::on_private_stack(move || remote::try_ask(MAIN, end, has_had_one));
    result
}

fn deliver(thread: WorkerId, sent: Sent) {
    remote::try_ask(thread, deliver_here, (sent, Disposition::of(sent.signal)));
}

pub(super) fn deliver_here((sent, disposition): (Sent, Disposition)) {
    disposition.adopt();
    runtime::handlers::expect_news();
    if !is_read_here(sent.signal) {
        return sent.deliver(Some(programs_thread()));
    }
    // The kernel would merge the signal with a pending duplicate, and both would be dropped.
    runtime::user_signals::drop_duplicate(sent.signal);
    // A deputy may be the one to read the `signalfd`, and sees only what is pending for the whole process.
    sent.deliver(None);
}

/// To be told when a thread other than `main` makes a `signalfd`.
pub(super) fn note_reader() {
    MAY_READ.set(true);
}

/// Whether this process has one open for the signal.
pub(super) fn is_read_here(signal: c_int) -> bool {
    let is_for_it = |entry: std::fs::DirEntry| {
        // A descriptor may have been closed meanwhile.
        let about = std::fs::read_to_string(entry.path()).unwrap_or_default();
        mask_in(&about, "sigmask:").is_some_and(|mask| mask.has(signal))
    };
    MAY_READ.get() && std::fs::read_dir("/proc/self/fdinfo").into_iter().flatten().flatten().any(is_for_it)
}

fn mask_in(text: &str, label: &str) -> Option<Signals> {
    text.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(label)?.trim(), 16).ok()).map(Signals)
}

/// In `main`'s process: makes a signal pending for the program. True if it still is, and `main` will not take it.
fn make_pending((sent, disposition): (Sent, Disposition)) -> bool {
    disposition.adopt();
    runtime::handlers::expect_news();
    sent.deliver(None);
    Signals::pending().has(sent.signal) && !accepts(sent.signal)
}

/// Whether the program's thread in this process would take a signal now. If it has ended, it would not.
pub fn accepts(signal: c_int) -> bool {
    look_again_for(Signals(0).with(signal));
    awaits(signal) || is_unblocked(signal)
}

fn is_unblocked(signal: c_int) -> bool {
    kernels_mask().is_some_and(|blocked| !blocked.has(signal))
}

fn kernels_mask() -> Option<Signals> {
    let status =
        std::fs::read_to_string(format!("/proc/self/task/{}/status", programs_thread())).unwrap_or_default();
    mask_in(&status, "SigBlk:")
}

/// What that thread has blocked itself, without what the runtime has for a while. It is all of them if the thread has ended.
pub(super) fn programs_mask() -> Signals {
    let earlier = signals::beneath_tick().0;
    let Some(blocked) = kernels_mask() else { return Signals(!0) };
    let usual = if is_runtimes(blocked) { usual_mask().0 } else { !0 };
    Signals(blocked.0 & usual & earlier & signals::beneath_tick().0)
}

/// Whether it has asked for the signal: by `sigsuspend`, by the mask of a wait for descriptors, or by a `signalfd`.
pub(super) fn awaits(signal: c_int) -> bool {
    Signals(AWAITED.load(SeqCst)).has(signal)
        || Signals(POLLED_FOR.load(SeqCst)).has(signal) && is_unblocked(signal)
        || is_read_here(signal)
}

/// Takes one of these from those that are pending for the whole program. One that `main` has not blocked is left to that.
fn take_one(wanted: Signals) -> Option<Sent> {
    let take = |wanted: Signals| match wanted.0 & Signals::pending().0 {
        0 => None,
        pending => take_here(Signals(pending & programs_mask().0)),
    };
    remote::try_ask(MAIN, take, wanted)?
}

pub(super) fn take_here(wanted: Signals) -> Option<Sent> {
    // SAFETY: all three are whole, and zeroes are valid information and no time.
    unsafe {
        let mut info: libc::siginfo_t = std::mem::zeroed();
        let signal = libc::sigtimedwait(&wanted.into(), &mut info, &std::mem::zeroed());
        if signal > 0 {
            TAKEN.fetch_or(Signals(0).with(signal).0, Relaxed);
            if !runtime::user_signals::admit(&mut info) {
                return take_here(wanted);
            }
        }
        let origin = Some((&raw const info).cast::<[usize; 6]>().read());
        match restart::termination::divert_early(&info) {
            _ if signal <= 0 => None,
            None => Some(Sent { origin, ..Sent::plain(signal) }),
            Some(false) => Some(Sent::plain(signal)),
            Some(true) => take_here(wanted),
        }
    }
}

/// Those that have been taken here since the last call. If one of them is pending now, that is a later one.
pub(super) fn newly_taken() -> Signals {
    Signals(TAKEN.swap(0, Relaxed))
}

/// Does a `kill` or `sigqueue` that is meant for the program itself. Any thread's process stands for the whole.
pub fn send_to_program(call: SystemCall) -> Emulated {
    let (process, signal) = (call.arguments[0] as pid_t, call.arguments[1] as c_int);
    if is_alone() || process != own_process() && process != mains_process() {
        return None;
    } else if !SIGNALS.contains(&signal) {
        return Some(if signal == 0 { Ok(0) } else { Err(Errno::INVAL) });
    }
    let info = call.words::<6>(2).map(|words| words.map(|it| it as usize));
    let origin = info.filter(|&[_, code, ..]| code as c_int == libc::SI_ASYNCIO);
    let sent = Sent { signal, value: info.map(|[_, _, _, value, ..]| value), origin };
    let (only, is_blocked) = (Signals(0).with(signal), Signals::blocked().has(signal));
    // Linux prefers `main`, and programs wake it so. But a deputy could take the signal of a trap there, since nobody blocks that. And
    // a handler there would wait for what the sender's section holds back.
    let is_for_main = !is_blocked
        && Signals::ALL_BUT_TRAPS.has(signal)
        && wanted_of(only).has(signal)
        && remote::try_ask(MAIN, accepts, signal) == Some(true);
    if !(is_blocked || is_for_main && commons::may_publish()) {
        ECHOES.fetch_or(if is_for_main { only.0 } else { 0 }, Relaxed);
        sent.deliver(Some(own_thread()));
        return Some(Ok(0));
    }
    single_thread::end_for_handlers();
    synchronisation::publish_in_passing();
    look_again_for(only);
    if remote::try_ask(MAIN, make_pending, (sent, Disposition::of(signal))) == Some(true) {
        if !is_blocked {
            // `main` has blocked it meanwhile.
            take_one(only).inspect(|sent| sent.deliver(Some(own_thread())));
        } else if !runtime::in_handler() {
            offer_round(signal);
        }
    }
    Some(Ok(0))
}

/// To be called after each synchronisation. Once its section is over, wakes `main` for the signals that this thread has handled in its place.
pub fn echo() {
    if ECHOES.load(Relaxed) == 0 || !commons::may_publish() {
        return;
    }
    let owed = Signals(ECHOES.swap(0, Relaxed));
    let wake = |signal| {
        runtime::handlers::expect_news();
        if is_unblocked(signal) {
            Sent { value: Some(runtime::ECHO), ..Sent::plain(signal) }.deliver(Some(programs_thread()));
        }
    };
    synchronisation::publish_in_passing();
    SIGNALS.filter(|&it| owed.has(it)).for_each(|signal| _ = remote::try_ask(MAIN, wake, signal));
}

/// The threads that are alive, as far as this node has heard, `main` first.
pub fn living_threads() -> impl Iterator<Item = WorkerId> {
    let exists = |&thread: &WorkerId| runtime::call(Call::Ask(Question::Locate(thread))).is_ok();
    let is_alive = |&thread: &WorkerId| runtime::call(Call::Alive(thread)) == Ok(Answer::Alive(true));
    std::iter::once(MAIN).chain((1..).map(WorkerId).filter(is_alive).take_while(exists))
}

/// Looks for a thread that has not blocked a signal which is pending for the program.
fn offer_round(signal: c_int) {
    let mut others = living_threads().filter(|&thread| thread != MAIN && thread != me());
    if let Some(taker) = others.find(|&thread| remote::try_ask(thread, accepts, signal) == Some(true))
        && let Some(sent) = take_one(Signals(0).with(signal))
    {
        deliver(taker, sent);
    }
}

/// Has the thread look for these when it next unblocks them.
pub fn look_again_for(signals: Signals) {
    MAY_BE_PENDING.fetch_or(signals.0, SeqCst);
}

/// Those of `signals` that this thread would have to take from `main`'s process, and has handlers for.
pub fn wanted_of(signals: Signals) -> Signals {
    if signals.0 == 0 || !in_program() || me() == MAIN {
        return Signals(0);
    }
    // For one that is pending here, the thread looks when its handler returns.
    let signals = Signals(signals.0 & !Signals::pending().0);
    let is_handled =
        |&signal: &c_int| signals.has(signal) && runtime::action_of(signal).sa_sigaction > libc::SIG_IGN;
    SIGNALS.filter(is_handled).fold(Signals(0), Signals::with)
}

/// Makes the program's pending signals this thread's, if they are `wanted`. Gives those, which are blocked until the trap returns.
pub fn take_pending(wanted: Signals) -> Signals {
    let mut taken = Signals(0);
    while MAY_BE_PENDING.fetch_and(!wanted.0, SeqCst) & wanted.0 != 0 {
        while let Some(sent) = take_one(wanted) {
            taken = taken.with(sent.signal);
            taken.change_mask(libc::SIG_BLOCK);
            sent.deliver(Some(own_thread()));
        }
    }
    taken
}

/// A thread's `sigpending`, which includes those that are pending for the whole program.
pub fn report_pending(call: SystemCall) -> Emulated {
    if me() == MAIN || call.arguments[1] != size_of::<u64>() {
        return None;
    }
    let place = call.places(0).next()?;
    // A deputy has every signal blocked, and none is sent to it alone but the one that interrupts it.
    let programs = remote::try_ask(MAIN, |()| Signals::pending(), ())?;
    let pending = Signals::pending().0 | programs.0 & Signals::blocked().0;
    place.copy_from_slice(&pending.to_ne_bytes());
    Some(Ok(0))
}

/// Does a thread's `sigwait`. One that has taken a [duplicate](runtime::user_signals) is made again.
pub fn wait_in_main(call: SystemCall) -> Emulated {
    let [wanted] = call.words(0)?;
    if !user_signal::PASSED.iter().any(|&it| Signals(wanted).has(it)) {
        return wait_by_rpc(call);
    }
    loop {
        let mut info = [0_usize; size_of::<libc::siginfo_t>() / size_of::<usize>()];
        // SAFETY: it is large enough, and outlives the call.
        let own = unsafe { call.with(1, info.as_mut_ptr().expose_provenance()) };
        let (result, is_mains) = wait_by_rpc(own).map_or_else(|| (own.make_staged(), false), |it| (it, true));
        synchronisation::refresh();
        if result.is_err() {
            return Some(result);
        }
        let verdict = if is_mains { remote::try_ask(MAIN, admitted, info) } else { Some(admitted(info)) };
        if let Some(info) = verdict.unwrap_or(Some(info)) {
            let bytes = info.map(usize::to_ne_bytes);
            call.places(1).for_each(|place| place.copy_from_slice(bytes.as_flattened()));
            return Some(result);
        }
    }
}

/// A `siginfo_t` that was pending in this process, as the program is to get it, if it is.
fn admitted(mut info: [usize; 16]) -> Option<[usize; 16]> {
    // SAFETY: it has that size and alignment.
    runtime::user_signals::admit(unsafe { &mut *info.as_mut_ptr().cast() }).then_some(info)
}

/// Waits in `main`'s process, until a signal comes for this thread alone.
fn wait_by_rpc(call: SystemCall) -> Emulated {
    let [wanted] = call.words(0)?;
    let has_own = || Signals::pending().0 & wanted != 0;
    if me() == MAIN || has_own() {
        return None;
    }
    // No checkpoint can be taken during an RPC, so a request for a pause ends this one, and it is made again.
    let wait = |call| {
        let requests = restart::REQUESTS.load(Relaxed);
        let is_asked_to_pause = || restart::REQUESTS.load(Relaxed) != requests;
        let interrupts = || has_own() || signals::is_signalled() || is_asked_to_pause();
        let result = Forwarded::pack(call, Vec::new()).send(MAIN, interrupts);
        if is_asked_to_pause() {
            raise(PAUSE_SIGNAL);
        }
        result
    };
    let result = restart::files::outlast_pauses(call, wait);
    synchronisation::refresh();
    result.filter(|&result| result != Err(Errno::INTR) || !has_own())
}
