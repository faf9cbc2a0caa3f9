//! The subcommands that wrap the user's compilers.

use lockclock_compiler::{Language, STEP_COMMAND, run_step, wrap};
use lockclock_node::program::find_library;
use std::ffi::OsString;

#[derive(clap::Subcommand)]
pub enum CompilerCommand {
    /// Compile and link C for lockclock, with cc or $LOCKCLOCK_CC
    Cc(Arguments),
    /// Compile and link C++ for lockclock, with c++ or $LOCKCLOCK_CXX
    #[command(name = "c++")]
    Cxx(Arguments),
    /// Compile and link Fortran for lockclock, with gfortran or $LOCKCLOCK_FC
    Fc(Arguments),
    #[command(name = STEP_COMMAND, hide = true)]
    Step(Arguments),
}

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Arguments {
    /// The compiler's arguments. With -fno-atomic-volatile, volatile accesses stay plain loads and stores
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl CompilerCommand {
    /// Gives the compiler's exit status.
    pub fn execute(self) -> anyhow::Result<u8> {
        // Only `-llockclock` needs the library, and the linker says so if it is missing.
        let library = find_library().ok();
        let (language, given) = match self {
            Self::Cc(given) => (Language::C, given),
            Self::Cxx(given) => (Language::Cxx, given),
            Self::Fc(given) => (Language::Fortran, given),
            Self::Step(given) => return run_step(given.arguments, library.as_deref()),
        };
        wrap(language, given.arguments, library.as_deref())
    }
}
