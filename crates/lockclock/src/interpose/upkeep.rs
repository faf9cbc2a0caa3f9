//! Calls by which a rank could undo what the runtime relies on: the protection and contents of a region's pages, and its descriptors.

use super::kernel_locks;
use crate::next;
use crate::runtime;
use libc::{c_int, c_uint, c_void};
use lockclock_protocol::job::Mode;
use lockclock_sys::descriptor::{FIRST_PRIVATE, is_runtimes};
use std::ops::Range;
use std::sync::OnceLock;

static ON_NEW_CODE: OnceLock<fn(Range<usize>)> = OnceLock::new();
/// The first part of a loaded file that the program has made executable before that was set.
static REWRITTEN: OnceLock<Range<usize>> = OnceLock::new();

/// A threads program's system calls are trapped, and dealt with there.
fn is_ranks_own() -> bool {
    runtime::joined() && !runtime::inside() && runtime::welcome().job.mode != Mode::Threads
}

/// Whether a rank's program has named a part of a region.
pub fn is_on_region(start: *mut c_void, length: usize) -> bool {
    is_ranks_own() && runtime::overlaps_shared(start.addr(), length)
}

/// Stops a rank that has made this call there.
pub fn refuse(call: &str) -> ! {
    runtime::fatal(format_args!(
        "a rank called {call} on a region, whose pages only the runtime may change; leave that call out"
    ))
}

/// Has `see_to` run whenever a rank's program has made memory executable. It is given the addresses, if they were mapped before.
pub fn on_new_code(see_to: fn(Range<usize>)) {
    ON_NEW_CODE.get_or_init(|| see_to);
    REWRITTEN.get().cloned().into_iter().for_each(see_to);
}

/// Whether a call that asks for this `access` must be made by way of [`granting`].
pub fn makes_code(access: c_int) -> bool {
    access & libc::PROT_EXEC != 0 && is_ranks_own()
}

/// Has `call` give private memory this `access`.
pub fn granting<T>(access: c_int, mapped: Range<usize>, call: impl FnOnce() -> T) -> T {
    let result = call();
    // SAFETY: all zeroes is a description, which `dladdr` fills.
    let is_files = || unsafe { libc::dladdr(mapped.start as _, &mut std::mem::zeroed()) } != 0;
    match ON_NEW_CODE.get() {
        Some(see_to) if makes_code(access) => see_to(mapped),
        None if access & libc::PROT_EXEC != 0 && (!runtime::joined() || is_ranks_own()) && is_files() => {
            REWRITTEN.get_or_init(|| mapped);
        }
        _ => {}
    }
    result
}

/// Protection is ignored, as in a threads program. That matters only to one that means to handle the faults, or to run code there.
#[unsafe(no_mangle)]
unsafe extern "C" fn mprotect(start: *mut c_void, length: usize, access: c_int) -> c_int {
    match is_on_region(start, length) {
        // SAFETY: our caller has promised what libc's function asks.
        false => granting(access, start.addr()..start.addr().saturating_add(length), || unsafe {
            next!(fn mprotect(*mut c_void, usize, c_int) -> c_int)(start, length, access)
        }),
        true if access == libc::PROT_READ | libc::PROT_WRITE => 0,
        true if access & libc::PROT_EXEC == 0
            && runtime::action_of(libc::SIGSEGV).sa_sigaction == libc::SIG_DFL =>
        {
            0
        }
        true => refuse("mprotect"),
    }
}

/// No other advice changes the bytes of a shared mapping.
#[unsafe(no_mangle)]
unsafe extern "C" fn madvise(start: *mut c_void, length: usize, advice: c_int) -> c_int {
    match is_on_region(start, length) {
        // SAFETY: our caller has promised what libc's function asks.
        false => unsafe { next!(fn madvise(*mut c_void, usize, c_int) -> c_int)(start, length, advice) },
        true if advice == libc::MADV_REMOVE => refuse("madvise with MADV_REMOVE"),
        true => 0,
    }
}

/// Daemons close all that they have inherited.
#[unsafe(no_mangle)]
#[inline(never)]
unsafe extern "C" fn close(file: c_int) -> c_int {
    if is_runtimes(file) && is_ranks_own() {
        return super::fail(libc::EBADF);
    }
    kernel_locks::before_close(file);
    super::hand_overs::tell();
    // SAFETY: our caller has promised what libc's function asks.
    unsafe { next!(fn close(c_int) -> c_int)(file) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn close_range(first: c_uint, last: c_uint, flags: c_int) -> c_int {
    // SAFETY: our caller has promised what the system call asks. Older libcs have no function for it.
    let close =
        |first: c_uint, last: c_uint| unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) }
            as c_int;
    let kept = (FIRST_PRIVATE..FIRST_PRIVATE + u64::BITS as c_int)
        .filter(|&file| is_runtimes(file) && is_ranks_own());
    kernel_locks::before_closing_range();
    super::hand_overs::tell();
    let mut next = first;
    for kept in kept.map(c_int::cast_unsigned).filter(|kept| (first..=last).contains(kept)) {
        if next < kept && close(next, kept - 1) != 0 {
            return -1;
        }
        next = kept + 1;
    }
    if next > last && first <= last { 0 } else { close(next, last) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn closefrom(first: c_int) {
    // SAFETY: our caller has promised what libc's function asks.
    unsafe {
        if !is_ranks_own() || close_range(first.max(0).cast_unsigned(), c_uint::MAX, 0) != 0 {
            next!(fn closefrom(c_int))(first);
        }
    }
}
