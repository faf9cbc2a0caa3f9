//! The inherited files to whose ends the job has been adding on the first machine.
//!
//! If that machine's command gives up or is interrupted, it never hears [where `main` has left them](super::offsets). It moves its descriptors to
//! the files' ends instead, so that its script does not overwrite what `main` has added elsewhere.

use super::state::Term;
use super::streams::Streams;
use lockclock_launch::terminal::say;
use lockclock_launch::threads;
use lockclock_sys::descriptor::passed_on;
use lockclock_sys::spool::path_of;
use rustix::fs::{OFlags, SeekFrom, fcntl_getfl, fstat, seek, stat, tell};
use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::{Mutex, MutexGuard, mpsc};
use std::time::Duration;

/// A machine that is cut off from the job may be cut off from the file server too.
const PATIENCE: Duration = Duration::from_secs(2);

/// By the device and inode of each file that the job has used here, the descriptors that stood at its end at the first use, each with
/// whether it is known to be used for writing. One that can read may stand in a list, whose rest the script would skip.
type Extended = BTreeMap<(u64, u64), Vec<(RawFd, bool)>>;

fn extended() -> MutexGuard<'static, Extended> {
    static EXTENDED: Mutex<Extended> = Mutex::new(Extended::new());
    EXTENDED.lock().expect("a panic aborts")
}

/// To be called before a worker uses an inherited file.
pub fn note_use(term: &Term, pid: u32, file: RawFd) {
    if term.warden.me.machine != 0 || term.warden.streams != Streams::Own {
        return;
    }
    // Its call is about to fail too.
    let Ok(used) = stat(format!("/proc/{pid}/fd/{file}")) else { return };
    let identity = (used.st_dev, used.st_ino);
    if extended().contains_key(&identity) {
        return;
    }
    let at_end = |own: BorrowedFd| {
        let flags = fcntl_getfl(own).ok().filter(|it| !it.contains(OFlags::APPEND))? & OFlags::RWMODE;
        let status = fstat(own).ok().filter(|it| (it.st_dev, it.st_ino) == identity)?;
        (flags != OFlags::RDONLY && tell(own) == Ok(status.st_size as u64))
            .then(|| (own.as_raw_fd(), flags == OFlags::WRONLY))
    };
    let numbers = passed_on().filter_map(at_end).collect();
    extended().entry(identity).or_insert(numbers);
}

/// To be called before a worker writes to any file.
pub fn note_write(pid: u32, file: RawFd) {
    if extended().values().flatten().any(|it| !it.1)
        && let Ok(written) = stat(format!("/proc/{pid}/fd/{file}"))
    {
        extended()
            .get_mut(&(written.st_dev, written.st_ino))
            .into_iter()
            .flatten()
            .for_each(|it| it.1 = true);
    }
}

/// To be called by a command that leaves a job whose end it has not heard of.
pub fn move_to_ends() {
    let numbers = Vec::from_iter(extended().values().flatten().filter(|it| it.1).map(|it| it.0));
    if numbers.is_empty() {
        return;
    }
    let (sender, outcome) = mpsc::channel();
    let work = move || {
        let mut files = passed_on().filter(|it| numbers.contains(&it.as_raw_fd()));
        sender.send(files.try_for_each(move_to_end))
    };
    let await_outcome =
        |_| outcome.recv_timeout(PATIENCE).unwrap_or(Err(std::io::ErrorKind::TimedOut.into()));
    if let Err(error) = threads::spawn_within(PATIENCE, work).and_then(await_outcome) {
        say(format_args!(
            "the inherited descriptors cannot be moved past what the program has written: {error}"
        ));
    }
}

fn move_to_end(own: BorrowedFd) -> std::io::Result<()> {
    // Opening it makes a file server's client ask for the present length. That may be forbidden, though writing is not.
    let _opened = File::open(path_of(own));
    let length = fstat(own)?.st_size as u64;
    if tell(own)? < length {
        seek(own, SeekFrom::Start(length))?;
    }
    Ok(())
}
