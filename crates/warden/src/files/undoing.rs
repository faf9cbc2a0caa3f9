//! Putting one machine's part of the files back. It may be interrupted anywhere, and begun again.
//!
//! Why it is safe. What the job has made may be the only copy of what it has removed, but for the log. So the old bytes are on the
//! disk before anything is cut off or removed that is not in their way.

use super::aside::Aside;
use super::children::Children;
use super::fences::{self, Replacement, Threat};
use super::foreign::Judge;
use super::guards::{Guards, Wanted};
use super::owners::Owners;
use super::pages::{data_in, read_padded};
use super::survey::Duty;
use super::uncopied::{self, Uncopied};
use super::users::Users;
use super::{birth_of, look, make_private_directory, may_pass, stamp_of, stash, traits};
use lockclock_protocol::restart::tally::PAGE_BYTES;
use lockclock_protocol::restart::{Birth, Failure, OldBytes, Over, Place, Record, UndoLog, Was};
use lockclock_sys::descriptor::passed_on;
use rangemap::RangeSet;
use rustix::fs::{Access, SeekFrom, seek};
use rustix::io::Errno;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// Makes one change to what is under a name, if the warden still has its lease.
type PutBack<'a> = &'a dyn Fn(&Path, &dyn Fn(&Path) -> io::Result<()>) -> Result<(), Failure>;

/// The undoing of a duty that has been verified.
pub struct Undoing<'a> {
    duty: &'a Duty,
    users: &'a Users<'a>,
    aside: &'a Aside,
    judge: Judge<'a>,
    earliest: BTreeMap<&'a Path, &'a Was>,
    rewritten: BTreeSet<&'a Path>,
    children: Children<'a>,
    owners: Owners<'a>,
    /// The error that has ended the last attempt.
    error: Cell<Option<Errno>>,
    /// Whether any has failed or been cut short.
    is_repeated: Cell<bool>,
    /// The new lock files that it has only emptied, since they may guard what waits in a wing.
    lock_files: RefCell<BTreeSet<PathBuf>>,
    /// The children's files that it has emptied.
    emptied: RefCell<BTreeSet<&'a Path>>,
}

impl<'a> Undoing<'a> {
    pub fn new(duty: &'a Duty, users: &'a Users, aside: &'a Aside) -> Result<Self, String> {
        let (children, owners) = (Children::of(&duty.records), Owners::of(&duty.records));
        let (earliest, rewritten) = (duty.earliest(), &duty.rewritten() | &removed_from_moved(duty));
        Ok(Self {
            duty,
            users,
            aside,
            judge: Judge::new(duty)?,
            earliest,
            rewritten,
            children,
            owners,
            error: Cell::new(None),
            is_repeated: Cell::new(duty.is_begun),
            lock_files: RefCell::default(),
            emptied: RefCell::default(),
        })
    }

    /// Those that are to be [removed](remove_lock_file) once the wings are empty.
    pub fn lock_files(&self) -> BTreeSet<PathBuf> {
        self.lock_files.take()
    }

    /// Whether the last attempt has failed for a state of the disk or its server, which may pass.
    pub fn may_succeed_later(&self) -> bool {
        self.error.get().is_some_and(may_pass)
    }

    fn is_full(&self) -> bool {
        matches!(self.error.get(), Some(Errno::NOSPC | Errno::DQUOT))
    }

