//! Putting one machine's part of the files back. It may be interrupted anywhere, and begun again.

use super::aside::{Aside, ChildTimes};
use super::owners::Owners;
use super::survey::Duty;
use super::uncopied::{self, Uncopied};
use super::{birth_of, look, make_private_directory, traits};
use lockclock_protocol::restart::{Birth, Failure, Over, Place, Record, UndoLog, Was};
use lockclock_sys::descriptor::passed_on;
use rustix::fs::{Access, SeekFrom, seek};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// Undoes a duty that has been verified, and puts this warden's inherited descriptors back at their offsets. Gives the
/// directories that it has spared, since other programs have files in them.
pub fn undo(
    duty: &Duty,
    log: &UndoLog,
    aside: &Aside,
    await_lease: impl Fn() -> Result<(), Over>,
) -> Result<Vec<Place>, Failure> {
    let (earliest, children) = (duty.earliest(), ChildTimes::of(&duty.records));
    let rewritten = &duty.rewritten() | &removed_from_moved(duty);
    let owners = Owners::of(&duty.records);
    let put_back = |path: &Path, change: &dyn Fn(&Path) -> io::Result<()>| {
        await_lease()?;
        change(path)
            .map_err(|error| Failure::Obstacle(format!("{} cannot be put back: {error}", path.display())))
    };
    earliest.keys().try_for_each(|path| put_back(path, &open_directory))?;
    let is_uncopied = uncopied::may_have_any(&duty.uncopied);
    for record in duty.records.iter().rev() {
        if let Record::Moved(from, birth, to) = record {
            put_back(from.path(), &|from| {
                move_back(from, *birth, to.as_ref(), &earliest, &is_uncopied, &owners)
            })?;
        }
    }
    for (path, file) in &duty.uncopied {
        put_back(path, &|path| fetch(path, file, &earliest, &is_uncopied, &owners))?;
    }
    for (path, was) in earliest.iter().rev() {
        if !matches!(was, Was::Directory(_)) && look(path).is_ok_and(|it| it.is_some_and(|it| it.is_dir())) {
            put_back(path, &|path| aside.take(path, &children))?;
        }
        put_back(path, &|path| match clear(path, was) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty && matches!(was, Was::Nothing) => {
                Ok(())
            }
            outcome => outcome,
        })?;
    }
    let is_spared = |place: &&Place| {
        matches!(earliest[place.path()], Was::Nothing)
            && look(place.path()).is_ok_and(|it| it.is_some_and(|it| it.is_dir()))
    };
    let spared: BTreeMap<_, _> = duty
        .records
        .iter()
        .filter_map(Record::place)
        .filter(is_spared)
        .map(|it| (it.path(), it.clone()))
        .collect();
    // What a child has made is logged only when the job changes it. If its directory was new and is gone, so is it.
    let is_new_and_gone = |it: &Path| matches!((earliest.get(it), look(it)), (Some(Was::Nothing), Ok(None)));
    let has_spawned = duty.has_spawned();
    let is_childs = |path: &Path| has_spawned && path.ancestors().skip(1).any(is_new_and_gone);
    let earliest =
        BTreeMap::from_iter(earliest.iter().map(|(&path, &was)| (path, was)).filter(|it| !is_childs(it.0)));
    for (path, was) in &earliest {
        put_back(path, &|path| remake(path, was, rewritten.contains(path), &owners))?;
    }
    let is_file = |path: &Path| matches!(earliest.get(path), Some(Was::File(..)));
    for record in duty.records.iter().rev() {
        if let Record::Name(place, _) | Record::Bytes(place, ..) = record
            && is_file(place.path())
            && rewritten.contains(place.path())
        {
            put_back(place.path(), &|path| refill(path, record, &owners))?;
        }
    }
    // Of a file's two names, the one that was logged first has its old mode. Directories are closed last, from within.
    let mut seen = BTreeSet::new();
    let logged = duty.records.iter().filter_map(Record::place).map(|it| it.path());
    let files = Vec::from_iter(logged.filter(|&path| is_file(path) && seen.insert(path)));
    for path in files.into_iter().rev().chain(earliest.keys().rev().copied().filter(|path| !is_file(path))) {
        put_back(path, &|path| seal(path, earliest[path]))?;
    }
    for record in log.records().rev() {
        if let Record::Offset(number, offset) = *record {
            await_lease()?;
            set_offset(number, offset)?;
        }
    }
    Ok(spared.into_values().collect())
}

