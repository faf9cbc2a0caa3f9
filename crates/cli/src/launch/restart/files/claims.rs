//! Deciding who has won a claim, if the worker that was about to make it has been lost.
//!
//! Why it is safe. The worker makes a new file or directory with [`CLAIM_MARK`], and takes that off only once every member has its [`Record::Won`].
//! So without that record, a thing that lacks the mark is another program's.
//!
//! A name that is gone bears no mark. If the log has no outcome of a [`Record::Taking`], either the name is still there, and the call
//! was never made, or nobody can tell who has taken it, and the job does not go back. That needs a failure within the one round
//! around the call, and a file that the job has not made.

use super::names::kind_of;
use super::{TRUST_VARIABLE, birth_of, look};
use lockclock_protocol::restart::{Attempt, Birth, Heritage, Peer, Place, Record, UndoLog, Was};
use lockclock_sys::warden::CLAIM_MARK;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The kinds of file system that keep the mark: ext4, XFS, Btrfs, ZFS, tmpfs, overlayfs, NFS, Lustre, GPFS, Ceph and BeeGFS.
const MARKING_KINDS: [i64; 11] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x2fc1_2fc1,
    0x0102_1994,
    0x794c_7630,
    0x6969,
    0x0bd0_0bd0,
    0x4750_4653,
    0x00c3_6400,
    0x1983_0326,
];

pub fn keeps_mark(path: &Path) -> bool {
    kind_of(path).is_some_and(|kind| MARKING_KINDS.contains(&kind))
}

/// The attempts whose outcome the log lacks, and whose names another program has taken.
pub fn lost_to_others(log: &UndoLog, me: Peer, members: &[Peer]) -> Vec<Attempt> {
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
    // NFS makes such a file with no mode at all, and gives it one in a second step.
    let lacks_mark = |mode: u32| mode & CLAIM_MARK == 0 && mode != libc::S_IFREG;
    doubtful.retain(|_, place| {
        is_here(place, me, members) && matches!(look(place.path()), Ok(Some(now)) if lacks_mark(now.mode()))
    });
    doubtful.into_keys().collect()
}

fn is_here(place: &Place, me: Peer, members: &[Peer]) -> bool {
    place.disks.is_none_or(|disks| disks == me.disks || members.iter().all(|it| it.disks != disks))
}

/// The removals and renames of other programs' files whose outcome the log lacks.
fn open_takings(Heritage { undo, manifest, .. }: &Heritage) -> BTreeMap<Attempt, (&Place, Birth)> {
    let (mut open, mut won) = (BTreeMap::new(), BTreeSet::new());
    let mut own = BTreeSet::from_iter(manifest.files.iter().filter(|it| it.1.is_own).map(|it| it.0.path()));
    for record in undo.outstanding() {
        match record {
            Record::Taking(attempt, place, birth) => _ = open.insert(*attempt, (place, *birth)),
            Record::Won(attempt) => {
                won.extend(open.remove(attempt).map(|(place, birth)| (place.path(), birth)))
            }
            Record::Filled(path) => _ = own.insert(path.as_ref()),
            _ => {}
        }
    }
    // Another of the job's threads may have won the same race.
    open.retain(|_, (place, birth)| !own.contains(place.path()) && !won.contains(&(place.path(), *birth)));
    open
}

fn is_untaken(place: &Place, birth: Birth) -> bool {
    matches!(look(place.path()), Ok(Some(now)) if birth.may_be(birth_of(&now)))
}

/// Those of them that have not been made. Their records must go, since another program may yet take the name.
pub fn never_made(heritage: &Heritage, me: Peer, members: &[Peer]) -> Vec<Attempt> {
    let mut open = open_takings(heritage);
    open.retain(|_, (place, birth)| is_here(place, me, members) && is_untaken(place, *birth));
    open.into_keys().collect()
}

/// Fails if any is left, once the attempts that were never made have been withdrawn.
pub fn check_takings(heritage: &Heritage) -> Result<(), String> {
    let Some((_, (place, _))) = open_takings(heritage).pop_first() else { return Ok(()) };
    Err(format!(
        "the failure came just as the program was removing or renaming {}, and it cannot be told whether another program has \
         taken that first; the files are left as they are. If no other uses it, set {TRUST_VARIABLE}=1",
        place.path().display()
    ))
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

    #[test]
    fn a_removal_is_in_doubt_only_if_the_file_is_anothers_and_no_thread_has_won_it() {
        let [first, second] = [0, 1].map(|number| Attempt { connection: 0, number });
        let place = Place { disks: None, path: "/no such task".into() };
        let taking = |attempt| Record::Taking(attempt, place.clone(), Birth { inode: 1, time: None });
        let is_in_doubt = |later: &[Record]| {
            let mut heritage = Heritage::default();
            heritage.undo.add(CheckpointId::default(), [&[taking(first)], later].concat());
            assert!(never_made(&heritage, Peer::default(), &[]).is_empty());
            check_takings(&heritage).is_err()
        };
        assert!(is_in_doubt(&[]) && is_in_doubt(&[taking(second)]));
        assert!(!is_in_doubt(&[Record::Won(first)]) && !is_in_doubt(&[taking(second), Record::Won(second)]));
        assert!(!is_in_doubt(&[Record::Filled(place.path.clone())]));
    }
}
