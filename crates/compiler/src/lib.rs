//! `lockclock cc`, `c++` and `fc`: the user's compiler, made to show the runtime every atomic access.
//!
//! # Why it is safe
//!
//! The compiler's own driver reads the command line, and only the steps that it plans come here. So no option or kind of input
//! can be misread. Compiling turns atomic and `volatile` accesses into calls of libatomic's functions, which the runtime
//! replaces, and leaves a note in the object. Linking asks the linker what it really took in, and writes a verdict that names
//! each input without that note. Whatever goes past these steps has no note or no verdict, and is therefore unknown.

/// A regular expression that is compiled once.
macro_rules! regex {
    ($pattern:expr) => {{
        static COMPILED: std::sync::LazyLock<regex::Regex> =
            std::sync::LazyLock::new(|| regex::Regex::new($pattern).expect("the pattern is valid"));
        &*COMPILED
    }};
}

mod clang;
mod devito;
mod driver;
mod gcc;
mod handwritten;
mod header;
mod link;
mod notes;
mod orders;
mod own_options;
mod step;
mod tally;
mod text;

pub use driver::{Language, wrap};
pub use gcc::{STEP_COMMAND, run_step};
