//! `strtok`, whose place in its string is the whole program's, like any global.

use crate::base::commons::{Place, Record};
use crate::base::context::program_or_libc;
use libc::c_char;

// SAFETY: null means that no string has been begun.
static REST: Record<*mut c_char> = unsafe { Record::at(Place::Tokens) };

#[unsafe(no_mangle)]
unsafe extern "C" fn strtok(text: *mut c_char, delimiters: *const c_char) -> *mut c_char {
    program_or_libc!(strtok(text: *mut c_char, delimiters: *const c_char) -> *mut c_char);
    let mut rest = REST.glance();
    // SAFETY: our caller has promised what libc's function asks.
    let token = unsafe { libc::strtok_r(text, delimiters, &mut rest) };
    REST.set_under_another_lock(rest);
    token
}
