//! What every other part stands on: the address space, the loaded files, the runtime's own shared records, and the
//! kernel's and libc's interfaces.

pub mod actions;
pub mod arenas;
pub mod clock;
pub mod commons;
pub mod complaints;
pub mod context;
pub mod cores;
pub mod cuts;
pub mod detours;
pub mod dispositions;
pub mod errors;
pub mod file_systems;
pub mod guards;
pub mod halting;
pub mod image;
pub mod interposers;
pub mod iostreams;
pub mod layout;
pub mod locales;
pub mod neighbours;
pub mod outer_sections;
pub mod own_addresses;
pub mod patience;
pub mod program;
pub mod provisos;
pub mod registrations;
pub mod rights;
pub mod signal_set;
pub mod signalfd;
pub mod signals;
pub mod signature;
pub mod single_thread;
mod snapshot;
pub mod spans;
pub mod stack;
mod stop;
pub mod stores;
pub mod stream_fields;
mod stream_words;
pub mod system_call;
pub mod system_calls;
pub mod trampolines;
pub mod unlisted_children;
pub mod unused_words;

pub use stop::{stop, stop_with};
