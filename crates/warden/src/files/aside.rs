//! What children have made since the checkpoint. It must be out of the way before they run again.
//!
//! Why it is safe. Only what a child was [seen to make](super::children) is moved, to a folder in the working directory. Nothing shows
//! that no other program has written to it while a call of that child's did. So it is removed from there only if its bytes are elsewhere too, or the
//! job has itself removed its name.

use super::aliases::Aliases;
use super::{look, make_private_directory};
use std::cell::Cell;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

/// Each thing that is set aside has a numbered folder, with the thing itself and a link to where it was.
const THING: &str = "saved";
const ORIGIN: &str = "from";

/// The largest things among or below these of which every part `is_childs`, and whether that is all.
fn find(paths: Vec<PathBuf>, is_childs: &dyn Fn(&Path) -> bool) -> io::Result<(Vec<PathBuf>, bool)> {
    let (mut found, mut is_all) = (Vec::new(), true);
    for path in paths {
        let Some(status) = look(&path)? else { continue };
        let (parts, is_whole) = match status.is_dir().then(|| find(entries(&path)?, is_childs)) {
            None => (Vec::new(), true),
            Some(Err(error)) if error.kind() == ErrorKind::PermissionDenied => (Vec::new(), false),
            // Another member has taken it.
            Some(Err(error)) if error.kind() == ErrorKind::NotFound => continue,
            Some(outcome) => outcome?,
        };
        let goes = is_whole && is_childs(&path);
        is_all &= goes;
        found.extend(if goes { vec![path] } else { parts });
    }
    Ok((found, is_all))
}

/// The folder of one job and one machine's disks, and the first number in it that may be free.
pub struct Aside(PathBuf, Cell<u64>);

impl Aside {
    pub fn new(job: u64, disks: u64) -> Self {
        Self(format!("{}{disks:x}", Self::prefix(job)).into(), Cell::new(0))
    }

    fn prefix(job: u64) -> String {
        format!(".lockclock-aside-{job:x}-")
    }

    /// Those of all the job's machines that can be seen here. A directory that cannot be listed shows none.
    fn all(job: u64) -> impl Iterator<Item = Self> {
        let names = fs::read_dir(".").into_iter().flatten().flatten().map(|it| PathBuf::from(it.file_name()));
        names
            .filter(move |name| name.to_string_lossy().starts_with(&Self::prefix(job)))
            .map(|name| Self(name, Cell::new(0)))
    }

    /// The folders that machines with other disks than these have left.
    pub fn of_lost(job: u64, living: &[u64]) -> Vec<Self> {
        Self::all(job).filter(|it| living.iter().all(|&disks| Self::new(job, disks).0 != it.0)).collect()
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Takes from a directory what `is_childs`. What cannot be moved stays, as another job's files do.
    pub fn take(
        &self,
        directory: &Path,
        is_childs: &dyn Fn(&Path) -> bool,
        wings: &Aliases,
    ) -> io::Result<()> {
        self.take_among(entries(directory)?, is_childs, wings)
    }

    /// The same for these names, and for what is below them.
    pub(super) fn take_among(
        &self,
        paths: Vec<PathBuf>,
        is_childs: &dyn Fn(&Path) -> bool,
        wings: &Aliases,
    ) -> io::Result<()> {
        let (paths, _) = find(paths, is_childs)?;
        for path in paths {
            let moved = self.make_room(&path, wings).and_then(|place| relocate(&path, &place));
            moved.unwrap_or_else(|error| tracing::warn!(?path, "it cannot be set aside: {error}"));
        }
        Ok(())
    }

    /// Takes a copy of a file.
    pub(super) fn take_copy(&self, path: &Path, wings: &Aliases) -> io::Result<()> {
        copy(path, &self.make_room(path, wings)?)
    }

    /// Gives a free name for what has this one.
    fn make_room(&self, path: &Path, wings: &Aliases) -> io::Result<PathBuf> {
        let mut slots = std::iter::repeat_with(|| self.0.join(self.1.replace(self.1.get() + 1).to_string()));
        let slot = slots.find(|it| !it.exists()).expect("there are enough numbers");
        make_private_directory(&slot)?;
        symlink(wings.public(path), slot.join(ORIGIN))?;
        Ok(slot.join(THING))
    }

    /// Removes what the job has made again or has itself `removed`. Tells whether anything is left.
    ///
    /// A compiler's scratch file has another name in each run. So what lay in the folder for those goes back there, as a crash
    /// would have left it, if that is given as `temporary`.
    pub fn settle(&self, removed: &dyn Fn(&Path) -> bool, temporary: Option<&Path>) -> bool {
        let settle_slot = |slot: &Path| {
            let thing = slot.join(THING);
            if look(&thing)?.is_some() {
                let origin = fs::read_link(slot.join(ORIGIN))?;
                settle(&thing, &origin, removed)?;
                if origin.parent() == temporary && look(&thing)?.is_some() && look(&origin)?.is_none() {
                    relocate(&thing, &origin)?;
                }
            }
            if look(&slot.join(THING))?.is_none() { fs::remove_dir_all(slot) } else { Ok(()) }
        };
        // Usually there is no such folder. After any other error things stay in it, and the user is told so.
        for slot in entries(&self.0).unwrap_or_default() {
            settle_slot(&slot).unwrap_or_else(|error| tracing::warn!(?slot, "it stays aside: {error}"));
        }
        fs::remove_dir(&self.0).is_err() && self.0.exists()
    }
}

fn entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
}

