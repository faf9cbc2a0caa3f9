//! The writing end of a connection. A packet is sealed where it lies, and copied only if the kernel has no room.

use super::frames;
use crate::seal::{Carrier, Lane, Outlet};
use mio::net::TcpStream;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::sync::Arc;

/// Bytes waiting for one peer. Beyond that, packets are dropped.
const MAX_BACKLOG: usize = 32 << 20;

pub struct Outflow {
    pub stream: TcpStream,
    outlet: Arc<Outlet>,
    /// What the kernel has had no room for. The first `written` bytes have gone since.
    backlog: Vec<u8>,
    written: usize,
}

impl Outflow {
    pub fn new(stream: TcpStream, outlet: Arc<Outlet>) -> Self {
        Self { stream, outlet, backlog: Vec::new(), written: 0 }
    }

    pub fn has_room(&self) -> bool {
        self.backlog.len() - self.written < MAX_BACKLOG
    }

    pub fn send(&mut self, lane: Lane, text: &mut [u8]) -> io::Result<()> {
        let (header, tag) = self.outlet.seal_in_place(lane, Carrier::Stream, text);
        let length = frames::length(header.len() + text.len() + tag.as_ref().len());
        let mut pieces = [&length[..], &header, text, tag.as_ref()].map(IoSlice::new);
        let mut rest = &mut pieces[..];
        if self.backlog.is_empty() {
            write(&self.stream, &mut rest)?;
        }
        rest.iter().for_each(|piece| self.backlog.extend_from_slice(piece));
        Ok(())
    }

    pub fn handle_writable(&mut self) -> io::Result<()> {
        self.written += write(&self.stream, &mut &mut [IoSlice::new(&self.backlog[self.written..])][..])?;
        if self.written == self.backlog.len() {
            (self.backlog, self.written) = Default::default();
        } else if self.written >= self.backlog.len() / 2 {
            self.backlog.drain(..std::mem::take(&mut self.written));
        }
        Ok(())
    }
}

/// Writes what fits, takes that off the front of `pieces`, and says how much it was.
fn write(mut stream: &TcpStream, pieces: &mut &mut [IoSlice]) -> io::Result<usize> {
    let mut written = 0;
    while pieces.iter().any(|piece| !piece.is_empty()) {
        let count = match stream.write_vectored(pieces) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            outcome => outcome?,
        };
        IoSlice::advance_slices(pieces, count);
        written += count;
    }
    Ok(written)
}
