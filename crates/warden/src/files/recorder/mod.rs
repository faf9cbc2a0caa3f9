//! Finding what the undo log must have before each change on one machine.

mod bursts;
mod children;
mod contents;
mod looks;
mod readings;
mod takings;
#[cfg(test)]
mod tests;
mod unlogged;
mod writes;

use contents::PIECE_BYTES;

use super::drafts::{self, Drafts};
use super::locks::Locks;
use super::names::{is_posix, place_of, resolve};
use super::staged::Staged;
use super::stash::Stashes;
use super::uncopied::Roll;
use super::{caches, sight};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{
    Attempt, Birth, CheckpointId, Place, RAN_A_CHILD, Reading, Record, Version, Was,
};
use lockclock_sys::descriptor::passed_on;
use lockclock_sys::warden::{Change, Name};
use rustix::fs::{fstat, tell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

/// A burst waits for its next call no longer than if so many files were being written.
const MOST_TURNS: usize = 50;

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
    /// The files that have been empty and had one name when they were written to. The log lacks none of their old bytes.
    once_empty: BTreeSet<Birth>,
    /// The files that any machine has renamed [without a copy](super::uncopied).
    pub uncopied: Roll,
    /// The pieces that are in the log for good, under any name. Such a file needs none a second time.
    saved_pieces: SavedPieces,
    /// The inherited files whose offsets have been recorded, by device and inode.
    offsets: BTreeSet<(u64, u64)>,
    code: BTreeSet<OsString>,
    /// The files that have been read, as they last were then, each with those who have read that.
    read: BTreeMap<PathBuf, (Reading, BTreeSet<WorkerId>)>,
    /// As [`to_be_remade`](super::to_be_remade) has given them.
    pub to_be_remade: BTreeMap<PathBuf, Version>,
    pub drafts: Drafts,
    pub staged: Staged,
    /// Why the job must stop: it is about to use one of either as it is.
    pub objection: Option<String>,
    /// How many have counted against [`readings::MAX_READ`].
    readings: usize,
    /// The links that have been recorded, each with what it said.
    links: BTreeSet<(OsString, OsString)>,
    /// The working directories that have been recorded.
    workplaces: BTreeSet<PathBuf>,
    /// The records of all those which the log lacks.
    unsent: Vec<Record>,
    unsent_since: Option<Instant>,
    /// How many of those it has [in advance](Record::Advance).
    advanced: usize,
    /// The inputs that have been recorded as [`Record::Overhung`].
    overhung: BTreeSet<PathBuf>,
    /// The files that have yet to be hashed whole, and how much has been hashed while the program waited.
    unhashed: VecDeque<Reading>,
    promptly_hashed: u64,
    /// Those that are too long for that.
    vast: VecDeque<Reading>,
    /// The names under which the log says that the job may put something.
    filled: BTreeSet<PathBuf>,
    /// The attempts that have records, and whose outcomes are not yet known.
    pending: BTreeMap<Attempt, Pending>,
    bursts: bursts::Bursts,
    writes: writes::Writes,
    locks: Locks,
    /// The file whose lock has just been refused.
    pub refused: Option<OsString>,
    /// The name that the last change was to make, if something that the log does not know had that.
    taken: Option<PathBuf>,
    looks: looks::Looks,
    pub sections: super::sections::Sections,
    /// The old bytes that it has recorded, and those of them that take memory.
    bytes: u64,
    unstashed_bytes: u64,
    /// Beyond so many of those, the rest go to a [stash](super::stash).
    most_unstashed: u64,
    pub stashes: Stashes,
    has_spawned: bool,
    children: children::Work,
    has_noted_given: bool,
    /// Whether the log has its [`Record::Warden`].
    pub is_introduced: bool,
    lacks_names_since: Option<SystemTime>,
    /// The interval cannot be undone. Names are still recorded, since the next checkpoint must sync them.
    has_given_up: bool,
    /// Once the log has been dropped: how many names it may know before it looks for those that it can [forget](unlogged).
    next_sweep: Option<usize>,
    records: Vec<Record>,
}

/// For an inode and the number of a piece, the devices and births of the files that have had that inode.
type SavedPieces = BTreeMap<(u64, u64), BTreeSet<(u64, Birth)>>;

