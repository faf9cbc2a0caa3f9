//! A thread's posted updates, page by page.
//!
//! Each page has its updates in their order. Once a page has had many, all of which may be regrouped, they are summed in a *shadow*.

use super::Extent;
use super::runs::{self, Kind, LONGEST_RUN, ONE_MORE, Update};
use crate::{Limits, LockId};
use lockclock_memory::{Address, Operation, PAGE_SIZE, Page, PageBytes, PageMap};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// What a page counts as, besides its updates.
const PAGE_OVERHEAD: usize = 128;
/// A log that has more batches is full.
const MOST_BATCHES: usize = 8;

/// The updates that a thread has posted, and that have yet to be applied.
#[derive(Default)]
pub struct Log {
    limits: Limits,
    batches: Vec<Batch>,
    bytes: usize,
    /// The emptied vectors of earlier pages. Fresh memory would cost as much as the updates do.
    spare: Vec<Vec<u32>>,
}

/// The updates from one additive section up to the next that has another name. The first batch may begin without one.
#[derive(Default)]
struct Batch {
    name: Option<LockId>,
    pages: Vec<PageLog>,
    places: FxHashMap<Page, usize>,
    /// The place of the page that was last used.
    latest: usize,
}

struct PageLog {
    page: Page,
    runs: Vec<u32>,
    /// Where the last run's header is, how many updates that has room for, and the header that the next would have by itself.
    head: usize,
    room: u32,
    sequel: u32,
    sums: Sums,
    /// Each update must be shown to the runtime first.
    is_attended: bool,
}

enum Sums {
    /// All its updates have been of this kind, and may be regrouped.
    Possible(Kind),
    /// These come after its runs.
    Shadow(Kind, Box<PageBytes>),
    Never,
}

/// The updates of one batch to one page.
pub(super) struct Record<'a> {
    pub batch: u32,
    pub name: Option<LockId>,
    pub page: Page,
    pub runs: &'a [u32],
}

impl Log {
    /// An empty one.
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    pub(super) fn limits(&self) -> Limits {
        self.limits
    }

