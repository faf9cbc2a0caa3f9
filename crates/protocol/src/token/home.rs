//! A block's home, as the directory of its tokens.

use super::overlap;
use super::policy::{Policy, Reach};
use crate::context::Context;
use crate::page::home::{AtBlock, Pages};
use crate::replication::chain::Chains;
use crate::types::atomic::Atomic;
use crate::types::call::Access;
use crate::wire::{Message, ToTokenHome, ToTokenUser, Token};
use crate::{NodeId, WorkerId};
use lockclock_memory::{Address, Block};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::ops::Range;

/// A token that is out.
struct Holding {
    node: NodeId,
    token: Token,
    reach: Reach,
    is_recalled: bool,
}

/// A request that has yet to be answered.
struct Waiter {
    node: NodeId,
    worker: WorkerId,
    atomic: Atomic,
    /// The least that a token is to cover.
    word: Range<Address>,
    earned: Option<(Reach, Access)>,
    /// The notices that its token waits for.
    notice_batch: Option<u64>,
}

#[derive(Default)]
struct Entry {
    /// The oldest first.
    holdings: Vec<Holding>,
    waiters: Vec<Waiter>,
    policy: Policy,
}

/// What has become of a request for now.
enum Progress {
    Answered,
    /// It waits for tokens to be returned.
    Recalling,
    /// It waits for its page, or for notices. Those behind it wait too, or they could keep it waiting for ever.
    Stalled,
}

/// It is rebuilt in each epoch, when the nodes report their tokens and ask again.
#[derive(Default)]
pub(crate) struct Directory {
    entries: FxHashMap<Block, Entry>,
    /// The blocks whose requests are to be looked at again after each input.
    stalled: BTreeSet<Block>,
    /// A dead node may have had a token, and unpublished changes. Nobody may go on without those.
    is_closed: bool,
}

impl Directory {
    pub fn enter(&mut self) {
        *self = Self { is_closed: true, ..Self::default() };
    }

    /// A node has published all that it did under its tokens once its workers have left.
    pub fn handle_settled(&mut self, is_ending: bool) {
        self.is_closed = is_ending;
        planted::bug!(DeadNodesTokenGranted => self.is_closed = false);
    }

    pub fn handle(&mut self, node: NodeId, block: Block, message: ToTokenHome, cx: &Context) {
        let entry = self.entries.entry(block).or_default();
        match message {
            ToTokenHome::Holding(token) => {
                return entry.holdings.push(Holding { node, token, reach: Reach::Block, is_recalled: false });
            }
            ToTokenHome::Ask(worker, atomic) => entry.handle_ask(node, worker, atomic, cx),
            ToTokenHome::Returning(range) => {
                let meant = entry.holdings.iter_mut().filter(|it| it.node == node && it.token.range == range);
                meant.for_each(|it| it.is_recalled = true);
            }
            ToTokenHome::Return { range, has_paid } => {
                for it in entry.holdings.extract_if(.., |it| it.node == node && it.token.range == range) {
                    entry.policy.note_return(&it.token, it.reach, has_paid);
                }
            }
        }
        self.stalled.insert(block);
    }

    /// Answers the requests that can be. Tells whether there were any.
    pub fn advance(&mut self, pages: &mut Pages, chains: &mut Chains, cx: &mut Context) -> bool {
        if self.is_closed {
            return false;
        }
        let mut has_answered = false;
        self.stalled.retain(|&block| {
            let entry = self.entries.get_mut(&block).expect("it has had a message in this epoch");
            let waiting = entry.waiters.len();
            let is_stalled = entry.advance(&mut pages.at(block, chains, cx));
            has_answered |= entry.waiters.len() < waiting;
            is_stalled
        });
        has_answered
    }

    pub fn check_invariants(&self) {
        for Entry { holdings, .. } in self.entries.values() {
            for (index, one) in holdings.iter().enumerate() {
                let clashes = |other: &Holding| other.conflicts(one.node, &one.token.range, one.token.access);
                assert!(!holdings[..index].iter().any(clashes), "two tokens conflict with {:?}", one.token);
            }
        }
    }
}

impl Holding {
    /// Whether it must be returned before `node` can have this access to these bytes. No two tokens of one node overlap.
    fn conflicts(&self, node: NodeId, range: &Range<Address>, access: Access) -> bool {
        planted::bug!(ReaderNotRecalled if self.node != node && self.token.access == Access::Read => return false);
        overlap(&self.token.range, range)
            && (self.node == node || [access, self.token.access].contains(&Access::Write))
    }

