//! Interposers for the C library's functions on streams, paths and strings.

pub mod clocks;
pub mod spawn_texts;
pub mod stdio;
mod system;
mod tokens;
mod whole_calls;
