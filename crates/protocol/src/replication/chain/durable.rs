//! The chains of a job with `--data`: a change is confirmed only when it is on every copy's disk.
//!
//! Why it is safe. A change flows down the chain at once, so that all copies sync it at the same time. Behind it
//! flows word of how far the log is synced at every copy so far, and the last copy confirms no more than that.
//! The count starts afresh in each epoch, and only when every member has the epoch's view on its disk. A new
//! copy says that it is filled only when all its pieces are synced.

use super::{Chains, Replica, place};
use crate::ShardId;
use crate::context::Context;
use crate::disk::{AfterSync, Entry, Kept, LogWriter};
use crate::store::Op;
use crate::wire::{Message, Seq, ToCopy};
use std::collections::BTreeMap;

/// How far a shard's log is known in this epoch to be on disk.
#[derive(Clone, Copy, Default)]
pub(super) struct Synced {
    /// At this copy, once the epoch's view is.
    here: Option<Seq>,
    /// The last change that has to be. Those after it are scratch.
    owed: Seq,
    /// At all copies before this one.
    before: Seq,
    /// At both, as last passed on.
    passed: Seq,
}

impl Chains {
    /// Takes over the copies that were on disk.
    pub fn restore(&mut self, copies: BTreeMap<ShardId, Kept>) {
        self.replicas.fill_with(|| None);
        for (shard, Kept { store, seq, .. }) in copies {
            let mut replica =
                Replica { store, applied: seq, confirmed: seq, whole: true, ..Replica::default() };
            replica.recorded = Some(seq);
            self.replicas[usize::from(shard.0)] = Some(Box::new(replica));
        }
    }

    pub(super) fn record_view(&mut self, cx: &mut Context) {
        let Some(log_writer) = &mut cx.log_writer else { return };
        log_writer.enter(&cx.view);
        for (shard, replica) in cx.view.shards().zip(&mut self.replicas) {
            let Some(replica) = replica else { continue };
            replica.synced = Synced { owed: replica.received(), ..Synced::default() };
            log_writer.then(AfterSync::Synced(shard, replica.received()));
        }
    }

    /// Logs the change that was just appended.
    pub(super) fn record_change(&mut self, shard: ShardId, cx: &mut Context) {
        let Some(log_writer) = &mut cx.log_writer else { return };
        let replica = self.replica_mut(shard);
        // One node's failure costs less than a log that no later job can read.
        let next = replica.recorded.replace(replica.received()).map(|last| Seq(last.0 + 1));
        assert_eq!(next, replica.recorded, "a copy's changes go to disk once each, in order, after its seed");
        let (op, _) = replica.log.back().expect("a change was just appended");
        if log_writer.append(shard, replica.received(), op, replica.log.len()) {
            replica.synced.owed = replica.received();
        } else {
            self.pass_synced(shard, cx);
        }
    }

    pub fn handle_after_sync(&mut self, after_sync: AfterSync<Message>, cx: &mut Context) {
        match after_sync {
            AfterSync::Synced(shard, seq) => {
                self.replica_mut(shard).synced.here = Some(seq);
                self.pass_synced(shard, cx);
            }
            AfterSync::Absorbed { shard, last } => super::acknowledge_pieces(shard, last, cx),
            AfterSync::Send(node, message) => cx.send(node, message),
        }
    }

    pub(super) fn handle_synced_before(&mut self, shard: ShardId, seq: Seq, cx: &mut Context) {
        self.replica_mut(shard).synced.before = seq;
        self.pass_synced(shard, cx);
    }

    fn pass_synced(&mut self, shard: ShardId, cx: &mut Context) {
        let place = place(shard, cx).expect("this node keeps the shard");
        let received = self.replica(shard).received();
        let Replica { synced, applied, confirmed, .. } = self.replica_mut(shard);
        let Some(here) = synced.here.map(|here| if here < synced.owed { here } else { received }) else {
            return;
        };
        let through = if place.before.is_some() { here.min(synced.before) } else { here };
        if through <= synced.passed {
            return;
        }
        synced.passed = through;
        if let Some(next) = place.after {
            cx.send(next.node, Message::Copy(shard, ToCopy::Synced(through)));
        } else if super::has_enough_copies(shard, cx) {
            let first = applied.0 + 1;
            for seq in first.max(confirmed.0 + 1)..=through.0 {
                let op = self.replica(shard).log[(seq - first) as usize].0.clone();
                self.confirm(shard, Seq(seq), &op, super::Pace::AtOnce, cx);
            }
        }
    }

    /// Gives the log writer what it needs for a checkpoint, if it is time for one or one is under way.
    pub fn checkpoint(&self, log_writer: &mut LogWriter<Message>) {
        let bytes = |op: &Op| if let Op::Save(_, batch, _) = op { batch.changes.len() } else { 0 };
        let unconfirmed = self.replicas.iter().flatten().flat_map(|replica| &replica.log);
        if log_writer.wants_checkpoint(|| unconfirmed.map(|(op, _)| bytes(op)).max().unwrap_or(0)) {
            let replicas = (0..).map(ShardId).zip(&self.replicas);
            let entries = replicas.flat_map(|(shard, replica)| {
                replica.iter().flat_map(|replica| replica.entries()).map(move |entry| (shard, entry))
            });
            log_writer.begin_checkpoint(entries.collect());
        }
        log_writer.continue_checkpoint(|shard| Some(&self.replicas[usize::from(shard.0)].as_ref()?.store));
    }
}

impl Replica {
    /// All of it but its pieces.
    fn entries(&self) -> impl Iterator<Item = Entry> {
        let seed = Entry::Seed(self.applied, Box::new(self.store.registry.clone()));
        let changes = (1..).zip(&self.log).map(|(unconfirmed, (op, _))| Entry::Append {
            seq: Seq(self.applied.0 + unconfirmed as u64),
            op: op.clone(),
            unconfirmed,
        });
        [seed].into_iter().chain(changes).chain(self.whole.then_some(Entry::Whole))
    }
}
