//! The wardens' own connections, which outlive every node.
//!
//! Beats may be lost. Notes go by connections of their own, which last for one incarnation. When one of those breaks,
//! the incarnation has failed. A connection is made when there is something to send, and carries messages one way.
//!
//! One `event_loop` serves them all. A machine with cores to spare has a few more for notes, since sealing a checkpoint
//! takes a core for each gigabyte a second, and no beat should wait for that.

mod directory;
mod event_loop;
mod message;

use directory::Directory;
pub use event_loop::Hearer;
use event_loop::{Command, Connection, EventLoop, Mailbox};
use lockclock_launch::setting::Setting;
use lockclock_launch::threads;
use lockclock_node::net::Contact;
use lockclock_protocol::restart::Beat;
pub use message::{LastOffsets, Message, Outgoing, Taken};
use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use event_loop::ACCEPT_GAP;

/// The most loops that carry only notes, and the cores that a machine has for each.
const MAX_NOTE_LOOPS: usize = 4;
const CORES_PER_LOOP: usize = 2;

/// One warden's way to the others.
pub struct Network {
    pub timeout: Duration,
    directory: Arc<Directory>,
    note_loops: usize,
    /// Once it listens. The first has the listener and the beats.
    loops: OnceLock<Vec<Mailbox>>,
}

/// A way to send notes to one machine. Its connection is closed once it has been dropped, and all has been sent.
pub struct NoteLink {
    mailbox: Mailbox,
    connection: Connection,
}

impl NoteLink {
    pub fn send(&self, note: Arc<Outgoing>) {
        self.mailbox.post(Command::Note(self.connection, note));
    }
}

impl Drop for NoteLink {
    fn drop(&mut self) {
        self.mailbox.post(Command::Close(self.connection));
    }
}

impl Network {
    /// As `machine`'s warden has it.
    pub fn of(setting: &Setting, machine: u16) -> anyhow::Result<Self> {
        let machines = usize::from(setting.job.machines);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let cores = if setting.is_remote { cores } else { cores / machines };
        Ok(Self {
            timeout: setting.job.failure_timeout,
            directory: Arc::new(Directory::of(setting, machine)?),
            note_loops: (cores / CORES_PER_LOOP).min(MAX_NOTE_LOOPS).min(machines - 1),
            loops: OnceLock::new(),
        })
    }

    pub fn own_address(&self) -> SocketAddr {
        self.directory.own_address()
    }

    /// Starts the loops. Each connection that comes is given a hearer of its own.
    pub fn listen(&self, hearer: impl Fn() -> Hearer + Send + 'static) -> io::Result<()> {
        let listener = TcpListener::bind(self.directory.listening_address())?;
        // Every machine may connect at once. The kernel lowers this to the most that it allows.
        rustix::net::listen(&listener, i32::MAX)?;
        listener.set_nonblocking(true)?;
        let new = |_| EventLoop::new(self.directory.clone());
        let mut loops = (0..=self.note_loops).map(new).collect::<io::Result<Vec<_>>>()?;
        let mailboxes = self.loops.get_or_init(|| loops.iter().map(EventLoop::mailbox).collect());
        loops[0].listen(listener, Box::new(hearer), mailboxes[1..].to_vec())?;
        loops.into_iter().for_each(|it| drop(threads::spawn(move || it.run())));
        Ok(())
    }

    fn loops(&self) -> &[Mailbox] {
        self.loops.get().expect("a warden listens before it sends")
    }

    /// What a machine has lately said of itself, after its handshake had failed. Anyone could have said that.
    pub fn hello_of(&self, machine: u16) -> Option<Contact> {
        self.directory.hello_of(machine)
    }

    /// The machines that have answered the last try, and said that no warden listens there.
    pub fn refusals(&self) -> BTreeSet<u16> {
        self.directory.refusals()
    }

    /// Sends a beat, or another message that may be lost. Each may connect anew, and those that wait for that in vain are dropped.
    pub fn send(&self, machine: u16, message: Message) {
        self.loops()[0].post(Command::Send(machine, Outgoing::new(message)));
    }

    /// A way to send notes to a machine. `fail` is called if one may have been lost.
    pub fn notes_to(&self, machine: u16, first: Beat, fail: impl FnOnce() + Send + 'static) -> NoteLink {
        let turn = usize::from(machine).checked_rem(self.note_loops).map_or(0, |turn| 1 + turn);
        let mailbox = self.loops()[turn].clone();
        let link = NoteLink { connection: mailbox.name_connection(), mailbox };
        link.mailbox.post(Command::Open(link.connection, machine, Box::new(fail)));
        link.send(Outgoing::new(Message::Beat(Box::new(first))));
        link
    }
}
