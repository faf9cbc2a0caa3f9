//! The harness of the end-to-end tests: compiles C programs, and runs jobs with the command that `make quick` has built.
//!
//! Under root, everything that a test starts runs as an ordinary user.
//!
//! ```no_run
//! let sandbox = lockclock_tests::Sandbox::new();
//! sandbox.compile_ranks("tests/programs/counter.c");
//! let stdout = sandbox.run("run --nodes 3 --ranks 6 -- ./counter 100").success();
//! ```

mod hangs;
mod process;
mod sandbox;
mod setting;
mod trips;

pub use process::{Finished, Running, Signal, eventually, is_alive, signal};
pub use sandbox::{Sandbox, has_libraries, installed, repository};
pub use setting::{builds_are_plain, built, note_fault, seed};
pub use trips::{Constructs, Counts};
