//! Files that the job has only read. Going back would read them again, so another program must not have changed them.

use super::aside::ChildTimes;
use super::look;
use lockclock_node::seal::fingerprint;
use lockclock_protocol::restart::{Peer, Record, UndoLog, Version, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// A file of up to so many bytes is known by its hash, so it may be touched, or written again alike.
const MAX_HASHED_BYTES: u64 = 256 << 10;

/// Nothing, unless it is a file. It is not read if it seems to be the `known` one.
pub fn version_of(path: &Path, known: Option<&Version>) -> Option<Version> {
    // What cannot be looked at or read here, the program cannot read either.
    let status = fs::metadata(path).ok().filter(|it| it.is_file())?;
    let (length, modified) = (status.len(), status.modified().ok()?);
    let hash = match known {
        Some(known) if (known.length, known.modified) == (length, modified) => known.hash,
        _ if length <= MAX_HASHED_BYTES => Some(fingerprint(&fs::read(path).ok()?)),
        _ => None,
    };
    Some(Version { length, modified, hash })
}

/// Fails if a file on this member's disks is not as the job last read it, unless the job or a child may have changed it.
pub fn check_inputs(log: &UndoLog, me: Peer, members: &[Peer]) -> Result<(), String> {
    let (mut read, mut names, mut inodes) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for record in log.records() {
        match record {
            Record::Read(place, version) => _ = read.insert(place, version),
            Record::Name(place, was) => {
                names.insert(place.path());
                inodes.extend(if let Was::File(_, traits) = was { Some(traits.inode) } else { None });
            }
            _ => {}
        }
    }
    let children = ChildTimes::of(log.records());
    let has_children = log.records().any(|it| matches!(it, Record::Spawned(..)));
    for (place, then) in read.into_iter().filter(|(place, _)| !names.contains(place.path())) {
        let is_here = place.disks.is_none_or(|disks| disks == me.disks);
        let is_lost = members.iter().all(|it| place.disks.is_some_and(|disks| disks != it.disks));
        // A lost machine's file is compared with those that others have under its name, whose times may be any.
        if !(is_here || is_lost && then.hash.is_some()) {
            continue;
        }
        let is_as_read = match (look(place.path()), version_of(place.path(), Some(then))) {
            (Ok(None), _) => has_children || !is_here,
            (Ok(Some(status)), Some(now)) => {
                now == *then
                    || now.hash.is_some() && now.hash == then.hash
                    || inodes.contains(&status.ino())
                    || children.has(now.modified)
                    || children.may_have_made(&status)
                    || !is_here && now.modified <= then.modified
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
