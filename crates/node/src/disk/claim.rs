//! A folder of `--data` that one job has to itself.
//!
//! Why it is safe. The folder is locked before anything in it is read or written, and is then reached only through its
//! descriptor. So a job keeps its own folder, and touches no other, whatever becomes of the name. The lock is on a
//! regular file, since network file systems lock a directory on one machine only, or not at all. What is written is for
//! this user alone, and what another user has put there is never read.

use rustix::fs::{AtFlags, Dir, Mode, OFlags, linkat, openat, renameat, unlinkat};
use rustix::io::Errno;
use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Once, OnceLock};
use std::time::{Duration, Instant};

/// How long to wait for the lock. A process that has just been killed keeps it until its memory is freed.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const LOCK_POLL: Duration = Duration::from_millis(20);
const LOCK: &str = ".lock";
const PRIVATE: Mode = Mode::RUSR.union(Mode::WUSR);

/// Why a job cannot have its folder.
#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    /// Another job has its lock.
    #[error("the data folder {0} is in use by a running job; stop that job, or give --data another folder")]
    InUse(PathBuf),
    /// Anything else.
    #[error("cannot use the data folder {0}: {1}; check --data")]
    Unusable(PathBuf, io::Error),
}

/// The folder. It is made only when something is written, so a start that is refused leaves none.
pub struct Claim {
    path: PathBuf,
    held: OnceLock<Held>,
    is_private: Once,
}

struct Held {
    directory: File,
    /// Who this user is to the file system, which may not go by the process's own id.
    user: u32,
    lock: File,
}

