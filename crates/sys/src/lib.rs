//! The system calls under lockclock, each behind a small interface.
//!
//! Whatever a worker uses goes straight to the kernel and not through libc, whose functions
//! `liblockclock.so` replaces and whose `errno` belongs to the program.

pub mod address_space;
pub mod ancestry;
pub mod caller;
pub mod channel;
pub mod clock;
pub mod corner;
pub mod descendants;
pub mod descriptor;
pub mod file_locks;
pub mod file_systems;
pub mod futex;
pub mod guards;
pub mod holds;
pub mod image;
pub mod loading;
pub mod mappings;
pub mod pages;
pub mod pinning;
pub mod platform;
pub mod process;
pub mod signal_board;
pub mod source;
pub mod spin;
pub mod spool;
pub mod stack;
pub mod stand_in;
pub mod stolen;
pub mod tasks;
pub mod turnstile;
pub mod user_signal;
pub mod warden;
pub mod watcher;
