//! `strtok`, whose place in its string is the whole program's, like any global.

use crate::base::commons::{Place, Record};
use crate::base::context::{in_program, is_child};
use crate::base::interposers::interposers;
use libc::c_char;

// SAFETY: null means that no string has been begun.
static REST: Record<*mut c_char> = unsafe { Record::at(Place::Tokens) };

interposers! {
    fn [strtok](text: *mut c_char, delimiters: *const c_char) -> *mut c_char where in_program() || is_child() => {
        let mut rest = REST.glance_at(|&rest| rest);
        let token = libc::strtok_r(text, delimiters, &mut rest);
        REST.set_under_another_lock(rest);
        token
    };
}
