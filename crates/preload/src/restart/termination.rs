//! SIGTERM in a job with `--data`, where it asks for a last checkpoint.
//!
//! A scheduler sends it to every process. A program that has seen it, in a handler, in `sigwait` or as the failure of a child, has left
//! the course that a resumed job must follow. So a worker passes the signal to its warden and not to the program, and
//! tells it of each child's failure that the signal may have caused. The warden then refuses the checkpoint.

use super::{CONTROL, DOOR, REQUESTS, ask_control, close_untrapped};
use crate::base::context::Flag;
use crate::base::signal_set::Signals;
use crate::base::system_call::{SystemCall, borrow};
use crate::base::{actions, signals};
use libc::{SIGTERM, c_int, siginfo_t, ucontext_t};
use lockclock::runtime;
use lockclock_sys::warden::{self, FromWorker, PAUSE_SIGNAL, Suspicion, ToWorker};
use rustc_hash::FxBuildHasher;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions};
use rustix::{net, process};
use std::hash::BuildHasher;
use std::io::Write;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize};
use std::time::Duration;

static ADJOURNS: Flag = Flag::new();
/// When the signal first came, in nanoseconds since boot. Or 0.
static CAME_AT: AtomicU64 = AtomicU64::new(0);
/// A child that was there when the signal came may have ended by it in any way.
static HAS_SIGNALLED_CHILD: Flag = Flag::new();
/// When the program was last given a signal whose sender may have been an outsider, likewise.
static DOUBTED_AT: AtomicU64 = AtomicU64::new(0);
/// The last children to have been reaped, each with the last id that a child of its own may have had, and the second since
/// boot. A signal of theirs, or of their own children, may be handled when `/proc` no longer knows the sender.
static REAPED: [[AtomicI32; 3]; 16] = [const { [const { AtomicI32::new(0) }; 3] }; _];
static REAPED_COUNT: AtomicUsize = AtomicUsize::new(0);

/// The [`reapings`] of this process's descendants as of its last look, and the last id that had been dealt when they were first so.
static CALM: AtomicU64 = AtomicU64::new(0);
static NEXT_LOOK: AtomicU64 = AtomicU64::new(0);

const NANOSECONDS_BETWEEN_LOOKS: u64 = 100_000_000;
/// For so many seconds the reaped children are remembered. Later their ids may be dealt again.
const REAPED_SECONDS: c_int = 5;
/// So many generations of descendants are searched for one that may have reaped a sender.
const GENERATIONS: usize = 4;

/// Fields of `/proc/PID/stat`, as proc(5) numbers them.
const PARENT_FIELD: usize = 4;
const CHILDRENS_FAULTS_FIELD: usize = 11;
const THREADS_FIELD: usize = 20;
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
            actions::hold_off(PAUSE_SIGNAL, SIGTERM);
        }
    }
}

/// To be called in a copy, whose job has had no such signal.
pub fn forget() {
    CAME_AT.store(0, Relaxed);
    [&DOUBTED_AT, &CALM, &NEXT_LOOK].into_iter().for_each(|it| it.store(0, Relaxed));
    REAPED.as_flattened().iter().for_each(|id| id.store(0, SeqCst));
    HAS_SIGNALLED_CHILD.set(false);
}

fn now() -> u64 {
    warden::since_boot().as_nanos() as u64
}

fn second() -> c_int {
    warden::since_boot().as_secs() as c_int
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
    let is_from_outside = info.si_code == libc::SI_USER && !is_descendant(info);
    if is_from_outside {
        pass_on();
    }
    is_from_outside
}

/// Whether the sender descends from this worker's node.
///
/// One that is gone has been reaped. Unless the warden knows, it is taken to descend only if it was a child, or if a descendant
/// has reaped some process since it began. That may be wrong, so the warden is told, and refuses a checkpoint if the job has had the signal too.
fn is_descendant(info: &siginfo_t) -> bool {
    let (node, sender) = (process::getppid().map(|it| it.as_raw_pid()), sender(info));
    let ancestors = std::iter::successors(Some(sender), |&pid| parent_of(pid));
    let Some(last) = ancestors.map(|it| Some(it).filter(|&it| Some(it) != node)).try_fold(0, |_, it| it)
    else {
        return true;
    };
    // The ancestors of a living process end with 0, which is also the id of a sender in another namespace.
    // SAFETY: this signal always has a sender.
    if last == 0 || unsafe { info.si_uid() } != process::getuid().as_raw() {
        return false;
    }
    // Ids are dealt in rising order, and then begin again.
    let is_within = |reaped: &[AtomicI32; 3]| {
        let [child, latest, when] = reaped.each_ref().map(|it| it.load(SeqCst));
        child != 0
            && second() - when <= REAPED_SECONDS
            && last.wrapping_sub(child) as u32 <= latest.wrapping_sub(child) as u32
    };
    let may_be = ask_descent(last).unwrap_or_else(|| {
        reapings().is_some_and(|now| !has_been_calm_since(last, now)) || REAPED.iter().any(is_within)
    });
    if may_be {
        DOUBTED_AT.store(now(), Relaxed);
    }
    may_be
}

