//! The locks under which the job has written since the checkpoint. Going back holds them while it checks and changes files, as the
//! job did. Otherwise another program could read what the job had written, and write back what follows from it once that is undone.

use super::locks::{has_its_name, lost_with_machines};
use lockclock_protocol::restart::{Lock, Peer, Record, UndoLog, Was};
use lockclock_sys::file_locks::FileLock;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// As in [`Lock::bytes`].
type Bytes = Option<[u64; 2]>;

/// For each file, one of its locks and the bytes of all.
pub struct Wanted(BTreeMap<PathBuf, (Lock, BTreeSet<Bytes>)>);

/// Dropping this gives them up.
#[derive(Default)]
pub struct Guards(BTreeMap<PathBuf, File>);

impl Wanted {
    /// With them go the job's other locks on those files that a lost machine may still have. But a file that the job has made is
    /// removed with any such lock, and the program will lock another.
    pub fn of(log: &UndoLog) -> Self {
        let (mut wanted, stale) = (BTreeMap::new(), lost_with_machines(log));
        let new = log.earliest().into_iter().filter(|it| matches!(it.1, Was::Nothing));
        let new = BTreeSet::from_iter(new.map(|it| &it.0.path));
        let guards = log
            .outstanding()
            .flat_map(|it| if let Record::Writing(burst) = it { &burst.guards[..] } else { &[] });
        for lock in guards {
            wanted
                .entry(PathBuf::from(&lock.path))
                .or_insert_with(|| (lock.clone(), BTreeSet::new()))
                .1
                .insert(lock.bytes);
        }
        for lock in stale {
            if new.contains(&lock.path) {
                wanted.remove(Path::new(&lock.path));
            } else if let Some((_, all)) = wanted.get_mut(Path::new(&lock.path)) {
                all.insert(lock.bytes);
            }
        }
        Self(wanted)
    }

    pub fn has(&self, path: &Path) -> bool {
        self.0.contains_key(path)
    }

    /// Those that fall to this member. One takes all of a file's, since two would wait for each other.
    pub fn part_of(mut self, me: Peer, members: &[Peer]) -> Self {
        self.0.retain(|_, (lock, _)| {
            *members.iter().find(|it| it.disks == lock.holder.0).unwrap_or(&members[0]) == me
        });
        self
    }

    /// Takes all of them, and tells `awaits` of each that another has. It holds none while it waits, so no order of locks can deadlock.
    pub fn take(&self, awaits: impl Fn(&Path)) -> io::Result<Guards> {
        let how = |bytes| FileLock { bytes, is_exclusive: true, is_posix: false };
        let mut files = BTreeMap::<PathBuf, File>::new();
        'again: loop {
            for (path, (_, all)) in self.0.iter().filter(|(_, (lock, _))| has_its_name(lock)) {
                // What cannot be opened or locked here, the program cannot lock either.
                let Some(file) = files.remove(path).or_else(|| open(path)) else { continue };
                if let Some(&refused) =
                    all.iter().find(|&&it| !how(it).try_take(file.as_fd()).unwrap_or(true))
                {
                    drop((file, std::mem::take(&mut files)));
                    awaits(path);
                    if let Some(file) = open(path) {
                        how(refused).take(file.as_fd())?;
                        files.insert(path.clone(), file);
                    }
                    continue 'again;
                }
                files.insert(path.clone(), file);
            }
            return Ok(Guards(files));
        }
    }
}

fn open(path: &Path) -> Option<File> {
    let open = |write| File::options().read(true).write(write).custom_flags(libc::O_NONBLOCK).open(path);
    open(true).or_else(|_| open(false)).ok()
}

impl Guards {
    pub fn has(&self, path: &Path) -> bool {
        self.0.contains_key(path)
    }

    /// The inodes for whose locks some process of this kernel's is waiting, if there are any guards.
    pub fn awaited(&self) -> BTreeSet<u64> {
        let all = (!self.0.is_empty()).then(|| std::fs::read_to_string("/proc/locks").ok()).flatten();
        // As in `1: -> FLOCK ADVISORY WRITE 4021 08:01:77 0 EOF`.
        let inode = |line: &str| line.split_once("->")?.1.rsplit(':').next()?.split(' ').next()?.parse().ok();
        all.unwrap_or_default().lines().filter_map(inode).collect()
    }

    /// Gives up those on one file.
    pub fn release(&mut self, path: &Path) {
        self.0.remove(path);
    }
}
