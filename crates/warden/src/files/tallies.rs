//! The files that have a machine's part of the [tally](lockclock_protocol::restart::tally), and the tokens that tell a backup.
//!
//! Why it is safe. A tally lies on the same mount as its files, so whoever can put those back can read it. An entry has left the machine
//! before its call may be made. With `--data` it is on the disk by then, unless the job has made the file itself.
//!
//! A *token* is an empty file outside `--data`, which is removed when the job goes on from its log. So a backup of `--data` names
//! tokens that are gone.

use super::names::{is_local, keeps_writes};
use super::stash::{Stashes, hiding_places, new_name};
use super::{FIRST_DIRECTORY, caches, stash};
use lockclock_protocol::restart::tally::{Deed, Entry, Time};
use lockclock_protocol::restart::{Record, TallyFile, UndoLog};
use rustix::fs::{AtFlags, CWD, StatxFlags, fstatfs, statx};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// With `--data`, no call is made later than this after the last entry that is on the disk.
pub const SYNC_GAP: Duration = Duration::from_secs(1);
/// Asks for an id that no later mount is given. Kernels before 6.8 ignore it.
const STATX_MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// One machine's, in one interval, by their mounts. A mount has none if no file can be made on it.
#[derive(Default)]
pub struct Tallies {
    sheets: BTreeMap<u64, Option<Arc<Sheet>>>,
    tokens: BTreeMap<u64, Option<Arc<File>>>,
}

/// A tally that is being written.
pub struct Sheet {
    file: File,
    /// Whether its machine may be lost with writes that others could otherwise read.
    keeps_writes: bool,
    pub is_on_fuse: bool,
    is_durable: bool,
    state: Mutex<SheetState>,
}

struct SheetState {
    /// Where the next entry goes. None once one could not be written, since no reader would get past that.
    end: Option<u64>,
    /// The call whose [`Entry::Bytes`] is the last entry, and where that begins.
    spare: Option<(u64, u64)>,
    /// None until the disk has an entry.
    synced_at: Option<Instant>,
}

pub fn mount_of(path: &Path) -> Option<u64> {
    let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, STATX_MNT_ID_UNIQUE | StatxFlags::MNT_ID).ok()?;
    Some(status.stx_mnt_id)
}

/// Stands for this kernel since it was booted.
fn boot() -> u64 {
    crc32fast::hash(&fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()).into()
}

/// Makes a file on this mount, in the `first` folder or as high above the `original` as it can.
fn create(mount: u64, original: &Path, first: Option<&Path>, is_durable: bool) -> Option<(PathBuf, File)> {
    let (name, folders) =
        (new_name(), first.into_iter().chain(hiding_places(original, FIRST_DIRECTORY.as_deref())));
    let (path, file) = folders.filter(|it| mount_of(it) == Some(mount)).find_map(|folder| {
        let file = File::options().write(true).create_new(true).mode(0o600).open(folder.join(&name));
        Some((folder.join(&name), file.ok()?))
    })?;
    if is_durable && super::sync([&*path].into_iter(), true).is_err() {
        stash::remove([&path]);
        return None;
    }
    Some((path, file))
}

impl Tallies {
    /// The tally for a file on this mount. If it is new, that is added to the `records`.
    pub fn sheet(
        &mut self,
        (original, mount): (&Path, u64),
        disks: u64,
        stashes: &mut Stashes,
        records: &mut Vec<Record>,
    ) -> Option<Arc<Sheet>> {
        let make = || {
            let is_durable = stashes.data.is_some();
            let (path, file) = create(mount, original, stashes.home(), is_durable)?;
            let (cache, keeps_writes) =
                ((is_durable && is_local(&path)).then(|| [boot(), mount]), keeps_writes(&path));
            records.push(Record::Tally(Box::new(TallyFile { path: path.clone().into(), disks, cache })));
            stashes.note_new(path);
            let state = SheetState { end: Some(0), spare: None, synced_at: None }.into();
            let is_on_fuse = fstatfs(&file).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC);
            Some(Arc::new(Sheet { file, keeps_writes, is_on_fuse, is_durable, state }))
        };
        self.sheets.entry(mount).or_insert_with(make).clone()
    }

    /// The same for the token, if the job has `--data`.
    pub fn token(
        &mut self,
        (original, mount): (&Path, u64),
        stashes: &mut Stashes,
        records: &mut Vec<Record>,
    ) -> Option<Arc<File>> {
        stashes.data.as_ref()?;
        let make = || {
            let (path, file) = create(mount, original, None, true)?;
            records.push(Record::Token(path.clone().into()));
            stashes.note_new(path);
            Some(Arc::new(file))
        };
        self.tokens.entry(mount).or_insert_with(make).clone()
    }
}

