//! Which machine is to put each file back.
//!
//! A file on a kind of file system that is known to be shared falls to the first member, and any other to the first
//! that has the disks of the machine which changed it. But those may be shared too: by containers, by FUSE, or as an NFS
//! server's own. Two machines would then put one file back at once, each to what it had seen first.
//!
//! Why it is safe. Where the log has related names under several machines' disks, or a lost machine's, each member leaves
//! a marker in the directories above the logged names. When all have, those that find each other's markers know that they
//! see one directory, and the first of them takes all their records, in the log's order.

use super::aliases::Aliases;
use super::look;
use super::silence::Wardens;
use super::uncopied::{self, Uncopied};
use lockclock_protocol::restart::{Burst, Heritage, Incarnation, Lengths, Peer, Place, Record, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::SystemTime;
use tracing::debug;

/// When this warden began. It is forced then.
pub static STARTED: LazyLock<SystemTime> = LazyLock::new(SystemTime::now);

/// One member's markers. Dropping this removes them.
pub struct Survey {
    me: Peer,
    members: Vec<Peer>,
    /// How the markers' names begin.
    prefix: String,
    /// The logged names, and the directories that are marked, each with whether one name in it has several disks.
    logged: BTreeSet<PathBuf>,
    anchors: BTreeMap<PathBuf, bool>,
    markers: Vec<PathBuf>,
    /// The job is resumed on one computer. That may have another name now, as a container has, so all files are looked for there.
    has_moved: bool,
}

/// What falls to one machine.
#[derive(Default)]
pub struct Duty {
    /// The changes that it is to undo, the earliest first.
    pub records: Vec<Record>,
    /// Those of its files that have been renamed, and of which the records lack some bytes, by their old names.
    pub(super) uncopied: BTreeMap<PathBuf, Uncopied>,
    /// The files that the job had written by the checkpoint.
    pub written: Lengths,
    /// Whether an earlier attempt to go back may have changed its files.
    pub(super) is_begun: bool,
    /// Whether it is of a job that `--resume` goes on with, whose files may have been copied since.
    pub is_resumed: bool,
    /// Whether the user then vouches for them, and whether the job [may have gone on](super::tallies::is_latest) from this log before.
    pub is_trusted: bool,
    pub may_be_backup: bool,
    /// The disks of its machine.
    pub(super) disks: u64,
    /// The bursts that lost machines may still be in.
    pub(super) in_flight: Vec<Burst>,
    /// The ids of those whose machines are not known to be dead.
    pub silent: BTreeSet<u64>,
    /// The private names that all these have in place of the program's.
    pub(super) wings: Aliases,
}

enum Owner {
    Me,
    Other,
    Lost,
}

impl Duty {
    /// What lay under each of its names at the checkpoint. A directory comes before what is in it.
    pub(super) fn earliest(&self) -> BTreeMap<&Path, &Was> {
        let names = self.records.iter().rev().filter_map(|record| match record {
            Record::Name(place, was) => Some((place.path(), was)),
            _ => None,
        });
        names.collect()
    }

    /// The files whose contents the job may have changed. It has changed only the mode or the time of the others.
    pub(super) fn rewritten(&self) -> BTreeSet<&Path> {
        use Record::{Bytes, Grown, Moved, Uncopied, Writing};
        let of_contents = self.records.iter().filter(|it| {
            matches!(it, Bytes(..) | Grown(_) | Moved(..) | Uncopied(..))
                || matches!(it, Writing(it) if it.writes)
        });
        of_contents.filter_map(Record::place).map(Place::path).collect()
    }

    /// The free names under which the job has opened a file that another program may have opened too, and that it has left there.
    pub(super) fn shareable(&self) -> BTreeSet<&Path> {
        let (earliest, mut names) = (self.earliest(), BTreeSet::new());
        for record in &self.records {
            match record {
                Record::Shareable(place) => _ = names.insert(place.path()),
                Record::Vacated { place, .. } => _ = names.remove(place.path()),
                _ => {}
            }
        }
        names.retain(|path| matches!(earliest[path], Was::Nothing));
        names
    }

    /// Its names as the log has them, with their disks. It must not have entered any wing.
    pub(super) fn places(&self) -> BTreeSet<&Place> {
        self.records.iter().filter_map(Record::place).collect()
    }

    /// The names that it is to put back.
    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.earliest().into_keys()
    }
}

/// The bursts that may still write. Each of the `members` has killed its own workers.
fn in_flight(records: &[Record], members: &[Peer]) -> Vec<Burst> {
    let mut bursts = BTreeMap::new();
    for record in records {
        match record {
            Record::Writing(burst) => _ = bursts.insert(burst.id, &**burst),
            Record::Wrote(end) => _ = bursts.remove(&end.id),
            _ => {}
        }
    }
    bursts.into_values().filter(|burst| !members.iter().any(|&it| burst.is_of(it))).cloned().collect()
}

