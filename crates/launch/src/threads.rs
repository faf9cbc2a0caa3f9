//! Starts the command's threads. Any program of the user's may take all that `ulimit -u` allows for a while, and
//! [`std::thread::spawn`] would then abort, and end the job.

use crate::terminal::say;
use lockclock_protocol::job::Ending;
use lockclock_sys::tasks;
use std::thread::{self, Builder, JoinHandle};
use std::time::Duration;
use std::{io, process};

/// For a thread that the command cannot do without. It waits until one can be had, and exits if that takes too long.
pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let start = tasks::starter(work);
    tasks::insist(|| start(Builder::new())).unwrap_or_else(|error| {
        say(format_args!("cannot start a thread: {error}; raise `ulimit -u`, or run fewer programs"));
        process::exit(Ending::FAILED)
    })
}

/// For one that it can do without. It tries at least once.
pub fn spawn_within<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    let start = tasks::starter(work);
    tasks::retry(patience, || start(Builder::new()))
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
