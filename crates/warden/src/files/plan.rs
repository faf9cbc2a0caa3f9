//! Whether every name can be put back, and whether all that the job has left is still there. No file is changed to find that out.
//!
//! Why it is safe. The undoing fills a name only in a directory that is there or that it makes, and removes from it only what the job or a
//! child may have put there. Both are proved for every name first, so it can fail halfway only for a disk's fault, or for what another
//! program does meanwhile.

use super::children::Children;
use super::inputs::is_in_cache;
use super::names::{is_posix, place_of};
use super::silence::own_process;
use super::survey::Duty;
use super::{birth_of, look};
use lockclock_protocol::restart::{Birth, Inventory, KeptFile, Peer, Place, Record, UndoLog, Was};
use rustix::fs::Access;
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::path::Path;

/// What one duty's records say of its names.
struct Plan<'a> {
    duty: &'a Duty,
    earliest: BTreeMap<&'a Path, &'a Was>,
    /// Those under which the job may have put something, and the things that it has found under any.
    filled: BTreeSet<&'a Path>,
    found: BTreeSet<Birth>,
    children: Children<'a>,
}

/// Fails if the undoing would come to a name that it cannot put back.
pub fn check_plan(duty: &Duty) -> Result<(), String> {
    let (mut filled, mut found) = (BTreeSet::new(), BTreeSet::new());
    for record in &duty.records {
        match record {
            Record::Filled(path) => _ = filled.insert(path.as_ref()),
            Record::Vacated { birth, .. } => _ = found.insert(*birth),
            _ => {}
        }
    }
    let plan = Plan { duty, earliest: duty.earliest(), filled, found, children: Children::of(&duty.records) };
    plan.earliest.iter().try_for_each(|(path, was)| {
        plan.check(path, was).map_err(|why| {
            format!(
                "{} cannot be put back: {why}; the files are left as they are",
                duty.wings.public(path).display()
            )
        })
    })
}

/// Fails if the undoing would remove a symbolic link that says what the job has neither written nor found.
pub fn check_new_links(duty: &Duty) -> Result<(), String> {
    let (mut texts, mut found, children) = (BTreeSet::new(), BTreeSet::new(), Children::of(&duty.records));
    for record in &duty.records {
        match record {
            Record::Pointing(text) | Record::Name(_, Was::Link(text)) => _ = texts.insert(Path::new(text)),
            Record::Vacated { birth, .. } | Record::Linked(_, birth) => _ = found.insert(*birth),
            _ => {}
        }
    }
    let is_others = |path: &&Path| {
        fs::read_link(path).is_ok_and(|it| !texts.contains(&*it))
            && path.symlink_metadata().is_ok_and(|it| !found.contains(&birth_of(&it)))
            && !children.have_replaced(path)
    };
    match duty.earliest().into_keys().filter(|_| !duty.is_begun && !duty.is_trusted).find(is_others) {
        Some(path) => Err(format!(
            "{} cannot be put back: another program has turned that link; the files are left as they are",
            duty.wings.public(path).display()
        )),
        None => Ok(()),
    }
}

fn is_restored(path: &Path, now: Option<&Metadata>, was: &Was) -> bool {
    match (now, was) {
        (None, _) | (_, Was::Nothing) => now.is_none() && matches!(was, Was::Nothing),
        (Some(now), Was::File(..)) => now.is_file(),
        (Some(now), Was::Directory(_)) => now.is_dir(),
        (Some(_), Was::Link(text)) => fs::read_link(path).is_ok_and(|it| it == *text),
    }
}

