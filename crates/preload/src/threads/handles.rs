//! `pthread_t`. The program's handles name workers; libc's functions are shown the real thread of this one.
//!
//! A new thread may look for its own handle where `pthread_create` put it, so that must be stored before the
//! thread has a number. A handle therefore says which child of which worker the thread is.

use crate::base::commons::{Place, Record};
use crate::base::context::{MAIN, in_program, me};
use crate::base::interposers::interposers;
use crate::base::signals::{self, Sent};
use crate::base::system_call::SystemCall;
use crate::remote;
use crate::trap::delivery;
use libc::{c_char, c_int, clockid_t, pthread_attr_t, pthread_t};
use lockclock::{next, runtime};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Question};
use std::ffi::CStr;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// `main`'s handle, and the first of all. No real one can look like them, since they are no addresses.
pub const MAINS: pthread_t = 1 << 63;
const INDEX_BITS: u32 = 32;

static OWN: AtomicU64 = AtomicU64::new(MAINS);
/// How many threads this one has created.
static CHILDREN: AtomicU64 = AtomicU64::new(0);

/// A name and its end, as the kernel has room for.
type Name = [u8; 16];

/// Later threads have names only in their own processes.
const MAX_NAMED: usize = 1 << 24;

/// What `pthread_setname_np` has given each thread. To tell a thread that has just been created would wait for its process to start.
// SAFETY: zeroes mean that none has been named.
static NAMES: Record<[(bool, Name); MAX_NAMED]> = unsafe { Record::at(Place::ThreadNames) };
static STACK: OnceLock<Range<usize>> = OnceLock::new();

fn with_name<R>(thread: pthread_t, work: impl FnOnce(&mut Option<Name>) -> R) -> Option<R> {
    let index = worker(thread)?.0 as usize;
    NAMES.with(|names| {
        let (is_given, name) = names.get_mut(index)?;
        let mut kept = is_given.then_some(*name);
        let result = work(&mut kept);
        kept.inspect(|&kept| (*is_given, *name) = (true, kept));
        Some(result)
    })
}

/// To be told before the program's thread starts.
pub fn note_stack(stack: Range<usize>) {
    STACK.get_or_init(|| stack);
}

fn own_stack((): ()) -> Range<usize> {
    STACK.get().expect("deputies start after it").clone()
}

pub fn set_own(handle: pthread_t) {
    OWN.store(handle, Relaxed);
}

fn own() -> pthread_t {
    OWN.load(Relaxed)
}

fn of_child(index: u64) -> pthread_t {
    MAINS + 1 + (pthread_t::from(me().0) << INDEX_BITS) + index
}

/// The handle of the next thread that this one creates.
pub fn next() -> pthread_t {
    of_child(CHILDREN.load(Relaxed))
}

/// Notes that it has been created.
pub fn add_child() {
    CHILDREN.fetch_add(1, Relaxed);
}

/// Whether a handle names a thread. For this one's own children, that is known before their numbers are.
pub fn exists(thread: pthread_t) -> bool {
    (of_child(0)..next()).contains(&thread) || worker(thread).is_some()
}

/// The worker that a handle names.
pub fn worker(thread: pthread_t) -> Option<WorkerId> {
    if thread == own() {
        return Some(me());
    } else if thread == MAINS {
        return Some(MAIN);
    }
    let number = thread.checked_sub(MAINS + 1)?;
    let (parent, index) = (WorkerId((number >> INDEX_BITS) as u32), number as u32);
    match runtime::call(Call::Ask(Question::Child(parent, index))) {
        Ok(Answer::Spawned(worker)) => Some(worker),
        _ => None,
    }
}

/// What libc is to be shown for a handle. For a thread in another worker, it then answers for the caller.
fn shown(thread: pthread_t) -> pthread_t {
    // SAFETY: it takes no argument.
    if thread >= MAINS { unsafe { next!(fn pthread_self() -> pthread_t)() } } else { thread }
}

fn is_elsewhere(thread: pthread_t) -> bool {
    in_program() && thread != own()
}

/// Changes the kernel's name or the scheduling of a thread, if it is here. They change no result.
fn if_here(thread: pthread_t, change: impl FnOnce(pthread_t) -> c_int) -> c_int {
    if is_elsewhere(thread) { 0 } else { change(shown(thread)) }
}

