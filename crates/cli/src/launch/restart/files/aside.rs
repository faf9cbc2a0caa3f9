//! What lies in a directory that the program has made, but was not put there by the program itself.
//!
//! Under `--rerun-children` that is a child's, and must be out of the way before the child runs again. Or it is another
//! job's, and must not be lost. Nothing on a file says which, but one that was made while no child ran is no child's.
//!
//! Why it is safe. The others are moved to a folder in the working directory. They are removed from there only if the
//! job has made the same bytes again, or has itself removed their names. At the job's end the rest go back where they can,
//! but for those whose names a child seems to have used again for a while.

use super::aliases::Aliases;
use super::{look, make_private_directory};
use lockclock_protocol::restart::Record;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// By so much a file's time may differ from a warden's clock.
const CLOCK_MARGIN: Duration = Duration::from_millis(50);
/// Each thing that is set aside has a numbered folder, with the thing itself and a link to where it was.
const THING: &str = "saved";
const ORIGIN: &str = "from";
/// It has this too, once that name has been made again while a child ran.
const REMADE: &str = "remade";

/// When children have run: each time's start, and its end if that is known.
pub struct ChildTimes(Vec<(SystemTime, Option<SystemTime>)>);

impl ChildTimes {
    pub fn of<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let (mut times, mut open) = (Vec::new(), BTreeMap::new());
        for record in records {
            match *record {
                Record::Spawned(parent, time) => _ = open.entry(parent).or_insert(time),
                Record::Reaped(parent, time) => times.extend(open.remove(&parent).map(|it| (it, Some(time)))),
                _ => {}
            }
        }
        Self(times.into_iter().chain(open.into_values().map(|start| (start, None))).collect())
    }

    pub fn may_have_made(&self, status: &Metadata) -> bool {
        let changed =
            SystemTime::UNIX_EPOCH + Duration::new(status.ctime() as u64, status.ctime_nsec() as u32);
        // A rename or a link makes a new name, and sets only that time. Not every file system knows when a file was made.
        let is_renamed = status.modified().is_ok_and(|modified| modified != changed);
        self.has(status.created().unwrap_or(changed)) || is_renamed && self.has(changed)
    }

    /// Whether a child may have been running at this time of a file's.
    pub fn has(&self, time: SystemTime) -> bool {
        let has = |&(start, end): &(SystemTime, Option<SystemTime>)| {
            start <= time + CLOCK_MARGIN && end.is_none_or(|end| time <= end + CLOCK_MARGIN)
        };
        self.0.iter().any(has)
    }

    /// The largest things below a directory of which children may have made every part, and whether that is all.
    fn find(&self, directory: &Path) -> io::Result<(Vec<PathBuf>, bool)> {
        let (mut found, mut is_all) = (Vec::new(), true);
        for path in entries(directory)? {
            let Some(status) = look(&path)? else { continue };
            // A later change to another of its names would hide when a link was made.
            let is_childs = self.may_have_made(&status) || !status.is_dir() && status.nlink() > 1;
            let (parts, is_whole) = match status.is_dir().then(|| self.find(&path)) {
                None => (Vec::new(), true),
                Some(Err(error)) if error.kind() == ErrorKind::PermissionDenied => (Vec::new(), false),
                Some(outcome) => outcome?,
            };
            is_all &= is_childs && is_whole;
            found.extend(if is_childs && is_whole { vec![path] } else { parts });
        }
        Ok((found, is_all))
    }
}

/// The folder of one job and one machine's disks.
pub struct Aside(PathBuf);

impl Aside {
    pub fn new(job: u64, disks: u64) -> Self {
        Self(format!("{}{disks:x}", Self::prefix(job)).into())
    }

    fn prefix(job: u64) -> String {
        format!(".lockclock-aside-{job:x}-")
    }

    /// Those of all the job's machines that can be seen here. A directory that cannot be listed shows none.
    fn all(job: u64) -> impl Iterator<Item = Self> {
        let names = fs::read_dir(".").into_iter().flatten().flatten().map(|it| PathBuf::from(it.file_name()));
        names.filter(move |name| name.to_string_lossy().starts_with(&Self::prefix(job))).map(Self)
    }

