//! Putting files back as they were at a checkpoint.
//!
//! Before a worker changes anything, its warden records what was there, and every member keeps that record.

use lockclock_protocol::restart::{CheckpointId, Failure, Over, Peer, Place, Record, UndoLog, Was};
use lockclock_sys::descriptor::passed_on;
use lockclock_sys::warden::{Change, Name};
use rustix::fs::{SeekFrom, fstat, seek, tell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// Files are recorded in pieces of this size.
const PIECE_BYTES: u64 = 64 << 10;
/// The most that one machine records between two checkpoints. Beyond that, the job cannot go back until the next.
const MAX_BYTES: u64 = 1 << 30;
/// The kinds of file system that every machine sees alike: NFS, Lustre, GPFS, Ceph, BeeGFS, PanFS, WekaFS and SMB.
const SHARED_KINDS: [i64; 9] = [
    0x6969,
    0x0bd0_0bd0,
    0x4750_4653,
    0x00c3_6400,
    0x1983_0326,
    0xaad7_aaea,
    0x1803_1977,
    0xff53_4d42,
    0xfe53_4d42,
];

/// Puts back what falls to `me`: a machine's disks fall to the first member that has them. `written` are the files
/// that the job had made by the checkpoint.
pub fn undo(
    log: &UndoLog,
    written: &BTreeSet<Place>,
    me: Peer,
    members: &[Peer],
    reruns_children: bool,
    await_lease: impl Fn() -> Result<(), Over>,
) -> Result<(), Failure> {
    if let Some(what) = log.irreversible() {
        return Err(Failure::Obstacle(format!("the program {what} since then, which cannot be undone")));
    }
    let restorer =
        |place: &Place| members.iter().find(|it| place.disks.is_none_or(|disks| disks == it.disks));
    let mut earliest = log.earliest();
    let existed = earliest.iter().filter(|(_, was)| !matches!(was, Was::Nothing)).map(|(&place, _)| place);
    if let Some(place) = written.iter().chain(existed).find(|place| restorer(place).is_none()) {
        return Err(Failure::Obstacle(format!(
            "{} is on a lost machine's own disk; write to a shared file system",
            place.path().display()
        )));
    }
    earliest.retain(|place, _| restorer(place) == Some(&me));
    let put_back = |place: &Place, change: &dyn Fn(&Path) -> io::Result<()>| {
        await_lease()?;
        let explain = |error| format!("{} cannot be put back: {error}", place.path().display());
        change(place.path()).map_err(|error| Failure::Obstacle(explain(error)))
    };
    for (new, old) in renamed(&earliest) {
        put_back(old, &|path| fs::rename(new, path).or(Ok(())))?;
    }
    for (place, was) in earliest.iter().rev() {
        put_back(place, &|path| clear(path, was, reruns_children))?;
    }
    for (place, was) in &earliest {
        put_back(place, &|path| remake(path, was))?;
    }
    for record in log.records().rev() {
        if let Record::Offset(number, offset) = *record {
            await_lease()?;
            set_offset(number, offset)?;
        }
        let (Record::Name(place, _) | Record::Bytes(place, ..)) = record else { continue };
        if let Some(Was::File { .. }) = earliest.get(place) {
            put_back(place, &|path| refill(path, record))?;
        }
    }
    earliest.iter().try_for_each(|(place, was)| put_back(place, &|path| seal(path, was)))
}

/// What lies under a name. If a symbolic link has taken the place of a directory on the way, the name is another's.
fn direct_metadata(path: &Path) -> io::Result<fs::Metadata> {
    if path.ancestors().skip(1).any(Path::is_symlink) {
        return Err(ErrorKind::NotFound.into());
    }
    fs::symlink_metadata(path)
}

/// The files that have a new name and have left their old one empty, with both names.
///
/// A copy would have the same bytes, but a mapping or a Fortran unit knows its file by the inode.
fn renamed<'a>(earliest: &BTreeMap<&'a Place, &Was>) -> Vec<(&'a Path, &'a Place)> {
    let (mut new, mut old) = (BTreeMap::new(), Vec::new());
    for (&place, was) in earliest {
        let has_parent =
            || place.path().parent().is_some_and(|it| direct_metadata(it).is_ok_and(|it| it.is_dir()));
        match (was, direct_metadata(place.path())) {
            (Was::Nothing, Ok(now)) if now.is_file() => _ = new.insert(now.ino(), place.path()),
            (Was::File { inode, .. }, Err(_)) if has_parent() => old.push((inode, place)),
            _ => {}
        }
    }
    old.into_iter().filter_map(|(inode, place)| Some((new.remove(inode)?, place))).collect()
}

