//! Witnesses: a release is saved in two hops, and not in three.
//!
//! The node keeps such a release, and sends it to one other machine, its *witness*. The unlock returns when that has answered. Where the
//! token stays, the lock's home gets the releases a little later and several at a time, as it does those that [run ahead](super::ahead).
//! Where it goes home, the release goes with it as a *deposit*, whose last two hops wait for packets to ride on.
//!
//! Why it is safe. Such a release is on two machines, and so are all of its lock's before it. In a new epoch both machines submit it before they
//! report, so no home serves without it. The two machines are *partners*: the only copies of some shard, whose repair does not count until
//! the job has settled. So if both die, the job stops as it would have anyway. Publications and rounds first flush what is only witnessed.
//! A lock's home that is a partner is the witness itself, and answers once the release is in its log.

use super::LockUser;
use crate::context::Context;
use crate::wire::{Message, ReleaseBatch, ToLockHome, ToLockUser};
use crate::{LockId, NodeId};
use lockclock_memory::{Changes, Clock};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Releases go to one partner, so that they share packets, until it owes so many more answers than another.
const PATIENCE: u32 = 8;

type Release = (LockId, Arc<ReleaseBatch>);

/// How a witnessed release gets to its lock's home.
#[derive(Clone, Copy)]
pub(super) enum Way {
    /// With those that follow it, since the token stays.
    Gathered,
    /// At once, with its token.
    Deposited { is_witness: bool },
}

struct Partner {
    node: NodeId,
    /// What it keeps for this node, oldest first.
    sent: VecDeque<(LockId, Clock)>,
    unanswered: u32,
}

#[derive(Default)]
pub(super) struct Witnessing {
    /// Those of this epoch, once they have been looked for.
    partners: Option<Vec<Partner>>,
    /// What this node keeps for others, and what it kept in earlier epochs until the job has settled.
    kept: BTreeMap<NodeId, VecDeque<Release>>,
    inherited: Vec<Release>,
}

/// The other copies of the shards that have only this node and one more, beginning with its own shards.
fn find_partners(cx: &Context) -> Vec<Partner> {
    let other = |own: usize| {
        let pairs = cx.view.chains.iter().filter(|chain| chain.copies.len() == 2);
        pairs
            .filter(move |chain| chain.copies[own].node == cx.me)
            .map(move |chain| chain.copies[1 - own].node)
    };
    let nodes = Vec::from_iter(other(0).chain(other(1)));
    planted::bug!(AnyWitnessWillDo => let nodes = Vec::from_iter(cx.view.nodes().filter(|&node| node != cx.me)));
    let firsts = nodes.iter().enumerate().filter(|&(index, node)| !nodes[..index].contains(node));
    firsts.map(|(_, &node)| Partner { node, sent: VecDeque::new(), unanswered: 0 }).collect()
}

impl LockUser {
    /// Sees that the release which these changes are about to make goes to a witness, if it suits one.
    pub(super) fn send_to_witness(
        &mut self,
        lock: LockId,
        changes: &Changes,
        cx: &mut Context,
    ) -> Option<Way> {
        let is_settled = cx.unreported_fills.is_none();
        if !(cx.has_witnesses() && is_settled && (1..=cx.job.limits.unsaved_bytes).contains(&changes.len())) {
            return None;
        }
        let partners = self.witnessing.partners.get_or_insert_with(|| find_partners(cx));
        let token = self.tokens.get_mut(&lock).expect("the lock is held");
        if token.stays() {
            return self.send_to_partner(0, lock, changes, cx).then_some(Way::Gathered);
        }
        // The releases of a lock that is in demand are saved together. A node that has few has no packets for deposits to ride on.
        if !token.is_unwanted() || self.turns <= cx.job.limits.sections_before_deposits {
            return None;
        }
        // A chain of three is about to lose a copy, which may be the home. One with this node in it takes two hops anyway.
        let [home, backup] = cx.view.chain(cx.view.shard_of_lock(lock)).copies[..] else { return None };
        if home.node == cx.me || backup.node == cx.me {
            return None;
        }
        let is_partner = partners.iter().any(|partner| partner.node == home.node);
        planted::bug!(AnyHomeIsAWitness => let is_partner = true);
        if is_partner {
            token.releases.entrust_next(None);
            cx.counters.witnessed += 1;
            return Some(Way::Deposited { is_witness: true });
        }
        let index = (0..partners.len()).min_by_key(|&index| partners[index].unanswered / PATIENCE)?;
        self.send_to_partner(index, lock, changes, cx).then_some(Way::Deposited { is_witness: false })
    }

    fn send_to_partner(&mut self, index: usize, lock: LockId, changes: &Changes, cx: &mut Context) -> bool {
        let Some(partner) = self.witnessing.partners.as_mut().and_then(|all| all.get_mut(index)) else {
            return false;
        };
        let is_saved = |&&(lock, clock): &&(LockId, Clock)| {
            self.tokens.get(&lock).is_none_or(|it| it.releases.is_saved(clock))
        };
        let saved = partner.sent.iter().take_while(is_saved).count();
        planted::bug!(WitnessDropsUnsaved => let saved = partner.sent.len());
        if partner.sent.len() - saved >= cx.job.limits.witnessed_releases {
            return false;
        }
        let releases = &mut self.tokens.get_mut(&lock).expect("the lock is held").releases;
        let Some(release) = releases.offer_to_witness(partner.node, changes, cx) else { return false };
        partner.sent.drain(..saved);
        partner.sent.push_back((lock, release.through));
        partner.unanswered += 1;
        cx.counters.witnessed += 1;
        cx.send(partner.node, Message::Witness { lock, release: Arc::new(release), saved: saved as u32 });
        true
    }

    /// Keeps another node's release.
    pub fn handle_witness(&mut self, from: NodeId, release: Release, saved: u32, cx: &mut Context) {
        let kept = self.witnessing.kept.entry(from).or_default();
        kept.drain(..kept.len().min(saved as usize));
        cx.tell_lock_user(from, release.0, ToLockUser::Witnessed(release.1.through));
        kept.push_back(release);
    }

    /// A partner has answered for a release that it keeps.
    pub fn note_witnessed(&mut self, from: NodeId) {
        for partner in self.witnessing.partners.iter_mut().flatten().filter(|it| it.node == from) {
            partner.unanswered = partner.unanswered.saturating_sub(1);
        }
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
