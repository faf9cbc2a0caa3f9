//! The bytes that a worker has written in private copies, and the locks that they are bound to.
//!
//! They stay in the worker until a release, so a worker that dies takes them with it.
//!
//! Bytes that are bound to several locks go with the release of each, so that each lock's next holder is shown them. If
//! that would be many, the worker publishes after the first release instead, which shows them to everybody.

use crate::LockId;
use crate::types::byte_set::ByteSet;
use crate::types::shared::{Shared, are_same, change_all};
use lockclock_memory::{Address, Changes, PAGE_SIZE, Page, PageBytes, PageDiff, Stamp};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// After so many [watched](super::watch) instructions in one inner section, only its stores are watched, and none on the worker's
/// stack. There its release takes whole the words that it changes from then on: dead frames lie beside almost every local variable.
/// If that takes an outer section's byte of a live frame, nothing tells whether the inner one has stored it, so the outer one is cut.
const MOST_WATCHED: u64 = 2048;
const ALL_PAGES: Range<Page> = Page(0)..Page(u64::MAX);

/// A lock that is held.
pub(super) struct Section {
    pub lock: LockId,
    /// Something was written while this was the innermost section, and no release has saved it.
    has_unsaved: bool,
    /// Something was written while it was held.
    pub has_written: bool,
    /// Some of that has been saved before its end, and can no longer be discarded.
    pub is_partly_saved: bool,
    /// Whether the worker has said that its lock is one of the program's.
    pub is_programs: bool,
    /// Part of what the program wrote in it, or in such a section within it, has been saved before its end.
    pub is_cut: bool,
    /// It has stored over unsaved bytes of an outer section, other than on the worker's stack. Only watched stores are seen.
    pub builds_on_outer: bool,
    /// How many instructions have been watched while it was the innermost.
    watched: u64,
    /// The pages on which it may have stored to other sections' bytes without changing them, and without being watched.
    unseen: Range<Page>,
    /// Until when it was watched there too, if ever.
    seen_until: Option<Stamp>,
    /// The highest that the stack's pointer has been seen in it. What outer sections have written below is of calls that had returned.
    dead_below: Address,
    pages: Pages,
}

impl Section {
    fn bound_on(&self, page: Page) -> Option<&PageDiff> {
        self.pages.get(&page)?.as_deref()
    }

    /// Those of some unreleased bytes of a page that are not bound to it.
    fn outside(&self, page: Page, mut diff: PageDiff) -> PageDiff {
        self.bound_on(page).inspect(|bound| diff.drop_covered(bound));
        diff
    }

    /// The runs of bytes that are bound to it.
    pub fn written(&self) -> impl Iterator<Item = Range<Address>> {
        self.pages.iter().flat_map(|(page, diff)| {
            let address = |offset: usize| Address(page.start().0 + offset as u64);
            diff.iter()
                .flat_map(|diff| diff.runs())
                .map(move |(at, run)| address(at)..address(at + run.len()))
        })
    }
}

/// The pages that a section could have stored to, with its changes. A twin cannot see a store of the value that was
/// already there.
type Pages = BTreeMap<Page, Shared<PageDiff>>;

#[derive(Default)]
pub(super) struct Writes {
    pub sections: Vec<Section>,
    /// The bytes of the open sections that no release has taken to the image.
    unreleased: Changes,
    /// The diffs of the last release that other sections have too, while they are being published.
    repeated: Pages,
    /// Bytes written outside any section, which go to the image as soon as the node allows it.
    pub unlocked: Changes,
    /// What those were written over, on the pages where they come of one comparison.
    pub beneath: BTreeMap<Page, Box<PageBytes>>,
    /// The bytes of releases that the node may not have taken in yet.
    pub posted: Changes,
}

impl Writes {
    pub fn section(&mut self, lock: LockId) -> Option<&mut Section> {
        self.sections.iter_mut().find(|section| section.lock == lock)
    }

    pub fn in_section(&self) -> bool {
        !self.sections.is_empty()
    }

