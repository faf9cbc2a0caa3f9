//! One writer at a time for each page.
//!
//! A node gets pages from the [arbiter](super::arbiter), and *keeps* them until they are recalled. It lets one of its workers have each
//! at a time. A worker cedes all its pages at once, when it has shown its stores, and is reminded of that while anybody waits for one.
//!
//! Why it is safe. A worker is granted only pages that its node keeps and that no neighbour has, and only such pages are returned.
//!
//! Why nobody waits for ever. A page's waiters are served in order, and its holder's node knows of them all. A holder that waits in its
//! turn is refused if one of those has a higher [`Rank`], and then cedes. Ranks differ, so any ring of waiters has such a holder.
//!
//! Two nodes whose sections keep writing to one page, under different locks, would pass it back and forth for each. So such a recall is
//! *put off* for some round trips, or until the worker that keeps coming back has to wait.

use super::readers::Readers;
use crate::context::{Context, Event};
use crate::types::job::Mode;
use crate::wire::{Message, Rank, ToArbiter, ToWriter, Want, Wish};
use crate::{LockId, WorkerId};
use lockclock_memory::{Block, Page, PageMap, PageSet};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// A worker that has asked for so many pages which it did not have last, since it last ceded, is given whole blocks.
const SCATTERED_MISSES: u32 = 32;
/// The pages that it may have [alone](super::readers) are granted by aligned runs of so many blocks.
const ALONE_BLOCKS: u64 = 8;
/// A worker keeps coming back to a page if three of so many wishes that it last made in sections were for that.
const RECENT_WISHES: usize = 8;

#[derive(Default)]
struct Writer {
    pages: PageMap,
    /// The kept pages that it has had since any other did.
    had: PageMap,
    /// How many others it has asked for since it last ceded, and the latest run of those.
    misses: u32,
    streak: Option<Range<Page>>,
    is_reminded: bool,
    recent: VecDeque<(Page, LockId)>,
}

impl Writer {
    fn keeps_coming_back(&self, want: &Want) -> bool {
        let locks = || self.recent.iter().filter(|(page, _)| *page == want.wish.page).map(|&(_, lock)| lock);
        let is_other = want.lock.is_some_and(|wanters| locks().all(|lock| lock != wanters));
        // One that goes from lock to lock will soon need the one that the wanter holds.
        let changes = locks().zip(locks().skip(1)).filter(|(later, earlier)| later != earlier).count();
        is_other && locks().count() > 2 && changes <= 1 && self.had.contains(want.wish.page)
    }
}

struct Waiter {
    want: Want,
    /// False for a recall.
    is_local: bool,
    /// The arbiter has been told, and has not granted its page since.
    has_asked: bool,
}

/// The answer to a wish, which is empty for a refusal.
#[derive(Default)]
pub(super) struct Granted {
    pub pages: PageMap,
    pub alone: PageMap,
}

#[derive(Default)]
pub(super) struct Writers {
    kept: PageMap,
    writers: BTreeMap<WorkerId, Writer>,
    /// The oldest first.
    waiters: Vec<Waiter>,
    /// The recalls that are put off, and for whose sake.
    put_off: Vec<(WorkerId, Want)>,
}

impl Writers {
    pub fn kept(&self) -> &PageMap {
        &self.kept
    }

    pub fn exclusive_around(&self, worker: WorkerId, page: Page) -> Option<PageMap> {
        let own = &self.writers.get(&worker).filter(|writer| writer.pages.contains(page))?.pages;
        let blocks = page.block().0.saturating_sub(ALONE_BLOCKS)..=page.block().0 + ALONE_BLOCKS;
        let mut pages = PageMap::default();
        pages.add(blocks.map(Block).map(|block| (block, own.of(block))));
        Some(pages)
    }

    pub fn has_pages(&self, worker: WorkerId) -> bool {
        self.writers.get(&worker).is_some_and(|writer| !writer.pages.is_empty())
    }

