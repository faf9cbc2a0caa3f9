//! The locks that the job has on files. A machine that is lost may keep its own, and the program would take them for a rival's.
//!
//! Why it is safe. A lock is in the log before it is tried, and is struck off only when the call is over and the kernel no longer
//! lists it. So the log has all that a lost machine may hold by a try, and the job goes on only when those are free.
//!
//! Going back does not wait for a lock that the job has only waited for itself, or only shared, since other programs may have that for as
//! long as they run. If such a file is locked then, it is [in doubt](in_doubt), and a try that is refused there stops the job.
//!
//! The locks that workers have at a checkpoint are logged too, however they were taken, since their copies need them again.

use super::sight::descriptors_of;
use lockclock_protocol::restart::{Attempt, CheckpointId, Lock, Peer, Record, UndoLog, Was};
use lockclock_sys::descriptor::passed_on;
use lockclock_sys::file_locks::{self, FileLock};
use rustix::fs::{Mode, OFlags, fstat};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::{AsFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Those of one machine that are in the log.
#[derive(Default)]
pub struct Locks {
    logged: BTreeSet<Lock>,
    /// Those that have been waited for, with their descriptors.
    awaited: BTreeMap<Lock, RawFd>,
    /// The calls that are not known to be over.
    calls: BTreeMap<Attempt, Lock>,
}

impl Locks {
    /// The record that a process needs before it tries to lock an open file.
    pub fn prepare(
        &mut self,
        call: Attempt,
        holder: (u64, u32),
        file: RawFd,
        how: FileLock,
    ) -> Option<Record> {
        // A call on what is not open is about to fail.
        let lock = describe(holder, file, how)?;
        self.calls.insert(call, lock.clone());
        self.logged.insert(lock.clone()).then_some(Record::Locked(lock))
    }

    /// The same before it waits for one.
    pub fn prepare_wait(&mut self, holder: (u64, u32), file: RawFd) -> Option<Record> {
        let lock = describe(holder, file, FileLock { bytes: None, is_exclusive: true, is_posix: false })?;
        self.awaited.insert(lock.clone(), file).is_none().then_some(Record::Awaited(lock))
    }

    /// Those of the next interval, and their records. A worker may still be waiting where it has the file open.
    pub fn next(&self) -> (Self, Vec<Record>) {
        let mut next = Self::default();
        let is_open = |(lock, file): &(&Lock, &RawFd)| {
            fs::metadata(format!("/proc/{}/fd/{file}", lock.holder.1)).is_ok_and(|it| it.ino() == lock.inode)
        };
        let records = self
            .awaited
            .iter()
            .filter(is_open)
            .filter_map(|(lock, &file)| next.prepare_wait(lock.holder, file));
        let records = records.collect();
        (next, records)
    }

    /// Whether another program may be waiting for a lock that a worker has. Only this kernel's waiters are listed. So on a file
    /// that other machines share, a program that has been ready to wait for its own turn is taken at its word.
    pub fn is_contended(&self, lock: &Lock, waiters: &[Waiter]) -> bool {
        waiters.iter().any(|it| it.inode == lock.inode)
            || self.is_awaited(lock) && super::names::keeps_writes(lock.path.as_ref())
    }

    /// Whether its worker has asked for it by a call that waits.
    pub fn is_awaited(&self, lock: &Lock) -> bool {
        self.awaited.keys().any(|it| (it.holder, it.inode) == (lock.holder, lock.inode))
    }

    pub fn is_empty(&self) -> bool {
        self.logged.is_empty()
    }

    /// To be told that a call is over. Gives its lock, if it was one for a lock.
    pub fn note_end(&mut self, call: Attempt) -> Option<Lock> {
        self.calls.remove(&call)
    }

    /// The records of those that have been given up, or were never had.
    pub fn strike_off(&mut self) -> Vec<Record> {
        let holders = BTreeSet::from_iter(self.logged.iter().map(|it| it.holder));
        let held = BTreeMap::from_iter(holders.into_iter().map(|holder| (holder, Held::by(holder))));
        let is_over = |lock: &Lock| !held[&lock.holder].has(lock) && self.calls.values().all(|it| it != lock);
        self.logged.extract_if(.., is_over).map(Record::Unlocked).collect()
    }
}

/// A process that waits for a lock.
pub struct Waiter {
    /// None is listed for the lock of an open file.
    pid: Option<u32>,
    inode: u64,
}

/// Those of this kernel that are not of the job with this founder. Each has a line like `1: -> FLOCK ADVISORY WRITE 4021 08:01:77 0 EOF`.
pub fn waiters(founder: u64) -> Vec<Waiter> {
    let parse = |line: &str| {
        let [_, "->", .., pid, file, _, _] = Vec::from_iter(line.split_whitespace())[..] else { return None };
        Some(Waiter { pid: pid.parse().ok(), inode: file.rsplit(':').next()?.parse().ok()? })
    };
    let is_others = |it: &Waiter| !it.pid.is_some_and(|pid| crate::lineage::bears_mark(pid, founder));
    fs::read_to_string("/proc/locks")
        .unwrap_or_default()
        .lines()
        .filter_map(parse)
        .filter(is_others)
        .collect()
}

/// The locks that the kernel lists for a process. One that has ended has none, and nor has a descriptor that is closed meanwhile.
struct Held(Vec<(RawFd, Lock)>);

impl Held {
    fn by(holder: (u64, u32)) -> Self {
        let through = |file| {
            let locks = file_locks::held(holder.1, file).into_iter().flatten();
            locks.filter_map(move |how| Some((file, describe(holder, file, how)?)))
        };
        Self(descriptors_of(holder.1).flat_map(through).collect())
    }

    fn has(&self, lock: &Lock) -> bool {
        self.0.iter().filter(|it| it.1.inode == lock.inode).any(|(_, held)| match (held.bytes, lock.bytes) {
            (Some(one), Some(other)) => one[0] <= other[1] && other[0] <= one[1],
            (one, other) => one == other,
        })
    }
}

/// Nothing, if the file is not open.
fn describe(holder: (u64, u32), file: RawFd, how: FileLock) -> Option<Lock> {
    let link = format!("/proc/{}/fd/{file}", holder.1);
    let (path, inode) = (fs::read_link(&link).ok()?.into(), fs::metadata(&link).ok()?.ino());
    Some(Lock { holder, path, inode, bytes: how.bytes, is_exclusive: how.is_exclusive })
}

/// The locks that a worker has as it stands still, each with its descriptor. Those on a file that the job's command was given
/// outlive the worker, as when `flock` has started the job.
pub fn held_by(holder: (u64, u32)) -> Vec<(RawFd, Lock)> {
    let Held(mut held) = Held::by(holder);
    held.retain(|(_, lock)| !passed_on().any(|it| fstat(it).is_ok_and(|it| it.st_ino == lock.inode)));
    held
}

/// What this member is to wait for before the job goes back to this checkpoint.
pub fn in_the_way<'a>(
    log: &'a UndoLog,
    checkpoint: CheckpointId,
    me: Peer,
    members: &[Peer],
) -> Vec<Obstacle<'a>> {
    let is_mine =
        |lock: &&Lock| *members.iter().find(|it| it.disks == lock.holder.0).unwrap_or(&members[0]) == me;
    let needed = log.held_at(checkpoint).filter(is_mine).map(Obstacle::Needed);
    left_behind(log, me, members).into_iter().map(Obstacle::LeftBehind).chain(needed).collect()
}