/// For a deputy: has this system call set or get the cores of the program's thread. Gives the set, unless that fails.
fn about_cores((number, mut set): (libc::c_long, Vec<u8>)) -> Option<Vec<u8>> {
    let thread = Some(signals::programs_thread()).filter(|&it| signals::is_own_thread(it))?;
    // SAFETY: the set has that length.
    let call = unsafe {
        SystemCall::new(number, [thread as usize, set.len(), set.as_mut_ptr().expose_provenance()])
    };
    call.make_raw().ok().map(|_| set)
}

interposers! {
    fn [pthread_self]() -> pthread_t where in_program() => own();
    fn [pthread_setname_np](thread: pthread_t, name: *const c_char) -> c_int as real => {
        if !in_program() {
            return real(shown(thread), name);
        }
        let (name, mut padded) = (CStr::from_ptr(name), Name::default());
        let Some(room) = padded.get_mut(..name.count_bytes() + 1) else { return libc::ERANGE };
        room.copy_from_slice(name.to_bytes_with_nul());
        with_name(thread, |kept| *kept = Some(padded));
        if_here(thread, |thread| real(thread, name.as_ptr()))
    };
    fn [pthread_getname_np](thread: pthread_t, name: *mut Name, room: usize) -> c_int as real => {
        match (in_program() && room >= size_of::<Name>()).then(|| with_name(thread, |kept| *kept)).flatten().flatten() {
            Some(kept) => (name.write(kept), 0).1,
            None => real(shown(thread), name, room),
        }
    };
    fn [pthread_setschedprio](thread: pthread_t, value: usize) -> c_int as real
        => if_here(thread, |thread| real(thread, value));
    fn [pthread_setschedparam](thread: pthread_t, second: usize, third: usize) -> c_int as real
        => if_here(thread, |thread| real(thread, second, third));
    fn [pthread_getschedparam](thread: pthread_t, second: usize, third: usize) -> c_int as real => real(shown(thread), second, third);
    /// Cores that another thread's machine lacks are no error, since the program may have counted those of all machines.
    fn [pthread_setaffinity_np](thread: pthread_t, bytes: usize, set: *const u8) -> c_int as real => {
        if let Some(worker) = is_elsewhere(thread).then(|| worker(thread)).flatten() {
            remote::try_ask(worker, about_cores, (libc::SYS_sched_setaffinity, std::slice::from_raw_parts(set, bytes).to_vec()));
        }
        if_here(thread, |thread| real(thread, bytes, set))
    };
    fn [pthread_getaffinity_np](thread: pthread_t, bytes: usize, set: *mut u8) -> c_int as real => {
        let ask = || remote::try_ask(worker(thread)?, about_cores, (libc::SYS_sched_getaffinity, vec![0; bytes]))?;
        match is_elsewhere(thread).then(ask).flatten() {
            Some(theirs) => (set.copy_from(theirs.as_ptr(), bytes), 0).1,
            None => real(shown(thread), bytes, set),
        }
    };
    fn [pthread_getcpuclockid](thread: pthread_t, clock: *mut clockid_t) -> c_int as real
        => if is_elsewhere(thread) { libc::ENOENT } else { real(shown(thread), clock) };
    /// libc knows of no guard below a stack that it was given, but there is one, and Rust's threads insist on it.
    fn [pthread_getattr_np](thread: pthread_t, attributes: *mut pthread_attr_t) -> c_int as real where thread >= MAINS
        => match real(shown(thread), attributes) {
            0 if is_elsewhere(thread) => match worker(thread).and_then(|it| remote::try_ask(it, own_stack, ())) {
                Some(stack) => {
                    libc::pthread_attr_setstack(attributes, stack.start as _, stack.len());
                    libc::pthread_attr_setguardsize(attributes, PAGE_SIZE)
                }
                None => (libc::pthread_attr_destroy(attributes), libc::ESRCH).1,
            },
            0 => libc::pthread_attr_setguardsize(attributes, PAGE_SIZE),
            error => error,
        };
    fn [pthread_kill](thread: pthread_t, signal: c_int) -> c_int where in_program() => send(thread, Sent::plain(signal));
    fn [pthread_sigqueue](thread: pthread_t, signal: c_int, value: usize) -> c_int where in_program()
        => send(thread, Sent { value: Some(value), ..Sent::plain(signal) });
}

fn send(thread: pthread_t, sent: Sent) -> c_int {
    match worker(thread) {
        _ if !(0..=libc::SIGRTMAX()).contains(&sent.signal) => return libc::EINVAL,
        None => return libc::ESRCH,
        Some(_) if sent.signal == 0 => {}
        Some(worker) => delivery::send_to(worker, sent),
    }
    0
}
