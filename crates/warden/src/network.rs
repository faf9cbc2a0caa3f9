//! The wardens' own connections, which outlive every node.
//!
//! Beats go to every machine, and may be lost. Notes go by connections of their own, which last for one incarnation.
//! When one of those breaks, the incarnation has failed.

use anyhow::Context;
use lockclock_launch::setting::Setting;
use lockclock_launch::threads;
use lockclock_node::emulation::Interface;
use lockclock_node::net::{Contact, listening_address};
use lockclock_node::seal::{JobKey, SealedStream, fingerprint, introduction};
use lockclock_node::sendings::Claim;
use lockclock_node::standing::Standing;
use lockclock_node::version::Version;
use lockclock_protocol::Time;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Beat, CheckpointId, Note, Peer};
use lockclock_sys::user_signal::UserSignal;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::RawFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// The least time that a connection is given to answer.
const MIN_PATIENCE: Duration = Duration::from_millis(500);
/// Connections that have not yet shown the key, beyond two for each machine. One more closes the oldest.
const MAX_STRANGERS: usize = 256;
/// How long it waits when no connection can be taken, as for want of descriptors.
pub const ACCEPT_GAP: Duration = Duration::from_millis(50);
/// How often an idle connection for notes is looked at.
const CHECK_GAP: Duration = Duration::from_secs(1);

/// The least time between two hellos to a machine.
const HELLO_GAP: Duration = Duration::from_secs(1);

/// What travels between wardens.
#[derive(serde::Serialize, serde::Deserialize)]
pub enum Message {
    Beat(Box<Beat>),
    /// In the incarnation of the beat with which the connection began.
    Note(Box<Note>),
    /// This machine has had a signal, at this time by its clock.
    Signalled(u16, Claim, Time),
    /// To a spare: a checkpoint has what the program made of the oldest such signal.
    SignalSaved(i32),
    /// That of this machine's command. It comes before a connection's first beat.
    Standing(u16, Standing),
    SignalTaken(Taken),
    /// To the first machine, before each beat that tells of the job's end.
    Offsets(LastOffsets),
}

/// A signal that has been sent straight to the processes of some workers.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Taken {
    pub signal: UserSignal,
    pub workers: BTreeSet<WorkerId>,
    /// The last checkpoint to have been attempted by then.
    pub follows: CheckpointId,
}

/// Where `main` has left its inherited files.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct LastOffsets {
    /// The founder and the number of the job's last incarnation.
    pub incarnation: (Peer, u32),
    pub files: BTreeMap<(RawFd, OsString), u64>,
}

/// All that is needed to reach another warden of the job.
#[derive(Clone)]
pub struct Network {
    pub addresses: Vec<SocketAddr>,
    pub key: JobKey,
    pub identity: [u8; 32],
    pub timeout: Duration,
    /// With `--host-index`: this machine, and how far its loop has come.
    standing: Option<Arc<Message>>,
    /// What the hellos of machines whose handshakes have failed say of them, and when each came.
    hellos: Arc<Mutex<BTreeMap<u16, (Contact, Instant)>>>,
    machine: u16,
    /// With `--link`.
    pub link: Option<Interface>,
    /// With `--mtu`.
    pub mtu: Option<usize>,
}

/// A way to send beats to one machine, or other messages that may be lost.
pub struct BeatLink {
    sender: Sender<Message>,
    is_refused: Arc<AtomicBool>,
}

impl BeatLink {
    pub fn send(&self, message: Message) {
        self.sender.send(message).expect("its thread outlives it");
    }

    /// Whether the machine has answered the last try, and said that no warden listens there.
    pub fn is_refused(&self) -> bool {
        self.is_refused.load(Relaxed)
    }
}

/// The connections whose handshakes are under way, oldest first.
#[derive(Default)]
struct Strangers(Mutex<VecDeque<Arc<TcpStream>>>);

impl Strangers {
    fn add(&self, stream: Arc<TcpStream>, most: usize) {
        let mut strangers = self.0.lock().expect("a panic aborts");
        strangers.push_back(stream);
        if strangers.len() > most
            && let Some(oldest) = strangers.pop_front()
        {
            // It fails only if the connection has ended already. Either way, its thread leaves.
            let _ = oldest.shutdown(Shutdown::Both);
        }
    }

    fn remove(&self, stream: &Arc<TcpStream>) {
        self.0.lock().expect("a panic aborts").retain(|other| !Arc::ptr_eq(other, stream));
    }
}

impl Network {
    /// As `machine`'s warden has it.
    pub fn of(setting: &Setting, machine: u16) -> anyhow::Result<Self> {
        let plan = setting.plan()?;
        Ok(Self {
            addresses: setting.wardens_addresses()?,
            identity: fingerprint(format!("{:?} {}", plan.identity, Version::own()).as_bytes()),
            key: plan.key,
            standing: Some(plan.standing)
                .filter(|it| *it != Standing::Any)
                .map(|it| Arc::new(Message::Standing(machine, it))),
            hellos: Arc::default(),
            machine,
            timeout: setting.job.failure_timeout,
            link: plan
                .link
                .map(|link| link.interface(machine))
                .transpose()
                .context("cannot set up --link")?,
            mtu: plan.mtu,
        })
    }

