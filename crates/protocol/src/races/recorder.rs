//! A node's part as a writer: what its workers have acquired, and which of their stores they have seen.

use crate::types::byte_set::ByteSet;
use crate::wire::request::Request;
use crate::wire::{Clue, Store, WriteRecord};
use crate::{NodeId, Time, WorkerId};
use lockclock_memory::{Address, Page, PageDiff, Stamp};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// With more stores than this, the older half are forgotten.
const MOST_STORES: usize = 8192;
/// The stores to a record's own bytes that go with it, and those on either side of them.
const CLUES_WITHIN: usize = 24;
const CLUES_BESIDE: usize = 2;
/// The search for a recent store on either side ends after so many others.
const SEARCHED_BESIDE: usize = 64;

#[derive(Default)]
pub(crate) struct Recorder {
    /// The time that each peer last sent.
    peers: FxHashMap<NodeId, Stamp>,
    /// The latest that has come with a message that synchronises, and the latest that a worker may know of.
    heard: Stamp,
    acquired: Stamp,
    /// The workers whose next answers are no acquires.
    not_acquiring: FxHashSet<WorkerId>,
    /// The time of each worker's last answer.
    answers: FxHashMap<WorkerId, Stamp>,
    /// That of its last release. Its other sections may send those bytes again.
    releases: FxHashMap<WorkerId, Stamp>,
    /// The last store at each address, with what had then been acquired.
    stores: BTreeMap<Address, (Store, Stamp)>,
    clock: Option<Time>,
    /// Whether a worker has made a request. Until then, all that is written is a checkpoint that is being restored.
    has_begun: bool,
    is_strict: bool,
}

impl Recorder {
    /// Advances the node's time by the microseconds since the last call.
    pub fn follow_clock(&mut self, now: Time, time: &mut Stamp) {
        let last = self.clock.unwrap_or(now);
        if now >= last {
            self.clock = Some(now);
            *time = time.advanced((now - last).as_micros() as u64);
        }
    }

    pub fn handle_time(&mut self, from: NodeId, time: Stamp) {
        self.peers.insert(from, time);
    }

    /// A message that synchronises has come at this time, perhaps from the node itself.
    pub fn handle_synchronisation(&mut self, from: NodeId, now: Stamp) {
        self.heard = self.heard.max(self.peers.get(&from).copied().unwrap_or(now));
    }

    /// Tells whether this is the first sign that the job is strict.
    pub fn handle_request(&mut self, worker: WorkerId, request: &Request) -> bool {
        self.has_begun |= worker != WorkerId::CHECKPOINTER;
        match *request {
            Request::Sampled { store, .. } => self.add_store(store),
            Request::Rewrite { after, .. } => self.heard = self.heard.max(after),
            Request::Exclusive(_) => return !std::mem::replace(&mut self.is_strict, true),
            Request::Fetch { .. }
            | Request::FetchLazily { .. }
            | Request::Store(_)
            | Request::Release(_)
            | Request::Publish { .. }
            | Request::PublishUnasked
            | Request::RefreshUnasked => _ = self.not_acquiring.insert(worker),
            _ => {}
        }
        false
    }

    pub fn handle_answer(&mut self, worker: WorkerId, now: Stamp) {
        self.answers.insert(worker, now);
        if !self.not_acquiring.remove(&worker) {
            self.acquire();
        }
    }

    /// A worker may now know all that the node has heard.
    pub fn acquire(&mut self) {
        self.acquired = self.heard;
    }

    pub fn handle_exit(&mut self, worker: WorkerId) {
        self.not_acquiring.remove(&worker);
        self.releases.remove(&worker);
        self.answers.remove(&worker);
    }

    /// Gives the time of the worker's release before this one.
    pub fn handle_release(&mut self, worker: WorkerId, time: Stamp) -> Stamp {
        self.releases.insert(worker, time).unwrap_or_default()
    }

    /// The record of writes that have just been found, unless there is nothing to check.
    pub fn record(&mut self, page: Page, diff: &PageDiff, found: Stamp) -> Option<WriteRecord> {
        if diff.is_empty() || self.is_strict || !self.has_begun {
            return None;
        }
        let bytes = ByteSet::of(diff);
        Some(WriteRecord { page, clues: self.clues(page, &bytes), bytes, acquired: self.acquired, found })
    }

    /// The worker goes on, and a neighbour may pass its store on before the node has read of it. So it counts as found at its last answer.
    pub fn record_store(&mut self, worker: WorkerId, address: Address) -> Option<WriteRecord> {
        let found = *self.answers.get(&worker)?;
        self.record(address.page(), &PageDiff::written(address.offset(), &[0], found), found)
    }

    fn clues(&self, page: Page, bytes: &ByteSet) -> Vec<Clue> {
        let clue = |(_, &(store, acquired))| Clue { store, is_recent: acquired == self.acquired };
        let is_written = |Clue { store, .. }: &Clue| {
            let end = Address(store.address.0 + u64::from(store.bytes)).min(page.next().start());
            bytes.meets(store.address.offset()..(end.0 - page.start().0) as usize)
        };
        let on_page = self.stores.range(page.start()..page.next().start());
        let mut clues = Vec::from_iter(on_page.map(clue).filter(is_written));
        clues.sort_by_key(|it| !it.is_recent);
        clues.truncate(CLUES_WITHIN);

        let first = Address(page.start().0 + bytes.bounds().map_or(0, |it| it.0 as u64));
        let mut add_nearest = |side: &mut dyn Iterator<Item = Clue>| {
            clues.extend(side.take(CLUES_BESIDE));
            clues.extend(side.take(SEARCHED_BESIDE).find(|it| it.is_recent));
        };
        add_nearest(&mut self.stores.range(..first).rev().map(clue));
        add_nearest(&mut self.stores.range(first..).map(clue));
        clues
    }

    fn add_store(&mut self, store: Store) {
        self.stores.insert(store.address, (store, self.acquired));
        if self.stores.len() > MOST_STORES {
            let mut by_age = Vec::from_iter(std::mem::take(&mut self.stores));
            by_age.sort_by_key(|&(_, (_, acquired))| acquired);
            self.stores.extend(by_age.split_off(MOST_STORES / 2));
        }
    }
}
