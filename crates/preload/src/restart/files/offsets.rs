//! A worker shares its offset in an inherited file with the script that started it. One that has moved to another command's machine has
//! had to open that file for itself, so the warden hears before it uses that offset.

use super::changes::moved_by;
use super::line::tell_warden;
use crate::base::context::{is_child, is_deputy};
use crate::base::system_call::SystemCall;
use crate::restart::{inherited, untouched};
use lockclock::runtime;
use lockclock_sys::warden::FromWorker;

/// Whether a call must be made after [`before`].
pub(super) fn concerns(call: SystemCall) -> bool {
    may_touch(call) || may_part(call)
}

fn may_touch(call: SystemCall) -> bool {
    untouched::are_any()
        && (!runtime::inside() || is_deputy())
        && !is_child()
        && moved_by(call).next().is_some()
}

fn may_part(call: SystemCall) -> bool {
    let only_asks = call.number == libc::SYS_lseek
        && (call.arguments[1], call.arguments[2] as libc::c_int) == (0, libc::SEEK_CUR);
    inherited::HAS_PARTED.get()
        && (!runtime::inside() || is_deputy())
        && !only_asks
        && moved_by(call).next().is_some()
}

pub(super) fn before(call: SystemCall) {
    if may_touch(call) {
        runtime::privately(|| moved_by(call).for_each(untouched::note_use));
    }
    for file in may_part(call).then(|| moved_by(call)).into_iter().flatten() {
        runtime::privately(|| {
            if let Some((command, number)) = inherited::take_parted(file) {
                tell_warden(&FromWorker::Parted(command, number));
            }
        });
    }
}
