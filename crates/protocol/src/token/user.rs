//! A node as the holder of tokens: which it has, which of its workers have [permits](crate::types::permit), and how it gives them back.

use crate::WorkerId;
use crate::context::Context;
use crate::types::atomic::Atomic;
use crate::types::call::Access;
use crate::types::permit::{Notice, Permit, PermitSlot};
use crate::wire::{Message, Peer, ToTokenHome, Token};
use lockclock_memory::{Address, Page, PageSet};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A token for writing has paid for its recall once its users have made so many updates.
const PAYING_UPDATES: u16 = 32;

struct Held {
    token: Token,
    /// The workers that have had permits, each with its count of updates at the first.
    users: BTreeMap<WorkerId, u16>,
    /// The same by page, for a token for writing.
    writers: BTreeMap<Page, SmallVec<[WorkerId; 2]>>,
    /// The workers that are to have permits once their pages are here. A recall waits for them, so each grant serves one access.
    promised: Vec<WorkerId>,
    is_recalled: bool,
    has_paid: bool,
}

#[derive(Default)]
pub(crate) struct Tokens {
    /// By their first bytes.
    held: BTreeMap<Address, Held>,
    /// The recalled tokens that may still be in use, and those that wait for a publication to begin and to end.
    recalled: BTreeSet<Address>,
    unpublished: Vec<Address>,
    publishing: Vec<Address>,
    /// The workers that have recalled all tokens, while some are left, and while the last publication for them is under way.
    recallers: Vec<Peer>,
    publishing_for: Vec<Peer>,
    slots: BTreeMap<WorkerId, PermitSlot>,
    /// The tokens for writing through which one worker may have acquired another's writes.
    shared: BTreeSet<Address>,
}

pub(crate) fn tell_home(about: Address, message: ToTokenHome, cx: &mut Context) {
    cx.send_home(Message::TokenHome(about.page().block(), message));
}

impl Tokens {
    fn covering(&mut self, atomic: &Atomic) -> Option<&mut Held> {
        let (_, held) = self.held.range_mut(..=atomic.address).next_back()?;
        held.token.covers(atomic).then_some(held)
    }

    fn notify(&self, worker: WorkerId, notice: Notice, cx: &Context) {
        self.slots.get(&worker).inspect(|slot| slot.within(&*cx.image).notify(notice));
    }

    /// Gives a worker its words, unless there are none left.
    pub fn enrol(&mut self, worker: WorkerId, cx: &Context) -> Option<PermitSlot> {
        if !self.slots.contains_key(&worker) {
            let taken = Vec::from_iter(self.slots.values().copied());
            let free = PermitSlot::all().find(|slot| !taken.contains(slot))?;
            free.within(&*cx.image).clear();
            self.slots.insert(worker, free);
        }
        self.slots.get(&worker).copied()
    }

    /// Promises a worker a permit, if a token here allows its access.
    pub fn promise(&mut self, worker: WorkerId, atomic: &Atomic) -> bool {
        self.covering(atomic)
            .filter(|held| !held.is_recalled)
            .map(|held| held.promised.push(worker))
            .is_some()
    }

    /// Fulfils that promise. The worker counts as busy from now on, until it has made the access.
    pub fn permit(&mut self, worker: WorkerId, atomic: &Atomic, opened: PageSet, cx: &Context) -> Permit {
        let (slot, page) = (self.slots[&worker], atomic.address.page());
        let words = slot.within(&*cx.image);
        let held = self.covering(atomic).expect("a promised token stays");
        held.promised.retain(|&other| other != worker);
        held.users.entry(worker).or_insert(words.updates());
        words.enter();
        let Token { range: Range { start, end }, access } = held.token;
        let written = page.block().pages(if access == Access::Write { opened } else { PageSet::NONE });
        let shared: PageSet = written.filter(|&page| self.add_writer(start, page, worker, cx)).collect();
        let range = start.max(page.start())..end.min(page.next().start());
        Permit { range, access, is_shared: shared.contains(page), opened, slot }
    }

    /// A worker is to write a page through the token that begins at `start`. Tells whether another has too.
    fn add_writer(&mut self, start: Address, page: Page, worker: WorkerId, cx: &Context) -> bool {
        let all = self.held.get_mut(&start).expect("it is held").writers.entry(page).or_default();
        let earlier = all.clone();
        all.extend((!all.contains(&worker)).then_some(worker));
        let is_shared = earlier.iter().any(|&other| other != worker);
        if is_shared {
            self.shared.insert(start);
        }
        if let [first] = earlier[..]
            && is_shared
        {
            planted::bug!(PermitStaysUnshared => let first = worker);
            self.notify(first, Notice::Revoked, cx);
        }
        is_shared
    }

