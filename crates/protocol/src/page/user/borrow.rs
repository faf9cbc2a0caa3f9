//! A sharer's side of fetching a page that another node owns.
//!
//! Why it is safe. The bytes come from the owner or by way of another sharer, while word of a change comes from any writer
//! or from the home. So that word can overtake them, and then they are thrown away. The owner's time tells which came first:
//! it has seen every update that the bytes include, and whoever sends a later one has seen its time.

use super::PageUser;
use super::races::find_buried;
use super::state::State::{Absent, Fetching, Shared};
use crate::NodeId;
use crate::context::Context;
use crate::wire::{Lent, ToPageUser};
use lockclock_memory::{Block, Excerpts, Image, PageDiff, PageSet, Stamp, runs};

/// A reader, the pages that it has asked for, and their owner's time.
pub(super) type Loan = (NodeId, PageSet, Stamp);

/// The loans of a block's pages that are on their way to a node.
#[derive(Default)]
pub(super) struct Loans {
    /// The pages of which the home has since given notice.
    spoiled: PageSet,
    /// The pages whose frames have gone since. The home may answer with only what those lacked, which is then of no use.
    pub frameless: PageSet,
    /// The pages of which a writer has, and the latest time of those updates.
    overtaken: PageSet,
    overtaken_at: Stamp,
    /// Another sharer has failed to pass pages on.
    wants_direct: bool,
    /// As for [`Borrowing`](crate::wire::Borrowing).
    pub is_long: bool,
    /// Pages to pass on once they have come.
    relays: Vec<Loan>,
}

impl Loans {
    pub fn spoil(&mut self, pages: PageSet) {
        self.spoiled |= pages;
    }

    pub fn overtake(&mut self, pages: PageSet, time: Stamp) {
        if !pages.is_empty() {
            self.overtaken_at = if self.overtaken.is_empty() { time } else { time.max(self.overtaken_at) };
            self.overtaken |= pages;
        }
    }

    pub fn wish_for_owner(&mut self) {
        self.wants_direct = true;
    }

    /// Tells whether the next fetch must be answered by the owner itself.
    pub fn take_wish_for_owner(&mut self) -> bool {
        std::mem::take(&mut self.wants_direct)
    }

    fn outdated(&self, time: Stamp) -> PageSet {
        planted::bug!(OvertakenLoanKept => return self.spoiled);
        self.spoiled | if self.overtaken_at >= time { self.overtaken } else { PageSet::NONE }
    }
}

impl PageUser {
    /// The pages on which this node has no stamped bytes that their home lacks, and could so have plain.
    pub(super) fn can_borrow(&self, block: Block, cx: &Context) -> PageSet {
        let cached = &self.blocks[&block];
        let written = cached.writers() & cached.imaged;
        !(cx.dead_bytes.frozen(block)
            | cached.locked()
            | written
            | self.unsent(block)
            | self.in_flight.surrendering(block))
    }

    /// Sends a reader the pages `given`, as the other nodes know them.
    pub(super) fn send_lent(&mut self, block: Block, loan: Loan, given: PageSet, cx: &mut Context) {
        let (reader, asked, time) = loan;
        let twins = &self.blocks.entry(block).or_default().twins;
        let mut contents = Excerpts::with_room(given.len());
        for (page, now) in block.pages(given).zip(cx.image.gather(block, given, &mut self.buffer)) {
            contents.add(page, twins.get(page).unwrap_or(now));
        }
        cx.counters.pages_lent += given.len() as u64;
        cx.tell_page_user(reader, block, ToPageUser::Lent(Lent { asked, given, contents, time }));
    }

    pub(super) fn handle_lent(&mut self, block: Block, lent: &Lent, cx: &mut Context) {
        cx.time = cx.time.max(lent.time);
        self.block(block);
        let pages = lent.given & self.can_borrow(block, cx);
        let cached = self.block(block);
        let pages = cached.states.change(pages & !cached.loans.outdated(lent.time), Fetching, Shared);
        cached.loans.wants_direct |= pages != lent.asked;
        for run in runs(block.pages(pages & !cached.resident)) {
            lent.contents.within(block, run).for_each(|(at, bytes)| cx.image.write(at, bytes));
        }
        for page in block.pages(pages & cached.resident) {
            let bytes = lent.contents.page(page);
            // Workers may still be writing an old copy, and what they have written stays.
            match cached.twins.get(page) {
                Some(twin) => {
                    let news = PageDiff::diff(twin, &bytes, Stamp::ZERO);
                    find_buried(page, &news, twin, cx);
                    cx.image.store(page, &news);
                    cached.twins.insert(page, &bytes);
                }
                None => cx.image.write(page.start(), &bytes),
            }
        }
        cached.drop_frames(pages);
        cached.resident |= pages;
        cached.hearsay &= !pages;
        self.recent_diffs.retain(|&page, _| page.block() != block || !pages.contains(page));
        cx.counters.pages_fetched += pages.len() as u64;
        self.end_fetch(block, lent.asked, cx);
    }

    /// A fetch of these pages has been answered, with them or without.
    pub(super) fn end_fetch(&mut self, block: Block, pages: PageSet, cx: &mut Context) {
        let cached = self.block(block);
        cached.states.change(pages, Fetching, Absent);
        cached.loans.spoiled &= !pages;
        cached.loans.frameless &= !pages;
        cached.loans.overtaken &= !pages;
        for relay in std::mem::take(&mut cached.loans.relays) {
            self.handle_relay(block, relay, cx);
        }
        self.recharge(block, cx);
    }

    /// The owner of some pages has this node pass them on to another reader.
    pub(super) fn handle_relay(&mut self, block: Block, relay: Loan, cx: &mut Context) {
        let ((_, pages, _), cached) = (relay, self.block(block));
        if (pages & cached.states[Fetching]).is_empty() {
            let given = pages & cached.states[Shared];
            self.send_lent(block, relay, given, cx);
        } else {
            cached.loans.relays.push(relay);
        }
    }
}
