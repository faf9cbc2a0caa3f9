//! Whether another program has written to a file that going back would change or remove.
//!
//! Why it is safe. Every write sets its file's time of change, which no program can set back. The job looks at that before each of
//! its own changes and after each write, and the log has all that it saw as [bursts](Burst). So a time that is later than any which
//! the job has left, and which no burst under way can have set, is another program's. That is no write if the length and the time of
//! modification are ones that the job knows, as after a rename. An earlier time means only that a lost machine's writes are lost too.
//!
//! A write that comes during one of the job's calls, or after the last on a machine that is then lost, hides behind that call's time.
//! Two programs that write at once without a lock keep to their own bytes, so all outside the bursts' ranges must be as it was.
//! With a lock or by appending they may reach the same bytes, and then the last write has checksums.

use super::names::is_posix;
use super::survey::Duty;
use super::{birth_of, look, stash, versions};
use lockclock_protocol::restart::{Birth, Burst, BurstEnd, ExactWrite, OldBytes, Record, Stamp, Was};
use rangemap::RangeSet;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// A write that is cut short, or that a lost machine had flushed only in part, has changed whole pages.
const PAGE_BYTES: u64 = 4 << 10;
/// The most that is read at once.
const READ_BYTES: u64 = 256 * PAGE_BYTES;

pub fn stamp_of(status: &Metadata) -> Stamp {
    let (modified, changed) = (status.modified().expect("Linux has it"), versions::stamp_of(status).1);
    Stamp { birth: birth_of(status), length: status.len(), modified, changed }
}

/// Cuts some bytes wherever their offset is a multiple of `step`.
fn cut(bytes: &Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> + use<> {
    let Range { start, end } = *bytes;
    let parts =
        (start / step..end.div_ceil(step)).map(move |it| start.max(it * step)..end.min((it + 1) * step));
    parts.filter(|it| !it.is_empty())
}

/// So many bytes from this offset on, with zeroes for those beyond the file's end.
fn read_padded(file: &File, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let (mut bytes, mut filled) = (vec![0; length as usize], 0);
    while let count @ 1.. = file.read_at(&mut bytes[filled..], offset + filled as u64)? {
        filled += count;
    }
    Ok(bytes)
}

/// A checksum for each page's part of these `bytes` of a file, which `source` has from `start` on.
pub fn page_checksums(source: &File, start: u64, bytes: &Range<u64>) -> io::Result<Vec<u32>> {
    let mut checksums = Vec::new();
    for run in cut(bytes, READ_BYTES) {
        let read = read_padded(source, start + (run.start - bytes.start), run.end - run.start)?;
        let within = |page: Range<u64>| (page.start - run.start) as usize..(page.end - run.start) as usize;
        checksums.extend(cut(&run, PAGE_BYTES).map(|page| crc32fast::hash(&read[within(page)])));
    }
    Ok(checksums)
}

/// What the job has done to one file.
struct History<'a> {
    birth: Birth,
    /// Its length when the job first saw it.
    first_length: u64,
    /// The latest time of change that a call of the job's has left, and the most bytes that it had with that time.
    latest: (SystemTime, u64),
    /// The most that it has been seen to have.
    longest: u64,
    written: RangeSet<u64>,
    /// The bursts whose ends the log lacks.
    endless: Vec<&'a Burst>,
}

/// What the records so far account for.
struct Ledger<'a> {
    /// By inode. A file that is given the inode of one that is gone takes its place.
    files: BTreeMap<u64, History<'a>>,
    /// The lengths and times that files had at the checkpoint, or that the job has given them. A backup has no more than these.
    stamps: BTreeSet<(u64, SystemTime)>,
    /// The names that have had a burst without an end, each with its file. Machines need not agree on inodes.
    endless: BTreeMap<&'a Path, Birth>,
}