    /// Whether a worker may have acquired another's writes without either's publishing them.
    pub fn are_shared(&self) -> bool {
        !self.shared.is_empty()
    }

    pub fn note_stale_pages(&self, worker: WorkerId, cx: &Context) {
        planted::bug!(PermitHidesStalePages => return);
        self.notify(worker, Notice::Stale, cx);
    }

    pub fn handle_grant(&mut self, token: Token, cx: &mut Context) {
        cx.counters.atomic_tokens += 1;
        let (users, writers) = Default::default();
        let held = Held { token, users, writers, promised: Vec::new(), is_recalled: false, has_paid: false };
        self.held.insert(held.token.range.start, held);
    }

    pub fn handle_recall(&mut self, range: &Range<Address>) {
        if let Some(held) = self.held.get_mut(&range.start).filter(|held| !held.is_recalled) {
            held.is_recalled = true;
            self.recalled.insert(range.start);
        }
    }

    pub fn handle_general_recall(&mut self, recaller: Peer, cx: &mut Context) {
        self.recallers.push(recaller);
        let ranges = Vec::from_iter(self.held.values().map(|held| held.token.range.clone()));
        for range in ranges {
            self.handle_recall(&range);
            tell_home(range.start, ToTokenHome::Returning(range), cx);
        }
    }

    /// Revokes the permits of recalled tokens, and returns those for reading once nobody uses them. Tells whether a publication
    /// for the others must begin now.
    pub fn advance_recalls(&mut self, cx: &mut Context) -> bool {
        for start in self.recalled.clone() {
            if self.revoke(start, cx) {
                self.recalled.remove(&start);
                let is_read_only = self.held[&start].token.access == Access::Read;
                planted::bug!(TokenReturnedUnpublished => let is_read_only = true);
                if is_read_only { self.give_back(start, cx) } else { self.unpublished.push(start) }
            }
        }
        if self.is_publishing() {
            return false;
        }
        self.publishing = std::mem::take(&mut self.unpublished);
        if self.recalled.is_empty() {
            self.publishing_for = std::mem::take(&mut self.recallers);
        }
        self.is_publishing()
    }

    /// Tells whether nobody uses the token any more. A user that is busy may be so with another token, but finds its notice next.
    fn revoke(&mut self, start: Address, cx: &Context) -> bool {
        let held = self.held.get_mut(&start).expect("a recalled token is held");
        held.users.retain(|worker, first| {
            let Some(words) = self.slots.get(worker).map(|slot| slot.within(&*cx.image)) else {
                return false;
            };
            words.notify(Notice::Revoked);
            held.has_paid |= words.updates().wrapping_sub(*first) >= PAYING_UPDATES;
            planted::bug!(RecallOvertakesAtomic => return false);
            words.is_busy()
        });
        held.users.is_empty() && held.promised.is_empty()
    }

    pub fn is_publishing(&self) -> bool {
        !self.publishing.is_empty() || !self.publishing_for.is_empty()
    }

    /// The publication is over.
    pub fn return_published(&mut self, cx: &mut Context) {
        std::mem::take(&mut self.publishing).into_iter().for_each(|start| self.give_back(start, cx));
        self.publishing_for.drain(..).for_each(|it| cx.send(it.node, Message::TokensReturned(it.worker)));
    }

    fn give_back(&mut self, start: Address, cx: &mut Context) {
        let Held { token, has_paid, .. } = self.held.remove(&start).expect("a recalled token is held");
        self.shared.remove(&start);
        tell_home(start, ToTokenHome::Return { range: token.range, has_paid }, cx);
    }

    /// A worker that stops being busy may just miss its notice, and then does not tell the node.
    pub fn wants_tick(&self) -> bool {
        !self.recalled.is_empty()
    }

    /// A worker's process has ended.
    pub fn forget_worker(&mut self, worker: WorkerId) {
        if self.slots.remove(&worker).is_some() {
            for held in self.held.values_mut() {
                held.users.remove(&worker);
                held.writers.values_mut().for_each(|all| all.retain(|other| *other != worker));
                held.promised.retain(|&other| other != worker);
            }
        }
    }

    /// Recalls end with their epoch.
    pub fn enter(&mut self, cx: &mut Context) {
        (self.recalled, self.unpublished, self.publishing, self.recallers, self.publishing_for) =
            Default::default();
        for (&start, held) in &mut self.held {
            held.is_recalled = false;
            planted::bug!(TokenNotReported => continue);
            tell_home(start, ToTokenHome::Holding(held.token.clone()), cx);
        }
    }
}