impl Survey {
    /// Leaves this member's markers, if any are needed.
    pub fn begin(
        Heritage { undo, manifest }: &Heritage,
        incarnation: &Incarnation,
        me: Peer,
        is_resuming: bool,
    ) -> Self {
        let (places, family) = (undo.places(), format!(".lockclock-{:x}-", incarnation.origin));
        let mut survey = Self {
            me,
            members: incarnation.members.clone(),
            prefix: format!("{family}{:x}-{}-", incarnation.founder.boot, incarnation.number),
            logged: places.iter().map(|it| it.path().into()).collect(),
            anchors: BTreeMap::new(),
            markers: Vec::new(),
            has_moved: is_resuming && incarnation.members.iter().all(|it| it.disks == me.disks),
        };
        let mut trees = BTreeMap::<&Path, BTreeSet<_>>::new();
        for place in places.iter().chain(manifest.files.keys().filter(|it| survey.first_with(it).is_none())) {
            trees.entry(survey.top(place.path())).or_default().insert(place.disks);
        }
        let is_lost =
            |disks: &Option<u64>| disks.is_some_and(|it| survey.members.iter().all(|m| m.disks != it));
        // One rename can tie any two trees together, so all are marked or none.
        if trees.values().any(|disks| disks.len() > 1 || disks.iter().any(is_lost)) {
            for (top, disks) in trees {
                let living = disks.iter().filter(|it| !is_lost(it)).count();
                *survey.anchors.entry(top.parent().unwrap_or(top).into()).or_default() |= living > 1;
            }
        }
        if survey.members.iter().find(|it| it.disks == me.disks) == Some(&me) {
            survey.remove_earlier(&family);
            let markers = survey.anchors.keys().map(|anchor| survey.marker(anchor, me));
            // `owner` allows for one that could not be made.
            survey.markers = markers.filter(|marker| File::create_new(marker).is_ok()).collect();
        }
        survey
    }

    /// Removes the markers of this job's machines that died while it went back.
    fn remove_earlier(&self, family: &str) {
        // No marker can have been made where nothing can be listed.
        for entry in self.anchors.keys().flat_map(fs::read_dir).flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(family) && !name.starts_with(&self.prefix) {
                fs::remove_file(entry.path())
                    .unwrap_or_else(|error| debug!(name, "another may have removed it: {error}"));
            }
        }
    }

    /// The highest logged name on the way to this one. The directory above that has not changed.
    fn top<'a>(&self, path: &'a Path) -> &'a Path {
        path.ancestors().filter(|it| self.logged.contains(*it)).last().unwrap_or(path)
    }

    fn marker(&self, anchor: &Path, member: Peer) -> PathBuf {
        anchor.join(format!("{}{:x}", self.prefix, member.disks))
    }

    fn first_with(&self, place: &Place) -> Option<Peer> {
        self.members.iter().copied().find(|it| place.disks.is_none_or(|disks| disks == it.disks))
    }

    /// What falls to this member. Every member must have begun, and none have dropped its survey.
    pub fn conclude(&self, Heritage { undo, manifest }: &Heritage) -> Result<Duty, String> {
        let mut sharers = BTreeMap::new();
        for anchor in self.anchors.keys() {
            let is_seen = |member: &Peer| matches!(look(&self.marker(anchor, *member)), Ok(Some(_)));
            sharers.insert(&**anchor, Vec::from_iter(self.members.iter().copied().filter(is_seen)));
        }
        let lost = |place: &Place| {
            format!(
                "{} is on a lost machine's own disk; write to a shared file system",
                place.path().display()
            )
        };
        let places = undo.places();
        let livings = places.iter().chain(manifest.files.keys()).filter(|it| self.first_with(it).is_some());
        let livings = BTreeSet::from_iter(livings.map(Place::path));
        let (mut own, mut duty) = (BTreeSet::new(), Duty::default());
        for (place, was) in undo.earliest() {
            match self.owner(place, &sharers)? {
                Owner::Me => _ = own.insert(place),
                Owner::Lost if !matches!(was, Was::Nothing) => return Err(lost(place)),
                Owner::Lost if self.may_have_outlived(place, &sharers, &livings) => {
                    return Err(format!(
                        "a lost machine has made {} since then, and it cannot be told whether that is the file which others have \
                         under that name; mount its disk on every machine",
                        place.path().display()
                    ));
                }
                Owner::Lost | Owner::Other => {}
            }
        }
        // A file with hard links may be in the log under another name.
        let linked = |path: &Path| {
            look(path).ok()?.filter(|it| it.is_file() && it.nlink() > 1).map(|it| (it.dev(), it.ino()))
        };
        let logged_files = BTreeSet::from_iter(self.logged.iter().filter_map(|it| linked(it)));
        let is_logged = |path: &Path| {
            self.logged.contains(path)
                || !logged_files.is_empty() && linked(path).is_some_and(|it| logged_files.contains(&it))
        };
        for (place, &length) in &manifest.files {
            match self.owner(place, &sharers)? {
                // Another machine may have changed it since, and be about to put it back.
                Owner::Me if is_logged(place.path()) => {}
                Owner::Me => _ = duty.written.insert(place.clone(), length),
                Owner::Lost => return Err(lost(place)),
                Owner::Other => {}
            }
        }
        let is_own = |record: &&Record| {
            record.place().map_or(
                matches!(
                    record,
                    Record::Childs(..)
                        | Record::Filled(_)
                        | Record::Pointing(_)
                        | Record::Tally(_)
                        | Record::Tallied(..)
                ),
                |it| own.contains(it),
            )
        };
        duty.records = undo.outstanding().filter(is_own).cloned().collect();
        duty.is_begun = undo.outstanding().any(|it| matches!(it, Record::Undoing));
        duty.uncopied = uncopied::sort_out(&mut duty.records, undo);
        (duty.disks, duty.in_flight) = (self.me.disks, in_flight(&duty.records, &self.members));
        let wardens = Wardens::of(undo, self.me, &self.members);
        duty.silent = duty
            .in_flight
            .iter()
            .filter(|it| wardens.is_silent(|peer| it.is_of(peer)))
            .map(|it| it.id)
            .collect();
        // A dead machine's bytes may still be on their way to a server, but no mode or time is.
        duty.in_flight.retain(|it| it.writes || duty.silent.contains(&it.id));
        Ok(duty)
    }

    /// Whether what a lost machine has made may be here, on a disk that only some machines share. It is not removed, since it
    /// may as well be another file. One that is old, or among those that `livings` have written, is taken for this machine's own,
    /// unless another member sees its directory too.
    fn may_have_outlived(
        &self,
        place: &Place,
        sharers: &BTreeMap<&Path, Vec<Peer>>,
        livings: &BTreeSet<&Path>,
    ) -> bool {
        let Ok(Some(found)) = look(place.path()) else { return false };
        let top = self.top(place.path());
        let mut sharers = sharers.get(top.parent().unwrap_or(top)).into_iter().flatten();
        let is_new = found.is_file() && found.modified().is_ok_and(|time| time >= *STARTED);
        sharers.any(|it| it.disks != self.me.disks) || is_new && !livings.contains(place.path())
    }

    fn owner(&self, place: &Place, sharers: &BTreeMap<&Path, Vec<Peer>>) -> Result<Owner, String> {
        let (top, recorder) = (self.top(place.path()), self.first_with(place));
        let anchor = top.parent().unwrap_or(top);
        let sharers = sharers.get(anchor).map_or(&[][..], Vec::as_slice);
        let is_seen_by_all =
            || sharers.len() == self.members.len() && sharers.iter().any(|it| it.disks != self.me.disks);
        let owner = match recorder {
            Some(recorder) if sharers.contains(&recorder) => sharers[0],
            Some(recorder) if recorder == self.me && self.anchors.get(anchor) == Some(&true) => {
                return Err(format!(
                    "several machines have changed {}, and without writing in {} they cannot tell whether that is one file",
                    top.display(),
                    anchor.display()
                ));
            }
            Some(recorder) => recorder,
            None if is_seen_by_all() => sharers[0],
            None if self.has_moved => self.members[0],
            None => return Ok(Owner::Lost),
        };
        Ok(if owner == self.me { Owner::Me } else { Owner::Other })
    }
}