/// Asks the warden whether a process has descended from the program.
///
/// A handler may have interrupted any other talk with the warden, so this has a connection of its own. It allocates nothing.
fn ask_descent(pid: c_int) -> Option<bool> {
    let address = net::SocketAddrUnix::new_abstract_name(DOOR.try_lock().ok()?.as_bytes()).ok()?;
    let socket =
        net::socket_with(net::AddressFamily::UNIX, net::SocketType::STREAM, net::SocketFlags::CLOEXEC, None)
            .ok()?;
    let ask = || {
        let mut bytes = [0; 16];
        let (length, body) = bytes.split_first_chunk_mut::<4>()?;
        let count = postcard::to_slice(&FromWorker::AskDescent(pid as u32), body).ok()?.len();
        *length = (count as u32).to_le_bytes();
        rustix::io::retry_on_intr(|| net::connect(&socket, &address)).ok()?;
        warden::send(&socket, &bytes[..4 + count]).ok()?;
        // So short an answer comes whole.
        let count = rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut bytes)).ok()?;
        match postcard::from_bytes(bytes.get(4..count)?).ok()? {
            ToWorker::Descends(answer) => answer,
            _ => None,
        }
    };
    let answer = ask();
    close_untrapped(socket);
    answer
}

/// To be called at each of the program's system calls. Looks now and then at what its descendants have reaped.
pub fn keep_watch() {
    if !ADJOURNS.get() || now() < NEXT_LOOK.load(Relaxed) {
        return;
    }
    runtime::privately(|| {
        if let Some(reapings) = has_children().then(reapings).flatten()
            && let Some(latest) = latest_id()
        {
            let (known, since) = calm();
            if known != reapings || latest < since {
                CALM.store(u64::from(reapings) << 32 | latest as u64, SeqCst);
            }
        }
        NEXT_LOOK.store(now() + NANOSECONDS_BETWEEN_LOOKS, Relaxed);
    });
}

fn calm() -> (u32, c_int) {
    let calm = CALM.load(SeqCst);
    ((calm >> 32) as u32, calm as c_int)
}

/// Whether it is known that no descendant has reaped anything since this process began. Ids are dealt in rising order.
fn has_been_calm_since(pid: c_int, reapings: u32) -> bool {
    matches!(calm(), (known, since @ 1..) if known == reapings && since < pid)
}

/// A digest that changes whenever a descendant reaps a child. `None` if none has.
fn reapings() -> Option<u32> {
    let (own, mut digest) = (process::getpid().as_raw_pid(), None);
    let threads = [own, signals::programs_thread(), signals::own_thread()];
    for (index, &thread) in threads.iter().enumerate() {
        if !threads[..index].contains(&thread) {
            add_reapings_below(own, thread, GENERATIONS, &mut digest);
        }
    }
    digest
}

/// Each descendant of this thread is asked after its children, since it inherits their counts.
fn add_reapings_below(pid: c_int, thread: c_int, generations: usize, digest: &mut Option<u32>) {
    let (mut path, mut text) = ([0; 48], [0; 256]);
    let length = write!(&mut path[..], "/proc/{pid}/task/{thread}/children")
        .ok()
        .and_then(|()| read_small(std::ffi::CStr::from_bytes_until_nul(&path).ok()?, &mut text));
    // A blank follows each whole id.
    let words = text[..length.unwrap_or(0)].split_inclusive(|&byte| byte == b' ');
    for child in words.filter_map(|word| str::from_utf8(word.strip_suffix(b" ")?).ok()?.parse().ok()) {
        if generations > 1 {
            add_reapings_below(child, child, generations - 1, digest);
        }
        if let Some([faults]) = status_of(child, [CHILDRENS_FAULTS_FIELD]).filter(|it| it[0] > 0) {
            *digest = Some(FxBuildHasher.hash_one((*digest, child, faults)) as u32);
        }
    }
}

