//! The records of what workers read: inputs, the links that lead to those, and working directories.

use super::Recorder;
use crate::files::links::links_of;
use crate::files::names::unresolved;
use crate::files::{locks, sight, versions};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Place, Reading, Record, Seen};
use lockclock_sys::descriptor::FIRST_PRIVATE;
use lockclock_sys::warden::{Name, is_systems};
use std::collections::BTreeSet;
use std::fs;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// The most inputs, further readers of those, and links that it records in that time. At half of that it asks for a checkpoint.
/// Beyond it, the job cannot go back until the next unless its files are trusted.
pub(super) const MAX_READ: usize = 400_000;
/// The program waits while an input up to this length is hashed, for so many bytes in that time. Others are hashed later.
const PROMPT_FILE_BYTES: u64 = 32 << 20;
const PROMPT_BYTES: u64 = 128 << 20;
/// A longer input is hashed whole only if it grows. Otherwise it must stay untouched.
const MAX_HASHED_BYTES: u64 = 4 << 30;

impl Recorder {
    /// The records of the inputs that these workers have open and of their sections, as an interval begins. The job has `written` those files lately.
    pub fn note_open_files(
        &mut self,
        workers: impl Iterator<Item = (WorkerId, u32)>,
        written: &BTreeSet<PathBuf>,
    ) -> Vec<Record> {
        // All workers stand still.
        self.promptly_hashed = PROMPT_BYTES;
        self.sections.forget_open();
        let founder = self.interval.founder;
        let waiters = std::cell::LazyCell::new(|| locks::waiters(founder));
        for (worker, pid) in workers {
            self.note_workplace(pid);
            self.records.extend(self.sections.beginning(worker, (self.disks, pid), (&self.locks, &waiters)));
            let viewed = crate::process::viewed_files(pid);
            open_inputs(pid, written)
                .chain(viewed)
                .for_each(|path| self.note_version(worker, path.clone(), &path));
        }
        self.promptly_hashed = 0;
        self.settle()
    }

    /// The records of the locks that these workers have as an interval begins. All machines must have flushed their writes.
    pub fn note_held_locks(&self, workers: impl Iterator<Item = (WorkerId, u32)>) -> Vec<Record> {
        let mut records = Vec::new();
        let waiters = std::cell::LazyCell::new(|| locks::waiters(self.interval.founder));
        for (reader, pid) in workers {
            for (file, lock) in locks::held_by((self.disks, pid)) {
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
                if self.locks.is_contended(&lock, &waiters) {
                    records.push(Record::Contended(lock.path.clone()));
                }
                records.push(Record::Held(lock));
            }
        }
        records
    }

    pub fn has_unsent_readings(&self) -> bool {
        self.unsent.len() > self.advanced
    }

    /// Copies of the records that are waiting, and that have not been given yet.
    pub fn advance_readings(&mut self) -> Vec<Record> {
        let new = &self.unsent[std::mem::replace(&mut self.advanced, self.unsent.len())..];
        new.iter().map(|it| Record::Advance(Box::new(it.clone()))).collect()
    }

    pub fn has_unhashed(&self) -> bool {
        !self.unhashed.is_empty()
    }

    /// Looks at the next of the inputs that are too long to be hashed. Tells whether that has just been found touched, as by a new link.
    pub fn finds_vast_input_touched(&mut self) -> bool {
        let Some(Reading { target, version, .. }) = self.vast.front() else { return false };
        let is_touched = |now: fs::Metadata| {
            versions::stamp_of(&now) != version.stamp && now.modified().is_ok_and(|it| it == version.modified)
        };
        let is_touched = fs::metadata(target).is_ok_and(is_touched);
        let looked_at = self.vast.pop_front();
        self.vast.extend(looked_at.filter(|_| !is_touched));
        is_touched
    }

    /// Hashes a piece of an input, and gives its record if that was the last. It asks for a checkpoint if the file has been touched. No file is open once this has returned, since
    /// that would keep a folder on a file server from being removed.
    pub fn hash_more(&mut self) -> Vec<Record> {
        let is_needed = self.needs_readings();
        let is_wanted = |it: &Reading| is_needed && !self.known.contains_key(Path::new(&it.target));
        let Some(reading) = self.unhashed.pop_front().filter(is_wanted) else { return Vec::new() };
        let (target, then) = (Path::new(&reading.target), reading.version);
        // One that has grown is hashed on for the sake of later readings.
        match versions::hash_more(target).filter(|now| now.is_like(&then) || now.length > then.length) {
            Some(now) if now.is_like(&then) && now.stamp != then.stamp => return vec![Record::Exposed],
            Some(now) if now.whole.is_none() => self.unhashed.push_front(reading),
            Some(version) if version.is_like(&then) => {
                // The last record of a file must be that of its last reading.
                let last = self.read.get(reading.place.path()).map(|it| &it.0);
                let last = last.filter(|it| !it.version.is_like(&version)).cloned();
                return [Reading { version, ..reading }].into_iter().chain(last).map(Record::Read).collect();
            }
            _ => {}
        }
        Vec::new()
    }

