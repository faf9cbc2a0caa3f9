//! Passes on what a machine's workers write to standard error, where that is a file which they cannot have themselves.
//!
//! A pipe would let one child's long write into the middle of another's. So they append to a file in memory, where each write is whole.
//!
//! Why it is safe. Each batch ends where a write has ended. A child's `>/dev/stderr` empties the file, as it would the real one, and
//! then the file no longer begins as it did. So all that natively stays in the file is shown, and nearly all that does not.

use lockclock_node::seal::random;
use lockclock_sys::spool::{ERRORS_NAME, PIECE_BYTES, path_of};
use rustix::fs::{FallocateFlags, MemfdFlags, SeekFrom, fallocate, memfd_create, seek};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The kernel announces no write to such a file.
const LOOK_GAP: Duration = Duration::from_millis(5);
/// So many of its first bytes are compared, to find that it has been emptied.
const HEAD_BYTES: usize = 4096;
/// The longest line that is kept whole.
const MAX_BATCH: u64 = 16 << 20;

type Show = Box<dyn Fn(&[u8]) + Send>;

/// The reading end.
pub struct Errors {
    file: File,
    /// None once it is closed.
    reader: Mutex<Option<Reader>>,
}

struct Reader {
    shown: u64,
    head: Vec<u8>,
    show: Show,
}

impl Errors {
    /// Gives the workers' descriptor too.
    pub fn start(show: impl Fn(&[u8]) + Send + 'static) -> io::Result<(Arc<Self>, OwnedFd)> {
        let (errors, writer) = Self::open(Box::new(show))?;
        let errors = Arc::new(errors);
        let watched = errors.clone();
        lockclock_sys::tasks::spawn("errors", move || {
            while watched.catch_up() {
                std::thread::sleep(LOOK_GAP);
            }
        })?;
        Ok((errors, writer.into()))
    }

    fn open(show: Show) -> io::Result<(Self, File)> {
        let name = format!("{ERRORS_NAME}{:016x}", u64::from_le_bytes(random()));
        let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC)?);
        let writer = File::options().append(true).open(path_of(file.as_fd()))?;
        Ok((Self { file, reader: Mutex::new(Some(Reader { shown: 0, head: Vec::new(), show })) }, writer))
    }

    /// Shows all that has been written. False if it is closed.
    pub fn catch_up(&self) -> bool {
        let mut reader = self.reader.lock().expect("a panic aborts");
        reader.as_mut().map(|it| it.show_rest(&self.file).expect("a file in memory can be read")).is_some()
    }

    /// The same for the last time. Gives a descriptor from which what children still write can be read.
    pub fn close(&self) -> io::Result<OwnedFd> {
        if let Some(mut reader) = self.reader.lock().expect("a panic aborts").take() {
            reader.show_rest(&self.file)?;
            seek(&self.file, SeekFrom::Start(reader.shown))?;
        }
        Ok(self.file.try_clone()?.into())
    }
}

impl AsFd for Errors {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Reader {
    fn show_rest(&mut self, file: &File) -> io::Result<()> {
        let mut goal = file.metadata()?.len();
        loop {
            if self.is_emptied(file)? {
                (self.shown, self.head, goal) = (0, Vec::new(), file.metadata()?.len());
            }
            if self.shown >= goal {
                return Ok(());
            }
            // Unlike `fstat`, this waits for a write that is under way.
            let end =
                seek(file, SeekFrom::Hole(self.shown)).ok().filter(|&it| it > self.shown).unwrap_or(goal);
            let mut bytes = vec![0; (end - self.shown).min(MAX_BATCH) as usize];
            let count = file.read_at(&mut bytes, self.shown)?;
            bytes.truncate(count);
            if self.shown + MAX_BATCH < end {
                bytes.truncate(bytes.iter().rposition(|&it| it == b'\n').map_or(count, |it| it + 1));
            }
            if count == 0 {
                return Ok(());
            } else if !self.is_emptied(file)? {
                self.take(file, &bytes)?;
            }
        }
    }

    fn is_emptied(&self, file: &File) -> io::Result<bool> {
        let mut head = [0; HEAD_BYTES];
        let count = file.read_at(&mut head[..self.head.len()], 0)?;
        Ok(head[..count] != self.head || file.metadata()?.len() < self.shown)
    }

    /// The first piece stays, since whoever has just emptied the file writes there.
    fn take(&mut self, file: &File, bytes: &[u8]) -> io::Result<()> {
        self.head.extend(bytes.iter().take(HEAD_BYTES - self.head.len()));
        self.shown += bytes.len() as u64;
        if let spent @ 1.. = (self.shown / PIECE_BYTES).saturating_sub(1) * PIECE_BYTES {
            fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, PIECE_BYTES, spent)?;
        }
        (self.show)(bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::os::unix::fs::MetadataExt;

    fn open() -> (Errors, File, Arc<Mutex<Vec<u8>>>) {
        let shown = Arc::<Mutex<Vec<u8>>>::default();
        let sink = shown.clone();
        let (errors, writer) = Errors::open(Box::new(move |it| sink.lock().unwrap().extend(it))).unwrap();
        (errors, writer, shown)
    }

    #[test]
    fn what_is_written_after_the_file_has_been_emptied_is_shown_whether_it_is_longer_or_shorter() {
        let (errors, mut writer, shown) = open();
        for line in ["first\n", "a longer one\n", "short\n"] {
            std::fs::write(path_of(writer.as_fd()), line).unwrap();
            errors.catch_up();
        }
        writer.write_all(b"appended\n").unwrap();
        errors.close().unwrap();
        assert_eq!(*shown.lock().unwrap(), b"first\na longer one\nshort\nappended\n");
    }

    #[test]
    fn what_has_been_shown_is_freed() {
        let (errors, mut writer, shown) = open();
        let text =
            Vec::from_iter((0..40 << 20).map(|at| if at % 999_983 == 0 { b'\n' } else { at as u8 | 0x80 }));
        writer.write_all(&text).unwrap();
        errors.catch_up();
        assert!(*shown.lock().unwrap() == text);
        assert!(writer.metadata().unwrap().blocks() * 512 <= 2 * PIECE_BYTES);
    }
}
