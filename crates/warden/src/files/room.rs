//! Whether the disks have room for what going back must write. Another program may have taken what the job had freed.

use super::survey::Duty;
use super::{birth_of, look};
use lockclock_protocol::restart::{OldBytes, Record, Was};
use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The unit of [`MetadataExt::blocks`].
pub const BLOCK_BYTES: u64 = 512;

/// What going back does to one file system.
struct Balance<'a> {
    /// A directory on it.
    directory: &'a Path,
    needed: u64,
    freed: u64,
}

/// Whether a file of so many bytes can be made there. Only trying tells of a quota.
pub fn has_room(directory: &Path, bytes: u64) -> io::Result<bool> {
    let disk = statvfs(directory)?;
    let blocks = if rustix::process::geteuid().is_root() { disk.f_bfree } else { disk.f_bavail };
    if disk.f_blocks > 0 && blocks.saturating_mul(disk.f_frsize) < bytes {
        return Ok(false);
    }
    let path = directory
        .join(format!(".lockclock-room-{:016x}", u64::from_le_bytes(lockclock_node::seal::random())));
    // Where no such file can be made or allocated, what is free is all that can be known.
    let outcome = match File::create_new(&path) {
        Ok(file) => {
            fs::remove_file(&path).map(|()| fallocate(file, FallocateFlags::empty(), 0, bytes).err())?
        }
        Err(error) => Errno::from_io_error(&error),
    };
    Ok(!matches!(outcome, Some(Errno::NOSPC | Errno::DQUOT)))
}

/// Fails unless all that must come back fits, once what the job has added is gone.
pub fn check(duty: &Duty) -> Result<(), String> {
    let (earliest, mut moved, mut pieces) =
        (duty.earliest(), BTreeSet::new(), BTreeMap::<_, RangeSet<_>>::new());
    for record in &duty.records {
        match record {
            Record::Bytes(place, offset, old, _) if !matches!(old, OldBytes::Zeroes(_)) => {
                pieces.entry(place.path()).or_default().insert(*offset..offset + old.length())
            }
            Record::Vacated { birth, .. } => _ = moved.insert(*birth),
            _ => {}
        }
    }
    // What cannot be looked at counts as missing.
    let files = earliest.keys().filter_map(|&path| Some((path, look(path).ok()?.filter(Metadata::is_file)?)));
    let files = BTreeMap::from_iter(files);
    // A file that has been renamed goes back with its bytes.
    let elsewhere = files.values().filter(|it| moved.contains(&birth_of(it)));
    let elsewhere = BTreeMap::from_iter(elsewhere.map(|it| (it.ino(), it.len())));
    let (mut balances, rewritten) = (BTreeMap::new(), duty.rewritten());
    let old = BTreeSet::from_iter(
        earliest.values().filter_map(|it| if let Was::File(_, it) = it { Some(it.inode) } else { None }),
    );
    for (&path, was) in &earliest {
        let directory = path
            .ancestors()
            .skip(1)
            .find_map(|it| Some((it, fs::metadata(it).ok().filter(Metadata::is_dir)?)));
        let Some((directory, status)) = directory else { continue };
        let balance = balances.entry(status.dev()).or_insert(Balance { directory, needed: 0, freed: 0 });
        let here =
            files.get(path).filter(|it| !(old.contains(&it.ino()) && elsewhere.contains_key(&it.ino())));
        let (now, taken) = here.map_or((0, 0), |it| (it.len(), it.blocks() * BLOCK_BYTES));
        match was {
            Was::File(then, traits) if rewritten.contains(path) => {
                let now = elsewhere.get(&traits.inode).copied().unwrap_or(now);
                let missing = pieces.get(path).into_iter().flat_map(RangeSet::iter);
                let missing = missing.map(|it| it.end.min(*then).saturating_sub(now.max(it.start)));
                balance.needed += missing.sum::<u64>();
                balance.freed += taken.min(now.saturating_sub(*then));
            }
            Was::File(..) => {}
            _ => balance.freed += taken,
        }
    }
    for Balance { directory, needed, freed } in balances.into_values().filter(|it| it.needed > it.freed) {
        let (place, lack) = (directory.display(), needed - freed);
        if !has_room(directory, lack)
            .map_err(|error| format!("the disk of {place} cannot be measured: {error}"))?
        {
            return Err(format!(
                "the disk of {place} has no room for the {} KB that must be put back; the files are left as they are",
                lack.div_ceil(1 << 10)
            ));
        }
    }
    Ok(())
}
