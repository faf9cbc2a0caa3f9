//! Getting the job's files onto their disks before a checkpoint stands for them.
//!
//! A sync that has failed is never tried again: the kernel reports that once, and the second would succeed.

use super::look;
use lockclock_node::claim;
use lockclock_protocol::restart::{Length, Lengths, Place};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::Path;

/// Flushes what is under these names. If it must be `durable`, their directories are synced too.
pub fn sync<'a>(paths: impl Iterator<Item = &'a Path>, durable: bool) -> Result<(), String> {
    let with_parent = |path: &'a Path| path.ancestors().take(if durable { 2 } else { 1 });
    BTreeSet::from_iter(paths.flat_map(with_parent)).into_iter().try_for_each(|path| {
        sync_one(path).map_err(|error| format!("{} cannot be synced to its disk: {error}", path.display()))
    })
}

fn sync_one(path: &Path) -> io::Result<()> {
    match look(path) {
        Ok(Some(it)) if it.is_file() || it.is_dir() => {}
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return sync_file_system(path),
        other => return other.map(drop),
    }
    match rustix::fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()) {
        Ok(file) => claim::sync(&file.into()),
        Err(Errno::NOENT) => Ok(()),
        // The program has taken its own right to read it, or someone has a lease on it.
        Err(Errno::ACCESS | Errno::WOULDBLOCK) => sync_file_system(path.parent().unwrap_or(path)),
        Err(error) => Err(error.into()),
    }
}

fn sync_file_system(directory: &Path) -> io::Result<()> {
    let open = directory.ancestors().find_map(|it| File::open(it).ok());
    Ok(rustix::fs::syncfs(open.ok_or(io::ErrorKind::PermissionDenied)?)?)
}

/// For what has been written unseen, as by a child: syncs every file system. Only the working directory's is asked for
/// errors, since those of others may be none of the job's.
pub fn sync_all_disks() -> Result<(), String> {
    rustix::fs::sync();
    std::env::current_dir()
        .and_then(|directory| sync_file_system(&directory))
        .map_err(|error| format!("the disk of the working directory cannot be synced: {error}"))
}

/// Those of these names that exist, with their lengths. Each comes with whether it is the job's own.
pub fn lengths(places: impl Iterator<Item = (Place, bool)>) -> Lengths {
    let measure = |(place, is_own): (Place, bool)| match look(place.path()) {
        Ok(Some(it)) if it.is_file() => Some((place, Length { bytes: it.len(), is_own })),
        Ok(None) => None,
        // What is no file, or cannot be looked at, need only be there.
        _ => Some((place, Length { bytes: 0, is_own: false })),
    };
    places.filter_map(measure).collect()
}
