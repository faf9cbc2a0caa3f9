//! A node's folder of `--data`: numbered files, and a lock that keeps other jobs out.

use lockclock_protocol::Slot;
use lockclock_protocol::disk::Folder;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long to wait for the lock. A node that has just been killed keeps it until its memory is freed.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const LOCK_POLL: Duration = Duration::from_millis(20);
/// Zeroes written ahead of the log. A sync of blocks that a file already has need not wait for the file
/// system's own journal. A large write is not worth doing twice.
const PADDING: usize = 1 << 20;
const SMALL_WRITE: usize = PADDING / 16;
/// What a file is called until it is whole.
const DRAFT: &str = "draft";

/// Why a node cannot have its folder.
#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("the data folder {0} is in use by a running job; stop that job, or give --data another folder")]
    InUse(PathBuf),
    #[error("cannot use the data folder {0}: {1}; check --data")]
    Unusable(PathBuf, io::Error),
}

/// The folder of one slot. It is made only when something is written.
pub struct DataFolder {
    path: PathBuf,
    /// The directory itself, locked, once it exists.
    directory: Option<File>,
    /// The file last used.
    open: Option<Open>,
}

struct Open {
    number: u64,
    file: File,
    length: u64,
    writable: bool,
}

impl DataFolder {
    /// Locks the folder of `slot` in `data`, if it exists.
    pub fn claim(data: &Path, slot: Slot) -> Result<Self, FolderError> {
        let path = data.join(format!("node-{}", slot.0));
        match lock(&path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Err(FolderError::InUse(path)),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(FolderError::Unusable(path, error)),
            directory => Ok(Self { path, directory: directory.ok(), open: None }),
        }
    }

    fn path_of(&self, number: u64) -> PathBuf {
        self.path.join(format!("{number:08}.log"))
    }

    fn open(&mut self, number: u64, writable: bool) -> io::Result<&mut Open> {
        let suitable = self.open.take().filter(|open| open.number == number && open.writable >= writable);
        let open = match suitable {
            Some(open) => open,
            None => {
                let file = File::options().read(true).write(writable).open(self.path_of(number))?;
                Open { number, length: file.metadata()?.len(), file, writable }
            }
        };
        Ok(self.open.insert(open))
    }

    fn directory(&mut self) -> io::Result<&File> {
        let directory = match self.directory.take() {
            Some(directory) => directory,
            None => self.make()?,
        };
        Ok(self.directory.insert(directory))
    }

    fn make(&self) -> io::Result<File> {
        fs::create_dir_all(&self.path)?;
        let directory = lock(&self.path)?;
        if fs::read_dir(&self.path)?.next().is_some() {
            return Err(io::Error::other("another job has begun to use it"));
        }
        // Any of the directories above may be new, and made by another node. Those that are not may be closed.
        for above in self.path.ancestors().skip(1).filter_map(|above| File::open(above).ok()) {
            if above.metadata()?.dev() == directory.metadata()?.dev() {
                above.sync_all()?;
            }
        }
        Ok(directory)
    }
}

fn lock(path: &Path) -> io::Result<File> {
    fs::read_dir(path)?;
    let (directory, start) = (File::open(path)?, Instant::now());
    loop {
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) if start.elapsed() < LOCK_PATIENCE => std::thread::sleep(LOCK_POLL),
            Err(TryLockError::WouldBlock) => return Err(ErrorKind::WouldBlock.into()),
            // Some network file systems lock no directories. The job can only go without.
            Ok(()) | Err(TryLockError::Error(_)) => return Ok(directory),
        }
    }
}

impl Folder for DataFolder {
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        let mut files = Vec::new();
        for entry in
            self.directory.as_ref().map(|_| fs::read_dir(&self.path)).transpose()?.into_iter().flatten()
        {
            let entry = entry?;
            let number = entry.file_name().to_str().and_then(|name| name.strip_suffix(".log")?.parse().ok());
            if let Some(number) = number {
                files.push((number, entry.metadata()?.len()));
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    fn read(&mut self, file: u64, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.open(file, false)?.file.read_exact_at(bytes, offset)
    }

    fn create(&mut self, file: u64, bytes: &[u8]) -> io::Result<()> {
        let (draft, path) = (self.path.join(DRAFT), self.path_of(file));
        let directory = self.directory()?;
        let mut file = File::create(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        directory.sync_all()
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let open = self.open(file, true)?;
        open.file.write_all_at(bytes, offset)?;
        let end = offset + bytes.len() as u64;
        if end > open.length {
            // A disk too full for the padding may still have room for what matters.
            let pads = bytes.len() <= SMALL_WRITE;
            open.length =
                end + if pads { open.file.write_at(&vec![0; PADDING], end).unwrap_or(0) as u64 } else { 0 };
        }
        Ok(())
    }

    fn sync(&mut self, file: u64) -> io::Result<()> {
        let file = &self.open(file, true)?.file;
        file.sync_data()?;
        if file.metadata()?.nlink() == 0 { Err(io::Error::other("it has been removed")) } else { Ok(()) }
    }

    fn truncate(&mut self, file: u64, length: u64) -> io::Result<()> {
        let open = self.open(file, true)?;
        open.file.set_len(length)?;
        open.length = length;
        open.file.sync_all()?;
        self.directory()?.sync_all()
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        self.open.take_if(|open| open.number == file);
        fs::remove_file(self.path_of(file))?;
        self.directory()?.sync_all()
    }
}
