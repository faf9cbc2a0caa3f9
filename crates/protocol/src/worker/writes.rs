//! The bytes that a worker has written in private copies, and the locks that they are bound to.
//!
//! They stay in the worker until a release, so a worker that dies takes them with it.
//!
//! Bytes that are bound to several locks go with the release of each, so that each lock's next holder is shown them. If
//! that would be many, the worker publishes after the first release instead, which shows them to everybody.

use crate::LockId;
use crate::types::byte_set::ByteSet;
use crate::types::nest::Nest;
use crate::types::shared::{Shared, are_same, change_all};
use lockclock_memory::{Address, Changes, PAGE_SIZE, Page, PageBytes, PageDiff, Stamp};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// After so many [watched](super::watch) instructions in one inner section, only its stores are watched, and none on the worker's
/// stack. There its release takes whole the words that it changes from then on: dead frames lie beside almost every local variable.
/// If that takes an outer section's byte of a live frame, nothing tells whether the inner one has stored it, so the outer one is cut.
const MOST_WATCHED: u64 = 2048;
/// About what each separate write in a diff takes, however few its bytes are.
const LAYER_BYTES: usize = 64;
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

/// The pages on which the unreleased bytes have changed, so that what is [held back](super::held_back) need not all be looked at again.
#[derive(Default)]
pub(super) struct Altered {
    /// In any way, since the last hand-over.
    pub any: BTreeSet<Page>,
    /// By losing some, since the last release.
    pub shrunk: BTreeSet<Page>,
}

