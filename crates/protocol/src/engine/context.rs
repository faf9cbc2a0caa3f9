//! What the agent and the home both know, and the outbox that both write to.

use super::Output;
use crate::disk::Scribe;
use crate::job::Job;
use crate::message::{Message, ToLockHome, ToLockUser, ToPageHome, ToPageUser, ToSteward};
use crate::view::View;
use crate::{LockId, NodeId, ShardId};
use lockclock_memory::{Block, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// What one node has done so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Critical sections that its workers ended.
    pub sections: u64,
    /// Bytes that those sections changed.
    pub changed_bytes: u64,
    /// Locks' bytes that it was sent: with tokens, to catch up, and on faults.
    pub received_bytes: u64,
    /// Tokens that it was given.
    pub tokens: u64,
    /// Tokens that it passed straight to another node.
    pub tokens_passed: u64,
    /// Grants that named pages instead of bringing their bytes.
    pub lazy_grants: u64,
    /// Faults that its workers brought to it.
    pub faults: u64,
    /// Pages that it fetched from their homes.
    pub pages_fetched: u64,
    /// Unlocked bytes that its workers published.
    pub published_bytes: u64,
    /// Bytes that its locks folded into their pages.
    pub folded_bytes: u64,
    /// Pages that became exclusive to its workers.
    pub pages_claimed: u64,
    /// Exclusive pages that they gave up.
    pub pages_surrendered: u64,
    /// Blocks that it evicted to stay within `--cache`.
    pub blocks_evicted: u64,
    /// Barrier rounds that it took part in.
    pub rounds: u64,
}

pub(crate) struct Context {
    pub me: NodeId,
    pub job: Job,
    pub view: View,
    /// Past every stamp that this node has shown to a worker.
    pub time: Stamp,
    /// Every write earlier than this is at its page's home, and every cache of it has had a notice.
    pub horizon: Stamp,
    pub counters: Counters,
    pub later: std::collections::BTreeMap<NodeId, (u32, Vec<Message>)>,
    /// With `--data`.
    pub scribe: Option<Box<Scribe>>,
    pub(super) outputs: VecDeque<Output>,
    /// Messages from this node to itself.
    pub(super) loopback: VecDeque<Message>,
}

impl Context {
    pub(super) fn new(me: NodeId, job: Job, view: View) -> Self {
        Self {
            me,
            job,
            view,
            time: Stamp::ZERO,
            horizon: Stamp::ZERO,
            counters: Counters::default(),
            later: Default::default(),
            scribe: None,
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
        }
    }

    pub fn emit(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else if self.view.has(to) {
            for message in self.later.remove(&to).map(|(_, messages)| messages).unwrap_or_default() {
                self.emit(Output::Send { to, message });
            }
            self.emit(Output::Send { to, message });
        }
    }

    /// Sends with the next message to that node, or after so many ticks.
    pub fn send_later(&mut self, to: NodeId, message: Message, ticks: u32) {
        if !*crate::rivals::SECOND || to == self.me || ticks == 0 {
            return self.send(to, message);
        }
        let (due, messages) = self.later.entry(to).or_insert((ticks, Vec::new()));
        *due = ticks.min(*due);
        messages.push(message);
    }

    pub fn send_due(&mut self) {
        self.later.values_mut().for_each(|(due, _)| *due -= 1);
        for (to, (_, messages)) in self.later.extract_if(.., |_, (due, _)| *due == 0).collect::<Vec<_>>() {
            messages.into_iter().for_each(|message| self.send(to, message));
        }
    }

    pub fn is_apart(&self, a: NodeId, b: NodeId) -> bool {
        self.job.machine_of(self.job.slot_of(a)) != self.job.machine_of(self.job.slot_of(b))
    }

    pub fn broadcast(&mut self, message: &Message) {
        for index in 0..self.view.members.len() {
            self.send(self.view.members[index].id, message.clone());
        }
    }

    pub fn send_to_primary(&mut self, shard: ShardId, message: Message) {
        self.send(self.view.primary(shard), message);
    }

    pub fn tell_lock_home(&mut self, lock: LockId, message: ToLockHome) {
        self.send_to_primary(self.view.shard_of_lock(lock), Message::LockHome(lock, message));
    }

    pub fn tell_lock_user(&mut self, to: NodeId, lock: LockId, message: ToLockUser) {
        self.send(to, Message::LockUser(lock, message));
    }

    pub fn tell_page_home(&mut self, block: Block, message: ToPageHome) {
        self.send_to_primary(self.view.shard_of_block(block), Message::PageHome(block, message));
    }

    pub fn tell_page_user(&mut self, to: NodeId, block: Block, message: ToPageUser) {
        self.send(to, Message::PageUser(block, message));
    }

    pub fn tell_steward(&mut self, message: ToSteward) {
        self.send_to_primary(ShardId::REGISTRY, Message::Steward(message));
    }

    pub fn scribe(&mut self) -> &mut Scribe {
        self.scribe.as_mut().expect("the job has --data")
    }

    pub fn is_founder(&self) -> bool {
        self.job.generation_of(self.me) == 0
    }

    pub fn is_primary(&self, shard: ShardId) -> bool {
        self.view.primary(shard) == self.me
    }
}
