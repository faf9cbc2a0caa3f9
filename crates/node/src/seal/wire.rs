//! Carries the pieces of a [`SealedStream`](super::SealedStream), each behind its length. Under `--link`, each is followed
//! by its timestamp. A connection that is idle has no buffer.

use crate::emulation::{Interface, TIMESTAMP_BYTES, now};
use mio::net::TcpStream;
use std::io::{self, ErrorKind, Read, Write};

const LENGTH_BYTES: usize = size_of::<u16>();
/// The length that no sealed piece has. A byte follows that gives the length of what is not sealed, and no timestamp.
const UNSEALED: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];

pub enum Frame {
    Sealed(Vec<u8>),
    Unsealed(Vec<u8>),
}

/// What the next bytes to come are.
#[derive(Clone, Copy, PartialEq)]
enum Expected {
    Length,
    Piece,
    UnsealedLength,
    Unsealed,
    /// None: the piece is whole, and under `--link` has yet to reach the machine, or to pass its interface.
    Arrival(u64),
    Passage,
}

pub struct Wire {
    pub stream: TcpStream,
    link: Option<Interface>,
    /// With how much has been written, and read.
    outgoing: (Vec<u8>, usize),
    incoming: (Vec<u8>, usize),
    expected: Expected,
    /// Under `--link`, nothing moves before this time.
    held_until: Option<u64>,
}

/// Nothing, if the socket is not ready.
fn unless_blocked(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<Option<usize>> {
    loop {
        match call() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            outcome => return outcome.map(Some),
        }
    }
}

impl Wire {
    pub fn new(stream: TcpStream, link: Option<Interface>) -> Self {
        let (outgoing, incoming) = ((Vec::new(), 0), (vec![0; LENGTH_BYTES], 0));
        Self { stream, link, outgoing, incoming, expected: Expected::Length, held_until: None }
    }

    pub fn held_until(&self) -> Option<u64> {
        self.held_until
    }

    fn is_held(&mut self) -> bool {
        self.held_until.take_if(|until| *until <= now());
        self.held_until.is_some()
    }

    /// Takes a piece of at `most` so many bytes. The last must have been flushed.
    pub fn put(
        &mut self,
        most: usize,
        seal: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
    ) -> io::Result<()> {
        let mut frame = vec![0; LENGTH_BYTES + most + TIMESTAMP_BYTES];
        let length = seal(&mut frame[LENGTH_BYTES..]).map_err(io::Error::other)?;
        frame[..LENGTH_BYTES].copy_from_slice(&(length as u16).to_le_bytes());
        frame.truncate(LENGTH_BYTES + length);
        if let Some(link) = &self.link {
            let timestamp = link.send(length, now());
            frame.extend(timestamp.to_le_bytes());
            self.held_until = Some(link.room_at(timestamp));
        }
        self.outgoing = (frame, 0);
        Ok(())
    }

    pub fn put_unsealed(&mut self, bytes: &[u8]) {
        let length = u8::try_from(bytes.len()).expect("an introduction is short");
        self.outgoing = ([&UNSEALED[..], &[length], bytes].concat(), 0);
    }

    /// Writes what it can, and tells whether that was all.
    pub fn flush(&mut self) -> io::Result<bool> {
        if self.is_held() {
            return Ok(false);
        }
        let (frame, written) = &mut self.outgoing;
        while *written < frame.len() {
            let Some(count) = unless_blocked(|| self.stream.write(&frame[*written..]))? else {
                return Ok(false);
            };
            *written += count;
        }
        self.outgoing = Default::default();
        Ok(true)
    }

    /// For a sender, whose receiver says nothing after the handshake. Fails if the connection has ended.
    pub fn check(&mut self) -> io::Result<()> {
        match unless_blocked(|| self.stream.read(&mut [0]))? {
            Some(_) => Err(ErrorKind::ConnectionAborted.into()),
            None => Ok(()),
        }
    }

    /// The next piece, once all of it has come. Fails if it has more than the `most` bytes.
    pub fn take(&mut self, most: usize) -> io::Result<Option<Frame>> {
        while !self.is_held() && self.fill()? {
            let bytes = &mut self.incoming.0;
            match (self.expected, self.link) {
                (Expected::Length, _) if *bytes == UNSEALED => self.expect(Expected::UnsealedLength, 1),
                (Expected::Length, link) => match usize::from(u16::from_le_bytes([bytes[0], bytes[1]])) {
                    length if length > most => return Err(ErrorKind::InvalidData.into()),
                    length => self.expect(Expected::Piece, length + link.map_or(0, |_| TIMESTAMP_BYTES)),
                },
                (Expected::UnsealedLength, _) => {
                    let length = bytes[0].into();
                    self.expect(Expected::Unsealed, length)
                }
                (Expected::Unsealed, _) => return Ok(Some(Frame::Unsealed(self.finish()))),
                (Expected::Piece, Some(_)) => {
                    let timestamp = u64::from_le_bytes(*bytes.last_chunk().expect("it has been read"));
                    bytes.truncate(bytes.len() - TIMESTAMP_BYTES);
                    (self.expected, self.held_until) = (Expected::Arrival(timestamp), Some(timestamp));
                }
                (Expected::Arrival(timestamp), Some(link)) => {
                    self.held_until = Some(link.receive(bytes.len(), timestamp));
                    self.expected = Expected::Passage;
                }
                (Expected::Piece | Expected::Arrival(_) | Expected::Passage, _) => {
                    return Ok(Some(Frame::Sealed(self.finish())));
                }
            }
        }
        Ok(None)
    }

    /// Reads what it can of what is expected, and tells whether that was all.
    fn fill(&mut self) -> io::Result<bool> {
        let (bytes, read) = &mut self.incoming;
        while *read < bytes.len() {
            let Some(count) = unless_blocked(|| self.stream.read(&mut bytes[*read..]))? else {
                return Ok(false);
            };
            *read += count;
        }
        Ok(true)
    }

    fn expect(&mut self, expected: Expected, length: usize) {
        (self.expected, self.incoming) = (expected, (vec![0; length], 0));
    }

    fn finish(&mut self) -> Vec<u8> {
        let bytes = std::mem::take(&mut self.incoming.0);
        self.expect(Expected::Length, LENGTH_BYTES);
        bytes
    }
}
