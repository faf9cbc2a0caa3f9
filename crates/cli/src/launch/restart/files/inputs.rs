//! Files that the job has only read. Going back would read them again, so another program must not have changed them.
//!
//! Why it is safe. A file passes only if it is known to hold the same bytes, by its time or by a hash of all of it, or if
//! that very file may have been changed by the job or a child. Each link on the way to it is judged on its own too.

use super::aside::ChildTimes;
use super::versions::begins_with;
use lockclock_protocol::restart::{Peer, Reading, Record, UndoLog, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

/// Linux follows no more.
pub(super) const MAX_LINKS: usize = 40;

/// The symbolic links that an absolute name leads through, each with what it says.
pub fn links_of(path: &Path) -> Vec<(OsString, OsString)> {
    fn walk(here: &mut PathBuf, path: &Path, links: &mut Vec<(OsString, OsString)>) {
        for part in path.components() {
            match part {
                Component::ParentDir => _ = here.pop(),
                part => here.push(part),
            }
            if links.len() < MAX_LINKS
                && let Ok(text) = fs::read_link(&*here)
            {
                links.push((here.clone().into(), text.clone().into()));
                here.pop();
                walk(here, &text, links);
            }
        }
    }
    let mut links = Vec::new();
    walk(&mut PathBuf::new(), path, &mut links);
    links
}

/// What the job itself may have changed since the checkpoint.
struct Own<'a> {
    names: BTreeSet<&'a Path>,
    inodes: BTreeSet<u64>,
    children: ChildTimes,
    has_children: bool,
}

/// What has become of an input.
#[derive(PartialEq)]
enum State {
    AsRead,
    Changed,
    /// It has another time and the same samples, and had not been hashed whole.
    Doubtful,
}

impl<'a> Own<'a> {
    fn of(log: &'a UndoLog) -> Self {
        let (mut names, mut inodes) = (BTreeSet::new(), BTreeSet::new());
        for record in log.records() {
            if let Record::Name(place, was) = record {
                names.insert(place.path());
                inodes.extend(if let Was::File(_, traits) = was { Some(traits.inode) } else { None });
            }
        }
        let has_children = log.records().any(|it| matches!(it, Record::Spawned(..)));
        Self { names, inodes, children: ChildTimes::of(log.records()), has_children }
    }

    /// Whether it may have put there what now has this name, or have taken away what had it.
    fn has_name(&self, path: &Path) -> bool {
        match fs::symlink_metadata(path) {
            _ if self.names.contains(path) => true,
            Ok(status) => self.children.may_have_made(&status),
            Err(_) => self.has_children || path.ancestors().any(|it| self.names.contains(it)),
        }
    }

    fn has_file(&self, status: &Metadata) -> bool {
        // The job may have changed it by another name. A file with one name has only been given that inode again.
        status.nlink() > 1 && self.inodes.contains(&status.ino())
            || status.modified().is_ok_and(|time| self.children.has(time))
            || self.children.may_have_made(status)
    }

    /// A file that `is_followed` has been read again since it has grown. One that is not `is_here` was a lost machine's own.
    fn judge(&self, reading: &Reading, is_here: bool, is_followed: bool) -> io::Result<State> {
        let is_kept = |(link, text): &(OsString, OsString)| {
            fs::read_link(link).is_ok_and(|now| now == *text) || self.has_name(link.as_ref())
        };
        let (target, then) = (Path::new(&reading.target), &reading.version);
        let is_rerouted = !reading.links.iter().all(is_kept) || !is_here;
        let path = if is_rerouted { reading.place.path() } else { target };
        if !is_rerouted && target.ancestors().any(|it| it.is_symlink() && self.has_name(it)) {
            return Ok(State::AsRead);
        }
        let status = match fs::metadata(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(if !is_here || self.has_name(path) { State::AsRead } else { State::Changed });
            }
            status => status?,
        };
        let (modified, is_same_name) = (status.modified()?, path.canonicalize()? == target);
        let is_as_old = is_same_name && (status.len(), modified) == (then.length, then.modified);
        // A lost machine's own file need not be like an older one that another has under its name.
        let is_older_copy = !is_here && is_same_name && modified <= then.modified;
        if is_as_old
            || is_older_copy
            || !status.is_file()
            || (is_same_name || !is_here) && self.has_file(&status)
        {
            return Ok(State::AsRead);
        } else if status.len() < then.length || status.len() > then.length && !is_followed {
            return Ok(State::Changed);
        }
        Ok(match begins_with(path, then)? {
            Some(true) => State::AsRead,
            Some(false) => State::Changed,
            // Each machine's copy has a time of its own, and what keeps growing is never hashed whole.
            None if !is_here || status.len() > then.length => State::AsRead,
            None => State::Doubtful,
        })
    }
}

/// Fails if a file on this member's disks is not as the job has read it, unless the job or a child may have changed it.
pub fn check_inputs(log: &UndoLog, me: Peer, members: &[Peer]) -> Result<(), String> {
    let own = Own::of(log);
    let readings = Vec::from_iter(
        log.records().filter_map(|it| if let Record::Read(reading) = it { Some(reading) } else { None }),
    );
    let last = BTreeMap::from_iter(readings.iter().map(|it| (&it.place, &it.version)));
    let key = |it: &Reading| (it.target.clone(), it.version.length, it.version.modified);
    let wholes = BTreeMap::from_iter(readings.iter().filter_map(|it| Some((key(it), it.version.whole?))));
    let mut judged = BTreeSet::new();
    for reading in readings {
        let Reading { place, target, version, .. } = reading;
        let is_here = place.disks.is_none_or(|disks| disks == me.disks);
        let is_lost = members.iter().all(|it| place.disks.is_some_and(|disks| disks != it.disks));
        let is_own = [Path::new(target), place.path()].iter().any(|it| own.names.contains(it));
        if !(is_here || is_lost) || is_own || !judged.insert((place, key(reading), version.samples)) {
            continue;
        }
        let mut reading = reading.clone();
        reading.version.whole = version.whole.or(wholes.get(&key(&reading)).copied());
        // After an error, the program has closed a directory on the way, or will itself fail to read it.
        let what = match own.judge(&reading, is_here, !last[place].is_like(version)) {
            Ok(State::AsRead) | Err(_) => continue,
            Ok(State::Changed) => "has changed since the program read it, and would be read again; the files are left as they are".into(),
            Ok(State::Doubtful) => format!(
                "has changed its time since the program read it, and was too large to be compared; the files are left as they \
                 are. If only times change, set {}=1",
                super::TRUST_VARIABLE
            ),
        };
        return Err(format!("{} {what}", place.path().display()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::versions::version_of;
    use super::*;
    use lockclock_protocol::restart::{CheckpointId, Place, Traits, Version};
    use std::time::SystemTime;

    fn place(path: &Path) -> Place {
        Place { disks: None, path: path.into() }
    }

    fn read(path: &Path, version: Version) -> Record {
        Record::Read(Reading { place: place(path), target: path.into(), links: Vec::new(), version })
    }

    fn check(records: Vec<Record>) -> Result<(), String> {
        let mut log = UndoLog::default();
        log.add(CheckpointId::default(), records);
        check_inputs(&log, Peer::default(), &[Peer::default()])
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
