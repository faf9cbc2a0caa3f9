//! Gathering one machine's calls on files into [bursts](lockclock_protocol::restart::Burst).
//!
//! Each beginning takes a round of all machines, and with `--data` a sync. So a burst goes on while its thread finds the file as it
//! has left it, and a flood claims more bytes each time that it outgrows its claim.

use crate::launch::restart::files::appends::{FLOOD_APPENDS, FLOOD_GAP};
use crate::launch::restart::files::foreign::{page_checksums, stamp_of};
use crate::launch::restart::files::locks;
use lockclock_protocol::restart::{Birth, Burst, BurstEnd, ExactWrite, Lock, Peer, Place, Record, Stamp};
use lockclock_sys::warden::{Outcome, Writer};
use rangemap::RangeSet;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// The most bytes that a burst claims beyond the write that begins it.
const MAX_AHEAD: u64 = 64 << 20;
/// Unless a lock is asked for, a search for guards is made again only after so many times as long as it took.
const SEARCH_REST: u32 = 10;
pub const ALL_BYTES: Range<u64> = 0..u64::MAX;

/// How many this warden has begun.
static BEGUN: AtomicU64 = AtomicU64::new(0);

/// A worker's process id, and the id of one of its threads.
pub type Thread = (u32, i32);

/// A call that is about to change a file.
pub struct Call<'a> {
    pub pid: u32,
    pub writer: Writer,
    pub place: Place,
    /// Leads to the file.
    pub source: &'a Path,
    /// Those that it may write.
    pub bytes: Range<u64>,
    /// Whether it writes as many at the file's end instead.
    pub appends: bool,
}

/// Those whose ends have yet to be recorded.
#[derive(Default)]
pub struct Bursts {
    open: BTreeMap<(Thread, Birth), Open>,
    /// The file of each call whose outcome has yet to come.
    calls: BTreeMap<Thread, Birth>,
    /// The guards that have been recorded, and each thread's last search for those.
    guards: BTreeSet<Lock>,
    searches: BTreeMap<Thread, Search>,
}

/// A look through all of a process's descriptors.
struct Search {
    /// As in [`Writer`].
    lock_requests: u64,
    has_found_any: bool,
    /// A lock may also go by a `close`, or come to another thread that has waited for it.
    good_until: Instant,
}

struct Open {
    id: u64,
    place: Place,
    claimed: Range<u64>,
    /// Whether the log has the checksums of its one write.
    is_exact: bool,
    written: RangeSet<u64>,
    /// The most that the file's length has been seen to be.
    longest: u64,
    /// The file after the last call, and when that was told. None while a call is under way.
    left: Option<(Stamp, Instant)>,
    /// How many bursts came before it with no rest between, and when the last began because the file had changed.
    streak: u32,
    disturbed_at: Option<Instant>,
}

impl Open {
    /// Nothing, if the outcome of its last call is unknown.
    fn end(self) -> Option<Record> {
        let ((left, _), Self { id, place, written, longest, .. }) = (self.left?, self);
        let bytes = written.into_iter().map(|it| if it.end == u64::MAX { it.start..longest } else { it });
        Some(Record::Wrote(Box::new(BurstEnd {
            id,
            place,
            left,
            bytes: bytes.filter(|it| !it.is_empty()).collect(),
        })))
    }

    fn is_disturbed(&self, found: &Stamp) -> bool {
        self.left.is_none_or(|(left, _)| left != *found)
    }

    /// Threads that flood one file disturb each other at every call. One sight in a while is enough to show whether that is all.
    fn can_take(&self, found: &Stamp, bytes: &Range<u64>) -> bool {
        let is_sighted = self.disturbed_at.is_some_and(|it| it.elapsed() < FLOOD_GAP);
        let is_claimed = self.claimed.start <= bytes.start && bytes.end <= self.claimed.end;
        self.left.is_some() && !self.is_exact && is_claimed && (is_sighted || !self.is_disturbed(found))
    }

    /// What the next burst is to claim, if it begins with these bytes.
    fn next_claim(&self, bytes: &Range<u64>) -> Range<u64> {
        let ahead = (self.claimed.end - self.claimed.start).saturating_mul(4).min(MAX_AHEAD);
        match self.written.last() {
            _ if bytes.end == u64::MAX => bytes.clone(),
            Some(last) if last.end == bytes.start => bytes.start..bytes.end.saturating_add(ahead),
            _ if self.streak < FLOOD_APPENDS => bytes.clone(),
            _ => 0..self.claimed.end.max(bytes.end.saturating_add(ahead)),
        }
    }

    fn note_call(&mut self, found: &Stamp, bytes: Range<u64>) {
        self.written.extend(Some(bytes).filter(|it| !it.is_empty()));
        (self.left, self.longest) = (None, self.longest.max(found.length));
    }
}

/// What cannot be looked at, or is no file, has no contents to be told apart.
fn sight(source: &Path) -> Option<Stamp> {
    fs::metadata(source).ok().filter(fs::Metadata::is_file).map(|it| stamp_of(&it))
}

