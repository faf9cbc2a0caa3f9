//! The locks of open files that this process holds, on file systems of which each machine has a cache. Those may keep their locks apart too.

use super::caches::{Subject, open_files};
use super::messages::Cache;
use super::{devices, privately};
use libc::c_int;
use serde::{Deserialize, Serialize};

/// A file, as all machines know it: by its inode, and the device that the program is shown.
pub type File = (u64, u64);

/// A lock of `flock` or of `F_OFD_SETLK`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    cache: Cache,
    pub is_flock: bool,
    is_exclusive: bool,
    /// The first and the last.
    bytes: [u64; 2],
}

impl Held {
    /// Takes a line of `fdinfo`.
    fn parse(line: &str, cache: Cache) -> Option<Self> {
        let fields = Vec::from_iter(line.strip_prefix("lock:")?.split_whitespace());
        let [_, kind @ ("FLOCK" | "OFDLCK"), _, access, .., first, last] = fields[..] else { return None };
        let bytes = [first.parse().ok()?, last.parse().unwrap_or(u64::MAX)];
        Some(Self { cache, is_flock: kind == "FLOCK", is_exclusive: access == "WRITE", bytes })
    }

    /// Whether one kernel would not have granted both. The same one has granted those of one cache.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.cache != other.cache
            && self.is_flock == other.is_flock
            && (self.is_exclusive || other.is_exclusive)
            && self.bytes[0] <= other.bytes[1]
            && other.bytes[0] <= self.bytes[1]
    }
}

fn held_by(descriptor: c_int, cache: Cache) -> Vec<Held> {
    let facts = std::fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}")).unwrap_or_default();
    facts.lines().filter_map(|line| Held::parse(line, cache)).collect()
}

/// The file of a descriptor, if it has a token, and the locks that are held through that.
pub fn through(descriptor: c_int) -> Option<(File, Vec<Held>)> {
    privately(move || {
        let key = Subject::of_descriptor(descriptor).regular()?;
        Some(((key.inode, devices::shown(key.cache.device)), held_by(descriptor, key.cache)))
    })
}

/// All that this process holds on a file.
pub fn on((inode, device): File) -> Vec<Held> {
    privately(move || {
        let its = open_files()
            .into_iter()
            .filter(|(key, _)| key.inode == inode && devices::shown(key.cache.device) == device);
        its.filter_map(|(key, subject)| Some(held_by(subject.descriptor()?, key.cache))).flatten().collect()
    })
}

#[test]
fn locks_conflict_as_in_one_kernel() {
    let held = |machine, line: &str| Held::parse(&format!("lock:\t1: {line}"), Cache { machine, device: 1 });
    let first = held(0, "OFDLCK ADVISORY  READ -1 00:2d:7 10 19").unwrap();
    let conflicts = |machine, line| held(machine, line).is_some_and(|it| it.conflicts_with(&first));
    assert!(conflicts(1, "OFDLCK ADVISORY  WRITE -1 00:2d:7 19 EOF"));
    assert!(!conflicts(0, "OFDLCK ADVISORY  WRITE -1 00:2d:7 19 EOF"));
    assert!(!conflicts(1, "OFDLCK ADVISORY  WRITE -1 00:2d:7 20 EOF"));
    assert!(!conflicts(1, "OFDLCK ADVISORY  READ -1 00:2d:7 0 EOF"));
    assert!(!conflicts(1, "FLOCK  ADVISORY  WRITE 12 00:2d:7 0 EOF"));
}
