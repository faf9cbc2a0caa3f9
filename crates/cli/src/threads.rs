//! Starts the command's threads. Any program of the user's may take all that `ulimit -u` allows for a while, and
//! [`std::thread::spawn`] would then abort, and end the job.

use crate::launch::stopwatch::Stopwatch;
use crate::terminal::say;
use lockclock_protocol::job::Ending;
use std::sync::{Arc, Mutex};
use std::thread::{self, Builder, JoinHandle};
use std::time::Duration;
use std::{io, process};

const RETRY_GAP: Duration = Duration::from_millis(10);
/// How long it waits for a thread before it says so, and how long after that before it gives up.
const REMARK: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(60);
const REMEDY: &str = "raise `ulimit -u`, or run fewer programs";

/// For a thread that the command cannot do without. It waits until one can be had, and exits if that takes too long.
pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let start = starter(work);
    let started = retry(REMARK, &start).or_else(|error| {
        say(format_args!("waiting up to {} s to start a thread: {error}; {REMEDY}", PATIENCE.as_secs()));
        retry(PATIENCE, &start)
    });
    started.unwrap_or_else(|error| {
        say(format_args!("cannot start a thread: {error}; {REMEDY}"));
        process::exit(Ending::FAILED)
    })
}

/// For one that it can do without. It tries at least once.
pub fn spawn_within<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    retry(patience, &starter(work))
}

/// Does the work for each thing on a thread of its own, or on this one if no other can be had.
pub fn side_by_side<T: Send + Copy, R: Send>(
    things: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let work = &work;
    thread::scope(|scope| {
        let start = |thing| Builder::new().spawn_scoped(scope, move || work(thing)).map_err(|_| thing);
        let started = Vec::from_iter(things.into_iter().map(start));
        started.into_iter().map(|it| it.map_or_else(work, |it| it.join().expect("a panic aborts"))).collect()
    })
}

/// A try that fails drops what it was given, so the work is kept where the next finds it.
fn starter<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Fn() -> io::Result<JoinHandle<T>> {
    let kept = Arc::new(Mutex::new(Some(work)));
    move || {
        let kept = kept.clone();
        Builder::new().spawn(move || {
            let work = kept.lock().expect("a panic aborts").take();
            work.expect("only one try succeeds")()
        })
    }
}

fn retry<T>(patience: Duration, attempt: &impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut waited = Stopwatch::start();
    loop {
        match attempt() {
            Err(_) if waited.elapsed() < patience => thread::sleep(RETRY_GAP),
            outcome => return outcome,
        }
    }
}
