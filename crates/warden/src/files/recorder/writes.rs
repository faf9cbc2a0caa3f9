//! What a call on one file needs: its old bytes, its burst, and its [`Slip`] for the tally.

use super::Recorder;
use super::bursts::{self, Call};
use crate::files::STARTED;
use crate::files::names::resolve;
use crate::files::slips::Slip;
use crate::files::tallies::{Tallies, mount_of};
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::tally::{Entry, Kind};
use lockclock_protocol::restart::{Birth, Lengths, Peer, Place, Record, Stamp};
use lockclock_sys::warden::{Change, Outcome, Source, Writer};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// The first append to a file is taken for a contended one if it has no more bytes than this.
const SMALL_BYTES: u64 = 256 << 10;

/// One machine's, in one interval.
#[derive(Default)]
pub struct Writes {
    tallies: Tallies,
    /// Where the last append here was to end each file. None once another call has been seen to move its end or a shared offset.
    ends: BTreeMap<Birth, Option<u64>>,
    /// The files that the job had made by its last checkpoint.
    own: BTreeSet<PathBuf>,
}

impl Writes {
    pub(super) fn forget_ends(&mut self) {
        self.ends.clear();
    }

    fn is_contended(&mut self, birth: Birth, kind: Kind, bytes: &Range<u64>) -> bool {
        match (self.ends.get(&birth).copied(), kind) {
            (Some(None), _) => true,
            (last, Kind::Append) => {
                let has_moved = last.is_some_and(|it| it != Some(bytes.start));
                self.ends.insert(birth, (!has_moved).then_some(bytes.end));
                has_moved || last.is_none() && bytes.end - bytes.start <= SMALL_BYTES
            }
            _ => false,
        }
    }
}

/// What the tally is to say of a call that may change these bytes, if anything.
fn kind_of(source: &Source, bytes: Range<u64>, appends: bool) -> Option<(Kind, Range<u64>)> {
    Some(match *source {
        Source::Memory(..) | Source::File(..) if bytes.is_empty() => return None,
        Source::Memory(..) | Source::File(..) => (if appends { Kind::Append } else { Kind::Write }, bytes),
        Source::Stores(_) => (Kind::Stores, bytes),
        Source::Zeroes { end, may_grow } => (Kind::Blank { may_grow }, bytes.start..end),
        Source::Extend(end) => (Kind::Extend, 0..end),
        Source::Cut(length) => (Kind::Cut, length..u64::MAX),
        Source::Nothing | Source::Unknown => return None,
    })
}

