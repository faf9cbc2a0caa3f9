//! Files that the job has only read. Going back would read them again, so they must be as they were, wherever that is done.
//!
//! Why it is safe. A file passes only if it is known to hold the same bytes, by being untouched or by a hash of all of it, or
//! if the job has changed it, and so it is [compared with what is restored](super::restored), or it is a child's [product](super::children). What a child changes later is not undone, so that
//! is no excuse. It is compared where it was read, and where its reader is to run. Each link on the way to it is judged on its
//! own too. Samples can only refuse: whatever passes has a [`Proof`].

use super::own::Own;
use super::versions::{Start, begins_with, goes_on_with, is_untouched, recognise, stamp_of, version_of};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Peer, Reading, Record, UndoLog, Version};
use lockclock_sys::warden::is_installed;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// Programs make again what is missing or stale in such folders, so each machine's may differ.
const CACHES: [&str; 2] = ["__pycache__", ".cache"];

/// Why an input may be read again.
enum Proof {
    Untouched,
    /// All that the job can have read has its old hash.
    Hashed,
    /// The job has changed it or the way to it, and going back undoes or repeats that.
    Own,
    /// Each machine has its own, which was already as it is when the job read another's. No native run has both.
    MachinesOwn,
}

/// Why it may not.
enum Fault {
    Changed,
    /// It has been touched or replaced, has the same samples, and had not been hashed whole.
    Unhashed,
    Unreadable(io::Error),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Unreadable(error)
    }
}

/// Whether each machine may have its own version of this.
pub(super) fn is_machines_own(path: &Path) -> bool {
    is_installed(path) || is_in_cache(path)
}

pub(super) fn is_in_cache(path: &Path) -> bool {
    path.iter().any(|part| CACHES.iter().any(|it| part == *it))
}

pub(super) fn is_cached(reading: &Reading) -> bool {
    is_in_cache(reading.target.as_ref()) || is_in_cache(reading.place.path())
}

/// Whether each machine may have its own version.
fn may_differ(reading: &Reading) -> bool {
    is_machines_own(reading.target.as_ref()) || is_machines_own(reading.place.path())
}

/// The children's products that differ from what the job first read, as they are now. None may be read before it has been made again.
pub fn to_be_remade(log: &UndoLog) -> BTreeMap<PathBuf, Version> {
    let own = Own::of(log);
    let readings = log.records().filter_map(|it| if let Record::Read(it) = it { Some(it) } else { None });
    let mut first = BTreeMap::from_iter(readings.rev().map(|it| (Path::new(&it.target), it)));
    first.retain(|path, it| own.children.is_product(path) && !may_differ(it) && !own.has_logged(path));
    let changed = |(path, Reading { version: then, .. }): (&Path, &Reading)| {
        let now = version_of(path).filter(|now| now.stamp != then.stamp)?;
        (now.length != then.length || begins_with(path, then).ok()? == Some(false))
            .then(|| (path.into(), now))
    };
    first.into_iter().filter_map(changed).collect()
}

/// How far each file has been hashed. One that grows has many readings.
type Starts = BTreeMap<PathBuf, Start>;