    /// Whether there is nothing to apply.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether it must be settled before it takes more.
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.bytes > self.limits.posted_bytes || self.batches.len() > MOST_BATCHES
    }

    /// Whether its pages had better come to it than it go to them, since they are far smaller.
    pub(super) fn outweighs_its_pages(&self) -> bool {
        self.bytes > self.limits.sliced_bytes.max(4 * self.page_count() * PAGE_SIZE)
    }

    /// All that it has updates for.
    pub fn pages(&self) -> PageMap {
        self.batches.iter().flat_map(|batch| &batch.pages).map(|log| log.page).collect()
    }

    /// How many those are, in each of its batches.
    pub fn page_count(&self) -> usize {
        self.batches.iter().map(|batch| batch.pages.len()).sum()
    }

    /// About how much memory its updates take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The bytes that it updates.
    pub fn targets(&self) -> Extent {
        let ranges_of = |log: &'_ PageLog| {
            let shadow = matches!(log.sums, Sums::Shadow(..)).then_some(0..PAGE_SIZE);
            let (start, parts) = (log.page.start().0, runs::each(&log.runs).map(|run| run.1).chain(shadow));
            Vec::from_iter(parts.map(|part| start + part.start as u64..start + part.end as u64))
        };
        self.batches.iter().flat_map(|batch| &batch.pages).flat_map(ranges_of).collect()
    }

    /// The names of its sections.
    pub fn names(&self) -> impl Iterator<Item = LockId> {
        self.batches.iter().filter_map(|batch| batch.name)
    }

    /// Whether it has no section of another name.
    pub fn has_only(&self, name: LockId) -> bool {
        self.names().all(|its| its == name)
    }

    /// Whether it has some for any of these.
    pub fn has_any(&self, pages: &Range<Page>) -> bool {
        self.batches.iter().any(|batch| match pages.end.0 - pages.start.0 {
            ..=8 => (pages.start.0..pages.end.0).any(|page| batch.places.contains_key(&Page(page))),
            _ => batch.pages.iter().any(|log| pages.contains(&log.page)),
        })
    }

    /// Whether it has any for this byte.
    pub fn updates(&self, byte: Address) -> bool {
        let logs =
            self.batches.iter().filter_map(|batch| Some(&batch.pages[*batch.places.get(&byte.page())?]));
        logs.into_iter().any(|log| {
            matches!(log.sums, Sums::Shadow(..))
                || runs::each(&log.runs).any(|(_, bytes, _)| bytes.contains(&byte.offset()))
        })
    }

    /// Whether a page's updates need nothing but to be added: it has the page already, and that is not [attended](Self::attend).
    pub fn takes_freely(&mut self, page: Page) -> bool {
        self.batches.last_mut().and_then(|batch| batch.find(page)).is_some_and(|log| !log.is_attended)
    }

    /// Takes an update. Its page must be withheld before the program goes on.
    #[inline]
    pub fn post(&mut self, update: &Update) {
        let least = self.limits.shadowed_bytes;
        self.bytes += self.page(update.address.page(), Sums::Possible(update.kind)).add(update, least);
    }

    /// The same for words in a row within a page, from this `first` on, each with its operand.
    #[inline]
    pub fn post_row(&mut self, first: &Update, operands: impl ExactSizeIterator<Item = u64>) {
        let least = self.limits.shadowed_bytes;
        self.bytes +=
            self.page(first.address.page(), Sums::Possible(first.kind)).add_row(*first, operands, least);
    }

    /// The same for a word that is not aligned, but lies within its page.
    pub fn post_unaligned(&mut self, update: &Update) {
        let log = self.page(update.address.page(), Sums::Never);
        log.spill();
        log.sums = Sums::Never;
        self.post(update);
    }

    /// Has this page's updates be [taken freely](Self::takes_freely) no more.
    pub fn attend(&mut self, page: Page) {
        self.batches.iter_mut().filter_map(|batch| batch.find(page)).for_each(|log| log.is_attended = true);
    }

    /// Takes all the updates of an additive section, which has this name.
    pub fn add_section(&mut self, name: LockId, section: &mut Self) {
        self.take_all(Some(name), section);
    }

    /// The same for a [reading section](super::Arbiter). Nobody takes its lock until that has been applied, so all before it needs none.
    pub fn add_reading_section(&mut self, name: LockId, section: &mut Self) {
        assert!(self.has_only(name), "the holder of another lock may be waiting for it");
        self.batches.iter_mut().for_each(|batch| batch.name = None);
        self.take_all(None, section);
    }

    /// Exchanges a section's vectors, which may have many megabytes, for spare ones.
    fn take_all(&mut self, name: Option<LockId>, section: &mut Self) {
        for its in section.batches.iter_mut().flat_map(|batch| &mut batch.pages) {
            its.spill();
            self.bytes += size_of_val(&its.runs[..]);
            match self.end_of(name, its.page) {
                runs if runs.is_empty() => std::mem::swap(runs, &mut its.runs),
                runs => runs.extend_from_slice(&its.runs),
            }
        }
        section.clear();
        section.spare.retain(|runs| runs.capacity() > 0);
    }

    /// Adds runs to the last batch, or to a new one if they have another name.
    pub(super) fn add_runs(&mut self, name: Option<LockId>, page: Page, runs: &[u32]) {
        self.end_of(name, page).extend_from_slice(runs);
        self.bytes += size_of_val(runs);
    }

    /// A page's runs in that batch, for a caller that adds whole ones.
    fn end_of(&mut self, name: Option<LockId>, page: Page) -> &mut Vec<u32> {
        if name.is_some() && self.batches.last().is_none_or(|batch| batch.name != name) {
            self.batches.push(Batch { name, ..Batch::default() });
        }
        let log = self.page(page, Sums::Never);
        log.spill();
        (log.room, log.sums) = (0, Sums::Never);
        &mut log.runs
    }

    #[inline]
    fn page(&mut self, page: Page, sums: Sums) -> &mut PageLog {
        if self.batches.last_mut().and_then(|batch| batch.find(page)).is_none() {
            self.add_page(page, sums);
        }
        self.batches.last_mut().and_then(|batch| batch.find(page)).expect("it has been added")
    }

    fn add_page(&mut self, page: Page, sums: Sums) {
        if self.batches.is_empty() {
            self.batches.push(Batch::default());
        }
        let (batch, earlier) = self.batches.split_last_mut().expect("there is one");
        let is_attended = earlier.iter_mut().any(|it| it.find(page).is_some_and(|log| log.is_attended));
        let runs = self.spare.pop().unwrap_or_default();
        batch.places.insert(page, batch.pages.len());
        batch.pages.push(PageLog { page, runs, head: 0, room: 0, sequel: 0, sums, is_attended });
        self.bytes += PAGE_OVERHEAD;
    }

    /// The runs to [replay](runs::replay) on a page that is to be shown. That is then attended.
    pub fn show(&mut self, page: Page) -> Vec<u32> {
        let mut runs = Vec::new();
        for log in self.batches.iter_mut().filter_map(|batch| batch.find(page)) {
            log.spill();
            // What the thread has seen must be what is applied.
            (log.sums, log.is_attended) = (Sums::Never, true);
            runs.extend_from_slice(&log.runs);
        }
        runs
    }

    /// All its updates, in the order in which they are to be applied.
    pub(super) fn records(&mut self) -> Vec<Record<'_>> {
        self.batches.iter_mut().flat_map(|batch| &mut batch.pages).for_each(PageLog::spill);
        let records = (0..).zip(&self.batches).flat_map(|(batch, &Batch { name, ref pages, .. })| {
            pages.iter().map(move |log| Record { batch, name, page: log.page, runs: &log.runs })
        });
        records.collect()
    }

    /// Frees what it keeps for later updates.
    pub fn shrink(&mut self) {
        self.spare = Vec::new();
    }

    /// Forgets all its updates.
    pub fn clear(&mut self) {
        let mut kept = self.spare.iter().map(Vec::capacity).sum::<usize>() * size_of::<u32>();
        for PageLog { mut runs, .. } in self.batches.drain(..).rev().flat_map(|it| it.pages.into_iter().rev())
        {
            kept += runs.capacity() * size_of::<u32>();
            runs.clear();
            self.spare.extend((kept <= self.limits.posted_bytes.saturating_mul(2)).then_some(runs));
        }
        self.bytes = 0;
    }
}

