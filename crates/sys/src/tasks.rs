//! Starting lockclock's own threads and processes. Any program of the user's may take all that `ulimit -u` allows for a
//! while, which must not end the job.

use rustix::thread::{Timespec, nanosleep};
use std::io;
use std::sync::{Arc, Mutex};
use std::thread::{Builder, JoinHandle};
use std::time::Duration;

const RETRY_GAP: Duration = Duration::from_millis(10);
/// How long it waits before it says so, and how long after that before it gives up.
const REMARK: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(60);
const WAITING: &str = "lockclock: waiting up to a minute to start a thread or a process; raise `ulimit -u`, or run fewer programs\n";

/// Starts a thread that cannot be done without.
pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    let start = starter(work);
    insist(|| start(Builder::new().name(name.into())))
}

/// As [`retry`], for what cannot be done without. It allocates nothing.
pub fn insist<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    match retry(REMARK, &mut attempt) {
        Err(error) if is_shortage(&error) => {
            // There is nowhere else to say it.
            let _ = rustix::io::write(io::stderr(), WAITING.as_bytes());
            retry(PATIENCE, attempt)
        }
        outcome => outcome,
    }
}

/// Tries at least once, and again while the kernel has none to give. Tries are counted, so a suspension uses up no `patience`.
pub fn retry<T>(patience: Duration, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..patience.as_nanos() / RETRY_GAP.as_nanos() {
        match attempt() {
            Err(error) if is_shortage(&error) => {
                _ = nanosleep(&Timespec { tv_sec: 0, tv_nsec: RETRY_GAP.subsec_nanos().into() })
            }
            outcome => return outcome,
        }
    }
    attempt()
}

/// Whether a later try may succeed.
pub fn is_shortage(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EAGAIN)
}

/// A try that fails drops what it was given, so the work is kept where the next finds it.
pub fn starter<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Fn(Builder) -> io::Result<JoinHandle<T>> {
    let kept = Arc::new(Mutex::new(Some(work)));
    move |builder| {
        let kept = kept.clone();
        builder.spawn(move || {
            let work = kept.lock().expect("a panic aborts").take();
            work.expect("only one try succeeds")()
        })
    }
}
