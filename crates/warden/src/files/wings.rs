//! Giving back the names that the job has freed. Another program may be waiting to take them, as the tasks of a queue.
//!
//! Why it is safe. Going back does not use such a name. It uses one in a [`Wing`], which the log has first, so that an attempt which is
//! begun again uses the same. Only when the log says that all is put back does each thing leave its wing, by one rename that replaces
//! nothing. So it appears whole and once, whoever dies, and its name is never looked at again.

use super::names::place_of;
use super::survey::Duty;
use super::{caches, look, may_pass};
use lockclock_protocol::restart::{CheckpointId, Failure, Over, Peer, Record, Traits, UndoLog, Was, Wing};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;
use tracing::debug;

/// Once a wing is gone, any user may make another thing under its name.
fn is_there(wing: &Wing) -> io::Result<bool> {
    caches::renew([wing.path.as_ref()]);
    Ok(look(wing.path.as_ref())?.is_some_and(|it| it.is_dir() && it.uid() == wing.owner))
}

fn describe_error(wing: &Wing, error: io::Error) -> String {
    format!("{}, which has files that are to be put back, cannot be used: {error}", wing.path.display())
}

/// Has a duty use those of these wings that its machine sees.
pub fn enter<'a>(duty: &mut Duty, wings: impl IntoIterator<Item = &'a Wing>) -> Result<(), String> {
    for wing in wings {
        if is_there(wing).map_err(|error| describe_error(wing, error))? {
            duty.wings.add(wing);
        }
    }
    if !duty.wings.is_empty() {
        let private = |path: &Path| duty.wings.private(path);
        let names = duty.records.iter_mut().flat_map(Record::names_mut);
        for name in names.chain(duty.in_flight.iter_mut().map(|it| &mut it.place.path)) {
            *name = private(name.as_ref()).into();
        }
        let uncopied = std::mem::take(&mut duty.uncopied).into_iter();
        duty.uncopied = uncopied.map(|(path, file)| (private(&path), file.renamed(private))).collect();
    }
    Ok(())
}

/// The free names under which going back would put something, for good or on its way, by their directories. Left out are those that
/// could not be given by a rename once every mode is back, and those whose directories going back moves or removes.
fn awaited_names(duty: &Duty) -> BTreeMap<&Path, Vec<OsString>> {
    let (earliest, user) = (duty.earliest(), rustix::process::geteuid());
    let is_closed = |it: &Traits| {
        let rights = if it.owner.0 == user.as_raw() { it.mode >> 6 } else { it.mode };
        !user.is_root() && rights & 7 != 7
    };
    let (mut closed, mut closed_inodes) = (BTreeSet::new(), BTreeSet::new());
    let (mut left, mut reached) = (BTreeSet::new(), BTreeSet::new());
    for record in &duty.records {
        match record {
            Record::Name(place, Was::Directory(traits)) if is_closed(traits) => {
                closed.insert(place.path());
                closed_inodes.insert(traits.inode);
            }
            Record::Moved(from, birth, to) => {
                closed.extend(closed_inodes.contains(&birth.inode).then_some(from.path()));
                left.insert(from.path());
                reached.insert(Path::new(to));
            }
            _ => {}
        }
    }
    let mut names = BTreeMap::<_, Vec<_>>::new();
    for (&path, was) in &earliest {
        if (!matches!(was, Was::Nothing) || left.contains(path))
            && !closed.contains(path)
            && duty.wings.public(path) == path
            && let (Some(folder), Some(name), Ok(None)) = (path.parent(), path.file_name(), look(path))
        {
            names.entry(folder).or_default().push(name.into());
        }
    }
    let stays = |it: &Path| {
        earliest.get(it).is_none_or(|was| matches!(was, Was::Directory(_)))
            && [&closed, &left, &reached].iter().all(|names| !names.contains(it))
    };
    names.retain(|folder, _| {
        folder.ancestors().all(stays) && look(folder).is_ok_and(|it| it.is_some_and(|it| it.is_dir()))
    });
    names
}