/// Removes what is under a name, unless it is of the kind that was there.
///
/// A directory that the program made may still hold what its children wrote there. They will write that again.
fn clear(path: &Path, was: &Was, reruns_children: bool) -> io::Result<()> {
    match (direct_metadata(path), was) {
        (Err(_), _) => Ok(()),
        (Ok(now), Was::File { .. }) if now.is_file() => Ok(()),
        (Ok(now), Was::Directory { .. }) if now.is_dir() => Ok(()),
        (Ok(now), _) if now.is_dir() && reruns_children => fs::remove_dir_all(path),
        (Ok(now), _) if now.is_dir() => fs::remove_dir(path),
        (Ok(_), _) => fs::remove_file(path),
    }
}

fn remake(path: &Path, was: &Was) -> io::Result<()> {
    match (was, fs::symlink_metadata(path)) {
        (Was::Directory { .. }, Err(_)) => fs::create_dir(path),
        (Was::Link(target), _) => std::os::unix::fs::symlink(target, path),
        (Was::File { .. }, Err(_)) => File::create(path).map(drop),
        (Was::File { .. }, Ok(now)) if now.permissions().readonly() => {
            fs::set_permissions(path, Permissions::from_mode(0o600))
        }
        _ => Ok(()),
    }
}

fn refill(path: &Path, record: &Record) -> io::Result<()> {
    let file = OpenOptions::new().write(true).open(path)?;
    match record {
        Record::Name(_, Was::File { length, .. }) => file.set_len(*length),
        Record::Bytes(_, offset, bytes) => file.write_all_at(bytes, *offset),
        _ => Ok(()),
    }
}

/// A job that goes back to its start inherits the descriptor again.
fn set_offset(number: RawFd, offset: u64) -> io::Result<()> {
    let own = passed_on().find(|it| it.as_raw_fd() == number);
    own.map_or(Ok(()), |file| Ok(seek(file, SeekFrom::Start(offset)).map(drop)?))
}

fn seal(path: &Path, was: &Was) -> io::Result<()> {
    match *was {
        Was::File { mode, .. } | Was::Directory { mode } if fs::metadata(path)?.mode() != mode => {
            fs::set_permissions(path, Permissions::from_mode(mode))
        }
        _ => Ok(()),
    }
}

/// Those of these names that are on these disks, and exist. Any on a shared file system are flushed to it, and all if they
/// must be `durable`.
pub fn on_own_disks(places: impl IntoIterator<Item = Place>, disks: u64, durable: bool) -> BTreeSet<Place> {
    let is_kept = |place: &Place| {
        let parent = if durable { place.path().parent() } else { None };
        let paths = [place.path()].into_iter().chain(parent);
        for path in
            paths.filter(|path| (durable || place.disks.is_none()) && (path.is_file() || path.is_dir()))
        {
            let _ = File::open(path).and_then(|file| file.sync_all());
        }
        place.disks == Some(disks) && fs::symlink_metadata(place.path()).is_ok()
    };
    places.into_iter().filter(is_kept).collect()
}

