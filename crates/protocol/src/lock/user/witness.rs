//! Witnesses: a release is safe after two hops, and in packets that many releases share.
//!
//! The node keeps each release until its lock's chain has saved it, and sends it to one fixed node on another machine, its *witness*.
//! With more than two copies it has several. The unlock returns when all have answered. Nobody then waits for the chain, so all of its messages are [lazy](Pace::Lazy).
//!
//! Why it is safe. The witness is also sent every earlier release of that lock which is not known to be saved or witnessed. So each
//! release up to this one is on a chain, or at some node and its witnesses. In a new epoch all submit it before they
//! report, so no home serves without it. Their machines are the only copies of some shard, whose repair does not count until
//! the job has settled. So if all die, the job stops as it would have anyway. Publications and rounds first flush what is only witnessed.

use super::LockUser;
use crate::context::Context;
use crate::wire::{Message, Pace, ReleaseBatch, ToLockHome};
use crate::{LockId, NodeId};
use lockclock_memory::Clock;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::Arc;

type Release = (LockId, Arc<ReleaseBatch>);

/// When releases leave for the witness, unless another packet to it or the node's timer takes them first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::lock) enum Urgency {
    /// More turns of their token's visit follow, with which a worker whose unlock returned would compete for the processor.
    #[default]
    None,
    /// Once the witness has answered for all earlier ones, as in Nagle's algorithm.
    WhenIdle,
    /// Their token stays, so the witness is all that their worker waits for.
    AtOnce,
}

/// One of a node's witnesses.
struct Witness {
    node: NodeId,
    /// How many of the latest releases it has yet to answer for.
    unanswered: usize,
}

#[derive(Default)]
pub(super) struct Witnessing {
    /// This node's witnesses in this epoch, once they have been looked for.
    own: Option<Vec<Witness>>,
    /// The locks with releases that they are to be sent, and their greatest depth on the job's critical path.
    unsent: Vec<LockId>,
    urgency: Urgency,
    depth: u32,
    /// What they keep, oldest first. Some have yet to answer for the last few.
    sent: VecDeque<(LockId, Clock)>,
    unanswered: usize,
    /// What this node keeps for others, and what it kept in earlier epochs until the job has settled.
    kept: FxHashMap<NodeId, VecDeque<Release>>,
    inherited: Vec<Release>,
}

/// The releaser's side.
impl LockUser {
    /// Whether this node has a witness now, with room for another release.
    pub(super) fn may_use_witness(&mut self, cx: &Context) -> bool {
        let choose = || {
            let witness = |node| Witness { node, unanswered: 0 };
            planted::bug!(AnyWitnessWillDo => return Vec::from_iter(cx.view.nodes().find(|&node| node != cx.me).map(witness)));
            cx.view.witnesses_of(cx.me, cx.job.copies).map(witness).collect()
        };
        let Witnessing { own, unsent, sent, .. } = &mut self.witnessing;
        let is_settled = cx.view.has_only_reordered(cx.settled);
        cx.has_witnesses()
            && is_settled
            && !own.get_or_insert_with(choose).is_empty()
            && (sent.len() + unsent.len() < cx.job.limits.witnessed_releases || self.saved_of_sent() > 0)
    }