/// The names that the job has taken away in directories which it has renamed. Such a directory may come back with a later
/// file of that name, and the log has no bytes of an earlier one that was empty.
fn removed_from_moved(duty: &Duty) -> BTreeSet<&Path> {
    let (mut moved, mut vacated) = (BTreeSet::new(), BTreeSet::new());
    for record in &duty.records {
        match record {
            Record::Moved(from, ..) => _ = moved.insert(from.path()),
            Record::Vacated { place, .. } => _ = vacated.insert(place.path()),
            _ => {}
        }
    }
    vacated.retain(|path| path.ancestors().skip(1).any(|it| moved.contains(it)));
    vacated
}

/// After [`undo`]: the files that have come back as copies, each with its old inode and its new.
pub fn copies(duty: &Duty) -> Vec<(Place, [u64; 2])> {
    let earliest = duty.earliest();
    let copy = |record: &Record| match (record, earliest.get(record.place()?.path())?) {
        (Record::Vacated { place, birth, .. }, Was::File(_, traits)) if birth.inode == traits.inode => {
            // One that cannot be looked at cannot be opened again either.
            let now = look(place.path()).ok()??;
            (birth.time.is_none() || birth_of(&now) != *birth)
                .then(|| (place.clone(), [birth.inode, now.ino()]))
        }
        _ => None,
    };
    duty.records.iter().filter_map(copy).collect()
}

/// Gives the owner these rights, if the program has taken them away. [`seal`] puts the mode back.
fn lend(path: &Path, rights: Access) -> io::Result<()> {
    let status = fs::metadata(path)?;
    if rustix::fs::access(path, rights).is_ok() || status.uid() != rustix::process::geteuid().as_raw() {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(status.mode() | rights.bits() << 6))
}

fn open_directory(path: &Path) -> io::Result<()> {
    if look(path)?.is_some_and(|it| it.is_dir()) {
        lend(path, Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK)?;
    }
    Ok(())
}

/// Undoes a rename, if it was made and all later ones have been undone.
///
/// A copy would have the same bytes, but a mapping or a Fortran unit knows its file by the inode. What has taken the
/// old name since is removed. If that is more than the job's own, the later steps make a copy after all, or say why not.
fn move_back(
    from: &Path,
    birth: Birth,
    to: &Path,
    logged: &BTreeMap<&Path, &Was>,
    is_uncopied: &impl Fn(&Path) -> bool,
    owners: &Owners,
) -> io::Result<()> {
    if look(to)?.is_none_or(|it| !birth.may_be(birth_of(&it)))
        || from.ancestors().skip(1).any(Path::is_symlink)
    {
        return Ok(());
    }
    let below = |top: &Path| {
        let after = logged.range::<Path, _>((Bound::Included(top), Bound::Unbounded)).map(|(&path, _)| path);
        Vec::from_iter(after.take_while(|path| path.starts_with(top)))
    };
    // All that a directory held when it was renamed is in the log under both names. The rest has been made in it since.
    let is_later =
        |path: &&Path| path.strip_prefix(to).is_ok_and(|rest| !logged.contains_key(&*from.join(rest)));
    let mut in_the_way = below(from).into_iter().chain(below(to).into_iter().filter(is_later)).rev();
    let is_cleared = in_the_way.all(|path| !is_uncopied(path) && clear(path, &Was::Nothing).is_ok());
    // Any directory that is missing on the way was there at the time, so it is in the log.
    if is_cleared && from.parent().is_some_and(|parent| make_private_directory(parent).is_ok()) {
        for directory in
            from.ancestors().skip(1).filter(|it| matches!(logged.get(it), Some(Was::Directory(_))))
        {
            owners.check(directory, &fs::symlink_metadata(directory)?)?;
        }
        fs::rename(to, from)?;
    }
    Ok(())
}

