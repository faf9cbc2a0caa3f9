//! Files that the job has only read. Going back would read them again, so another program must not have changed them.

use super::aside::ChildTimes;
use lockclock_node::seal::fingerprint;
use lockclock_protocol::restart::{Peer, Record, UndoLog, Version, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// A file is known by a hash of so many pieces, so that it may be touched, or copied again.
const PIECES: u64 = 64;
const PIECE_BYTES: u64 = 4096;

/// Nothing, unless it is a file. It is not read if it seems to be the `known` one.
pub fn version_of(path: &Path, known: Option<&Version>) -> Option<Version> {
    // What cannot be looked at or read here, the program cannot read either.
    let status = fs::metadata(path).ok().filter(|it| it.is_file())?;
    let (length, modified) = (status.len(), status.modified().ok()?);
    let hash = match known {
        Some(known) if (known.length, known.modified) == (length, modified) => known.hash,
        _ => fingerprint(&samples(path, length).ok()?),
    };
    Some(Version { length, modified, hash })
}

/// All of a small file, or pieces from all over a large one.
fn samples(path: &Path, length: u64) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes, last) = (File::open(path)?, Vec::new(), length.saturating_sub(PIECE_BYTES));
    for offset in (0..last).step_by((last / PIECES).max(PIECE_BYTES) as usize).chain([last]) {
        file.seek(SeekFrom::Start(offset))?;
        (&file).take(PIECE_BYTES.min(length - offset)).read_to_end(&mut bytes)?;
    }
    Ok(bytes)
}

fn is_start_of(version: &Version, path: &Path) -> bool {
    samples(path, version.length).is_ok_and(|bytes| fingerprint(&bytes) == version.hash)
}

/// Fails if a file on this member's disks is not as the job has read it, unless the job or a child may have changed it.
pub fn check_inputs(log: &UndoLog, me: Peer, members: &[Peer]) -> Result<(), String> {
    let (mut read, mut names, mut inodes) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    let mut has_links = false;
    for record in log.records() {
        match record {
            Record::Read(place, target, version) => read.push((place, Path::new(target), version)),
            Record::Name(place, was) => {
                names.insert(place.path());
                has_links |= matches!(was, Was::Link(_)) || place.path().is_symlink();
                inodes.extend(if let Was::File(_, traits) = was { Some(traits.inode) } else { None });
            }
            _ => {}
        }
    }
    let children = ChildTimes::of(log.records());
    let has_children = log.records().any(|it| matches!(it, Record::Spawned(..)));
    let last = BTreeMap::from_iter(read.iter().map(|&(place, _, version)| (place, version)));
    for (place, target, then) in read {
        let is_here = place.disks.is_none_or(|disks| disks == me.disks);
        let is_lost = members.iter().all(|it| place.disks.is_some_and(|disks| disks != it.disks));
        if !(is_here || is_lost) || names.contains(target) || names.contains(place.path()) {
            continue;
        }
        let leads_elsewhere = place.path().canonicalize().ok().as_deref() != Some(target);
        let is_as_read = match (
            fs::metadata(place.path()),
            version_of(place.path(), (!leads_elsewhere).then_some(then)),
        ) {
            _ if leads_elsewhere && (has_links || has_children) => true,
            (Err(error), _) if error.kind() == ErrorKind::NotFound => {
                !is_here || place.path().ancestors().any(|it| names.contains(it))
            }
            (Ok(status), Some(now)) => {
                (now.length, now.hash) == (then.length, then.hash)
                    // It has waited for the file to be complete, or has followed a log.
                    || last[place] != then && then.length < now.length && is_start_of(then, place.path())
                    // The job may have changed it by another name. A file with one name has only been given that inode again.
                    || status.nlink() > 1 && inodes.contains(&status.ino())
                    || children.has(now.modified)
                    || children.may_have_made(&status)
                    // A lost machine's own file need not be like an older one that another has under its name.
                    || !is_here && !leads_elsewhere && now.modified <= then.modified
            }
            // The program has closed a directory on the way, or will itself fail to read it.
            _ => true,
        };
        if !is_as_read {
            return Err(format!(
                "{} has changed since the program read it, and would be read again; the files are left as they are",
                place.path().display()
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::restart::{CheckpointId, Place, Traits};

    #[test]
    fn a_changed_input_is_not_excused_by_the_inode_of_a_removed_file() {
        // Any file will do that has one name.
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("Cargo.toml").canonicalize().unwrap();
        let (status, now) = (fs::metadata(&path).unwrap(), version_of(&path, None).unwrap());
        let place = |path: &Path| Place { disks: None, path: path.into() };
        let removed = Was::File(1, Traits { inode: status.ino(), ..Traits::default() });
        let read = Record::Read(place(&path), path.clone().into(), Version { length: now.length + 1, ..now });
        let mut log = UndoLog::default();
        log.add(CheckpointId::default(), vec![read, Record::Name(place("/removed".as_ref()), removed)]);
        assert_eq!(check_inputs(&log, Peer::default(), &[Peer::default()]).is_err(), status.nlink() == 1);
    }
}
