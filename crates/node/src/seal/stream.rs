//! A sealed TCP connection that carries whole messages one way, for those who are not nodes. Nothing here blocks.
//!
//! It is Noise's plain use of a stream: a handshake under the job's key, and then numbered pieces. A recording is of
//! no use, since each connection's keys depend on an ephemeral key of the receiver's.

use super::JobKey;
use super::noise::builder;
use super::wire::{Frame, Wire};
use crate::emulation::Interface;
use crate::net::limit_segments;
use mio::net::TcpStream;
use snow::{HandshakeState, TransportState};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// The most that a Noise message of the handshake has, and any later one.
const MAX_HANDSHAKE: usize = u8::MAX as usize;
const MAX_SEALED: usize = u16::MAX as usize;
const TAG_BYTES: usize = 16;
/// The most that one piece carries. A message's last piece is the first that is not full.
const MAX_PIECE: usize = MAX_SEALED - TAG_BYTES;

/// How often a sender makes sure of a connection that is idle.
const PROBE_GAP: Duration = Duration::from_secs(2);

/// One end of a connection.
pub struct SealedStream {
    wire: Wire,
    /// Only while the handshake lasts.
    handshake: Option<Box<HandshakeState>>,
    /// Only after that.
    noise: Option<TransportState>,
    is_sender: bool,
    /// The message that is being sent, and how much of it has been sealed.
    sending: Option<(Arc<Vec<u8>>, usize)>,
    /// What has come of the next message.
    received: Vec<u8>,
}

/// What one step of a connection has come to.
pub enum Progress {
    /// It may get further at once.
    Moved,
    /// It waits for its socket, or until [`SealedStream::held_until`].
    Blocked,
    /// All has been sent, and it can [take](SealedStream::send) another message.
    Idle,
    /// This message has come.
    Received(Vec<u8>),
    /// The connection was made only for this [introduction](super::introduction).
    Introduction(Vec<u8>),
}

impl SealedStream {
    /// Begins to connect in order to send. Both ends must give the same `identity`. After `patience` without an
    /// acknowledgement the connection fails.
    pub fn connect(
        to: SocketAddr,
        key: &JobKey,
        identity: &[u8],
        patience: Duration,
        link: Option<Interface>,
        mtu: Option<usize>,
    ) -> io::Result<Self> {
        let handshake = builder(key, identity).build_initiator().map_err(io::Error::other)?;
        Ok(Self::new(Wire::new(open(to, patience, mtu)?, link), Some(handshake), true))
    }

    /// Begins a connection that carries only this [introduction](super::introduction), and is done once it is idle.
    pub fn introduce(to: SocketAddr, introduction: &[u8], patience: Duration) -> io::Result<Self> {
        let mut wire = Wire::new(open(to, patience, None)?, None);
        wire.put_unsealed(introduction);
        Ok(Self::new(wire, None, true))
    }

    /// Takes a connection in order to receive.
    pub fn accept(
        stream: TcpStream,
        key: &JobKey,
        identity: &[u8],
        link: Option<Interface>,
    ) -> io::Result<Self> {
        SockRef::from(&stream).set_keepalive(true)?;
        let handshake = builder(key, identity).build_responder().map_err(io::Error::other)?;
        Ok(Self::new(Wire::new(stream, link), Some(handshake), false))
    }

    fn new(wire: Wire, handshake: Option<HandshakeState>, is_sender: bool) -> Self {
        let handshake = handshake.map(Box::new);
        Self { wire, handshake, noise: None, is_sender, sending: None, received: Vec::new() }
    }

    /// What an event loop is to watch, both ways.
    pub fn socket(&mut self) -> &mut TcpStream {
        &mut self.wire.stream
    }

    /// Whether the other end has shown that it has the key.
    pub fn is_open(&self) -> bool {
        self.noise.is_some()
    }

    /// Under `--link`: the time by [`emulation::now`](crate::emulation::now) for which a blocked connection waits.
    pub fn held_until(&self) -> Option<u64> {
        self.wire.held_until()
    }

    /// Takes the next message, once it is [idle](Progress::Idle). Several connections may share one.
    pub fn send(&mut self, message: Arc<Vec<u8>>) {
        assert!(self.sending.replace((message, 0)).is_none(), "it sends one message at a time");
    }

    /// Moves one piece. Fails if the connection has ended, perhaps with messages that were sent and never received.
    pub fn step(&mut self) -> io::Result<Progress> {
        if !self.wire.flush()? {
            Ok(Progress::Blocked)
        } else if self.handshake.is_some() {
            self.shake_hands()
        } else if self.is_sender {
            self.seal_piece()
        } else {
            self.open_piece()
        }
    }

    fn shake_hands(&mut self) -> io::Result<Progress> {
        let handshake = self.handshake.as_mut().expect("it is under way");
        if handshake.is_my_turn() {
            self.wire.put(MAX_HANDSHAKE, |out| handshake.write_message(&[], out))?;
        } else {
            match self.wire.take(MAX_HANDSHAKE)? {
                None => return Ok(Progress::Blocked),
                Some(Frame::Unsealed(bytes)) => return Ok(Progress::Introduction(bytes)),
                Some(Frame::Sealed(piece)) => {
                    handshake.read_message(&piece, &mut []).map_err(io::Error::other)?
                }
            };
        }
        if let Some(finished) = self.handshake.take_if(|it| it.is_handshake_finished()) {
            self.noise = Some(finished.into_transport_mode().map_err(io::Error::other)?);
        }
        Ok(Progress::Moved)
    }

    fn seal_piece(&mut self) -> io::Result<Progress> {
        let (Some(noise), Some((message, sealed))) = (&mut self.noise, &mut self.sending) else {
            return self.wire.check().map(|()| Progress::Idle);
        };
        let piece = &message[*sealed..message.len().min(*sealed + MAX_PIECE)];
        self.wire.put(piece.len() + TAG_BYTES, |out| noise.write_message(piece, out))?;
        *sealed += piece.len();
        if piece.len() < MAX_PIECE {
            self.sending = None;
        }
        Ok(Progress::Moved)
    }

    fn open_piece(&mut self) -> io::Result<Progress> {
        let sealed = match self.wire.take(MAX_SEALED)? {
            None => return Ok(Progress::Blocked),
            Some(Frame::Unsealed(_)) => return Err(io::ErrorKind::InvalidData.into()),
            Some(Frame::Sealed(sealed)) => sealed,
        };
        let (noise, start) = (self.noise.as_mut().expect("the handshake is over"), self.received.len());
        self.received.resize(start + sealed.len(), 0);
        let length = noise.read_message(&sealed, &mut self.received[start..]).map_err(io::Error::other)?;
        self.received.truncate(start + length);
        Ok(if length < MAX_PIECE {
            Progress::Received(std::mem::take(&mut self.received))
        } else {
            Progress::Moved
        })
    }
}

fn open(to: SocketAddr, patience: Duration, mtu: Option<usize>) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(to), Type::STREAM.nonblocking(), None)?;
    limit_segments(&socket, to, mtu)?;
    socket.set_tcp_nodelay(true)?;
    // Not every kernel has the option, and without it a dead connection only lingers.
    let _ = socket.set_tcp_user_timeout(Some(patience));
    // The receiver may lose the connection when all has been acknowledged. Only a probe shows that here.
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_GAP).with_interval(PROBE_GAP))?;
    match socket.connect(&to.into()) {
        Err(error) if error.raw_os_error() != Some(rustix::io::Errno::INPROGRESS.raw_os_error()) => {
            Err(error)
        }
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}
