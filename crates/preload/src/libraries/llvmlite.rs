//! The code that llvmlite compiles, for Numba. It lies with its data in an area of shared memory that can be executed, so any thread runs it.
//!
//! Why it is safe. Numba has no atomic loads or stores, and the updates of its counts are made to [trap](generated) before the code can run.
//! llvmlite makes every call of LLVM's under one lock, which so guards the record here too. No address is dealt twice.

use crate::atomics::generated;
use crate::base::commons::{Place, Record};
use crate::base::context::{IS_PROGRAMS, in_program, is_child};
use crate::base::image::Object;
use crate::base::layout::GENERATED;
use crate::base::stop;
use crate::heap::fresh;
use libc::{c_int, c_void, off_t};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_sys::pages::EXECUTABLE;
use std::ffi::CStr;

/// No instruction ends with so many zeroes.
const PADDING: usize = 16;

#[repr(C)]
struct Area {
    dealt: usize,
    has_traps: [bool; (GENERATED.end - GENERATED.start) / PAGE_SIZE],
}

// SAFETY: nothing has been dealt at first.
static AREA: Record<Area> = unsafe { Record::at(Place::GeneratedCode) };

/// To be given each library whose globals are shared.
pub fn share_code(library: &Object) {
    let stand_in = |name: &CStr| match name.to_bytes() {
        b"mmap" | b"mmap64" => Some((map as *const ()).addr()),
        b"mprotect" => Some((protect as *const ()).addr()),
        b"munmap" => Some((unmap as *const ()).addr()),
        _ => None,
    };
    if library.is_llvmlite() {
        // SAFETY: each has the type of its function.
        unsafe { library.rebind(stand_in) };
    }
}

/// Shares the area in this process, if the address lies there and that has not been done.
pub fn reach(address: usize) -> bool {
    let is_new = EXECUTABLE.contains(&address) && !runtime::is_shared(address);
    if !is_new || !IS_PROGRAMS.get() || !runtime::may_fault() || is_child() {
        return false;
    }
    // SAFETY: nothing else is put there.
    unsafe { runtime::share(EXECUTABLE) };
    fresh::ARE_WANTED.set(true);
    true
}

unsafe extern "C" fn map(
    place: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    file: c_int,
    offset: off_t,
) -> *mut c_void {
    if !in_program() || flags & (libc::MAP_ANONYMOUS | libc::MAP_FIXED) != libc::MAP_ANONYMOUS {
        // SAFETY: the caller's promise.
        return unsafe { libc::mmap(place, length, access, flags, file, offset) };
    } else if access & libc::PROT_EXEC != 0 {
        refuse("asked for memory that is to be written while it runs");
    }
    reach(GENERATED.start);
    // SAFETY: the caller has the lock.
    let area = unsafe { &mut *AREA.pointer() };
    let start = GENERATED.start + area.dealt;
    // A page of zeroes ends it.
    area.dealt += length.min(GENERATED.len()).next_multiple_of(PAGE_SIZE) + PAGE_SIZE;
    if area.dealt > GENERATED.len() {
        refuse("has compiled more code than there is room for");
    }
    start as _
}

/// Sections share pages, and LLVM asks for each in its turn once all are written. So all that follows without a gap gets its traps now.
unsafe extern "C" fn protect(start: *mut c_void, length: usize, access: c_int) -> c_int {
    if !GENERATED.contains(&start.addr()) {
        // SAFETY: the caller's promise.
        return unsafe { libc::mprotect(start, length, access) };
    } else if access & libc::PROT_EXEC == 0 {
        return 0;
    }
    // SAFETY: the caller has the lock.
    let has_traps = unsafe { &mut (*AREA.pointer()).has_traps };
    let index = |address: usize| (address - GENERATED.start) / PAGE_SIZE;
    let asked = start.addr()..(start.addr() + length).next_multiple_of(PAGE_SIZE);
    let Some(first) = asked.clone().step_by(PAGE_SIZE).find(|&page| !has_traps[index(page)]) else {
        return 0;
    };
    // SAFETY: the bytes lie in the mapping, or in the page after it.
    let is_padded = |&end: &usize| unsafe { *((end - PADDING) as *const [u8; PADDING]) } == [0; PADDING];
    let runs_on = |end: &usize| !is_padded(end) && !is_padded(&(end + PADDING));
    let end = (asked.end..).step_by(PAGE_SIZE).find(|end| !runs_on(end)).expect("a page of zeroes follows");
    has_traps[index(first)..index(end)].fill(true);
    // SAFETY: it could not be executed until now.
    if !unsafe { generated::set_traps(first..end) } {
        refuse("has put data among its code, so its atomic instructions cannot be found");
    }
    0
}

unsafe extern "C" fn unmap(start: *mut c_void, length: usize) -> c_int {
    // SAFETY: the caller's promise.
    if GENERATED.contains(&start.addr()) { 0 } else { unsafe { libc::munmap(start, length) } }
}

fn refuse(deed: &str) -> ! {
    stop(format_args!(
        "used Numba, whose compiler {deed}; write that kernel in C and build it with `lockclock cc`, or set NUMBA_DISABLE_JIT=1"
    ))
}
