//! Tokens that *rest*: nobody here wants them, and they wait for a packet to their home to ride on.
//!
//! A token rests only if no unlock needs its home, since a witness has its releases. If another node asks meanwhile, the
//! token goes straight there, like any that is out. That costs one hop, and no more packets than its return would have.
//!
//! Why it is safe. To its home, a token that rests is like one whose section takes longer.

use super::LockUser;
use crate::context::Context;
use crate::wire::{Message, Pace, ToLockHome};
use crate::{LockId, NodeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// By their home. A token may have been used again since, or have gone on.
pub(super) type Resting = FxHashMap<NodeId, Riders>;

#[derive(Default)]
pub(super) struct Riders {
    locks: SmallVec<[LockId; 4]>,
    /// For how many the first has waited.
    ticks: usize,
}

impl Riders {
    pub fn add(&mut self, lock: LockId) {
        if !self.has(lock) {
            self.locks.push(lock);
        }
    }

    pub fn has(&self, lock: LockId) -> bool {
        self.locks.contains(&lock)
    }
}

impl LockUser {
    /// Adds to the outbox what has waited for company. To be called just before that is sent.
    pub fn add_riders(&mut self, cx: &mut Context) {
        if self.is_witness_due(cx) {
            self.send_to_witness(cx);
        }
        for index in 0..if self.wants_tick() { cx.outbox.len() } else { 0 } {
            let (to, ref message) = cx.outbox[index];
            let is_prompt = message.is_prompt();
            // The home can answer only once it has what this node holds back.
            if let Message::LockHome(lock, ToLockHome::Read { through, .. }) = *message
                && let Some(token) = self.tokens.get_mut(&lock).filter(|it| !it.releases.is_saved(through))
            {
                token.releases.submit(lock, Pace::Prompt, cx);
            }
            if is_prompt && let Some(riders) = self.resting.remove(&to) {
                self.end_rest(riders, cx);
            }
        }
    }

    /// Returns the tokens for which no packet has come.
    pub(super) fn end_long_rests(&mut self, cx: &mut Context) {
        self.resting.values_mut().for_each(|riders| riders.ticks += 1);
        let overdue = self.resting.extract_if(|_, riders| riders.ticks >= cx.job.limits.resting_ticks);
        for (_, riders) in Vec::from_iter(overdue) {
            self.end_rest(riders, cx);
        }
    }

    fn end_rest(&mut self, riders: Riders, cx: &mut Context) {
        for lock in riders.locks {
            if let Some(token) = self.tokens.get_mut(&lock).filter(|token| token.is_resting(lock, cx)) {
                token.give_back(lock, cx);
            }
        }
    }
}
