//! Finding what the undo log must have before each change on one machine.

use super::appends::{Account, FLOOD_GAP};
use super::links::{MAX_LINKS, links_of};
use super::locks::Locks;
use super::uncopied::Roll;
use super::{birth_of, sight, traits, versions};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Attempt, Birth, CheckpointId, Place, Reading, Record, Seen, Was};
use lockclock_sys::descriptor::{FIRST_PRIVATE, passed_on};
use lockclock_sys::warden::{Change, Name, is_systems};
use rustix::fs::{Mode, OFlags, fstat, tell};
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

/// Files are recorded in pieces of this size.
pub(super) const PIECE_BYTES: u64 = 64 << 10;
/// The most that one machine records between two checkpoints. Beyond that, the job cannot go back until the next.
const MAX_BYTES: u64 = 1 << 30;
/// A file that is renamed is copied only while that leaves the rest of those for files that are overwritten or removed.
const MAX_BYTES_FOR_MOVES: u64 = MAX_BYTES / 4 * 3;
/// The most inputs, further readers of those, and links that it records in that time. At half of that it asks for a checkpoint.
/// Beyond it, the job cannot go back until the next unless its files are trusted.
const MAX_READ: usize = 400_000;
/// The program waits while an input up to this length is hashed, for so many bytes in that time. Others are hashed later.
const PROMPT_FILE_BYTES: u64 = 32 << 20;
const PROMPT_BYTES: u64 = 128 << 20;
/// A longer input is never hashed whole, so it must keep its time.
const MAX_HASHED_BYTES: u64 = 4 << 30;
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

/// One machine's, in one incarnation.
#[derive(Default)]
pub struct Recorder {
    /// The attempt at a checkpoint that its records follow.
    pub interval: CheckpointId,
    disks: u64,
    /// The files that take the job's own output, which going back must not touch.
    outputs: Vec<PathBuf>,
    reruns_children: bool,
    known: BTreeMap<PathBuf, Known>,
    /// The inodes of the files that lay under those names.
    inodes: BTreeSet<u64>,
    /// The files that any machine has renamed [without a copy](super::uncopied).
    pub uncopied: Roll,
    /// The pieces that are in the log for good, under any name. Such a file needs none a second time.
    saved_pieces: SavedPieces,
    /// The inherited files whose offsets have been recorded, by device and inode.
    offsets: BTreeSet<(u64, u64)>,
    code: BTreeSet<OsString>,
    /// The files for which appends may have been claimed ahead.
    unsettled: BTreeSet<PathBuf>,
    /// The one whose claim is on its way to the log.
    claiming: Option<PathBuf>,
    /// The files that have been read, as they last were then, each with those who have read that.
    read: BTreeMap<PathBuf, (Reading, BTreeSet<WorkerId>)>,
    /// How many have counted against [`MAX_READ`].
    readings: usize,
    /// The links that have been recorded, each with what it said.
    links: BTreeSet<(OsString, OsString)>,
    /// The working directories that have been recorded.
    workplaces: BTreeSet<PathBuf>,
    /// The records of all those which the log lacks.
    unsent: Vec<Record>,
    unsent_since: Option<Instant>,
    /// The files that have yet to be hashed whole, and how much has been hashed while the program waited.
    unhashed: VecDeque<Reading>,
    promptly_hashed: u64,
    /// The names under which the log says that the job may put something.
    filled: BTreeSet<PathBuf>,
    /// The attempts that have records, and whose outcomes are not yet known.
    pending: BTreeMap<Attempt, Pending>,
    locks: Locks,
    bytes: u64,
    has_spawned: bool,
    has_noted_given: bool,
    lacks_names_since: Option<SystemTime>,
    /// The interval cannot be undone. Names are still recorded, since the next checkpoint must sync them.
    has_given_up: bool,
    records: Vec<Record>,
}

/// For an inode and the number of a piece, the devices and births of the files that have had that inode.
type SavedPieces = BTreeMap<(u64, u64), BTreeSet<(u64, Birth)>>;

/// A name that has been recorded.
struct Known {
    place: Place,
    /// Of its file then, and the pieces of that which have been recorded too.
    length: u64,
    pieces: BTreeSet<u64>,
    may_grow: bool,
    appends: Account,
}

/// What has been recorded for one attempt alone. Other calls record it anew, since it may yet be withdrawn.
#[derive(Default)]
struct Pending {
    known: BTreeMap<PathBuf, Known>,
    bytes: u64,
}

impl Recorder {
    /// How long after a change [`Self::settle`] is due, if no other has come.
    pub const SETTLING_TIME: Duration = FLOOD_GAP.saturating_mul(2);