/// The records of the files on which a lost machine may have a lock that going back has not waited for, and that are locked.
pub fn in_doubt(log: &UndoLog, me: Peer, members: &[Peer]) -> Vec<Record> {
    let awaited =
        log.records().filter_map(|it| if let Record::Awaited(lock) = it { Some(lock) } else { None });
    let mut shared = BTreeSet::new();
    for record in log.records() {
        match record {
            Record::Locked(lock) | Record::Held(lock) if !lock.is_exclusive => _ = shared.insert(lock),
            Record::Unlocked(lock) => _ = shared.remove(lock),
            _ => {}
        }
    }
    let is_locked = |lock: &Lock| match members.iter().find(|it| it.disks == lock.holder.0) {
        Some(&neighbour) => {
            neighbour == me && Held::by(lock.holder).0.iter().any(|it| it.1.inode == lock.inode)
        }
        None => {
            members[0] == me
                && [None, Some([0, u64::MAX])]
                    .into_iter()
                    .any(|bytes| is_refused(&Lock { bytes, ..lock.clone() }, true))
        }
    };
    let paths =
        BTreeSet::from_iter(awaited.chain(shared).filter(|it| is_locked(it)).map(|it| it.path.clone()));
    paths.into_iter().map(Record::MayBeKept).collect()
}

