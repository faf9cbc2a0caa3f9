//! The connection on which any thread of a worker asks its warden, and the lease that comes on it.

use crate::base::signal_set::Signals;
use crate::base::system_call::borrow;
use crate::restart::{ask, connect, is_active, or_wait};
use libc::SIG_BLOCK;
use lockclock::runtime::{self, pause};
use lockclock_sys::descriptor::receive_file;
use lockclock_sys::warden::{self, Change, FromWorker, ToWorker, encode};
use rustix::io::Errno;
use std::ffi::OsString;
use std::os::fd::{OwnedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The connection on which any thread tells of changes, once there is one.
static SOCKET: Mutex<RawFd> = Mutex::new(-1);
/// The end of the last lease that came on it, in nanoseconds since boot.
static LEASE_END: AtomicU64 = AtomicU64::new(0);

pub fn socket() -> RawFd {
    *SOCKET.lock().expect("never poisoned")
}

/// Opens it now, since the process is about to be confined, and may then be forbidden to.
pub fn connect_early() {
    if is_active() {
        pause::forbidden(|| runtime::privately(|| with_socket(drop)));
    }
}

pub fn forget_socket() {
    *SOCKET.lock().expect("never poisoned") = -1;
    LEASE_END.store(0, Relaxed);
}

/// Tells the warden something, with no pause or handler meanwhile.
pub(super) fn tell_warden(message: &FromWorker) {
    let tell = || pause::forbidden(|| runtime::privately(|| _ = ask_for_lease(message)));
    Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, tell);
}

/// The files that going back has made anew, each with its old inode and its new.
pub fn copies() -> Vec<(OsString, [u64; 2])> {
    let fetch = || match query(&FromWorker::AskCopies) {
        ToWorker::Copies(all) => all,
        _ => unreachable!("there is no other answer"),
    };
    pause::forbidden(|| runtime::on_private_stack(|| runtime::privately(fetch)))
}

/// If any worker has read this inherited descriptor of an earlier command, whether that came to its end.
pub(super) fn drawn_before(number: RawFd) -> Option<bool> {
    match query(&FromWorker::AskDrawn(number)) {
        ToWorker::DrawnBefore(answer) => answer,
        _ => unreachable!("there is no other answer"),
    }
}

/// Has the wardens keep that for the job that resumes.
pub(super) fn note_drawn(number: RawFd, has_ended: bool) {
    ask_for_lease(&FromWorker::Drawn(number, has_ended));
}

/// Returns only while the warden's lease lasts. It is the last step before a change that has been announced, since the
/// machine may have been frozen, and given up, while the warden's answer was on its way.
pub fn hold_lease() {
    while is_active() && warden::since_boot().as_nanos() >= LEASE_END.load(Relaxed).into() {
        runtime::on_private_stack(|| runtime::privately(|| ask_for_lease(&FromWorker::Renew)));
    }
}

fn with_socket<R>(work: impl FnOnce(RawFd) -> R) -> R {
    let mut socket = SOCKET.lock().expect("never poisoned");
    if *socket < 0 {
        *socket = connect();
    }
    work(*socket)
}

/// Sends a message, and waits for the answer.
pub(super) fn query(message: &FromWorker) -> ToWorker {
    with_socket(|socket| ask(socket, &encode(message)))
}

/// The same as [`query`], with the descriptor that follows a [`ToWorker::Lent`].
pub(super) fn query_file(message: &FromWorker) -> (ToWorker, Option<OwnedFd>) {
    with_socket(|socket| {
        let answer = ask(socket, &encode(message));
        let file = matches!(answer, ToWorker::Lent).then(|| receive_file(borrow(socket), &mut [0])).flatten();
        (answer, file)
    })
}

/// Sends one that is not answered.
pub(super) fn notify(message: &FromWorker) {
    with_socket(|socket| or_wait(warden::send(borrow(socket), &encode(message))));
}

/// What the warden says of a change.
pub(super) enum Verdict {
    MayBeMade,
    IsToBeMarked,
    /// The warden has made it.
    HasEnded(Result<usize, Errno>),
    IsToBeFlushed,
    IsMade,
    IsTaken,
    IsHidden,
}

pub(super) fn announce(change: Change) -> Verdict {
    ask_for_lease(&FromWorker::Change(change))
}

pub(super) fn ask_for_lease(message: &FromWorker) -> Verdict {
    let until = |end: Duration, verdict| {
        LEASE_END.store(end.as_nanos() as u64, Relaxed);
        verdict
    };
    match query(message) {
        ToWorker::Lease(end) => until(end, Verdict::MayBeMade),
        ToWorker::Mark(end) => until(end, Verdict::IsToBeMarked),
        ToWorker::Took(error) => {
            Verdict::HasEnded(error.map_or(Ok(0), |it| Err(Errno::from_raw_os_error(it))))
        }
        ToWorker::Flush(end) => until(end, Verdict::IsToBeFlushed),
        ToWorker::Taken => Verdict::IsTaken,
        ToWorker::Made => Verdict::IsMade,
        ToWorker::Hidden => Verdict::IsHidden,
        _ => unreachable!("there is no other answer"),
    }
}
