//! The inherited files with which `main` has been brought back. It may have had to open them for itself, so its warden gets a
//! descriptor of each, by which the first machine's command learns their last offsets.

use crate::base::system_call::borrow;
use crate::restart::inherited::{Identity, identity};
use crate::restart::{CONTROL, or_wait};
use lockclock_sys::descriptor::send_file;
use lockclock_sys::warden::{self, FromWorker, ToWorker, encode};
use rustix::fs::Stat;
use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

/// By the program's numbers, each with the one under which the job was given it.
static FILES: Mutex<BTreeMap<RawFd, (Identity, RawFd)>> = Mutex::new(BTreeMap::new());

/// That number, if one of them is open as `file`.
pub fn given_as(file: RawFd, status: &Stat) -> Option<RawFd> {
    FILES.lock().expect("never poisoned").get(&file).filter(|it| it.0 == identity(status)).map(|it| it.1)
}

/// Notes one, and sends it as in [`FromWorker::Inherited`].
pub fn show(file: RawFd, status: &Stat, number: RawFd, is_used: bool, is_shared: bool) {
    FILES.lock().expect("never poisoned").insert(file, (identity(status), number));
    let control = borrow(CONTROL.load(Relaxed));
    or_wait(warden::send(control, &encode(&FromWorker::Inherited { number, is_used, is_shared })));
    // The user may have too many descriptors under way. The warden then says that it lacks this one.
    or_wait(send_file(control, borrow(file)).or_else(|_| warden::send(control, &[0])));
    or_wait(warden::receive::<ToWorker>(control));
}
