//! The inherited files that neither this process nor a child of its has used. A script leaves such descriptors open by the way, as with
//! `exec 3>&1`, and goes on using them. So their offsets are not the job's, nor the lengths of those that cannot be read.

use super::inherited::{self, Identity, compare, identity};
use crate::base::context::Flag;
use crate::base::system_call::borrow;
use lockclock_sys::ancestry::{has_children, line_of};
use rustix::fs::{FileType, fstat, tell};
use rustix::process::getpid;
use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::{Mutex, MutexGuard};

struct Untouched {
    identity: Identity,
    /// Its offset from before the children that may be running.
    lent_at: Option<u64>,
}

static FILES: Mutex<BTreeMap<RawFd, Untouched>> = Mutex::new(BTreeMap::new());
/// Those that have moved only while a child ran, which may as well have been the script's doing.
static DOUBTFUL: Mutex<BTreeMap<RawFd, Identity>> = Mutex::new(BTreeMap::new());
static ARE_ANY: Flag = Flag::new();

fn with_files<R>(work: impl FnOnce(&mut BTreeMap<RawFd, Untouched>) -> R) -> R {
    let mut files = FILES.lock().expect("never poisoned");
    let result = work(&mut files);
    ARE_ANY.set(!files.is_empty() || !doubtful().is_empty());
    result
}

fn doubtful() -> MutexGuard<'static, BTreeMap<RawFd, Identity>> {
    DOUBTFUL.lock().expect("never poisoned")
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

/// Notes what is open as a file that has moved only while a child ran.
pub fn note_doubtful(number: RawFd) {
    let file = identity_of(number).map(|identity| (number, identity));
    with_files(|_| doubtful().extend(file));
}

/// Whether `number` is such a file.
pub fn is_doubtful(number: RawFd) -> bool {
    doubtful().get(&number).is_some_and(|&it| Some(it) == identity_of(number))
}

/// Whether all the descriptors under which this file was inherited are among them.
pub fn has_all_of(file: RawFd) -> bool {
    let identity = identity_of(file);
    inherited::extras().into_iter().filter(|it| Some(it.1) == identity).all(|it| has(it.0))
}

/// To be called before the program reads, writes or seeks in any descriptor.
pub fn note_use(file: RawFd) {
    let identity = identity_of(file);
    let is_other = |number, its| Some(its) != identity || compare(file, getpid(), number) == Some(false);
    with_files(|files| {
        files.retain(|&number, it| is_other(number, it.identity));
        doubtful().retain(|&number, its| is_other(number, *its));
    });
}

/// To be called before a child is started. What the job's command prints to moves without any child's doing.
pub fn lend() {
    if !are_any() {
        return;
    }
    let streams = line_of(getpid().as_raw_pid())
        .skip(1)
        .flat_map(|pid| [1, 2].map(|it| format!("/proc/{pid}/fd/{it}")));
    let streams = Vec::from_iter(streams.flat_map(rustix::fs::stat).map(|it| identity(&it)));
    with_files(|files| {
        for (&number, file) in files.iter_mut().filter(|(_, it)| !streams.contains(&it.identity)) {
            file.lent_at = file.lent_at.or(tell(borrow(number)).ok());
        }
    });
}

/// To be called when a child has ended, and before a checkpoint. Those that have moved meanwhile are doubtful from now on.
pub fn take_back() {
    let has_children = has_children();
    with_files(|files| {
        let has_moved = |&number: &RawFd, it: &mut Untouched| {
            it.lent_at.is_some_and(|offset| tell(borrow(number)) != Ok(offset))
        };
        doubtful().extend(files.extract_if(.., has_moved).map(|(number, it)| (number, it.identity)));
        files.values_mut().for_each(|it| it.lent_at = it.lent_at.filter(|_| has_children));
    })
}
