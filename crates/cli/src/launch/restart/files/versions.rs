//! Telling what a file holds from what it held before, though it may have been touched or copied again.
//!
//! Samples can only show that it differs. That it is the same takes a hash of all of it, which for a large file is worked
//! out piece by piece while the program runs.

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
/// A device, a length and a [`Version::stamp`].
type Key = (u64, u64, (u64, SystemTime));

/// What is known of a file for as long as its [`key`] stays the same.
#[derive(Clone, Copy)]
struct Known {
    samples: Hash,
    /// So many of its first bytes have that hash.
    start: (u64, Hash),
}

fn known() -> MutexGuard<'static, BTreeMap<Key, Known>> {
    static KNOWN: Mutex<BTreeMap<Key, Known>> = Mutex::new(BTreeMap::new());
    KNOWN.lock().expect("a panic aborts")
}

fn key(status: &Metadata) -> Key {
    (status.dev(), status.len(), stamp_of(status))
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
    let status = File::open(path)?.metadata()?;
    let found = known().get(&key(&status)).copied();
    if let Some(found) = found {
        return Ok((status, found));
    }
    let found = Known { samples: sample(path, status.len())?, start: Default::default() };
    // A small file is the likeliest to be written again within one tick of the clock.
    if status.len() > SMALL_BYTES {
        remember(&status, found);
    }
    Ok((status, found))
}

fn remember(status: &Metadata, found: Known) {
    let mut all = known();
    if all.len() >= MAX_KNOWN {
        all.clear();
    }
    all.insert(key(status), found);
}

/// Remembers that a file is known to be of this version, so that the next checkpoint need not wait for its hash.
pub fn recognise(status: &Metadata, version: &Version) {
    if let Some(whole) =
        version.whole.filter(|_| status.len() == version.length && status.len() > SMALL_BYTES)
    {
        remember(status, Known { samples: version.samples, start: (version.length, whole) });
    }
}

/// As far as it is known. What is no file, or cannot be read here, has none.
pub fn version_of(path: &Path) -> Option<Version> {
    let (status, Known { samples, start }) = look_at(path).ok()?;
    let length = status.len();
    let whole = if length <= SMALL_BYTES { Some(samples) } else { (start.0 == length).then_some(start.1) };
    Some(Version { length, modified: status.modified().ok()?, stamp: stamp_of(&status), samples, whole })
}

/// Hashes another piece of a file, and gives its version then. There is none if it is not that `version` any more.
pub fn hash_more(path: &Path, version: &Version) -> Option<Version> {
    let (status, found) = look_at(path).ok()?;
    if (status.len(), status.modified().ok()?) != (version.length, version.modified) {
        return None;
    }
    remember(&status, Known { start: extend(path, found.start, status.len()).ok()?, ..found });
    // If it has been written to meanwhile, it has another key.
    version_of(path).filter(|now| now.is_like(version))
}

/// The same for a file that has grown since it was that `version`. What else has changed in it so far goes into the hash.
pub fn hash_more_of_grown(path: &Path, version: &Version) -> Option<Version> {
    let status =
        fs::metadata(path).ok().filter(|it| it.ino() == version.stamp.0 && it.len() > version.length)?;
    let key = (status.dev(), version.length, version.stamp);
    let found = known().get(&key).copied()?;
    let start = extend(path, found.start, version.length).ok()?;
    known().insert(key, Known { start, ..found });
    Some(Version { whole: (start.0 == version.length).then_some(start.1), ..*version })
}

/// Takes the hash of a file's first bytes one piece further.
fn extend(path: &Path, (offset, hash): (u64, Hash), end: u64) -> io::Result<(u64, Hash)> {
    let length = PIECE_BYTES.min(end - offset);
    if length == 0 {
        return Ok((offset, hash));
    }
    let mut bytes = hash.to_vec();
    bytes.resize(hash.len() + length as usize, 0);
    File::open(path)?.read_exact_at(&mut bytes[hash.len()..], offset)?;
    Ok((offset + length, fingerprint(&bytes)))
}

/// A hash of pieces from all over a file's first bytes.
fn sample(path: &Path, length: u64) -> io::Result<Hash> {
    let (file, mut bytes, last) = (File::open(path)?, Vec::new(), length.saturating_sub(SAMPLE_BYTES));
    let mut piece = vec![0; SAMPLE_BYTES.min(length) as usize];
    for offset in (0..last).step_by((last / SAMPLES).max(SAMPLE_BYTES) as usize).chain([last]) {
        file.read_exact_at(&mut piece, offset)?;
        bytes.extend(&piece);
    }
    Ok(fingerprint(&bytes))
}

/// Whether a file, which is at least as long, begins with the bytes of this version. `None` if only its samples are known
/// to be the same.
pub fn begins_with(path: &Path, version: &Version) -> io::Result<Option<bool>> {
    let is_alike = sample(path, version.length)? == version.samples;
    if !is_alike || version.length <= SMALL_BYTES {
        return Ok(Some(is_alike));
    }
    let Some(whole) = version.whole else { return Ok(None) };
    let mut start = (0, Hash::default());
    while start.0 < version.length {
        start = extend(path, start, version.length)?;
    }
    Ok(Some(start.1 == whole))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_between_the_samples_is_found_once_all_has_been_hashed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(3 * PIECE_BYTES).unwrap();
        let sampled = version_of(file.path()).unwrap();
        let steps = Vec::from_iter((0..3).map(|_| hash_more(file.path(), &sampled).unwrap()));
        assert!(steps[1].whole.is_none() && steps[2].whole.is_some());
        assert_eq!(begins_with(file.path(), &steps[2]).unwrap(), Some(true));
        file.as_file().write_all_at(b"!", 2 * SAMPLE_BYTES).unwrap();
        assert_eq!(begins_with(file.path(), &steps[2]).unwrap(), Some(false));
        assert_eq!(begins_with(file.path(), &sampled).unwrap(), None);
    }
}
