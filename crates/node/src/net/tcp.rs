//! TCP connections for large packets, opened on first use. Each carries packets one way.
//!
//! A connection promises no more than a datagram does: at any trouble it is dropped with all that it
//! holds, and the link sends again.

use super::frames::Frames;
use super::outflow::Outflow;
use crate::emulation::TIMESTAMP_BYTES;
use crate::seal::{Lane, OVERHEAD, Outlet};
use crate::source::Source;
use lockclock_protocol::Slot;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry};
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;
use tracing::debug;

/// The longest packet that TCP carries, before it is dated and sealed.
pub const MAX_PACKET: usize = 1 << 20;
/// Connections that have not yet shown the key. One more closes the oldest.
const MAX_STRANGERS: usize = 256;
/// Bytes read from one connection before other work has its turn.
const READ_BUDGET: usize = 256 << 10;
/// A connection that makes no progress for this long is dropped, rather than left to TCP's own back-off,
/// which can outlast a partition by minutes.
const STALL: Duration = Duration::from_secs(3);
/// In order of preference. BBR, which some systems default to, can go on pacing at the rate of a stall for a
/// minute after the path has recovered.
const CONGESTION_CONTROLS: [&str; 2] = ["cubic", "reno"];
/// The bytes of IPv4 and TCP headers on a segment, with the timestamp option.
const HEADER_BYTES: u64 = 52;

struct Incoming {
    stream: TcpStream,
    frames: Frames,
    /// Known once a packet on it has opened.
    peer: Option<Slot>,
}

/// A node's listening socket and connections.
pub struct Tcp {
    listener: TcpListener,
    registry: Registry,
    local: SocketAddr,
    /// With `--mtu`.
    mtu: Option<usize>,
    outgoing: FxHashMap<Slot, Outflow>,
    incoming: FxHashMap<u32, Incoming>,
    accepted: u32,
    strangers: VecDeque<u32>,
    unread: VecDeque<u32>,
    /// What connections that are closed by now put on the wire.
    closed_bytes: u64,
    pub dropped: u64,
}

/// What a connection has put on the wire, by the kernel's count: headers, acknowledgements and repeats too.
fn wire_bytes(stream: &TcpStream) -> u64 {
    // SAFETY: only a raw call gives these counters. All zeroes is a valid `tcp_info`, and the kernel
    // writes at most `size` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let mut size = size_of_val(&info) as libc::socklen_t;
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::SOL_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut size,
        );
        info
    };
    info.tcpi_bytes_sent + u64::from(info.tcpi_segs_out) * HEADER_BYTES
}

/// Keeps the packets of a socket that is about to connect within `--mtu`, if that was given.
pub fn limit_segments(socket: &Socket, to: SocketAddr, mtu: Option<usize>) -> io::Result<()> {
    /// The most that the kernel accepts.
    const MAX_SEGMENT: usize = i16::MAX as usize;
    let headers = if to.is_ipv4() { 40 } else { 60 };
    mtu.map_or(Ok(()), |mtu| socket.set_tcp_mss((mtu - headers).min(MAX_SEGMENT) as u32))
}

impl Tcp {
    pub fn bind(local: SocketAddr, mtu: Option<usize>, registry: &Registry) -> io::Result<Self> {
        let mut listener = TcpListener::bind(local)?;
        registry.register(&mut listener, Source::Listener.into(), Interest::READABLE)?;
        Ok(Self {
            listener,
            registry: registry.try_clone()?,
            local,
            mtu,
            outgoing: FxHashMap::default(),
            incoming: FxHashMap::default(),
            accepted: 0,
            strangers: VecDeque::new(),
            unread: VecDeque::new(),
            closed_bytes: 0,
            dropped: 0,
        })
    }

    pub fn wire_bytes(&self) -> u64 {
        let outgoing = self.outgoing.values().map(|connection| &connection.stream);
        let incoming = self.incoming.values().filter(|one| one.peer.is_some()).map(|one| &one.stream);
        self.closed_bytes + outgoing.chain(incoming).map(wire_bytes).sum::<u64>()
    }

    pub fn is_connected(&self, to: Slot) -> bool {
        self.outgoing.contains_key(&to)
    }

