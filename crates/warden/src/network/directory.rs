//! All that is needed to reach another warden of the job, and what attempts at that have shown.

use super::message::{Message, Outgoing};
use anyhow::Context;
use lockclock_launch::replacements::Replacements;
use lockclock_launch::setting::Setting;
use lockclock_node::emulation::Interface;
use lockclock_node::net::{Contact, listening_address};
use lockclock_node::seal::{JobKey, SealedStream, fingerprint, introduction};
use lockclock_node::standing::Standing;
use lockclock_node::version::Version;
use mio::net::TcpStream;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// The least time between two hellos to a machine.
pub const HELLO_GAP: Duration = Duration::from_secs(1);

pub struct Directory {
    addresses: Vec<SocketAddr>,
    replacements: Replacements,
    key: JobKey,
    identity: [u8; 32],
    machine: u16,
    pub timeout: Duration,
    /// For a connection whose loss would end the incarnation.
    pub patience: Duration,
    /// With `--host-index`: this machine, and how far its loop has come.
    pub standing: Option<Arc<Outgoing>>,
    /// With `--link`.
    link: Option<Interface>,
    /// With `--mtu`.
    mtu: Option<usize>,
    /// What the hellos of machines whose handshakes have failed say of them, and when each came.
    hellos: Mutex<BTreeMap<u16, (Contact, Instant)>>,
    /// The machines that have said at the last try that no warden listens there, and when.
    refusals: Mutex<BTreeMap<u16, Instant>>,
}

impl Directory {
    pub fn of(setting: &Setting, machine: u16) -> anyhow::Result<Self> {
        let plan = setting.plan()?;
        let standing = Some(plan.standing).filter(|it| *it != Standing::Any);
        Ok(Self {
            addresses: setting.wardens_addresses()?,
            replacements: setting.replacements.clone(),
            identity: fingerprint(format!("{:?} {}", plan.identity, Version::own()).as_bytes()),
            key: plan.key,
            machine,
            timeout: setting.job.failure_timeout,
            patience: setting.patience(),
            standing: standing.map(|it| Outgoing::new(Message::Standing(machine, it))),
            link: plan.link.map(|it| it.interface(machine)).transpose().context("cannot set up --link")?,
            mtu: plan.mtu,
            hellos: Mutex::default(),
            refusals: Mutex::default(),
        })
    }

    pub fn machines(&self) -> usize {
        self.addresses.len()
    }

    fn address_of(&self, machine: u16) -> SocketAddr {
        self.replacements.redirect(machine, self.addresses[usize::from(machine)])
    }

    pub fn own_address(&self) -> SocketAddr {
        self.addresses[usize::from(self.machine)]
    }

    pub fn listening_address(&self) -> SocketAddr {
        listening_address(self.own_address(), &self.addresses)
    }

    /// What the handshake covers. It names the receiver, so that nobody can lead a connection to another warden.
    fn prologue(&self, receiver: u16) -> Vec<u8> {
        [&self.identity[..], &receiver.to_le_bytes()].concat()
    }

    pub fn accept(&self, stream: TcpStream) -> io::Result<SealedStream> {
        SealedStream::accept(stream, &self.key, &self.prologue(self.machine), self.link)
    }

    pub fn connect(&self, machine: u16, patience: Duration) -> io::Result<SealedStream> {
        let address = self.address_of(machine);
        SealedStream::connect(address, &self.key, &self.prologue(machine), patience, self.link, self.mtu)
    }

    /// Lets a machine that has refused a handshake find out why.
    pub fn introduce_to(&self, machine: u16, patience: Duration) -> io::Result<SealedStream> {
        let hello = introduction::write(self.machine, &self.key, self.identity);
        SealedStream::introduce(self.address_of(machine), &hello, patience)
    }

    pub fn handle_introduction(&self, packet: &[u8]) {
        if let Some((from, contact)) = introduction::read(packet, &self.key, self.identity)
            && usize::from(from) < self.machines()
        {
            self.hellos.lock().expect("a panic aborts").insert(from, (contact, Instant::now()));
        }
    }

    pub fn hello_of(&self, machine: u16) -> Option<Contact> {
        let hellos = self.hellos.lock().expect("a panic aborts");
        hellos.get(&machine).filter(|it| it.1.elapsed() < 5 * HELLO_GAP).map(|it| it.0)
    }

    pub fn note_try(&self, machine: u16, is_refused: bool) {
        let mut refusals = self.refusals.lock().expect("a panic aborts");
        if is_refused {
            refusals.insert(machine, Instant::now())
        } else {
            refusals.remove(&machine)
        };
    }

    pub fn refusals(&self) -> BTreeSet<u16> {
        let mut refusals = self.refusals.lock().expect("a panic aborts");
        refusals.retain(|_, tried| tried.elapsed() < self.timeout);
        refusals.keys().copied().collect()
    }
}
