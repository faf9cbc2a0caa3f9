//! Interposers for the C library's functions on streams, paths and strings.

mod accounts;
mod character_classes;
pub mod clocks;
mod conversions;
mod cxx_indices;
mod cxx_locales;
pub mod long_texts;
mod options;
pub mod spawn_texts;
pub mod stdio;
mod stream_locks;
mod system;
mod system_log;
mod tokens;
mod whole_calls;
