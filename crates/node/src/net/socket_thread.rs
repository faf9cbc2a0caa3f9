//! A thread that sends and receives a busy node's datagrams, while that has [cores to itself](crate::reserve).
//!
//! The kernel takes a datagram all the way to the network's device, or to its receiver's socket, within the sender's system call. That and
//! receiving are nearly half of a node's time. The thread spins while batches come thick and fast. When they do not it sleeps, and the node
//! makes those calls itself. So it does while the thread gets no core, which therefore delays only what it has in its hands.

use crate::clock::now;
use lockclock_protocol::Time;
use rustix::process::Pid;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

/// The thread sleeps after this long with nothing to send.
const PATIENCE: Duration = Duration::from_millis(1);
/// It is called back by this many batches in a row, each within [`MOMENT`] of the last.
const RUSH: u32 = 16;
/// If it has not read the socket for so long, the node does.
const MOMENT: Duration = Duration::from_micros(200);
/// With so many batches unsent it is not getting a core, and the node sends the next itself.
const MOST_UNSENT: u64 = 32;
/// With so many bytes that the node has not taken, it leaves the rest in the socket.
const MOST_UNTAKEN: usize = 256 << 10;

/// Datagrams that have been received.
#[derive(Default)]
pub struct Arrivals {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
    /// The datagrams that have been taken, and their bytes.
    taken: (usize, usize),
}

impl Arrivals {
    pub fn add(&mut self, datagram: &[u8]) {
        self.bytes.extend_from_slice(datagram);
        self.lengths.push(datagram.len());
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    /// Takes the first, or half of them if there are many. What follows from one then leaves before the next is read, unless the node is behind.
    pub fn take_some(&mut self, mut take: impl FnMut(&mut [u8])) {
        let (count, offset) = &mut self.taken;
        let left = &self.lengths[*count..];
        for &length in left.iter().take(1.max(left.len() / 2)) {
            take(&mut self.bytes[*offset..][..length]);
            (*count, *offset) = (*count + 1, *offset + length);
        }
        if *count == self.lengths.len() {
            self.bytes.clear();
            self.lengths.clear();
            self.taken = (0, 0);
        }
    }
}

/// What the thread does with the socket.
pub trait Port: Send + 'static {
    type Batch: Default + Send;

    /// Empties the batch.
    fn send(&mut self, batch: &mut Self::Batch);

    /// Reads what has come, and tells whether anything has.
    fn receive(&mut self) -> bool;

    /// Hands that over.
    fn deliver(&mut self, arrivals: &mut Arrivals);
}

/// On cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

#[derive(Default)]
struct Shared {
    id: OnceLock<Pid>,
    is_on_duty: AtomicBool,
    /// The node spins, and so will see what the thread receives.
    is_watched: AtomicBool,
    sent: Apart<AtomicU64>,
    /// When it last read the socket.
    looked: Apart<AtomicU64>,
    /// The bytes among the arrivals, and one more for each of them.
    arrivals: Apart<(AtomicU64, Mutex<Arrivals>)>,
}

pub struct SocketThread<Batch> {
    batches: Sender<Batch>,
    /// Those that it has sent, for their buffers.
    spent: Receiver<Batch>,
    shared: Arc<Shared>,
    given: u64,
    /// How many it was last known to have sent.
    sent: u64,
    /// The batches in a row that the node has sent itself, and when it sent the last.
    rush: u32,
    is_eager: bool,
    last: Time,
    /// Until then it is known to have read the socket lately.
    trusted_until: Time,
}

