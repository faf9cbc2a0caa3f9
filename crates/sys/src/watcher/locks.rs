//! How a watcher asks a child's parent whether a lock that the child is about to take conflicts with one on another machine.
//!
//! A parent has a door for that only if its machine has a mount whose locks keep no other out.

use super::{Call, Listener};
use crate::descriptor::{peers_user, receive_file, send_file};
use libc::{F_OFD_SETLK, F_OFD_SETLKW, F_SETLK, F_SETLKW, LOCK_EX, LOCK_UN};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{geteuid, getpid};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

/// Follows "a lock that a child" in the reason why the job stops.
pub const REFUSAL: &str = "may hold on another machine, and this file system keeps each machine's locks apart; mount it without \
                           nolock or local_lock, or take that lock only in the program's own threads";

/// About a lock that a thread of a child's family asks for.
#[derive(Clone, Copy)]
pub struct Question {
    /// The process id of that child.
    pub child: u32,
    thread: u32,
    descriptor: u32,
    /// Or else it is on a range of bytes.
    pub is_flock: bool,
    /// Or else it is shared.
    pub is_exclusive: bool,
}

impl Question {
    fn of(call: &Call, child: u32) -> Option<Self> {
        let command = call.arguments[1] as i32;
        let (is_flock, is_exclusive) = match call.number? {
            libc::SYS_flock if command & LOCK_UN == 0 => (true, command & LOCK_EX != 0),
            libc::SYS_fcntl if [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW].contains(&command) => {
                let mut kind = [0; size_of::<libc::c_short>()];
                call.read(call.arguments[2], &mut kind).ok()?;
                let kind = Some(i16::from_ne_bytes(kind).into()).filter(|&it: &i32| it != libc::F_UNLCK)?;
                (false, kind == libc::F_WRLCK)
            }
            _ => return None,
        };
        Some(Self {
            child,
            thread: call.thread,
            descriptor: call.arguments[0] as u32,
            is_flock,
            is_exclusive,
        })
    }

    /// A name that leads to the file.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", self.thread, self.descriptor)
    }
}

/// Namespaces of process ids may share one network's names.
fn door_of(parent: u32) -> Result<SocketAddrUnix, Errno> {
    let namespace = rustix::fs::stat(c"/proc/self/ns/pid")?.st_ino;
    SocketAddrUnix::new_abstract_name(format!("lockclock-locks/{namespace}/{parent}").as_bytes())
}

fn socket() -> Result<OwnedFd, Errno> {
    net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
}

fn is_own_user(line: &OwnedFd) -> bool {
    peers_user(line).is_ok_and(|user| user == geteuid() || user.is_root() || geteuid().is_root())
}

/// For a parent.
pub fn open_door() -> Result<OwnedFd, Errno> {
    let door = socket()?;
    net::bind(&door, &door_of(getpid().as_raw_pid() as u32)?)?;
    net::listen(&door, libc::SOMAXCONN).map(|()| door)
}

/// Answers the next question, if one comes within this `patience`. `is_contested` is given the family's listener too, and `None` from
/// it fails the child's call.
pub fn answer(
    door: BorrowedFd,
    patience: Duration,
    is_contested: impl FnOnce(Question, OwnedFd) -> Option<bool>,
) {
    let exchange = || {
        poll(&mut [PollFd::new(&door, PollFlags::IN)], patience.try_into().ok().as_ref())
            .ok()
            .filter(|&it| it > 0)?;
        let line = net::accept_with(door, SocketFlags::CLOEXEC).ok().filter(is_own_user)?;
        let mut words = [[0; 4]; 5];
        retry_on_intr(|| net::recv(&line, words.as_flattened_mut(), RecvFlags::empty())).ok()?;
        let [child, thread, descriptor, is_flock, is_exclusive] = words.map(u32::from_ne_bytes);
        let question =
            Question { child, thread, descriptor, is_flock: is_flock != 0, is_exclusive: is_exclusive != 0 };
        let verdict = is_contested(question, receive_file(&line, &mut [0])?)?;
        net::send(&line, &[verdict.into()], SendFlags::NOSIGNAL).ok()
    };
    // A watcher that gets no answer fails the call.
    let _is_answered = exchange();
}

/// For the watcher of this `parent`'s `child`: why the job must stop before this call. An error is to be the call's outcome.
pub fn objection(call: &Call, listener: &Listener, parent: u32, child: u32) -> Result<Option<String>, Errno> {
    let Some(question @ Question { thread, descriptor, is_flock, is_exclusive, .. }) =
        Question::of(call, child)
    else {
        return Ok(None);
    };
    let (line, door) = (socket().or(Err(Errno::NOLCK))?, door_of(parent));
    if door.and_then(|door| retry_on_intr(|| net::connect(&line, &door))).is_err() || !is_own_user(&line) {
        return Ok(None);
    }
    let exchange = || {
        let words = [child, thread, descriptor, is_flock.into(), is_exclusive.into()].map(u32::to_ne_bytes);
        retry_on_intr(|| net::send(&line, words.as_flattened(), SendFlags::NOSIGNAL)).ok()?;
        send_file(line.as_fd(), listener.as_fd()).ok()?;
        let mut verdict = [0];
        (retry_on_intr(|| rustix::io::read(&line, &mut verdict)) == Ok(1)).then_some(verdict != [0])
    };
    Ok(exchange().ok_or(Errno::NOLCK)?.then(|| {
        let file = std::fs::read_link(question.path()).unwrap_or_default();
        format!(
            "a child is about to take a lock on {} that a thread or another child {REFUSAL}",
            file.display()
        )
    }))
}
