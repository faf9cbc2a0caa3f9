//! Watching a warden's writes to `--data`, and its reading of that. A disk that hangs never says so, and a slow one must not be taken for that.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

/// A long write is synced after so many bytes, and each of those syncs counts as progress.
const STEP_BYTES: usize = 32 << 20;

/// When each thread that is writing last made progress.
#[derive(Default)]
pub struct Writes(Mutex<HashMap<ThreadId, Instant>>);

/// A file that is being written under watch.
pub struct Paced<'a> {
    file: &'a File,
    writes: &'a Writes,
    unsynced: usize,
}

impl Writes {
    fn all(&self) -> MutexGuard<'_, HashMap<ThreadId, Instant>> {
        self.0.lock().expect("a panic aborts")
    }

    /// To be used within [`Self::watch`].
    pub fn note_progress(&self) {
        self.all().insert(thread::current().id(), Instant::now());
    }

    /// Does some writing or reading.
    pub fn watch<T>(&self, write: impl FnOnce() -> T) -> T {
        self.note_progress();
        let outcome = write();
        self.all().remove(&thread::current().id());
        outcome
    }

    /// To be used within [`Self::watch`].
    pub fn pace<'a>(&'a self, file: &'a File) -> Paced<'a> {
        Paced { file, writes: self, unsynced: 0 }
    }

    /// The longest that any write has gone without progress.
    pub fn stall(&self) -> Duration {
        self.all().values().map(Instant::elapsed).max().unwrap_or_default()
    }
}

impl Write for Paced<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced == STEP_BYTES {
            self.flush()?;
        }
        let count = self.file.write(&bytes[..bytes.len().min(STEP_BYTES - self.unsynced)])?;
        self.unsynced += count;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        self.unsynced = 0;
        self.writes.note_progress();
        Ok(())
    }
}
