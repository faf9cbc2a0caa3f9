//! PCRE2 compiles a pattern to machine code if it is asked to, as by `git grep` and GLib. That code would exist in one process only.
//!
//! So the program's calls are answered as they are for a pattern that says `(*NO_JIT)`: all goes well, no code is made, and the library's
//! interpreter finds the same matches.

use crate::base::image::{self, Definition, Object};
use libc::c_int;
use lockclock::runtime;
use std::ffi::CStr;

/// For each width of character: the function that compiles, the one that runs the code, and the one that can do without.
const FUNCTIONS: [[&CStr; 3]; 3] = [
    [c"pcre2_jit_compile_8", c"pcre2_jit_match_8", c"pcre2_match_8"],
    [c"pcre2_jit_compile_16", c"pcre2_jit_match_16", c"pcre2_match_16"],
    [c"pcre2_jit_compile_32", c"pcre2_jit_match_32", c"pcre2_match_32"],
];

/// Has a file of the program's do without that compiler. The libraries that it needs must be loaded.
pub fn set_aside(file: &Object) {
    let is_its = |name| FUNCTIONS.iter().any(|&[compile, run, _]| name == compile || name == run);
    if !file.names().any(|(name, kind)| kind == Definition::None && is_its(name)) {
        return;
    }
    let files = runtime::privately(image::objects);
    let stand_in = |name: &CStr| {
        let &[compile, _, interpret] =
            FUNCTIONS.iter().find(|[compile, run, _]| name == *compile || name == *run)?;
        if name == compile {
            return Some((compile_nothing as *const ()).addr());
        }
        // A file that has brought its own copy of the library must not be given another's.
        let is_needed = |library: &&Object| file.needed().any(|name| name == library.link_name());
        files.iter().filter(is_needed).chain(&files).find_map(|library| library.symbol(interpret))
    };
    // SAFETY: the interpreter takes the same arguments, and the stand-in looks at none.
    unsafe { file.rebind(stand_in) };
}

extern "C" fn compile_nothing() -> c_int {
    0
}
