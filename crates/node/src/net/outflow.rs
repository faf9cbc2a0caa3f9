//! The writing end of a connection, and a thread that uses it for a node that has a core to spare.
//!
//! Sealing a large packet and copying it into the kernel is a quarter of what a node spends on it, and all that
//! time its other messages wait.

use super::frames;
use crate::seal::{Carrier, Lane, Outlet};
use mio::net::TcpStream;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::sync::{Arc, Mutex};

/// Bytes waiting for one peer. Beyond that, packets are dropped.
const MAX_BACKLOG: usize = 32 << 20;
/// A smaller packet is written sooner than the courier is woken.
const COURIER_BYTES: usize = 32 << 10;
/// Packets that wait for the courier. The node writes any more itself.
const COURIER_PACKETS: usize = 32;

/// Any thread may write to it. Packets leave whole, in the order in which they are sealed.
pub struct Outflow {
    pub stream: TcpStream,
    outlet: Arc<Outlet>,
    backlog: Mutex<Backlog>,
    broken: AtomicBool,
    /// Counts the packets that found no room, here or in any other connection.
    dropped: Arc<AtomicU64>,
}

/// What the kernel has had no room for.
#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    written: usize,
}

impl Outflow {
    pub fn new(stream: TcpStream, outlet: Arc<Outlet>, dropped: Arc<AtomicU64>) -> Self {
        Self { stream, outlet, backlog: Mutex::default(), broken: false.into(), dropped }
    }

    /// Whether a write has failed. Nothing more is written then.
    pub fn is_broken(&self) -> bool {
        self.broken.load(Relaxed)
    }

    /// Seals a packet where it lies, and writes it.
    pub fn send(&self, lane: Lane, mut text: Vec<u8>) {
        let mut backlog = self.backlog.lock().expect("never poisoned");
        if backlog.bytes.len() - backlog.written >= MAX_BACKLOG {
            self.dropped.fetch_add(1, Relaxed);
            return;
        }
        let (header, tag) = self.outlet.seal_in_place(lane, Carrier::Stream, &mut text);
        let length = frames::length(header.len() + text.len() + tag.as_ref().len());
        let mut pieces = [&length[..], &header, &text, tag.as_ref()].map(IoSlice::new);
        let mut rest = &mut pieces[..];
        if backlog.bytes.is_empty() {
            self.write(&mut rest);
        }
        rest.iter().for_each(|piece| backlog.bytes.extend_from_slice(piece));
    }

    /// The kernel has room again.
    pub fn handle_writable(&self) {
        let Backlog { bytes, written } = &mut *self.backlog.lock().expect("never poisoned");
        *written += self.write(&mut &mut [IoSlice::new(&bytes[*written..])][..]);
        if *written == bytes.len() {
            (*bytes, *written) = Default::default();
        } else if *written >= bytes.len() / 2 {
            bytes.drain(..std::mem::take(written));
        }
    }

    /// Writes what fits, takes that off the front of `pieces`, and says how much it was.
    fn write(&self, pieces: &mut &mut [IoSlice]) -> usize {
        let mut written = 0;
        while pieces.iter().any(|piece| !piece.is_empty()) && !self.is_broken() {
            match (&self.stream).write_vectored(pieces) {
                Ok(count) => {
                    IoSlice::advance_slices(pieces, count);
                    written += count;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(_) => self.broken.store(true, Relaxed),
            }
        }
        written
    }
}

/// Writes large packets, so that the node can go on. They may be overtaken, as any packet may.
pub struct Courier(SyncSender<(Arc<Outflow>, Lane, Vec<u8>)>);

impl Courier {
    pub fn hire() -> io::Result<Self> {
        let (errands, queue) = mpsc::sync_channel::<(Arc<Outflow>, _, _)>(COURIER_PACKETS);
        let serve = move || queue.into_iter().for_each(|(outflow, lane, text)| outflow.send(lane, text));
        std::thread::Builder::new().name("courier".into()).spawn(serve)?;
        Ok(Self(errands))
    }

    pub fn send(&self, outflow: &Arc<Outflow>, lane: Lane, text: Vec<u8>) {
        if text.len() < COURIER_BYTES {
            outflow.send(lane, text);
        } else if let Err(TrySendError::Full((_, _, text))) = self.0.try_send((outflow.clone(), lane, text)) {
            outflow.send(lane, text);
        }
    }
}
