//! What the [manager](super::manager) knows by name: the folders that the job has changed, and the files for which tokens may not do.
//!
//! A client that invents its own inode numbers gives one file a token for each machine, and FS-Cache keeps old pages on a disk, where
//! no call drops them. The job then stops before it uses one file on two machines, if either writes to it.

use super::messages::{Cache, Key, Naming};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::{CStr, CString};

/// Two clients that count their inodes up may well agree on a lower one.
const LEAST_TELLING_INODE: u64 = 1 << 12;
/// The most files that are remembered after they have lost their names.
const MAX_GONE: usize = 256;

#[derive(Default)]
pub struct Paths {
    /// With the number of the last change of each.
    folders: BTreeMap<CString, u64>,
    changes: u64,
    /// How each cache knows the file of a name, and whether it has written to that.
    files: BTreeMap<Vec<u8>, Vec<(Key, bool)>>,
    /// The last of those that have lost their names. Another machine may have found one just before, and tell of that later.
    gone: VecDeque<(Vec<u8>, Key)>,
    /// The caches whose inode numbers have proved to be the server's.
    truthful: BTreeSet<Cache>,
}

impl Paths {
    pub fn note_changed(&mut self, folder: CString) {
        self.changes += 1;
        self.folders.insert(folder, self.changes);
    }

    pub fn has_changed_any(&self) -> bool {
        self.changes > 0
    }

    /// With the number of the last change.
    pub fn folders_changed_after(&self, number: u64) -> (Vec<CString>, u64) {
        (self.folders.iter().filter(|it| *it.1 > number).map(|it| it.0.clone()).collect(), self.changes)
    }

    /// That name, and any below it, may come to mean another file.
    pub fn forget(&mut self, path: &CStr) {
        let with = |last: u8| [path.to_bytes(), &[last]].concat();
        let users = self.files.remove(path.to_bytes()).into_iter().flatten();
        self.gone.extend(users.map(|(key, _)| (path.to_bytes().into(), key)));
        self.gone.drain(..self.gone.len().saturating_sub(MAX_GONE));
        self.files.extract_if(with(b'/')..with(b'/' + 1), |_, _| true).for_each(drop);
    }

    /// The same for all names.
    pub fn forget_files(&mut self) {
        self.files.clear();
    }

    /// Notes a use of a file. False if it may not see another machine's writes, or the reverse.
    pub fn admits(&mut self, key: Key, Naming { path, writes, is_cached_on_disk }: Naming) -> bool {
        let was_this = |(name, old): &(Vec<u8>, Key)| {
            name == path.as_bytes() && old.inode == key.inode && old.cache != key.cache
        };
        if !is_cached_on_disk && key.inode >= LEAST_TELLING_INODE && self.gone.iter().any(was_this) {
            return true;
        }
        let users = self.files.entry(path.into_bytes()).or_default();
        let writes = users.extract_if(.., |it| it.0.cache == key.cache).fold(writes, |any, it| any || it.1);
        let is_in_step = |&(other, other_writes): &(Key, bool)| {
            let caches = [key.cache, other.cache];
            if other.inode == key.inode && key.inode >= LEAST_TELLING_INODE {
                self.truthful.extend(caches);
            }
            let has_one_token =
                other.inode == key.inode || caches.iter().all(|it| self.truthful.contains(it));
            !(writes || other_writes) || has_one_token && !is_cached_on_disk
        };
        let is_admitted = users.iter().all(is_in_step);
        users.push((key, writes));
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(paths: &mut Paths, machine: u64, inode: u64, writes: bool, is_cached_on_disk: bool) -> bool {
        let key = Key { inode, cache: Cache { machine, device: 1 } };
        paths.admits(key, Naming { path: c"/work/out".into(), writes, is_cached_on_disk })
    }

    #[test]
    fn only_a_file_that_is_written_and_used_on_two_machines_is_refused() {
        for (second_inode, is_cached_on_disk) in [(8, false), (7, true)] {
            let paths = &mut Paths::default();
            assert!(admits(paths, 0, 7, false, is_cached_on_disk));
            assert!(admits(paths, 1, second_inode, false, is_cached_on_disk));
            assert!(!admits(paths, 0, 7, true, is_cached_on_disk));
            paths.forget(c"/work");
            assert!(admits(paths, 1, second_inode, true, is_cached_on_disk));
            paths.forget(c"/wor");
            assert!(!admits(paths, 0, 7, false, is_cached_on_disk));
        }
    }

    #[test]
    fn a_late_word_of_a_renamed_file_is_not_held_against_the_next_of_its_name() {
        let paths = &mut Paths::default();
        assert!(admits(paths, 0, 70_000, true, false));
        paths.forget(c"/work/out");
        assert!(admits(paths, 1, 70_000, false, false));
        assert!(admits(paths, 2, 70_001, true, false));
    }

    #[test]
    fn a_file_that_another_program_has_replaced_is_admitted_where_inodes_are_the_servers() {
        let paths = &mut Paths::default();
        assert!((0..2).all(|machine| admits(paths, machine, 70_000, true, false)));
        assert!(admits(paths, 1, 70_001, true, false));
    }
}
