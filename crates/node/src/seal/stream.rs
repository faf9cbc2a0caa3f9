//! A sealed TCP connection that carries whole messages one way, for those who are not nodes.
//!
//! It is Noise's plain use of a stream: a handshake under the job's key, and then numbered pieces. A recording is of
//! no use, since each connection's keys depend on an ephemeral key of the receiver's.

use super::JobKey;
use super::noise::builder;
use crate::emulation::{Interface, TIMESTAMP_BYTES};
use crate::net::limit_segments;
use snow::{HandshakeState, TransportState};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

/// The most that a Noise message can carry, and the most that sealing adds, which is in a handshake.
const MAX_PIECE: usize = u16::MAX as usize - 16;
const MAX_OVERHEAD: usize = 64;
/// So much is read ahead, so that a small message takes one call.
const READ_AHEAD: usize = 1024;

/// How often a sender makes sure of a connection that is idle.
const PROBE_GAP: Duration = Duration::from_secs(2);

/// One end of a connection.
pub struct SealedStream {
    wire: Wire,
    noise: TransportState,
}

impl SealedStream {
    /// Connects in order to send. Both ends must give the same `identity`. After `patience` without an
    /// acknowledgement, now or later, the connection fails.
    pub async fn connect(
        to: SocketAddr,
        key: &JobKey,
        identity: &[u8],
        patience: Duration,
        link: Option<Interface>,
        mtu: Option<usize>,
    ) -> io::Result<Self> {
        let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        limit_segments(&SockRef::from(&socket), to, mtu)?;
        let stream = timeout(patience, socket.connect(to)).await??;
        stream.set_nodelay(true)?;
        // Not every kernel has the option, and without it a dead connection only lingers.
        let _ = SockRef::from(&stream).set_tcp_user_timeout(Some(patience));
        // The receiver may lose the connection when all has been acknowledged. Only a probe shows that here.
        SockRef::from(&stream)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_GAP).with_interval(PROBE_GAP))?;
        let noise = builder(key, identity).build_initiator().map_err(io::Error::other)?;
        timeout(patience, Self::shake_hands(stream, link, noise)).await?
    }

    /// Takes a connection in order to receive.
    pub async fn accept(
        stream: TcpStream,
        key: &JobKey,
        identity: &[u8],
        patience: Duration,
        link: Option<Interface>,
    ) -> io::Result<Self> {
        SockRef::from(&stream).set_keepalive(true)?;
        let noise = builder(key, identity).build_responder().map_err(io::Error::other)?;
        timeout(patience, Self::shake_hands(stream, link, noise)).await?
    }

    async fn shake_hands(
        stream: TcpStream,
        link: Option<Interface>,
        mut noise: HandshakeState,
    ) -> io::Result<Self> {
        let mut wire =
            Wire { stream: BufReader::with_capacity(READ_AHEAD, stream), link, buffer: Vec::new() };
        while !noise.is_handshake_finished() {
            if noise.is_my_turn() {
                wire.write_piece(&[], |piece, out| noise.write_message(piece, out)).await?;
            } else {
                noise.read_message(wire.read_piece().await?, &mut []).map_err(io::Error::other)?;
            }
        }
        Ok(Self { wire, noise: noise.into_transport_mode().map_err(io::Error::other)? })
    }

    /// Sends one message. Its last piece is the first that is not full.
    pub async fn send(&mut self, message: &[u8]) -> io::Result<()> {
        for start in (0..=message.len()).step_by(MAX_PIECE) {
            let piece = &message[start..message.len().min(start + MAX_PIECE)];
            self.wire.write_piece(piece, |piece, out| self.noise.write_message(piece, out)).await?;
        }
        Ok(())
    }

    /// For a sender. Returns when the connection has ended, perhaps with messages that were sent and never received.
    pub async fn closed(&mut self) -> io::Error {
        // A receiver says nothing after the handshake.
        self.wire.stream.read(&mut [0]).await.err().unwrap_or(io::ErrorKind::ConnectionAborted.into())
    }

    /// Receives one message, in place of the last.
    pub async fn receive<'a>(&mut self, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let mut end = 0;
        loop {
            let sealed = self.wire.read_piece().await?;
            let room = &mut first_bytes(buffer, end + sealed.len())[end..];
            let length = self.noise.read_message(sealed, room).map_err(io::Error::other)?;
            end += length;
            if length < MAX_PIECE {
                return Ok(&buffer[..end]);
            }
        }
    }
}

/// Buffers grow only as they must, since a warden may have thousands of connections that carry little.
fn first_bytes(buffer: &mut Vec<u8>, count: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max(count), 0);
    &mut buffer[..count]
}

/// Carries pieces, each behind its length. Under `--link`, each is followed by its timestamp.
struct Wire {
    stream: BufReader<TcpStream>,
    link: Option<Interface>,
    buffer: Vec<u8>,
}

impl Wire {
    async fn write_piece(
        &mut self,
        piece: &[u8],
        seal: impl FnOnce(&[u8], &mut [u8]) -> Result<usize, snow::Error>,
    ) -> io::Result<()> {
        let buffer = first_bytes(&mut self.buffer, 2 + piece.len() + MAX_OVERHEAD + TIMESTAMP_BYTES);
        let length = seal(piece, &mut buffer[2..]).map_err(io::Error::other)?;
        buffer[..2].copy_from_slice(&(length as u16).to_le_bytes());
        let mut end = 2 + length;
        if let Some(link) = &self.link {
            let timestamp = link.send_paced(length).await;
            buffer[end..][..TIMESTAMP_BYTES].copy_from_slice(&timestamp.to_le_bytes());
            end += TIMESTAMP_BYTES;
        }
        self.stream.write_all(&buffer[..end]).await
    }

    async fn read_piece(&mut self) -> io::Result<&[u8]> {
        let length = self.stream.read_u16_le().await?;
        let piece = first_bytes(&mut self.buffer, length.into());
        self.stream.read_exact(piece).await?;
        if let Some(link) = &self.link {
            link.receive_paced(piece.len(), self.stream.read_u64_le().await?).await;
        }
        Ok(piece)
    }
}
