//! A descriptor is open in one worker only, and its number says in which.
//!
//! No two workers ever have the same number. `main` has the low ones. Any other is leased from a shared record,
//! and each new descriptor is moved to a number that its worker has leased. So a call through another thread's
//! descriptor can never reach some file of the caller's own, and can be [forwarded](crate::trap::forward). Leases take the
//! lowest free number, since `select` and programs that index tables by descriptor need them small.
//!
//! A worker whose thread has ended stays until the last of its descriptors is closed.

use super::identity::status;
use crate::base::commons::{Place, Record};
use crate::base::context::{Flag, MAIN, Solo, me};
use crate::base::stop;
use crate::base::system_call::{SystemCall, borrow};
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustix::fs::{FileType, Stat};
use rustix::io::{Errno, fcntl_getfd};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;
use std::sync::{Condvar, Mutex};

/// The numbers below this are `main`'s.
const FIRST_LEASED: c_int = 256;
/// How many closed numbers a thread keeps when it synchronises, of those below the second. Beyond `FD_SETSIZE`, and the
/// usual `ulimit -n`, numbers are of little use.
const KEPT_CLOSED: usize = 4;
const PLENTIFUL: c_int = 640;
/// Linux's own limit on a process's descriptors.
const NUMBERS: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
#[repr(u32)]
enum Lease {
    Free = 0,
    Held(WorkerId),
}

#[repr(C)]
struct Leases {
    /// No number from here on has ever been leased.
    end: usize,
    numbers: [Lease; NUMBERS],
}

struct Leased {
    /// A few are kept though they are closed, so that opening again costs no message.
    numbers: BTreeSet<c_int>,
    has_thread_ended: bool,
}

// SAFETY: zeroes are numbers that are all free.
static LEASES: Record<Leases> = unsafe { Record::at(Place::Descriptors) };
static LEASED: Mutex<Leased> = Mutex::new(Leased { numbers: BTreeSet::new(), has_thread_ended: false });
static ALL_CLOSED: Condvar = Condvar::new();
/// Whether one of this worker's descriptors may have been closed since its thread last synchronised.
pub static MAY_HAVE_CLOSED: Flag = Flag::new();
/// Others' leases, as this worker last saw them. One is out of date only if it has been closed since.
static OWNERS: Solo<BTreeMap<c_int, WorkerId>> = Solo::new();

fn with_leased<R>(work: impl FnOnce(&mut Leased) -> R) -> R {
    runtime::privately(|| work(&mut LEASED.lock().expect("never poisoned")))
}

/// Whether the number is this worker's, or no number at all.
pub fn is_own(number: c_int) -> bool {
    match number {
        ..0 => true,
        0..FIRST_LEASED => me() == MAIN,
        _ => with_leased(|leased| leased.numbers.contains(&number)),
    }
}

pub fn is_open(number: c_int) -> bool {
    fcntl_getfd(borrow(number)).is_ok()
}

/// The worker that has this number, if that is another.
pub fn owner_of(number: c_int) -> Option<WorkerId> {
    if is_own(number) {
        return None;
    } else if number < FIRST_LEASED {
        return Some(MAIN);
    } else if let known @ Some(_) = OWNERS.with(|owners| owners.get(&number).copied()) {
        return known;
    }
    let Lease::Held(owner) = LEASES.with(|leases| leases.numbers.get(number as usize).copied())? else {
        return None;
    };
    if is_open(number) {
        stop(format_args!(
            "used descriptor {number}, which it inherited or was sent, and which cannot be told from that of {}; use \
             it in main",
            runtime::welcome().job.name_of(owner)
        ));
    }
    OWNERS.with(|owners| owners.insert(number, owner));
    Some(owner)
}

/// The same for the descriptor that a path such as `/dev/stdin` or `/proc/self/fd/7` names, or for the folder that it leads through.
pub fn owner_by_name(path: &CStr) -> Option<WorkerId> {
    let folder = || {
        let rest =
            path.to_bytes().strip_prefix(b"/dev/fd/").or(path.to_bytes().strip_prefix(b"/proc/self/fd/"))?;
        str::from_utf8(rest.split(|&byte| byte == b'/').next()?).ok()?.parse().ok()
    };
    owner_of(number_by_name(path).or_else(folder)?)
}

/// The descriptor that such a path names.
pub fn number_by_name(path: &CStr) -> Option<c_int> {
    Some(match path.to_str().ok()? {
        "/dev/stdin" => libc::STDIN_FILENO,
        "/dev/stdout" => libc::STDOUT_FILENO,
        "/dev/stderr" => libc::STDERR_FILENO,
        path => path.strip_prefix("/dev/fd/").or(path.strip_prefix("/proc/self/fd/"))?.parse().ok()?,
    })
}

/// Makes an attempt that gives `None` if a number was not its supposed owner's, and then another, with fresh leases.
pub fn with_owners<R>(mut attempt: impl FnMut() -> Option<R>) -> Option<R> {
    attempt().or_else(|| {
        OWNERS.with(BTreeMap::clear);
        attempt()
    })
}