/// Gives an uncopied file its old name, if undoing the renames has not, as when a renamed directory has been removed since.
fn fetch(
    path: &Path,
    file: &Uncopied,
    logged: &BTreeMap<&Path, &Was>,
    is_uncopied: &impl Fn(&Path) -> bool,
    owners: &Owners,
) -> io::Result<()> {
    if let Some((name, status)) = file.find().filter(|_| !file.is_at(path)) {
        for directory in path.ancestors().skip(1).filter(|it| !is_uncopied(it)) {
            logged.get(directory).map_or(Ok(()), |was| clear(directory, was))?;
        }
        move_back(path, birth_of(&status), name, logged, is_uncopied, owners)?;
    }
    match file.is_at(path) {
        true => Ok(()),
        false => Err(io::Error::other("it was too large to be copied, and cannot be given that name again")),
    }
}

/// Removes what is under a name, unless it is of the kind that was there.
fn clear(path: &Path, was: &Was) -> io::Result<()> {
    match (look(path)?, was) {
        (None, _) => Ok(()),
        (Some(now), Was::File(..)) if now.is_file() => Ok(()),
        (Some(now), Was::Directory(_)) if now.is_dir() => Ok(()),
        (Some(now), _) if now.is_dir() => fs::remove_dir(path),
        (Some(_), _) => fs::remove_file(path),
    }
}

/// What it makes is closed to others until [`seal`].
fn remake(path: &Path, was: &Was, is_rewritten: bool, owners: &Owners) -> io::Result<()> {
    match (was, look(path)?) {
        (Was::Directory(_), Some(now)) => owners.check(path, &now),
        (Was::Directory(_), None) => fs::DirBuilder::new().mode(0o700).create(path),
        (Was::Link(target), _) => std::os::unix::fs::symlink(target, path),
        (Was::File(..), None) => {
            OpenOptions::new().write(true).create_new(true).mode(0o600).open(path).map(drop)
        }
        (Was::File(..), Some(_)) if is_rewritten => lend(path, Access::READ_OK | Access::WRITE_OK),
        (Was::File(..), Some(_)) => lend(path, Access::READ_OK),
        _ => Ok(()),
    }
}

/// Writes only what differs. A file that was only renamed, or that the program failed to open, may be another user's.
fn refill(path: &Path, record: &Record, owners: &Owners) -> io::Result<()> {
    let open = || {
        let file = OpenOptions::new().write(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
        owners.check(path, &file.metadata()?).map(|()| file)
    };
    let has = |offset: u64, bytes: &[u8]| {
        let mut now = vec![0; bytes.len()];
        File::open(path).and_then(|file| file.read_exact_at(&mut now, offset)).is_ok() && now == bytes
    };
    match record {
        Record::Name(_, Was::File(length, _)) if fs::metadata(path)?.len() != *length => {
            open()?.set_len(*length)
        }
        Record::Bytes(_, offset, bytes, _) if !has(*offset, bytes) => open()?.write_all_at(bytes, *offset),
        _ => Ok(()),
    }
}

fn seal(path: &Path, was: &Was) -> io::Result<()> {
    match was {
        Was::File(length, old) => traits::restore(path, old, fs::metadata(path)?.len() != *length),
        Was::Directory(old) => traits::restore(path, old, false),
        Was::Nothing | Was::Link(_) => Ok(()),
    }
}

/// A job that goes back to its start inherits the descriptor again.
fn set_offset(number: RawFd, offset: u64) -> io::Result<()> {
    let own = passed_on().find(|it| it.as_raw_fd() == number);
    own.map_or(Ok(()), |file| Ok(seek(file, SeekFrom::Start(offset)).map(drop)?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::SystemTime;

    #[test]
    fn a_later_file_that_has_been_given_the_same_inode_is_not_renamed_back() {
        let folder = tempfile::tempdir().unwrap();
        let (from, to) = (folder.path().join("task"), folder.path().join("claim"));
        let birth = birth_of(&File::create(&to).unwrap().metadata().unwrap());
        // Not every file system can tell them apart.
        if birth.time.is_some() {
            let earlier = Birth { time: Some(SystemTime::UNIX_EPOCH), ..birth };
            move_back(&from, earlier, &to, &BTreeMap::new(), &|_| false, &Owners::default()).unwrap();
            assert!(!from.exists());
        }
        move_back(&from, birth, &to, &BTreeMap::new(), &|_| false, &Owners::default()).unwrap();
        assert!(from.exists());
    }
}
