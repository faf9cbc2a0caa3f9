//! The functions of `include/lockclock.h`, which documents them.

use crate::base::context::{Flag, is_rank};
use crate::base::errors::{errno, status};
use libc::{c_char, c_int, c_uint, c_void};
use lockclock::Error;
use lockclock::interpose::fail;
use lockclock::runtime::{self, host};
use lockclock_protocol::call::{Answer, Call};
use std::ffi::CStr;
use std::ptr::NonNull;

#[unsafe(no_mangle)]
extern "C" fn lockclock_rank() -> c_int {
    lockclock::rank() as c_int
}

#[unsafe(no_mangle)]
extern "C" fn lockclock_ranks() -> c_int {
    lockclock::ranks() as c_int
}

#[unsafe(no_mangle)]
extern "C" fn lockclock_alive(rank: c_int) -> c_int {
    lockclock::alive(rank as u32).into()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn lockclock_region(name: *const c_char, bytes: usize) -> *mut c_void {
    // SAFETY: the caller owes us a C string.
    unsafe { look_up(name, |name| lockclock::region(name, bytes)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn lockclock_scratch(name: *const c_char, bytes: usize) -> *mut c_void {
    // SAFETY: the caller owes us a C string.
    unsafe { look_up(name, |name| lockclock::scratch(name, bytes)) }
}

#[unsafe(no_mangle)]
extern "C" fn lockclock_mark_scratch(start: *const c_void, bytes: usize) {
    lockclock::mark_scratch(std::ptr::slice_from_raw_parts(start.cast::<u8>(), bytes));
    crate::heap::scratch::note(start.addr()..start.addr().saturating_add(bytes));
}

/// # Safety
/// `name` is null or a C string.
unsafe fn look_up(name: *const c_char, find: impl FnOnce(&str) -> Result<NonNull<u8>, Error>) -> *mut c_void {
    // SAFETY: as the caller promises.
    let name = (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) }).and_then(|name| name.to_str().ok());
    crate::rank::prepare();
    match name.ok_or(libc::EINVAL).and_then(|name| find(name).map_err(errno)) {
        Ok(start) => start.as_ptr().cast(),
        Err(error) => {
            fail(error);
            std::ptr::null_mut()
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn lockclock_barrier() -> c_int {
    crate::locks::once::before_ranks_handover();
    status(lockclock::barrier())
}

#[unsafe(no_mangle)]
extern "C" fn lockclock_handles_deaths() {
    runtime::handle_deaths();
}

#[unsafe(no_mangle)]
extern "C" fn lockclock_hops() -> c_uint {
    let Ok(Answer::Hops(hops)) = runtime::call(Call::Hops) else { unreachable!("it is never refused") };
    hops
}

/// For `lockclock doctor`, which looks in [`lockclock_sys::channel::VERSION_SECTION`].
#[used]
#[unsafe(link_section = ".lockclock_channel")]
static VERSION: usize = lockclock_sys::channel::VERSION;

/// Not in the header: serves a Rust program's own copy of the runtime.
#[unsafe(no_mangle)]
unsafe extern "C" fn lockclock_serve(request: *const u8, length: usize, answer: &mut host::Message) -> bool {
    static HAS_SERVED: Flag = Flag::new();
    if is_rank() && !HAS_SERVED.replace(true) {
        crate::stand_ins::install();
    }
    // SAFETY: the caller owes us so many bytes.
    host::serve(unsafe { std::slice::from_raw_parts(request, length) }, answer)
}

/// Marked code calls for its atomic accesses only where this is defined. Natively it runs their instructions.
#[unsafe(no_mangle)]
extern "C" fn __lockclock_serves_atomics() {}