/// Stops the job if this is another thread's descriptor, which was to be used in a way that needs it here.
pub fn refuse_others(number: c_int, usage: &str) {
    if let Some(owner) = owner_of(number) {
        stop(format_args!(
            "{usage} descriptor {number}, which belongs to {}. That works only in the thread that opened it",
            runtime::welcome().job.name_of(owner)
        ));
    }
}

/// Leases the first of these numbers that is free and that `will_do`.
fn lease(
    owner: WorkerId,
    mut numbers: impl Iterator<Item = c_int>,
    will_do: impl Fn(c_int) -> bool,
) -> Option<c_int> {
    LEASES.with(|Leases { end, numbers: leases }| {
        let is_free = |&number: &c_int| leases.get(number as usize) == Some(&Lease::Free) && will_do(number);
        let number = numbers.find(is_free)?;
        leases[number as usize] = Lease::Held(owner);
        *end = (number as usize + 1).max(*end);
        Some(number)
    })
}

/// The workers that may have files open.
pub fn owners() -> BTreeSet<WorkerId> {
    let holder = |lease: &Lease| if let &Lease::Held(owner) = lease { Some(owner) } else { None };
    LEASES.with(|leases| leases.numbers[..leases.end].iter().filter_map(holder).chain([MAIN]).collect())
}

/// Ends the leases that a worker has given up.
pub fn release(numbers: &[c_int]) {
    if !numbers.is_empty() {
        LEASES
            .with(|leases| numbers.iter().for_each(|&number| leases.numbers[number as usize] = Lease::Free));
    }
}

/// Gives up the numbers that are closed, if this worker's thread has ended. The caller must [`release`] them.
pub fn take_released() -> Vec<c_int> {
    with_leased(|Leased { numbers, has_thread_ended }| {
        if *has_thread_ended {
            numbers.extract_if(.., |&number| !is_open(number)).collect()
        } else {
            Vec::new()
        }
    })
}

/// Gives up most of the numbers that are closed, so that the job needs no more than the program has open.
pub fn release_spare() {
    if MAY_HAVE_CLOSED.get() && MAY_HAVE_CLOSED.replace(false) {
        let mut closed = 0;
        let is_spare = |&number: &c_int| {
            closed += usize::from(!is_open(number));
            (closed > KEPT_CLOSED || number >= PLENTIFUL) && !is_open(number)
        };
        release(&with_own_leases(|numbers| numbers.extract_if(.., is_spare).collect::<Vec<_>>()));
    }
}

/// Notes that this worker's thread has ended. True if it leaves descriptors open.
pub fn give_back() -> bool {
    with_leased(|leased| leased.has_thread_ended = true);
    release(&take_released());
    with_leased(|leased| !leased.numbers.is_empty())
}

/// Sleeps until other threads have closed them all.
pub fn await_all_closed() {
    let leased = LEASED.lock().expect("never poisoned");
    drop(ALL_CLOSED.wait_while(leased, |leased| !leased.numbers.is_empty()));
}

/// For a deputy that has answered.
pub fn end_if_all_closed() {
    if with_leased(|leased| leased.has_thread_ended && leased.numbers.is_empty()) {
        ALL_CLOSED.notify_all();
    }
}

/// `None` unless the descriptor is open in this worker.
pub fn kind_of(descriptor: c_int) -> Option<FileType> {
    Some(FileType::from_raw_mode(status(borrow(descriptor)).ok()?.st_mode))
}

/// `None` unless it is open in this worker, and of a regular file.
pub fn regular(descriptor: c_int) -> Option<Stat> {
    status(borrow(descriptor)).ok().filter(|status| FileType::from_raw_mode(status.st_mode).is_file())
}

/// Whether another thread could be waiting at the other end.
pub fn is_channel(descriptor: c_int) -> bool {
    descriptor > libc::STDERR_FILENO
        && matches!(kind_of(descriptor), Some(FileType::Fifo | FileType::Socket | FileType::Unknown))
}

/// Makes a call that takes no pointer.
pub fn plain_call(number: i64, arguments: [c_int; 3]) -> Result<usize, Errno> {
    // SAFETY: the callers close and copy only the program's descriptors, on its behalf.
    unsafe { SystemCall::new(number, arguments.map(|argument| argument as usize)).make() }
}

/// The numbers that may be this worker's.
pub fn own_numbers() -> impl Iterator<Item = c_int> {
    (0..FIRST_LEASED).chain(with_leased(|leased| leased.numbers.clone()))
}

/// Leases a number that the program has chosen for itself. False if it is not to be had.
pub fn lease_chosen(number: c_int) -> bool {
    let is_leased =
        number >= FIRST_LEASED && lease(me(), number..=number, |number| !is_open(number)).is_some();
    if is_leased {
        with_own_leases(|numbers| numbers.insert(number));
    }
    is_leased
}

/// Leases the lowest number from `least` on that is free and that `will_do`.
pub(super) fn lease_lowest(owner: WorkerId, least: c_int, will_do: impl Fn(c_int) -> bool) -> Option<c_int> {
    lease(owner, least.max(FIRST_LEASED)..NUMBERS as c_int, will_do)
}

pub(super) fn with_own_leases<R>(work: impl FnOnce(&mut BTreeSet<c_int>) -> R) -> R {
    with_leased(|leased| work(&mut leased.numbers))
}
