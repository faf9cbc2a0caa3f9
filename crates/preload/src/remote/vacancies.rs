//! A thread that has closed one of the standard descriptors means the next file that it opens to have that number.
//!
//! Those numbers are `main`'s, so the file is opened there, or [handed over](super::handover). A pipe or a socket stays with its
//! thread, which may have closed its input only to be rid of it. The job then stops if that input is read after all.

use super::descriptors::{is_open, plain_call};
use super::handover::{Inbox, Parcel};
use super::parked;
use crate::base::context::{Flag, MAIN, ProcessWide, me};
use crate::base::stop;
use crate::base::system_call::borrow;
use libc::{STDIN_FILENO, c_int};
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, IntoRawFd};

static MAY_HAVE_ONE: Flag = Flag::new();
/// In `main`'s process: whether a thread has opened something that should have become the standard input.
static IS_INPUT_MISSED: Flag = Flag::new();
/// There too: where each thread is about to leave a file.
static INBOXES: ProcessWide<BTreeMap<WorkerId, Inbox>> = ProcessWide::new(BTreeMap::new());

pub fn note_closed() {
    MAY_HAVE_ONE.set(true);
}

/// The lowest of them that is still closed, if this thread has closed one.
pub fn first() -> Option<c_int> {
    let find = |()| (0..=libc::STDERR_FILENO).find(|&number| !is_open(number));
    let first = MAY_HAVE_ONE.get().then(|| super::ask(MAIN, find, ())).flatten().flatten();
    MAY_HAVE_ONE.set(first.is_some());
    first
}

/// Runs `work`, which keeps no descriptor that it opens.
pub fn ignoring<R>(work: impl FnOnce() -> R) -> R {
    let may_have_one = MAY_HAVE_ONE.replace(false);
    let result = work();
    MAY_HAVE_ONE.set(may_have_one);
    result
}

/// To be told of each descriptor that this thread has opened in its own process.
pub fn note_opened_here() {
    if MAY_HAVE_ONE.get() {
        super::ask(MAIN, |()| IS_INPUT_MISSED.set(!is_open(STDIN_FILENO)), ());
    }
}

/// Stops the job if the standard input is closed only because of that.
pub fn refuse_missed_input() {
    if super::try_ask(MAIN, |()| IS_INPUT_MISSED.get() && !is_open(STDIN_FILENO), ()) == Some(true) {
        stop(format_args!(
            "read the standard input, which a thread has closed and meant to replace; redirect it in main"
        ));
    }
}

/// Has `main` put a copy of one of this thread's descriptors at a standard number, with the flags of `dup3`. False if it is on
/// another machine.
pub fn fill(number: c_int, own: c_int, flags: c_int) -> bool {
    let open = |giver| {
        let (inbox, name) = Inbox::open().ok()?;
        INBOXES.with(|inboxes| inboxes.insert(giver, inbox));
        Some(name)
    };
    let place = |(giver, flags)| {
        let (file, number) = INBOXES.with(|inboxes| inboxes.remove(&giver))?.collect().ok()?.take()?;
        if file.as_raw_fd() == number {
            let flags = if flags == 0 { 0 } else { libc::FD_CLOEXEC };
            return plain_call(libc::SYS_fcntl, [file.into_raw_fd(), libc::F_SETFD, flags]).ok();
        }
        let placed = plain_call(libc::SYS_dup3, [file.as_raw_fd(), number, flags]);
        parked::close(file);
        placed.ok()
    };
    runtime::pause::forbidden(|| {
        let Some(name) = super::ask(MAIN, open, me()).flatten() else { return false };
        let send = move || runtime::privately(|| Parcel::to(name)?.add(borrow(own), number));
        // The inbox must be closed whether or not anything has reached it.
        runtime::on_private_stack(send).is_ok() & super::ask(MAIN, place, (me(), flags)).flatten().is_some()
    })
}