    /// Puts the files back, and this warden's inherited descriptors back at their offsets. Gives the directories that it has spared,
    /// since other programs have files in them.
    pub fn run(
        &self,
        log: &UndoLog,
        guards: &mut Guards,
        await_lease: impl Fn() -> Result<(), Over>,
    ) -> Result<Vec<Place>, Failure> {
        self.error.set(None);
        let put_back: PutBack = &|path, change| {
            await_lease()?;
            change(path).map_err(|error| {
                self.error.set(Errno::from_io_error(&error));
                self.is_repeated.set(true);
                Failure::Obstacle(format!(
                    "{} cannot be put back: {error}",
                    self.duty.wings.public(path).display()
                ))
            })
        };
        // A lost machine that wakes within an `unlink` then has nowhere to put the file.
        await_lease()?;
        stash::remove(&log.bins());
        self.earliest.keys().try_for_each(|path| put_back(path, &open_directory))?;
        self.empty_childs_files(put_back)?;
        self.undo_links(put_back)?;
        self.undo_renames(put_back)?;
        self.fence(put_back, &Wanted::of(log))?;
        // Only if the disk has no room for both does what the job has added go before the old bytes are back.
        let is_back = match self.bring_back(put_back, |path| !self.is_in_new_directory(path)) {
            Err(_) if self.is_full() => false,
            outcome => outcome.map(|()| true)?,
        };
        self.cut(put_back)?;
        self.remove_new(put_back, guards)?;
        // What a child has made is logged only when the job changes it. If its directory was new and is gone, so is it.
        let is_new_and_gone =
            |it: &Path| matches!((self.earliest.get(it), look(it)), (Some(Was::Nothing), Ok(None)));
        let is_wanted = |path: &Path| {
            !(self.children.have_replaced(&self.duty.wings.public(path))
                && path.ancestors().skip(1).any(is_new_and_gone))
        };
        self.bring_back(put_back, |path| is_wanted(path) && (!is_back || self.is_in_new_directory(path)))?;
        // Of a file's two names, the one that was logged first has its old mode. Directories are closed last, from within.
        let others = self.earliest.keys().rev().copied().filter(|path| !self.was_file(path));
        for path in self.files().into_iter().rev().chain(others).filter(|it| is_wanted(it)) {
            put_back(path, &|path| seal(path, self.earliest[path]))?;
        }
        for record in log.records().rev() {
            if let Record::Offset(number, offset) = *record {
                await_lease()?;
                set_offset(number, offset)?;
            }
        }
        let is_spared = |place: &&Place| {
            matches!(self.earliest[place.path()], Was::Nothing)
                && look(place.path()).is_ok_and(|it| it.is_some_and(|it| it.is_dir()))
        };
        let spared = self.duty.records.iter().filter_map(Record::place).filter(is_spared);
        Ok(BTreeMap::from_iter(spared.map(|it| (it.path(), public(self.duty, it)))).into_values().collect())
    }

    fn was_file(&self, path: &Path) -> bool {
        matches!(self.earliest.get(path), Some(Was::File(..)))
    }

    fn is_in_new_directory(&self, path: &Path) -> bool {
        path.ancestors().skip(1).any(|it| matches!(self.earliest.get(it), Some(Was::Nothing)))
    }