/// A file that `is_followed` has been read again since it has grown, and never without a hash of its gain. One that is not `is_here` was read from other disks.
fn judge(
    own: &Own,
    reading: &Reading,
    is_here: bool,
    is_followed: bool,
    starts: &mut Starts,
) -> Result<Proof, Fault> {
    let has_name = |path: &Path| own.has_name(path);
    let is_kept = |(link, text): &(OsString, OsString)| {
        fs::read_link(link).is_ok_and(|now| now == *text) || has_name(link.as_ref())
    };
    let (target, then) = (Path::new(&reading.target), &reading.version);
    // The job may have made or turned a link on the way, which was on the other disks too, and has yet to be put back.
    let is_own_way = !is_here && reading.links.iter().any(|it| has_name(it.0.as_ref()));
    let is_rerouted = !reading.links.iter().all(is_kept) || !is_here && !is_own_way;
    let path = if is_rerouted { reading.place.path() } else { target };
    if !is_here && may_differ(reading) {
        return Ok(Proof::MachinesOwn);
    } else if !is_rerouted && target.ancestors().any(|it| it.is_symlink() && has_name(it)) {
        return Ok(Proof::Own);
    }
    let status = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            // The renaming of a directory logs all that is in it, so anything else was gone by then.
            let is_own = path.ancestors().any(|it| own.has_logged(it))
                && (!is_here || is_rerouted || own.children.is_product(path));
            return if is_own || is_own_way { Ok(Proof::Own) } else { Err(Fault::Changed) };
        }
        status => status?,
    };
    let is_same_name = path.canonicalize()? == target;
    if is_untouched(&status, then) {
        recognise(&status, then);
        return Ok(Proof::Untouched);
    } else if !status.is_file() && path.ancestors().any(has_name)
        || (is_same_name || !is_here) && own.has_linked(&status)
    {
        return Ok(Proof::Own);
    } else if !status.is_file() || status.len() < then.length || status.len() > then.length && !is_followed {
        return Err(Fault::Changed);
    }
    match goes_on_with(path, then, starts.entry(path.into()).or_default())? {
        Some(true) => {
            recognise(&status, then);
            Ok(Proof::Hashed)
        }
        Some(false) => Err(Fault::Changed),
        None if !is_here && stamp_of(&status).1 < reading.seen.time => Ok(Proof::MachinesOwn),
        None => Err(Fault::Unhashed),
    }
}

/// Whether a child that runs again will make that input again, or has only renewed a cache.
fn is_childs(own: &Own, reading: &Reading, is_here: bool) -> bool {
    let (children, target) = (&own.children, reading.target.as_ref());
    (children.is_product(target) || is_cached(reading)) && (!is_here || children.have_left(target))
}

/// After a change that `is_lossless` nothing is read or written again, so other programs were as free to change files as ever. But
/// that change has let go of the job's locks for a moment, and any of those may have guarded any file.
pub fn may_open_files_change(log: &UndoLog, is_lossless: bool) -> bool {
    is_lossless && !log.records().any(|it| matches!(it, Record::Held(_)))
}

