//! What every other part of threads mode stands on. Nothing here uses anything outside this folder.

pub mod actions;
pub mod commons;
pub mod context;
pub mod cores;
pub mod image;
pub mod layout;
pub mod program;
pub mod signal_set;
pub mod system_call;
pub mod trampolines;
pub mod variadic;
