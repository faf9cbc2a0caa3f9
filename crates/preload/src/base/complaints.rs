//! The variables of libc's by which `error`, `warn` and their kin name the program, and count. They are [settings](crate::services::settings).

use super::stores::settle;
use libc::{c_int, c_uint};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::OnceLock;

unsafe extern "C" {
    static mut program_invocation_name: usize;
    static mut program_invocation_short_name: usize;
    static mut error_print_progname: usize;
    static mut error_one_per_line: c_int;
    pub static mut error_message_count: c_uint;
}

/// Where the name lies that this process began with. Each has its own.
static FIRST_NAME: OnceLock<Range<usize>> = OnceLock::new();

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Name {
    /// The first, from this byte on.
    First(usize),
    At(usize),
}

/// How they begin their messages.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Manner {
    names: [Name; 2],
    print_name: usize,
    is_one_per_line: c_int,
}

/// To be called before the program runs.
pub fn start() {
    // SAFETY: libc has set it to a string.
    let name = unsafe {
        program_invocation_name..program_invocation_name + libc::strlen(program_invocation_name as _) + 1
    };
    FIRST_NAME.get_or_init(|| name);
}

fn first_name() -> Range<usize> {
    FIRST_NAME.get().cloned().unwrap_or_default()
}

impl Manner {
    pub fn current() -> Self {
        let first = first_name();
        let name = |at: usize| if first.contains(&at) { Name::First(at - first.start) } else { Name::At(at) };
        // SAFETY: only the program's thread changes them.
        unsafe {
            Self {
                names: [program_invocation_name, program_invocation_short_name].map(name),
                print_name: error_print_progname,
                is_one_per_line: error_one_per_line,
            }
        }
    }

    /// # Safety
    /// Another thread of the program must have had it in force.
    pub unsafe fn adopt(&self) {
        let first = first_name();
        let [name, short_name] = self.names.map(|name| match name {
            Name::First(offset) => (first.start + offset).min(first.end - 1),
            Name::At(address) => address,
        });
        // SAFETY: the caller's promise.
        unsafe {
            settle(&raw mut program_invocation_name, name);
            settle(&raw mut program_invocation_short_name, short_name);
            settle(&raw mut error_print_progname, self.print_name);
            settle(&raw mut error_one_per_line, self.is_one_per_line);
        }
    }
}
