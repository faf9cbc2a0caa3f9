//! A descriptor is open in one worker only, and its number says in which.
//!
//! No two workers ever have the same number. `main` has the low ones. Any other is leased from a shared record,
//! and each new descriptor is moved to a number that its worker has leased. So a call through another thread's
//! descriptor can never reach some file of the caller's own. Leases take the lowest free number, since `select`
//! and programs that index tables by descriptor need them small.

use super::signature::{Argument, Signature};
use super::{Emulated, SystemCall};
use crate::threads::commons::{Place, Record};
use crate::threads::{MAIN, Solo, is_alone, me, output, stop};
use libc::{STDERR_FILENO, c_int};
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustix::io::{Errno, FdFlags, fcntl_getfd};
use std::collections::BTreeSet;
use std::os::fd::BorrowedFd;

/// The numbers below this are `main`'s, but for the three standard ones, which every worker has.
const FIRST_LEASED: c_int = 256;
/// Linux's own limit on a process's descriptors.
const NUMBERS: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
#[repr(u32)]
enum Lease {
    Free = 0,
    Held(WorkerId),
    /// Its worker ended without closing it, and the program may still have the number.
    Abandoned(WorkerId),
}

// SAFETY: zeroes are numbers that are all free.
static LEASES: Record<[Lease; NUMBERS]> = unsafe { Record::at(Place::Descriptors) };
/// The numbers that this worker has leased. It keeps them until it ends, so that opening again costs no message.
static LEASED: Solo<BTreeSet<c_int>> = Solo::new(BTreeSet::new());

fn is_own(number: c_int) -> bool {
    number <= STDERR_FILENO
        || if number < FIRST_LEASED { me() == MAIN } else { LEASED.with(|leased| leased.contains(&number)) }
}

fn flags_of(number: c_int) -> Result<FdFlags, Errno> {
    // SAFETY: asking about a descriptor that is closed only fails.
    fcntl_getfd(unsafe { BorrowedFd::borrow_raw(number) })
}

pub fn is_open(number: c_int) -> bool {
    number >= 0 && flags_of(number).is_ok()
}

fn lease_of(number: c_int) -> Lease {
    if number < FIRST_LEASED {
        return Lease::Held(MAIN);
    }
    LEASES.with(|leases| leases.get(number as usize).copied().unwrap_or(Lease::Free))
}

/// Leases the first of these numbers that is free and that `will_do`.
fn lease(mut numbers: impl Iterator<Item = c_int>, will_do: impl Fn(c_int) -> bool) -> Option<c_int> {
    let number = LEASES.with(|leases| {
        let is_free = |&number: &c_int| leases.get(number as usize) == Some(&Lease::Free) && will_do(number);
        numbers.find(is_free).inspect(|&number| leases[number as usize] = Lease::Held(me()))
    })?;
    LEASED.with(|leased| leased.insert(number));
    Some(number)
}

/// Ends this worker's leases, as it ends itself.
pub fn give_back() {
    let leased = LEASED.with(std::mem::take);
    if !leased.is_empty() {
        let ended = |number| if is_open(number) { Lease::Abandoned(me()) } else { Lease::Free };
        LEASES.with(|leases| leased.iter().for_each(|&number| leases[number as usize] = ended(number)));
    }
}

/// Stops the job if this is another thread's descriptor.
pub fn check_one(number: c_int) {
    if is_own(number) {
        return;
    }
    let (Lease::Held(owner) | Lease::Abandoned(owner)) = lease_of(number) else { return };
    let owner = runtime::welcome().job.name_of(owner);
    if is_open(number) {
        stop(format_args!(
            "used descriptor {number}, which it inherited or was sent, and which cannot be told from that of \
             {owner}; use it in main"
        ));
    }
    stop(format_args!(
        "used descriptor {number}, which belongs to {owner}. A file opened by one thread cannot be used by \
         another; open it in the thread that uses it, or map it with mmap"
    ));
}

/// Stops the job if the call uses another thread's descriptor, and does those calls that must spare the runtime's.
///
/// # Safety
/// The call's pointers must be null or good.
pub unsafe fn check(call: SystemCall, signature: Signature) -> Emulated {
    use libc::*;
    let [first, second, third, ..] = call.arguments.map(|argument| argument as c_int);
    #[allow(non_upper_case_globals)]
    match call.number {
        SYS_close if !is_own(first) => return Some(close_unowned(first)),
        SYS_close => output::redirect(first),
        SYS_close_range if third == 0 => return Some(close_own(first as u32..=second as u32)),
        SYS_dup2 | SYS_dup3 if first != second => claim(second),
        SYS_read | SYS_readv | SYS_pread64 if first == STDIN_FILENO && me() != MAIN => stop(format_args!(
            "read the standard input, which only main has; read it there, and pass the data on in memory"
        )),
        // SAFETY: the program owes the kernel that many entries.
        SYS_poll | SYS_ppoll => (0..second.max(0) as usize)
            .for_each(|index| check_one(unsafe { (*(call.arguments[0] as *const pollfd).add(index)).fd })),
        SYS_select | SYS_pselect6 => {
            for &set in call.arguments[1..4].iter().filter(|&&set| set != 0) {
                // SAFETY: the program owes the kernel that many bits.
                let byte = |number: c_int| unsafe { *(set as *const u8).add(number as usize / 8) };
                (0..first).filter(|&number| byte(number) >> (number % 8) & 1 == 1).for_each(check_one);
            }
        }
        _ => {}
    }
    let arguments = signature.into_iter().zip(call.arguments);
    arguments
        .filter(|(argument, _)| matches!(argument, Argument::Descriptor))
        .for_each(|(_, number)| check_one(number as c_int));
    None
}