#[derive(Default)]
pub(super) struct Writes {
    pub sections: Nest<Section>,
    /// For some pages, how many sections had been entered when all that were open listed the page.
    listed: BTreeMap<Page, u64>,
    /// False if no section [has unsaved bytes](Section::has_unsaved), or is cut.
    may_have_unsaved: bool,
    may_have_cut: bool,
    /// It is kept only while any bytes are held back.
    pub altered: Option<Altered>,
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
        self.sections.position(lock).map(|index| &mut self.sections[index])
    }

    fn position(&self, lock: LockId) -> usize {
        self.sections.position(lock).expect("the lock is held")
    }

    /// Marks the section of this lock as cut, and those around it.
    pub fn cut_through(&mut self, lock: LockId) {
        let innermost = self.position(lock);
        self.sections[..=innermost].iter_mut().for_each(|section| section.is_cut = true);
        self.may_have_cut = true;
    }

    /// Says whether just that one is.
    pub fn set_cut(&mut self, lock: LockId, is_cut: bool) {
        self.section(lock).into_iter().for_each(|section| section.is_cut = is_cut);
        self.may_have_cut |= is_cut;
    }

    /// Neither that one nor any within it is cut any more.
    pub fn end_cuts_from(&mut self, lock: LockId) {
        if self.may_have_cut {
            let outermost = self.position(lock);
            self.sections[outermost..].iter_mut().for_each(|section| section.is_cut = false);
            self.may_have_cut = outermost > 0;
        }
    }

    pub fn cut_sections(&self) -> impl Iterator<Item = &Section> {
        self.sections.iter().take_while(|_| self.may_have_cut).filter(|section| section.is_cut)
    }

    fn note_shrunk(&mut self, pages: impl IntoIterator<Item = Page>) {
        planted::bug!(ShrunkPageStaysHeldBack => return);
        if let Some(Altered { any, shrunk }) = &mut self.altered {
            pages.into_iter().for_each(|page| _ = (any.insert(page), shrunk.insert(page)));
        }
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
        self.sections.push(
            lock,
            Section {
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
            },
        );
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
                for section in self.sections.iter_mut() {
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

    /// A page's unreleased bytes that the unlock of `lock` would leave.
    pub fn unreleased_outside(&self, lock: Option<LockId>, page: Page) -> Option<PageDiff> {
        self.outside(lock.and_then(|lock| self.sections.of(lock)), page)
    }

    pub fn leave(&mut self, lock: LockId) {
        self.sections.remove(lock);
        if self.sections.is_empty() {
            (self.may_have_unsaved, self.may_have_cut) = (false, false);
            self.listed.clear();
        }
    }

    /// Unbinds a section's writes from its own lock, unless that has become the outermost, and gives them.
    pub fn leave_to_outer(&mut self, lock: LockId) -> Changes {
        let index = self.position(lock);
        self.listed.clear();
        let [.., outer, section] = &mut self.sections[..=index] else { return Changes::default() };
        outer.has_unsaved |= std::mem::take(&mut section.has_unsaved);
        let pages = std::mem::take(&mut section.pages).into_iter();
        pages.filter_map(|(page, diff)| Some((page, Arc::unwrap_or_clone(diff?)))).collect()
    }

    /// Forgets the open sections, with their writes.
    pub fn abandon(&mut self) {
        self.note_shrunk(Vec::from_iter(self.unreleased.pages()));
        (self.sections, self.unreleased, self.listed) = Default::default();
    }

    /// Forgets the bytes of these pages that have yet to leave the worker.
    pub fn forget(&mut self, pages: &Range<Page>) {
        self.note_shrunk(Vec::from_iter(self.unreleased.pages_within(pages.clone())));
        self.listed.extract_if(pages.clone(), |_, _| true).for_each(drop);
        for layer in [&mut self.unlocked, &mut self.unreleased] {
            let dead = Vec::from_iter(layer.pages_within(pages.clone()));
            dead.into_iter().for_each(|page| _ = layer.remove(page));
        }
        for section in self.sections.iter_mut() {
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
        self.note_shrunk(has_lost.then_some(page));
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
        if diff.is_empty() {
            return self.list(page);
        }
        (innermost.has_unsaved, self.may_have_unsaved) = (true, true);
        let is_noted = true;
        planted::bug!(LaterWriteNotHeldBack => let is_noted = false);
        self.altered.iter_mut().filter(|_| is_noted).for_each(|altered| _ = altered.any.insert(page));
        let diffs = self.sections.iter_mut().map(|section| section.pages.entry(page).or_default());
        change_all(diffs, |earlier| _ = earlier.merge(&diff));
        self.unreleased.absorb(page, diff);
        self.sections.iter_mut().for_each(|section| section.has_written = true);
    }

    /// Notes that the open sections could have stored to a page.
    fn list(&mut self, page: Page) {
        let earlier =
            (self.sections.len() > 2).then(|| self.listed.insert(page, self.sections.entered())).flatten();
        let first = earlier.map_or(0, |entered| self.sections.after(entered));
        self.sections[first..].iter_mut().for_each(|section| _ = section.pages.entry(page).or_default());
    }

    /// Takes a page's unreleased bytes out of the only section.
    pub fn unbind(&mut self, page: Page) -> Option<PageDiff> {
        let diff = self.unreleased.remove(page)?;
        self.note_shrunk([page]);
        let bound = self.sections.iter_mut().filter_map(|section| section.pages.get_mut(&page));
        change_all(bound, |bound| bound.drop_covered(&diff));
        Some(diff)
    }

    /// The outermost lock with unsaved writes that were made before `inner` was taken. A release of that lock
    /// saves every unsaved write, since all later ones are bound to it as well.
    pub fn unsaved_outside(&self, inner: LockId) -> Option<LockId> {
        let mut outer =
            self.sections.iter().take_while(|section| self.may_have_unsaved && section.lock != inner);
        outer.find(|section| section.has_unsaved).map(|section| section.lock)
    }

    /// The section of `lock` is about to be saved so far, and with it those within it.
    pub fn note_cut(&mut self, lock: LockId) {
        let outermost = self.position(lock);
        let sections = if self.may_have_unsaved { &self.sections[..] } else { &[] };
        let innermost = sections.iter().rposition(|it| it.is_programs && it.has_unsaved);
        if let Some(innermost) = innermost.filter(|&innermost| innermost >= outermost) {
            self.cut_through(self.sections[innermost].lock);
        }
    }

    /// Takes what a release of `lock` saves, and the pages that the section could have stored to.
    ///
    /// If its stores were not all seen, that includes the other open sections' bytes in each word that it changes. Otherwise
    /// the lock's next holder could find a counter with one byte from each of two values.
    pub fn take_section(&mut self, lock: LockId, goes_on: bool) -> (Changes, Vec<Page>) {
        let index = self.position(lock);
        if self.may_have_unsaved {
            self.sections[index..].iter_mut().for_each(|within| within.has_unsaved = false);
            self.may_have_unsaved = index > 0;
        }
        if goes_on {
            self.listed.clear();
        }
        let section = &mut self.sections[index];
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
            let unreleased = std::mem::take(&mut self.unreleased);
            self.note_shrunk(unreleased.pages());
        } else {
            planted::bug!(TornWord => let completions = Changes::default());
            if seen_until.is_some() {
                self.cut_by(&completions, &changes, dead_below);
            }
            changes.extend(completions);
            self.unreleased.drop_covered(&changes);
            self.note_shrunk(changes.pages());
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
            self.may_have_cut = true;
            for section in self.sections.iter_mut() {
                let Some(Some(bound)) = section.pages.get(&page) else { continue };
                section.is_cut |= ByteSet::of(bound).among(&taken).meets(live.clone());
            }
        }
    }

    /// Whether the other sections would send more than `most` of the last release's bytes again. If so, a publication
    /// must follow that release.
    pub fn would_repeat(&mut self, most: usize) -> bool {
        let repeats = self
            .repeated
            .values()
            .flatten()
            .map(|diff| diff.len().max(diff.layers() * LAYER_BYTES) * (Arc::strong_count(diff) - 1));
        if repeats.sum::<usize>() <= most {
            self.repeated.clear();
        }
        !self.repeated.is_empty()
    }

    /// That publication is done, so the other sections need not have those bytes.
    pub fn forget_repeated(&mut self) {
        let published = std::mem::take(&mut self.repeated);
        self.listed.clear();
        for section in self.sections.iter_mut() {
            section
                .pages
                .retain(|page, diff| published.get(page).is_none_or(|published| !are_same(diff, published)));
        }
    }

    fn completions(&self, pages: &Pages, unseen: Range<Page>, seen_until: Option<Stamp>) -> Changes {
        let mut completions = Changes::default();
        for (&page, diff) in pages.range(unseen).filter_map(|(page, diff)| Some((page, diff.as_ref()?))) {
            for other in self.sections.iter() {
                if let Some(Some(outer)) = other.pages.get(&page)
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

    /// Those bytes but for the posted ones, in stages: what was written before each lock was taken, and then the rest. Each is in one.
    pub fn stages(&self) -> Vec<(Changes, Option<LockId>)> {
        let (mut stages, mut left) = (vec![(self.unlocked.clone(), None)], self.unreleased.clone());
        for (index, section) in self.sections.iter().enumerate() {
            let outer = index.checked_sub(1).map(|it| &self.sections[it]);
            let is_alike = |page| match (outer.and_then(|it| it.bound_on(page)), section.bound_on(page)) {
                (Some(outer), Some(own)) => std::ptr::eq(outer, own),
                _ => false,
            };
            let pages = left.iter().filter(|&(page, _)| !is_alike(page));
            let earlier: Changes =
                pages.map(|(page, diff)| (page, section.outside(page, diff.clone()))).collect();
            left.drop_covered(&earlier);
            stages.push((earlier, Some(section.lock)));
        }
        stages.push((left, None));
        stages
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