    pub fn new(interval: CheckpointId, disks: u64, outputs: &[PathBuf], reruns_children: bool) -> Self {
        Self { interval, disks, outputs: outputs.into(), reruns_children, ..Self::default() }
    }

    /// Begins the next interval. It must have been settled.
    pub fn begin(&mut self, interval: CheckpointId) {
        *self = Self::new(interval, self.disks, &self.outputs, self.reruns_children);
    }

    /// The records of the inputs that these workers have open, as an interval begins. The job has `written` those files lately.
    pub fn note_open_files(
        &mut self,
        workers: impl Iterator<Item = (WorkerId, u32)>,
        written: &BTreeSet<PathBuf>,
    ) -> Vec<Record> {
        // All workers stand still.
        self.promptly_hashed = PROMPT_BYTES;
        for (worker, pid) in workers {
            self.note_workplace(pid);
            open_inputs(pid, written).for_each(|path| self.note_version(worker, path.clone(), &path));
        }
        self.promptly_hashed = 0;
        self.settle()
    }

    /// The records of the locks that these workers have as an interval begins, and of what those guard. All machines must have
    /// flushed their writes.
    pub fn note_held_locks(&self, workers: impl Iterator<Item = (WorkerId, u32)>) -> Vec<Record> {
        let mut records = Vec::new();
        for (reader, pid) in workers {
            for (file, lock) in super::locks::held_by((self.disks, pid)) {
                let target = Path::new(&lock.path);
                // Others may add to a log as soon as it is unlocked.
                if sight::flags_of(pid, file).is_some_and(|it| it & libc::O_APPEND == 0)
                    && !self.read.contains_key(target)
                    && let Some(version) = versions::version_of(target)
                {
                    let (place, target, seen) = (self.place_of(target), target.into(), self.seen_now());
                    records.push(Record::Read(Reading {
                        place,
                        links: Vec::new(),
                        target,
                        version,
                        reader,
                        seen,
                    }));
                }
                records.push(Record::Held(lock));
            }
        }
        records
    }

    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty()
    }

    pub fn has_unhashed(&self) -> bool {
        !self.unhashed.is_empty()
    }

    /// Hashes a piece of an input, and gives its record if that was the last. No file is open once this has returned, since
    /// that would keep a folder on a file server from being removed.
    pub fn hash_more(&mut self) -> Vec<Record> {
        let is_wanted = |it: &Reading| !self.has_given_up && !self.known.contains_key(Path::new(&it.target));
        let Some(reading) = self.unhashed.pop_front().filter(is_wanted) else { return Vec::new() };
        match versions::hash_more(reading.target.as_ref(), &reading.version) {
            Some(version) if version.whole.is_some() => {
                return vec![Record::Read(Reading { version, ..reading })];
            }
            Some(_) => self.unhashed.push_front(reading),
            None => {}
        }
        Vec::new()
    }

    /// Since when files may have been written in this interval whose names it does not know.
    pub fn lacks_names_since(&self) -> Option<SystemTime> {
        self.lacks_names_since
    }

    /// The records that a change by this worker needs.
    pub fn prepare(&mut self, worker: WorkerId, pid: u32, change: Change) -> Vec<Record> {
        if !self.has_given_up
            && let Some(obstacle) = sight::obstacle(pid, &change)
        {
            self.give_up(obstacle.into());
        }
        self.note_workplace(pid);
        match &change {
            Change::Creation(name)
            | Change::Directory(name)
            | Change::Mode(name)
            | Change::Removal(name)
            | Change::Follow(name) => self.note_links(pid, name),
            Change::Move(from, to) => [from, to].into_iter().for_each(|name| self.note_links(pid, name)),
            _ => {}
        }
        self.record(worker, pid, change);
        self.take_records()
    }

    /// The same for an attempt, which is then to be [kept](Self::keep) or [withdrawn](Self::withdraw).
    pub fn prepare_attempt(
        &mut self,
        attempt: Attempt,
        worker: WorkerId,
        pid: u32,
        change: Change,
    ) -> Vec<Record> {
        if let Change::Lock(file, how) = change {
            return self.locks.prepare(attempt, (self.disks, pid), file, how).into_iter().collect();
        }
        let (mut pending, mut is_any_tentative) = (Pending::default(), false);
        let mut records = self.prepare(worker, pid, change);
        for record in &mut records {
            match &*record {
                Record::Name(place, _) => pending.known.extend(self.known.remove_entry(place.path())),
                Record::Bytes(place, offset, bytes, inode)
                    if pending.known.contains_key(place.path()) && !self.uncopied.has_inode(*inode) =>
                {
                    self.saved_pieces.remove(&(*inode, offset / PIECE_BYTES));
                    pending.bytes += bytes.len() as u64
                }
                Record::Grown(place) if pending.known.contains_key(place.path()) => {}
                Record::Vacated { .. } | Record::Moved(..) | Record::Uncopied(..) => {}
                _ => continue,
            }
            *record = Record::Tentative(attempt, Box::new(record.clone()));
            is_any_tentative = true;
        }
        if is_any_tentative {
            self.pending.insert(attempt, pending);
        }
        records
    }

    /// The records of the locks that its workers no longer have.
    pub fn strike_off_locks(&mut self) -> Vec<Record> {
        self.locks.strike_off()
    }

    pub fn keep(&mut self, attempt: Attempt) -> Vec<Record> {
        let Pending { known, .. } = self.pending.remove(&attempt).unwrap_or_default();
        known.into_iter().for_each(|(path, known)| _ = self.known.entry(path).or_insert(known));
        self.locks.note_granted(attempt).into_iter().collect()
    }

    pub fn withdraw(&mut self, attempt: Attempt) -> Vec<Record> {
        let Some(pending) = self.pending.remove(&attempt) else { return self.locks.note_refused(attempt) };
        self.bytes -= pending.bytes;
        vec![Record::Withdrawn(attempt)]
    }

    fn take_records(&mut self) -> Vec<Record> {
        if !self.records.is_empty() || self.unsent_since.is_some_and(|it| it.elapsed() > Self::SETTLING_TIME)
        {
            self.unsent_since = None;
            self.records.append(&mut self.unsent);
        }
        std::mem::take(&mut self.records)
    }

    /// The record of the directory in which a worker begins.
    pub fn note_beginning(&mut self, pid: u32) -> Vec<Record> {
        self.note_workplace(pid);
        self.settle()
    }

    /// The records of the files that this machine's command was [given](super::given), unless they have been made.
    pub fn note_given(&mut self, machine: u16) -> Vec<Record> {
        if std::mem::replace(&mut self.has_noted_given, true) {
            Vec::new()
        } else {
            super::given::describe(machine)
        }
    }

    /// The records of a program and its libraries, of which `hash` gives the hashes.
    pub fn note_code(
        &mut self,
        paths: Vec<OsString>,
        hash: impl Fn(&OsString) -> Option<[u8; 32]>,
    ) -> Vec<Record> {
        let new = Vec::from_iter(paths.into_iter().filter(|path| self.code.insert(path.clone())));
        new.iter().filter_map(|path| Some(Record::Code(self.place_of(path.as_ref()), hash(path)?))).collect()
    }

    /// To be called when all members have its last records.
    pub fn note_logged(&mut self) {
        if let Some(known) = self.claiming.take().and_then(|path| self.known.get_mut(&path)) {
            known.appends.note_granted(Instant::now());
        }
    }

    pub fn is_settled(&self) -> bool {
        self.unsettled.is_empty() && self.unsent.is_empty()
    }

    /// The records that give back what has been claimed ahead, and those of reads.
    pub fn settle(&mut self) -> Vec<Record> {
        self.unsent_since = None;
        let give_back = |path: PathBuf| {
            let known = self.known.get_mut(&path)?;
            let unused = Some(known.appends.settle()).filter(|&unused| unused > 0)?;
            Some(Record::Appended { place: known.place.clone(), unused, length: 0, claimed: 0 })
        };
        std::mem::take(&mut self.unsettled)
            .into_iter()
            .filter_map(give_back)
            .chain(self.unsent.drain(..))
            .collect()
    }

    fn give_up(&mut self, what: String) {
        self.lacks_names_since.get_or_insert_with(SystemTime::now);
        if !std::mem::replace(&mut self.has_given_up, true) {
            self.records.retain(|record| matches!(record, Record::Name(..)));
            self.records.push(Record::Irreversible(what));
        }
    }

    fn record(&mut self, worker: WorkerId, pid: u32, change: Change) {
        // A call on a name that cannot be resolved is about to fail, and so is one that needs what is not there. Going
        // back would remove whatever another program put under such a name later.
        let any = |name: &Name| resolve(pid, name);
        let is_free =
            |path: &PathBuf| fs::symlink_metadata(path).is_err_and(|it| it.kind() == ErrorKind::NotFound);
        let existing = |name: &Name| any(name).filter(|path| !is_free(path));
        let link = |file: RawFd| format!("/proc/{pid}/fd/{file}");
        match change {
            Change::Look(_) | Change::Follow(_) | Change::Lock(..) => {}
            Change::Read(name) => any(&name).iter().for_each(|path| self.note_read(worker, pid, &name, path)),
            Change::Irreversible(what) => self.give_up(what),
            Change::Spawn if !self.reruns_children => self.give_up("ran another program".into()),
            Change::Spawn => {
                self.has_spawned = true;
                self.lacks_names_since.get_or_insert_with(SystemTime::now);
                self.records.push(Record::Spawned((self.disks, pid), SystemTime::now()));
            }
            Change::Reaped if self.has_spawned && self.reruns_children => {
                self.records.push(Record::Reaped((self.disks, pid), SystemTime::now()))
            }
            Change::Reaped => {}
            Change::InheritedOffset(file) => {
                fs::metadata(link(file)).iter().for_each(|it| self.save_offsets(it))
            }
            Change::Bytes(file, bytes) => fs::read_link(link(file)).iter().for_each(|path| {
                self.save(path, bytes.clone());
                if self.known.get(path).is_some_and(|it| bytes.is_empty() || bytes.end > it.length) {
                    self.let_grow(path);
                }
            }),
            Change::Append(file, bytes) => {
                fs::read_link(link(file)).iter().for_each(|path| self.claim(path, bytes.clone()))
            }
            Change::Creation(name) | Change::Directory(name) => any(&name).iter().for_each(|path| {
                if fs::symlink_metadata(path).is_err() {
                    self.save(path, 0..0);
                }
                self.note_filled(path);
            }),
            Change::Mode(name) => existing(&name).iter().for_each(|path| self.save(path, 0..0)),
            // A call that follows links empties or makes the file, and leaves it its name.
            Change::Removal(name) if name.follows => any(&name).iter().for_each(|path| {
                self.save(path, 0..u64::MAX);
                self.let_grow(path);
                self.note_filled(path);
            }),
            Change::Removal(name) => existing(&name).iter().for_each(|path| self.save_name(path)),
            Change::Move(from, to) => {
                existing(&from).zip(any(&to)).iter().for_each(|(from, to)| self.save_move(from, to))
            }
        }
    }

    fn save_offsets(&mut self, file: &fs::Metadata) {
        if self.offsets.insert((file.dev(), file.ino())) {
            let own = passed_on()
                .filter(|it| fstat(it).is_ok_and(|it| (it.st_dev, it.st_ino) == (file.dev(), file.ino())));
            self.records.extend(own.filter_map(|it| Some(Record::Offset(it.as_raw_fd(), tell(it).ok()?))));
        }
    }

    fn let_grow(&mut self, path: &Path) {
        if let Some(known) = self.known.get_mut(path)
            && !std::mem::replace(&mut known.may_grow, true)
            && !self.has_given_up
        {
            self.records.push(Record::Grown(known.place.clone()));
        }
    }

    /// For an append of these bytes, which begin at the file's end as the worker has seen it.
    fn claim(&mut self, path: &Path, bytes: Range<u64>) {
        self.save(path, 0..0);
        if let Some(known) = self.known.get_mut(path).filter(|it| !it.may_grow && !self.has_given_up)
            && let Some((unused, claimed)) = known.appends.spend(bytes.end - bytes.start, Instant::now())
        {
            self.records.push(Record::Appended {
                place: known.place.clone(),
                unused,
                length: bytes.start,
                claimed,
            });
            self.claiming = Some(path.into());
            if claimed > bytes.end - bytes.start {
                self.unsettled.insert(path.into());
            }
        }
    }

    /// For a name that is to lose what lies under it. That may come back as a copy, which no other name would lead to.
    fn save_name(&mut self, path: &Path) {
        self.vacate(path, 0..u64::MAX);
    }

    fn vacate(&mut self, path: &Path, bytes: Range<u64>) {
        let which = match fs::symlink_metadata(path) {
            Ok(it) if it.is_file() && it.nlink() > 1 => Some("has hard links"),
            Ok(it) if it.file_type().is_fifo() || it.file_type().is_socket() => Some("is a pipe or socket"),
            _ => None,
        };
        which
            .iter()
            .for_each(|it| self.give_up(format!("removed or renamed {}, which {it},", path.display())));
        self.save(path, bytes);
        if let (Some(known), Ok(it), false) =
            (self.known.get(path), fs::symlink_metadata(path), self.has_given_up)
        {
            let (place, birth) = (known.place.clone(), birth_of(&it));
            self.records.push(Record::Vacated { place, birth, has_bytes: it.is_file() && it.len() > 0 });
        }
    }

    fn note_filled(&mut self, path: &Path) {
        if !self.has_given_up && self.filled.insert(path.into()) {
            self.records.push(Record::Filled(path.into()));
        }
    }

    fn is_jobs(&self, path: &Path) -> bool {
        self.known.contains_key(path) || self.outputs.iter().any(|output| output == path)
    }

    /// The program need not wait for such a record. It goes with the next others, or when it has waited for a while.
    fn send_soon(&mut self, record: Record) {
        self.unsent.push(record);
        self.unsent_since.get_or_insert_with(Instant::now);
    }

    /// Whether there is room for one more such record.
    fn count_reading(&mut self) -> bool {
        self.readings += 1;
        if self.readings == MAX_READ / 2 {
            self.records.push(Record::ManyReadings);
        } else if self.readings == MAX_READ + 1 {
            self.records.push(Record::TooManyReadings(MAX_READ));
        }
        self.readings <= MAX_READ
    }

    fn seen_now(&self) -> Seen {
        Seen { disks: self.disks, time: SystemTime::now() }
    }

    fn note_workplace(&mut self, pid: u32) {
        let link = format!("/proc/{pid}/cwd");
        if self.workplaces.len() < MAX_READ
            && let Ok(path) = fs::read_link(&link)
            && self.workplaces.insert(path.clone())
            && let Ok(status) = fs::metadata(link)
        {
            self.send_soon(Record::Workplace(path.into(), status.ino(), self.seen_now()));
        }
    }

    fn note_links(&mut self, pid: u32, name: &Name) {
        let Some(path) = unresolved(pid, name).filter(|_| !self.has_given_up) else { return };
        let seen = self.seen_now();
        for (link, text) in links_of(path.parent().filter(|_| !name.follows).unwrap_or(&path)) {
            let path = Path::new(&link);
            if !is_systems(path)
                && !self.is_jobs(path)
                && !self.links.contains(&(link.clone(), text.clone()))
                && self.count_reading()
            {
                self.links.insert((link.clone(), text.clone()));
                let disks = self.place_of(path.parent().unwrap_or(path)).disks;
                self.send_soon(Record::Link(Place { disks, path: link }, text, seen));
            }
        }
    }

    fn note_read(&mut self, worker: WorkerId, pid: u32, name: &Name, target: &Path) {
        if self.is_jobs(target) || target.is_dir() {
            return self.note_links(pid, name);
        }
        self.note_version(worker, unresolved(pid, name).unwrap_or(target.into()), target);
    }

    fn note_version(&mut self, reader: WorkerId, path: PathBuf, target: &Path) {
        if self.is_jobs(target) || is_systems(target) || self.has_given_up {
            return;
        }
        let seen = self.seen_now();
        if let Some((last, readers)) = self.read.get_mut(&path)
            && last.target == target
            && fs::metadata(target).is_ok_and(|it| versions::is_untouched(&it, &last.version))
        {
            // Each may go to another machine, and find another copy there.
            if last.place.disks.is_some() && readers.insert(reader) {
                let reading = Reading { reader, ..last.clone() };
                if self.count_reading() {
                    self.send_soon(Record::Read(reading));
                }
            }
            return;
        } else if self.readings > MAX_READ {
            return;
        }
        // What cannot be looked at or read here, the program cannot read either.
        let Some(mut version) = versions::version_of(target) else { return };
        if !self.read.contains_key(&path) && !self.count_reading() {
            return;
        }
        if version.whole.is_none()
            && version.length <= PROMPT_FILE_BYTES
            && self.promptly_hashed < PROMPT_BYTES
        {
            self.promptly_hashed += version.length;
            while version.whole.is_none()
                && let Some(further) = versions::hash_more(target, &version)
            {
                version = further;
            }
        }
        // A link may lie on this machine's own disk, wherever it leads.
        let (disks, links) = if path == target {
            (self.place_of(target).disks, Vec::new())
        } else {
            (Some(self.disks), links_of(&path))
        };
        let reading = Reading {
            place: Place { disks, path: path.clone().into() },
            links,
            target: target.into(),
            version,
            reader,
            seen,
        };
        self.read.insert(path, (reading.clone(), [reader].into()));
        if version.whole.is_none() && version.length <= MAX_HASHED_BYTES && self.unhashed.len() < MAX_READ {
            self.unhashed.push_back(reading.clone());
        }
        self.send_soon(Record::Read(reading));
    }

    fn save_move(&mut self, from: &Path, to: &Path) {
        self.save_both(from, to);
        // A file that the job has made since is removed anyway.
        if let (Some(known), Ok(it)) = (self.known.get(from), fs::symlink_metadata(from))
            && (it.is_dir() || self.inodes.contains(&it.ino()) || self.uncopied.has_inode(it.ino()))
            && !(to.starts_with(from) || from.starts_with(to) || self.has_given_up)
        {
            self.records.push(Record::Moved(known.place.clone(), birth_of(&it), to.into()));
        }
    }

    fn save_both(&mut self, from: &Path, to: &Path) {
        let bytes = if self.leave_uncopied(from, to) { 0..0 } else { 0..u64::MAX };
        self.vacate(from, bytes);
        self.save_name(to);
        self.note_filled(to);
        // Even an empty file may be written under its new name, and then come back with those bytes.
        self.let_grow(from);
        self.let_grow(to);
        if !from.is_symlink() {
            let entries = fs::read_dir(from).into_iter().flatten().flatten();
            entries.for_each(|entry| self.save_both(&entry.path(), &to.join(entry.file_name())));
        }
    }

    /// Records that a file is to be renamed without a copy, if it has been before, or if there is too little room for one.
    fn leave_uncopied(&mut self, from: &Path, to: &Path) -> bool {
        self.save(from, 0..0);
        let file = |path| fs::symlink_metadata(path).ok().filter(fs::Metadata::is_file);
        let (Some(known), Some(now), false) = (self.known.get_mut(from), file(from), self.has_given_up)
        else {
            return false;
        };
        let unsaved = known.length.saturating_sub(known.pieces.len() as u64 * PIECE_BYTES);
        let bytes = self.bytes + unsaved + file(to).map_or(0, |it| it.len());
        let is_too_large = unsaved > 0 && bytes > MAX_BYTES_FOR_MOVES;
        let needed = self.uncopied.length_of(&now).or(is_too_large.then_some(known.length));
        if let Some(length) = needed {
            // Its bytes go by its inode from now on, and the next file to have this name is a new one.
            known.length = 0;
            self.uncopied.add((birth_of(&now), length));
            self.records.push(Record::Uncopied(known.place.clone(), birth_of(&now), length));
        }
        needed.is_some()
    }

    fn place_of(&self, path: &Path) -> Place {
        let kind = path.ancestors().find_map(|it| rustix::fs::statfs(it).ok()).map(|it| it.f_type);
        let is_shared = kind.is_some_and(|kind| SHARED_KINDS.contains(&kind));
        Place { disks: (!is_shared).then_some(self.disks), path: path.into() }
    }

    fn save(&mut self, path: &Path, bytes: Range<u64>) {
        let saved = self.learn(path).and_then(|()| self.save_pieces(path, bytes.clone()));
        let saved = saved.and_then(|()| self.save_uncopied(path, path, bytes));
        self.check(path, saved);
    }

    fn check(&mut self, path: &Path, saved: io::Result<()>) {
        if let Err(error) = saved {
            self.give_up(format!("changed {}, of which no copy could be made ({error}),", path.display()));
        } else if self.bytes > MAX_BYTES {
            self.give_up(format!("overwrote or removed more than {} MB of files", MAX_BYTES >> 20));
        }
    }

    /// To follow [`Self::prepare`] for a write: an uncopied file may have been renamed while that looked for it by name.
    pub fn prepare_write(&mut self, pid: u32, file: RawFd, bytes: Range<u64>) -> Vec<Record> {
        let link = PathBuf::from(format!("/proc/{pid}/fd/{file}"));
        if !self.uncopied.is_empty()
            && let Ok(path) = fs::read_link(&link)
        {
            let saved = self.save_uncopied(&path, &link, bytes);
            self.check(&path, saved);
        }
        std::mem::take(&mut self.records)
    }

    /// Records these bytes of what `source` leads to under `path`, if that is an uncopied file.
    fn save_uncopied(&mut self, path: &Path, source: &Path, bytes: Range<u64>) -> io::Result<()> {
        if self.uncopied.is_empty() || self.has_given_up || bytes.is_empty() {
            return Ok(());
        }
        let found = if source == path { super::look(path)? } else { Some(fs::metadata(source)?) };
        let Some(needed) = found.and_then(|it| self.uncopied.length_of(&it)) else { return Ok(()) };
        let file = File::open(source)?;
        let (now, place) = (file.metadata()?, self.place_of(path));
        for piece in pieces_of(bytes, now.len().min(needed)) {
            if self.bytes <= MAX_BYTES && note_piece(&mut self.saved_pieces, &now, piece) {
                let offset = piece * PIECE_BYTES;
                let old = read_from(&file, offset..now.len().min(offset + PIECE_BYTES))?;
                self.bytes += old.len() as u64;
                self.records.push(Record::Bytes(place.clone(), offset, Arc::new(old.into()), now.ino()));
            }
        }
        Ok(())
    }

    fn learn(&mut self, path: &Path) -> io::Result<()> {
        if self.known.contains_key(path) {
            return Ok(());
        }
        let Some(was) = look_at(path)? else { return Ok(()) };
        if self.outputs.iter().any(|output| output == path) {
            self.give_up(format!("changed {}, which takes the job's own output,", path.display()));
        }
        let (place, mut length) = (self.place_of(path), 0);
        if let Was::File(its, traits) = &was {
            length = *its;
            self.inodes.insert(traits.inode);
        }
        let (pieces, may_grow, appends) = Default::default();
        self.known.insert(path.into(), Known { place: place.clone(), length, pieces, may_grow, appends });
        self.records.push(Record::Name(place, was));
        Ok(())
    }

    fn save_pieces(&mut self, path: &Path, bytes: Range<u64>) -> io::Result<()> {
        let Some(known) = self.known.get_mut(path).filter(|_| !self.has_given_up) else { return Ok(()) };
        let pieces = pieces_of(bytes, known.length);
        for offset in pieces.filter(|&piece| known.pieces.insert(piece)).map(|piece| piece * PIECE_BYTES) {
            // What another machine has cut off, removed or replaced meanwhile, it has recorded first.
            let Some((piece, file)) = read_piece(path, offset..known.length.min(offset + PIECE_BYTES))?
            else {
                break;
            };
            self.bytes += piece.len() as u64;
            if self.bytes > MAX_BYTES {
                break;
            }
            if piece.len() as u64 == PIECE_BYTES {
                note_piece(&mut self.saved_pieces, &file, offset / PIECE_BYTES);
            }
            self.records.push(Record::Bytes(known.place.clone(), offset, Arc::new(piece.into()), file.ino()));
        }
        Ok(())
    }
}

