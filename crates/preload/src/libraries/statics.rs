//! The functions of libc that return a pointer to its static data, which means other memory in every other worker.
//!
//! Each stand-in returns a copy in the shared heap, which the same thread's next call overwrites.

use crate::base::context::in_program;
use crate::heap;
use libc::{c_char, group, hostent, lconv, passwd, tm};
use lockclock::next;
use std::cell::Cell;

/// What `asctime` gives, for any year of four digits.
type TimeText = [c_char; 26];

macro_rules! copied {
    ($($result:ty: $($name:ident($($argument:ident)?)),+;)*) => {$($(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: usize)?) -> *mut $result {
            thread_local!(static COPY: Cell<*mut $result> = const { Cell::new(std::ptr::null_mut()) });
            let real = next!(fn $name($(copied!(@word $argument))?) -> *mut $result);
            // SAFETY: our caller has promised what libc's function asks, and that gives null or such a value.
            COPY.with(|copy| unsafe { share(real($($argument)?), copy) })
        }
    )+)*};
    (@word $argument:ident) => { usize };
}

copied! {
    tm: gmtime(time), localtime(time), getdate(text);
    TimeText: asctime(time), ctime(time);
    lconv: localeconv();
    passwd: getpwnam(name), getpwuid(number);
    group: getgrnam(name), getgrgid(number);
    hostent: gethostbyname(name);
}

/// # Safety
/// `result` must be null or good.
unsafe fn share<T: Copy>(result: *mut T, copy: &Cell<*mut T>) -> *mut T {
    if result.is_null() || !in_program() {
        return result;
    }
    // SAFETY: the caller's promise. The copy is never freed.
    unsafe {
        if copy.get().is_null() {
            copy.set(heap::copy_of(&[*result]));
        } else {
            copy.get().write(*result);
        }
    }
    copy.get()
}