/// A lock that going back may have to wait for.
#[derive(Clone, Copy)]
pub enum Obstacle<'a> {
    /// A lost machine may still have it.
    LeftBehind(&'a Lock),
    /// The job had it at the checkpoint. No file is put back under another program that has it now.
    Needed(&'a Lock),
}

impl Obstacle<'_> {
    pub fn path(&self) -> &Path {
        let (Self::LeftBehind(lock) | Self::Needed(lock)) = self;
        lock.path.as_ref()
    }

    pub fn remains(self, me: Peer) -> bool {
        match self {
            Self::Needed(lock) => is_refused(lock, lock.is_exclusive),
            Self::LeftBehind(lock) if lock.holder.0 == me.disks => {
                has_its_name(lock) && Held::by(lock.holder).has(lock)
            }
            // That is the weakest lock which conflicts with it.
            Self::LeftBehind(lock) => is_refused(lock, !lock.is_exclusive),
        }
    }
}

/// The locks that the log does not know to have been given up.
pub(super) fn lost_with_machines(log: &UndoLog) -> BTreeSet<&Lock> {
    let mut locks = BTreeSet::new();
    for record in log.outstanding() {
        match record {
            Record::Locked(lock) | Record::Held(lock) => _ = locks.insert(lock),
            Record::Unlocked(lock) => _ = locks.remove(lock),
            _ => {}
        }
    }
    locks
}

/// The locks that a lost machine may have, and that this member is to wait for.
///
/// The holder of one that was taken on other disks cannot be told from a rival. Many jobs may share a lock on an input for as long
/// as they run, so a shared one of those counts only if the job has wanted that file for itself too.
fn left_behind<'a>(log: &'a UndoLog, me: Peer, members: &[Peer]) -> BTreeSet<&'a Lock> {
    let tried =
        log.outstanding().filter_map(|it| if let Record::Locked(lock) = it { Some(lock) } else { None });
    let wanted = BTreeSet::from_iter(tried.filter(|it| it.is_exclusive).map(|it| it.inode));
    let mut locks = lost_with_machines(log);
    // Going back removes a file that only the job uses and that it has made, and the program will lock another.
    let (mut made, mut old) = (BTreeSet::new(), BTreeSet::new());
    for (place, was) in log.earliest() {
        match was {
            Was::File(_, traits) | Was::Directory(traits) => _ = old.insert(traits.inode),
            Was::Nothing | Was::Link(_) => _ = made.insert(&place.path),
        }
    }
    locks.retain(|lock| !made.contains(&lock.path) || old.contains(&lock.inode));
    locks.retain(|lock| match members.iter().find(|it| it.disks == lock.holder.0) {
        Some(&neighbour) => neighbour == me,
        None => members[0] == me && wanted.contains(&lock.inode),
    });
    locks
}

/// Another file of that name is a later one, or this machine's own. Opening a pipe or a device could change it.
pub(super) fn has_its_name(lock: &Lock) -> bool {
    fs::metadata(&lock.path).is_ok_and(|it| it.ino() == lock.inode && (it.is_file() || it.is_dir()))
}