    fn recall(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.is_recalled, true) {
            tell(self.node, &self.token.range, ToTokenUser::Recall(self.token.range.clone()), cx);
        }
    }
}

fn tell(node: NodeId, about: &Range<Address>, message: ToTokenUser, cx: &mut Context) {
    cx.send(node, Message::TokenUser(about.start.page().block(), message));
}

impl Entry {
    fn handle_ask(&mut self, node: NodeId, worker: WorkerId, atomic: Atomic, cx: &Context) {
        let (mut word, access) = (atomic.extent(), atomic.operation.access());
        let conflicts = Vec::from_iter(self.holdings.iter().filter(|it| it.conflicts(node, &word, access)));
        let is_contended = conflicts.iter().any(|it| it.node != node);
        if is_contended {
            self.policy.note_conflict();
        }
        let mut earned = self.policy.count(node, &atomic, &cx.job.limits);
        // A node that uses the same bytes at two widths, as `shared_ptr` does, would otherwise recall its own tokens in turn.
        for own in conflicts.iter().filter(|it| !is_contended && it.reach == Reach::Word) {
            word = word.start.min(own.token.range.start)..word.end.max(own.token.range.end);
            earned = Some((earned.map_or(Reach::Word, |(reach, _)| reach), Access::Write));
        }
        self.waiters.push(Waiter { node, worker, atomic, word, earned, notice_batch: None });
    }

    /// Takes each request as far as it can go, those for one word in their order. Tells whether one has stalled.
    fn advance(&mut self, home: &mut AtBlock) -> bool {
        let mut index = 0;
        while let Some(waiter) = self.waiters.get(index) {
            let is_behind = self.waiters[..index].iter().any(|it| overlap(&it.word, &waiter.word));
            match if is_behind { Progress::Recalling } else { self.answer(index, home) } {
                Progress::Answered => _ = self.waiters.remove(index),
                Progress::Recalling => index += 1,
                Progress::Stalled => return true,
            }
        }
        false
    }

    fn answer(&mut self, index: usize, home: &mut AtBlock) -> Progress {
        let Waiter { node, worker, atomic, earned, .. } = self.waiters[index];
        let (word, needed) = (self.waiters[index].word.clone(), atomic.operation.access());
        if self.holdings.iter().any(|it| it.node == node && !it.is_recalled && it.token.covers(&atomic)) {
            tell(node, &word, ToTokenUser::Covered(worker), home.cx());
            return Progress::Answered;
        }
        let is_served = earned.is_none() && atomic.batch.is_none() && home.may_serve(atomic.address.page());
        let (reach, access) = earned.unwrap_or((Reach::Word, needed));
        let mut is_free = true;
        for holding in self.holdings.iter_mut().filter(|it| it.conflicts(node, &word, access)) {
            is_free = false;
            if holding.node != node {
                self.policy.note_conflict();
            }
            holding.recall(home.cx());
        }
        if !is_free {
            Progress::Recalling
        } else if is_served {
            let Some(served) = home.serve_atomic(node, worker, &atomic) else { return Progress::Stalled };
            tell(node, &word, ToTokenUser::Served(worker, served), home.cx());
            Progress::Answered
        } else if home.notice_served_writes(&mut self.waiters[index].notice_batch) {
            self.grant(index, reach, access, home.cx());
            Progress::Answered
        } else {
            Progress::Stalled
        }
    }

    fn grant(&mut self, index: usize, reach: Reach, access: Access, cx: &mut Context) {
        let Waiter { node, worker, atomic, .. } = self.waiters[index];
        let (word, page) = (self.waiters[index].word.clone(), atomic.address.page());
        let mut range = match reach {
            Reach::Word => word.clone(),
            Reach::Page => page.start()..page.next().start(),
            Reach::Block => page.block().start().start()..page.block().next().start().start(),
        };
        let taken = self.holdings.iter().filter(|it| it.conflicts(node, &range, access));
        let wanted = self.waiters.iter().filter(|it| it.node != node).map(|it| it.word.clone());
        for other in Vec::from_iter(taken.map(|it| it.token.range.clone()).chain(wanted)) {
            if other.end <= word.start {
                range.start = range.start.max(other.end);
            } else if word.end <= other.start {
                range.end = range.end.min(other.start);
            }
        }
        if let Some(surplus) = self.holdings.len().checked_sub(cx.job.limits.tokens_per_block) {
            self.holdings[..=surplus].iter_mut().for_each(|oldest| oldest.recall(cx));
        }
        let token = Token { range, access };
        tell(node, &word, ToTokenUser::Grant(worker, token.clone()), cx);
        self.holdings.push(Holding { node, token, reach, is_recalled: false });
    }
}