impl Batch {
    #[inline(always)]
    fn find(&mut self, page: Page) -> Option<&mut PageLog> {
        if self.pages.get(self.latest)?.page != page {
            self.latest = *self.places.get(&page)?;
        }
        Some(&mut self.pages[self.latest])
    }
}

impl PageLog {
    /// Gives the bytes by which it has grown. It has a shadow once its runs have more than `least`.
    #[inline(always)]
    fn add(&mut self, update: &Update, least: usize) -> usize {
        let (offset, kind, before) = (update.address.offset(), update.kind, self.runs.len());
        match (&mut self.sums, update.combiner()) {
            (Sums::Never, _) => {}
            (Sums::Shadow(its, shadow), Some(combiner)) if *its == kind => {
                match (combiner, kind.bytes()) {
                    (Operation::FloatAdd, 4) => {
                        runs::apply_to(&mut shadow[offset..][..4], Operation::FloatAdd, update.operand)
                    }
                    (_, bytes) => runs::apply_to(&mut shadow[offset..][..bytes], combiner, update.operand),
                }
                return 0;
            }
            (Sums::Possible(its), Some(_)) if *its == kind && before * size_of::<u32>() <= least => {}
            (Sums::Possible(its), Some(_)) if *its == kind => {
                self.sums = Sums::Shadow(kind, Box::new([0; PAGE_SIZE]));
                self.push(offset, kind, update.operand);
                return PAGE_SIZE;
            }
            _ => {
                planted::bug!(UpdateOvertakesShadow if matches!(self.sums, Sums::Shadow(..)) => {
                    self.push(offset, kind, update.operand);
                    return 0;
                });
                self.spill();
                self.sums = Sums::Never;
            }
        }
        self.push(offset, kind, update.operand);
        (self.runs.len() - before) * size_of::<u32>()
    }

    /// The same for updates of words in a row. Those of floats are the commonest by far, and so have loops of their own.
    #[inline(always)]
    fn add_row(
        &mut self,
        mut update: Update,
        mut operands: impl ExactSizeIterator<Item = u64>,
        least: usize,
    ) -> usize {
        let (kind, mut grown) = (update.kind, 0);
        while let Some(operand) = operands.next() {
            update.operand = operand.into();
            grown += self.add(&update, least);
            update.address.0 += kind.bytes() as u64;
            let (count, offset) = (operands.len() as u32, update.address.offset());
            match (&mut self.sums, kind.operation(), kind.bytes()) {
                _ if count == 0 => {}
                (Sums::Shadow(_, shadow), Operation::FloatAdd, 4) => {
                    for (word, operand) in shadow[offset..].chunks_exact_mut(4).zip(&mut operands) {
                        runs::apply_to(word, Operation::FloatAdd, operand.into());
                    }
                }
                (Sums::Never, ..) if kind.operand_words() == 1 => {
                    let (count, end) = (count.min(self.room), self.runs.len());
                    self.runs.resize(end + count as usize, 0);
                    self.runs[end..].iter_mut().zip(&mut operands).for_each(|(to, it)| *to = it as u32);
                    update.address.0 += u64::from(count) * kind.bytes() as u64;
                    self.runs[self.head] += count * ONE_MORE;
                    (self.sequel, self.room) = (self.sequel + count * kind.bytes() as u32, self.room - count);
                    grown += count as usize * size_of::<u32>();
                }
                _ => {}
            }
        }
        grown
    }

    #[inline(always)]
    fn push(&mut self, offset: usize, kind: Kind, operand: u128) {
        let header = kind.header(offset);
        if header == self.sequel && self.room > 0 {
            self.runs[self.head] += ONE_MORE;
        } else {
            (self.head, self.room) = (self.runs.len(), LONGEST_RUN);
            self.runs.push(header);
        }
        // Beyond the page's end this has a count, and so is no update's.
        (self.sequel, self.room) = (header + kind.bytes() as u32, self.room - 1);
        match kind.operand_words() {
            1 => self.runs.push(operand as u32),
            words => self.runs.extend((0..words as u32).map(|word| (operand >> (word * u32::BITS)) as u32)),
        }
    }

    /// Turns its shadow into runs. The other words of the page may not be of that type, so they are left out.
    fn spill(&mut self) {
        let Sums::Shadow(kind, _) = self.sums else { return };
        let Sums::Shadow(_, shadow) = std::mem::replace(&mut self.sums, Sums::Possible(kind)) else { return };
        for (index, sum) in shadow.chunks(kind.bytes()).map(runs::value_of).enumerate().filter(|it| it.1 != 0)
        {
            self.push(index * kind.bytes(), kind, sum.into());
        }
    }
}
