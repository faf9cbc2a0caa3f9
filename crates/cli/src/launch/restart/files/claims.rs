//! Deciding who has made a name or taken it away, if the worker that was about to do so has been lost.
//!
//! Why it is safe. The worker makes it with [`CLAIM_MARK`], and takes that off only once every member has its [`Record::Won`].
//! So without that record, a thing that lacks the mark is another program's.
//!
//! Likewise what the worker renames has its new name until then. So without that record, another program has taken a thing that has neither
//! name. A removal goes through a [turnstile](super::turnstiles), or where there is none, renames its file into a [bin](super::stash) first.

use super::{birth_of, caches, look, turnstiles};
use lockclock_protocol::restart::{Attempt, Peer, Place, Record, UndoLog, Was};
use lockclock_sys::warden::{CLAIM_MARK, Change};
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The name that a call makes only if that is free. One with a slash or a dot at its end may fail in other ways.
pub fn name_claimed_by(pid: u32, change: &Change) -> Option<PathBuf> {
    let (Change::Creation(name) | Change::Directory(name) | Change::Link(_, name)) = change else {
        return None;
    };
    super::resolve(pid, name)
        .filter(|_| !name.path.as_encoded_bytes().last().is_some_and(|it| b"/.".contains(it)))
}

/// Whether taking the mark off a new directory of this name would take its inherited setgid bit too. Linux clears that at any `chmod`
/// by a user who is not in its group.
pub fn loses_setgid(path: &Path) -> bool {
    use rustix::process::{getegid, geteuid, getgroups};
    let is_member = |group| {
        getegid().as_raw() == group || getgroups().is_ok_and(|all| all.iter().any(|it| it.as_raw() == group))
    };
    let parent = path.parent().and_then(|it| it.metadata().ok());
    parent.is_some_and(|it| it.mode() & libc::S_ISGID != 0 && !geteuid().is_root() && !is_member(it.gid()))
}

/// The attempts whose outcome the log lacks, and that another program has forestalled.
pub fn lost_to_others(log: &UndoLog, me: Peer, members: &[Peer]) -> Vec<Attempt> {
    let removed = removed_by_others(log).filter(|it| it.2).map(|it| it.0).collect();
    [made_by_others(log, me, members), taken_by_others(log, me), removed].concat()
}

/// Fails if it cannot be told who has removed a name.
pub fn check_removals(log: &UndoLog) -> Result<(), String> {
    removed_by_others(log).find(|it| !it.2).map_or(Ok(()), |(_, path, _)| {
        Err(format!(
            "a machine went down as the job was removing {}, which another program may have removed instead; if none has, set {}=1",
            path.display(),
            super::TRUST_VARIABLE
        ))
    })
}

/// Each with its name, and whether that is certain.
fn removed_by_others(log: &UndoLog) -> impl Iterator<Item = (Attempt, &Path, bool)> {
    let mut doubtful = BTreeMap::new();
    for record in log.outstanding() {
        match record {
            Record::Removing { attempt, place, turnstile, kernel } => {
                _ = doubtful.insert(*attempt, (place.path(), Path::new(turnstile), *kernel))
            }
            Record::Won(attempt) | Record::Withdrawn(attempt) => _ = doubtful.remove(attempt),
            Record::Undoing => doubtful.clear(),
            _ => {}
        }
    }
    doubtful
        .retain(|_, (path, turnstile, _)| matches!(look(path), Ok(None)) && turnstiles::is_unused(turnstile));
    doubtful.into_iter().map(|(attempt, (path, _, kernel))| (attempt, path, kernel == *turnstiles::KERNEL))
}

fn taken_by_others(log: &UndoLog, me: Peer) -> Vec<Attempt> {
    let mut doubtful = BTreeMap::new();
    for record in log.outstanding() {
        match record {
            Record::Taking { attempt, place, birth, to, .. } => {
                _ = doubtful.insert(*attempt, (place, birth, to))
            }
            Record::Won(attempt) | Record::Withdrawn(attempt) => _ = doubtful.remove(attempt),
            // Another of the job's threads has found it under its new name.
            Record::Vacated { place, .. } => doubtful.retain(|_, (.., to)| **to != place.path),
            // They have been judged, and the evidence may be gone.
            Record::Undoing => doubtful.clear(),
            _ => {}
        }
    }
    doubtful.retain(|_, &mut (place, birth, to)| {
        let lacks_it = |path| look(path).is_ok_and(|it| it.is_none_or(|now| !birth.may_be(birth_of(&now))));
        caches::renew([place.path(), to.as_ref()]);
        place.disks.is_none_or(|disks| disks == me.disks)
            && matches!(look(place.path()), Ok(None))
            && lacks_it(Path::new(to))
    });
    doubtful.into_keys().collect()
}

fn made_by_others(log: &UndoLog, me: Peer, members: &[Peer]) -> Vec<Attempt> {
    let mut doubtful = BTreeMap::<Attempt, &Place>::new();
    for record in log.outstanding() {
        match record {
            Record::Claim(attempt, place) => _ = doubtful.insert(*attempt, place),
            Record::Won(attempt) => _ = doubtful.remove(attempt),
            Record::Name(_, Was::Nothing) => {}
            // Another of the job's threads has changed it, perhaps its mode.
            Record::Name(place, _) => doubtful.retain(|_, its| its.path != place.path),
            _ => {}
        }
    }
    let is_here = |disks| disks == me.disks || members.iter().all(|it| it.disks != disks);
    // NFS makes such a file with no mode at all, and gives it one in a second step.
    let lacks_mark = |mode: u32| mode & CLAIM_MARK == 0 && mode != libc::S_IFREG;
    doubtful.retain(|_, place| {
        place.disks.is_none_or(is_here)
            && matches!(look(place.path()), Ok(Some(now)) if lacks_mark(now.mode()))
    });
    doubtful.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::restart::CheckpointId;
    use std::fs::{Permissions, set_permissions};
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn a_claim_is_anothers_only_if_it_has_neither_the_mark_nor_a_record_of_success() {
        let (folder, attempt) = (tempfile::tempdir().unwrap(), Attempt { connection: 0, number: 0 });
        let is_lost = |mode, is_won: bool| {
            let (mut log, place) = (UndoLog::default(), Place { disks: None, path: folder.path().into() });
            log.add(CheckpointId::default(), vec![Record::Claim(attempt, place)]);
            log.add(CheckpointId::default(), Vec::from_iter(is_won.then_some(Record::Won(attempt))));
            set_permissions(folder.path(), Permissions::from_mode(mode)).unwrap();
            lost_to_others(&log, Peer::default(), &[]) == [attempt]
        };
        assert!(is_lost(0o700, false) && !is_lost(0o700, true) && !is_lost(0o700 | CLAIM_MARK, false));
    }
}