impl Call<'_> {
    /// The bytes that it may change. Another append may come first.
    fn reach(&self) -> Range<u64> {
        self.bytes.start..if self.appends { u64::MAX } else { self.bytes.end }
    }

    /// Nothing if the file or the new bytes cannot be read, as when the call is about to fail.
    fn exactly(&self, found: &Stamp) -> Option<ExactWrite> {
        let (address, memory) = (self.writer.address?, File::open(format!("/proc/{}/mem", self.pid)).ok()?);
        let start = if self.appends { found.length } else { self.bytes.start };
        let bytes = start..start.checked_add(self.bytes.end - self.bytes.start)?;
        let after = page_checksums(&memory, address, &bytes).ok()?;
        let before = page_checksums(&File::open(self.source).ok()?, start, &bytes).ok()?;
        Some(ExactWrite { bytes, pages: before.into_iter().zip(after).map(Into::into).collect() })
    }
}

impl Bursts {
    /// The records that a call needs under this warden. Its outcome is then to be [told](Self::note_outcome).
    pub fn prepare(&mut self, warden: Peer, call: Call) -> Vec<Record> {
        let Some(found) = sight(call.source) else { return Vec::new() };
        let thread = (call.pid, call.writer.thread);
        let (key, reach) = ((thread, found.birth), call.reach());
        // If a signal's handler has come between a call and its outcome, that call's burst never ends.
        if let Some(birth) = self.calls.insert(thread, found.birth) {
            self.open.remove(&(thread, birth));
        }
        if let Some(open) = self.open.get_mut(&key).filter(|it| it.can_take(&found, &reach)) {
            open.note_call(&found, reach);
            return Vec::new();
        }
        let last = self.open.remove(&key);
        let streak = last.as_ref().map_or(0, |it| it.streak.saturating_add(1));
        let mut guards = Vec::new();
        let is_guarded = call.writer.lock_requests > 0 && self.find_guards(warden.disks, &call, &mut guards);
        let is_exposed = (call.appends || is_guarded) && streak < FLOOD_APPENDS;
        let exact = is_exposed.then(|| call.exactly(&found)).flatten();
        let claimed =
            last.as_ref().filter(|_| exact.is_none()).map_or(reach.clone(), |it| it.next_claim(&reach));
        let (id, place) = (Burst::id_of(warden, BEGUN.fetch_add(1, Relaxed)), call.place);
        let mut open = Open {
            id,
            place: place.clone(),
            claimed: claimed.clone(),
            is_exact: exact.is_some(),
            written: RangeSet::new(),
            longest: 0,
            left: None,
            streak,
            disturbed_at: last.as_ref().is_some_and(|it| it.is_disturbed(&found)).then(Instant::now),
        };
        open.note_call(&found, reach);
        self.open.insert(key, open);
        let burst = Burst { id, place, found, bytes: claimed, guards, exact };
        last.and_then(Open::end).into_iter().chain([Record::Writing(Box::new(burst))]).collect()
    }

    /// Whether the caller's process has any exclusive lock. Adds those to the `new` ones that have not been recorded.
    fn find_guards(&mut self, disks: u64, call: &Call, new: &mut Vec<Lock>) -> bool {
        let (thread, lock_requests, start) =
            ((call.pid, call.writer.thread), call.writer.lock_requests, Instant::now());
        if let Some(last) = self.searches.get(&thread)
            && last.lock_requests == lock_requests
            && start < last.good_until
        {
            return last.has_found_any;
        }
        let held = locks::held_by((disks, call.pid)).into_iter().map(|it| it.1);
        let held = Vec::from_iter(held.filter(|it| it.is_exclusive));
        let (has_found_any, good_until) = (!held.is_empty(), start + start.elapsed() * SEARCH_REST);
        new.extend(held.into_iter().filter(|it| self.guards.insert(it.clone())));
        self.searches.insert(thread, Search { lock_requests, has_found_any, good_until });
        has_found_any
    }

    /// Takes the outcome of a thread's call. A worker does not look at a file that it has changed by name.
    pub fn note_outcome(&mut self, thread: Thread, outcome: Option<Outcome>) {
        let Some(birth) = self.calls.remove(&thread) else { return };
        let Some(open) = self.open.get_mut(&(thread, birth)) else { return };
        let by_name = || sight(open.place.path()).filter(|it| it.birth == birth);
        let told = |Outcome { length, modified, changed, .. }| Stamp { birth, length, modified, changed };
        match outcome.map(told).or_else(by_name) {
            Some(left) => {
                (open.left, open.longest) = (Some((left, Instant::now())), open.longest.max(left.length));
                open.written.extend(outcome.is_some_and(|it| it.has_strayed).then_some(ALL_BYTES));
            }
            None => _ = self.open.remove(&(thread, birth)),
        }
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    /// Whether [`Self::end`] would find any.
    pub fn can_end(&self) -> bool {
        self.open.values().any(|it| it.left.is_some())
    }

    /// The ends of those whose last call has been over for so long.
    pub fn end(&mut self, rest: Duration) -> Vec<Record> {
        let over =
            self.open.extract_if(.., |_, it| it.left.is_some_and(|(_, since)| since.elapsed() >= rest));
        over.filter_map(|(_, it)| it.end()).collect()
    }
}