/// Whether a lock on the same bytes of the same file would be refused.
pub(super) fn is_refused(lock: &Lock, is_exclusive: bool) -> bool {
    let open = |access| rustix::fs::open(&lock.path, access | OFlags::CLOEXEC, Mode::empty());
    // NFS gives an exclusive `flock` only to a writer, but closing one's file tells a watcher that it has been written.
    let access = if lock.bytes.is_none() && is_exclusive { OFlags::RDWR } else { OFlags::RDONLY };
    let probe = FileLock { bytes: lock.bytes, is_exclusive, is_posix: false };
    // What cannot be opened or locked here, the program cannot lock either.
    has_its_name(lock)
        && open(access)
            .or_else(|_| open(OFlags::RDONLY))
            .is_ok_and(|file| probe.is_refused(file.as_fd()).unwrap_or(false))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::restart::Place;
    use rustix::fs::{FlockOperation, flock};
    use std::fs::File;
    use std::os::fd::AsRawFd;

    const CALL: Attempt = Attempt { connection: 0, number: 0 };

    /// As on a machine with these disks, after the loss of one with disks 0.
    fn awaits_any(log: &UndoLog, disks: u64) -> bool {
        let me = Peer { machine: 1, boot: 0, disks, rack: 0 };
        in_the_way(log, CheckpointId::default(), me, &[me]).iter().any(|it| it.remains(me))
    }

    fn lock_bytes(file: &File, kind: libc::c_int, l_start: i64) {
        let range = libc::flock { l_type: kind as _, l_whence: 0, l_start, l_len: 10, l_pid: 0 };
        // SAFETY: it reads that one structure.
        assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &raw const range) }, 0);
    }

    #[test]
    fn a_lock_is_waited_for_until_it_is_given_up_though_a_rival_has_other_bytes() {
        let (own, mut locks, mut log) =
            (tempfile::NamedTempFile::new().unwrap(), Locks::default(), UndoLog::default());
        let rival = own.reopen().unwrap();
        lock_bytes(&rival, libc::F_WRLCK, 20);
        let how = FileLock { bytes: Some([10, 19]), is_exclusive: true, is_posix: false };
        let record = locks.prepare(CALL, (0, std::process::id()), own.as_raw_fd(), how);
        log.add(CheckpointId::default(), record.into_iter().collect());
        assert!(locks.strike_off().is_empty());
        lock_bytes(own.as_file(), libc::F_WRLCK, 10);
        assert!(locks.note_end(CALL).is_some());
        assert!(locks.strike_off().is_empty() && awaits_any(&log, 0) && awaits_any(&log, 1));
        lock_bytes(own.as_file(), libc::F_UNLCK, 10);
        assert!(!awaits_any(&log, 0) && !awaits_any(&log, 1));
        log.add(CheckpointId::default(), locks.strike_off());
        lock_bytes(&rival, libc::F_WRLCK, 10);
        assert!(!awaits_any(&log, 0) && !awaits_any(&log, 1));
    }

    #[test]
    fn a_rivals_lock_is_waited_for_only_while_a_try_has_no_outcome() {
        let (rival, mut locks, mut log) =
            (tempfile::NamedTempFile::new().unwrap(), Locks::default(), UndoLog::default());
        lock_bytes(rival.as_file(), libc::F_WRLCK, 0);
        let mut child =
            std::process::Command::new("sleep").arg("1000").stdin(rival.reopen().unwrap()).spawn().unwrap();
        let (holder, how) =
            ((0, child.id()), FileLock { bytes: Some([0, 9]), is_exclusive: true, is_posix: false });
        log.add(CheckpointId::default(), locks.prepare(CALL, holder, 0, how).into_iter().collect());
        assert!(awaits_any(&log, 1), "it may have been won");
        locks.note_end(CALL);
        log.add(CheckpointId::default(), locks.strike_off());
        let again = locks.prepare(CALL, holder, 0, how);
        child.kill().and_then(|()| child.wait()).unwrap();
        assert!(log.records().count() == 2 && again.is_some() && !awaits_any(&log, 1));
    }

    #[test]
    fn a_lock_that_readers_share_is_waited_for_only_on_its_holders_machine() {
        let (own, mut log) = (tempfile::NamedTempFile::new().unwrap(), UndoLog::default());
        let how = FileLock { bytes: None, is_exclusive: false, is_posix: false };
        let record = Locks::default().prepare(CALL, (0, std::process::id()), own.as_raw_fd(), how);
        log.add(CheckpointId::default(), record.into_iter().collect());
        flock(&own, FlockOperation::LockShared).unwrap();
        assert!(awaits_any(&log, 0) && !awaits_any(&log, 1));
        let me = Peer { machine: 1, boot: 0, disks: 1, rack: 0 };
        assert!(matches!(in_doubt(&log, me, &[me])[..], [Record::MayBeKept(_)]));
        let place = Place { disks: None, path: own.path().canonicalize().unwrap().into() };
        log.add(CheckpointId::default(), vec![Record::Name(place, Was::Nothing)]);
        assert!(!awaits_any(&log, 0), "the job has made that file");
    }
}
