//! A thread that wakes workers for a busy node, where there is a core to spare for it.
//!
//! Waking a process whose core has gone idle costs the waker an interrupt, which in a virtual machine is
//! tens of microseconds: twice that in every section was half of a node's time. The wake thread spins while
//! wake-ups come thick and fast. When they do not it sleeps, and the node makes them itself.

use super::layout::{Mapped, Wires};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

/// The wake thread sleeps after this long with nothing to do.
const PATIENCE: Duration = Duration::from_micros(500);
/// It is called back by this many wake-ups in a row, each within [`PATIENCE`] of the last.
const RUSH: u32 = 32;

pub(super) struct WakeThread {
    errands: Sender<Arc<Mapped<Wires>>>,
    on_duty: Arc<AtomicBool>,
    /// The wake-ups in a row that the node has made itself, and when it made the last.
    rush: u32,
    last: Instant,
}

impl WakeThread {
    pub fn hire() -> io::Result<Self> {
        let (errands, queue) = mpsc::channel();
        let on_duty = Arc::new(AtomicBool::new(false));
        let flag = on_duty.clone();
        crate::tasks::spawn("wake thread", move || serve(&queue, &flag))?;
        Ok(Self { errands, on_duty, rush: 0, last: Instant::now() })
    }

    pub fn wake(&mut self, wires: &Arc<Mapped<Wires>>) {
        if !wires.news.has_sleeper() {
            return;
        }
        if !self.on_duty.load(Relaxed) {
            let now = Instant::now();
            self.rush =
                if now - std::mem::replace(&mut self.last, now) < PATIENCE { self.rush + 1 } else { 0 };
            if self.rush < RUSH {
                return wires.news.wake();
            }
            self.rush = 0;
        }
        self.errands.send(wires.clone()).expect("the wake thread stays until it is dropped");
    }
}

fn serve(queue: &Receiver<Arc<Mapped<Wires>>>, on_duty: &AtomicBool) {
    while let Ok(wires) = queue.recv() {
        on_duty.store(true, Relaxed);
        wires.news.wake();
        let mut last = Instant::now();
        while last.elapsed() < PATIENCE {
            if let Ok(wires) = queue.try_recv() {
                wires.news.wake();
                last = Instant::now();
            } else {
                // A worker that it has woken may have been put on this very core.
                rustix::thread::sched_yield();
            }
        }
        on_duty.store(false, Relaxed);
    }
}
