//! Notices on their way, and the acknowledgements that wait for them.
//!
//! A shard's notice batches end in order. A write that finds no cacher listed may owe that to an earlier notice, which
//! has yet to arrive.

use crate::context::Context;
use crate::wire::Message;
use crate::{NodeId, ShardId};
use std::collections::{BTreeMap, VecDeque};

/// The notices of one write.
struct NoticeBatch {
    number: u64,
    unheard: Vec<NodeId>,
    acknowledgement: Option<(NodeId, Message)>,
}

#[derive(Default, getset::CopyGetters)]
pub struct NoticeBatches {
    by_shard: BTreeMap<ShardId, VecDeque<NoticeBatch>>,
    /// The number of the last notice batch begun.
    #[getset(get_copy = "pub")]
    last: u64,
}

impl NoticeBatches {
    /// Notices hold in any epoch, so their notice batches go on. Whoever waited for them asks again.
    pub(super) fn enter(&mut self, cx: &Context) {
        self.by_shard.retain(|&shard, batches| {
            batches.retain_mut(|batch| {
                batch.acknowledgement = None;
                batch.unheard.retain(|&node| cx.view.has(node));
                !batch.unheard.is_empty()
            });
            cx.is_primary(shard) && !batches.is_empty()
        });
    }

    /// Whether every notice through this notice batch has been acknowledged.
    pub fn have_ended(&self, number: u64) -> bool {
        self.by_shard.values().filter_map(VecDeque::front).all(|batch| batch.number > number)
    }

    /// Begins the notice batch after the last, whose notices have been sent to `unheard`.
    pub(super) fn begin(&mut self, shard: ShardId, unheard: Vec<NodeId>) {
        self.last += 1;
        let batch = NoticeBatch { number: self.last, unheard, acknowledgement: None };
        self.by_shard.entry(shard).or_default().push_back(batch);
    }

    /// Has this sent when the notice batch just begun ends.
    pub(super) fn then_send(&mut self, shard: ShardId, to: NodeId, acknowledgement: Message) {
        let batch = self.by_shard.get_mut(&shard).and_then(VecDeque::back_mut).expect("it has just begun");
        batch.acknowledgement = Some((to, acknowledgement));
    }

    pub(super) fn handle_noticed(&mut self, shard: ShardId, number: u64, from: NodeId, cx: &mut Context) {
        let Some(batches) = self.by_shard.get_mut(&shard) else { return };
        if let Ok(index) = batches.binary_search_by_key(&number, |batch| batch.number) {
            batches[index].unheard.retain(|&node| node != from);
            self.advance(shard, cx);
        }
    }

    /// Ends the notice batches that can end.
    pub(super) fn advance(&mut self, shard: ShardId, cx: &mut Context) {
        let Some(batches) = self.by_shard.get_mut(&shard) else { return };
        planted::bug!(NoticeNotAwaited => batches.iter_mut().for_each(|batch| batch.unheard.clear()));
        while let Some(batch) = batches.pop_front_if(|batch| batch.unheard.is_empty()) {
            if let Some((node, message)) = batch.acknowledgement {
                cx.send(node, message);
            }
        }
    }
}
