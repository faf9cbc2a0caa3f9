//! Whether another program uses a file that the job has made. If going back removed that, the other would write to a file without a
//! name, or hold a lock that keeps nobody out.
//!
//! A file that the job has made without `O_EXCL` stays, empty, as if the other had come first. For any other the job stops.
//!
//! On a machine's own disk the kernel knows who has a file open, and tells by refusing a lease. A file server knows only of locks.
//! There a writer on another machine gets an error once the file is gone.
//!
//! A process that is ending shows neither its descriptors nor whose it is, but keeps its files until its memory has been freed.
//! The workers of a lost machine that shares this kernel may be doing that just now. So a user who cannot be seen is given time.

use super::locks::{is_refused, lost_with_machines};
use super::names::is_local;
use super::sight::{descriptors_on, flags_of, has_memory};
use lockclock_protocol::restart::{Lock, UndoLog};
use lockclock_sys::file_locks::is_open_elsewhere;
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::os::fd::{AsFd, RawFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

/// How long users who cannot be seen are waited for, over all files, and how long while some process is ending.
const PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE_WITH_ENDING: Duration = Duration::from_secs(60);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

/// Who uses a file, other than the job's living processes.
#[derive(Clone, Copy, PartialEq)]
enum User {
    Stranger,
    Unseen,
}

pub struct Users<'a> {
    /// The inodes on which a lost machine may have left a lock.
    stale: BTreeSet<u64>,
    /// Whether a process is the job's, as on a machine that shares this kernel and is frozen.
    is_own: &'a dyn Fn(u32) -> bool,
    first_wait: OnceCell<Instant>,
}

fn is_open(path: &Path, is_writing: bool) -> Option<bool> {
    let file =
        File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW).open(path).ok()?;
    is_open_elsewhere(file.as_fd(), is_writing)
}

impl<'a> Users<'a> {
    pub fn new(log: &UndoLog, is_own: &'a dyn Fn(u32) -> bool) -> Self {
        let stale = lost_with_machines(log).into_iter().map(|it| it.inode).collect();
        Self { stale, is_own, first_wait: OnceCell::new() }
    }

    /// Whether another program has this file locked, or open for writing. If it `may_be_awaited`, any who has it open counts.
    pub fn has_other(&self, path: &Path, now: &Metadata, may_be_awaited: bool) -> bool {
        self.outlasts(Duration::ZERO, || self.user(path, now, may_be_awaited))
    }

    /// The same, but it also waits for a worker that is ending in another container.
    /// What others write meanwhile must be looked for afterwards.
    pub fn has_lasting_other(&self, path: &Path, now: &Metadata) -> bool {
        self.outlasts(PATIENCE, || self.user(path, now, false))
    }

    fn outlasts(&self, patience: Duration, user: impl Fn() -> Option<User>) -> bool {
        let (mut found, mut may_go) = (user(), true);
        while found == Some(User::Unseen) && may_go {
            let waited = self.first_wait.get_or_init(Instant::now).elapsed();
            may_go = waited < patience || waited < PATIENCE_WITH_ENDING && processes().any(is_ending);
            if may_go {
                std::thread::sleep(BETWEEN_LOOKS);
            }
            found = user();
        }
        found.is_some()
    }

    fn user(&self, path: &Path, now: &Metadata, may_be_awaited: bool) -> Option<User> {
        let is_locked = || {
            let lock = |bytes| Lock {
                holder: (0, 0),
                path: path.into(),
                inode: now.ino(),
                bytes,
                is_exclusive: true,
            };
            [None, Some([0, u64::MAX])].into_iter().any(|bytes| is_refused(&lock(bytes), true))
        };
        let is_used = match is_local(path).then(|| is_open(path, false)).flatten() {
            Some(false) => false,
            Some(true) => may_be_awaited || is_open(path, true) == Some(true) || is_locked(),
            None if !self.stale.contains(&now.ino()) && is_locked() => true,
            None => return may_be_awaited.then(|| self.opener(now))?.filter(|&it| it == User::Stranger),
        };
        is_used.then(|| self.opener(now))?
    }

    /// Whether any process of this kernel's may have it open for writing.
    pub fn may_have_writer(&self, path: &Path) -> bool {
        !is_local(path) || is_open(path, true) != Some(false)
    }

    /// Whether the job's command has been given it, or another program can be seen to have it open for writing.
    pub fn is_kept_open(&self, file: &Metadata) -> bool {
        let writes =
            |pid, number| flags_of(pid, number).is_some_and(|it| it & libc::O_ACCMODE != libc::O_RDONLY);
        openings(file).any(|(pid, number)| {
            pid == std::process::id() || writes(pid, number) && self.is_strangers(pid) == Some(true)
        })
    }

    /// For a file that is in use. Nobody, if only the job's processes can be seen to have it open.
    fn opener(&self, file: &Metadata) -> Option<User> {
        match openings(file).filter_map(|(pid, _)| self.is_strangers(pid)).max() {
            Some(has_stranger) => has_stranger.then_some(User::Stranger),
            None => Some(User::Unseen),
        }
    }

    /// That cannot be told of a process that has given up its memory.
    fn is_strangers(&self, pid: u32) -> Option<bool> {
        if (self.is_own)(pid) {
            Some(false)
        } else {
            has_memory(format!("/proc/{pid}").as_ref()).then_some(true)
        }
    }
}

fn processes() -> impl Iterator<Item = u32> {
    fs::read_dir("/proc")
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|it| it.file_name().to_str()?.parse().ok())
}

/// Whether its first thread has begun to exit, and some thread that has been killed or is exiting is not yet a zombie.
fn is_ending(pid: u32) -> bool {
    let threads = || fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    has_ended(format!("/proc/{pid}").as_ref()).is_some()
        && threads().any(|it| has_ended(&it.path()) == Some(false))
}

/// Takes a thread's folder in `/proc`. Nothing, unless it is bound to end.
fn has_ended(thread: &Path) -> Option<bool> {
    /// `PF_EXITING` and `PF_SIGNALED` of `linux/sched.h`.
    const ENDING: u64 = 0x404;
    let status = fs::read(thread.join("stat")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let field = |index| status.rsplit_once(')')?.1.split_whitespace().nth(index);
    let has =
        |index, bits: u64| field(index).is_some_and(|it| it.parse().is_ok_and(|it: u64| it & bits != 0));
    (has(6, ENDING) || has(28, 1 << (libc::SIGKILL - 1))).then(|| field(0) == Some("Z"))
}

/// The processes that can be seen to have a file open, each with its descriptor.
fn openings(file: &Metadata) -> impl Iterator<Item = (u32, RawFd)> {
    processes().flat_map(|pid| descriptors_on(pid, file).map(move |number| (pid, number)))
}