    /// Whether any bytes have yet to leave the worker.
    pub fn are_any(&self) -> bool {
        !self.unlocked.is_empty() || !self.unreleased.is_empty()
    }

    /// Begins a section. If it `is_watched`, its release will have none of the others' bytes but those that it stores to.
    pub fn enter(&mut self, lock: LockId, is_watched: bool) {
        let unseen = if is_watched { Page(0)..Page(0) } else { ALL_PAGES };
        let pages = Pages::new();
        self.sections.push(Section {
            lock,
            has_unsaved: false,
            has_written: false,
            is_partly_saved: false,
            is_programs: false,
            is_cut: false,
            builds_on_outer: false,
            watched: 0,
            unseen,
            seen_until: None,
            dead_below: Address(0),
            pages,
        });
    }

    pub fn wants_stores(&self) -> bool {
        matches!(&self.sections[..], [_, .., innermost] if innermost.unseen != ALL_PAGES)
            && !self.unreleased.is_empty()
    }

    /// Whether each store to a page must be [noted](Self::note_store).
    pub fn wants_stores_to(&self, page: Page) -> bool {
        self.wants_stores()
            && self.sections.last().is_some_and(|it| it.watched < MOST_WATCHED || !it.unseen.contains(&page))
            && self.unreleased.get(page).is_some_and(|diff| {
                !self
                    .sections
                    .last()
                    .and_then(|it| it.bound_on(page))
                    .map_or(diff.is_empty(), |it| diff.is_covered(it))
            })
    }

    /// The bytes around this one whose stores need not be. There are none if its own must.
    pub fn unwatched_around(&self, at: Address) -> Range<usize> {
        let (page, offset) = (at.page(), at.offset());
        let outer = self.wants_stores_to(page).then(|| self.outside_innermost(page)).flatten();
        planted::bug!(WindowShowsOuterBytes => let outer = None::<PageDiff>);
        outer.iter().flat_map(PageDiff::runs).fold(0..PAGE_SIZE, |around, (start, run)| {
            match start + run.len() {
                end if end <= offset => around.start.max(end)..around.end,
                _ if offset < start => around.start..around.end.min(start),
                _ => 0..0,
            }
        })
    }

    /// How many instructions of the innermost section have been watched.
    pub fn watched(&self) -> u64 {
        self.sections.last().map_or(0, |innermost| innermost.watched)
    }

    /// Whether that has gone on for so long that its loads are no longer watched.
    pub fn is_long(&self) -> bool {
        self.watched() >= MOST_WATCHED
    }

    /// An instruction will store to these bytes of a page. Those that outer sections have written are now the innermost's too.
    pub fn note_store(&mut self, range: &Range<Address>, stamp: Stamp, is_on_stack: bool) {
        planted::bug!(TornWord => return);
        let page = range.start.page();
        let (Some(unreleased), Some(innermost)) = (self.unreleased.get(page), self.sections.last()) else {
            return;
        };
        let (start, end) =
            (range.start.offset(), range.start.offset() + (range.end.0 - range.start.0) as usize);
        // Each watched store has a stamp of its own, so to copy the whole diff for each would take quadratic time.
        let near = unreleased.in_words_of(&PageDiff::written(start, &[0; PAGE_SIZE][start..end], stamp));
        let outer = innermost.outside(page, near.clone());
        let is_met = |&(at, run): &(usize, &[u8])| at < end && start < at + run.len();
        let builds = !is_on_stack && outer.runs().any(|run| is_met(&run));
        for index in (1..self.sections.len()).filter(|_| builds) {
            let section = &mut self.sections[index];
            section.builds_on_outer |= section.outside(page, near.clone()).runs().any(|run| is_met(&run));
        }
        for (at, run) in outer.runs().filter(is_met) {
            let bytes = &run[start.saturating_sub(at)..run.len().min(end - at)];
            self.bind(page, PageDiff::written(at.max(start), bytes, stamp));
        }
    }