impl<'a> Ledger<'a> {
    fn history(&self, stamp: &Stamp) -> Option<&History<'a>> {
        self.files.get(&stamp.birth.inode).filter(|it| it.birth.may_be(stamp.birth))
    }

    /// Whether a file is as the job has left it. An empty one has nothing to lose.
    fn is_as_left(&self, path: &Path, now: &Stamp) -> bool {
        let is_no_later = |it: &History| {
            // Other kinds may set the time when the file is closed or its cache is flushed.
            (now.changed, now.length) <= (it.latest.0, it.longest)
                || now.length <= it.longest && !is_posix(path)
        };
        let is_copied = |&(length, time): &(u64, SystemTime)| {
            length == now.length && versions::times_of_copies(time).contains(&now.modified)
        };
        now.length == 0
            || self.stamps.range((now.length, now.modified)..).next().is_some_and(is_copied)
            || self.history(now).is_some_and(is_no_later)
            || self.history(now).is_none() && !is_posix(path) && self.files.values().any(is_no_later)
    }

    fn is_being_written(&self, path: &Path, now: &Stamp) -> bool {
        self.history(now).is_some_and(|it| !it.endless.is_empty())
            || self.endless.contains_key(path) && !is_posix(path)
    }

    /// Takes in a file that the job has seen, and tells whether that is accounted for.
    fn note_sight(&mut self, path: &'a Path, found: &Stamp) -> bool {
        let is_known = self.is_as_left(path, found) || self.is_being_written(path, found);
        if self.history(found).is_none() {
            let (latest, written, endless) = ((SystemTime::UNIX_EPOCH, 0), RangeSet::new(), Vec::new());
            let history = History {
                birth: found.birth,
                first_length: found.length,
                latest,
                longest: found.length,
                written,
                endless,
            };
            self.files.insert(found.birth.inode, history);
        }
        self.stamps.insert((found.length, found.modified));
        is_known
    }

    /// To follow the sight of its file.
    fn note_burst(&mut self, burst: &'a Burst, end: Option<&BurstEnd>) {
        let history = self.files.get_mut(&burst.found.birth.inode).expect("it has been sighted");
        let Some(end) = end else {
            history.written.extend(Some(burst.bytes.clone()).filter(|it| !it.is_empty()));
            history.endless.push(burst);
            self.endless.insert(burst.place.path(), burst.found.birth);
            return;
        };
        history.written.extend(end.bytes.iter().cloned());
        history.longest =
            end.bytes.iter().map(|it| it.end).fold(history.longest.max(end.left.length), u64::max);
        history.latest = history.latest.max((end.left.changed, end.left.length));
        self.stamps.insert((end.left.length, end.left.modified));
    }

    /// Whether the bursts that have no end can have made a file what it is.
    fn may_have_been_written(&self, path: &Path, file: &File, now: &Stamp) -> io::Result<bool> {
        match self.history(now).map_or(&[][..], |it| &it.endless) {
            [Burst { found, exact: Some(ExactWrite { bytes, pages }), .. }]
                if is_last(self.history(now), found) =>
            {
                let is_either = |(now, pair): (u32, &[u32; 2])| pair.contains(&now);
                Ok(now.length <= found.length.max(bytes.end)
                    && page_checksums(file, bytes.start, bytes)?.into_iter().zip(pages).all(is_either))
            }
            _ => Ok(self.is_being_written(path, now)),
        }
    }
}

/// Whether no burst has left a file with a later time than this, or longer.
fn is_last(history: Option<&History>, found: &Stamp) -> bool {
    history.is_some_and(|it| it.latest <= (found.changed, found.length))
}

/// Whether these bytes of a file are all zero.
pub fn is_blank(file: &File, mut bytes: Range<u64>) -> io::Result<bool> {
    while !bytes.is_empty() {
        bytes.start = match seek(file, SeekFrom::Data(bytes.start)) {
            Err(Errno::NXIO) => break,
            start => start?,
        };
        let length = READ_BYTES.min(bytes.end.saturating_sub(bytes.start));
        if read_padded(file, bytes.start, length)?.iter().any(|&byte| byte != 0) {
            return Ok(false);
        }
        bytes.start += length;
    }
    Ok(true)
}

