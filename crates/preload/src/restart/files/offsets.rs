//! Ranks have one offset in a file that their machine's command was given. One that has moved has had to open that file for itself.
//! That does no harm unless two of them go on from where the offset was, so the warden hears of each that does.

use super::changes::moved_by;
use super::line::tell_warden;
use crate::base::system_call::SystemCall;
use crate::restart::inherited;
use lockclock::runtime;
use lockclock_sys::warden::FromWorker;

/// Whether a call must be made after [`before`].
pub(super) fn concerns(call: SystemCall) -> bool {
    inherited::HAS_PARTED.get() && !runtime::inside() && moved_by(call).next().is_some()
}

pub(super) fn before(call: SystemCall) {
    let is_absolute = call.number == libc::SYS_lseek && call.arguments[2] as libc::c_int != libc::SEEK_CUR;
    for file in concerns(call).then(|| moved_by(call)).into_iter().flatten() {
        runtime::privately(|| {
            if let Some((command, number)) = inherited::take_parted(file).filter(|_| !is_absolute) {
                tell_warden(&FromWorker::Parted(command, number));
            }
        });
    }
}