impl Sheet {
    /// Adds entries. If they `must_last`, it returns only when they are on the disk.
    pub fn add(&self, entries: &[Entry], must_last: bool) -> io::Result<()> {
        let mut state = self.state.lock().expect("a panic aborts");
        let (mut start, mut frames) = (state.end.take().ok_or(ErrorKind::StorageFull)?, Vec::new());
        for entry in entries {
            match (entry, state.spare.take()) {
                (Entry::Bytes(id, _), _) => state.spare = Some((*id, start + frames.len() as u64)),
                (Entry::Ended(id, ..), Some((its, offset))) if *id == its && frames.is_empty() => {
                    start = offset
                }
                _ => {}
            }
            frames.append(&mut entry.frame(start + frames.len() as u64));
        }
        self.file.write_all_at(&frames, start)?;
        if must_last || self.is_durable && state.synced_at.is_none_or(|it| it.elapsed() > SYNC_GAP) {
            state.synced_at = Some(Instant::now());
            self.file.sync_data()?;
        } else if matches!(entries, [Entry::Begun(..), ..]) {
            self.send()?;
        }
        state.end = Some(start + frames.len() as u64);
        Ok(())
    }

    /// Sends a file's server what has been added, and does not wait for its disk.
    pub fn send(&self) -> io::Result<()> {
        if self.is_on_fuse {
            // Its server hears of each `close`, and of nothing less.
            return self.file.try_clone().map(drop);
        }
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: it takes no pointer.
        let has_failed =
            self.keeps_writes && unsafe { libc::sync_file_range(self.file.as_raw_fd(), 0, 0, flags) } != 0;
        if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    }
}

/// What the tallies say that this machine finds.
#[derive(Default)]
pub struct Tally {
    /// By their bursts.
    pub deeds: BTreeMap<u64, Vec<Deed>>,
    /// If one's disk may have lost its power: the time of the last entry that is left.
    pub cut_short: Option<Time>,
    /// One that it does not find.
    pub missing: Option<PathBuf>,
}

impl Tally {
    /// Another mount of the same kernel's counts as a new one only for a job that `is_resumed`. Before, it is another container's.
    pub fn read(records: &[Record], is_resumed: bool) -> io::Result<Self> {
        let (mut tally, mut entries, mut logged) = (Self::default(), Vec::new(), Vec::new());
        for record in records {
            match record {
                Record::Tally(file) => {
                    let path = Path::new(&file.path);
                    caches::renew([path]);
                    let Some(bytes) = stash::read(path)? else {
                        tally.missing = Some(path.into());
                        continue;
                    };
                    let own = Vec::from_iter(Entry::all_in(&bytes));
                    let is_new =
                        |[its, mount]: [u64; 2]| its != boot() || is_resumed && mount_of(path) != Some(mount);
                    if file.cache.is_some_and(is_new) {
                        tally.cut_short =
                            own.iter().filter_map(Entry::time).chain(tally.cut_short).max().or(Some(0));
                    }
                    entries.extend(own.into_iter().map(|it| (file.disks, it)));
                }
                Record::Tallied(disks, entry) => logged.push((*disks, (**entry).clone())),
                _ => {}
            }
        }
        for deed in Deed::all_of(entries.into_iter().chain(logged)) {
            tally.deeds.entry(deed.call.burst).or_default().push(deed);
        }
        Ok(tally)
    }
}

/// Whether it is proved that the job has not gone on from this log: a token is there, and none knows of a later burst.
pub fn is_latest(log: &UndoLog) -> bool {
    let token = |it: &Record| if let Record::Token(path) = it { Some(PathBuf::from(path)) } else { None };
    let (tokens, bursts) = (Vec::from_iter(log.outstanding().filter_map(token)), log.records());
    let bursts =
        bursts.filter_map(|it| if let Record::Writing(it) = it { Some(it.id.to_le_bytes()) } else { None });
    caches::renew(tokens.iter().map(PathBuf::as_path));
    let (found, bursts) = (tokens.iter().filter_map(|it| stash::read(it).ok()?), BTreeSet::from_iter(bursts));
    let found = Vec::from_iter(found);
    !found.is_empty() && found.iter().all(|it| it.first_chunk().is_none_or(|id| bursts.contains(id)))
}

/// Removes the tallies and tokens from before the files were last put back. The job is about to go on.
pub fn remove_old(log: &UndoLog) {
    let name = |record: &Record| match record {
        Record::Tally(file) => Some(PathBuf::from(&file.path)),
        Record::Token(path) => Some(path.into()),
        _ => None,
    };
    let old = log.records().rev().skip_while(|it| !matches!(it, Record::PutBack));
    stash::remove(&Vec::from_iter(old.filter_map(name)));
}
