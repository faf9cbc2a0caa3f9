//! A sealed TCP connection that carries whole messages one way, for those who are not nodes.
//!
//! It is Noise's plain use of a stream: a handshake under the job's key, and then numbered pieces. A recording is of
//! no use, since each connection's keys depend on an ephemeral key of the receiver's.

use super::JobKey;
use super::noise::builder;
use crate::emulation::{Interface, TIMESTAMP_BYTES};
use crate::net::limit_segments;
use snow::{HandshakeState, TransportState};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

/// The longest Noise message, and the most that it can carry.
const MAX_SEALED: usize = u16::MAX as usize;
const MAX_PIECE: usize = MAX_SEALED - 16;

/// How often a sender makes sure of a connection that is idle.
const PROBE_GAP: Duration = Duration::from_secs(2);

/// One end of a connection.
pub struct SealedStream {
    wire: Wire,
    noise: TransportState,
    buffer: Vec<u8>,
}

impl SealedStream {
    /// Connects in order to send. Both ends must give the same `identity`. After `patience` without an
    /// acknowledgement, now or later, the connection fails.
    pub fn connect(
        to: SocketAddr,
        key: &JobKey,
        identity: &[u8],
        patience: Duration,
        link: Option<Interface>,
        mtu: Option<usize>,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(to), Type::STREAM, None)?;
        limit_segments(&socket, to, mtu)?;
        socket.connect_timeout(&to.into(), patience)?;
        socket.set_tcp_nodelay(true)?;
        // Not every kernel has the option, and without it a dead connection only lingers.
        let _ = socket.set_tcp_user_timeout(Some(patience));
        // The receiver may lose the connection when all has been acknowledged. Only a probe shows that here.
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_GAP).with_interval(PROBE_GAP))?;
        Self::shake_hands(
            Wire { stream: Arc::new(socket.into()), link },
            builder(key, identity).build_initiator().map_err(io::Error::other)?,
            patience,
        )
    }

    /// Takes a connection in order to receive.
    pub fn accept(
        stream: Arc<TcpStream>,
        key: &JobKey,
        identity: &[u8],
        patience: Duration,
        link: Option<Interface>,
    ) -> io::Result<Self> {
        SockRef::from(&*stream).set_keepalive(true)?;
        Self::shake_hands(
            Wire { stream, link },
            builder(key, identity).build_responder().map_err(io::Error::other)?,
            patience,
        )
    }

    fn shake_hands(wire: Wire, mut noise: HandshakeState, patience: Duration) -> io::Result<Self> {
        let mut buffer = vec![0; 2 + MAX_SEALED + TIMESTAMP_BYTES];
        wire.stream.set_read_timeout(Some(patience))?;
        while !noise.is_handshake_finished() {
            if noise.is_my_turn() {
                wire.write_piece(&mut buffer, |out| noise.write_message(&[], out))?;
            } else {
                noise.read_message(wire.read_piece(&mut buffer)?, &mut []).map_err(io::Error::other)?;
            }
        }
        wire.stream.set_read_timeout(None)?;
        Ok(Self { wire, noise: noise.into_transport_mode().map_err(io::Error::other)?, buffer })
    }

    /// Sends one message as it is encoded, so that a large one is never copied whole. Its last piece is the first that
    /// is not full.
    pub fn send(&mut self, message: &impl serde::Serialize) -> io::Result<()> {
        let mut pieces = Pieces { stream: self, piece: Vec::new() };
        postcard::to_io(message, &mut pieces).map_err(io::Error::other)?;
        pieces.send()
    }

    /// Fails if the connection has ended, perhaps with messages that were sent and never received.
    pub fn check(&self) -> io::Result<()> {
        use rustix::net::{RecvFlags, recv};
        // A receiver says nothing after the handshake.
        match recv(&*self.wire.stream, &mut [0], RecvFlags::DONTWAIT) {
            Err(rustix::io::Errno::AGAIN | rustix::io::Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
            Ok(_) => Err(io::ErrorKind::ConnectionAborted.into()),
        }
    }

    /// Receives one message.
    pub fn receive(&mut self) -> io::Result<Vec<u8>> {
        let mut message = Vec::new();
        loop {
            let (sealed, start) = (self.wire.read_piece(&mut self.buffer)?, message.len());
            message.resize(start + sealed.len(), 0);
            let length = self.noise.read_message(sealed, &mut message[start..]).map_err(io::Error::other)?;
            message.truncate(start + length);
            if length < MAX_PIECE {
                return Ok(message);
            }
        }
    }
}

/// Cuts what is written into pieces, and sends each that is full.
struct Pieces<'a> {
    stream: &'a mut SealedStream,
    piece: Vec<u8>,
}

impl Pieces<'_> {
    fn send(&mut self) -> io::Result<()> {
        let SealedStream { wire, noise, buffer } = self.stream;
        wire.write_piece(buffer, |out| noise.write_message(&self.piece, out))?;
        self.piece.clear();
        Ok(())
    }
}

impl Write for Pieces<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = bytes.len().min(MAX_PIECE - self.piece.len());
        self.piece.extend_from_slice(&bytes[..count]);
        if self.piece.len() == MAX_PIECE {
            self.send()?;
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Carries pieces, each behind its length. Under `--link`, each is followed by its timestamp.
struct Wire {
    stream: Arc<TcpStream>,
    link: Option<Interface>,
}

impl Wire {
    fn write_piece(
        &self,
        buffer: &mut [u8],
        seal: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
    ) -> io::Result<()> {
        let length = seal(&mut buffer[2..]).map_err(io::Error::other)?;
        buffer[..2].copy_from_slice(&(length as u16).to_le_bytes());
        let mut end = 2 + length;
        if let Some(link) = &self.link {
            buffer[end..][..TIMESTAMP_BYTES].copy_from_slice(&link.send_blocking(length).to_le_bytes());
            end += TIMESTAMP_BYTES;
        }
        (&*self.stream).write_all(&buffer[..end])
    }

    fn read_piece<'a>(&self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let (mut stream, mut length) = (&*self.stream, [0; 2]);
        stream.read_exact(&mut length)?;
        let piece = &mut buffer[..u16::from_le_bytes(length).into()];
        stream.read_exact(piece)?;
        if let Some(link) = &self.link {
            let mut timestamp = [0; TIMESTAMP_BYTES];
            stream.read_exact(&mut timestamp)?;
            link.receive_blocking(piece.len(), u64::from_le_bytes(timestamp));
        }
        Ok(piece)
    }
}