impl Recorder {
    /// As [`Self::prepare`], for a change to one file. The `writer` is to [tell its outcome](Self::note_outcome).
    pub fn prepare_burst(
        &mut self,
        warden: Peer,
        (worker, pid): (WorkerId, u32),
        change: Change,
        writer: &Writer,
    ) -> (Vec<Record>, Option<Slip>) {
        let open = |file: &RawFd| {
            let link = PathBuf::from(format!("/proc/{pid}/fd/{file}"));
            Some((fs::read_link(&link).ok()?, link))
        };
        let (file, bytes) = match &change {
            Change::Bytes(file, bytes) | Change::Append(file, bytes) => (open(file), bytes.clone()),
            Change::Removal(name) | Change::Mode(name) => {
                (resolve(pid, name).map(|it| (it.clone(), it)), 0..0)
            }
            _ => (None, 0..0),
        };
        let (writes, mut slip) = (!matches!(change, Change::Mode(_)), None);
        let appends = matches!(change, Change::Append(..));
        let work = kind_of(&writer.source, bytes.clone(), appends);
        self.note_change(worker, pid, change);
        if let Some((path, source)) = &file {
            // Other calls may ask for far more than they will write.
            self.make_room(
                source,
                if let Source::Memory(..) = writer.source { bytes.end - bytes.start } else { 0 },
            );
            if let Source::Unknown = writer.source {
                self.give_up(format!("changed {} with bytes that no call has shown", path.display()));
            }
        }
        if let Some((path, source)) = file.filter(|_| !self.has_given_up)
            && let Some(found) = bursts::sight(&source)
        {
            // An open file may have been renamed meanwhile.
            if source != path {
                let is_alone = || fs::metadata(&source).is_ok_and(|it| it.nlink() == 1);
                self.once_empty
                    .extend((found.length == 0 && bytes.start == 0 && is_alone()).then_some(found.birth));
                self.save(&path, 0..0);
            }
            if work.is_some() && self.known.contains_key(&path) && (appends || !self.has_made(&path, &found))
            {
                self.sections.turns.note_write(&path, appends.then(|| bytes.clone()), SystemTime::now());
            }
            if let Some(known) = self.known.get_mut(&path) {
                let mount = *known.mount.get_or_insert_with(|| mount_of(&source));
                let (place, is_local) = (known.place.clone(), known.is_local);
                let (thread, lock_requests) = ((pid, writer.thread), writer.lock_requests);
                let is_synced = self.stashes.data.is_some() && is_local && !self.has_made(&path, &found);
                let reach = if let Source::Memory(..) = writer.source { bytes.end } else { 0 };
                let call = Call { thread, lock_requests, place, found, writes, is_synced, reach };
                let (burst, records) = self.bursts.prepare(warden, call);
                slip = work.map(|(kind, bytes)| {
                    let (tallies, spot) = (&mut self.writes.tallies, mount.map(|it| (&*path, it)));
                    let sheet = spot
                        .and_then(|it| tallies.sheet(it, self.disks, &mut self.stashes, &mut self.records));
                    let token = spot.and_then(|it| tallies.token(it, &mut self.stashes, &mut self.records));
                    Slip {
                        id: bursts::new_id(warden),
                        burst,
                        file: source,
                        found,
                        is_local,
                        is_contended: self.writes.is_contended(found.birth, kind, &bytes),
                        bytes,
                        kind,
                        call: None,
                        must_last: is_synced,
                        sheet,
                        token: token.filter(|_| !records.is_empty()),
                    }
                });
                self.records.extend(records);
            }
        }
        // Whoever sees this change may go on to change what the job has read.
        (if self.unsent.is_empty() { self.take_records() } else { self.flush_readings() }, slip)
    }

    fn has_made(&self, path: &Path, found: &Stamp) -> bool {
        found.birth.time.is_some_and(|it| it >= *STARTED) || self.writes.own.contains(path)
    }

    /// Whether a write to this open file must leave the machine at once. Otherwise the tally would have what a lost machine's cache
    /// had, and one that was frozen would send that after the job has gone back.
    pub fn needs_flush(&self, pid: u32, file: RawFd) -> bool {
        let path = fs::read_link(format!("/proc/{pid}/fd/{file}"));
        path.is_ok_and(|path| self.known.get(&path).is_some_and(|it| it.keeps_writes))
    }

    /// Takes the outcome of a thread's call, and the file in which that has been `displaced`.
    pub fn note_outcome(
        &mut self,
        thread: bursts::Thread,
        outcome: Option<Outcome>,
        displaced: Option<Birth>,
    ) {
        self.writes.ends.extend(displaced.map(|it| (it, None)));
        self.bursts.note_outcome(thread, outcome);
    }

    /// The records for what a [`Slip`] could not enter itself.
    pub fn note_entries(&mut self, file: &Path, entries: std::io::Result<Vec<Entry>>) -> Vec<Record> {
        match entries {
            Ok(all) => {
                self.records.extend(all.into_iter().map(|it| Record::Tallied(self.disks, Box::new(it))))
            }
            // The call is about to fail, or its worker has died.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            Err(error) => {
                let name = fs::canonicalize(file).unwrap_or(file.into());
                self.give_up(format!("changed {}, which could not be read ({error}),", name.display()))
            }
        }
        self.take_records()
    }

    /// Takes the files that the job had written by a checkpoint, and gives the records of tokens for those that it `looks_after`.
    /// Without one, a file that others may add to must keep its length.
    pub fn note_written(&mut self, files: &Lengths, looks_after: impl Fn(&Place) -> bool) -> Vec<Record> {
        self.writes.own.extend(files.iter().filter(|it| it.1.is_own).map(|it| it.0.path().into()));
        for (place, _) in
            files.iter().filter(|it| !it.1.is_own && it.1.version.is_some() && looks_after(it.0))
        {
            let spot = mount_of(place.path()).map(|it| (place.path(), it));
            spot.and_then(|it| self.writes.tallies.token(it, &mut self.stashes, &mut self.records));
        }
        self.take_records()
    }
}
