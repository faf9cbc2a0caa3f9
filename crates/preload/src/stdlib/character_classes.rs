//! `wctype` and `wctrans`, whose results point into a locale's file, which each process maps for itself. For the standard names the
//! program is given a small number instead.

use crate::base::context::in_program;
use crate::base::interposers::interposers;
use libc::{c_char, c_int, c_uint};
use lockclock::next;
use std::ffi::CStr;

type Name = *const c_char;

#[rustfmt::skip]
const NAMES: [&CStr; 14] = [
    c"alnum", c"alpha", c"blank", c"cntrl", c"digit", c"graph", c"lower", c"print", c"punct", c"space", c"upper", c"xdigit",
    c"tolower", c"toupper",
];

/// What libc is to be given for a class or a mapping. `look_up` finds that by its name.
fn for_libc(given: usize, look_up: impl FnOnce(Name) -> usize) -> usize {
    NAMES.get(given.wrapping_sub(1)).map_or(given, |name| look_up(name.as_ptr()))
}

interposers! {
    fn [wctype, wctrans](name: Name) -> usize as real where in_program()
        => NAMES.iter().position(|&it| it == CStr::from_ptr(name)).map_or_else(|| real(name), |index| index + 1);
    fn [iswctype, __iswctype](letter: c_uint, class: usize) -> c_int as real
        => real(letter, for_libc(class, |name| next!(fn wctype(Name) -> usize)(name)));
    fn [towctrans, __towctrans](letter: c_uint, mapping: usize) -> c_uint as real
        => real(letter, for_libc(mapping, |name| next!(fn wctrans(Name) -> usize)(name)));
    fn [iswctype_l](letter: c_uint, class: usize, locale: usize) -> c_int as real
        => real(letter, for_libc(class, |name| next!(fn wctype_l(Name, usize) -> usize)(name, locale)), locale);
    fn [towctrans_l](letter: c_uint, mapping: usize, locale: usize) -> c_uint as real
        => real(letter, for_libc(mapping, |name| next!(fn wctrans_l(Name, usize) -> usize)(name, locale)), locale);
}