/// Finds what must be recorded before each change on one machine, between two attempts at a checkpoint.
#[derive(Default)]
pub struct Recorder {
    pub interval: CheckpointId,
    disks: u64,
    /// The files that take the job's own output, which going back must not touch.
    outputs: Vec<PathBuf>,
    /// For each name that has been recorded: the length of its file then, and the pieces that have been too.
    known: BTreeMap<PathBuf, (Place, u64, BTreeSet<u64>)>,
    /// The inherited files whose offsets have been recorded, by device and inode.
    offsets: BTreeSet<(u64, u64)>,
    bytes: u64,
    has_given_up: bool,
    records: Vec<Record>,
}

impl Recorder {
    pub fn new(interval: CheckpointId, disks: u64, outputs: &[PathBuf]) -> Self {
        Self { interval, disks, outputs: outputs.into(), ..Self::default() }
    }

    /// The records that a change by this process needs.
    pub fn prepare(&mut self, pid: u32, change: Change) -> Vec<Record> {
        if !self.has_given_up
            && let Err(what) = self.record(pid, change)
        {
            self.has_given_up = true;
            self.records = vec![Record::Irreversible(what)];
        }
        std::mem::take(&mut self.records)
    }

    fn record(&mut self, pid: u32, change: Change) -> Result<(), String> {
        // A call on a name that cannot be resolved is about to fail.
        match change {
            Change::Irreversible(what) => Err(what),
            Change::Spawn => Err("ran another program".into()),
            Change::InheritedOffset(file) => {
                fs::metadata(format!("/proc/{pid}/fd/{file}"))
                    .iter()
                    .for_each(|file| self.save_offsets(file));
                Ok(())
            }
            Change::Bytes(file, bytes) => {
                fs::read_link(format!("/proc/{pid}/fd/{file}")).map_or(Ok(()), |path| self.save(&path, bytes))
            }
            Change::Creation(name) => resolve(pid, &name)
                .filter(|path| fs::symlink_metadata(path).is_err())
                .map_or(Ok(()), |path| self.save(&path, 0..0)),
            Change::Mode(name) => resolve(pid, &name).map_or(Ok(()), |path| self.save(&path, 0..0)),
            // A call that follows links empties the file, and leaves it its name.
            Change::Removal(name) if name.follows => {
                resolve(pid, &name).map_or(Ok(()), |path| self.save(&path, 0..u64::MAX))
            }
            Change::Removal(name) => resolve(pid, &name).map_or(Ok(()), |path| self.save_name(&path)),
            Change::Move(from, to) => resolve(pid, &from)
                .zip(resolve(pid, &to))
                .map_or(Ok(()), |(from, to)| self.save_both(&from, &to)),
        }
    }

    fn save_offsets(&mut self, file: &fs::Metadata) {
        if self.offsets.insert((file.dev(), file.ino())) {
            let own = passed_on()
                .filter(|it| fstat(it).is_ok_and(|it| (it.st_dev, it.st_ino) == (file.dev(), file.ino())));
            self.records.extend(own.filter_map(|it| Some(Record::Offset(it.as_raw_fd(), tell(it).ok()?))));
        }
    }

    /// For a name that is to lose what lies under it. That comes back as a copy, which no other name would lead to.
    fn save_name(&mut self, path: &Path) -> Result<(), String> {
        let which = match fs::symlink_metadata(path) {
            Ok(it) if it.is_file() && it.nlink() > 1 => "has hard links",
            Ok(it) if it.file_type().is_fifo() || it.file_type().is_socket() => "is a pipe or socket",
            _ => return self.save(path, 0..u64::MAX),
        };
        Err(format!("removed or renamed {}, which {which},", path.display()))
    }

    fn save_both(&mut self, from: &Path, to: &Path) -> Result<(), String> {
        self.save_name(from)?;
        self.save_name(to)?;
        if from.is_symlink() {
            return Ok(());
        }
        let entries = fs::read_dir(from).into_iter().flatten().flatten();
        entries.into_iter().try_for_each(|entry| self.save_both(&entry.path(), &to.join(entry.file_name())))
    }

