//! What a thread has been told to do because another is [ending the program](crate::process::ending).

use super::context::{Flag, in_program};
use super::signals;
use lockclock_sys::process::JOB_ENDED;
use std::sync::atomic::AtomicUsize;

/// Whether this process's thread is to halt, and has not yet.
pub static IS_WANTED: Flag = Flag::new();

/// Whether it has halted, at whatever place that was.
pub static IS_HALTED: Flag = Flag::new();

/// How many times it has locked streams with `flockfile`. Others would wait for those where they cannot halt.
pub static STREAM_LOCKS: AtomicUsize = AtomicUsize::new(0);

/// To be called where no stream is in the middle of anything. A thread that only prints is seldom found at such a place.
pub fn take_chance() {
    if IS_WANTED.get() && in_program() {
        signals::raise(JOB_ENDED);
    }
}
