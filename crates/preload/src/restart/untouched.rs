//! The inherited files that neither this process nor a child of its has used. A script leaves such descriptors open by the way, as with
//! `exec 3>&1`, and goes on using them. So their offsets and lengths are not the job's, and going back leaves them alone.

use super::inherited::{self, Identity, compare, identity};
use crate::base::context::Flag;
use crate::base::system_call::borrow;
use rustix::fs::{FileType, fstat, tell};
use rustix::process::getpid;
use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::Mutex;

struct Untouched {
    identity: Identity,
    /// Its offset from before the children that may be running.
    lent_at: Option<u64>,
}

static FILES: Mutex<BTreeMap<RawFd, Untouched>> = Mutex::new(BTreeMap::new());
static ARE_ANY: Flag = Flag::new();

fn with_files<R>(work: impl FnOnce(&mut BTreeMap<RawFd, Untouched>) -> R) -> R {
    let mut files = FILES.lock().expect("never poisoned");
    let result = work(&mut files);
    ARE_ANY.set(!files.is_empty());
    result
}

fn identity_of(file: RawFd) -> Option<Identity> {
    let status = fstat((file >= 0).then(|| borrow(file))?).ok()?;
    FileType::from_raw_mode(status.st_mode).is_file().then(|| identity(&status))
}

pub fn are_any() -> bool {
    ARE_ANY.get()
}

/// To be called when the process begins.
pub fn start() {
    inherited::extras().into_iter().for_each(|(number, _)| note(number));
}

/// Notes what is open as one of them.
pub fn note(number: RawFd) {
    let file = identity_of(number).map(|identity| (number, Untouched { identity, lent_at: None }));
    with_files(|files| files.extend(file));
}

/// Whether `number` is one of them.
pub fn has(number: RawFd) -> bool {
    with_files(|files| files.get(&number).is_some_and(|it| Some(it.identity) == identity_of(number)))
}

/// Whether all the descriptors under which this file was inherited are among them.
pub fn has_all_of(file: RawFd) -> bool {
    let identity = identity_of(file);
    inherited::extras().into_iter().filter(|it| Some(it.1) == identity).all(|it| has(it.0))
}

/// To be called before the program reads, writes or seeks in any descriptor.
pub fn note_use(file: RawFd) {
    let identity = identity_of(file);
    with_files(|files| {
        files.retain(|&number, it| {
            Some(it.identity) != identity || compare(file, getpid(), number) == Some(false)
        })
    });
}

/// To be called before a child is started.
pub fn lend() {
    with_files(|files| {
        files.iter_mut().for_each(|(&number, it)| it.lent_at = it.lent_at.or(tell(borrow(number)).ok()))
    });
}

/// To be called when a child has ended, and before a checkpoint. An offset that has moved meanwhile may be its doing.
pub fn take_back() {
    let has_children = lockclock_sys::ancestry::has_children();
    with_files(|files| {
        files.retain(|&number, it| it.lent_at.is_none_or(|offset| tell(borrow(number)) == Ok(offset)));
        files.values_mut().for_each(|it| it.lent_at = it.lent_at.filter(|_| has_children));
    });
}