/// Notes that a piece of a file is recorded, and tells whether that is new.
fn note_piece(saved: &mut SavedPieces, file: &fs::Metadata, piece: u64) -> bool {
    saved.entry((file.ino(), piece)).or_default().insert((file.dev(), birth_of(file)))
}

/// The numbers of the pieces that have these bytes of a file of this length.
fn pieces_of(bytes: Range<u64>, length: u64) -> Range<u64> {
    let bytes = bytes.start..bytes.end.min(length);
    if bytes.is_empty() { 0..0 } else { bytes.start / PIECE_BYTES..bytes.end.div_ceil(PIECE_BYTES) }
}

/// The files that a process has open and may read, but for those that it compares itself.
///
/// A worker compares only what it cannot write, so a small one of those needs no record. Fortran opens even its inputs for
/// writing too. Such a file is no input if it has been `written`, and another machine may have yet to flush its part.
fn open_inputs(pid: u32, written: &BTreeSet<PathBuf>) -> impl Iterator<Item = PathBuf> {
    let input = move |number: RawFd| {
        if !(libc::STDERR_FILENO + 1..FIRST_PRIVATE).contains(&number) {
            return None;
        }
        let link = format!("/proc/{pid}/fd/{number}");
        let status = fs::metadata(&link).ok().filter(fs::Metadata::is_file)?;
        let (path, flags) = (fs::read_link(link).ok()?, sight::flags_of(pid, number)?);
        let is_input = match flags & libc::O_ACCMODE {
            libc::O_RDONLY => flags & libc::O_PATH == 0 && status.len() > versions::SMALL_BYTES,
            libc::O_RDWR => flags & libc::O_APPEND == 0 && !written.contains(&path),
            _ => false,
        };
        (is_input && path.is_absolute()).then_some(path)
    };
    // A process that cannot be looked into cannot be saved either.
    sight::descriptors_of(pid).filter_map(input)
}

