//! The wardens' own connections, which outlive every node.
//!
//! Beats go to every machine, and may be lost. Notes go by connections of their own, which last for one incarnation.
//! When one of those breaks, the incarnation has failed.

use lockclock_node::emulation::Interface;
use lockclock_node::seal::{JobKey, SealedStream};
use lockclock_protocol::restart::{Beat, Note};
use lockclock_sys::warden::encode;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

/// The least time that a connection is given to answer.
const MIN_PATIENCE: Duration = Duration::from_millis(500);

/// What travels between wardens.
#[derive(serde::Serialize, serde::Deserialize)]
pub enum Message {
    Beat(Box<Beat>),
    /// In the incarnation of the beat with which the connection began.
    Note(Box<Note>),
}

/// All that is needed to reach another warden of the job.
#[derive(Clone)]
pub struct Network {
    pub addresses: Vec<SocketAddr>,
    pub key: JobKey,
    pub identity: [u8; 32],
    pub timeout: Duration,
    /// With `--link`.
    pub link: Option<Interface>,
}

impl Network {
    /// Hands each connection's messages to `serve`, on a thread of its own.
    pub fn listen(
        &self,
        machine: u16,
        serve: impl Fn(&mut dyn Iterator<Item = Message>) + Send + Sync + 'static,
    ) -> io::Result<()> {
        let listener = TcpListener::bind(self.addresses[usize::from(machine)])?;
        let (network, serve) = (Arc::new(self.clone()), Arc::new(serve));
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (network, serve) = (network.clone(), serve.clone());
                let _ = thread::Builder::new().spawn(move || {
                    let patience = network.timeout.max(MIN_PATIENCE);
                    let mut stream =
                        SealedStream::accept(stream, &network.key, &network.identity, patience, network.link)
                            .ok()?;
                    serve(&mut std::iter::from_fn(|| {
                        postcard::from_bytes(stream.receive().ok()?.get(4..)?).ok()
                    }));
                    Some(())
                });
            }
        });
        Ok(())
    }

    fn connect(&self, machine: u16, patience: Duration) -> io::Result<SealedStream> {
        SealedStream::connect(
            self.addresses[usize::from(machine)],
            &self.key,
            &self.identity,
            patience.max(MIN_PATIENCE),
            self.link,
        )
    }

    /// A way to send beats to a machine. Each may connect anew, and those that have waited for that in vain are dropped.
    pub fn beats_to(&self, machine: u16) -> Sender<Beat> {
        let (network, (sender, beats)) = (self.clone(), mpsc::channel());
        thread::spawn(move || {
            let mut stream = None;
            while let Ok(beat) = beats.recv() {
                // TCP waits ever longer between its tries, so a new connection finds a healed path sooner.
                stream = stream.or_else(|| network.connect(machine, network.timeout / 4).ok());
                if stream.is_none() {
                    beats.try_iter().for_each(drop);
                }
                let message = encode(&Message::Beat(Box::new(beat)));
                stream.take_if(|stream| stream.send(&message).is_err());
            }
        });
        sender
    }

    /// A way to send notes to a machine. `fail` is called if one may have been lost.
    pub fn notes_to(&self, machine: u16, first: Beat, fail: impl FnOnce() + Send + 'static) -> Sender<Note> {
        let (network, (sender, notes)) = (self.clone(), mpsc::channel());
        thread::spawn(move || network.carry(machine, first, notes).map_err(|_| fail()));
        sender
    }

    fn carry(&self, machine: u16, first: Beat, notes: Receiver<Note>) -> io::Result<()> {
        let mut stream = self.connect(machine, 2 * self.timeout)?;
        let mut messages = [Message::Beat(Box::new(first))]
            .into_iter()
            .chain(notes.into_iter().map(Box::new).map(Message::Note));
        messages.try_for_each(|message| stream.send(&encode(&message)))
    }
}