/// How the names of the wings begin that one attempt makes.
fn prefix(attempt: &CheckpointId) -> String {
    format!(".lockclock-back-{:x}-{}-", attempt.founder, attempt.incarnation)
}

/// Removes those that `earlier` attempts have made and not lived to log. They are empty.
fn sweep(duty: &Duty, log: &UndoLog, earlier: &[CheckpointId]) {
    let (prefixes, used) = (
        Vec::from_iter(earlier.iter().map(prefix)),
        BTreeSet::from_iter(log.wings_in_use().map(|it| Path::new(&it.path))),
    );
    let names = Vec::from_iter(duty.paths().map(|it| duty.wings.public(it)));
    let folders = BTreeSet::from_iter(names.iter().flat_map(|it| it.ancestors().skip(1)));
    caches::renew(folders.iter().copied());
    for entry in folders.into_iter().flat_map(fs::read_dir).flatten().flatten() {
        let (name, path) = (entry.file_name(), entry.path());
        if prefixes.iter().any(|it| name.as_encoded_bytes().starts_with(it.as_bytes()))
            && !used.contains(&*path)
        {
            fs::remove_dir(&path)
                .unwrap_or_else(|error| debug!(?path, "another may have removed it: {error}"));
        }
    }
}

/// Makes the wings that a duty lacks. They are to be logged, and then [entered](enter).
///
/// Each is made in its folder, so that it inherits what a file would there. Then it is moved up, out of the way of those who look for
/// tasks, if a rename can cross that border at all. Where not even a directory can be made, as on a full disk, names are used as they are.
pub fn make(duty: &Duty, log: &UndoLog) -> Vec<Wing> {
    let mut attempts = log.undoings();
    let prefix = prefix(&attempts.pop().unwrap_or_default());
    if !attempts.is_empty() {
        sweep(duty, log, &attempts);
    }
    let (names, logged) = (awaited_names(duty), duty.earliest());
    let make = |(&folder, its): (&&Path, &Vec<OsString>)| {
        let name = format!("{prefix}{:016x}", u64::from_le_bytes(lockclock_node::seal::random()));
        let first = folder.join(&name);
        fs::DirBuilder::new().mode(0o700).create(&first).ok()?;
        let above = folder.ancestors().filter(|it| !names.contains_key(it) && !logged.contains_key(it));
        let path = above.map(|it| it.join(&name)).find(|it| fs::rename(&first, it).is_ok()).unwrap_or(first);
        let owner = path.symlink_metadata().ok()?.uid();
        Some(Wing { folder: place_of(folder, duty.disks), path: path.into(), owner, names: its.clone() })
    };
    // Another program may take it in that first moment.
    names.iter().filter_map(|it| make(it).or_else(|| make(it))).collect()
}

/// Empties and removes the wings that are due and fall to this member, and syncs that if it must be `durable`. Gives the obstacle, if
/// there is one that may pass.
pub fn leave(
    log: &UndoLog,
    me: Peer,
    members: &[Peer],
    durable: bool,
    await_lease: impl Fn() -> Result<(), Over>,
) -> Result<Option<String>, Failure> {
    let first_with = |disks: Option<u64>| members.iter().find(|it| disks.is_none_or(|its| its == it.disks));
    let is_own = |it: &&Wing| first_with(it.folder.disks).or(first_with(Some(me.disks))) == Some(&me);
    let logged = BTreeSet::from_iter(log.records().filter_map(|it| Some(it.place()?.path())));
    let mut obstacles = Vec::new();
    for wing in log.due_wings().filter(is_own) {
        let note = |error| obstacles.push((Errno::from_io_error(&error), describe_error(wing, error)));
        if is_there(wing).map_err(note) != Ok(true) {
            continue;
        }
        let folder = wing.folder.path();
        let old_time = logged.contains(folder).then(|| folder.metadata()?.modified());
        for [private, public] in wing.moves() {
            await_lease()?;
            let Err(error) = give(&private, &public) else { continue };
            let (private, public) = (private.display(), public.display());
            let what = match error.kind() {
                ErrorKind::AlreadyExists => {
                    format!("another program has made a new {public}; the old one is now {private}")
                }
                _ => format!("{public} cannot be put back: {error}; it is now {private}"),
            };
            obstacles.push((Errno::from_io_error(&error), what));
        }
        // Only its owner may.
        _ = old_time.map(|time| File::open(folder)?.set_modified(time?));
        let both = [folder, wing.path.as_ref()];
        super::sync(both.into_iter().filter(|_| durable), false).map_err(Failure::Obstacle)?;
        fs::remove_dir(&wing.path).unwrap_or_else(|error| debug!(?wing.path, "it stays: {error}"));
    }
    match obstacles.pop() {
        Some((error, what)) if !error.is_some_and(may_pass) => Err(Failure::Obstacle(what)),
        obstacle => Ok(obstacle.map(|it| it.1)),
    }
}