/// A name that has been recorded.
struct Known {
    place: Place,
    was: Was,
    /// Of its file then, and the pieces of that which have been recorded too.
    length: u64,
    pieces: rangemap::RangeSet<u64>,
    may_grow: bool,
    /// Its mount, once that has been asked for.
    mount: Option<Option<u64>>,
    is_local: bool,
    keeps_writes: bool,
}

/// What has been recorded for one attempt alone. Other calls record it anew, since it may yet be withdrawn.
#[derive(Default)]
struct Pending {
    known: BTreeMap<PathBuf, Known>,
    bytes: u64,
    is_marked: bool,
}

impl Recorder {
    /// How long after a change [`Self::settle`] is due, if no other has come.
    pub const SETTLING_TIME: Duration = bursts::FLOOD_GAP.saturating_mul(2);

    pub fn new(
        interval: CheckpointId,
        disks: u64,
        outputs: &[PathBuf],
        reruns_children: bool,
        most_unstashed: u64,
    ) -> Self {
        Self { interval, disks, outputs: outputs.into(), reruns_children, most_unstashed, ..Self::default() }
    }

    /// Begins the next interval. It must have been settled. The `last` whole checkpoint has that id.
    pub fn begin(&mut self, interval: CheckpointId, last: CheckpointId) {
        let looks = self.looks.next(last == self.interval);
        let data = (self.stashes.data.take(), self.stashes.is_data_private);
        let sections = std::mem::take(&mut self.sections);
        let to_be_remade = std::mem::take(&mut self.to_be_remade);
        let (drafts, (locks, mut records)) = (std::mem::take(&mut self.drafts), self.locks.next());
        records.extend(drafts.records());
        let mut staged = std::mem::take(&mut self.staged);
        records.extend(staged.next(std::mem::take(&mut self.read), self.seen_now()));
        *self = Self {
            locks,
            records,
            looks,
            sections,
            to_be_remade,
            drafts,
            staged,
            ..Self::new(interval, self.disks, &self.outputs, self.reruns_children, self.most_unstashed)
        };
        (self.stashes.data, self.stashes.is_data_private) = data;
    }

    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty()
    }

    /// Since when files may have been written in this interval whose names it does not know.
    pub fn lacks_names_since(&self) -> Option<SystemTime> {
        self.lacks_names_since
    }

    /// The records that a change by this worker needs.
    pub fn prepare(&mut self, worker: WorkerId, pid: u32, change: Change) -> Vec<Record> {
        self.note_change(worker, pid, change);
        self.take_records()
    }

    fn note_change(&mut self, worker: WorkerId, pid: u32, change: Change) {
        if !self.has_given_up
            && let Some(obstacle) = sight::obstacle(pid, &change)
        {
            self.give_up(obstacle.into());
        }
        self.sweep_if_due();
        self.note_workplace(pid);
        match &change {
            Change::Creation(name)
            | Change::Directory(name)
            | Change::Mode(name)
            | Change::Removal(name)
            | Change::Follow(name) => self.note_links(pid, name),
            Change::Move(from, to) | Change::Link(from, to) => {
                if let Some(path) = (!self.drafts.is_empty()).then(|| resolve(pid, from)).flatten() {
                    self.refuse_draft(&path);
                }
                [from, to].into_iter().for_each(|name| self.note_links(pid, name))
            }
            _ => {}
        }
        self.record(worker, pid, change);
    }

    /// The ends of the bursts whose threads have turned to something else. One that takes turns on many files comes back to each later.
    pub fn end_idle_bursts(&mut self) -> Vec<Record> {
        self.bursts.end(Self::SETTLING_TIME * self.bursts.count().min(MOST_TURNS) as u32)
    }

    /// The same as [`Self::prepare`] for an attempt, which is then to be [kept](Self::keep) or [withdrawn](Self::withdraw).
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
        // This call may hand the job's files over to another program, as by removing a lock file.
        self.records.extend(self.bursts.end(Duration::ZERO));
        let mut records = self.prepare(worker, pid, change);
        for record in &mut records {
            match &*record {
                Record::Name(place, _) => pending.known.extend(self.known.remove_entry(place.path())),
                Record::Bytes(place, offset, bytes, inode)
                    if pending.known.contains_key(place.path()) && !self.uncopied.has_inode(*inode) =>
                {
                    let pieces = (*inode, offset / PIECE_BYTES)
                        ..(*inode, (offset + bytes.length()).div_ceil(PIECE_BYTES));
                    self.saved_pieces.extract_if(pieces, |_, _| true).for_each(drop);
                    pending.bytes += bytes.length()
                }
                Record::Grown(place) if pending.known.contains_key(place.path()) => {}
                Record::Renaming(..) => {}
                Record::Vacated { .. } | Record::Found(..) | Record::Moved(..) | Record::Uncopied(..) => {}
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

    /// The record by which an attempt that has been prepared becomes a [claim](super::claims), if it needs that and can.
    pub fn mark(&mut self, attempt: Attempt) -> Option<Record> {
        let pending = self.pending.get_mut(&attempt).filter(|_| !self.has_given_up)?;
        let (_, known) = pending.known.first_key_value().filter(|it| is_posix(it.0))?;
        pending.is_marked = true;
        Some(Record::Claim(attempt, known.place.clone()))
    }

    /// Whether the attempt that has just been prepared has found this name taken, and so has no record of it.
    pub fn has_found_taken(&self, path: &Path) -> bool {
        self.taken.as_deref() == Some(path)
    }

    /// The records of the locks that its workers no longer have.
    pub fn strike_off_locks(&mut self) -> Vec<Record> {
        self.locks.strike_off()
    }

    pub fn keep(&mut self, attempt: Attempt) -> Vec<Record> {
        let Pending { known, is_marked, .. } = self.pending.remove(&attempt).unwrap_or_default();
        known.into_iter().for_each(|(path, known)| _ = self.known.entry(path).or_insert(known));
        self.locks.note_end(attempt);
        is_marked.then_some(Record::Won(attempt)).into_iter().collect()
    }

    pub fn withdraw(&mut self, attempt: Attempt) -> Vec<Record> {
        let Some(pending) = self.pending.remove(&attempt) else {
            self.refused = self.locks.note_end(attempt).map(|it| it.path);
            return self.locks.strike_off();
        };
        self.bytes -= pending.bytes;
        vec![Record::Withdrawn(attempt)]
    }

    /// Whether it has records that may wait no longer.
    pub fn is_due(&self) -> bool {
        !self.records.is_empty() || self.unsent_since.is_some_and(|it| it.elapsed() > Self::SETTLING_TIME)
    }

    /// Those, and with them all others.
    pub fn take_records(&mut self) -> Vec<Record> {
        if self.is_due() { self.flush_readings() } else { Vec::new() }
    }

    /// The same, though they could wait.
    pub fn flush_readings(&mut self) -> Vec<Record> {
        if !self.records.is_empty() || self.unsent_since.is_some() {
            self.unsent_since = None;
            self.advanced = 0;
            // A look or a reading that precedes a change in the log is known not to have seen that.
            self.records.splice(..0, self.looks.take().into_iter().chain(self.unsent.drain(..)));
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

    pub fn is_settled(&self) -> bool {
        self.unsent_since.is_none() && !self.bursts.can_end()
    }

    /// The ends of its bursts, and the records of reads.
    pub fn settle(&mut self) -> Vec<Record> {
        (self.unsent_since, self.advanced) = (None, 0);
        self.records
            .drain(..)
            .chain(self.bursts.end(Duration::ZERO))
            .chain(self.unsent.drain(..))
            .chain(self.looks.take())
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
        self.taken = None;
        let changed = match &change {
            Change::Creation(it) | Change::Directory(it) | Change::Mode(it) | Change::Removal(it) => vec![it],
            Change::Move(from, to) | Change::Link(from, to) => vec![from, to],
            _ => Vec::new(),
        };
        caches::renew(Vec::from_iter(changed.into_iter().filter_map(any)).iter().map(PathBuf::as_path));
        let is_free =
            |path: &PathBuf| fs::symlink_metadata(path).is_err_and(|it| it.kind() == ErrorKind::NotFound);
        let existing = |name: &Name| any(name).filter(|path| !is_free(path));
        let link = |file: RawFd| format!("/proc/{pid}/fd/{file}");
        match change {
            Change::Look(_) | Change::Follow(_) => {}
            // A try is an attempt, so this call waits.
            Change::Lock(file, _) => self.records.extend(self.locks.prepare_wait((self.disks, pid), file)),
            Change::Read(name) => any(&name).iter().for_each(|path| self.note_read(worker, pid, &name, path)),
            Change::Mapping(name, end) => {
                any(&name).iter().for_each(|path| self.note_mapping(worker, path, end))
            }
            Change::Pointing(text) => {
                self.records.extend((!self.has_given_up).then_some(Record::Pointing(text)))
            }
            Change::Irreversible(what) => self.give_up(what),
            Change::Spawn if !self.reruns_children => self.give_up(RAN_A_CHILD.into()),
            Change::Spawn => {
                self.lacks_names_since.get_or_insert_with(SystemTime::now);
                self.records
                    .extend((!std::mem::replace(&mut self.has_spawned, true)).then_some(Record::Spawned));
            }
            Change::InheritedOffset(file) => {
                fs::metadata(link(file)).iter().for_each(|it| self.save_offsets(it))
            }
            Change::Bytes(file, bytes) => fs::read_link(link(file)).iter().for_each(|path| {
                self.save(path, bytes.clone());
                if self.known.get(path).is_some_and(|it| bytes.is_empty() || bytes.end > it.length) {
                    self.let_grow(path);
                }
            }),
            Change::Append(file, _) => {
                fs::read_link(link(file)).iter().for_each(|path| self.save(path, 0..0))
            }
            Change::Creation(name) | Change::Directory(name) => any(&name).iter().for_each(|path| {
                if fs::symlink_metadata(path).is_err() {
                    self.save(path, 0..0);
                    self.note_shareable(path, &name);
                } else if !self.known.contains_key(path) {
                    self.taken = Some(path.clone());
                }
                self.note_filled(path);
            }),
            Change::Mode(name) => existing(&name).iter().for_each(|path| self.save(path, 0..0)),
            // A call that follows links empties or makes the file, and leaves it its name.
            Change::Removal(name) if name.follows => any(&name).iter().for_each(|path| {
                self.save(path, 0..u64::MAX);
                self.let_grow(path);
                self.note_filled(path);
                if is_free(path) {
                    self.note_shareable(path, &name);
                }
            }),
            Change::Removal(name) => existing(&name)
                .filter(|it| !self.uses_up_product(it))
                .iter()
                .for_each(|path| self.save_name(path)),
            Change::Link(from, to) => any(&to).iter().for_each(|to| self.save_link(any(&from), to)),
            Change::Move(from, to) => {
                let names = existing(&from).zip(any(&to)).filter(|(from, to)| from != to);
                names.iter().for_each(|(from, to)| self.save_move(from, to))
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

    fn note_filled(&mut self, path: &Path) {
        if !self.has_given_up && self.filled.insert(path.into()) {
            self.records.push(Record::Filled(path.into()));
        }
    }

    /// Only an `open` without `O_EXCL` follows a link to make a file.
    fn note_shareable(&mut self, path: &Path, name: &Name) {
        let known = self.known.get(path).filter(|_| name.follows && !self.has_given_up);
        self.records.extend(known.map(|it| Record::Shareable(it.place.clone())));
    }

    fn is_jobs(&self, path: &Path) -> bool {
        self.known.contains_key(path) || self.outputs.iter().any(|output| output == path)
    }

    /// The program need not wait for such a record. It goes with the next others, or when it has waited for a while.
    fn send_soon(&mut self, record: Record) {
        self.unsent.push(record);
        self.unsent_since.get_or_insert_with(Instant::now);
    }

    fn refuse_draft(&mut self, path: &Path) {
        if self.drafts.has(path) {
            self.objection = Some(drafts::refusal(path));
        }
    }

    fn send_unsent(&mut self) {
        self.records.append(&mut self.unsent);
        self.advanced = 0;
    }

    fn place_of(&self, path: &Path) -> Place {
        place_of(path, self.disks)
    }
}