/// Fails if a file is not as the job has read it, unless the job has changed it or a child had made it. This member judges those on
/// its disks, and its own copies of those whose reader `runs_here` now. If [open files may change](may_open_files_change),
/// one need only be the same file.
pub fn check_inputs(
    log: &UndoLog,
    me: Peer,
    is_lossless: bool,
    runs_here: impl Fn(WorkerId) -> bool,
) -> Result<(), String> {
    if let Some(Record::TooManyReadings(limit)) =
        log.records().find(|it| matches!(it, Record::TooManyReadings(_)))
    {
        return Err(format!(
            "the program has read or looked at over {limit} files on one machine since then, too many to tell whether any has changed. If \
             inputs never change, set {}=1",
            super::TRUST_VARIABLE
        ));
    }
    let own = Own::of(log);
    let readings = Vec::from_iter(
        log.records().filter_map(|it| if let Record::Read(reading) = it { Some(reading) } else { None }),
    );
    let last = BTreeMap::from_iter(readings.iter().map(|it| (&it.place, &it.version)));
    let key = |it: &Reading| (it.target.clone(), it.version.length, it.version.modified, it.version.samples);
    let wholes = BTreeMap::from_iter(readings.iter().filter_map(|it| Some((key(it), it.version.whole?))));
    let overhung = BTreeSet::from_iter(
        log.records().filter_map(|it| if let Record::Overhung(path) = it { Some(path) } else { None }),
    );
    let may_have_changed = may_open_files_change(log, is_lossless);
    let (mut judged, mut starts) = (BTreeSet::new(), Starts::new());
    let undone = readings.len() - log.outstanding().filter(|it| matches!(it, Record::Read(_))).count();
    for (index, reading) in readings.into_iter().enumerate() {
        let Reading { place, target, version, reader, .. } = reading;
        let is_here = place.disks.is_none_or(|disks| disks == me.disks);
        let is_own = own.will_put_back(target.as_ref())
            || index < undone && own.has_logged(target.as_ref())
            || is_childs(&own, reading, is_here);
        let whole = version.whole.or(wholes.get(&key(reading)).copied());
        if is_own || !(is_here || runs_here(*reader)) || !judged.insert((place, key(reading), whole)) {
            continue;
        }
        let is_same_file = || fs::metadata(target).is_ok_and(|it| stamp_of(&it).0 == version.stamp.0);
        if may_have_changed && is_here && is_same_file() {
            continue;
        }
        let reading = Reading { version: Version { whole, ..*version }, ..reading.clone() };
        let is_followed = !last[place].is_like(version) && !overhung.contains(target);
        let Err(fault) = judge(&own, &reading, is_here, is_followed, &mut starts) else { continue };
        let what = match fault {
            // Going back gives the old mode to a folder on the way that the program has closed.
            Fault::Unreadable(_) if [place.path(), target.as_ref()].iter().any(|it| it.ancestors().any(|it| own.has_logged(it))) => continue,
            Fault::Unreadable(error) => format!("cannot be compared with what the program has read ({error}); the files are left as they are"),
            Fault::Changed if !is_here => "has changed since the program read it, or is missing or different on the machine that \
                 would read it again; every machine needs the same file".into(),
            Fault::Changed => "has changed since the program read it, and would be read again; the files are left as they are".into(),
            Fault::Unhashed => format!(
                "has been touched, lengthened or replaced since the program read it, and was too large to be compared; the files are left as \
                 they are. If its bytes never change, set {}=1",
                super::TRUST_VARIABLE
            ),
        };
        return Err(format!("{} {what}", place.path().display()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::restart::{CheckpointId, Place, Seen, Traits, Was};
    use std::os::unix::fs::MetadataExt;
    use std::time::SystemTime;

    fn place(path: &Path) -> Place {
        Place { disks: None, path: path.into() }
    }

    fn read(path: &Path, version: Version) -> Record {
        let (reader, seen) = (WorkerId(0), Seen { disks: 0, time: SystemTime::now() });
        Record::Read(Reading {
            place: place(path),
            target: path.into(),
            links: Vec::new(),
            version,
            reader,
            seen,
        })
    }

    fn check(records: Vec<Record>) -> Result<(), String> {
        let mut log = UndoLog::default();
        log.add(CheckpointId::default(), records);
        check_inputs(&log, Peer::default(), false, |_| true)
    }

    #[test]
    fn a_changed_input_is_not_excused_by_the_inode_of_a_removed_file() {
        // Any file will do that has one name.
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("Cargo.toml").canonicalize().unwrap();
        let (status, now) = (fs::metadata(&path).unwrap(), version_of(&path).unwrap());
        let removed = Was::File(1, Traits { inode: status.ino(), ..Traits::default() });
        let read = read(&path, Version { length: now.length + 1, ..now });
        let outcome = check(vec![read, Record::Name(place("/removed".as_ref()), removed)]);
        assert_eq!(outcome.is_err(), status.nlink() == 1);
    }

    #[test]
    fn the_hash_of_a_copy_that_has_passed_is_remembered_for_the_next_checkpoint() {
        let folder = tempfile::tempdir().unwrap();
        let [path, copy] = ["model", "copy"].map(|name| folder.path().canonicalize().unwrap().join(name));
        [&path, &copy].into_iter().for_each(|path| fs::write(path, vec![1; 1 << 20]).unwrap());
        let version = super::super::versions::version_for_reader(&path, |_| true).unwrap().0;
        fs::rename(copy, &path).unwrap();
        assert_eq!(check(vec![read(&path, version)]), Ok(()));
        assert!(version.whole.is_some() && version_of(&path).unwrap().whole == version.whole);
    }

    #[test]
    fn samples_alone_do_not_excuse_a_new_time() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(1 << 20).unwrap();
        let path = file.path().canonicalize().unwrap();
        let version = version_of(&path).unwrap();
        assert_eq!(check(vec![read(&path, version)]), Ok(()));
        let older = Version { modified: SystemTime::UNIX_EPOCH, ..version };
        assert!(check(vec![read(&path, older)]).unwrap_err().contains("too large to be compared"));
    }
}