/// The absolute form of a process's name, with its links still in it, unless it is the system's.
fn unresolved(pid: u32, name: &Name) -> Option<PathBuf> {
    let mut path = PathBuf::from(&name.path);
    if path.is_relative() {
        // A directory that has been removed leads to no file by a name that could be used again.
        path = sight::as_seen_by(pid, &Name { path: ".".into(), ..*name }).canonicalize().ok()?.join(path);
    }
    (!is_systems(&path)).then(|| PathBuf::from_iter(path.components()))
}

/// As many of these bytes as the file has, and its status, if a file is still under that name.
fn read_piece(path: &Path, bytes: Range<u64>) -> io::Result<Option<(Vec<u8>, fs::Metadata)>> {
    // Opening a named pipe would wait, or wake its writer.
    if super::look(path)?.is_none_or(|it| !it.is_file()) {
        return Ok(None);
    }
    let file = match rustix::fs::open(path, OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT | Errno::LOOP) => return Ok(None),
        file => File::from(file?),
    };
    Ok(Some((read_from(&file, bytes)?, file.metadata()?)))
}

fn read_from(file: &File, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let (mut piece, mut filled) = (vec![0; (bytes.end - bytes.start) as usize], 0);
    while let count @ 1.. = file.read_at(&mut piece[filled..], bytes.start + filled as u64)? {
        filled += count;
    }
    piece.truncate(filled);
    Ok(piece)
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
        Ok(now) if now.is_file() => Some(Was::File(now.len(), traits::read(path, &now)?)),
        Ok(now) if now.is_dir() => Some(Was::Directory(traits::read(path, &now)?)),
        Ok(now) if now.is_symlink() => Some(Was::Link(fs::read_link(path)?.into())),
        Ok(_) => None,
    })
}

