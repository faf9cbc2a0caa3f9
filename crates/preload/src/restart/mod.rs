//! The connection to the warden of a job that restarts, which must hear of each change to [`files`] before it is made.
//! [`checkpoint`](crate::process::checkpoint) has the rest of a worker's part in `--on-failure restart`.

pub mod aliases;
pub mod effects;
pub mod files;
mod folders;
pub mod former_ids;
mod identity;
pub mod inherited;
pub mod inodes;
pub mod locks;
pub mod owners;
mod producers;
mod reaping;
mod senders;
pub mod termination;
pub mod untouched;
pub mod watched;

use crate::base::context::Flag;
use crate::base::system_call::borrow;
use lockclock::runtime::{self};
use lockclock_sys::descriptor::out_of_the_way;
use lockclock_sys::warden::{self, FromWorker, ToWorker, encode};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use std::io;
use std::os::fd::{IntoRawFd, OwnedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64};

pub static IS_ACTIVE: Flag = Flag::new();
/// The name of the warden's socket, and the connection on which the program's thread speaks to it.
pub static DOOR: Mutex<String> = Mutex::new(String::new());
pub static CONTROL: AtomicI32 = AtomicI32::new(-1);
/// Whether this worker has asked which files have come back as copies, since it was last brought back.
pub static KNOWS_COPIES: Flag = Flag::new();
/// How often this worker has been brought back.
pub static REVIVALS: AtomicU64 = AtomicU64::new(0);
/// How often a thread has been asked to pause, or interrupted.
pub static REQUESTS: AtomicU64 = AtomicU64::new(0);

/// Whether the job restarts.
pub fn is_active() -> bool {
    IS_ACTIVE.get()
}

/// The warden kills its workers before it goes, so only a process that is about to die can find it gone.
pub fn or_wait<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|_| {
        loop {
            rustix::event::pause();
        }
    })
}

/// Dropping it would call libc, whose system call would be taken for one of the program's.
fn close_untrapped(file: OwnedFd) {
    // SAFETY: it is owned, and given up.
    unsafe { rustix::io::close(file.into_raw_fd()) }
}

pub fn connect() -> RawFd {
    let attempt = || {
        let address = SocketAddrUnix::new_abstract_name(DOOR.lock().expect("never poisoned").as_bytes())?;
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        Ok((out_of_the_way(socket), address))
    };
    let (socket, address) = attempt()
        .unwrap_or_else(|error: io::Error| runtime::fatal(format_args!("cannot reach the warden: {error}")));
    or_wait(rustix::io::retry_on_intr(|| net::connect(&socket, &address)).map_err(Into::into));
    // Once the warden is gone, any user can take its socket's name, and could then give this process its orders.
    let owner = net::sockopt::socket_peercred(&socket).map(|peer| peer.uid);
    if !owner.is_ok_and(|owner| owner == rustix::process::geteuid() || owner.is_root()) {
        runtime::fatal(format_args!("the warden's socket belongs to another user"));
    }
    socket.into_raw_fd()
}

/// Sends a message that has been encoded, and waits for the answer.
pub fn ask(socket: RawFd, message: &[u8]) -> ToWorker {
    or_wait(warden::send(borrow(socket), message).and_then(|()| warden::receive(borrow(socket))))
}

/// For a message that is not answered.
pub fn tell_control(message: &FromWorker) {
    or_wait(warden::send(borrow(CONTROL.load(Relaxed)), &encode(message)))
}

pub fn ask_control(message: &FromWorker) -> ToWorker {
    ask(CONTROL.load(Relaxed), &encode(message))
}