    /// The folders that machines with other disks than these have left.
    pub fn of_lost(job: u64, living: &[u64]) -> Vec<Self> {
        Self::all(job).filter(|it| living.iter().all(|&disks| Self::new(job, disks).0 != it.0)).collect()
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Takes from a directory what children may have made. What cannot be moved stays, as another job's files do.
    pub fn take(&self, directory: &Path, times: &ChildTimes, wings: &Aliases) -> io::Result<()> {
        if times.0.is_empty() {
            return Ok(());
        }
        let (paths, _) = times.find(directory)?;
        let mut free = (0_u64..).map(|number| self.0.join(number.to_string())).filter(|it| !it.exists());
        for path in paths {
            let slot = free.next().expect("there are enough numbers");
            let moved = make_private_directory(&slot)
                .and_then(|()| symlink(wings.public(&path), slot.join(ORIGIN)))
                .and_then(|()| relocate(&path, &slot.join(THING)));
            moved.unwrap_or_else(|error| tracing::warn!(?path, "it cannot be set aside: {error}"));
        }
        Ok(())
    }

    /// Removes what the job has made again, or has itself `removed`. At its end, the rest goes back if its name is free.
    /// Tells whether anything is left.
    pub fn settle(&self, removed: &dyn Fn(&Path) -> bool, is_end: bool) -> bool {
        let settle_slot = |slot: &Path| {
            if look(&slot.join(THING))?.is_some() {
                let rules = Rules { removed, is_end, is_remade: slot.join(REMADE).exists() };
                settle(&slot.join(THING), &fs::read_link(slot.join(ORIGIN))?, &rules)?;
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

/// Sees which of the names that have been set aside are made again while children run on this machine.
///
/// What it misses, as for want of watches, only goes back at the end although it was a child's.
#[derive(Default)]
pub struct Watch {
    events: Option<OwnedFd>,
    /// The numbered folders, by the watch on the directory that each thing came from, and its name there.
    slots: BTreeMap<(i32, OsString), Vec<PathBuf>>,
}

impl Watch {
    /// To be called before each child starts, when the directories have been made again, and when it has ended.
    pub fn renew(&mut self, job: u64) {
        self.note();
        self.slots.clear();
        for slot in Aside::all(job).flat_map(|it| entries(&it.0)).flatten() {
            let flags = CreateFlags::CLOEXEC | CreateFlags::NONBLOCK;
            self.events = self.events.take().or_else(|| inotify::init(flags).ok());
            if let (Some(events), Ok(origin)) = (&self.events, fs::read_link(slot.join(ORIGIN)))
                && let Some((directory, name)) = origin.parent().zip(origin.file_name())
                && let Ok(watch) =
                    inotify::add_watch(events, directory, WatchFlags::CREATE | WatchFlags::MOVED_TO)
            {
                self.slots.entry((watch, name.into())).or_default().push(slot);
            }
        }
    }

    /// Marks what has been made again so far.
    fn note(&self) {
        let Some(events) = &self.events else { return };
        let mut buffer = vec![MaybeUninit::uninit(); 64 << 10];
        let mut reader = inotify::Reader::new(events, &mut buffer);
        while let Ok(event) = reader.next() {
            let name = OsStr::from_bytes(event.file_name().unwrap_or_default().to_bytes());
            for slot in self.slots.get(&(event.wd(), name.into())).into_iter().flatten() {
                // The thing may have been settled meanwhile.
                let _ = File::create(slot.join(REMADE));
            }
        }
    }
}

/// What decides the fate of one thing.
struct Rules<'a> {
    removed: &'a dyn Fn(&Path) -> bool,
    is_end: bool,
    is_remade: bool,
}

/// Whether a file has nothing that is not also at the start of one beside its origin, such as the result that it was a draft of.
fn is_draft(thing: &Path, origin: &Path) -> io::Result<bool> {
    let others = origin.parent().and_then(|it| entries(it).ok()).unwrap_or_default();
    // One that cannot be read is no proof.
    let is_whole = |other: &PathBuf| other.is_file() && begins(thing, other).unwrap_or(false);
    Ok(fs::metadata(thing)?.len() == 0 || others.iter().any(is_whole))
}

fn settle(thing: &Path, origin: &Path, rules: &Rules) -> io::Result<()> {
    let (old, now) = (fs::symlink_metadata(thing)?, look(origin)?);
    let is_spent = match &now {
        None if (rules.removed)(origin) => true,
        None if rules.is_remade => !old.is_file() || is_draft(thing, origin)?,
        None if rules.is_end && origin.parent().is_some_and(Path::is_dir) => return relocate(thing, origin),
        None => false,
        Some(now) if now.file_type() != old.file_type() => false,
        Some(now) if now.is_file() => old.len() <= now.len() && begins(thing, origin)?,
        Some(now) if now.is_symlink() => fs::read_link(thing)? == fs::read_link(origin)?,
        Some(_) => true,
    };
    if !old.is_dir() {
        return if is_spent { fs::remove_file(thing) } else { Ok(()) };
    }
    for part in entries(thing)? {
        settle(&part, &origin.join(part.file_name().expect("it was listed")), rules)?;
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
        let mut copy = File::create_new(to)?;
        copy.set_permissions(status.permissions())?;
        // Half a copy must not pass for the file later.
        let copied = File::open(from).and_then(|mut file| io::copy(&mut file, &mut copy));
        copied.or_else(|error| fs::remove_file(to).and(Err(error)))?;
        copy.set_modified(status.modified()?)?;
        copy.sync_all()?;
    }
    // A pipe or a socket holds nothing.
    fs::remove_file(from)
}