impl Plan<'_> {
    fn check(&self, path: &Path, was: &Was) -> Result<(), String> {
        // The program has closed a directory on the way, which the undoing opens.
        let Ok(now) = look(path) else { return Ok(()) };
        if is_restored(path, now.as_ref(), was) {
            return Ok(());
        } else if let Some(folder) = path.parent().filter(|it| !self.earliest.contains_key(it)) {
            if look(folder).is_ok_and(|it| it.is_none_or(|it| !it.is_dir())) && !self.is_childs_folder(folder)
            {
                return Err(format!("its folder {} is gone", folder.display()));
            } else if rustix::fs::access(folder, Access::WRITE_OK) == Err(Errno::ACCESS) {
                return Err(format!("{} may no longer be written", folder.display()));
            }
        }
        match now {
            // The judge sees to the bytes of files, and a new directory stays if it has another program's.
            Some(now) if now.is_dir() && matches!(was, Was::Nothing) || now.is_file() => Ok(()),
            Some(now) if !self.may_be_own(path, &now) => {
                Err("another program has put something else there".into())
            }
            Some(now) if now.is_dir() => self.check_only_own_in(path),
            _ => Ok(()),
        }
    }

    /// What a child has made is not brought back into a new directory that is gone.
    fn is_childs_folder(&self, folder: &Path) -> bool {
        folder.ancestors().any(|it| matches!(self.earliest.get(it), Some(Was::Nothing)))
    }

    fn may_be_own(&self, path: &Path, now: &Metadata) -> bool {
        self.duty.is_trusted
            || self.duty.is_begun
            || self.filled.contains(path)
            || self.found.contains(&birth_of(now))
            || self.children.have_replaced(path)
    }

    /// For a directory that is in the way of a file or a link.
    fn check_only_own_in(&self, directory: &Path) -> Result<(), String> {
        for path in fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path()) {
            if !self.earliest.contains_key(&*path) && !self.children.have_made(&self.duty.wings.public(&path))
            {
                return Err(format!("another program has made {}", path.display()));
            } else if !path.is_symlink() {
                self.check_only_own_in(&path)?;
            }
        }
        Ok(())
    }
}

/// Fails if a directory is gone that a second run needs, or if another program has taken away a file that the job has left.
pub fn check_nothing_is_taken(duty: &Duty, log: &UndoLog, me: Peer) -> Result<(), String> {
    if duty.is_begun || duty.is_trusted {
        return Ok(());
    }
    let places = duty.places();
    let is_here = |it: &Place| it.disks.is_none_or(|disks| disks == me.disks);
    let moved =
        log.outstanding().filter_map(|it| if let Record::ChildMoves(it) = it { Some(it) } else { None });
    let moved = BTreeSet::from_iter(moved.filter(|it| is_here(it)));
    let Inventory { files, products, directories, lost_directories } =
        Inventory::of(log, |it| places.contains(it) || moved.contains(it));
    let is_gone = |it: &&Path| look(it).is_ok_and(|it| it.is_none_or(|it| !it.is_dir()));
    if let Some(folder) =
        directories.into_iter().filter(is_gone).chain(lost_directories).find(|it| !is_in_cache(it))
    {
        return Err(format!(
            "the folder {} has been moved or removed since the program used it, and would be used again; the files are left as they are",
            folder.display()
        ));
    }
    // After a power cut a file may have any of its earlier names, or none. A user may tidy up before a resume. The log has the old bytes.
    let kernel = own_process(me).kernel;
    let has_booted =
        |it: &Record| matches!(it, Record::Warden(it) if it.peer.disks == me.disks && it.kernel != kernel);
    if duty.is_resumed || log.records().any(has_booted) {
        return Ok(());
    }
    // The log does not say on whose disks a child's file is.
    let has_other_disks =
        log.records().any(|it| matches!(it, Record::Warden(it) if it.peer.disks != me.disks));
    let is_gone = |path: &&Path| {
        matches!(look(path), Ok(None)) && (!has_other_disks || place_of(path, me.disks).disks.is_none())
    };
    let taken = files.iter().filter(|(path, file)| is_taken(path, file)).map(|it| *it.0);
    taken.chain(products.into_iter().filter(is_gone)).find(|it| !is_in_cache(it)).map_or(Ok(()), |path| {
        Err(format!(
            "another program has moved or removed {} since the job wrote it, and a second run would make it again; the files are left \
             as they are",
            path.display()
        ))
    })
}

fn is_taken(path: &Path, file: &KeptFile) -> bool {
    let has_it = |path: &Path, is_last: bool| {
        // Not every kind of file system gives a file the same inode on every machine.
        let is_it = |now: Metadata| is_last || file.birth.may_be(birth_of(&now)) || !is_posix(path);
        look(path).map_or(true, |it| it.filter(Metadata::is_file).is_some_and(is_it))
    };
    !has_it(path, true) && !file.former_names.iter().any(|it| has_it(it, false))
}
