//! Telling what a file holds from what it held before, though it may have been touched or copied again.
//!
//! Samples can only show that it differs. That it is the same takes a hash of all of it, which for a large file is worked
//! out piece by piece while the program runs. A hash counts for a reading only if the file was untouched until it was complete, or if
//! the program had yet to use what it read. A file that grows keeps the hash of its earlier pieces, so only its gain is hashed again.

use lockclock_node::seal::fingerprint;
use lockclock_protocol::restart::Version;
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

const SAMPLES: u64 = 64;
const SAMPLE_BYTES: u64 = 4096;
/// The samples of a file up to this length are all of it.
pub(super) const SMALL_BYTES: u64 = SAMPLES * SAMPLE_BYTES;
/// So much is hashed at a time.
const PIECE_BYTES: u64 = 1 << 20;
/// The most files whose hashes are remembered. At that number all are forgotten.
const MAX_KNOWN: usize = 100_000;

type Hash = [u8; 32];
/// So many of a file's first bytes, which are whole pieces, and their hash.
pub type Start = (u64, Hash);

/// Gives a file's bytes, as it is or as it was.
pub trait Source {
    /// Fails if it ends before the buffer does.
    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

impl Source for File {
    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }
}

/// What is known of a file for as long as its length and its time of change stay the same.
#[derive(Clone, Copy)]
struct Known {
    state: (u64, SystemTime),
    samples: Hash,
    start: Start,
    whole: Option<Hash>,
    /// If it has been seen to grow: how many of the bytes that it had before were left to be hashed.
    arrears: Option<u64>,
}

/// By device and inode.
fn known() -> MutexGuard<'static, BTreeMap<(u64, u64), Known>> {
    static KNOWN: Mutex<BTreeMap<(u64, u64), Known>> = Mutex::new(BTreeMap::new());
    KNOWN.lock().expect("a panic aborts")
}

fn state_of(status: &Metadata) -> (u64, SystemTime) {
    (status.len(), stamp_of(status).1)
}

/// As in [`Version::stamp`].
pub fn stamp_of(status: &Metadata) -> (u64, SystemTime) {
    (
        status.ino(),
        SystemTime::UNIX_EPOCH + Duration::new(status.ctime().max(0) as u64, status.ctime_nsec() as u32),
    )
}

/// Whether this is the very file of that version, and nothing has been done to it since.
pub fn is_untouched(status: &Metadata, version: &Version) -> bool {
    (status.len(), status.modified().ok(), stamp_of(status))
        == (version.length, Some(version.modified), version.stamp)
}

/// Whether a file has the time of that version, as far as a copy keeps it.
pub fn has_time_of(status: &Metadata, version: &Version) -> io::Result<bool> {
    Ok(times_of_copies(version.modified).contains(&status.modified()?))
}

/// What a copy may keep of a file's time: `tar` and `scp` keep seconds, and other tools microseconds.
pub fn times_of_copies(time: SystemTime) -> [SystemTime; 4] {
    let nanoseconds = time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |it| it.subsec_nanos());
    [1, 100, 1_000, 1_000_000_000].map(|unit| time - Duration::new(0, nanoseconds % unit))
}

fn look_at(path: &Path) -> io::Result<(Metadata, Known)> {
    // Opening a pipe or a device could wait, or change it.
    if !fs::metadata(path)?.is_file() {
        return Err(ErrorKind::InvalidInput.into());
    }
    // Only opening a file on a server is sure to show what another machine has written.
    let file = File::open(path)?;
    let status = file.metadata()?;
    let (state, last) = (state_of(&status), known().get(&(status.dev(), status.ino())).copied());
    if let Some(found) = last.filter(|it| it.state == state) {
        return Ok((status, found));
    }
    // If another byte has changed too, the old pieces' hash can only make the file fail.
    let grown = last
        .filter(|it| it.state.0 < state.0 && sample(&file, it.state.0).is_ok_and(|now| now == it.samples));
    let samples = sample(&file, state.0)?;
    let found = Known {
        state,
        samples,
        start: grown.map(|it| it.start).unwrap_or_default(),
        whole: (state.0 <= SMALL_BYTES).then_some(samples),
        arrears: grown.map(|it| it.state.0 - it.start.0),
    };
    remember(&status, found);
    Ok((status, found))
}

fn remember(status: &Metadata, found: Known) {
    let mut all = known();
    if all.len() >= MAX_KNOWN {
        all.clear();
    }
    // A small file is the likeliest to be written again within one tick of the clock.
    if status.len() > SMALL_BYTES {
        all.insert((status.dev(), status.ino()), found);
    }
}

/// Remembers that a file is known to be of this version, so that the next checkpoint need not wait for its hash.
pub fn recognise(status: &Metadata, version: &Version) {
    let (state, Version { samples, whole, .. }) = (state_of(status), *version);
    let is_known =
        known().get(&(status.dev(), status.ino())).is_some_and(|it| it.state == state && it.whole.is_some());
    if whole.is_some() && status.len() == version.length && !is_known {
        remember(status, Known { state, samples, start: Start::default(), whole, arrears: None });
    }
}