    /// Hands each connection's messages to `serve`, on a thread of its own.
    pub fn listen(
        &self,
        machine: u16,
        serve: impl Fn(&mut dyn Iterator<Item = Message>) + Send + Sync + 'static,
    ) -> io::Result<()> {
        let address = listening_address(self.addresses[usize::from(machine)], &self.addresses);
        let listener = TcpListener::bind(address)?;
        let (network, serve, strangers) =
            (Arc::new(self.clone()), Arc::new(serve), Arc::<Strangers>::default());
        threads::spawn(move || {
            for stream in listener.incoming() {
                let Ok(stream) = stream.map(Arc::new) else {
                    thread::sleep(ACCEPT_GAP);
                    continue;
                };
                strangers.add(stream.clone(), MAX_STRANGERS + 2 * network.addresses.len());
                let (network, serve, known, own) =
                    (network.clone(), serve.clone(), strangers.clone(), stream.clone());
                let spawned = threads::spawn_within(2 * network.timeout, move || {
                    let sealed = network.accept(machine, own.clone());
                    known.remove(&own);
                    let Ok(mut sealed) = sealed else { return };
                    serve(&mut std::iter::from_fn(|| postcard::from_bytes(&sealed.receive().ok()?).ok()));
                });
                if spawned.is_err() {
                    strangers.remove(&stream);
                }
            }
        });
        Ok(())
    }

    /// What the handshake covers. It names the receiver, so that nobody can lead a connection to another warden.
    fn prologue(&self, receiver: u16) -> Vec<u8> {
        [&self.identity[..], &receiver.to_le_bytes()].concat()
    }

    fn accept(&self, machine: u16, stream: Arc<TcpStream>) -> io::Result<SealedStream> {
        if let Some((from, contact)) =
            introduction::read(&stream, &self.key, self.identity, self.timeout.max(MIN_PATIENCE))?
        {
            if usize::from(from) < self.addresses.len() {
                self.hellos.lock().expect("a panic aborts").insert(from, (contact, Instant::now()));
            }
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        SealedStream::accept(
            stream,
            &self.key,
            &self.prologue(machine),
            self.timeout.max(MIN_PATIENCE),
            self.link,
        )
    }

    /// Lets a machine that has refused a handshake find out why. If that fails too, it is told at the next.
    fn introduce_to(&self, machine: u16) {
        let _ = introduction::send(
            self.addresses[usize::from(machine)],
            self.machine,
            &self.key,
            self.identity,
            MIN_PATIENCE,
        );
    }

    fn connect(&self, machine: u16, patience: Duration) -> io::Result<SealedStream> {
        let (address, patience) = (self.addresses[usize::from(machine)], patience.max(MIN_PATIENCE));
        SealedStream::connect(address, &self.key, &self.prologue(machine), patience, self.link, self.mtu)
    }

    /// What a machine has lately said of itself, after its handshake had failed. Anyone could have said that.
    pub fn hello_of(&self, machine: u16) -> Option<Contact> {
        let hellos = self.hellos.lock().expect("a panic aborts");
        hellos.get(&machine).filter(|it| it.1.elapsed() < 5 * HELLO_GAP).map(|it| it.0)
    }

    /// Each message may connect anew, and those that have waited for that in vain are dropped.
    pub fn beats_to(&self, machine: u16) -> BeatLink {
        let (network, (sender, beats), is_refused) =
            (self.clone(), mpsc::channel(), Arc::<AtomicBool>::default());
        let link = BeatLink { sender, is_refused: is_refused.clone() };
        threads::spawn(move || {
            let (mut stream, mut introduced) = (None, None::<Instant>);
            while let Ok(message) = beats.recv() {
                // TCP waits ever longer between its tries, so a new connection finds a healed path sooner.
                stream = stream.or_else(|| {
                    let tried = network.connect(machine, network.timeout / 4);
                    let error = tried.as_ref().err().map(io::Error::kind);
                    is_refused.store(error == Some(io::ErrorKind::ConnectionRefused), Relaxed);
                    if error == Some(io::ErrorKind::UnexpectedEof)
                        && introduced.is_none_or(|it| it.elapsed() > HELLO_GAP)
                    {
                        introduced = Some(Instant::now());
                        network.introduce_to(machine);
                    }
                    let mut stream = tried.ok()?;
                    network.standing.iter().try_for_each(|it| stream.send(&**it)).ok().map(|()| stream)
                });
                if stream.is_none() {
                    beats.try_iter().for_each(drop);
                }
                stream.take_if(|stream| stream.send(&message).is_err());
            }
        });
        link
    }

    /// A way to send notes to a machine. `fail` is called if one may have been lost.
    pub fn notes_to(&self, machine: u16, first: Beat, fail: impl FnOnce() + Send + 'static) -> Sender<Note> {
        let (network, (sender, notes)) = (self.clone(), mpsc::channel());
        threads::spawn(move || network.carry(machine, first, notes).map_err(|_| fail()));
        sender
    }

    fn carry(&self, machine: u16, first: Beat, notes: Receiver<Note>) -> io::Result<()> {
        let mut stream = self.connect(machine, 2 * self.timeout)?;
        stream.send(&Message::Beat(Box::new(first)))?;
        loop {
            match notes.recv_timeout(CHECK_GAP) {
                Ok(note) => stream.send(&Message::Note(Box::new(note)))?,
                // The next note may wait for the answer to one that was lost, so a write cannot be left to find that out.
                Err(RecvTimeoutError::Timeout) => stream.check()?,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }
}
