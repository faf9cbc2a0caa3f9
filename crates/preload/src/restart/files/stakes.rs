//! The calls by which programs keep each other out: those for a file's lock, and those that only the first to try can make.
//! The warden hears of them until it shows only the present, since a job that may have a lock or a claim must not be shown its past.

use super::line::query;
use super::looks::{self, absolute};
use crate::base::context::{Flag, is_child, is_deputy};
use crate::base::signal_set::Signals;
use crate::base::system_call::SystemCall;
use crate::restart::{is_active, locks};
use libc::*;
use lockclock::runtime::{self, pause};
use lockclock_sys::warden::{Contest, FromWorker, Showing, ToWorker};
use rustix::io::Errno;

/// Whether the log has had a [`Contest::Lasting`] since the checkpoint.
static HAS_LASTING: Flag = Flag::new();
/// Whether this process has ever waited for a lock. A copy may be in the middle of that.
static MAY_WAIT: Flag = Flag::new();

/// To be told of each of the program's calls.
pub(super) fn before_call(call: SystemCall) {
    let tests = call.number == SYS_fcntl && [F_GETLK, F_OFD_GETLK].contains(&(call.arguments[1] as c_int));
    if locks::may_take(call) && !locks::may_try(call) {
        MAY_WAIT.set(true);
    }
    if locks::may_take(call) || tests {
        tell(|| Contest::Lasting);
    }
}

/// To be called in a copy, before the program goes on.
pub fn tell_of_waits() {
    if MAY_WAIT.get() {
        tell(|| Contest::Lasting);
    }
}

/// To be told of each call that changes a name or tries for a lock, while its pointers are private.
pub(super) fn after_making(call: SystemCall, result: Result<usize, Errno>) {
    let [_, second, third, ..] = call.arguments.map(|it| it as c_int);
    let is_programs = || is_active() && (!runtime::inside() || is_deputy()) && !is_child();
    let made = if result.is_ok() { Contest::Made } else { Contest::Refused };
    let (contest, index): (fn(_) -> _, _) = match call.number {
        _ if !matches!(result, Ok(_) | Err(Errno::EXIST)) => return,
        SYS_open if second & O_EXCL != 0 => (made, 0),
        SYS_openat if third & O_EXCL != 0 => (made, 1),
        SYS_openat2 if call.words(2).is_some_and(|[flags]| flags as c_int & O_EXCL != 0) => (made, 1),
        SYS_mkdir | SYS_mknod => (made, 0),
        SYS_mkdirat | SYS_mknodat => (made, 1),
        SYS_unlink | SYS_rmdir => (Contest::Removed, 0),
        SYS_unlinkat => (Contest::Removed, 1),
        SYS_link | SYS_linkat | SYS_symlink | SYS_symlinkat => (|_| Contest::Lasting, 0),
        SYS_rename | SYS_renameat | SYS_renameat2 => (|_| Contest::Lasting, 0),
        _ if locks::may_try(call) && is_programs() => return tell(|| Contest::Lasting),
        _ => return,
    };
    let name = || absolute(call, index, call.text(index)?);
    if is_programs() {
        tell(|| name().map_or(Contest::Lasting, |name| contest(name.into())));
        if result.is_err() {
            looks::note_taken(name);
        }
    }
}

fn tell(stake: impl FnOnce() -> Contest) {
    if HAS_LASTING.get() {
        return;
    }
    let tell = || {
        if let ToWorker::Show(Showing::Present { is_for_good: true }) =
            query(&FromWorker::Contending(stake()))
        {
            HAS_LASTING.set(true);
        }
    };
    Signals::ALL_BUT_TRAPS.during(SIG_BLOCK, || pause::forbidden(|| runtime::privately(tell)));
}

pub(super) fn before_checkpoint() {
    HAS_LASTING.set(false);
}