fn version(status: &Metadata, Known { samples, whole, .. }: Known) -> Option<Version> {
    Some(Version {
        length: status.len(),
        modified: status.modified().ok()?,
        stamp: stamp_of(status),
        samples,
        whole,
    })
}

/// As far as it is known. What is no file, or cannot be read here, has none.
pub fn version_of(path: &Path) -> Option<Version> {
    look_at(path).ok().and_then(|(status, found)| version(&status, found))
}

/// What is left to do for a file's hash.
pub struct Backlog {
    pub bytes: u64,
    /// If the file has been seen to grow: how many of those it had before.
    pub arrears: Option<u64>,
}

/// The version of a file whose reader is waiting, and what is left to do. It is hashed whole if the reader `may_wait` for that.
pub fn version_for_reader(
    path: &Path,
    may_wait: impl FnOnce(&Backlog) -> bool,
) -> Option<(Version, Backlog)> {
    let (status, mut found) = look_at(path).ok()?;
    let backlog = Backlog { bytes: status.len() - found.start.0, arrears: found.arrears };
    if found.whole.is_none() && may_wait(&backlog) {
        while found.whole.is_none() && advance(path, &mut found).is_ok() {}
        remember(&status, found);
    }
    Some((version(&status, found)?, backlog))
}

/// Hashes another piece of a file as it is now, and gives its version after that.
pub fn hash_more(path: &Path) -> Option<Version> {
    let (status, mut found) = look_at(path).ok()?;
    if found.whole.is_none() {
        advance(path, &mut found).ok()?;
        remember(&status, found);
    }
    // If it has been written to meanwhile, it has another state.
    version_of(path)
}

fn advance(path: &Path, found: &mut Known) -> io::Result<()> {
    found.whole = extend(&File::open(path)?, &mut found.start, found.state.0)?;
    Ok(())
}

/// Takes the hash of a file's first bytes one piece further. Gives that of all up to `end`, if less than a piece was left.
fn extend(file: &impl Source, start: &mut Start, end: u64) -> io::Result<Option<Hash>> {
    let (mut bytes, length) = (start.1.to_vec(), PIECE_BYTES.min(end - start.0));
    bytes.resize(size_of::<Hash>() + length as usize, 0);
    file.fill(start.0, &mut bytes[size_of::<Hash>()..])?;
    if length < PIECE_BYTES {
        return Ok(Some(fingerprint(&bytes)));
    }
    *start = (start.0 + length, fingerprint(&bytes));
    Ok(None)
}

/// A hash of pieces from all over a file's first bytes.
fn sample(file: &impl Source, length: u64) -> io::Result<Hash> {
    let (mut bytes, last) = (Vec::new(), length.saturating_sub(SAMPLE_BYTES));
    let mut piece = vec![0; SAMPLE_BYTES.min(length) as usize];
    for offset in (0..last).step_by((last / SAMPLES).max(SAMPLE_BYTES) as usize).chain([last]) {
        file.fill(offset, &mut piece)?;
        bytes.extend(&piece);
    }
    Ok(fingerprint(&bytes))
}

/// Whether a file, which is at least as long, begins with the bytes of this version. `None` if only its samples are known
/// to be the same.
pub fn begins_with(path: &Path, version: &Version) -> io::Result<Option<bool>> {
    goes_on_with(path, version, &mut Start::default())
}

/// The same, from a `start` that has been worked out for the file as it is now, and that this takes further.
pub fn goes_on_with(path: &Path, version: &Version, start: &mut Start) -> io::Result<Option<bool>> {
    has_bytes_of(&File::open(path)?, version, start)
}

/// The same for any bytes.
pub fn has_bytes_of(file: &impl Source, version: &Version, start: &mut Start) -> io::Result<Option<bool>> {
    let is_alike = sample(file, version.length)? == version.samples;
    if !is_alike || version.length <= SMALL_BYTES {
        return Ok(Some(is_alike));
    }
    let Some(whole) = version.whole else { return Ok(None) };
    if start.0 > version.length {
        *start = Start::default();
    }
    loop {
        if let Some(now) = extend(file, start, version.length)? {
            return Ok(Some(now == whole));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_between_the_samples_is_found_once_all_has_been_hashed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(3 * PIECE_BYTES - 1).unwrap();
        let sampled = version_of(file.path()).unwrap();
        let steps = Vec::from_iter((0..3).map(|_| hash_more(file.path()).unwrap()));
        assert!(steps[1].whole.is_none() && steps[2].whole.is_some());
        assert_eq!(begins_with(file.path(), &steps[2]).unwrap(), Some(true));
        file.as_file().write_all_at(b"!", 2 * SAMPLE_BYTES).unwrap();
        assert_eq!(begins_with(file.path(), &steps[2]).unwrap(), Some(false));
        assert_eq!(begins_with(file.path(), &sampled).unwrap(), None);
    }
}
