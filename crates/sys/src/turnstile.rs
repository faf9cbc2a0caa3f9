//! A socket at which a worker waits until the job's command has shown all that its machine has printed. Only a relay has one.

use crate::descriptor::peers_user;
use rustix::io::retry_on_intr;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::geteuid;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

/// It lies beside the door at which children are [watched](crate::stand_in::DOOR_VARIABLE).
fn name(door: &str) -> String {
    format!("{door}/output")
}

/// Starts a thread that lets each worker pass once `show_all` has returned.
pub fn open(door: &str, mut show_all: impl FnMut() + Send + 'static) -> io::Result<()> {
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name(door))?)?;
    let serve = move || {
        for worker in
            listener.incoming().flatten().filter(|it| peers_user(it).is_ok_and(|it| it == geteuid()))
        {
            show_all();
            drop(worker);
        }
    };
    crate::tasks::spawn("turnstile", serve).map(drop)
}

/// False if there is none.
pub fn pass(door: &str) -> bool {
    let attempt = || {
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        let address = SocketAddrUnix::new_abstract_name(name(door).as_bytes())?;
        retry_on_intr(|| net::connect(&socket, &address))?;
        // Where there is none, any user can take its name.
        io::Result::Ok(
            peers_user(&socket)? == geteuid() && retry_on_intr(|| rustix::io::read(&socket, &mut [0]))? == 0,
        )
    };
    attempt().unwrap_or(false)
}
