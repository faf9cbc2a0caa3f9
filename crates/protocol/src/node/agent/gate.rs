//! The gate: how happens-before leaves a node, and how it reaches one.
//!
//! **Leaving.** All that other nodes must know before they hear of this one's writes is a request
//! [in flight](crate::page::PageUser::in_flight). A message that carries happens-before leaves only when the requests that
//! were sent before it have been acknowledged. Arrivals, signals, creations, exits, RPCs and system calls that can
//! synchronise each follow a publication, which ends with that wait. A release has waited for its worker's unlocked writes, so
//! a token waits only for tags, and for a publication if it has served lazy sections. An unlock never does.
//!
//! **Arriving.** The node counts each message that [may carry it](crate::wire::Message::synchronises), before any
//! worker hears of that message. A worker that has been told something behind the node's back, as by a pipe, says so.

use super::Agent;
use super::client::{Publication, Sequel};
use crate::context::Context;
use crate::page::Occasion;
use crate::wire::ToPageHome;
use crate::wire::request::{Within, WriteBack};
use crate::{LockId, WorkerId};
use lockclock_memory::{Block, PageSet, Stamp};

impl Agent {
    /// Writes that were made at other nodes, no later than `time`, may from now on have happened before what this one's workers do.
    pub fn note_synchronisation(&mut self, time: Stamp, cx: &mut Context) {
        cx.counters.synchronisations += 1;
        self.pages.expire_tags(time, cx);
    }

    /// Sends on the tokens that have waited.
    pub(super) fn let_tokens_through(&mut self, cx: &mut Context) {
        while let Some(lock) = cx.gate.let_through() {
            self.advance_lock(lock, cx);
        }
    }

    /// Publishes for all the node's workers while tokens wait for that, and sends those on.
    pub(super) fn publish_lazy_sections(&mut self, cx: &mut Context) {
        loop {
            if cx.gate.begin_publication() {
                self.publish_for_all(WorkerId::GATEKEEPER, cx);
            }
            if !(cx.gate.is_publishing() && self.pages.advance_publication(WorkerId::GATEKEEPER, cx)) {
                return;
            }
            cx.gate.end_publication();
            self.locks.flush_if_due(cx);
            self.let_tokens_through(cx);
        }
    }

    /// Begins a publication in the name of a worker that has no process, and stands for all.
    pub(super) fn publish_for_all(&mut self, name: WorkerId, cx: &mut Context) {
        let (occasion, write_back, within) = (Occasion::Other, WriteBack::Nothing, Within::Anywhere);
        self.begin_publication(
            name,
            &Publication { occasion, write_back, within, sequel: Sequel::Answer },
            cx,
        );
    }

    /// A worker has passed a barrier, after which others will probably use what it wrote under these locks.
    pub(super) fn retire_tags(&mut self, locks: impl IntoIterator<Item = LockId>, cx: &mut Context) {
        for lock in locks {
            for block in self.pages.retire_tags(lock) {
                let clock = self.locks.submit_all(lock, cx);
                cx.tell_page_home(block, ToPageHome::Retire(lock, clock));
            }
        }
    }

    /// A block's home is pulling a tag. The answer waits for nothing, though the lock be held.
    pub(super) fn handle_untag(&mut self, block: Block, lock: LockId, pages: PageSet, cx: &mut Context) {
        self.pages.end_licence(block, lock, pages);
        let clock = self.locks.submit_all(lock, cx);
        cx.tell_page_home(block, ToPageHome::Untagged(lock, clock));
    }
}
