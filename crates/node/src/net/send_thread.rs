//! A thread that sends a busy node's datagrams, while that has [cores to itself](crate::reserve).
//!
//! The kernel takes a datagram all the way to the network's device, or to its receiver's socket, within the sender's system call. That is a
//! third of a node's time. The thread spins while batches come thick and fast. When they do not it sleeps, and the node sends them itself.

use rustix::process::Pid;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// The thread sleeps after this long with nothing to do.
const PATIENCE: Duration = Duration::from_millis(1);
/// It is called back by this many batches in a row, each within [`MOMENT`] of the last.
const RUSH: u32 = 16;
const MOMENT: Duration = Duration::from_micros(200);
/// With so many batches unsent it is not getting a core, and the node sends the next itself.
const MOST_UNSENT: u64 = 32;

/// On cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

#[derive(Default)]
struct Shown {
    id: OnceLock<Pid>,
    is_on_duty: AtomicBool,
    sent: Apart<AtomicU64>,
}

pub struct SendThread<Batch> {
    batches: Sender<Batch>,
    /// Those that it has sent, for their buffers.
    spent: Receiver<Batch>,
    shown: Arc<Shown>,
    given: u64,
    /// How many it was last known to have sent.
    sent: u64,
    is_eager: bool,
    /// The batches in a row that the node has sent itself, and when it sent the last.
    rush: u32,
    last: Instant,
}

impl<Batch: Default + Send + 'static> SendThread<Batch> {
    /// It has `send` empty each batch. One that `is_eager` is wanted for all, so that tests reach it under any load.
    pub fn start(send: impl Fn(&mut Batch) + Send + 'static, is_eager: bool) -> io::Result<Self> {
        let ((batches, queue), (back, spent)) = (mpsc::channel(), mpsc::channel());
        let shown = Arc::new(Shown::default());
        let threads = shown.clone();
        lockclock_sys::tasks::spawn("send thread", move || serve(&queue, &back, &threads, send))?;
        Ok(Self { batches, spent, shown, given: 0, sent: 0, is_eager, rush: 0, last: Instant::now() })
    }

    /// Whether it should be given the next batch.
    pub fn is_wanted(&mut self) -> bool {
        if self.shown.is_on_duty.load(Relaxed) {
            if self.given - self.sent >= MOST_UNSENT {
                self.sent = self.shown.sent.0.load(Relaxed);
            }
            return self.given - self.sent < MOST_UNSENT;
        }
        let now = Instant::now();
        self.rush = if now - std::mem::replace(&mut self.last, now) < MOMENT { self.rush + 1 } else { 0 };
        self.rush >= RUSH || self.is_eager
    }

    /// Leaves an empty one in its place.
    pub fn give(&mut self, batch: &mut Batch) {
        let full = std::mem::replace(batch, self.spent.try_recv().unwrap_or_default());
        self.batches.send(full).expect("the thread stays until it is dropped");
        (self.given, self.rush) = (self.given + 1, 0);
    }
}

impl<Batch> SendThread<Batch> {
    /// Its id, once it runs.
    pub fn id(&self) -> Option<Pid> {
        self.shown.id.get().copied()
    }

    /// The batches that it has been given.
    pub fn given(&self) -> u64 {
        self.given
    }

    /// Returns once all that it has been given is with the kernel.
    pub fn catch_up(&self) {
        while self.shown.sent.0.load(Acquire) < self.given {
            rustix::thread::sched_yield();
        }
    }
}

impl<Batch> Drop for SendThread<Batch> {
    fn drop(&mut self) {
        self.catch_up();
    }
}

fn serve<Batch>(queue: &Receiver<Batch>, back: &Sender<Batch>, shown: &Shown, send: impl Fn(&mut Batch)) {
    shown.id.get_or_init(rustix::thread::gettid);
    while let Ok(first) = queue.recv() {
        shown.is_on_duty.store(true, Relaxed);
        let (mut next, mut last) = (Some(first), Instant::now());
        while next.is_some() || last.elapsed() < PATIENCE {
            if let Some(mut batch) = next {
                send(&mut batch);
                shown.sent.0.fetch_add(1, Release);
                if back.send(batch).is_err() {
                    return;
                }
                last = Instant::now();
            } else {
                rustix::thread::sched_yield();
            }
            next = queue.try_recv().ok();
        }
        shown.is_on_duty.store(false, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Mutex;

    #[test]
    fn all_that_it_is_given_has_left_in_order_once_it_is_dropped() {
        let sent = Arc::new(Mutex::new(Vec::new()));
        let wire = sent.clone();
        let mut thread = SendThread::start(move |batch| wire.lock().unwrap().append(batch), false).unwrap();
        let mut batch = Vec::new();
        for number in 0..1000 {
            batch.push(number);
            thread.give(&mut batch);
        }
        drop(thread);
        assert!(batch.is_empty() && sent.lock().unwrap().iter().copied().eq(0..1000));
    }
}
