//! Gathering one machine's calls on files into [bursts](lockclock_protocol::restart::Burst).
//!
//! Each beginning takes a round of all machines, and with `--data` a sync. So a burst goes on while its thread finds the file as it
//! has left it.

use crate::files::{locks, stamp_of};
use lockclock_protocol::restart::{Birth, Burst, BurstEnd, Lock, Peer, Place, Record, Stamp};
use lockclock_sys::warden::Outcome;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Calls that are no further apart than this are a flood.
pub const FLOOD_GAP: Duration = Duration::from_millis(20);
/// Unless a lock is asked for, a search for guards is made again only after so many times as long as it took.
const SEARCH_REST: u32 = 10;

/// How many bursts and calls this warden has numbered.
static BEGUN: AtomicU64 = AtomicU64::new(0);

/// A worker's process id, and the id of one of its threads.
pub type Thread = (u32, i32);

/// A call that is about to change a file.
pub struct Call {
    pub thread: Thread,
    /// As in [`lockclock_sys::warden::Writer`].
    pub lock_requests: u64,
    /// As in [`Burst`].
    pub place: Place,
    pub found: Stamp,
    pub writes: bool,
    pub is_synced: bool,
    /// Where its bytes are to end, if that is known. Another call may cut them off before its outcome is taken.
    pub reach: u64,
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
    lock_requests: u64,
    /// A lock may also come to another thread that has waited for it.
    good_until: Instant,
}

struct Open {
    id: u64,
    place: Place,
    writes: bool,
    /// As in [`BurstEnd`].
    longest: u64,
    /// The file after the last call, and when that was told. None while a call is under way.
    left: Option<(Stamp, Instant)>,
    /// When it began, if that was because the file had changed.
    disturbed_at: Option<Instant>,
}

impl Open {
    /// Nothing, if the outcome of its last call is unknown.
    fn end(self) -> Option<Record> {
        let Self { id, place, longest, .. } = self;
        Some(Record::Wrote(Box::new(BurstEnd { id, place, left: self.left?.0, longest })))
    }

    fn is_disturbed(&self, found: &Stamp) -> bool {
        self.left.is_none_or(|(left, _)| left != *found)
    }

    /// Threads that flood one file disturb each other at every call. One sight in a while is enough, since the tally has the rest.
    fn can_take(&self, call: &Call) -> bool {
        let is_sighted = self.disturbed_at.is_some_and(|it| it.elapsed() < FLOOD_GAP);
        self.left.is_some() && self.writes >= call.writes && (is_sighted || !self.is_disturbed(&call.found))
    }
}

/// What cannot be looked at, or is no file, has no contents to be told apart.
pub fn sight(source: &Path) -> Option<Stamp> {
    fs::metadata(source).ok().filter(fs::Metadata::is_file).map(|it| stamp_of(&it))
}

/// A number that no other burst or call of the job has.
pub fn new_id(warden: Peer) -> u64 {
    Burst::id_of(warden, BEGUN.fetch_add(1, Relaxed))
}

impl Bursts {
    /// The id of a call's burst under this warden, and the records that it needs. Its outcome is then to be [told](Self::note_outcome).
    pub fn prepare(&mut self, warden: Peer, call: Call) -> (u64, Vec<Record>) {
        let key = (call.thread, call.found.birth);
        let goes_on = self.open.get(&key).is_some_and(|it| it.can_take(&call));
        let guards = self.new_guards(warden.disks, &call, goes_on);
        // If a signal's handler has come between a call and its outcome, that call's burst never ends.
        if let Some(birth) = self.calls.insert(call.thread, call.found.birth) {
            self.open.remove(&(call.thread, birth));
        }
        if let Some(open) = self.open.get_mut(&key).filter(|_| goes_on && guards.is_empty()) {
            (open.left, open.longest) = (None, open.longest.max(call.reach));
            return (open.id, Vec::new());
        }
        let (id, last, Call { place, found, writes, is_synced, reach: longest, .. }) =
            (new_id(warden), self.open.remove(&key), call);
        let disturbed_at = last.as_ref().is_some_and(|it| it.is_disturbed(&found)).then(Instant::now);
        self.open.insert(key, Open { id, place: place.clone(), writes, longest, left: None, disturbed_at });
        let burst = Burst { id, place, found, writes, is_synced, guards };
        (id, last.and_then(Open::end).into_iter().chain([Record::Writing(Box::new(burst))]).collect())
    }

    /// The exclusive locks of the caller's process that have not been recorded. In a burst that `goes_on`, only a request can bring any.
    fn new_guards(
        &mut self,
        disks: u64,
        &Call { thread, lock_requests, .. }: &Call,
        goes_on: bool,
    ) -> Vec<Lock> {
        let start = Instant::now();
        let is_recent = |it: &Search| it.lock_requests == lock_requests && (goes_on || start < it.good_until);
        if lock_requests == 0 || self.searches.get(&thread).is_some_and(is_recent) {
            return Vec::new();
        }
        let held = locks::held_by((disks, thread.0)).into_iter().map(|it| it.1);
        let new = held.filter(|it| it.is_exclusive && self.guards.insert(it.clone())).collect();
        self.searches.insert(
            thread,
            Search { lock_requests, good_until: Instant::now() + start.elapsed() * SEARCH_REST },
        );
        new
    }

    /// Takes the outcome of a thread's call. A worker does not look at a file that it has changed by name.
    pub fn note_outcome(&mut self, thread: Thread, outcome: Option<Outcome>) {
        let Some(birth) = self.calls.remove(&thread) else { return };
        let Some(open) = self.open.get_mut(&(thread, birth)) else { return };
        let by_name = || sight(open.place.path()).filter(|it| it.birth == birth);
        let told = |Outcome { length, modified, changed }| Stamp { birth, length, modified, changed };
        match outcome.map(told).or_else(by_name) {
            Some(left) => {
                (open.left, open.longest) = (Some((left, Instant::now())), open.longest.max(left.length))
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
