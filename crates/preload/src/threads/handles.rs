//! `pthread_t`. The program's handles name workers; libc's functions are shown the real thread of this one.
//!
//! A new thread may look for its own handle where `pthread_create` put it, so that must be stored before the
//! thread has a number. A handle therefore says which child of which worker the thread is.

use crate::base::context::{MAIN, in_program, me, program_or_libc};
use crate::base::signals::Sent;
use crate::trap::delivery;
use libc::{c_char, c_int, c_void, clockid_t, pthread_attr_t, pthread_t};
use lockclock::{next, runtime};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Question};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// `main`'s handle, and the first of all. No real one can look like them, since they are no addresses.
pub const MAINS: pthread_t = 1 << 63;
const INDEX_BITS: u32 = 32;
/// How often the registry is asked again for a thread that it does not have yet.
const REGISTRY_POLL: Duration = Duration::from_millis(1);

static OWN: AtomicU64 = AtomicU64::new(MAINS);
/// How many threads this one has created.
static CHILDREN: AtomicU64 = AtomicU64::new(0);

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
    // Word of a thread can come through a pipe or a file, before its creator's node has had it registered.
    loop {
        let may_come = parent != me() && runtime::call(Call::Alive(parent)) == Ok(Answer::Alive(true));
        match runtime::call(Call::Ask(Question::Child(parent, index))) {
            Ok(Answer::Spawned(worker)) => return Some(worker),
            _ if may_come => runtime::Deadline::after(REGISTRY_POLL).sleep(),
            _ => return None,
        }
    }
}

fn real_self() -> pthread_t {
    // SAFETY: it takes no argument.
    unsafe { next!(fn pthread_self() -> pthread_t)() }
}

#[unsafe(no_mangle)]
extern "C" fn pthread_self() -> pthread_t {
    if in_program() { own() } else { real_self() }
}

/// Stands in for functions that act on a thread. For a thread in another worker, each does what follows it.
macro_rules! on_thread {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) else $elsewhere:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(thread: pthread_t, $($parameter: $type),*) -> c_int {
            let real = next!(fn $name(pthread_t, $($type),*) -> c_int);
            let here = || {
                let thread = if thread >= MAINS { real_self() } else { thread };
                // SAFETY: our caller has promised what libc's function asks.
                unsafe { real(thread, $($parameter),*) }
            };
            let elsewhere: fn(&dyn Fn() -> c_int) -> c_int = $elsewhere;
            if in_program() && thread != own() { elsewhere(&here) } else { here() }
        }
    )*};
}

/// Names and scheduling change no result, and the other's machine has other processors.
fn ignore(_: &dyn Fn() -> c_int) -> c_int {
    0
}

fn answer_for_self(here: &dyn Fn() -> c_int) -> c_int {
    here()
}

on_thread! {
    fn pthread_setname_np(name: *const c_char) else ignore;
    fn pthread_setaffinity_np(size: usize, processors: *const c_void) else ignore;
    fn pthread_setschedparam(policy: c_int, parameters: *const c_void) else ignore;
    fn pthread_setschedprio(priority: c_int) else ignore;
    fn pthread_getname_np(name: *mut c_char, size: usize) else answer_for_self;
    fn pthread_getaffinity_np(size: usize, processors: *mut c_void) else answer_for_self;
    fn pthread_getschedparam(policy: *mut c_int, parameters: *mut c_void) else answer_for_self;
    fn pthread_getcpuclockid(clock: *mut clockid_t) else |_| libc::ENOENT;
}

/// libc knows of no guard below a stack that it was given, but there is one, and Rust's threads insist on it.
/// For a thread in another worker, this answers for the caller.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_getattr_np(thread: pthread_t, attributes: *mut pthread_attr_t) -> c_int {
    let real = next!(fn pthread_getattr_np(pthread_t, *mut pthread_attr_t) -> c_int);
    // SAFETY: our caller has promised what libc's function asks.
    unsafe {
        match real(if thread >= MAINS { real_self() } else { thread }, attributes) {
            0 if thread >= MAINS => libc::pthread_attr_setguardsize(attributes, PAGE_SIZE),
            status => status,
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_kill(thread: pthread_t, signal: c_int) -> c_int {
    program_or_libc!(pthread_kill(thread: pthread_t, signal: c_int) -> c_int);
    send(thread, Sent { signal, value: None })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_sigqueue(thread: pthread_t, signal: c_int, value: usize) -> c_int {
    program_or_libc!(pthread_sigqueue(thread: pthread_t, signal: c_int, value: usize) -> c_int);
    send(thread, Sent { signal, value: Some(value) })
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
