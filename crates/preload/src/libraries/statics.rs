//! The functions of libc that return a pointer to its static data, which means other memory in every other worker.
//!
//! Each interposer returns a copy in the shared heap, which the same thread's next call overwrites.

use crate::base::context::{Solo, in_program};
use crate::base::interposers::interposers;
use crate::heap;
use libc::{c_char, group, hostent, lconv, passwd, tm};
use std::collections::BTreeMap;

/// What `asctime` gives, for any year of four digits.
type TimeText = [c_char; 26];

/// Each thread's copy of each function's result, by that function's address. None is ever freed.
static COPIES: Solo<BTreeMap<usize, usize>> = Solo::new();

/// # Safety
/// `function` must take this argument, or none, and give null or a good pointer.
unsafe fn copied<T: Copy>(function: unsafe extern "C" fn(usize) -> *mut T, argument: usize) -> *mut T {
    // SAFETY: the caller's promise.
    let Some(&result) = (unsafe { function(argument).as_ref() }) else { return std::ptr::null_mut() };
    let copy = COPIES
        .with(|copies| *copies.entry(function as usize).or_insert_with(|| heap::copy_of(&[result]).addr()));
    // SAFETY: it was made for such a result.
    unsafe { (copy as *mut T).write(result) };
    copy as _
}

interposers! {
    fn [gmtime, localtime, getdate](time: usize) -> *mut tm as real where in_program() => copied(real, time);
    fn [asctime, ctime](time: usize) -> *mut TimeText as real where in_program() => copied(real, time);
    fn [localeconv](unused: usize) -> *mut lconv as real where in_program() => copied(real, unused);
    fn [getpwnam, getpwuid](key: usize) -> *mut passwd as real where in_program() => copied(real, key);
    fn [getgrnam, getgrgid](key: usize) -> *mut group as real where in_program() => copied(real, key);
    fn [gethostbyname](name: usize) -> *mut hostent as real where in_program() => copied(real, name);
}
