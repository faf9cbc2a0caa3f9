//! A node's end of its connection to the launcher.
//!
//! Threads do the reading and writing, so that a launcher which is stopped never holds up the node, and
//! a node which is busy still goes when its launcher does.

use crate::control::{self, Notice, Order};
use mio::Waker;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;
use std::{io, process};

/// With this many notices unwritten, the launcher counts as behind.
const MAX_BACKLOG: usize = 8;

/// The launcher, as a node sees it.
pub struct Launcher {
    pub orders: Receiver<Order>,
    notices: Arc<Sender<Notice>>,
    writer: JoinHandle<()>,
    backlog: Arc<AtomicUsize>,
    gone: Arc<AtomicBool>,
}

impl Launcher {
    pub fn new(connection: UnixStream, waker: Arc<Waker>) -> io::Result<Self> {
        let (inbox, orders) = mpsc::channel();
        let (notices, outbox) = mpsc::channel::<Notice>();
        let reading = connection.try_clone()?;
        let gone = Arc::new(AtomicBool::new(false));
        let going = gone.clone();
        lockclock_sys::tasks::spawn("orders", move || {
            for order in control::messages(reading) {
                let _ = inbox.send(order);
                let _ = waker.wake();
            }
            going.store(true, SeqCst);
            lockclock_sys::descendants::end_descendants(&[]);
            process::exit(1);
        })?;
        let backlog = Arc::new(AtomicUsize::new(0));
        let unwritten = backlog.clone();
        let writer = lockclock_sys::tasks::spawn("notices", move || {
            let _ = outbox.iter().try_for_each(|notice| {
                control::send(&connection, &notice).inspect(|()| _ = unwritten.fetch_sub(1, SeqCst))
            });
        })?;
        Ok(Self { orders, notices: Arc::new(notices), writer, backlog, gone })
    }

    /// Whether the launcher has died, so that the node is killing its workers and is about to exit.
    pub fn is_gone(&self) -> bool {
        self.gone.load(SeqCst)
    }

    /// Whether notices are piling up, so that any which can wait should.
    pub fn is_behind(&self) -> bool {
        self.backlog.load(SeqCst) >= MAX_BACKLOG
    }

    pub fn tell(&self, notice: Notice) {
        self.backlog.fetch_add(1, SeqCst);
        let _ = self.notices.send(notice);
    }

    /// Gives another thread a way to tell it something that can be left out, for as long as this lasts.
    pub fn teller(&self) -> impl Fn(Notice) + Send + use<> {
        let (notices, backlog) = (Arc::downgrade(&self.notices), self.backlog.clone());
        move |notice| {
            if let Some(notices) = notices.upgrade().filter(|_| backlog.load(SeqCst) < MAX_BACKLOG) {
                backlog.fetch_add(1, SeqCst);
                let _ = notices.send(notice);
            }
        }
    }

    /// Waits until the last notice has been written.
    pub fn close(self) {
        drop(self.notices);
        let _ = self.writer.join();
    }
}