    /// With `--data` they are premises of the next checkpoint, even if the job cannot go back to the last.
    fn needs_readings(&self) -> bool {
        !self.has_given_up || self.stashes.data.is_some()
    }

    pub(super) fn is_full(&self) -> bool {
        self.readings > MAX_READ
    }

    /// Whether there is room for one more such record.
    pub(super) fn count_reading(&mut self) -> bool {
        self.readings += 1;
        if self.readings == MAX_READ / 2 {
            self.records.push(Record::ManyReadings);
        } else if self.readings == MAX_READ + 1 {
            self.records.push(Record::TooManyReadings(MAX_READ));
        }
        self.readings <= MAX_READ
    }

    pub(super) fn seen_now(&self) -> Seen {
        Seen { disks: self.disks, time: SystemTime::now() }
    }

    pub(super) fn note_workplace(&mut self, pid: u32) {
        let link = format!("/proc/{pid}/cwd");
        if self.workplaces.len() < MAX_READ
            && let Ok(path) = fs::read_link(&link)
            && self.workplaces.insert(path.clone())
            && let Ok(status) = fs::metadata(link)
        {
            self.send_soon(Record::Workplace(path.into(), status.ino(), self.seen_now()));
        }
    }

    pub(super) fn note_links(&mut self, pid: u32, name: &Name) {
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

    pub(super) fn note_read(&mut self, worker: WorkerId, pid: u32, name: &Name, target: &Path) {
        self.refuse_draft(target);
        if self.is_jobs(target) || target.is_dir() {
            return self.note_links(pid, name);
        }
        self.note_version(worker, unresolved(pid, name).unwrap_or(target.into()), target);
    }

    /// For a file that is about to be mapped up to this `end`.
    pub(super) fn note_mapping(&mut self, reader: WorkerId, target: &Path, end: u64) {
        self.note_version(reader, target.into(), target);
        let is_hashed = self.read.get(target).is_some_and(|(last, _)| last.version.length >= end);
        if !(is_hashed || self.is_jobs(target) || is_systems(target) || self.overhung.contains(target))
            && self.count_reading()
        {
            self.overhung.insert(target.into());
            self.send_soon(Record::Overhung(target.into()));
        }
    }

    pub(super) fn note_version(&mut self, reader: WorkerId, path: PathBuf, target: &Path) {
        if let Some(left) = self.to_be_remade.remove(target)
            && versions::version_of(target).is_some_and(|now| now.stamp == left.stamp)
        {
            self.objection = Some(format!(
                "{} has changed since the program read it before going back, and no child has made it again",
                path.display()
            ));
            return;
        } else if let Some(why) = self.staged.objection(&path, reader, self.disks) {
            self.objection = Some(why);
            return;
        } else if self.is_jobs(target) || is_systems(target) || !self.needs_readings() {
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
        } else if self.is_full() {
            return;
        }
        // What cannot be looked at or read here, the program cannot read either.
        let hashed = &mut self.promptly_hashed;
        let may_wait = |it: &versions::Backlog| match it.arrears {
            Some(arrears) => arrears <= PROMPT_FILE_BYTES,
            None if it.bytes <= PROMPT_FILE_BYTES && *hashed < PROMPT_BYTES => {
                *hashed += it.bytes;
                true
            }
            None => false,
        };
        let Some((version, backlog)) = versions::version_for_reader(target, may_wait) else { return };
        if !self.read.contains_key(&path) && !self.count_reading() {
            return;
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
        let is_worth_it = version.length <= MAX_HASHED_BYTES || backlog.arrears.is_some();
        let queue = if is_worth_it { &mut self.unhashed } else { &mut self.vast };
        if version.whole.is_none() && queue.len() < MAX_READ {
            queue.push_back(reading.clone());
        }
        self.send_soon(Record::Read(reading));
    }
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