    pub fn count_watched(&mut self, stack: Range<Page>, now: Stamp) {
        if self.wants_stores()
            && let Some(innermost) = self.sections.last_mut()
        {
            innermost.watched += 1;
            if innermost.watched == MOST_WATCHED {
                for section in &mut self.sections {
                    section.unseen = stack.clone();
                    section.seen_until.get_or_insert(now);
                }
            }
        }
    }

    pub fn note_stack_pointer(&mut self, pointer: Address) {
        self.sections.iter_mut().for_each(|section| section.dead_below = section.dead_below.max(pointer));
    }

    /// A page's unreleased bytes that are not bound to a section, if there are any.
    fn outside(&self, section: Option<&Section>, page: Page) -> Option<PageDiff> {
        let diff =
            section.into_iter().fold(self.unreleased.get(page)?.clone(), |diff, it| it.outside(page, diff));
        (!diff.is_empty()).then_some(diff)
    }

    pub fn outside_innermost(&self, page: Page) -> Option<PageDiff> {
        self.outside(self.sections.last(), page)
    }

    /// The unreleased bytes that the unlock of `lock` would leave.
    pub fn unreleased_outside(&self, lock: Option<LockId>) -> impl Iterator<Item = (Page, PageDiff)> {
        let section = self.sections.iter().find(|section| Some(section.lock) == lock);
        self.unreleased.pages().filter_map(move |page| Some((page, self.outside(section, page)?)))
    }

    pub fn leave(&mut self, lock: LockId) {
        self.sections.retain(|section| section.lock != lock);
    }

    /// Unbinds a section's writes from its own lock, unless that has become the outermost, and gives them.
    pub fn leave_to_outer(&mut self, lock: LockId) -> Changes {
        let index = self.sections.iter().position(|it| it.lock == lock).expect("the lock is held");
        let [.., outer, section] = &mut self.sections[..=index] else { return Changes::default() };
        outer.has_unsaved |= std::mem::take(&mut section.has_unsaved);
        let pages = std::mem::take(&mut section.pages).into_iter();
        pages.filter_map(|(page, diff)| Some((page, Arc::unwrap_or_clone(diff?)))).collect()
    }

    /// Forgets the open sections, with their writes.
    pub fn abandon(&mut self) {
        (self.sections, self.unreleased) = Default::default();
    }

    /// Forgets the bytes of these pages that have yet to leave the worker.
    pub fn forget(&mut self, pages: &Range<Page>) {
        for layer in [&mut self.unlocked, &mut self.unreleased] {
            let dead = Vec::from_iter(layer.pages_within(pages.clone()));
            dead.into_iter().for_each(|page| _ = layer.remove(page));
        }
        for section in &mut self.sections {
            section.pages.extract_if(pages.clone(), |_, _| true).for_each(drop);
        }
    }

    /// Takes out of the open sections those bytes of a page for which `dead` has a stamp at least as late. Tells whether
    /// any was unreleased.
    pub fn take_back(&mut self, page: Page, dead: &PageDiff) -> bool {
        let bound = self.sections.iter_mut().filter_map(|section| section.pages.get_mut(&page));
        change_all(bound.filter(|bound| bound.is_some()), |bound| bound.drop_covered(dead));
        self.uncover(page, dead)
    }

    /// The same, but they stay bound to their locks, and only no longer lie on top of the page.
    pub fn uncover(&mut self, page: Page, dead: &PageDiff) -> bool {
        let Some(mut diff) = self.unreleased.remove(page) else { return false };
        let before = diff.len();
        diff.drop_covered(dead);
        let has_lost = diff.len() < before;
        self.unreleased.absorb(page, diff);
        has_lost
    }

