//! Dealing a node's [bias words](crate::types::bias) to its locks, in a ring. The oldest bias ends when its word is needed.

use super::LockUser;
use crate::context::Context;
use crate::types::bias::{Bias, BiasWord, MOST_BIASES};
use crate::types::permit::PermitSlot;
use crate::{LockId, WorkerId};
use rustc_hash::FxHashSet;

#[derive(Default)]
pub(super) struct Biases {
    /// The latest bias on each word, which may have ended.
    latest: Vec<(LockId, BiasWord)>,
    next: u32,
    /// The locks whose words may be open, or whose lazy sections may be unpublished.
    unpublished: FxHashSet<LockId>,
    /// Some worker may have acquired a neighbour's unpublished writes.
    are_shared: bool,
    /// The publication that a flush waits for.
    pub flush_after: Option<u64>,
}

impl LockUser {
    pub fn shares_biases(&self) -> bool {
        self.biases.are_shared
    }

    pub(super) fn grant_bias(&mut self, lock: LockId, slot: PermitSlot, cx: &mut Context) -> Bias {
        let word = self.token(lock).bias_word().unwrap_or_else(|| self.deal_word(lock, cx));
        let bias = self.token(lock).grant_bias(lock, word, slot, cx);
        self.biases.unpublished.insert(lock);
        self.biases.are_shared |= bias.is_from_neighbour || bias.user.0 > 0;
        bias
    }

    fn deal_word(&mut self, lock: LockId, cx: &mut Context) -> BiasWord {
        let index = self.biases.next;
        self.biases.next = (index + 1) % cx.job.limits.biased_locks.min(MOST_BIASES);
        let Some((earlier, word)) = self.biases.latest.get_mut(index as usize) else {
            self.biases.latest.push((lock, BiasWord::renew(index, &*cx.image)));
            return self.biases.latest[index as usize].1;
        };
        if let Some(token) = self.tokens.get_mut(earlier).filter(|it| it.bias_word() == Some(*word)) {
            token.end_bias(cx);
        }
        if index == 0 {
            // Otherwise the tokens that have lost their words could never be forgotten.
            cx.gate.want_publication();
            self.biases.unpublished.retain(|lock| self.tokens.contains_key(lock));
        }
        (*earlier, *word) = (lock, BiasWord::renew(index, &*cx.image));
        *word
    }

    pub fn close(&mut self, lock: LockId, cx: &mut Context) {
        self.tokens.get_mut(&lock).into_iter().for_each(|token| token.close(cx));
    }

    /// Whether a worker is in a lazy section whose word is closed.
    pub fn holds_lazily(&self, worker: WorkerId, lock: LockId) -> bool {
        self.tokens.get(&lock).is_some_and(|token| token.holder() == Some(worker))
            && self.held_by(worker).all(|held| held != lock)
    }

    /// Ends such a section. The lock must then be [advanced](Self::advance).
    pub fn end_lazy_section(&mut self, lock: LockId, cx: &mut Context) {
        self.token(lock).end_lazy_section(cx);
    }

    /// Makes it an ordinary one instead.
    pub fn convert(&mut self, worker: WorkerId, lock: LockId, cx: &mut Context) {
        self.token(lock).convert(cx);
        let (shown, publishing) = (self.token(lock).releases.clock(), self.publishing.contains(&lock));
        self.sections(worker).lazily = None;
        self.sections(worker).begin(lock, shown, publishing);
    }

    /// A round is about to begin, and needs every section whose unlock has returned.
    pub fn begin_flush(&mut self, cx: &mut Context) {
        self.close_all(cx);
        planted::bug!(FlushMissesLazySections => return self.flush(cx));
        if self.biases.unpublished.is_empty() {
            return self.flush(cx);
        }
        self.biases.flush_after = Some(cx.gate.next_publication());
        cx.gate.want_publication();
    }

    fn close_all(&mut self, cx: &mut Context) {
        self.biases.unpublished.retain(|lock| {
            self.tokens.get_mut(lock).is_some_and(|token| {
                token.close(cx);
                token.holder().is_some() || !token.is_published(cx)
            })
        });
    }

    pub fn flush_if_due(&mut self, cx: &mut Context) {
        if self.biases.flush_after.take_if(|publication| cx.gate.is_published(*publication)).is_some() {
            self.flush(cx);
        }
    }

    /// Ends the biases of a worker whose process is gone, and tells whether it was in a lazy section.
    pub fn end_biases_of(&mut self, worker: WorkerId, cx: &mut Context) -> bool {
        if self.biases.latest.is_empty() {
            return false;
        }
        self.tokens.values_mut().filter(|it| it.is_biased_to(worker)).for_each(|token| token.end_bias(cx));
        self.tokens.iter().any(|(&lock, it)| it.holder().is_some() && self.holds_lazily(worker, lock))
    }

    pub fn lazy_sections(&self, cx: &Context) -> u64 {
        self.biases.latest.iter().map(|(_, word)| word.sections(&*cx.image)).sum()
    }
}
