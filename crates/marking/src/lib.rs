//! Tells marked, trusted and unknown code apart, for the compiler wrapper, the doctor and the runtime.

pub mod class;
pub mod names;
pub mod note;
pub mod policy;
mod trusted;

pub use trusted::{RACING_GLOBALS, Symbols, name_of_input};
