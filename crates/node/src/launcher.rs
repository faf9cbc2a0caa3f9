//! A node's end of its connection to the launcher.
//!
//! Threads do the reading and writing, so that a launcher which is stopped never holds up the node, and
//! a node which is busy still goes when its launcher does.

use crate::control::{self, Notice, Order};
use mio::Waker;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::{io, process};

/// The launcher, as a node sees it.
pub struct Launcher {
    pub orders: Receiver<Order>,
    notices: Sender<Notice>,
    writer: JoinHandle<()>,
    gone: Arc<AtomicBool>,
}

impl Launcher {
    pub fn new(connection: UnixStream, waker: Arc<Waker>) -> io::Result<Self> {
        let (inbox, orders) = mpsc::channel();
        let (notices, outbox) = mpsc::channel::<Notice>();
        let reading = connection.try_clone()?;
        let gone = Arc::new(AtomicBool::new(false));
        let going = gone.clone();
        thread::Builder::new().name("orders".into()).spawn(move || {
            for order in control::messages(reading) {
                let _ = inbox.send(order);
                let _ = waker.wake();
            }
            going.store(true, SeqCst);
            lockclock_sys::descendants::end_descendants(&[]);
            process::exit(1);
        })?;
        let writer = thread::Builder::new().name("notices".into()).spawn(move || {
            let _ = outbox.iter().try_for_each(|notice| control::send(&connection, &notice));
        })?;
        Ok(Self { orders, notices, writer, gone })
    }

    /// Whether the launcher has died, so that the node is killing its workers and is about to exit.
    pub fn is_gone(&self) -> bool {
        self.gone.load(SeqCst)
    }

    pub fn tell(&self, notice: Notice) {
        let _ = self.notices.send(notice);
    }

    /// Waits until the last notice has been written.
    pub fn close(self) {
        drop(self.notices);
        let _ = self.writer.join();
    }
}