/// Whether a file has nothing that is not also at the start of one beside its origin, such as the result that it was a draft of.
fn is_draft(thing: &Path, origin: &Path) -> io::Result<bool> {
    let others = origin.parent().and_then(|it| entries(it).ok()).unwrap_or_default();
    // One that cannot be read is no proof.
    let is_whole = |other: &PathBuf| other.is_file() && begins(thing, other).unwrap_or(false);
    Ok(fs::metadata(thing)?.len() == 0 || others.iter().any(is_whole))
}

fn settle(thing: &Path, origin: &Path, removed: &dyn Fn(&Path) -> bool) -> io::Result<()> {
    let (old, now) = (fs::symlink_metadata(thing)?, look(origin)?);
    let is_spent = match &now {
        None => removed(origin) || old.is_dir() || old.is_file() && is_draft(thing, origin)?,
        Some(now) if now.file_type() != old.file_type() => false,
        Some(now) if now.is_file() => old.len() <= now.len() && begins(thing, origin)?,
        Some(now) if now.is_symlink() => fs::read_link(thing)? == fs::read_link(origin)?,
        Some(_) => true,
    };
    if !old.is_dir() {
        return if is_spent { fs::remove_file(thing) } else { Ok(()) };
    }
    for part in entries(thing)? {
        settle(&part, &origin.join(part.file_name().expect("it was listed")), removed)?;
    }
    if is_spent && entries(thing)?.is_empty() { fs::remove_dir(thing) } else { Ok(()) }
}

/// Whether one file's bytes are the first of another's.
fn begins(start: &Path, whole: &Path) -> io::Result<bool> {
    let (mut start, mut whole) = (BufReader::new(File::open(start)?), File::open(whole)?);
    while let piece @ [_, ..] = start.fill_buf()? {
        let mut other = Vec::with_capacity(piece.len());
        if (&mut whole).take(piece.len() as u64).read_to_end(&mut other).map(|_| other != piece)? {
            return Ok(false);
        }
        start.consume(other.len());
    }
    Ok(true)
}

/// Renames, or else copies to another file system and then removes.
fn relocate(from: &Path, to: &Path) -> io::Result<()> {
    match fs::rename(from, to) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {}
        outcome => return outcome,
    }
    let status = fs::symlink_metadata(from)?;
    if status.is_dir() {
        fs::create_dir(to)?;
        for part in entries(from)? {
            relocate(&part, &to.join(part.file_name().expect("it was listed")))?;
        }
        fs::set_permissions(to, status.permissions())?;
        return fs::remove_dir(from);
    } else if status.is_symlink() {
        symlink(fs::read_link(from)?, to)?;
    } else if status.is_file() {
        copy(from, to)?;
    }
    // A pipe or a socket holds nothing.
    fs::remove_file(from)
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    let status = fs::metadata(from)?;
    let mut copy = File::create_new(to)?;
    copy.set_permissions(status.permissions())?;
    // Half a copy must not pass for the file later.
    let copied = File::open(from).and_then(|mut file| io::copy(&mut file, &mut copy));
    copied.or_else(|error| fs::remove_file(to).and(Err(error)))?;
    copy.set_modified(status.modified()?)?;
    copy.sync_all()
}
