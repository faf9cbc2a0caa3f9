//! A stream's buffer must be private, since deputies and the kernel use it. So libc gets a stand-in for one that the program offers.
//!
//! It has the same size, which decides where the stream's writes are cut. Threads that append to one file count on that.

use crate::base::context::{Flag, ProcessWide};
use libc::{FILE, c_char, c_int};
use lockclock::interpose::fail;
use lockclock::{next, runtime};
use std::collections::BTreeMap;

/// By the stream's address.
static STAND_INS: ProcessWide<BTreeMap<usize, Vec<u8>>> = ProcessWide::new(BTreeMap::new());
static MAY_HAVE_ANY: Flag = Flag::new();

/// `setvbuf`, with a private buffer of so many bytes, or with none.
///
/// # Safety
/// The stream must be open in this process.
pub unsafe fn set_own_buffer(stream: *mut FILE, mode: c_int, size: Option<usize>) -> c_int {
    let real = next!(fn setvbuf(*mut FILE, *mut c_char, c_int, usize) -> c_int);
    let Some(size) = size.filter(|_| mode != libc::_IONBF) else {
        // SAFETY: the caller's promise.
        return unsafe { real(stream, std::ptr::null_mut(), mode, 0) };
    };
    let mut buffer = Vec::<u8>::new();
    if runtime::privately(|| buffer.try_reserve_exact(size)).is_err() {
        return fail(libc::ENOMEM);
    }
    // SAFETY: the caller's promise. The buffer is kept until libc has let go of it.
    let result = unsafe { real(stream, buffer.as_mut_ptr().cast(), mode, size) };
    if result == 0 {
        MAY_HAVE_ANY.set(true);
        STAND_INS.with(move |all| drop(all.insert(stream.addr(), buffer)));
    }
    result
}

/// Runs `close`, and then frees the stream's stand-in. Another stream may have its address by then.
pub(super) fn closing<R>(stream: *mut FILE, close: impl FnOnce() -> R) -> R {
    let buffer = MAY_HAVE_ANY.get().then(|| STAND_INS.with(|all| all.remove(&stream.addr())));
    let result = close();
    buffer.into_iter().for_each(|buffer| runtime::privately(|| drop(buffer)));
    result
}