    /// Binds a compared page's changes to every lock held, or to none.
    pub fn bind(&mut self, page: Page, diff: PageDiff) {
        let Some(innermost) = self.sections.last_mut() else {
            if !diff.is_empty() {
                self.beneath.remove(&page);
            }
            return self.unlocked.absorb(page, diff);
        };
        innermost.has_unsaved |= !diff.is_empty();
        let diffs = self.sections.iter_mut().map(|section| section.pages.entry(page).or_default());
        if diff.is_empty() {
            return diffs.for_each(drop);
        }
        change_all(diffs, |earlier| _ = earlier.merge(&diff));
        self.unreleased.absorb(page, diff);
        self.sections.iter_mut().for_each(|section| section.has_written = true);
    }

    /// Takes a page's unreleased bytes out of the only section.
    pub fn unbind(&mut self, page: Page) -> Option<PageDiff> {
        let diff = self.unreleased.remove(page)?;
        let bound = self.sections.iter_mut().filter_map(|section| section.pages.get_mut(&page));
        change_all(bound, |bound| bound.drop_covered(&diff));
        Some(diff)
    }

    /// The outermost lock with unsaved writes that were made before `inner` was taken. A release of that lock
    /// saves every unsaved write, since all later ones are bound to it as well.
    pub fn unsaved_outside(&self, inner: LockId) -> Option<LockId> {
        let mut outer = self.sections.iter().take_while(|section| section.lock != inner);
        outer.find(|section| section.has_unsaved).map(|section| section.lock)
    }

    /// The section of `lock` is about to be saved so far, and with it those within it.
    pub fn note_cut(&mut self, lock: LockId) {
        let outermost = self.sections.iter().position(|it| it.lock == lock).expect("the lock is held");
        let innermost = self.sections.iter().rposition(|it| it.is_programs && it.has_unsaved);
        if let Some(innermost) = innermost.filter(|&innermost| innermost >= outermost) {
            self.sections[..=innermost].iter_mut().for_each(|section| section.is_cut = true);
        }
    }

    /// Takes what a release of `lock` saves, and the pages that the section could have stored to.
    ///
    /// If its stores were not all seen, that includes the other open sections' bytes in each word that it changes. Otherwise
    /// the lock's next holder could find a counter with one byte from each of two values.
    pub fn take_section(&mut self, lock: LockId) -> (Changes, Vec<Page>) {
        for within in self.sections.iter_mut().skip_while(|section| section.lock != lock) {
            within.has_unsaved = false;
        }
        let section = self.section(lock).expect("the lock is held");
        let (pages, unseen) = (std::mem::take(&mut section.pages), section.unseen.clone());
        let (seen_until, dead_below) = (section.seen_until, section.dead_below);
        let opened = pages.keys().copied().collect();
        let completions = self.completions(&pages, unseen, seen_until);
        let is_repeated = |(_, diff): &(&Page, &Shared<PageDiff>)| {
            diff.as_ref().is_some_and(|diff| Arc::strong_count(diff) > 1)
        };
        self.repeated = pages.iter().filter(is_repeated).map(|(&page, diff)| (page, diff.clone())).collect();
        let mut changes: Changes =
            pages.into_iter().filter_map(|(page, diff)| Some((page, Arc::unwrap_or_clone(diff?)))).collect();
        if self.sections.len() == 1 {
            self.unreleased = Changes::default();
        } else {
            planted::bug!(TornWord => let completions = Changes::default());
            if seen_until.is_some() {
                self.cut_by(&completions, &changes, dead_below);
            }
            changes.extend(completions);
            self.unreleased.drop_covered(&changes);
        }
        (changes, opened)
    }

    /// Marks the sections as cut whose unsaved bytes in live frames a release takes with its `own`.
    fn cut_by(&mut self, completions: &Changes, own: &Changes, dead_below: Address) {
        let mut taken = completions.clone();
        taken.drop_covered(own);
        for (page, diff) in taken.iter() {
            let Some(unsaved) = self.unreleased.get(page) else { continue };
            let taken = ByteSet::of(diff).among(&ByteSet::of(unsaved));
            let live = dead_below.0.saturating_sub(page.start().0) as usize..PAGE_SIZE;
            for section in &mut self.sections {
                let Some(Some(bound)) = section.pages.get(&page) else { continue };
                section.is_cut |= ByteSet::of(bound).among(&taken).meets(live.clone());
            }
        }
    }