/// A descriptor whose thread has ended is closed already, so the program may tidy up after that thread.
fn close_unowned(number: c_int) -> Result<usize, Errno> {
    if let Lease::Abandoned(_) = lease_of(number) {
        LEASES.with(|leases| leases[number as usize] = Lease::Free);
        return Ok(0);
    }
    check_one(number);
    Err(Errno::BADF)
}

fn close_own(numbers: std::ops::RangeInclusive<u32>) -> Result<usize, Errno> {
    if numbers.is_empty() {
        return Err(Errno::INVAL);
    } else if !is_alone() {
        stop(format_args!(
            "closed a whole range of descriptors, which other threads may have opened; close them one by one"
        ));
    }
    let own = (0..FIRST_LEASED).chain(LEASED.with(|leased| leased.clone()));
    for number in own.filter(|&number| numbers.contains(&(number as u32))) {
        output::redirect(number);
        _ = plain_call(libc::SYS_close, [number, 0, 0]);
    }
    Ok(0)
}

/// Makes a number that the program has chosen for itself this worker's.
fn claim(number: c_int) {
    output::redirect(number);
    if !is_own(number)
        && (number < FIRST_LEASED || lease(number..=number, |number| !is_open(number)).is_none())
    {
        check_one(number);
        if is_open(number) {
            stop(format_args!("replaced descriptor {number}, which lockclock uses; choose a lower number"));
        }
    }
}

/// Where a call puts the descriptors that it opens.
pub enum Opens {
    /// In its result, which must be at least this.
    Result(c_int),
    /// In two `int`s at this address.
    Pair(usize),
}

impl Opens {
    pub fn of(call: SystemCall) -> Option<Self> {
        use libc::*;
        let [first, second, third, fourth, ..] = call.arguments;
        #[allow(non_upper_case_globals)]
        match call.number {
            SYS_open | SYS_openat | SYS_openat2 | SYS_creat | SYS_dup | SYS_socket | SYS_accept
            | SYS_accept4 | SYS_eventfd | SYS_eventfd2 | SYS_epoll_create | SYS_epoll_create1
            | SYS_timerfd_create | SYS_inotify_init | SYS_inotify_init1 | SYS_memfd_create | SYS_mq_open
            | SYS_pidfd_open | SYS_perf_event_open | SYS_io_uring_setup => Some(Self::Result(0)),
            SYS_signalfd | SYS_signalfd4 if first as c_int == -1 => Some(Self::Result(0)),
            SYS_fcntl if [F_DUPFD, F_DUPFD_CLOEXEC].contains(&(second as c_int)) => {
                Some(Self::Result(third as c_int))
            }
            SYS_pipe | SYS_pipe2 => Some(Self::Pair(first)),
            SYS_socketpair => Some(Self::Pair(fourth)),
            _ => None,
        }
    }

    /// Gives what the call has opened numbers of this worker's own, and gives the call's result in those terms.
    ///
    /// # Safety
    /// The call must have succeeded, with this result.
    pub unsafe fn renumber(self, result: usize) -> Result<usize, Errno> {
        match self {
            Self::Result(least) => renumber(result as c_int, least).map(|number| number as usize),
            Self::Pair(address) => {
                // SAFETY: the kernel has just written both.
                let pair = unsafe { &mut *(address as *mut [c_int; 2]) };
                let moved = pair.map(|number| renumber(number, 0));
                if let [Ok(number), Err(_)] | [Err(_), Ok(number)] = moved {
                    _ = plain_call(libc::SYS_close, [number, 0, 0]);
                }
                *pair = [moved[0]?, moved[1]?];
                Ok(result)
            }
        }
    }
}

fn renumber(opened: c_int, least: c_int) -> Result<c_int, Errno> {
    if is_own(opened) {
        return Ok(opened);
    }
    runtime::privately(|| {
        let spare = LEASED.with(|leased| leased.range(least..).copied().find(|&number| !is_open(number)));
        // The runtime's own descriptors are open here, and nobody's lease.
        let will_do = |number| number == opened || !is_open(number);
        let number = spare.or_else(|| lease(least.max(FIRST_LEASED)..NUMBERS as c_int, will_do));
        if number == Some(opened) {
            return Ok(opened);
        }
        let flags = if flags_of(opened)?.contains(FdFlags::CLOEXEC) { libc::O_CLOEXEC } else { 0 };
        let moved = number.filter(|&number| plain_call(libc::SYS_dup3, [opened, number, flags]).is_ok());
        _ = plain_call(libc::SYS_close, [opened, 0, 0]);
        moved.ok_or(Errno::MFILE)
    })
}

/// Makes a call that takes no pointer.
fn plain_call(number: i64, arguments: [c_int; 3]) -> Result<usize, Errno> {
    let [first, second, third] = arguments.map(|argument| argument as usize);
    // SAFETY: the callers close and replace only the program's descriptors, on its behalf.
    unsafe { SystemCall { number, arguments: [first, second, third, 0, 0, 0] }.make() }
}
