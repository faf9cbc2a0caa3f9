//! What locks and pages both know of [the gate](crate::node): which tags and publications a token must wait for, and where tokens are.

use crate::wire::RequestId;
use crate::{LockId, NodeId};
use lockclock_memory::Stamp;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeSet;

#[derive(Default, getset::CopyGetters)]
pub(crate) struct Gate {
    /// The node's requests for tags that have yet to be acknowledged.
    pending: BTreeSet<RequestId>,
    /// The tokens that would leave, each with the last of those that it waits for.
    waiting: BTreeSet<(RequestId, LockId)>,
    /// The publications for lazy sections that have begun and ended, and whether another must begin.
    begun: u64,
    ended: u64,
    wants_publication: bool,
    /// The tokens that wait for one, each with its number.
    unpublished: BTreeSet<(u64, LockId)>,
    /// The locks whose tokens are here, in a job with tags.
    here: FxHashSet<LockId>,
    /// The locks whose tags may be fresh though their tokens are elsewhere. Each has a time before which no release was
    /// made that this node lacks.
    expiring: BTreeSet<(Stamp, LockId)>,
    expiries: FxHashMap<LockId, Stamp>,
    /// Every release that has happened before anything at this node was made no later than this, or was made here.
    #[getset(get_copy = "pub")]
    horizon: Stamp,
    /// Once happens-before may have come by a way that carries no time, the nodes that this one has told so.
    untimed: Option<FxHashSet<NodeId>>,
}

impl Gate {
    pub fn begin_tag(&mut self, id: RequestId) {
        self.pending.insert(id);
    }

    pub fn end_tag(&mut self, id: RequestId) {
        self.pending.remove(&id);
    }

    /// Stands for all the tags that have been asked for so far.
    pub fn ticket(&self) -> RequestId {
        self.pending.last().copied().unwrap_or_default()
    }

    pub fn is_open(&self, ticket: RequestId) -> bool {
        self.pending.first().is_none_or(|&first| first > ticket)
    }

    /// Whether a token may leave. If not, its lock will be [let through](Self::let_through).
    pub fn admits(&mut self, lock: LockId, ticket: RequestId) -> bool {
        if !self.is_open(ticket) {
            self.waiting.insert((ticket, lock));
        }
        self.is_open(ticket)
    }

    /// The number of a publication that will find all that the node's workers have written so far.
    pub fn next_publication(&self) -> u64 {
        planted::bug!(LazySectionJoinsEarlierPublication => return self.ended + 1);
        self.begun + 1
    }

    pub fn is_published(&self, publication: u64) -> bool {
        publication <= self.ended
    }

    /// The same, but if it is not, the lock will be [let through](Self::let_through).
    pub fn await_publication(&mut self, lock: LockId, publication: u64) -> bool {
        if !self.is_published(publication) {
            self.wants_publication |= publication > self.begun;
            self.unpublished.insert((publication, lock));
        }
        self.is_published(publication)
    }

    pub fn want_publication(&mut self) {
        self.wants_publication = true;
    }

    pub fn is_publishing(&self) -> bool {
        self.begun > self.ended
    }

    /// Whether the node must begin such a publication now.
    pub fn begin_publication(&mut self) -> bool {
        let must_begin = !self.is_publishing() && std::mem::take(&mut self.wants_publication);
        self.begun += u64::from(must_begin);
        must_begin
    }

    pub fn end_publication(&mut self) {
        self.ended = self.begun;
    }

    /// One of the locks whose tokens have waited, and may now try again.
    pub fn let_through(&mut self) -> Option<LockId> {
        if self.unpublished.first().is_some_and(|&(publication, _)| self.is_published(publication)) {
            return self.unpublished.pop_first().map(|(_, lock)| lock);
        }
        self.waiting.first().filter(|&&(ticket, _)| self.is_open(ticket))?;
        self.waiting.pop_first().map(|(_, lock)| lock)
    }

    pub fn has_token(&self, lock: LockId) -> bool {
        self.here.contains(&lock)
    }

    pub fn note_arrival(&mut self, lock: LockId) {
        self.here.insert(lock);
        self.expiries.remove(&lock).inspect(|&since| _ = self.expiring.remove(&(since, lock)));
    }

    /// A token leaves at this time.
    pub fn note_departure(&mut self, lock: LockId, time: Stamp) {
        if self.here.remove(&lock) {
            planted::bug!(TagOutlivesItsToken => return);
            self.note_fresh_tag(lock, time);
        }
    }

    /// A tag is fresh until a synchronisation arrives that may follow a release made `since` this time.
    pub fn note_fresh_tag(&mut self, lock: LockId, since: Stamp) {
        if !self.has_token(lock) && self.expiries.get(&lock).is_none_or(|&earlier| since < earlier) {
            self.expiries.insert(lock, since).inspect(|&later| _ = self.expiring.remove(&(later, lock)));
            self.expiring.insert((since, lock));
        }
    }

    /// A worker has been told something by a pipe or a file, here or at a node that this one has heard from. Time then no
    /// longer bounds what a synchronisation can have followed.
    pub fn distrust_time(&mut self) {
        self.untimed.get_or_insert_default();
    }

    /// Whether a node must hear of that before anything else.
    pub fn must_warn(&mut self, node: NodeId) -> bool {
        planted::bug!(UntimedWordHidden => return false);
        self.untimed.as_mut().is_some_and(|told| told.insert(node))
    }

    /// A synchronisation has arrived that follows no release later than `time`. Gives the locks whose tags it makes stale.
    pub fn synchronise(&mut self, time: Stamp) -> Vec<LockId> {
        let time = if self.untimed.is_some() { Stamp(u64::MAX) } else { time };
        self.horizon = self.horizon.max(time);
        let mut expired = Vec::new();
        while let Some(&(since, lock)) = self.expiring.first()
            && since <= time
        {
            self.expiring.pop_first();
            self.expiries.remove(&lock);
            expired.push(lock);
        }
        expired
    }
}
