//! What each worker writes down: one file of JSON lines, `[time, event]`.
//!
//! A line is handed to the kernel before the step that it announces, so the record outlives the worker. It may
//! not outlive the machine: a reader takes the lines up to the first damaged one.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

const EXTENSION: &str = "record";
/// More than a worker writes between two barriers.
const ROUND_BYTES: u64 = 128 << 10;
/// More than the longest line.
const LINE_BYTES: u64 = 256;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// A piece of shared data with a lock of its own, by its number.
pub type CellId = u32;

/// One state of a cell, as its header names it. All zeroes is the state before any write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    /// One more than in the version that its writer found.
    pub number: u64,
    /// Who wrote it.
    pub worker: u32,
    /// In which of that worker's sections. The two halves of a transfer share it.
    pub step: u32,
    /// Transfers move it between cells, so all cells' balances add up to zero.
    pub balance: i64,
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "version {} (worker {}, step {})", self.number, self.worker, self.step)
    }
}

/// What a worker found in a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Found {
    /// A version whose checksum is right.
    Whole(Version),
    /// What a writer leaves in a cell only in the middle of its section.
    Draft(Version),
    /// A header that does not fit the rest.
    Torn(Version),
}

/// One line of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The first line: the worker's number, and the name of its clock. Only times of one clock are compared.
    Start(u32, String),
    /// About to ask for a cell's lock.
    Lock(CellId),
    /// Got it, and found this.
    Saw(CellId, Found),
    /// Wrote this version, which the next unlock will save.
    Wrote(CellId, Version),
    /// About to unlock, or to wait on a condition.
    Unlock,
    /// That call returned.
    Saved,
    /// Wrote a barrier's number in a seat's note, under no lock, and is about to enter that barrier.
    Enter(u32, u64),
    /// The barrier with this number returned, and said whether a worker had died.
    Passed(u64, bool),
    /// Read a cell without its lock, between two barriers, when nobody writes.
    Peeked(CellId, Found),
    /// Read a seat's note likewise.
    Note(u32, u64),
    /// Read a plot that this rank had saved a word on: what each word must be, and one that it found.
    Plot(u32, u64, u64),
    /// The same for what this rank wrote before its crew's last barrier.
    Stepped(u32, u64, u64),
    /// Was told that this worker is dead.
    Dead(u32),
    /// The last barrier is behind, and every cell is now read under its lock.
    Audit,
    /// The last line.
    End,
}

/// One worker's events, each with its time in microseconds.
pub type Record = Vec<(u64, Event)>;

/// Why records could not be written or read.
#[derive(Debug, thiserror::Error)]
#[error("{}: {source}", path.display())]
pub struct RecordError {
    path: PathBuf,
    source: io::Error,
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> RecordError {
    move |source| RecordError { path: path.to_owned(), source }
}

/// Microseconds on this machine's monotonic clock, which all its processes share.
fn now() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// Appends to one worker's record.
#[derive(Debug)]
pub struct Recorder {
    path: PathBuf,
    file: File,
    line: Vec<u8>,
}

impl Recorder {
    /// Starts the record of `worker` in `folder`. It is an error if there is one already.
    pub fn create(folder: &Path, worker: u32) -> Result<Self, RecordError> {
        fs::create_dir_all(folder).map_err(at(folder))?;
        let path = folder.join(format!("worker-{worker}.{EXTENSION}"));
        let file = File::create_new(&path).map_err(at(&path))?;
        let clock = fs::read_to_string(BOOT_ID).map_err(at(Path::new(BOOT_ID)))?;
        let mut recorder = Self { path, file, line: Vec::new() };
        recorder.log(Event::Start(worker, clock.trim().to_owned()))?;
        Ok(recorder)
    }

    /// Writes one line, with one system call.
    pub fn log(&mut self, event: Event) -> Result<(), RecordError> {
        self.line.clear();
        serde_json::to_writer(&mut self.line, &(now(), event)).expect("events are plain data");
        self.line.push(b'\n');
        self.file.write_all(&self.line).map_err(at(&self.path))
    }
}

/// Whether a file is named as a record is.
pub fn is_record(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == EXTENSION)
}

/// The files of all records in `folder` and below it.
pub fn find(folder: &Path) -> Result<Vec<PathBuf>, RecordError> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(folder).map_err(at(folder))? {
        let path = entry.map_err(at(folder))?.path();
        if path.is_dir() {
            paths.extend(find(&path)?);
        } else if is_record(&path) {
            paths.push(path);
        }
    }
    paths.sort();
    Ok(paths)
}

/// Reads a record as far as it is undamaged.
pub fn read(path: &Path) -> Result<Record, RecordError> {
    Ok(parse(&fs::read(path).map_err(at(path))?))
}

/// Reads a record that must be whole. Only a last line that was being written as its worker died may be cut short.
pub fn read_whole(path: &Path) -> Result<Record, RecordError> {
    let bytes = fs::read(path).map_err(at(path))?;
    let record = parse(&bytes);
    if record.len() < bytes.iter().filter(|&&byte| byte == b'\n').count() {
        return Err(at(path)(io::Error::other(format!("line {} cannot be read", record.len() + 1))));
    }
    Ok(record)
}

/// The number of the last barrier that any worker has passed, from the ends of records that are still growing.
pub fn last_barrier(folder: &Path) -> Result<u64, RecordError> {
    let mut last = 0;
    for path in find(folder)? {
        let passed = search_back(&path, ROUND_BYTES, |event| match event {
            Event::Passed(barrier, _) => Some(barrier),
            _ => None,
        });
        last = last.max(passed.map_err(at(&path))?.unwrap_or(0));
    }
    Ok(last)
}

/// The last whole line of a record that is still growing.
pub fn last_event(path: &Path) -> Option<Event> {
    search_back(path, LINE_BYTES, Some).ok()?
}

fn search_back<T>(path: &Path, bytes: u64, pick: impl Fn(Event) -> Option<T>) -> io::Result<Option<T>> {
    let (mut file, mut tail) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(bytes)))?;
    file.read_to_end(&mut tail)?;
    let mut lines = tail.rsplit(|&byte| byte == b'\n');
    Ok(lines.find_map(|line| pick(serde_json::from_slice::<(u64, Event)>(line).ok()?.1)))
}

fn parse(bytes: &[u8]) -> Record {
    bytes.split(|&byte| byte == b'\n').map_while(|line| serde_json::from_slice(line).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_ends_at_its_first_damaged_line() {
        let whole = vec![(1, Event::Lock(3)), (2, Event::Unlock)];
        assert_eq!(parse(b"[1,{\"lock\":3}]\n[2,\"unlock\"]\n"), whole);
        assert_eq!(parse(b"[1,{\"lock\":3}]\n[2,\"unlock\"]\n[3,\"sav"), whole);
        assert_eq!(parse(b"[1,{\"lock\":3}]\n[2,\"unlock\"]\n\0\0\0\0\n[9,\"saved\"]\n"), whole);
    }
}