impl<Batch: Default + Send + 'static> SocketThread<Batch> {
    /// One that `is_eager` is wanted for every batch, so that tests reach it under any load.
    pub fn start(port: impl Port<Batch = Batch>, is_eager: bool) -> io::Result<Self> {
        let ((batches, queue), (back, spent)) = (mpsc::channel(), mpsc::channel());
        let shared = Arc::new(Shared::default());
        let threads = shared.clone();
        lockclock_sys::tasks::spawn("socket thread", move || serve(&queue, &back, &threads, port))?;
        Ok(Self {
            batches,
            spent,
            shared,
            given: 0,
            sent: 0,
            rush: 0,
            is_eager,
            last: Time(0),
            trusted_until: Time(0),
        })
    }

    /// Whether it should be given the next batch.
    pub fn is_wanted(&mut self) -> bool {
        if self.is_on_duty() {
            if self.given - self.sent >= MOST_UNSENT {
                self.sent = self.shared.sent.0.load(Relaxed);
            }
            return self.given - self.sent < MOST_UNSENT;
        }
        let now = now();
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

impl<Batch> SocketThread<Batch> {
    pub fn id(&self) -> Option<Pid> {
        self.shared.id.get().copied()
    }

    /// While it is, datagrams may come to [`Self::take_arrivals`] without any event.
    pub fn is_on_duty(&self) -> bool {
        self.shared.is_on_duty.load(Acquire)
    }

    /// Has it receive, and tells whether the node need not.
    pub fn listens(&mut self, now: Time) -> bool {
        if !self.is_on_duty() {
            return false;
        }
        self.set_watched(true);
        if now >= self.trusted_until {
            self.trusted_until = Time(self.shared.looked.0.load(Acquire)) + MOMENT;
        }
        now < self.trusted_until
    }

    /// It receives only for a node that does not sleep.
    pub fn set_watched(&self, is_watched: bool) {
        if self.shared.is_watched.load(Relaxed) != is_watched {
            self.shared.is_watched.store(is_watched, Relaxed);
        }
    }

    pub fn has_arrivals(&self) -> bool {
        self.shared.arrivals.0.0.load(Acquire) > 0
    }

    /// Swaps them for `own`, if that is empty.
    pub fn take_arrivals(&self, own: &mut Arrivals) {
        if own.is_empty() && self.has_arrivals() {
            let (size, arrivals) = &self.shared.arrivals.0;
            let mut arrivals = arrivals.lock().expect("a panic aborts");
            std::mem::swap(&mut *arrivals, own);
            size.store(0, Relaxed);
        }
    }

    /// Returns once all that it has been given is with the kernel.
    pub fn catch_up(&self) {
        while self.shared.sent.0.load(Acquire) < self.given {
            rustix::thread::sched_yield();
        }
    }
}

impl<Batch> Drop for SocketThread<Batch> {
    fn drop(&mut self) {
        self.set_watched(false);
        self.catch_up();
    }
}

impl Shared {
    /// Tells whether anything has come.
    fn receive(&self, port: &mut impl Port, now: Time) -> bool {
        let (size, arrivals) = &self.arrivals.0;
        if !self.is_watched.load(Relaxed) || size.load(Relaxed) >= MOST_UNTAKEN as u64 {
            return false;
        }
        let has_come = port.receive();
        if has_come {
            let mut arrivals = arrivals.lock().expect("a panic aborts");
            port.deliver(&mut arrivals);
            size.store((arrivals.bytes.len() + arrivals.lengths.len()) as u64, Release);
        }
        self.looked.0.store(now.0, Release);
        has_come
    }
}

fn serve<P: Port>(queue: &Receiver<P::Batch>, back: &Sender<P::Batch>, shared: &Shared, mut port: P) {
    shared.id.get_or_init(rustix::thread::gettid);
    while let Ok(first) = queue.recv() {
        shared.is_on_duty.store(true, Release);
        let (mut next, mut last) = (Some(first), now());
        loop {
            let time = now();
            let has_received = shared.receive(&mut port, time);
            if let Some(mut batch) = next.take().or_else(|| queue.try_recv().ok()) {
                port.send(&mut batch);
                shared.sent.0.fetch_add(1, Release);
                if back.send(batch).is_err() {
                    return;
                }
                last = time;
            } else if time >= last + PATIENCE {
                break;
            } else if !has_received {
                rustix::thread::sched_yield();
            }
        }
        shared.is_on_duty.store(false, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Receives what it has sent.
    struct Loop {
        sent: Arc<Mutex<Vec<u8>>>,
        delivered: usize,
    }

    impl Port for Loop {
        type Batch = Vec<u8>;

        fn send(&mut self, batch: &mut Vec<u8>) {
            self.sent.lock().unwrap().append(batch);
        }

        fn receive(&mut self) -> bool {
            self.delivered < self.sent.lock().unwrap().len()
        }

        fn deliver(&mut self, arrivals: &mut Arrivals) {
            let sent = self.sent.lock().unwrap();
            sent[std::mem::replace(&mut self.delivered, sent.len())..]
                .iter()
                .for_each(|&it| arrivals.add(&[it]));
        }
    }

    fn start() -> (SocketThread<Vec<u8>>, Arc<Mutex<Vec<u8>>>) {
        let sent = Arc::<Mutex<Vec<u8>>>::default();
        (SocketThread::start(Loop { sent: sent.clone(), delivered: 0 }, false).unwrap(), sent)
    }

    #[test]
    fn all_that_it_is_given_has_left_in_order_once_it_is_dropped() {
        let (mut thread, sent) = start();
        (0..=u8::MAX).for_each(|number| thread.give(&mut vec![number]));
        assert!(!thread.has_arrivals());
        drop(thread);
        assert!(sent.lock().unwrap().iter().copied().eq(0..=u8::MAX));
    }

    #[test]
    fn what_it_receives_is_taken_once_and_in_order() {
        let (mut thread, _) = start();
        let (mut arrivals, mut taken) = (Arrivals::default(), Vec::new());
        thread.set_watched(true);
        for number in 0..=u8::MAX {
            thread.give(&mut vec![number]);
            thread.take_arrivals(&mut arrivals);
            arrivals.take_some(|datagram| taken.extend_from_slice(datagram));
        }
        thread.give(&mut Vec::new());
        thread.catch_up();
        while thread.has_arrivals() || !arrivals.is_empty() {
            thread.take_arrivals(&mut arrivals);
            arrivals.take_some(|datagram| taken.extend_from_slice(datagram));
        }
        assert!(taken.into_iter().eq(0..=u8::MAX));
    }
}
