//! The command's standard input, where it is read on the program's behalf and passed on.

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};
use rustix::io::Errno;
use std::io::{self, IsTerminal};
use std::time::Duration;

/// How often a command in the background looks whether it has been brought back.
const BACKGROUND_GAP: Duration = Duration::from_millis(200);

/// Whether the descriptor is open only for writing, as `nohup` leaves it.
pub fn is_write_only() -> bool {
    fcntl_getfl(io::stdin()).is_ok_and(|flags| flags & OFlags::RWMODE == OFlags::WRONLY)
}

/// Whether reading can succeed at all.
pub fn is_readable() -> bool {
    !is_write_only()
        && fstat(io::stdin()).is_ok_and(|status| !FileType::from_raw_mode(status.st_mode).is_dir())
}

/// Waits for some input, and gives 0 only at its end.
///
/// The program may never want what is read here. So a command in the background must not be stopped for reading its
/// terminal: it waits until it is in the foreground again.
pub fn read(buffer: &mut [u8]) -> io::Result<usize> {
    let is_terminal = io::stdin().is_terminal();
    if is_terminal {
        refuse_to_stop();
    }
    loop {
        match rustix::io::read(io::stdin(), &mut *buffer) {
            Err(Errno::INTR) => {}
            Err(Errno::AGAIN) => match poll(&mut [PollFd::new(&io::stdin(), PollFlags::IN)], None) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            },
            // A terminal that has hung up gives this once, and then its end.
            Err(Errno::IO) if is_terminal => std::thread::sleep(BACKGROUND_GAP),
            outcome => return Ok(outcome?),
        }
    }
}

/// Blocks `SIGTTIN` in this thread, so that a read from the background fails instead.
fn refuse_to_stop() {
    // SAFETY: the set is initialised before it is used, and only this thread's mask changes.
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sigemptyset(&raw mut set);
        libc::sigaddset(&raw mut set, libc::SIGTTIN);
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const set, std::ptr::null_mut());
    }
}
