//! What a Fortran program tells its library as it starts: its arguments, and the options that it was compiled with.

use super::library::Function;
use crate::base::context::in_program;
use crate::base::program::program;
use libc::c_int;
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;

static SET_ARGUMENTS: Function = Function::named("_gfortran_set_args");
static SET_OPTIONS: Function = Function::named("_gfortran_set_options");
static GIVEN: OnceLock<Options> = OnceLock::new();

/// A list of integers among the program's constants.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Options {
    count: usize,
    address: usize,
}

impl Options {
    /// `None` unless the main program is in Fortran.
    pub fn capture() -> Option<Self> {
        GIVEN.get().copied()
    }

    /// Tells this process's library the same.
    pub fn restore(&self) {
        let (count, arguments) = program().arguments;
        GIVEN.get_or_init(|| *self);
        // SAFETY: both lists last as long as the process.
        unsafe {
            SET_ARGUMENTS.call([count as usize, arguments, 0, 0]);
            SET_OPTIONS.call([self.count, self.address, 0, 0]);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _gfortran_set_options(count: c_int, address: usize) {
    if in_program() {
        GIVEN.get_or_init(|| Options { count: count as usize, address });
    }
    // SAFETY: our caller has promised what libgfortran's function asks.
    unsafe { SET_OPTIONS.get()(count as usize, address, 0, 0) };
}
