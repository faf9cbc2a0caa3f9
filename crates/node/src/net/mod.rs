//! Sealed packets to and from the job's other nodes: small ones by UDP, large ones by TCP.
//!
//! Any packet may be lost. The first for a peer waits here for the handshake, which that packet starts if need be.

mod delay_line;
mod direct_sender;
pub mod frames;
mod outflow;
mod send_thread;
mod tcp;
mod udp;

pub use direct_sender::DirectSender;
pub use tcp::{MAX_PACKET, limit_segments};
pub use udp::{MAX_MTU, header_bytes};

use crate::clock::now;
use crate::emulation::TIMESTAMP_BYTES;
use crate::plan::Plan;
use crate::seal::{self, Carrier, Lane, Refusal, Sealer};
use crate::source::Source;
use crate::version::Version;
use delay_line::DelayLine;
use lockclock_protocol::{Limits, Slot, Time};
use mio::{Interest, Registry, event::Event, unix::SourceFd};
use serde::{Deserialize, Serialize};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;
use tcp::Tcp;
use tracing::debug;
use udp::{Inbox, Udp};

/// The time between two handshakes ahead of need, in a large job.
const MEETING_GAP: Duration = Duration::from_millis(250);
/// The least time between two unasked hellos to one peer, so that forged packets cause few.
const HELLO_GAP: Duration = Duration::from_millis(10);
/// How long connections to a living peer may fail before the user is told.
const DIALLING_PATIENCE: Duration = Duration::from_secs(8);
/// Packets that wait for one peer's handshake. One more drops the oldest.
const MAX_HELD: usize = 64;
/// Batches of datagrams, and turns of connections, that are read before the node answers any.
const BATCHES_PER_TURN: usize = 32;
const READS_PER_TURN: usize = 8;
/// Ethernet's MTU, assumed where there is no route to ask.
const COMMON_MTU: usize = 1500;

/// Where to listen in order to be reached at `mine`.
///
/// Many systems resolve their own name to a loopback address, at which other machines cannot reach them.
pub fn listening_address(mine: SocketAddr, all: &[SocketAddr]) -> SocketAddr {
    if mine.ip().is_loopback() && all.iter().any(|other| !other.ip().is_loopback()) {
        SocketAddr::new(any_address(mine), mine.port())
    } else {
        mine
    }
}

fn any_address(like: SocketAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// The MTU of this machine's route to `peer`.
pub fn route_mtu(peer: SocketAddr) -> io::Result<usize> {
    use rustix::net::sockopt::{ip_mtu, ipv6_mtu};
    let socket = UdpSocket::bind((any_address(peer), 0))?;
    socket.connect(peer)?;
    Ok(if peer.is_ipv4() { ip_mtu(&socket) } else { ipv6_mtu(&socket) }? as usize)
}

/// What has come from another node so far, from the least telling to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Contact {
    /// Nothing.
    Silent,
    /// Hellos, but none that shows that it hears this node.
    Deaf,
    /// Hellos made with another key.
    OtherKey,
    /// Hellos of a job with other settings.
    OtherJob,
    /// Hellos of another version or build.
    OtherVersion(Version),
    /// A handshake has succeeded.
    Made,
}

/// Counts of what a node has sent and refused.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Wire {
    /// Bytes sent, with sealing and IP, UDP and TCP headers.
    pub bytes: u64,
    /// Datagrams sent.
    pub datagrams: u64,
    /// Batches of them that were left to the send thread.
    pub by_send_thread: u64,
    /// Packets not sent, for want of room or of a route.
    pub dropped: u64,
    /// Packets received that were not genuine, or not new.
    pub refused: u64,
}

struct Peer {
    address: SocketAddr,
    contact: Contact,
    held: Vec<(Lane, Vec<u8>)>,
    next_hello: Time,
    /// When its latest datagram came.
    heard: Time,
    /// Since when connections to it have been tried in vain.
    dialling: Option<Time>,
}