    fn save(&mut self, path: &Path, bytes: Range<u64>) -> Result<(), String> {
        let explain =
            |error| format!("changed {}, of which no copy could be made ({error}),", path.display());
        if !self.known.contains_key(path) {
            let Some(was) = look_at(path).map_err(explain)? else { return Ok(()) };
            if self.outputs.iter().any(|output| output == path) {
                return Err(format!("changed {}, which takes the job's own output,", path.display()));
            }
            let is_shared = |it: rustix::fs::StatFs| SHARED_KINDS.contains(&it.f_type);
            let is_shared =
                path.ancestors().find_map(|it| rustix::fs::statfs(it).ok()).is_some_and(is_shared);
            let place = Place { disks: (!is_shared).then_some(self.disks), path: path.into() };
            let length = if let Was::File { length, .. } = was { length } else { 0 };
            self.known.insert(path.into(), (place.clone(), length, BTreeSet::new()));
            self.records.push(Record::Name(place, was));
        }
        let (place, length, saved) = self.known.get_mut(path).expect("it has been recorded");
        let bytes = bytes.start..bytes.end.min(*length);
        let pieces =
            if bytes.is_empty() { 0..0 } else { bytes.start / PIECE_BYTES..bytes.end.div_ceil(PIECE_BYTES) };
        for offset in pieces.filter(|&piece| saved.insert(piece)).map(|piece| piece * PIECE_BYTES) {
            let mut piece = vec![0; PIECE_BYTES.min(*length - offset) as usize];
            // What another machine has cut off or removed meanwhile, it has recorded first.
            match File::open(path).and_then(|file| file.read_at(&mut piece, offset)) {
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                count => piece.truncate(count.map_err(explain)?),
            }
            self.bytes += piece.len() as u64;
            if self.bytes > MAX_BYTES {
                return Err(format!("overwrote or removed more than {} MB of files", MAX_BYTES >> 20));
            }
            self.records.push(Record::Bytes(place.clone(), offset, piece.into()));
        }
        Ok(())
    }
}

/// What is under a name, unless it is a device or the like, which holds nothing to put back.
fn look_at(path: &Path) -> io::Result<Option<Was>> {
    Ok(match fs::symlink_metadata(path) {
        _ if path.starts_with("/proc") || path.starts_with("/sys") => None,
        // Going back removes what was recorded as missing, so a failure of the disk or the server must not count as that.
        Err(error) => match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Some(Was::Nothing),
            ErrorKind::PermissionDenied | ErrorKind::InvalidFilename => None,
            _ => return Err(error),
        },
        Ok(now) if now.is_file() => Some(Was::File { length: now.len(), mode: now.mode(), inode: now.ino() }),
        Ok(now) if now.is_dir() => Some(Was::Directory { mode: now.mode() }),
        Ok(now) if now.is_symlink() => Some(Was::Link(fs::read_link(path)?.into())),
        Ok(_) => None,
    })
}

/// The one absolute form of a process's name for something, which need not exist.
fn resolve(pid: u32, name: &Name) -> Option<PathBuf> {
    /// Linux follows no more.
    const MAX_LINKS: usize = 40;
    let start = if name.directory < 0 {
        format!("/proc/{pid}/cwd")
    } else {
        format!("/proc/{pid}/fd/{}", name.directory)
    };
    let mut path = Path::new(&start).join(&name.path);
    for _ in 0..MAX_LINKS {
        let mut parent = path.parent()?.canonicalize().ok()?;
        // By `/proc/self` the process means itself, and not its warden.
        if parent.starts_with(format!("/proc/{}", std::process::id())) {
            parent = parent.ends_with("fd").then(|| format!("/proc/{pid}/fd").into())?;
        }
        path = parent.join(path.file_name()?);
        match fs::read_link(&path) {
            Ok(target) if name.follows => path = parent.join(target),
            _ => return Some(path),
        }
    }
    None
}