/// Moves a thing to its name, unless that has been done.
fn give(private: &Path, public: &Path) -> io::Result<()> {
    let outcome = match renameat_with(CWD, private, CWD, public, RenameFlags::NOREPLACE) {
        // As on NFS. A link would replace nothing, but a death before the `unlink` would leave it open whether it had been made.
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {
            caches::renew([public]);
            look(public)?
                .map_or_else(|| fs::rename(private, public), |_| Err(ErrorKind::AlreadyExists.into()))
        }
        outcome => outcome.map_err(Into::into),
    };
    outcome.or_else(|error| {
        caches::renew([private]);
        look(private)?.map_or(Ok(()), |_| Err(error))
    })
}

/// For a job that has ended while it went back, and cannot be resumed: removes a wing if it is empty, or else names it.
pub fn abandon(wing: &Wing) {
    if is_there(wing).unwrap_or(false)
        && fs::remove_dir(&wing.path).is_err_and(|it| it.kind() == ErrorKind::DirectoryNotEmpty)
    {
        let (path, folder) = (wing.path.display(), wing.folder.path().display());
        lockclock_launch::terminal::say(format_args!(
            "{path} has files that were on their way back to {folder}"
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::restart::Place;
    use std::path::PathBuf;

    #[test]
    fn nothing_leaves_before_all_is_back_or_replaces_another_programs_file() {
        let top = tempfile::tempdir().unwrap();
        let (folder, me) = (top.path().canonicalize().unwrap().join("todo"), Peer::default());
        fs::create_dir(&folder).unwrap();
        let tasks = ["first", "second"].map(|it| folder.join(it));
        let removed = |it: &PathBuf| {
            Record::Name(Place { disks: None, path: it.into() }, Was::File(0, Traits::default()))
        };
        let wing = make(
            &Duty { records: tasks.iter().map(removed).collect(), ..Duty::default() },
            &UndoLog::default(),
        )
        .remove(0);
        wing.moves().for_each(|[private, _]| fs::write(private, "old").unwrap());
        let mut log = UndoLog::default();
        let mut leave_after = |record| {
            log.add(CheckpointId::default(), vec![record]);
            leave(&log, me, &[me], false, || Ok(())).is_ok()
        };
        assert!(leave_after(Record::Wing(wing.clone().into())) && folder.read_dir().unwrap().count() == 0);
        fs::write(&tasks[0], "new").unwrap();
        assert!(!leave_after(Record::PutBack));
        assert_eq!(tasks.each_ref().map(|it| fs::read_to_string(it).unwrap()), ["new", "old"]);
        tasks.iter().for_each(|it| fs::remove_file(it).unwrap());
        assert!(leave_after(Record::Undoing));
        assert_eq!([&tasks[0], &tasks[1], &wing.path.into()].map(|it| it.exists()), [true, false, false]);
    }
}