impl Drop for Survey {
    fn drop(&mut self) {
        for marker in &self.markers {
            fs::remove_file(marker)
                .unwrap_or_else(|error| debug!(?marker, "a marker is left behind: {error}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::restart::{CheckpointId, Length, Traits};

    #[test]
    fn the_marker_of_a_machine_that_died_is_removed_by_the_next_survey() {
        let folder = tempfile::tempdir().unwrap();
        let peers = [0, 1].map(|machine| Peer { machine, boot: 0, disks: machine.into(), rack: 0 });
        let made = |disks| {
            Record::Name(Place { disks: Some(disks), path: folder.path().join("log").into() }, Was::Nothing)
        };
        let (mut heritage, mut incarnation) = (Heritage::default(), Incarnation::first(peers.into()));
        heritage.undo.add(CheckpointId::default(), vec![made(0), made(1)]);
        std::mem::forget(Survey::begin(&heritage, &incarnation, peers[1], false));
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
        incarnation.number += 1;
        drop(Survey::begin(&heritage, &incarnation, peers[0], false));
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    }

    #[test]
    fn a_file_that_another_machine_is_to_put_back_need_not_have_its_old_length_yet() {
        let peers = [0, 1].map(|machine| Peer { machine, boot: 0, disks: machine.into(), rack: 0 });
        let place = |disks| Place { disks: Some(disks), path: "/shared/log".into() };
        let mut heritage = Heritage::default();
        heritage.manifest.files.insert(place(0), Length { bytes: 6, is_own: true, version: None });
        heritage
            .undo
            .add(CheckpointId::default(), vec![Record::Name(place(1), Was::File(6, Traits::default()))]);
        let survey = Survey::begin(&heritage, &Incarnation::first(peers.into()), peers[0], true);
        assert!(survey.conclude(&heritage).unwrap().written.is_empty());
    }
}