/// Makes what was written to a file or directory durable. Some file systems have no way to, and none to lose it.
pub fn sync(file: &File) -> io::Result<()> {
    match rustix::fs::fsync(file) {
        Err(Errno::INVAL | Errno::NOTSUP) => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// In nanoseconds. Nobody can set it.
pub fn time_of_change(status: &std::fs::Metadata) -> u128 {
    Duration::new(status.ctime().max(0) as u64, status.ctime_nsec() as u32).as_nanos()
}

fn open_in(directory: &File, name: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(directory, name, flags | OFlags::CLOEXEC | OFlags::NOFOLLOW, PRIVATE)?.into())
}

impl Held {
    fn take(path: &Path, patience: Duration) -> io::Result<Self> {
        let directory =
            File::from(rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?);
        let user = Self::user_in(&directory)?;
        if ![user, 0].contains(&directory.metadata()?.uid()) {
            return Err(io::Error::other("it belongs to another user"));
        }
        let (lock, start) = (open_in(&directory, LOCK, OFlags::RDWR | OFlags::CREATE)?, Instant::now());
        loop {
            match lock.try_lock() {
                Ok(()) => return Ok(Self { directory, user, lock }),
                Err(TryLockError::WouldBlock) if start.elapsed() < patience => std::thread::sleep(LOCK_POLL),
                Err(TryLockError::WouldBlock) => return Err(ErrorKind::WouldBlock.into()),
                Err(TryLockError::Error(error)) => {
                    return Err(io::Error::other(format!("its file system cannot lock a file ({error})")));
                }
            }
        }
    }

    fn user_in(directory: &File) -> io::Result<u32> {
        let own = rustix::process::geteuid().as_raw();
        if directory.metadata()?.uid() == own {
            return Ok(own);
        }
        let name = format!(".owner-{:016x}", u64::from_le_bytes(crate::seal::random()));
        let owner =
            open_in(directory, &name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?.metadata()?.uid();
        unlinkat(directory, &name, AtFlags::empty())?;
        Ok(owner)
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let entries = Dir::read_from(&self.directory)?.collect::<Result<Vec<_>, _>>()?;
        let names = entries.iter().map(|entry| entry.file_name().to_string_lossy().into_owned());
        Ok(names.filter(|name| !name.starts_with('.')).collect())
    }
}

impl Claim {
    /// Locks the folder, if it exists.
    pub fn take(path: PathBuf) -> Result<Self, FolderError> {
        Self::take_within(path, LOCK_PATIENCE)
    }

    /// The same, without waiting.
    pub fn try_take(path: PathBuf) -> Result<Self, FolderError> {
        Self::take_within(path, Duration::ZERO)
    }

    fn take_within(path: PathBuf, patience: Duration) -> Result<Self, FolderError> {
        let held = match Held::take(&path, patience) {
            Ok(held) => held.into(),
            Err(error) if error.kind() == ErrorKind::NotFound => OnceLock::new(),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(FolderError::InUse(path)),
            Err(error) => return Err(FolderError::Unusable(path, error)),
        };
        Ok(Self { path, held, is_private: Once::new() })
    }

    /// Opens a folder that another job may have, only to read it.
    pub(super) fn peek(path: PathBuf) -> io::Result<Self> {
        let directory =
            File::from(rustix::fs::open(&path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?);
        let held = Held { user: directory.metadata()?.uid(), lock: directory.try_clone()?, directory };
        Ok(Self { path, held: held.into(), is_private: Once::new() })
    }

    /// The directory that it is in.
    pub fn data(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new("."))
    }

    /// The name that it had at first.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Those of its files.
    pub fn names(&self) -> io::Result<Vec<String>> {
        self.held.get().map_or(Ok(Vec::new()), Held::names)
    }

    /// When its lock's file last changed, in nanoseconds. No job changes that, but a copy over the folder does.
    pub fn seal(&self) -> io::Result<u128> {
        Ok(time_of_change(&self.held.get().ok_or(ErrorKind::NotFound)?.lock.metadata()?))
    }

    /// Opens one of them.
    pub fn open(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let held = self.held.get().ok_or(ErrorKind::NotFound)?;
        let file = open_in(&held.directory, name, flags)?;
        if ![held.user, 0].contains(&file.metadata()?.uid()) {
            return Err(io::Error::other(format!("{name} belongs to another user")));
        }
        Ok(file)
    }

    /// Makes a file durably, whole or not at all. Until then it is called `draft`.
    pub fn create(
        &self,
        name: &str,
        draft: &str,
        fill: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let directory = self.for_writing()?;
        match unlinkat(directory, draft, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => {}
            Err(error) => return Err(error.into()),
        }
        let file = open_in(directory, draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        fill(&file).and_then(|()| file.sync_all())?;
        renameat(directory, draft, directory, name)?;
        self.sync()
    }

    /// Takes a file of another folder, which keeps it too. It is durable once this one has been [synced](Self::sync).
    pub fn share(&self, other: &Self, name: &str, draft: &str) -> io::Result<()> {
        let mut original = other.open(name, OFlags::RDONLY)?;
        match linkat(other.for_writing()?, name, self.for_writing()?, name, AtFlags::empty()) {
            Ok(()) => Ok(()),
            Err(_) => self.create(name, draft, |mut file| io::copy(&mut original, &mut file).map(drop)),
        }
    }

    /// Removes a file. A crash may bring it back until the folder is [synced](Self::sync).
    pub fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(self.for_writing()?, name, AtFlags::empty())?)
    }

    /// Makes the names in the folder durable.
    pub fn sync(&self) -> io::Result<()> {
        sync(self.for_writing()?)
    }

    fn for_writing(&self) -> io::Result<&File> {
        let directory = match self.held.get() {
            Some(held) => &held.directory,
            None => self.make().map(|held| &self.held.get_or_init(|| held).directory)?,
        };
        if !self.is_private.is_completed() {
            // Any of the directories above may be new, and made by another node. Those that are not may be closed.
            for above in std::path::absolute(&self.path)?.ancestors().skip(1).flat_map(File::open) {
                if above.metadata()?.dev() == directory.metadata()?.dev() {
                    sync(&above)?;
                }
            }
            // This fails for a folder of root's, and where there are no modes. Each file has its own mode too.
            self.is_private.call_once(|| _ = rustix::fs::fchmod(directory, Mode::RWXU));
        }
        Ok(directory)
    }

    fn make(&self) -> io::Result<Held> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
        match Held::take(&self.path, LOCK_PATIENCE) {
            Ok(held) if held.names()?.is_empty() => Ok(held),
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Err(io::Error::other("another job has begun to use it")),
        }
    }
}
