//! The socket on which a launcher describes its job. Whoever connects is sent a picture, as JSON.
//!
//! It lies in the abstract namespace, so it leaves no file. That has no permissions, so each end checks
//! that the other is the same user, and the name ends in a random part, so nobody can take it first.

use super::picture::Picture;
use crate::threads;
use lockclock_node::seal::{fingerprint, random};
use lockclock_sys::descriptor::peers_user;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};
use rustix::process::geteuid;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// The environment variable in which workers find the socket's name.
pub const VARIABLE: &str = "LOCKCLOCK_STATUS";
const KIND: &str = "lockclock";
/// How long either end waits for the other, which may be stopped.
pub const PATIENCE: Duration = Duration::from_secs(5);

/// The part of a socket's name that stands for the job's, which may be long and hold anything.
fn label(job: &str) -> String {
    fingerprint(job.as_bytes())[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Root can read any process anyway.
fn may_ask(stream: &UnixStream) -> bool {
    peers_user(stream).is_ok_and(|user| user == geteuid() || user.is_root())
}

/// Starts to hand each asker to `accept`, and gives the socket's name.
pub fn listen(job: &str, accept: impl Fn(UnixStream) + Send + 'static) -> io::Result<String> {
    listen_as(KIND, job, accept)
}

/// The same for a socket of any `kind`.
pub fn listen_as(kind: &str, job: &str, accept: impl Fn(UnixStream) + Send + 'static) -> io::Result<String> {
    let (user, salt) = (geteuid().as_raw(), u64::from_le_bytes(random()));
    let name = format!("{kind}/{user}/{}/{salt:016x}", label(job));
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?;
    threads::spawn(move || listener.incoming().flatten().filter(may_ask).for_each(accept));
    Ok(name)
}

/// The socket at which the workers of a job that restarts ask. They may keep its name for as long as the job lives, so that
/// is the same on every machine, and after `--resume`. Dropping this closes it.
pub struct Lasting {
    pub name: String,
    listener: Arc<Mutex<Option<UnixListener>>>,
}

impl Lasting {
    /// Where one computer stands for several machines, one of them has the name, and the others keep trying for it.
    /// It fails if another user has it, who could then answer the workers.
    pub fn listen(origin: u64, accept: impl Fn(UnixStream) + Send + 'static) -> io::Result<Self> {
        const RETRY_GAP: Duration = Duration::from_millis(250);
        let name = format!("lockclock-job/{}/{}", geteuid().as_raw(), label(&origin.to_string()));
        let address = SocketAddr::from_abstract_name(&name)?;
        let mut bound = bind_unless_own(&name)?;
        let listener = Arc::new(Mutex::new(bound.as_ref().map(UnixListener::try_clone).transpose()?));
        let place = Arc::downgrade(&listener);
        threads::spawn(move || {
            while bound.is_none() {
                thread::sleep(RETRY_GAP);
                let place = place.upgrade()?;
                bound = UnixListener::bind_addr(&address).ok();
                *place.lock().expect("a panic aborts") = bound.as_ref().and_then(|it| it.try_clone().ok());
            }
            let is_open =
                |it: &io::Result<_>| !it.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::InvalidInput);
            bound?.incoming().take_while(is_open).flatten().filter(may_ask).for_each(accept);
            Some(())
        });
        Ok(Self { name, listener })
    }
}

impl Drop for Lasting {
    fn drop(&mut self) {
        if let Some(listener) = self.listener.lock().expect("a panic aborts").take() {
            rustix::net::shutdown(listener, rustix::net::Shutdown::Both).expect("it is a local socket");
        }
    }
}

/// Takes a name, or gives nothing if this user has it already. Whoever has it without listening might begin to at any time.
fn bind_unless_own(name: &str) -> io::Result<Option<UnixListener>> {
    const GAP: Duration = Duration::from_millis(20);
    let (address, start) = (SocketAddr::from_abstract_name(name)?, Instant::now());
    loop {
        let is_late = start.elapsed() > PATIENCE;
        match UnixListener::bind_addr(&address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            outcome => return outcome.map(Some),
        }
        match connect_to(name).map(peers_user).transpose()? {
            Some(user) if user == geteuid() => return Ok(None),
            // One of this user's may be just opening or closing.
            None if !is_late => thread::sleep(GAP),
            _ => {
                return Err(io::Error::other(format!(
                    "another user has taken the name of the job's status socket, @{name}"
                )));
            }
        }
    }
}

/// Sends the picture to each asker, without waiting for any.
pub fn answer(askers: Vec<UnixStream>, picture: &Picture) {
    send(askers, serde_json::to_vec(picture).expect("a picture can be encoded"));
}

/// The same for a picture that has been encoded.
pub fn send(askers: Vec<UnixStream>, json: Vec<u8>) {
    let answer = Arc::new((askers, json));
    let own = answer.clone();
    let waiter = threads::spawn_within(Duration::ZERO, move || {
        write_to_all(&own.0, &own.1, |asker| asker.set_write_timeout(Some(PATIENCE)))
    });
    if waiter.is_err() {
        // Only a very large picture does not fit into the socket.
        write_to_all(&answer.0, &answer.1, |asker| asker.set_nonblocking(true));
    }
}

/// An asker that has gone, or that is slower than `limit` allows, gets no whole picture and says so itself.
fn write_to_all(askers: &[UnixStream], json: &[u8], limit: impl Fn(&UnixStream) -> io::Result<()>) {
    for mut asker in askers {
        let _ = limit(asker).and_then(|()| asker.write_all(json));
    }
}

/// The sockets of this user's launchers on this machine, or those of one job. Root sees everybody's.
pub fn find(job: Option<&str>) -> io::Result<BTreeSet<String>> {
    find_as(KIND, job)
}

/// The same for sockets of any `kind`.
pub fn find_as(kind: &str, job: Option<&str>) -> io::Result<BTreeSet<String>> {
    let table = std::fs::read("/proc/net/unix")?;
    let (user, label) = (geteuid(), job.map(label));
    let wanted = |name: &&str| match name.split('/').collect::<Vec<_>>()[..] {
        [its, owner, job, _] if its == kind => {
            (user.is_root() || owner == user.as_raw().to_string())
                && label.as_ref().is_none_or(|label| label == job)
        }
        _ => false,
    };
    let table = String::from_utf8_lossy(&table);
    Ok(table
        .lines()
        .filter_map(|line| Some(line.split_once(" @")?.1))
        .filter(wanted)
        .map(String::from)
        .collect())
}

/// The user whose job a socket's name claims to be of.
pub fn owner(name: &str) -> Option<u32> {
    name.split('/').nth(1)?.parse().ok()
}

fn connect_to(name: &str) -> Option<UnixStream> {
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None).ok()?;
    let stream = UnixStream::from(socket);
    // This bounds the connecting too, which waits while the listener's queue is full.
    stream.set_write_timeout(Some(PATIENCE)).ok()?;
    connect(&stream, &SocketAddrUnix::new_abstract_name(name.as_bytes()).ok()?).ok()?;
    Some(stream)
}

