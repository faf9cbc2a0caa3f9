//! The interface of LLVM's and Intel's runtimes, libomp and libiomp5, on the same teams, loops, locks and tasks as GCC's.
//!
//! Nearly every function begins with a place in the source and the number of the calling thread. Neither is needed here.

mod doacross;
mod extensions;
mod loops;
mod parallel;
mod sections;
mod tasks;
mod threadprivate;

pub use doacross::Doacross;

use crate::base::context::Solo;

/// An `ident_t`.
type Source = *const libc::c_void;
/// A `gtid`.
type Thread = i32;

/// The tasks that wait while another runs between two calls of the program's, and not within one.
static SUSPENDED: Solo<Vec<Option<super::Task>>> = Solo::new();

fn begin(task: super::Task) {
    let outer = task.begin();
    SUSPENDED.with(|tasks| tasks.push(outer));
}

fn end() {
    super::Task::end(SUSPENDED.with(Vec::pop).expect("the compiler pairs its calls"));
}
