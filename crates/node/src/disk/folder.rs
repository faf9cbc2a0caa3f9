//! A node's folder of `--data`: numbered files, in a folder that it has claimed.

use super::claim::{Claim, FolderError, time_of_change};
use lockclock_protocol::Slot;
use lockclock_protocol::disk::Folder;
use lockclock_protocol::disk::afresh::{Kind, Listing};
use rustix::fs::OFlags;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// Zeroes written ahead of the log. A sync of blocks that a file already has need not wait for the file
/// system's own journal. A large write is not worth doing twice.
const PADDING: usize = 1 << 20;
const SMALL_WRITE: usize = PADDING / 16;
/// A write gives a file both of its times, which some file systems round by so much.
const COARSEST_TICK: Duration = Duration::from_secs(2);
/// What a file is called until it is whole.
const DRAFT: &str = "draft";

/// The folder of one slot.
pub struct DataFolder {
    claim: Claim,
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
        Claim::take(data.join(format!("{}{}", Kind::Regions.prefix(), slot.0))).map(Self::of)
    }

    pub(super) fn of(claim: Claim) -> Self {
        Self { claim, open: None }
    }

    fn open(&mut self, number: u64, writable: bool) -> io::Result<&mut Open> {
        let suitable = self.open.take().filter(|open| open.number == number && open.writable >= writable);
        let open = match suitable {
            Some(open) => open,
            None => {
                let file = self
                    .claim
                    .open(&name_of(number), if writable { OFlags::RDWR } else { OFlags::RDONLY })?;
                Open { number, length: file.metadata()?.len(), file, writable }
            }
        };
        Ok(self.open.insert(open))
    }
}

fn name_of(number: u64) -> String {
    format!("{number:08}.log")
}

impl Folder for DataFolder {
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        let mut files = Vec::new();
        for name in self.claim.names()? {
            if let Some(Ok(number)) = name.strip_suffix(".log").map(str::parse) {
                files.push((number, self.claim.open(&name, OFlags::PATH)?.metadata()?.len()));
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    /// The time that the file was made at, since an inode's number is soon used again. Not every file system keeps that.
    fn birth(&mut self, file: u64) -> io::Result<u128> {
        let status = self.claim.open(&name_of(file), OFlags::PATH)?.metadata()?;
        let made = status.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let own = made.filter(|time| !time.is_zero()).map_or(status.ino().into(), |time| time.as_nanos());
        Ok(own | self.claim.seal()? << u64::BITS)
    }

    fn is_backdated(&mut self, file: u64) -> io::Result<bool> {
        let status = self.claim.open(&name_of(file), OFlags::PATH)?.metadata()?;
        let written = status.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
        Ok(time_of_change(&status) > (written + COARSEST_TICK).as_nanos())
    }

    fn list_all(&mut self) -> Listing {
        super::listing::list(self.claim.data(), |_| Ok(false))
    }

    fn read(&mut self, file: u64, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.open(file, false)?.file.read_exact_at(bytes, offset)
    }

    fn create(&mut self, file: u64, bytes: &[u8]) -> io::Result<()> {
        self.claim.create(&name_of(file), DRAFT, |mut file| file.write_all(bytes))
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
        self.claim.sync()
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        self.open.take_if(|open| open.number == file);
        self.claim.remove(&name_of(file))?;
        self.claim.sync()
    }
}
