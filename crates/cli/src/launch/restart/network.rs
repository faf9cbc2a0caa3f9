//! The wardens' own connections, which outlive every node.
//!
//! Beats may be lost. Notes go by connections of their own, which last for one incarnation.
//! When one of those breaks, the incarnation has failed. Each connection is a task of the [`reactor`].

use super::directory::Directory;
use crate::launch::cluster::Host;
use crate::launch::setting::Setting;
use crate::reactor::{ACCEPT_GAP, reactor};
use anyhow::Context;
use lockclock_node::emulation::Interface;
use lockclock_node::net::listening_address;
use lockclock_node::seal::{JobKey, SealedStream, fingerprint};
use lockclock_node::version::Version;
use lockclock_protocol::restart::{Beat, Note};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc::{self, Receiver, Sender, UnboundedReceiver, UnboundedSender};
use tokio::sync::{Semaphore, oneshot};

/// The least time that a connection is given to answer.
const MIN_PATIENCE: Duration = Duration::from_millis(500);
/// Connections that have not yet shown the key, beyond two for each machine. One more closes the oldest.
const MAX_STRANGERS: usize = 256;
/// Connections that may wait to be taken. Every machine connects to a monitor at once.
const BACKLOG: u32 = 4096;
/// Beats that may wait for one machine. More are dropped.
const MAX_QUEUED_BEATS: usize = 16;
/// The bytes of notes that may be encoded and not yet sent. Further large ones wait, or a manifest with much output would be
/// copied for every member at once.
const MAX_ENCODED: usize = 64 << 20;
static ENCODED: Semaphore = Semaphore::const_new(MAX_ENCODED);
/// A note of up to so many bytes is small.
const SMALL_NOTE: usize = 16 << 10;
/// The largest buffer that a connection keeps for its next message.
const MAX_KEPT_BUFFER: usize = 2 << 20;

/// What travels between wardens.
#[derive(serde::Serialize, serde::Deserialize)]
pub enum Message {
    Beat(Box<Beat>),
    /// In the incarnation of the beat with which the connection began.
    Note(Box<Note>),
    /// The machines beyond the host list.
    Added(Vec<(u16, Host)>),
}

/// Takes the messages of one connection, until it breaks that off.
pub trait Listener: FnMut(Message) -> ControlFlow<()> + Clone + Send + 'static {}

impl<F: FnMut(Message) -> ControlFlow<()> + Clone + Send + 'static> Listener for F {}

/// All that is needed to reach another warden of the job.
#[derive(Clone)]
pub struct Network {
    pub addresses: Arc<[SocketAddr]>,
    pub added: Directory,
    pub key: JobKey,
    pub identity: [u8; 32],
    pub timeout: Duration,
    /// With `--link`.
    pub link: Option<Interface>,
    /// With `--mtu`.
    pub mtu: Option<usize>,
}

/// The connections for beats, each of which is made when it is first needed.
#[derive(Default)]
pub struct BeatLinks(BTreeMap<u16, Sender<Box<Beat>>>);

impl BeatLinks {
    pub fn send(&mut self, network: &Network, machine: u16, beat: Beat) {
        let link = self.0.entry(machine).or_insert_with(|| {
            let (sender, beats) = mpsc::channel(MAX_QUEUED_BEATS);
            reactor().spawn(network.clone().carry_beats(machine, beats));
            sender
        });
        // Beats are repeated.
        let _ = link.try_send(Box::new(beat));
    }
}

impl Network {
    /// As `machine`'s warden has it.
    pub fn of(setting: &Setting, machine: u16) -> anyhow::Result<Self> {
        let plan = setting.plan()?;
        let added = Directory::default();
        setting.added.iter().for_each(|(machine, host)| added.add(*machine, host.clone()));
        Ok(Self {
            added,
            addresses: setting.wardens_addresses()?.into(),
            identity: fingerprint(format!("{:?} {}", plan.identity, Version::own()).as_bytes()),
            key: plan.key,
            timeout: setting.job.failure_timeout,
            link: plan
                .link
                .map(|link| link.interface(machine))
                .transpose()
                .context("cannot set up --link")?,
            mtu: plan.mtu,
        })
    }

    /// Where a machine's warden listens. One that was added has the ports of the first.
    pub fn address(&self, machine: u16) -> io::Result<SocketAddr> {
        let added = || Some(SocketAddr::new(self.added.get(machine)?.ip, self.addresses[0].port()));
        self.addresses.get(usize::from(machine)).copied().or_else(added).ok_or(io::ErrorKind::NotFound.into())
    }

    /// Sends a beat, and before it the machines that were added, unless the connection has been `told` of so many.
    async fn send_beat(
        &self,
        stream: &mut SealedStream,
        beat: Box<Beat>,
        told: &mut usize,
    ) -> io::Result<()> {
        if std::mem::replace(told, self.added.count()) < *told {
            stream.send(&encode(&Message::Added(self.added.entries()), 0)).await?;
        }
        stream.send(&encode(&Message::Beat(beat), 0)).await
    }