    /// The names that files had, in the order in which they were logged.
    fn files(&self) -> Vec<&'a Path> {
        let (logged, mut seen) =
            (self.duty.records.iter().filter_map(Record::place).map(Place::path), BTreeSet::new());
        logged.filter(|&path| self.was_file(path) && seen.insert(path)).collect()
    }

    /// Moves aside the bytes of the job's files that children have filled. The files stay, since others may have them open.
    fn empty_childs_files(&self, put_back: PutBack) -> Result<(), Failure> {
        for (&path, found) in
            self.judge.childs_files.iter().filter(|it| !self.emptied.borrow().contains(it.0))
        {
            put_back(path, &|path| lend(path, Access::READ_OK | Access::WRITE_OK))?;
            put_back(path, &|path| self.aside.take_copy(path, &self.duty.wings))?;
            put_back(path, &|path| {
                let file = open_to_write(path, &self.owners)?;
                let now = stamp_of(&file.metadata()?);
                if (now.length, now.modified) != (found.length, found.modified) {
                    return Err(io::Error::other("another program has written to it meanwhile"));
                }
                file.set_len(0)
            })?;
            self.emptied.borrow_mut().insert(path);
        }
        Ok(())
    }

    /// Leaves each file that the job has linked one name, since its names may have had different files.
    fn undo_links(&self, put_back: PutBack) -> Result<(), Failure> {
        let (mut linked, mut vacated) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for record in &self.duty.records {
            match record {
                Record::Linked(_, birth) => linked.entry(birth.inode).or_default().push(*birth),
                Record::Vacated { place, .. } => _ = vacated.insert(place.path()),
                _ => {}
            }
        }
        let is_linked = |now: fs::Metadata| {
            let mut births = linked.get(&now.ino()).into_iter().flatten();
            now.is_file() && now.nlink() > 1 && births.any(|it| it.may_be(birth_of(&now)))
        };
        let may_go = |path: &Path| !linked.is_empty() && (!self.was_file(path) || vacated.contains(path));
        for path in self.earliest.keys().filter(|it| may_go(it)) {
            put_back(path, &|path| {
                if look(path)?.is_some_and(is_linked) { fs::remove_file(path) } else { Ok(()) }
            })?;
        }
        Ok(())
    }

    fn undo_renames(&self, put_back: PutBack) -> Result<(), Failure> {
        let (Self { duty, earliest, owners, .. }, is_uncopied) =
            (self, uncopied::may_have_any(&self.duty.uncopied));
        let is_uncopied =
            |path: &Path| is_uncopied(path) || self.judge.check_again(path, 0..u64::MAX).is_err();
        for record in duty.records.iter().rev() {
            if let Record::Moved(from, birth, to) = record {
                put_back(from.path(), &|from| {
                    move_back(from, *birth, to.as_ref(), earliest, &is_uncopied, owners)
                })?;
            }
        }
        for (path, file) in &duty.uncopied {
            put_back(path, &|path| fetch(path, file, earliest, &is_uncopied, owners))?;
        }
        Ok(())
    }

    /// Replaces the old files that a lost machine [may yet write to](fences). It cannot if its lock on one has been `awaited`.
    fn fence(&self, put_back: PutBack, awaited: &Wanted) -> Result<(), Failure> {
        let Self { duty, users, .. } = self;
        for path in self.files().into_iter().filter(|_| !duty.in_flight.is_empty()) {
            let (Ok(Some(now)), public) = (look(path), duty.wings.public(path)) else { continue };
            let Some(threat) = fences::threat_to(duty, users, path, &now).filter(|_| !awaited.has(&public))
            else {
                continue;
            };
            put_back(path, &|path| lend(path, Access::READ_OK))?;
            let copy = Replacement::of(duty, users, path, &now);
            // Copying may have outlasted the lease.
            put_back(path, &|_| Ok(()))?;
            if let Err(why) = copy.and_then(|it| it.take_place_of(path))
                && threat == Threat::Silent
            {
                return Err(Failure::Obstacle(fences::refusal(&public, why)));
            }
        }
        Ok(())
    }

    /// Whether a child has made what has this name, and only the job has changed it since.
    fn is_childs(&self, path: &Path) -> bool {
        let public = self.duty.wings.public(path);
        self.children.have_replaced(&public)
            && (self.earliest.contains_key(path) || self.children.have_left_at(&public, path))
    }

    /// Removes what is under a name unless that is of the kind that was there. A new directory stays if it is not empty.
    fn clear(&self, put_back: PutBack, path: &Path, was: &Was) -> Result<(), Failure> {
        if !matches!(was, Was::Directory(_))
            && !self.children.is_empty()
            && look(path).is_ok_and(|it| it.is_some_and(|it| it.is_dir()))
        {
            put_back(path, &|path| self.aside.take(path, &|it| self.is_childs(it), &self.duty.wings))?;
        }
        if !matches!(was, Was::File(..)) {
            put_back(path, &|path| self.judge.check_again(path, 0..u64::MAX))?;
        }
        put_back(path, &|path| match clear(path, was) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty && matches!(was, Was::Nothing) => {
                Ok(())
            }
            outcome => outcome,
        })
    }

    /// Gives those of the names that are `chosen` what they had, and syncs it. It removes only what is in the way of that.
    fn bring_back(&self, put_back: PutBack, chosen: impl Fn(&Path) -> bool) -> Result<(), Failure> {
        let old = self.earliest.iter().filter(|(path, was)| !matches!(was, Was::Nothing) && chosen(path));
        let old = BTreeMap::from_iter(old.map(|(&path, &was)| (path, was)));
        let is_in_the_way = |path: &Path| {
            path.ancestors().any(|it| matches!(old.get(it), Some(Was::File(..) | Was::Link(_))))
        };
        for (path, was) in
            self.earliest.iter().rev().filter(|it| old.contains_key(it.0) || is_in_the_way(it.0))
        {
            self.clear(put_back, path, was)?;
        }
        for (path, was) in &old {
            put_back(path, &|path| remake(path, was, self.rewritten.contains(path), &self.owners))?;
        }
        let is_filled =
            |path: &Path| old.contains_key(path) && self.rewritten.contains(path) && self.was_file(path);
        let lengths = self.old_lengths(put_back, is_filled)?;
        let grown = RefCell::new(BTreeSet::new());
        for (&path, &length) in &lengths {
            put_back(path, &|_| {
                if fs::metadata(path)?.len() < length {
                    grown.borrow_mut().insert(path);
                    open_to_write(path, &self.owners)?.set_len(length)?;
                }
                Ok(())
            })?;
        }
        // The earliest piece counts, under whichever of a file's names. No other is written, since the judge would not know it.
        let filled = RefCell::new(BTreeMap::<_, RangeSet<u64>>::new());
        for record in &self.duty.records {
            if let Record::Bytes(place, offset, old, _) = record
                && let Some(&length) = lengths.get(place.path()).filter(|it| offset < it)
            {
                put_back(place.path(), &|path| {
                    let (now, bytes) = (fs::metadata(path)?, *offset..length.min(offset + old.length()));
                    let mut filled = filled.borrow_mut();
                    let filled = filled.entry((now.dev(), now.ino())).or_default();
                    let is_hole = matches!(old, OldBytes::Zeroes(_))
                        && data_in(&File::open(path)?, bytes.clone())?.is_empty();
                    for gap in filled.gaps(&bytes).filter(|_| !is_hole) {
                        let part =
                            &stash::load(old)?[(gap.start - offset) as usize..(gap.end - offset) as usize];
                        self.refill(path, gap.start, part, length)?;
                    }
                    filled.insert(bytes);
                    Ok(())
                })?;
            }
        }
        // A file server tells only now that it is full.
        grown
            .into_inner()
            .into_iter()
            .try_for_each(|path| put_back(path, &|path| File::open(path)?.sync_all()))
    }

    /// Writes only what differs: a file that was only renamed, or that the program failed to open, may be another user's. But what an
    /// earlier attempt may have written is written again where that is allowed, since its sync may have failed.
    fn refill(&self, path: &Path, offset: u64, bytes: &[u8], length: u64) -> io::Result<()> {
        let (file, mut end) = (File::open(path)?, offset + bytes.len() as u64);
        if read_padded(&file, offset..end)? == bytes
            && (!self.is_repeated.get() || rustix::fs::access(path, Access::WRITE_OK).is_err())
        {
            return Ok(());
        }
        // A page is all the job's or all the checkpoint's.
        if end == length {
            end = end.next_multiple_of(PAGE_BYTES).min(file.metadata()?.len()).max(end);
        }
        let padded = [bytes, &vec![0; (end - offset) as usize - bytes.len()]].concat();
        let file = open_to_write(path, &self.owners)?;
        self.judge.check_again(path, offset..end).and_then(|()| file.write_all_at(&padded, offset))
    }

    /// The lengths that those of the files had which are `chosen` and are there. Of a file's two names, the one that was logged
    /// first has that.
    fn old_lengths(
        &self,
        put_back: PutBack,
        chosen: impl Fn(&Path) -> bool,
    ) -> Result<BTreeMap<&'a Path, u64>, Failure> {
        let found = RefCell::new((BTreeMap::new(), BTreeMap::new()));
        for path in self.files().into_iter().filter(|it| chosen(it)) {
            put_back(path, &|_| {
                if let (Some(now), Was::File(length, _)) =
                    (look(path)?.filter(|it| it.is_file()), self.earliest[path])
                {
                    let (by_name, by_inode) = &mut *found.borrow_mut();
                    by_name.insert(path, *by_inode.entry((now.dev(), now.ino())).or_insert(*length));
                }
                Ok(())
            })?;
        }
        Ok(found.into_inner().0)
    }

    /// Cuts off what the job has added to old files.
    fn cut(&self, put_back: PutBack) -> Result<(), Failure> {
        for (path, length) in self.old_lengths(put_back, |path| self.rewritten.contains(path))? {
            self.shorten(put_back, path, length)?;
        }
        Ok(())
    }

    fn shorten(&self, put_back: PutBack, path: &Path, length: u64) -> Result<(), Failure> {
        // Checking may outlast the lease.
        put_back(path, &|path| self.judge.check_again(path, length..u64::MAX))?;
        put_back(path, &|path| {
            if fs::metadata(path)?.len() > length {
                lend(path, Access::WRITE_OK)?;
                open_to_write(path, &self.owners)?.set_len(length)?;
            }
            Ok(())
        })
    }

    /// Removes what the job has made, but only empties a file that [another program uses](super::users).
    fn remove_new(&self, put_back: PutBack, guards: &mut Guards) -> Result<(), Failure> {
        let (shareable, awaited) = (self.duty.shareable(), guards.awaited());
        let mut new = Vec::from_iter(
            self.earliest.iter().rev().filter(|it| matches!(it.1, Was::Nothing)).map(|it| *it.0),
        );
        // A lock is held until all that it may guard is back.
        new.sort_by_cached_key(|path| {
            (look(path).is_ok_and(|it| it.is_some_and(|it| it.is_dir())), guards.has(path))
        });
        // These are waited for together and once they are empty, so that nothing is lost which another writes meanwhile.
        let mut emptied = Vec::new();
        for path in new {
            if !emptied.is_empty()
                && (guards.has(path) || look(path).is_ok_and(|it| it.is_some_and(|it| it.is_dir())))
            {
                self.remove_abandoned(put_back, std::mem::take(&mut emptied))?;
            }
            if let Ok(Some(now)) = look(path)
                && now.is_file()
                && shareable.contains(path)
            {
                let was_guard = guards.has(path);
                // An HDF5 file is its own guard. Left there empty for a mere reader, it would pass for finished work.
                let may_be_awaited = was_guard && (now.len() == 0 || awaited.contains(&now.ino()));
                if was_guard {
                    self.shorten(put_back, path, 0)?;
                    if may_be_awaited && !self.duty.wings.is_empty() && !self.is_in_new_directory(path) {
                        self.lock_files.borrow_mut().insert(path.into());
                        continue;
                    }
                    guards.release(path);
                }
                if self.users.has_other(path, &now, may_be_awaited) {
                    if !was_guard {
                        self.shorten(put_back, path, 0)?;
                    }
                    emptied.extend((!was_guard).then_some(path));
                    continue;
                }
            }
            self.clear(put_back, path, &Was::Nothing)?;
        }
        self.remove_abandoned(put_back, emptied)
    }

    /// Removes those whose unseen users go without writing, as the job's own worker does that is ending in another container.
    fn remove_abandoned(&self, put_back: PutBack, emptied: Vec<&Path>) -> Result<(), Failure> {
        for path in emptied {
            let empty = || look(path).ok().flatten().filter(|it| it.is_file() && it.len() == 0);
            if empty().is_some_and(|now| !self.users.has_lasting_other(path, &now)) && empty().is_some() {
                self.clear(put_back, path, &Was::Nothing)?;
            }
        }
        Ok(())
    }
}