/// The one absolute form of a process's name for something, which need not exist.
pub fn resolve(pid: u32, name: &Name) -> Option<PathBuf> {
    let mut path = sight::as_seen_by(pid, name);
    for (own, its) in [("/proc/self", ""), ("/proc/thread-self", ""), ("/dev/fd", "fd")] {
        if let Ok(rest) = path.strip_prefix(own) {
            path = Path::new(&format!("/proc/{pid}")).join(its).join(rest);
        }
    }
    for _ in 0..MAX_LINKS {
        if path.ends_with("..") {
            return path.canonicalize().ok();
        }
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

#[cfg(test)]
mod tests {
    use super::super::look;
    use super::*;

    fn name(folder: &Path, last: &str) -> Name {
        Name { directory: libc::AT_FDCWD, path: folder.join(last).into(), follows: false }
    }

    /// How many pieces a machine records for a change.
    fn pieces_for(machine: &mut Recorder, change: Change) -> usize {
        let records = machine.prepare(WorkerId(0), std::process::id(), change);
        records.iter().filter(|it| matches!(it, Record::Bytes(..))).count()
    }

    #[test]
    fn no_piece_of_a_file_that_is_renamed_without_a_copy_is_recorded_twice() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, mut machine, mut other) = (folder.path(), Recorder::default(), Recorder::default());
        let file = File::create(folder.join("draft")).unwrap();
        file.set_len(4 * PIECE_BYTES).unwrap();
        machine.bytes = MAX_BYTES_FOR_MOVES;
        assert_eq!(pieces_for(&mut machine, Change::Bytes(file.as_raw_fd(), 0..1)), 1);
        assert_eq!(pieces_for(&mut machine, Change::Move(name(folder, "draft"), name(folder, "ready"))), 0);
        let birth = birth_of(&file.metadata().unwrap());
        fs::rename(folder.join("draft"), folder.join("ready")).unwrap();
        other.uncopied.add((birth, 4 * PIECE_BYTES));
        assert_eq!(pieces_for(&mut other, Change::Removal(name(folder, "ready"))), 4);
        file.set_len(8 * PIECE_BYTES).unwrap();
        assert_eq!(pieces_for(&mut machine, Change::Removal(name(folder, "ready"))), 3);
    }

    #[test]
    fn a_new_file_that_has_such_a_ones_inode_needs_no_record() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, mut machine) = (folder.path(), Recorder::default());
        assert_eq!(pieces_for(&mut machine, Change::Creation(name(folder, "next"))), 0);
        fs::write(folder.join("next"), "new").unwrap();
        let birth = birth_of(&fs::metadata(folder.join("next")).unwrap());
        machine.uncopied.add((Birth { time: Some(SystemTime::UNIX_EPOCH), ..birth }, 3));
        // Not every file system can tell them apart.
        let needed = usize::from(birth.time.is_none());
        assert_eq!(pieces_for(&mut machine, Change::Removal(name(folder, "next"))), needed);
    }

    #[test]
    fn a_checkpoint_is_asked_for_before_readings_are_left_out_and_going_back_is_refused_after() {
        let (folder, mut machine) = (tempfile::tempdir().unwrap(), Recorder::default());
        let mut log = lockclock_protocol::restart::UndoLog::default();
        let mut read_as = |number: usize| {
            fs::write(folder.path().join(number.to_string()), "").unwrap();
            let change = Change::Read(name(folder.path(), &number.to_string()));
            machine.readings = number - 1;
            log.add(machine.interval, machine.prepare(WorkerId(0), std::process::id(), change));
            let is_due = log.records().any(|it| matches!(it, Record::ManyReadings));
            (is_due, super::super::check_inputs(&log, Default::default(), |_| true).is_ok())
        };
        let outcomes = [1, MAX_READ / 2, MAX_READ, MAX_READ + 1].map(&mut read_as);
        assert_eq!(outcomes, [(false, true), (true, true), (true, true), (true, false)]);
    }

    /// A name with a zero in it stands for any failure to look, such as `ESTALE`.
    #[test]
    fn a_failure_to_look_is_not_taken_for_a_missing_file() {
        let (missing, failing) = (Path::new("/no such file"), Path::new("/no\0answer"));
        assert!(matches!(look_at(missing), Ok(Some(Was::Nothing))) && matches!(look(missing), Ok(None)));
        assert!(look_at(failing).is_err() && look(failing).is_err());
    }
}
