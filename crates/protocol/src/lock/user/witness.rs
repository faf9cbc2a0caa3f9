//! Witnesses: where a token stays, its releases are saved in two hops, and not in three.
//!
//! The node keeps each such release, and sends it to one other machine, its *witness*. The unlock returns when that has
//! answered. The lock's home gets the releases a little later and several at a time, as it does those that [run ahead](super::ahead).
//!
//! Why it is safe. Such a release is on two machines, and so are all of its lock's before it. In a new epoch both machines submit it before they
//! report, so no home serves without it. The two machines are the only copies of some shard, whose repair does not count until
//! the job has settled. So if both die, the job stops as it would have anyway. Publications and rounds first flush what is only witnessed.

use super::LockUser;
use crate::context::Context;
use crate::wire::{Message, ReleaseBatch, ToLockHome, ToLockUser};
use crate::{LockId, NodeId};
use lockclock_memory::{Changes, Clock};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

type Release = (LockId, Arc<ReleaseBatch>);

#[derive(Default)]
pub(super) struct Witnessing {
    /// This node's witness in this epoch, once that has been looked for.
    own: Option<Option<NodeId>>,
    /// What that one keeps, oldest first.
    sent: VecDeque<(LockId, Clock)>,
    /// What this node keeps for others, and what it kept in earlier epochs until the job has settled.
    kept: BTreeMap<NodeId, VecDeque<Release>>,
    inherited: Vec<Release>,
}

/// The other copy of a shard that has only this node and one more.
fn choose(cx: &Context) -> Option<NodeId> {
    planted::bug!(AnyWitnessWillDo => return cx.view.nodes().find(|&node| node != cx.me));
    cx.view.chains.iter().find_map(|chain| match chain.copies[..] {
        [primary, backup] if primary.node == cx.me => Some(backup.node),
        _ => None,
    })
}

impl LockUser {
    /// Sends the release that these changes are about to make to the witness, if it suits one. True if it does.
    pub(super) fn send_to_witness(&mut self, lock: LockId, changes: &Changes, cx: &mut Context) -> bool {
        let is_settled = cx.unreported_fills.is_none();
        if !(cx.has_witnesses() && is_settled && (1..=cx.job.limits.unsaved_bytes).contains(&changes.len())) {
            return false;
        }
        let Some(witness) = *self.witnessing.own.get_or_insert_with(|| choose(cx)) else { return false };
        let sent = &mut self.witnessing.sent;
        let is_saved = |&&(lock, clock): &&(LockId, Clock)| {
            self.tokens.get(&lock).is_none_or(|it| it.releases.is_saved(clock))
        };
        let saved = sent.iter().take_while(is_saved).count();
        planted::bug!(WitnessDropsUnsaved => let saved = sent.len());
        let token = self.tokens.get_mut(&lock).expect("the lock is held");
        if !token.stays() || sent.len() - saved >= cx.job.limits.witnessed_releases {
            return false;
        }
        let Some(release) = token.releases.offer_to_witness(changes) else { return false };
        sent.drain(..saved);
        sent.push_back((lock, release.through));
        cx.counters.witnessed += 1;
        cx.send(witness, Message::Witness { lock, release: Arc::new(release), saved: saved as u32 });
        true
    }

    /// Keeps another node's release.
    pub fn handle_witness(&mut self, from: NodeId, release: Release, saved: u32, cx: &mut Context) {
        let kept = self.witnessing.kept.entry(from).or_default();
        kept.drain(..kept.len().min(saved as usize));
        cx.tell_lock_user(from, release.0, ToLockUser::Witnessed(release.1.through));
        kept.push_back(release);
    }

    /// Submits all that this node has witnessed, since the releasers may be dead.
    pub(super) fn enter_as_witness(&mut self, cx: &mut Context) {
        let Witnessing { kept, mut inherited, .. } = std::mem::take(&mut self.witnessing);
        planted::bug!(WitnessSubmitsOnce => inherited.clear());
        inherited.extend(kept.into_values().flatten());
        planted::bug!(WitnessKeepsSilent => inherited.clear());
        for (lock, release) in &inherited {
            cx.tell_lock_home(*lock, ToLockHome::Submit(release.clone()));
        }
        self.witnessing.inherited = inherited;
    }

    /// Every home has confirmed what it was sent at the start of the epoch.
    pub fn handle_settled(&mut self) {
        self.witnessing.inherited = Vec::new();
    }
}