/// Gives up the lock on one of [`Undoing::lock_files`], and removes it unless another program waits for that.
pub fn remove_lock_file(path: &Path, guards: &mut Guards, users: &Users) -> io::Result<()> {
    guards.release(path);
    match look(path)? {
        Some(now) if now.len() == 0 && !users.has_other(path, &now, true) => clear(path, &Was::Nothing),
        _ => Ok(()),
    }
}

fn public(duty: &Duty, place: &Place) -> Place {
    Place { disks: place.disks, path: duty.wings.public(place.path()).into() }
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

/// After undoing: the files that have come back as copies, each with its old inode and its new.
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
    let mut copies = Vec::from_iter(duty.records.iter().filter_map(copy));
    let mut seen = BTreeSet::from_iter(copies.iter().map(|it| it.0.path.clone()));
    for place in duty.records.iter().filter_map(Record::place) {
        if let Some(Was::File(_, old)) = earliest.get(place.path())
            && duty.in_flight.iter().any(|it| it.found.birth.inode == old.inode)
            && seen.insert(place.path.clone())
            && let Some(now) = look(place.path()).ok().flatten().filter(|it| it.ino() != old.inode)
        {
            copies.push((place.clone(), [old.inode, now.ino()]));
        }
    }
    copies.into_iter().map(|(place, inodes)| (public(duty, &place), inodes)).collect()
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

fn open_to_write(path: &Path, owners: &Owners) -> io::Result<File> {
    let file = OpenOptions::new().write(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
    owners.check(path, &file.metadata()?).map(|()| file)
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