/// Nothing, if the launcher is gone, or is not that of the user whom the name claims.
pub fn connect_to_owner(name: &str) -> Option<UnixStream> {
    connect_to(name).filter(|it| peers_user(it).is_ok_and(|user| Some(user.as_raw()) == owner(name)))
}

/// This user's own among the sockets that have these names. Another user may take like names and keep their queues full, so none is
/// waited for until all that answer at once have been given, and then all are together.
pub fn connect_to_own(names: &BTreeSet<String>) -> impl Iterator<Item = UnixStream> {
    let own = names.iter().filter(|it| owner(it) == Some(geteuid().as_raw()));
    let (mut prompt, mut busy) = (Vec::new(), Vec::new());
    for name in own {
        match connect_at_once(name) {
            Ok(stream) => {
                prompt.extend(peers_user(&stream).is_ok_and(|it| it == geteuid()).then_some(stream))
            }
            Err(error) => busy.extend((error.kind() == io::ErrorKind::WouldBlock).then_some(name.as_str())),
        }
    }
    let late = std::iter::once_with(|| threads::side_by_side(busy, connect_to_owner));
    prompt.into_iter().chain(late.flatten().flatten())
}

fn connect_at_once(name: &str) -> io::Result<UnixStream> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let stream = UnixStream::from(socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?);
    connect(&stream, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
    stream.set_nonblocking(false).map(|()| stream)
}

/// A job is there, but has no picture to give.
#[derive(Debug, thiserror::Error)]
#[error("the job is running, but cannot say how it stands: it is starting, going back, paused or ending")]
pub struct Unsettled;

/// The answer from one socket, unless its launcher is gone, or not its owner's.
pub fn ask(name: &str) -> Option<Result<Picture, Unsettled>> {
    let stream = connect_to_owner(name)?;
    stream.set_read_timeout(Some(PATIENCE)).ok()?;
    Some(serde_json::from_reader(io::BufReader::new(stream)).map_err(|_| Unsettled))
}