    /// Whether the other sections would send more than `most` of the last release's bytes again. If so, a publication
    /// must follow that release.
    pub fn would_repeat(&mut self, most: usize) -> bool {
        let repeats = self.repeated.values().flatten().map(|diff| diff.len() * (Arc::strong_count(diff) - 1));
        if repeats.sum::<usize>() <= most {
            self.repeated.clear();
        }
        !self.repeated.is_empty()
    }

    /// That publication is done, so the other sections need not have those bytes.
    pub fn forget_repeated(&mut self) {
        let published = std::mem::take(&mut self.repeated);
        for section in &mut self.sections {
            section
                .pages
                .retain(|page, diff| published.get(page).is_none_or(|published| !are_same(diff, published)));
        }
    }

    fn completions(&self, pages: &Pages, unseen: Range<Page>, seen_until: Option<Stamp>) -> Changes {
        let mut completions = Changes::default();
        for other in self.sections.iter().filter(|other| !other.pages.is_empty()) {
            for (&page, diff) in pages.range(unseen.clone()) {
                if let (Some(diff), Some(Some(outer))) = (diff, other.pages.get(&page))
                    && !Arc::ptr_eq(diff, outer)
                {
                    let later = seen_until.map(|stamp| diff.stamped_after(stamp));
                    completions.add(page, &outer.in_words_of(later.as_ref().unwrap_or(diff)));
                }
            }
        }
        completions
    }

    /// The worker's bytes that the image lacks, the oldest first.
    fn layers(&self) -> impl Iterator<Item = &Changes> {
        planted::bug!(PostedBytesForgotten => return [&self.unlocked, &self.unlocked, &self.unreleased].into_iter());
        [&self.posted, &self.unlocked, &self.unreleased].into_iter()
    }

    pub fn unreleased(&self, page: Page) -> Option<&PageDiff> {
        self.unreleased.get(page)
    }

    pub fn unreleased_pages(&self) -> impl Iterator<Item = Page> {
        self.unreleased.pages()
    }

    /// How many pages have such bytes.
    pub fn page_count(&self) -> usize {
        self.unreleased.page_count()
    }

    /// Whether the image lacks some of the worker's bytes on a page.
    pub fn lies_on(&self, page: Page) -> bool {
        self.layers().any(|layer| layer.get(page).is_some())
    }

    /// The pages of which that is true.
    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.layers().flat_map(Changes::pages)
    }

    /// Those of them that lie in a range.
    pub fn pages_within(&self, pages: Range<Page>) -> impl Iterator<Item = Page> {
        self.layers().flat_map(move |layer| layer.pages_within(pages.clone()))
    }

    /// Those bytes but for the posted ones, in stages: what was written before each lock was taken, and then the rest.
    pub fn stages(&self) -> impl Iterator<Item = (Changes, Option<LockId>)> {
        let before = |section: &Section| {
            let within =
                section.pages.iter().filter_map(|(&page, diff)| Some((page, (**diff.as_ref()?).clone())));
            let mut earlier = self.unreleased.clone();
            earlier.drop_covered(&within.collect());
            (earlier, Some(section.lock))
        };
        let locked = self.sections.iter().map(before).chain([(self.unreleased.clone(), None)]);
        [(self.unlocked.clone(), None)].into_iter().chain(locked)
    }

    /// Adds those bytes to what the image has of the page.
    pub fn overlay(&self, page: Page, bytes: &mut PageBytes) {
        self.layers().filter_map(|layer| layer.get(page)).for_each(|diff| diff.write_to(bytes));
    }

    /// The earliest stamp of any byte that a release has yet to take.
    pub fn oldest(&self) -> Option<Stamp> {
        let diffs = self.sections.iter().flat_map(|section| section.pages.values().flatten());
        diffs.filter_map(|diff| diff.oldest()).min()
    }
}
