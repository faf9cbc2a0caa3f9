//! The calls by which programs keep each other out: those for a file's lock, and those that only the first to try can make.
//! The warden hears of them until it shows only the present, since a job that may have a lock or a claim must not be shown its past.

use super::line::query;
use super::looks::absolute;
use crate::base::context::{Flag, is_child, is_deputy};
use crate::base::signal_set::Signals;
use crate::base::system_call::SystemCall;
use crate::restart::{is_active, locks};
use libc::*;
use lockclock::runtime::{self, pause};
use lockclock_sys::warden::{Contest, FromWorker, Showing, ToWorker};
use std::cell::Cell;

/// Whether the log has had a [`Contest::Lasting`] since the checkpoint.
static HAS_LASTING: Flag = Flag::new();

thread_local! {
    static LAST_CALL_LOCKED: Cell<bool> = const { Cell::new(false) };
}

/// To be told of each of the program's calls. A wait for a lock goes on after a checkpoint, so the next call tells of it again.
pub(super) fn before_call(call: SystemCall) {
    let locks = locks::may_take(call);
    if LAST_CALL_LOCKED.replace(locks) || locks {
        tell(|| Contest::Lasting);
    }
}

/// To be told of each call that changes a name, once its pointers are private.
pub(super) fn before_making(call: SystemCall) {
    let [_, second, third, ..] = call.arguments.map(|it| it as c_int);
    let (stake, index): (fn(_) -> _, _) = match call.number {
        SYS_open if second & O_EXCL != 0 => (Contest::Make, 0),
        SYS_openat if third & O_EXCL != 0 => (Contest::Make, 1),
        SYS_mkdir | SYS_mknod => (Contest::Make, 0),
        SYS_mkdirat | SYS_mknodat => (Contest::Make, 1),
        SYS_unlink | SYS_rmdir => (Contest::Remove, 0),
        SYS_unlinkat => (Contest::Remove, 1),
        SYS_link | SYS_linkat | SYS_symlink | SYS_symlinkat => (|_| Contest::Lasting, 0),
        SYS_rename | SYS_renameat | SYS_renameat2 => (|_| Contest::Lasting, 0),
        _ => return,
    };
    let name = || absolute(call, index, call.text(index)?);
    if is_active() && (!runtime::inside() || is_deputy()) && !is_child() {
        tell(|| name().map_or(Contest::Lasting, |name| stake(name.into())));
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
