//! Deciding who has made a name or taken it away, if the worker that was about to do so has been lost.
//!
//! Why it is safe. The worker makes it with [`CLAIM_MARK`], and takes that off only once every member has its [`Record::Won`].
//! So without that record, a thing that lacks the mark is another program's.
//!
//! A removal or a rename without an outcome needs a [`Proof`]. With none, the job stops before it changes anything.

use super::names::is_local;
use super::silence::Wardens;
use super::survey::Duty;
use super::takings::{self, Receipt};
use super::{TRUST_VARIABLE, look};
use lockclock_protocol::restart::{Attempt, Peer, Place, Record, Taking, UndoLog, Was};
use lockclock_sys::warden::{CLAIM_MARK, Change};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Why a removal or a rename whose outcome the log lacks cannot make going back do harm.
#[derive(PartialEq)]
enum Proof {
    /// The warden that was to make it is a member, and has said if it has not.
    Reported,
    /// Its receipt says that it has been made.
    Made,
    /// Its receipt says that it has not, and it cannot be any more.
    Unmade,
    /// The name has not been taken away, and the call cannot come after the files are back.
    Harmless,
}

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

/// The attempts whose outcome the log lacks, and that are proved to have changed nothing.
pub fn lost_to_others(log: &UndoLog, me: Peer, members: &[Peer]) -> Vec<Attempt> {
    let wardens = Wardens::of(log, me, members);
    let unmade = undecided(log).into_iter().filter(|it| prove(it.1, &wardens) == Some(Proof::Unmade));
    unmade.map(|it| it.0).chain(made_by_others(log, me, members)).collect()
}

/// Fails if it cannot be told who has taken one of a duty's names away, or if a silent machine may yet make a call that nothing fences.
pub fn check(duty: &Duty, log: &UndoLog, me: Peer, members: &[Peer]) -> Result<(), String> {
    let (wardens, paths) = (Wardens::of(log, me, members), BTreeSet::from_iter(duty.paths()));
    let own = undecided(log).into_values().filter(|it| paths.contains(it.place.path()));
    if let Some(taking) = own.into_iter().find(|it| prove(it, &wardens).is_none()) {
        return Err(format!(
            "a machine was lost as the job was removing or renaming {}, and it cannot be told whether that call or another program's \
             has taken it, or may yet; the files are left as they are. If no other has, and that machine is down, set {TRUST_VARIABLE}=1",
            taking.place.path().display()
        ));
    }
    let returned =
        log.outstanding().filter_map(|it| if let Record::Returned(call) = it { Some(call) } else { None });
    let (returned, is_silent) =
        (BTreeSet::from_iter(returned), |boot| wardens.is_silent(|it| it.boot == boot));
    let may_come_late = |record: &Record| match record {
        Record::Unfenced(call, boot) => !returned.contains(call) && is_silent(*boot),
        Record::Bin(bin, boot) => {
            is_silent(*boot) && !is_local(bin.as_ref()) && takings::has_begun(bin.as_ref())
        }
        _ => false,
    };
    if log.outstanding().any(may_come_late) {
        return Err(format!(
            "a machine has fallen silent as the job was making, changing or removing a name, and may yet make that call; the files are \
             left as they are. If that machine is down, set {TRUST_VARIABLE}=1"
        ));
    }
    Ok(())
}

fn undecided(log: &UndoLog) -> BTreeMap<Attempt, &Taking> {
    let mut all = BTreeMap::new();
    for record in log.outstanding() {
        match record {
            Record::Taking(attempt, taking) => _ = all.insert(*attempt, &**taking),
            // They have been judged, and the evidence may be gone.
            Record::Undoing => all.clear(),
            _ => {}
        }
    }
    // A withdrawal may also stand before it, in the place of the attempt's other records.
    for record in log.outstanding() {
        if let Record::Won(attempt) | Record::Withdrawn(attempt) = record {
            all.remove(attempt);
        }
    }
    all
}

fn prove(Taking { place, warden, is_wardens, receipt }: &Taking, wardens: &Wardens) -> Option<Proof> {
    if *is_wardens && wardens.is_member(*warden) {
        return Some(Proof::Reported);
    }
    let (is_local, is_silent) = (is_local(place.path()), wardens.is_silent(|it| it.boot == *warden));
    // A power cut may have kept the call, and lost its receipt.
    let is_whole = !is_local || wardens.has_this_kernel(*warden);
    let receipt = receipt.as_ref().and_then(|it| takings::close(it.as_ref()).ok());
    let is_fenced = !is_silent || is_local && receipt.is_some();
    match receipt {
        Some(Receipt::Made) => Some(Proof::Made),
        Some(Receipt::Closed) if is_whole => Some(Proof::Unmade),
        Some(Receipt::Missing) if is_whole && !is_silent => Some(Proof::Unmade),
        _ => (is_fenced && matches!(look(place.path()), Ok(Some(_)))).then_some(Proof::Harmless),
    }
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