    /// The witnesses, if they have been used in this epoch.
    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.witnessing.own.iter().flatten().map(|witness| witness.node)
    }

    /// How many of the oldest releases that the witness keeps are saved by now.
    fn saved_of_sent(&self) -> usize {
        let Witnessing { sent, unanswered, .. } = &self.witnessing;
        let is_saved = |&&(lock, clock): &&(LockId, Clock)| {
            self.tokens.get(&lock).is_none_or(|it| it.releases.is_saved(clock))
        };
        planted::bug!(WitnessDropsUnsaved => return sent.len() - unanswered);
        sent.range(..sent.len() - unanswered).take_while(is_saved).count()
    }

    pub(super) fn queue_for_witness(&mut self, lock: LockId, urgency: Urgency, cx: &Context) {
        let witnessing = &mut self.witnessing;
        witnessing.unsent.push(lock);
        witnessing.urgency = witnessing.urgency.max(urgency);
        witnessing.depth = witnessing.depth.max(cx.critical_path.depth());
    }

    /// Gives the new witness the releases that workers were waiting for, since their chains may now confirm nothing.
    pub(super) fn witness_again(&mut self, cx: &Context) {
        planted::bug!(WaitingUnlockLeftToItsChain => return);
        let awaited =
            Vec::from_iter(self.tokens.iter().filter(|(_, it)| it.is_watched()).map(|(&lock, _)| lock));
        for lock in awaited {
            if self.may_use_witness(cx)
                && self.token(lock).releases.mark_for_witness(cx.job.limits.unsaved_bytes, cx)
            {
                self.queue_for_witness(lock, Urgency::AtOnce, cx);
            }
        }
    }

    pub fn has_unsent_for_witness(&self) -> bool {
        !self.witnessing.unsent.is_empty()
    }

    /// Whether the releases that are queued should leave with the messages in the outbox.
    pub(super) fn is_witness_due(&self, cx: &Context) -> bool {
        let Witnessing { urgency, unanswered, .. } = self.witnessing;
        let has_packet =
            |witness| cx.outbox.iter().any(|(to, message)| *to == witness && message.is_prompt());
        self.has_unsent_for_witness()
            && (urgency == Urgency::AtOnce
                || urgency == Urgency::WhenIdle && unanswered == 0
                || self.witnesses().all(has_packet))
    }

    /// Sends the releases that are queued.
    pub fn send_to_witness(&mut self, cx: &mut Context) {
        let saved = self.saved_of_sent();
        let Witnessing { own, unsent, urgency, depth, sent, unanswered, .. } = &mut self.witnessing;
        let take = |lock| Some((lock, self.tokens.get_mut(&lock)?.releases.take_for_witness()?));
        let releases = Vec::from_iter(unsent.drain(..).filter_map(take));
        // Releases that had gathered behind a save may now need no chain, and so would not follow it.
        let is_held_back = |lock: &LockId| {
            self.tokens[lock].releases.are_held_back() && !self.tokens[lock].is_resting(*lock, cx)
        };
        self.holding_back.extend(releases.iter().map(|&(lock, _)| lock).filter(is_held_back));
        *urgency = Urgency::None;
        cx.critical_path.resume(std::mem::take(depth));
        let Some(witnesses) = own.as_mut().filter(|_| !releases.is_empty()) else { return };
        sent.drain(..saved);
        sent.extend(releases.iter().map(|(lock, batch)| (*lock, batch.through)));
        *unanswered += releases.len();
        cx.counters.witnessed += releases.len() as u64;
        for (releases, witness) in std::iter::repeat_n(releases, witnesses.len()).zip(witnesses) {
            witness.unanswered += releases.len();
            cx.send(witness.node, Message::Witness { releases, saved: saved as u32 });
        }
        // The witness drops releases in order, so one whose word is slow must not use up its room.
        if sent.len() > cx.job.limits.witnessed_releases / 2
            && let Some(token) = self.tokens.get_mut(&sent[0].0)
        {
            token.releases.save(sent[0].0, Pace::Prompt, cx);
        }
    }

    pub fn expects_answer(&self, from: NodeId, releases: u32) -> bool {
        self.witnessing.own.iter().flatten().any(|it| it.node == from && releases as usize <= it.unanswered)
    }

    /// A witness has answered for so many more releases. Gives how many more all have now answered for.
    pub fn handle_answer(&mut self, from: NodeId, releases: u32) -> usize {
        let Witnessing { own, unanswered, .. } = &mut self.witnessing;
        own.iter_mut()
            .flatten()
            .filter(|it| it.node == from)
            .for_each(|it| it.unanswered -= releases as usize);
        let each = || own.iter().flatten().map(|witness| witness.unanswered);
        planted::bug!(OneWitnessSuffices => return *unanswered - each().min().unwrap_or(0));
        *unanswered - each().max().unwrap_or(0)
    }

    /// Takes the next of those as safe, and gives its lock.
    pub fn handle_witnessed(&mut self) -> LockId {
        let Witnessing { sent, unanswered, .. } = &mut self.witnessing;
        let (lock, clock) = sent[sent.len() - *unanswered];
        *unanswered -= 1;
        self.token(lock).releases.handle_witnessed(clock);
        lock
    }
}

/// The witness's side.
impl LockUser {
    /// Keeps another node's releases.
    pub fn handle_witness(&mut self, from: NodeId, releases: Vec<Release>, saved: u32, cx: &mut Context) {
        let kept = self.witnessing.kept.entry(from).or_default();
        kept.drain(..kept.len().min(saved as usize));
        cx.send(from, Message::Witnessed(releases.len() as u32));
        kept.extend(releases);
    }

    /// Submits all that this node has witnessed, since the releasers may be dead.
    pub(super) fn enter_as_witness(&mut self, cx: &mut Context) {
        let Witnessing { kept, mut inherited, .. } = std::mem::take(&mut self.witnessing);
        planted::bug!(WitnessSubmitsOnce => inherited.clear());
        inherited.extend(kept.into_values().flatten());
        planted::bug!(WitnessKeepsSilent => inherited.clear());
        for (lock, release) in &inherited {
            cx.tell_lock_home(*lock, ToLockHome::Resubmit(release.clone()));
        }
        self.witnessing.inherited = inherited;
    }

    /// Every home has confirmed what it was sent at the start of the epoch.
    pub fn handle_settled(&mut self) {
        self.witnessing.inherited = Vec::new();
    }
}
