//! Notices on their way, and the acknowledgements that wait for them.
//!
//! A shard's waves end in order. A write that finds no cacher listed may owe that to an earlier notice, which
//! has yet to arrive.

use crate::context::Context;
use crate::message::Message;
use crate::{NodeId, ShardId};
use std::collections::{BTreeMap, VecDeque};

/// The notices of one write.
struct Wave {
    number: u64,
    unheard: Vec<NodeId>,
    acknowledgement: Option<(NodeId, Message)>,
}

#[derive(Default)]
pub struct Waves {
    by_shard: BTreeMap<ShardId, VecDeque<Wave>>,
    last: u64,
}

impl Waves {
    /// Notices hold in any epoch, so their waves go on. Whoever waited for them asks again.
    pub(super) fn enter(&mut self, cx: &Context) {
        self.by_shard.retain(|&shard, waves| {
            waves.retain_mut(|wave| {
                wave.acknowledgement = None;
                wave.unheard.retain(|&node| cx.view.has(node));
                !wave.unheard.is_empty()
            });
            cx.is_primary(shard) && !waves.is_empty()
        });
    }

    /// The number of the last wave begun.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// Whether every notice through this wave has been acknowledged.
    pub fn have_ended(&self, number: u64) -> bool {
        self.by_shard.values().filter_map(VecDeque::front).all(|wave| wave.number > number)
    }

    /// Begins the wave after the last, whose notices have been sent to `unheard`.
    pub(super) fn begin(&mut self, shard: ShardId, unheard: Vec<NodeId>) {
        self.last += 1;
        let wave = Wave { number: self.last, unheard, acknowledgement: None };
        self.by_shard.entry(shard).or_default().push_back(wave);
    }

    /// Has this sent when the wave just begun ends.
    pub(super) fn then_send(&mut self, shard: ShardId, acknowledgement: Option<(NodeId, Message)>) {
        let wave = self.by_shard.get_mut(&shard).and_then(VecDeque::back_mut).expect("it has just begun");
        wave.acknowledgement = acknowledgement;
    }

    pub(super) fn handle_noticed(&mut self, shard: ShardId, number: u64, from: NodeId, cx: &mut Context) {
        let Some(waves) = self.by_shard.get_mut(&shard) else { return };
        if let Ok(index) = waves.binary_search_by_key(&number, |wave| wave.number) {
            waves[index].unheard.retain(|&node| node != from);
            self.advance(shard, cx);
        }
    }

    /// Ends the waves that can end.
    pub(super) fn advance(&mut self, shard: ShardId, cx: &mut Context) {
        let Some(waves) = self.by_shard.get_mut(&shard) else { return };
        while let Some(wave) = waves.pop_front_if(|wave| wave.unheard.is_empty()) {
            if let Some((node, message)) = wave.acknowledgement {
                cx.send(node, message);
            }
        }
    }
}