/// A node's sockets and sessions.
pub struct Network {
    sealer: Sealer,
    udp: Udp,
    tcp: Tcp,
    /// With `--link`.
    delay_line: Option<DelayLine>,
    /// Absent only while its datagrams are being handled.
    inbox: Option<Inbox>,
    peers: Vec<Peer>,
    /// Those that it falls to this node to greet unasked: the half of all slots that follow its own.
    to_meet: Vec<Slot>,
    /// How many of those it has greeted, and when it last did.
    met: (usize, Time),
    /// The longest text that goes by UDP, with its timestamp if it has one.
    datagram_limit: usize,
    registry: Registry,
    /// Whether the poll announces datagrams.
    is_watched: bool,
    datagrams_ready: bool,
    listener_ready: bool,
    refused: u64,
}

impl Network {
    /// Listens as the node in slot `me`.
    pub fn bind(me: Slot, plan: &Plan, registry: &Registry) -> io::Result<Self> {
        let (addresses, slots) = (&plan.addresses[..], plan.job.slots());
        let local = listening_address(addresses[usize::from(me.0)], addresses);
        let machines = addresses.iter().step_by(plan.job.nodes_per_host.into());
        let mtu = plan.mtu.or_else(|| machines.map(|&peer| route_mtu(peer).unwrap_or(COMMON_MTU)).min());
        let udp = Udp::bind(local, addresses)?;
        let peer = |&address| Peer {
            address,
            contact: Contact::Silent,
            held: Vec::new(),
            next_hello: Time(0),
            heard: Time(0),
            dialling: None,
        };
        let (machine, nodes) = (plan.job.machine_of(me).0, plan.job.nodes_per_host);
        let neighbours = machine * nodes..(machine + 1) * nodes;
        let interface = plan.link.as_ref().map(|link| link.interface(machine)).transpose()?;
        Ok(Self {
            sealer: Sealer::new(me, slots, plan.key.clone(), plan.identity),
            udp,
            tcp: Tcp::bind(local, plan.mtu, registry)?,
            delay_line: interface.map(|it| DelayLine::new(it, neighbours, registry)).transpose()?,
            inbox: Some(Inbox::new()),
            peers: addresses.iter().map(peer).collect(),
            to_meet: (0..slots).cycle().skip(me.index() + 1).take(usize::from(slots / 2)).map(Slot).collect(),
            met: (0, Time(0)),
            datagram_limit: mtu.unwrap_or(COMMON_MTU).min(MAX_MTU)
                - udp::header_bytes(local)
                - seal::OVERHEAD,
            registry: registry.try_clone()?,
            is_watched: false,
            datagrams_ready: false,
            listener_ready: false,
            refused: 0,
        })
    }

    /// The longest packet that goes by UDP.
    pub fn packet_limit(&self) -> usize {
        self.datagram_limit - self.delay_line.as_ref().map_or(0, |_| TIMESTAMP_BYTES)
    }

    /// What has come from each slot.
    pub fn contacts(&self) -> Vec<Contact> {
        self.peers.iter().map(|peer| peer.contact).collect()
    }

    /// A peer whose datagrams still come, although it has long taken no connection.
    pub fn tcp_blocked(&self) -> Option<SocketAddr> {
        let is_blocked =
            |peer: &&Peer| peer.dialling.is_some_and(|since| peer.heard - since > DIALLING_PATIENCE);
        self.peers.iter().find(is_blocked).map(|peer| peer.address)
    }

    /// The counts so far.
    pub fn wire(&self) -> Wire {
        let udp::Sent { datagrams, bytes, dropped } = self.udp.sent();
        let (bytes, dropped) = (bytes + self.tcp.wire_bytes(), dropped + self.tcp.dropped);
        let by_send_thread = self.udp.send_thread().map_or(0, |thread| thread.given());
        Wire { bytes, datagrams, by_send_thread, dropped, refused: self.refused }
    }

    /// Notes that one of the sockets is ready.
    pub fn handle_event(&mut self, event: &Event) {
        match event.token().into() {
            Source::Datagrams => self.datagrams_ready = true,
            Source::Listener => self.listener_ready = true,
            Source::Incoming(id) => self.tcp.handle_readable(id),
            Source::Outgoing(to) if event.is_error() || event.is_write_closed() => self.tcp.disconnect(to),
            Source::Outgoing(to) => {
                self.peers[to.index()].dialling = None;
                self.tcp.handle_writable(to);
            }
            Source::Bell | Source::Delayed | Source::Thread | Source::Exit(_) => {}
        }
    }