    /// Hands each connection's messages to a clone of `hear`.
    pub fn listen(&self, machine: u16, hear: impl Listener) -> io::Result<()> {
        let _context = reactor().enter();
        let address = listening_address(self.address(machine)?, &self.addresses);
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        reactor().spawn(self.clone().take_connections(machine, socket.listen(BACKLOG)?, hear));
        Ok(())
    }

    async fn take_connections(self, machine: u16, listener: TcpListener, hear: impl Listener) {
        // The connections whose handshakes are under way, oldest first. To drop one closes it.
        let mut strangers = VecDeque::<oneshot::Sender<()>>::new();
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_GAP).await;
                continue;
            };
            let (stranger, evicted) = oneshot::channel();
            strangers.retain(|it| !it.is_closed());
            strangers.push_back(stranger);
            if strangers.len() > MAX_STRANGERS + 2 * self.addresses.len() {
                strangers.pop_front();
            }
            reactor().spawn(self.clone().serve(machine, stream, evicted, hear.clone()));
        }
    }

    async fn serve(
        self,
        machine: u16,
        stream: TcpStream,
        evicted: oneshot::Receiver<()>,
        mut hear: impl Listener,
    ) -> io::Result<()> {
        let (prologue, patience) = (self.prologue(machine), self.timeout.max(MIN_PATIENCE));
        let mut stream = tokio::select! {
            sealed = SealedStream::accept(stream, &self.key, &prologue, patience, self.link) => sealed?,
            _ = evicted => return Ok(()),
        };
        let mut buffer = Vec::new();
        loop {
            let message =
                postcard::from_bytes(stream.receive(&mut buffer).await?).map_err(io::Error::other)?;
            if hear(message).is_break() {
                return Ok(());
            }
            if buffer.len() > MAX_KEPT_BUFFER {
                buffer = Vec::new();
            }
        }
    }

    /// What the handshake covers. It names the receiver, so that nobody can lead a connection to another warden.
    fn prologue(&self, receiver: u16) -> Vec<u8> {
        [&self.identity[..], &receiver.to_le_bytes()].concat()
    }

    async fn connect(&self, machine: u16, patience: Duration) -> io::Result<SealedStream> {
        let (address, patience) = (self.address(machine)?, patience.max(MIN_PATIENCE));
        SealedStream::connect(address, &self.key, &self.prologue(machine), patience, self.link, self.mtu)
            .await
    }

    /// Each beat may connect anew, and those that have waited for that in vain are dropped.
    async fn carry_beats(self, machine: u16, mut beats: Receiver<Box<Beat>>) {
        let (mut connection, mut told) = (None, 0);
        while let Some(beat) = beats.recv().await {
            if connection.is_none() {
                // TCP waits ever longer between its tries, so a new connection finds a healed path sooner.
                connection = self.connect(machine, self.timeout / 4).await.ok();
                told = 0;
            }
            let Some(stream) = &mut connection else {
                while beats.len() > 1 && beats.try_recv().is_ok() {}
                continue;
            };
            if self.send_beat(stream, beat, &mut told).await.is_err() {
                connection = None;
            }
        }
    }

    /// A way to send notes to a machine. `fail` is called if one may have been lost.
    pub fn notes_to(
        &self,
        machine: u16,
        first: Beat,
        fail: impl FnOnce() + Send + 'static,
    ) -> UnboundedSender<Note> {
        let (network, (sender, notes)) = (self.clone(), mpsc::unbounded_channel());
        reactor().spawn(async move { network.carry_notes(machine, first, notes).await.map_err(|_| fail()) });
        sender
    }

    async fn carry_notes(
        &self,
        machine: u16,
        first: Beat,
        mut notes: UnboundedReceiver<Note>,
    ) -> io::Result<()> {
        let mut stream = self.connect(machine, 2 * self.timeout).await?;
        self.send_beat(&mut stream, Box::new(first), &mut 0).await?;
        loop {
            // The next note may wait for the answer to one that was lost, so a write cannot be left to find that out.
            let note = tokio::select! {
                note = notes.recv() => note,
                error = stream.closed() => return Err(error),
            };
            let Some(message) = note.map(|note| Message::Note(Box::new(note))) else { return Ok(()) };
            let size = postcard::experimental::serialized_size(&message).map_err(io::Error::other)?;
            let room = (size > SMALL_NOTE).then(|| ENCODED.acquire_many(size.min(MAX_ENCODED) as u32));
            let _room = if let Some(room) = room { room.await.ok() } else { None };
            stream.send(&encode(&message, size)).await?;
        }
    }
}

fn encode(message: &Message, size: usize) -> Vec<u8> {
    postcard::to_io(message, Vec::with_capacity(size)).expect("a vector has room for any message")
}