    /// Whether nobody wants a page, now or later.
    pub fn is_idle(&self) -> bool {
        self.waiters.is_empty() && self.put_off.is_empty()
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// A page is taken from those who had it last only for a worker that has gone on through their pages, or all over them.
    pub fn ask(&mut self, worker: WorkerId, mut wish: Wish, lock: Option<LockId>) {
        let (writer, page) = (self.writers.entry(worker).or_default(), wish.page);
        // It will probably go through its own pages again. A neighbour may need the last of those first.
        let own = (page.0..).take(2 * usize::from(u8::MAX)).take_while(|&it| writer.had.contains(Page(it)));
        wish.ahead = wish.ahead.max((own.count() / 2) as u8);
        let taken = match &writer.streak {
            _ if writer.had.contains(page) => page..page.next(),
            Some(streak) if streak.end == page => {
                page..Page(page.0 + 1 + 2 * (page.0 - streak.start.0)).min(wish.pages().end)
            }
            _ if writer.misses >= SCATTERED_MISSES => page.block().start()..page.block().next().start(),
            _ => page..page.next(),
        };
        if let Some(lock) = lock {
            writer.recent.truncate(RECENT_WISHES - 1);
            writer.recent.push_front((page, lock));
        }
        let want = Want { wish, taken, lock, rank: Rank { pages: writer.pages.len() as u64, worker } };
        self.waiters.push(Waiter { want, is_local: true, has_asked: false });
    }

    pub fn cede(&mut self, worker: WorkerId) {
        if let Some(writer) = self.writers.get_mut(&worker) {
            let Writer { had, recent, .. } = std::mem::take(writer);
            *writer = Writer { had, recent, ..Writer::default() };
        }
    }

    pub fn forget(&mut self, worker: WorkerId) {
        self.writers.remove(&worker);
        self.withdraw(worker);
    }

    /// Tells whether the worker was waiting.
    fn withdraw(&mut self, worker: WorkerId) -> bool {
        self.waiters.extract_if(.., |it| it.is_local && it.want.rank.worker == worker).count() > 0
    }

    fn rank_if_waiting(&self, worker: WorkerId) -> Option<Rank> {
        self.waiters.iter().filter(|it| it.is_local).map(|it| it.want.rank).find(|it| it.worker == worker)
    }

    pub fn handle(&mut self, message: ToWriter) {
        match message {
            ToWriter::Granted(pages) => {
                self.kept.add(pages.blocks());
                self.waiters.iter_mut().for_each(|it| it.has_asked &= !pages.contains(it.want.wish.page));
            }
            ToWriter::Recall(want) => match self.writers.iter().find(|(_, it)| it.keeps_coming_back(&want)) {
                Some((&worker, _)) => self.put_off.push((worker, want)),
                None => self.waiters.push(Waiter { want, is_local: false, has_asked: false }),
            },
        }
    }

    pub fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    /// Takes up the recalls that have been put off for long enough.
    pub fn take_up(&mut self, is_due: impl Fn(WorkerId, &Want) -> bool) {
        let due = self.put_off.extract_if(.., |(worker, want)| is_due(*worker, want));
        self.waiters.extend(due.map(|(_, want)| Waiter { want, is_local: false, has_asked: false }));
    }

    pub fn enter(&mut self, cx: &mut Context) {
        if !self.kept.is_empty() {
            cx.send_home(Message::Arbiter(ToArbiter::Holding(self.kept.clone())));
        }
        self.waiters.retain(|waiter| waiter.is_local);
        self.put_off.clear();
        self.waiters.iter_mut().for_each(|waiter| waiter.has_asked = false);
    }

    /// Serves the waiters that can be, and gives the answers for this node's workers.
    pub fn advance(&mut self, readers: &mut Readers, cx: &mut Context) -> Vec<(WorkerId, Granted)> {
        let (mut answers, mut delayed, mut index) = (Vec::new(), Vec::new(), 0);
        while let Some(Waiter { want, is_local, has_asked }) = self.waiters.get(index) {
            let (page, worker) = (want.wish.page, want.rank.worker);
            let is_kept = self.kept.contains(page);
            if !is_kept && *is_local {
                if !has_asked {
                    cx.counters.wishes_sent += 1;
                    cx.send_home(Message::Arbiter(ToArbiter::Want(want.clone())));
                }
                self.waiters[index].has_asked = true;
            } else if self.holder(page).is_none()
                && (delayed.contains(&page) || is_kept && !is_local && readers.arrears.delay_page(page))
            {
                delayed.push(page);
            } else if self.holder(page).is_none_or(|holder| *is_local && holder == worker) {
                match self.waiters.remove(index) {
                    Waiter { want, is_local: true, .. } => {
                        answers.push((worker, self.grant(&want, readers, cx)))
                    }
                    Waiter { want, .. } if is_kept => self.give_back(&want, readers, cx),
                    _ => {}
                }
                continue;
            }
            index += 1;
        }
        // Those that stand still for a holder cannot be refused in its place.
        let waits =
            self.waiters.iter().filter_map(|it| Some((self.holder(it.want.wish.page)?, it.want.rank)));
        let outranked =
            waits.filter(|&(holder, rank)| self.rank_if_waiting(holder).is_some_and(|it| it < rank));
        for holder in Vec::from_iter(outranked.map(|(holder, _)| holder).chain(readers.pressed())) {
            if self.withdraw(holder) {
                answers.push((holder, Granted::default()));
            }
        }
        answers
    }

    /// Reminds the holders for whom anybody waits. It does so `again`, since one may not have been able to act on it.
    pub fn remind(&mut self, again: bool, cx: &mut Context) {
        for worker in Vec::from_iter(self.waiters.iter().filter_map(|it| self.holder(it.want.wish.page))) {
            let is_waiting = self.rank_if_waiting(worker).is_some();
            let writer = self.writers.get_mut(&worker).expect("it has a page");
            if !is_waiting && (!std::mem::replace(&mut writer.is_reminded, true) || again) {
                cx.emit(Event::Remind { worker, is_urgent: false });
            }
        }
    }

    fn holder(&self, page: Page) -> Option<WorkerId> {
        self.writers.iter().find(|(_, writer)| writer.pages.contains(page)).map(|(&worker, _)| worker)
    }

    /// The kept pages of a block that no worker has but this one, and that nobody waits for.
    fn idle(&self, block: Block, but: Option<WorkerId>) -> PageSet {
        let others = self.writers.iter().filter(|&(&worker, _)| Some(worker) != but);
        let wanted = self.waiters.iter().map(|it| it.want.wish.page).filter(|page| page.block() == block);
        others.fold(self.kept.of(block) & !wanted.collect::<PageSet>(), |idle, (_, it)| {
            idle & !it.pages.of(block)
        })
    }

    fn grant(&mut self, want: &Want, readers: &mut Readers, cx: &mut Context) -> Granted {
        let (worker, page) = (want.rank.worker, want.wish.page);
        let idle = |block| self.idle(block, Some(worker));
        let mut pages = PageMap::from_iter([page]);
        pages.add(Block::covering(want.taken.clone()).map(|(block, among)| (block, among & idle(block))));
        for (block, among) in Block::covering(want.wish.pages()) {
            let others = self.writers.iter().filter(|&(&other, _)| other != worker);
            let free = others.fold(idle(block), |free, (_, it)| free & !it.had.of(block)) | pages.of(block);
            let run: PageSet = block.pages(among).take_while(|&page| free.contains(page)).collect();
            pages.add([(block, run)]);
            if run != among {
                break;
            }
        }
        let mut alone = PageMap::default();
        // A rank may sleep in a system call with its pages, and nobody should have to wait for that merely to read one.
        if cx.job.mode == Mode::Threads {
            alone
                .add(pages.blocks().map(|(block, pages)| (block, pages & readers.unread(worker, block, cx))));
        }
        if alone.contains(page) {
            let first = page.block().0 / ALONE_BLOCKS * ALONE_BLOCKS;
            for block in (first..first + ALONE_BLOCKS).map(Block) {
                let near = if block == page.block() { PageSet::ALL } else { readers.readable(worker, block) };
                alone.add([(block, near & idle(block) & readers.unread(worker, block, cx))]);
            }
            pages.add(alone.blocks());
        }
        readers.leave_alone(worker, &alone, cx);

        let writer = self.writers.get_mut(&worker).expect("it has asked");
        let missed = (page.0..).map(Page).take_while(|&it| pages.contains(it) && !writer.had.contains(it));
        if let Some(last) = missed.last() {
            let first = writer.streak.take().filter(|it| it.end == page).map_or(page, |it| it.start);
            (writer.streak, writer.misses) = (Some(first..last.next()), writer.misses.saturating_add(1));
        }
        writer.pages.add(pages.blocks());
        for (&other, writer) in &mut self.writers {
            if other == worker { writer.had.add(pages.blocks()) } else { writer.had.remove(pages.blocks()) }
        }
        Granted { pages, alone }
    }

    fn give_back(&mut self, want: &Want, readers: &mut Readers, cx: &mut Context) {
        let mut pages = PageMap::from_iter([want.wish.page]);
        pages.add(
            Block::covering(want.taken.clone())
                .map(|(block, it)| (block, it & self.idle(block, None) & !readers.arrears.of(block))),
        );
        self.kept.remove(pages.blocks());
        // The arbiter tells the next holder of those that still wait.
        self.put_off.retain(|(_, other)| !pages.contains(other.wish.page));
        self.writers.values_mut().for_each(|writer| writer.had.remove(pages.blocks()));
        readers.note_returned(&pages);
        cx.send_home(Message::Arbiter(ToArbiter::Return(pages)));
    }
}