    /// Begins to connect, from this node's own address so that firewalls see whose packets they are.
    pub fn connect(&mut self, to: Slot, address: SocketAddr, outlet: Arc<Outlet>) -> io::Result<()> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        // Where none of them is allowed, the system's own choice must do.
        let _ = CONGESTION_CONTROLS.iter().find(|name| socket.set_tcp_congestion(name.as_bytes()).is_ok());
        socket.set_tcp_user_timeout(Some(STALL))?;
        limit_segments(&socket, address, self.mtu)?;
        socket.bind(&SocketAddr::new(self.local.ip(), 0).into())?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let mut stream = TcpStream::from_std(socket.into());
        self.registry.register(&mut stream, Source::Outgoing(to).into(), Interest::WRITABLE)?;
        let mut outflow = Outflow::new(stream, outlet);
        outflow.send(Lane::Preface, &mut [])?;
        self.outgoing.insert(to, outflow);
        Ok(())
    }

    pub fn disconnect(&mut self, to: Slot) {
        if let Some(outflow) = self.outgoing.remove(&to) {
            debug!(slot = to.0, "dropping a connection, with all that it holds");
            self.closed_bytes += wire_bytes(&outflow.stream);
        }
    }

    pub fn send(&mut self, to: Slot, lane: Lane, text: &mut [u8]) {
        match self
            .outgoing
            .get_mut(&to)
            .filter(|outflow| outflow.has_room())
            .map(|outflow| outflow.send(lane, text))
        {
            Some(Ok(())) => {}
            Some(Err(_)) => self.disconnect(to),
            None => self.dropped += 1,
        }
    }

    pub fn handle_writable(&mut self, to: Slot) {
        if self.outgoing.get_mut(&to).is_some_and(|outflow| outflow.handle_writable().is_err()) {
            self.disconnect(to);
        }
    }

    /// Takes up to [`MAX_STRANGERS`] new connections, and says whether there may be more. So each is
    /// read before it can become the oldest stranger.
    pub fn accept(&mut self) -> bool {
        for _ in 0..MAX_STRANGERS {
            let mut stream = match self.listener.accept() {
                Ok((stream, _)) => stream,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(_) => return false,
            };
            let id = self.accepted;
            self.accepted = id.wrapping_add(1);
            if self.registry.register(&mut stream, Source::Incoming(id).into(), Interest::READABLE).is_err() {
                continue;
            }
            self.incoming.insert(id, Incoming { stream, frames: Frames::default(), peer: None });
            self.strangers.push_back(id);
            self.unread.push_front(id);
            if self.strangers.len() > MAX_STRANGERS {
                let oldest = self.strangers.pop_front().expect("there are strangers");
                self.incoming.remove(&oldest);
            }
        }
        true
    }

    pub fn handle_readable(&mut self, id: u32) {
        if !self.unread.contains(&id) {
            self.unread.push_back(id);
        }
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Gives one connection its turn. `open` takes each packet, and names the sender if it is genuine.
    /// True if the connection has used up its budget.
    pub fn receive(&mut self, open: impl FnMut(&mut [u8]) -> Option<Slot>) -> bool {
        let Some(id) = self.unread.pop_front() else { return false };
        let Some(connection) = self.incoming.get_mut(&id) else { return false };
        let was_stranger = connection.peer.is_none();
        let outcome = connection.read(open);
        if was_stranger && let Some(peer) = connection.peer {
            self.strangers.retain(|&stranger| stranger != id);
            // A peer has one connection. Any older one was cut without a word.
            let older = self.incoming.iter().find(|&(&other, one)| other != id && one.peer == Some(peer));
            if let Some((&older, _)) = older {
                self.close(older);
            }
        }
        match &outcome {
            Ok(()) => self.unread.push_back(id),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(_) => self.close(id),
        }
        outcome.is_ok()
    }

    fn close(&mut self, id: u32) {
        match self.incoming.remove(&id) {
            Some(Incoming { stream, peer: Some(_), .. }) => self.closed_bytes += wire_bytes(&stream),
            _ => self.strangers.retain(|&stranger| stranger != id),
        }
    }
}

impl Incoming {
    /// Reads until the budget is used up, which is the only success.
    fn read(&mut self, mut open: impl FnMut(&mut [u8]) -> Option<Slot>) -> io::Result<()> {
        let mut bytes = 0;
        while bytes < READ_BUDGET {
            match self.frames.fill(&self.stream)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => bytes += count,
            }
            // A stranger may send only the empty preface, so it cannot make the buffer grow.
            while let Some(packet) =
                self.frames.pop(OVERHEAD + self.peer.map_or(0, |_| MAX_PACKET + TIMESTAMP_BYTES))?
            {
                self.peer = Some(open(packet).ok_or(ErrorKind::InvalidData)?);
            }
        }
        Ok(())
    }
}
