//! Interposers for the C library's functions on streams, paths and strings.

pub mod clocks;
mod cxx_indices;
pub mod spawn_texts;
pub mod stdio;
mod stream_locks;
mod system;
mod tokens;
mod whole_calls;