/// Whether all that the job has not written is as it was, where going back would cut it off or put these `pieces` over it.
fn is_rest_unchanged(
    file: &File,
    now: &Stamp,
    history: &History,
    pieces: &[(u64, &OldBytes)],
) -> io::Result<bool> {
    for gap in history.written.gaps(&(history.first_length.min(now.length)..now.length)) {
        if !is_blank(file, gap)? {
            return Ok(false);
        }
    }
    for &(offset, old) in pieces {
        let gaps = Vec::from_iter(history.written.gaps(&(offset..offset + old.length())));
        let old = if gaps.is_empty() { continue } else { stash::load(old)? };
        for gap in gaps {
            let old = &old[(gap.start - offset) as usize..(gap.end - offset) as usize];
            if read_padded(file, gap.start, gap.end - gap.start)? != old {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

fn refusal(path: &Path) -> String {
    format!(
        "another program has written to {} since then, and going back would erase that; the files are left as they are",
        path.display()
    )
}

/// Goes through the records. Fails if the job has found a file changed that is `at_stake`.
fn audit<'a>(duty: &'a Duty, at_stake: &BTreeSet<&Path>) -> Result<Ledger<'a>, String> {
    let stamp = |was: &Was| {
        let Was::File(length, traits) = was else { return None };
        let (seconds, nanoseconds) =
            (Duration::from_secs(traits.modified.0.unsigned_abs()), traits.modified.1 as u64);
        let time = if traits.modified.0 < 0 {
            SystemTime::UNIX_EPOCH - seconds
        } else {
            SystemTime::UNIX_EPOCH + seconds
        };
        Some((*length, time + Duration::from_nanos(nanoseconds)))
    };
    let stamps = duty.earliest().into_values().filter_map(stamp).collect();
    let mut ledger = Ledger { files: BTreeMap::new(), stamps, endless: BTreeMap::new() };
    let ends = duty
        .records
        .iter()
        .filter_map(|it| if let Record::Wrote(end) = it { Some((end.id, &**end)) } else { None });
    let ends = BTreeMap::from_iter(ends);
    for record in &duty.records {
        let (place, found) = match record {
            Record::Found(place, found) => (place, found),
            Record::Writing(burst) => (&burst.place, &burst.found),
            _ => continue,
        };
        if !ledger.note_sight(place.path(), found) && at_stake.contains(place.path()) {
            return Err(refusal(place.path()));
        }
        if let Record::Writing(burst) = record {
            ledger.note_burst(burst, ends.get(&burst.id).copied());
        }
    }
    Ok(ledger)
}

/// Fails if going back would erase what another program has written. The files of a job that `is_resumed` may be copies.
pub fn check(duty: &Duty, is_resumed: bool) -> Result<(), String> {
    let mut at_stake = duty.rewritten();
    at_stake.extend(duty.earliest().into_iter().filter(|it| !matches!(it.1, Was::File(..))).map(|it| it.0));
    let ledger = audit(duty, &at_stake)?;
    // A piece counts only while its file has kept its name.
    let mut pieces = BTreeMap::<_, Vec<_>>::new();
    for record in &duty.records {
        if let Record::Bytes(place, offset, bytes, inode) = record {
            pieces.entry((place.path(), *inode)).or_default().push((*offset, bytes));
        }
    }
    for record in &duty.records {
        if let Record::Vacated { place, birth, .. } = record {
            pieces.remove(&(place.path(), birth.inode));
        }
    }
    let is_jobs = |path: &Path| {
        if look(path)?.is_none_or(|it| !it.is_file()) {
            return Ok(true);
        }
        // Opening it makes a file server's client ask for the present time and length.
        let file = File::open(path)?;
        let mut now = stamp_of(&file.metadata()?);
        if is_resumed
            && ledger.history(&now).is_none()
            && let Some(&original) = ledger.endless.get(path)
        {
            now.birth = original;
        }
        let pieces = pieces.get(&(path, now.birth.inode)).map_or(&[][..], Vec::as_slice);
        let ranges = ledger.history(&now).filter(|_| now.length > 0 && is_posix(path));
        Ok((ledger.is_as_left(path, &now) || ledger.may_have_been_written(path, &file, &now)?)
            && ranges.map_or(Ok(true), |history| is_rest_unchanged(&file, &now, history, pieces))?)
    };
    for path in at_stake {
        let verdict = is_jobs(path).or_else(|error: io::Error| match (error.kind(), look(path)) {
            // The program has closed the file, or a directory on the way.
            (ErrorKind::PermissionDenied, now) => Ok(now
                .ok()
                .flatten()
                .map(|it| stamp_of(&it))
                .is_none_or(|now| ledger.is_as_left(path, &now) || ledger.is_being_written(path, &now))),
            _ => Err(format!("{} cannot be read: {error}", path.display())),
        })?;
        if !verdict {
            return Err(refusal(path));
        }
    }
    Ok(())
}