/// The page faults of a child are added to its parent's count before `/proc` forgets it.
fn has_reaped(pid: c_int) -> bool {
    status_of(pid, [CHILDRENS_FAULTS_FIELD]).is_some_and(|[faults]| faults > 0)
}

/// The id that the kernel has last dealt.
fn latest_id() -> Option<c_int> {
    let mut text = [0; 128];
    let length = read_small(c"/proc/loadavg", &mut text)?;
    str::from_utf8(&text[..length]).ok()?.split_whitespace().last()?.parse().ok()
}

fn read_small(path: &std::ffi::CStr, text: &mut [u8]) -> Option<usize> {
    let file = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let length = rustix::io::read(&file, text);
    close_untrapped(file);
    length.ok()
}

/// For a signal that is to go to another process, which could not tell who its sender is. `None` unless that matters, and
/// otherwise whether it has been taken from the program.
pub fn divert_early(info: &siginfo_t) -> Option<bool> {
    (ADJOURNS.get() && info.si_signo == SIGTERM && info.si_code == libc::SI_USER).then(|| divert(info))
}

fn parent_of(pid: c_int) -> Option<c_int> {
    // One that is just being reaped shows no threads, and 0 as its parent.
    status_of(pid, [PARENT_FIELD, THREADS_FIELD]).filter(|it| it[1] > 0).map(|[parent, _]| parent as c_int)
}

/// Some fields of a process's `stat`. It allocates nothing.
fn status_of<const N: usize>(pid: c_int, fields: [usize; N]) -> Option<[u64; N]> {
    /// The first that follows the name.
    const STATE_FIELD: usize = 3;
    let (mut path, mut text) = ([0; 32], [0; 768]);
    write!(&mut path[..], "/proc/{pid}/stat").ok()?;
    let length = read_small(std::ffi::CStr::from_bytes_until_nul(&path).ok()?, &mut text)?;
    let after_name = text[..length].rsplit(|&byte| byte == b')').next()?;
    let (words, mut values) = (str::from_utf8(after_name).ok()?.split_whitespace(), [0; N]);
    for (value, field) in values.iter_mut().zip(fields) {
        *value = words.clone().nth(field - STATE_FIELD)?.parse().ok()?;
    }
    Some(values)
}

pub(super) fn has_children() -> bool {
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

/// What the warden has yet to hear of a signal that is the program's, though it may have been an outsider's.
pub(super) fn take_doubt() -> Option<FromWorker> {
    let doubted = DOUBTED_AT.swap(0, Relaxed);
    (doubted > 0).then(|| FromWorker::Doubted(Duration::from_nanos(doubted)))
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
    if let Some(doubt) = take_doubt() {
        ask_control(&doubt);
    }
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
/// it could have turned the signal into an ordinary status: by a handler, or else by `sigwait` or by a child of its own.
pub(super) fn note_ending(child: c_int) -> Option<Suspicion> {
    let [id, latest, when] = &REAPED[REAPED_COUNT.fetch_add(1, SeqCst) % REAPED.len()];
    id.store(0, SeqCst);
    latest.store(latest_id().filter(|&it| it > 0 && has_reaped(child)).unwrap_or(child), SeqCst);
    when.store(second(), SeqCst);
    id.store(child, SeqCst);
    let has_signal = |mask: u64| mask >> (SIGTERM - 1) & 1 == 1;
    match status_of(child, [BLOCKED_FIELD, CAUGHT_FIELD, CHILDRENS_FAULTS_FIELD]) {
        Some([_, caught, _]) if has_signal(caught) => Some(Suspicion::Strong),
        Some([blocked, _, 0]) if !has_signal(blocked) => None,
        _ => Some(Suspicion::Slight),
    }
}

/// Takes a child's status, as `wait4` or `waitid` gives it, and what [`note_ending`] has told. Gives what the warden must hear.
pub(super) fn note_end(status: c_int, exposure: Option<Suspicion>, is_last: bool) -> Option<Suspicion> {
    let is_of_signal = HAS_SIGNALLED_CHILD.get() || Suspicion::of_status(status) == Suspicion::Strong;
    if is_last {
        HAS_SIGNALLED_CHILD.set(false);
    }
    match exposure {
        _ if !ADJOURNS.get() => None,
        // Its handler may have ended it early, as if it had done its work.
        Some(Suspicion::Strong) if status == 0 => Some(Suspicion::Brief),
        _ if status == 0 => None,
        _ if is_of_signal => Some(Suspicion::Strong),
        _ => exposure,
    }
}