    /// Has the poll announce datagrams, also those that have already come.
    pub fn watch(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.is_watched, true) {
            return Ok(());
        }
        self.registry.register(&mut SourceFd(&self.udp.fd()), Source::Datagrams.into(), Interest::READABLE)
    }

    /// Whether datagrams have come, for a node that spins. The poll stops announcing them until [`Self::watch`]: that
    /// costs a sender on the same machine a tenth of each, for the cache lines that it takes from the spinner.
    pub fn look(&mut self) -> bool {
        self.is_watched = self.is_watched && self.registry.deregister(&mut SourceFd(&self.udp.fd())).is_err();
        let inbox = self.inbox.as_mut().expect("receiving does not nest");
        self.udp.receive(inbox);
        self.datagrams_ready = !inbox.is_empty();
        self.datagrams_ready
    }

    /// How soon there is work to do that no event will announce.
    pub fn due(&self) -> Option<Duration> {
        if self.datagrams_ready || self.listener_ready || self.tcp.has_unread() {
            Some(Duration::ZERO)
        } else {
            self.udp.has_backlog().then_some(Duration::from_millis(1))
        }
    }

    /// Hands what has arrived to `deliver`, up to one turn's share, each with a time at which it had been read.
    pub fn receive(&mut self, mut deliver: impl FnMut(Lane, Slot, &[u8], Time)) {
        let Some(mut delay_line) = self.delay_line.take() else { return self.read_sockets(deliver) };
        self.read_sockets(|lane, from, dated, _| delay_line.hold(lane, from, dated));
        delay_line.release(|lane, from, text| deliver(lane, from, text, now()));
        self.delay_line = Some(delay_line);
    }

    fn read_sockets(&mut self, mut deliver: impl FnMut(Lane, Slot, &[u8], Time)) {
        let mut inbox = self.inbox.take().expect("receiving does not nest");
        for _ in 0..BATCHES_PER_TURN {
            if !self.datagrams_ready {
                break;
            }
            self.udp.receive(&mut inbox);
            self.datagrams_ready = inbox.is_full();
            let now = now();
            for datagram in inbox.take_datagrams() {
                self.refused += u64::from(self.handle_datagram(datagram, now, &mut deliver).is_err());
            }
        }
        self.inbox = Some(inbox);

        self.listener_ready = self.listener_ready && self.tcp.accept();
        for _ in 0..READS_PER_TURN {
            if !self.tcp.has_unread() {
                break;
            }
            let was_much = self.tcp.receive(|packet| {
                let claim = self.sealer.sender(packet);
                let opened = claim.zip(self.sealer.open(Carrier::Stream, packet).ok());
                self.refused += u64::from(opened.is_none());
                opened.map(|((lane, from), text)| {
                    deliver(lane, from, text, now());
                    from
                })
            });
            if was_much {
                break;
            }
        }
    }

    fn handle_datagram(
        &mut self,
        datagram: &mut [u8],
        now: Time,
        deliver: &mut impl FnMut(Lane, Slot, &[u8], Time),
    ) -> Result<(), Refusal> {
        let (lane, from) = self.sealer.sender(datagram).ok_or(Refusal::Garbage)?;
        let outcome = match lane {
            Lane::Handshake => self.handle_handshake(from, datagram, now),
            _ => self.sealer.open(Carrier::Datagram, datagram).map(|text| {
                self.peers[from.index()].heard = now;
                deliver(lane, from, text, now);
            }),
        };
        // The sender may have restarted, or have the wrong key: a hello lets it find out.
        outcome.inspect_err(|&refusal| {
            if refusal != Refusal::Garbage {
                debug!(slot = from.0, ?refusal, "refusing a datagram");
                self.greet(from, now);
            }
        })
    }

    fn handle_handshake(&mut self, from: Slot, packet: &[u8], now: Time) -> Result<(), Refusal> {
        let outcome = self.sealer.handle_handshake(packet);
        let peer = &mut self.peers[usize::from(from.0)];
        peer.contact = match outcome {
            _ if self.sealer.has_session(from) => Contact::Made,
            Ok(_) => Contact::Deaf,
            Err(Refusal::OtherKey) => Contact::OtherKey,
            Err(Refusal::OtherJob) => Contact::OtherJob,
            Err(Refusal::OtherVersion(version)) => Contact::OtherVersion(version),
            Err(_) => peer.contact,
        };
        let greeted = outcome?;
        if let Some(reply) = greeted.reply {
            self.udp.queue(from.0.into(), |out| out.extend(reply));
        }
        if greeted.began {
            debug!(slot = from.0, "a session begins");
            self.tcp.disconnect(from);
            peer.dialling = None;
            for (lane, text) in std::mem::take(&mut peer.held) {
                self.send_dated(from, lane, text, now);
            }
        }
        Ok(())
    }

    /// Sends a hello, unless one has just been sent.
    pub fn greet(&mut self, to: Slot, now: Time) {
        let peer = &mut self.peers[usize::from(to.0)];
        if now >= peer.next_hello {
            peer.next_hello = now + HELLO_GAP;
            self.udp.queue(to.0.into(), |out| out.extend(self.sealer.hello(to)));
        }
    }

    /// Greets one more node ahead of need, so that no lock has to wait for that handshake. Beyond the first few it takes its
    /// time, or a large job would begin with a handshake between each pair.
    pub fn meet_another(&mut self, now: Time) {
        if self.met.0 >= Limits::USUAL.acquainted_nodes / 2 && now < self.met.1 + MEETING_GAP {
            return;
        }
        if let Some(peer) =
            std::iter::from_fn(|| self.to_meet.pop()).find(|&peer| !self.sealer.has_session(peer))
        {
            self.met = (self.met.0 + 1, now);
            self.greet(peer, now);
        }
    }

    /// Sends a packet of at most [`MAX_PACKET`] bytes. A datagram waits for [`Self::flush`].
    pub fn send(&mut self, to: Slot, lane: Lane, mut text: Vec<u8>, now: Time) {
        assert!(text.len() <= MAX_PACKET);
        if let Some(delay_line) = &self.delay_line {
            delay_line.date(to, &mut text);
        }
        self.send_dated(to, lane, text, now);
    }

    fn send_dated(&mut self, to: Slot, lane: Lane, mut text: Vec<u8>, now: Time) {
        let peer = &mut self.peers[usize::from(to.0)];
        if !self.sealer.has_session(to) {
            if peer.held.len() == MAX_HELD {
                peer.held.remove(0);
            }
            peer.held.push((lane, text));
            self.greet(to, now);
        } else if text.len() <= self.datagram_limit {
            self.udp.queue(to.0.into(), |out| self.sealer.seal(to, lane, Carrier::Datagram, &text, out));
        } else {
            if !self.tcp.is_connected(to) {
                self.dial(to, now);
            }
            self.tcp.send(to, lane, &mut text);
        }
    }

    fn dial(&mut self, to: Slot, now: Time) {
        // A handshake must end before its packets come.
        self.udp.flush();
        let (peer, outlet) =
            (&mut self.peers[to.index()], self.sealer.outlet(to).expect("there is a session"));
        peer.dialling.get_or_insert(now);
        // After a failure there is no connection, and the next packet tries again.
        let outcome = self.tcp.connect(to, peer.address, outlet.clone());
        debug!(slot = to.0, address = %peer.address, ?outcome, "connecting by TCP");
    }

    /// A way for another thread to send to `to`, if there is a session.
    pub fn direct_sender(&self, to: Slot) -> Option<DirectSender> {
        let (outlet, socket) = (self.sealer.outlet(to)?.clone(), self.udp.socket().clone());
        let trailer: &[u8] = if self.delay_line.is_some() { &delay_line::AT_ONCE } else { &[] };
        Some(DirectSender { outlet, socket, address: self.peers[to.index()].address, trailer })
    }

    /// Starts a thread that sends datagrams for a node that is busy, or for any if it `is_eager`.
    pub fn start_send_thread(&mut self, is_eager: bool) -> io::Result<()> {
        self.udp.start_send_thread(is_eager)
    }

    /// Its id, once it runs.
    pub fn send_thread(&self) -> Option<rustix::process::Pid> {
        self.udp.send_thread()?.id()
    }

    /// Like [`Self::flush`], where that thread has a core.
    pub fn hand_over(&mut self) {
        self.udp.hand_over();
    }

    /// Sends the datagrams that have been queued.
    pub fn flush(&mut self) {
        self.udp.flush();
    }
}
