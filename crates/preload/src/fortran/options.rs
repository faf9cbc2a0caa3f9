//! What a Fortran program tells its library as it starts: its arguments, and the options that it was compiled with.

use super::library::{Function, function, procedures};
use crate::base::context::in_program;
use crate::base::program::program;
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;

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
            function!(_gfortran_set_args).call([count as usize, arguments, 0, 0]);
            function!(_gfortran_set_options).call([self.count, self.address, 0, 0]);
        }
    }
}

procedures! {
    [_gfortran_set_options] -> usize = |real, [count, address, ..]| {
        if in_program() {
            GIVEN.get_or_init(|| Options { count, address });
        }
        real.get()(count, address, 0, 0)
    };
}
