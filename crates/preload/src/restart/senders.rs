//! Whether the job itself has sent a SIGTERM. It has only if the kernel's records prove that the sender is one of its processes.
//!
//! Why it is safe. Any other sender stops the job at a checkpoint, from which it can be resumed. The opposite mistake would
//! have the program end early, with an answer that looks complete.

use super::{DOOR, close_untrapped};
use libc::c_int;
use lockclock_sys::ancestry;
use lockclock_sys::warden::{self, FromWorker, ToWorker};
use rustix::{net, process};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// The last children to have been reaped, each below the second since boot. A signal of theirs may have been blocked until then.
static REAPED: [AtomicU64; 16] = [const { AtomicU64::new(0) }; _];
static REAPED_COUNT: AtomicUsize = AtomicUsize::new(0);
/// After so many seconds their ids may have been dealt again.
const REAPED_SECONDS: u64 = 5;
/// So many of a sender's ancestors are looked at.
const GENERATIONS: usize = 64;

/// To be called in a copy, whose ids are others.
pub(super) fn forget() {
    REAPED.iter().for_each(|it| it.store(0, SeqCst));
}

/// To be called before a child is reaped, and `/proc` forgets it.
pub(super) fn note_reaping(child: c_int) {
    let entry = warden::since_boot().as_secs() << 32 | child as u64;
    REAPED[REAPED_COUNT.fetch_add(1, SeqCst) % REAPED.len()].store(entry, SeqCst);
}

fn was_child(pid: c_int) -> bool {
    let now = warden::since_boot().as_secs();
    REAPED.iter().map(|it| it.load(SeqCst)).any(|it| it as c_int == pid && now <= (it >> 32) + REAPED_SECONDS)
}

pub(super) fn is_the_jobs(sender: c_int) -> bool {
    // All are found first, since they may be gone by the time that the warden has answered.
    let mut line = [0; GENERATIONS];
    line.iter_mut().zip(ancestry::line_of(sender)).for_each(|(place, pid)| *place = pid);
    let (line, node) = (line.into_iter().filter(|&it| it > 1), process::getppid().map(|it| it.as_raw_pid()));
    line.clone().any(|it| Some(it) == node || was_child(it))
        || line.filter_map(ask_descent).any(|is_so| is_so)
}

/// Asks the warden whether a process has descended from the program.
///
/// A handler may have interrupted any other talk with the warden, so this has a connection of its own. It allocates nothing.
fn ask_descent(pid: c_int) -> Option<bool> {
    let address = net::SocketAddrUnix::new_abstract_name(DOOR.try_lock().ok()?.as_bytes()).ok()?;
    let socket =
        net::socket_with(net::AddressFamily::UNIX, net::SocketType::STREAM, net::SocketFlags::CLOEXEC, None)
            .ok()?;
    let ask = || {
        let mut bytes = [0; 16];
        let (length, body) = bytes.split_first_chunk_mut::<4>()?;
        let count = postcard::to_slice(&FromWorker::AskDescent(pid as u32), body).ok()?.len();
        *length = (count as u32).to_le_bytes();
        rustix::io::retry_on_intr(|| net::connect(&socket, &address)).ok()?;
        warden::send(&socket, &bytes[..4 + count]).ok()?;
        // So short an answer comes whole.
        let count = rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut bytes)).ok()?;
        match postcard::from_bytes(bytes.get(4..count)?).ok()? {
            ToWorker::Descends(answer) => answer,
            _ => None,
        }
    };
    let answer = ask();
    close_untrapped(socket);
    answer
}
