//! Ranks have one offset in a file that their machine's command was given. One that has moved has had to open that file for itself.
//! That does no harm unless two of them go on from where the offset was, so the warden hears of each that does.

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
    inherited::HAS_PARTED.get() && !runtime::inside() && moved_by(call).next().is_some()
}

pub(super) fn before(call: SystemCall) {
    if may_touch(call) {
        runtime::privately(|| moved_by(call).for_each(untouched::note_use));
    }
    let is_absolute = call.number == libc::SYS_lseek && call.arguments[2] as libc::c_int != libc::SEEK_CUR;
    for file in may_part(call).then(|| moved_by(call)).into_iter().flatten() {
        runtime::privately(|| {
            if let Some((command, number)) = inherited::take_parted(file).filter(|_| !is_absolute) {
                tell_warden(&FromWorker::Parted(command, number));
            }
        });
    }
}
