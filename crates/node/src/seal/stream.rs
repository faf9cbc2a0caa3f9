//! A sealed TCP connection that carries whole messages one way, for those who are not nodes.
//!
//! It is Noise's plain use of a stream: a handshake under the job's key, and then numbered pieces. A recording is of
//! no use, since each connection's keys depend on an ephemeral key of the receiver's.

use super::JobKey;
use super::noise::builder;
use snow::{HandshakeState, TransportState};
use socket2::SockRef;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

/// The longest Noise message, and the most that it can carry.
const MAX_SEALED: usize = u16::MAX as usize;
const MAX_PIECE: usize = MAX_SEALED - 16;

/// One end of a connection.
pub struct SealedStream {
    stream: TcpStream,
    noise: TransportState,
    buffer: Vec<u8>,
}

impl SealedStream {
    /// Connects in order to send. Both ends must give the same `identity`. After `patience` without an
    /// acknowledgement, now or later, the connection fails.
    pub fn connect(to: SocketAddr, key: &JobKey, identity: &[u8], patience: Duration) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(&to, patience)?;
        stream.set_nodelay(true)?;
        // Not every kernel has the option, and without it a dead connection only lingers.
        let _ = SockRef::from(&stream).set_tcp_user_timeout(Some(patience));
        Self::shake_hands(
            stream,
            builder(key, identity).build_initiator().map_err(io::Error::other)?,
            patience,
        )
    }

    /// Takes a connection in order to receive.
    pub fn accept(stream: TcpStream, key: &JobKey, identity: &[u8], patience: Duration) -> io::Result<Self> {
        SockRef::from(&stream).set_keepalive(true)?;
        Self::shake_hands(
            stream,
            builder(key, identity).build_responder().map_err(io::Error::other)?,
            patience,
        )
    }

    fn shake_hands(stream: TcpStream, mut noise: HandshakeState, patience: Duration) -> io::Result<Self> {
        let mut buffer = vec![0; 2 + MAX_SEALED];
        stream.set_read_timeout(Some(patience))?;
        while !noise.is_handshake_finished() {
            if noise.is_my_turn() {
                write_piece(&stream, &mut buffer, |out| noise.write_message(&[], out))?;
            } else {
                noise.read_message(read_piece(&stream, &mut buffer)?, &mut []).map_err(io::Error::other)?;
            }
        }
        stream.set_read_timeout(None)?;
        Ok(Self { stream, noise: noise.into_transport_mode().map_err(io::Error::other)?, buffer })
    }

    /// Sends one message. Its last piece is the first that is not full.
    pub fn send(&mut self, message: &[u8]) -> io::Result<()> {
        let end = message.len().is_multiple_of(MAX_PIECE).then_some(&[][..]);
        message.chunks(MAX_PIECE).chain(end).try_for_each(|piece| {
            write_piece(&self.stream, &mut self.buffer, |out| self.noise.write_message(piece, out))
        })
    }

    /// Receives one message.
    pub fn receive(&mut self) -> io::Result<Vec<u8>> {
        let mut message = Vec::new();
        loop {
            let (sealed, start) = (read_piece(&self.stream, &mut self.buffer)?, message.len());
            message.resize(start + sealed.len(), 0);
            let length = self.noise.read_message(sealed, &mut message[start..]).map_err(io::Error::other)?;
            message.truncate(start + length);
            if length < MAX_PIECE {
                return Ok(message);
            }
        }
    }
}

fn write_piece(
    mut stream: &TcpStream,
    buffer: &mut [u8],
    seal: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
) -> io::Result<()> {
    let length = seal(&mut buffer[2..]).map_err(io::Error::other)?;
    buffer[..2].copy_from_slice(&(length as u16).to_le_bytes());
    stream.write_all(&buffer[..2 + length])
}

fn read_piece<'a>(mut stream: &TcpStream, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
    let mut length = [0; 2];
    stream.read_exact(&mut length)?;
    let piece = &mut buffer[..u16::from_le_bytes(length).into()];
    stream.read_exact(piece)?;
    Ok(piece)
}
