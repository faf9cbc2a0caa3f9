//! Which pages a worker will touch next.
//!
//! A loop over an array touches *rows* of consecutive pages, at even distances, in either direction. An array that is gone
//! through in order is one long row.
//!
//! The pages of its row that the worker already has say how far that will probably go on. So any number of arrays can be
//! followed at once, with no record of earlier faults. The starts of three rows give a *stride*, and the worker is then
//! in a *sweep*. A later sweep is probably alike, so its second row is enough to ask for all the others.

use crate::Limits;
use lockclock_memory::{BLOCK_PAGES, Block, HUGE_PAGES, Page, PageSet};
use std::collections::VecDeque;
use std::ops::Range;

/// Pages that are granted for a fault out of the blue, outside a section. Twice as many are fetched.
const LEAST_PAGES: u64 = 4;
/// A page of which the worker may have no more use is granted unasked only as one part in this many of a row.
const TRUSTED_SHARE: u64 = 16;
/// The most pages ahead of a fault, beyond those that are fetched, for which memory is made ready.
const EXPECTED_PAGES: u64 = 8 * HUGE_PAGES;
/// Rows and sweeps that are remembered.
const REMEMBERED: usize = 12;
/// Strides are counted in so many parts of a page, since rows need not be a whole number of pages apart.
const PARTS: i64 = 1024;
/// Rows that lie closer together are one row.
const LEAST_STRIDE: u64 = 2 * LEAST_PAGES;
/// The most rows that are asked for ahead.
const MOST_ROWS: u64 = 256;
/// How far a row may begin from where it is expected.
const SLACK: i64 = 3;

/// What goes with a fault.
pub(super) struct Forecast {
    /// The pages to bring to the node, the nearest first.
    pub fetch: Vec<Range<Page>>,
    /// The pages to grant, and those of them to grant although the worker may have no more use for them.
    pub grant: Range<Page>,
    pub trusted: Range<Page>,
    /// The pages whose memory is worth making ready.
    pub expected: Option<Range<Page>>,
    /// Nothing led up to the fault.
    pub is_lone: bool,
}

/// How many pages to fetch ahead of a worker that has passed so many. The more, the smaller the share that is risked.
fn window(passed: u64, limits: &Limits) -> u64 {
    let (short, long) = ((4 * passed).min(BLOCK_PAGES), (passed / 2).min(2 * HUGE_PAGES));
    short.max(long).max(passed / 4).min(limits.read_ahead_pages)
}

/// The part of a row that leads up to a fault.
#[derive(Clone, Copy)]
pub(super) struct Run {
    page: Page,
    length: u64,
    is_forward: bool,
    /// The pages between it and the fault, which the worker has stepped over.
    gap: u64,
    least: u64,
}

impl Run {
    /// `had` gives the pages of each block that the worker has. A `sparing` run starts with one page, and has no gaps.
    pub fn before(page: Page, had: impl Fn(Block) -> PageSet, sparing: bool, limits: &Limits) -> Self {
        let least = if sparing { 1 } else { LEAST_PAGES }.min(limits.read_ahead_pages);
        let around = |near: Page| near.run_around(4 * limits.read_ahead_pages, &had);
        for gap in 0..least.min(page.0) {
            let (below, above) = (Page(page.0 - gap), Page(page.0 + gap));
            let (down, up) = (below.0 - around(below).start.0, around(above).end.0 - above.0 - 1);
            if down > 0 || up > 0 {
                return Self {
                    page,
                    length: if down > 0 { down } else { up },
                    is_forward: down > 0,
                    gap,
                    least,
                };
            }
        }
        Self { page, length: 0, is_forward: true, gap: 0, least }
    }

    /// So many pages from the fault onwards, and its gap.
    fn pages(self, count: u64) -> Range<Page> {
        if self.is_forward {
            Page(self.page.0 - self.gap)..Page(self.page.0 + count).min(Page::END)
        } else {
            Page(self.page.next().0.saturating_sub(count))..Page(self.page.next().0 + self.gap).min(Page::END)
        }
    }

    /// A grant is smaller than a fetch, so that the next fault comes while pages are still on their way. In a long row that
    /// is where a huge page begins, so that each is mapped whole.
    fn forecast(self, limits: &Limits) -> Forecast {
        let least = if self.length == 0 && self.least == 1 { 1 } else { 2 * LEAST_PAGES };
        let fetched = window(self.length, limits).max(least).min(limits.read_ahead_pages);
        let offset = self.page.0 % HUGE_PAGES;
        let to_boundary = if self.is_forward { HUGE_PAGES - offset } else { offset + 1 };
        let granted = self.length.min(fetched / 2).min(to_boundary).max(self.least);
        let mut fetch = self.pages(fetched);
        if fetched > BLOCK_PAGES && self.is_forward {
            fetch.end = Page(fetch.end.0.next_multiple_of(BLOCK_PAGES)).min(Page::END);
        } else if fetched > BLOCK_PAGES {
            fetch.start = fetch.start.block().start();
        }
        let mut blocks: Vec<_> = Block::covering(fetch.clone())
            .map(|(block, _)| fetch.start.max(block.start())..fetch.end.min(block.next().start()))
            .collect();
        if !self.is_forward {
            blocks.reverse();
        }
        let is_long = self.length >= 2 * HUGE_PAGES;
        Forecast {
            fetch: blocks,
            grant: self.pages(granted),
            trusted: Self { gap: 0, ..self }.pages(self.length / TRUSTED_SHARE + 1),
            expected: is_long.then(|| self.pages(self.length.min(fetched + EXPECTED_PAGES))),
            is_lone: self.length == 0,
        }
    }
}

/// Rows at even distances.
#[derive(Clone, Copy)]
struct Sweep {
    first: Page,
    stride: i64,
    /// The pages of a row that the worker is known to touch, and the rows of the last sweep that was like this.
    width: u64,
    rows: u64,
    /// The row of the latest fault, the width at its start, and the first row that has not been asked for.
    row: u64,
    first_width: u64,
    asked: u64,
}

impl Sweep {
    fn start(&self, row: u64) -> i64 {
        self.first.0 as i64 + (row as i64 * self.stride + PARTS / 2).div_euclid(PARTS)
    }

    /// The row that a page is in or near, and how far along that.
    fn locate(&self, page: Page) -> Option<(u64, i64)> {
        let distance = (page.0 as i64 - self.first.0 as i64 + SLACK) * PARTS;
        let row = if self.stride > 0 {
            distance.div_euclid(self.stride)
        } else {
            -distance.div_euclid(-self.stride)
        };
        let row = u64::try_from(row).ok().filter(|row| (self.row..=self.asked).contains(row))?;
        let offset = page.0 as i64 - self.start(row);
        (offset <= (self.width + LEAST_PAGES) as i64).then_some((row, offset))
    }

    /// Takes in a fault, unless its row has grown so much that it must be an array of its own.
    fn follow(
        &mut self,
        page: Page,
        (row, offset): (u64, i64),
        is_absent: bool,
        limits: &Limits,
    ) -> Option<Forecast> {
        let mut offset = offset.max(0) as u64;
        if row > self.row {
            (self.row, self.first_width) = (row, self.width);
            if offset <= SLACK as u64 && (offset < self.width || self.width == 1) {
                self.stride = (page.0 as i64 - self.first.0 as i64) * PARTS / row as i64;
                offset = 0;
            }
        }
        if offset >= self.width {
            self.width = offset + 1 + (offset - self.first_width.min(offset)).max(offset / 8);
        }
        if self.width > 4 * self.first_width + LEAST_PAGES || self.stride.unsigned_abs() < PARTS as u64 {
            return None;
        }
        let rest = |width: u64| page..Page(page.0 + width - offset).min(Page::END);
        let mut fetch = vec![rest(self.width + self.width / 4 + 1)];
        let known = self.rows.saturating_sub(row + 1).min(limits.read_ahead_pages / 4 / self.width);
        let guessed = (window((row + 1) * self.width, limits) / self.width).clamp(2, 4 * row);
        let end = row + 1 + if row < self.rows { known } else { guessed }.min(MOST_ROWS);
        if is_absent {
            self.asked = row + 1;
        }
        // Rows are asked for in batches, once half of the last has been passed.
        if 2 * self.asked <= end + row + 2 {
            fetch.extend((self.asked.max(row + 1)..end).map(|row| self.pages_of(row)));
            self.asked = self.asked.max(end);
        }
        let grant = rest(self.width);
        Some(Forecast { fetch, trusted: grant.clone(), grant, expected: None, is_lone: false })
    }

    /// The pages to fetch for a later row. Its start is less sure the further ahead it lies.
    fn pages_of(&self, row: u64) -> Range<Page> {
        let doubt =
            if self.stride % PARTS == 0 && self.row > 3 { 0 } else { 1 + (row - self.row) / (2 * self.row) };
        let page = |number: i64| Page(number.max(0) as u64).min(Page::END);
        page(self.start(row) - doubt as i64)
            ..page(self.start(row) + (self.width + self.width / 4 + doubt) as i64)
    }
}

/// What one worker's faults have shown. In each list the latest comes first.
#[derive(Default)]
pub(super) struct Predictor {
    /// The rows that are in no sweep, from their first fault to their latest.
    rows: VecDeque<Range<Page>>,
    sweeps: VecDeque<Sweep>,
}

impl Predictor {
    /// Takes in a fault. Its page `is_absent` if nobody had asked for it.
    pub fn forecast(&mut self, run: Run, is_absent: bool, limits: &Limits) -> Forecast {
        let found =
            self.sweeps.iter().enumerate().find_map(|(index, sweep)| Some((index, sweep.locate(run.page)?)));
        let sweep = match found {
            Some((index, place)) => self.sweeps.remove(index).map(|sweep| (sweep, place)),
            None => self.begin_sweep(run).map(|sweep| (sweep, (sweep.row, 0))),
        };
        if let Some((mut sweep, place)) = sweep
            && let Some(forecast) = sweep.follow(run.page, place, is_absent, limits)
        {
            self.sweeps.push_front(sweep);
            self.sweeps.truncate(REMEMBERED);
            return forecast;
        }
        run.forecast(limits)
    }

    /// The same for a fault that is no sign of the rows to come.
    pub fn forecast_within_row(run: Run, limits: &Limits) -> Forecast {
        run.forecast(limits)
    }

    /// Adds a fault to the rows, unless it begins a row of a sweep.
    fn begin_sweep(&mut self, Run { page, length, is_forward, gap, .. }: Run) -> Option<Sweep> {
        // A fault that has had to wait comes twice.
        let reach = if is_forward { length + gap } else { 0 };
        let goes_on = |row: &&mut Range<Page>| (row.end.0 - 1..row.end.0 + reach).contains(&page.0);
        if let Some(row) = self.rows.iter_mut().filter(goes_on).max_by_key(|row| row.start) {
            row.end = page.next();
            return None;
        }
        if length > 0 && !is_forward {
            return None;
        }
        let Some(sweep) = self.discover(page).or_else(|| self.recognise(page)) else {
            self.rows.push_front(page..page.next());
            self.rows.truncate(REMEMBERED);
            return None;
        };
        self.rows.retain(|row| {
            (0..sweep.row).all(|earlier| sweep.start(earlier).abs_diff(row.start.0 as i64) > 1)
        });
        Some(sweep)
    }

    /// A sweep whose third row begins at this page.
    fn discover(&self, page: Page) -> Option<Sweep> {
        self.rows.iter().enumerate().find_map(|(age, second)| {
            let (stride, width) = (page.0 as i64 - second.start.0 as i64, second.end.0 - second.start.0);
            if stride.unsigned_abs() < LEAST_STRIDE.max(width + width / 2) {
                return None;
            }
            let is_first =
                |row: &&Range<Page>| (row.start.0 as i64 + stride).abs_diff(second.start.0 as i64) <= 1;
            let first = self.rows.iter().skip(age + 1).find(is_first)?.start;
            let stride = (page.0 as i64 - first.0 as i64) * PARTS / 2;
            Some(Sweep { first, stride, width, rows: 0, row: 2, first_width: width, asked: 3 })
        })
    }

    /// A sweep whose second row does, and that is like an earlier one, in either direction. It is taken to be a little
    /// smaller, and faults make it grow again, so that few pages are fetched in vain.
    fn recognise(&self, page: Page) -> Option<Sweep> {
        self.rows.iter().find_map(|row| {
            let distance = (page.0 as i64 - row.start.0 as i64) * PARTS;
            let is_alike =
                |old: &&Sweep| distance.abs().abs_diff(old.stride.abs()) <= PARTS as u64 && old.row > 3;
            let old = self.sweeps.iter().find(is_alike)?;
            let (stride, width) = (old.stride.abs() * distance.signum(), old.width - old.width / 8);
            let rows = (old.row + 1).max(old.rows - old.rows / 8);
            Some(Sweep { first: row.start, stride, width, rows, row: 1, first_width: width, asked: 2 })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// A worker and its node, in a job where a page comes at once if it has been asked for before its fault.
    #[derive(Default)]
    struct Walker {
        predictor: Predictor,
        granted: BTreeSet<u64>,
        fetched: BTreeSet<u64>,
    }

    impl Walker {
        /// Touches pages in turn. Gives the faults that waited, and the pages that were fetched.
        fn walk(&mut self, pages: impl IntoIterator<Item = u64>) -> (usize, usize) {
            let (mut waits, before) = (0, self.fetched.len());
            for page in pages {
                if self.granted.contains(&page) {
                    continue;
                }
                let granted = &self.granted;
                let had = |block: Block| {
                    granted.range(block.start().0..block.next().start().0).map(|&it| Page(it)).collect()
                };
                let is_absent = !self.fetched.contains(&page);
                let run = Run::before(Page(page), had, false, &Limits::USUAL);
                let Forecast { fetch, grant, .. } = self.predictor.forecast(run, is_absent, &Limits::USUAL);
                waits += usize::from(is_absent);
                self.fetched.extend(fetch.into_iter().flat_map(|pages| pages.start.0..pages.end.0));
                self.granted.extend((grant.start.0..grant.end.0).filter(|it| self.fetched.contains(it)));
                assert!(self.granted.contains(&page));
            }
            (waits, self.fetched.len() - before)
        }
    }

    /// The pages of so many rows, which lie so many bytes apart.
    fn rows(first: u64, count: i64, stride: i64, width: u64) -> impl Iterator<Item = u64> {
        let start = move |row: i64| (first as i64 + (row * stride).div_euclid(4096)) as u64;
        (0..count).flat_map(move |row| start(row)..start(row) + width)
    }

    #[test]
    fn an_array_is_followed_in_either_direction_though_pages_are_stepped_over() {
        for stride in [4096, -4096, 5500, -5500, 22_000, -22_000] {
            let (waits, fetched) = Walker::default().walk(rows(100_000, 2000, stride, 1));
            let passed = 2000 * stride.unsigned_abs() as usize / 4096;
            assert!(waits <= 8 && fetched <= 2 * passed, "{stride}: {waits} and {fetched}");
        }
    }

    #[test]
    fn narrow_rows_are_followed_at_any_stride() {
        for stride in [36_000, -36_000, 88_064, -88_064, 90 * 4096, -1_234_567] {
            let (waits, fetched) = Walker::default().walk(rows(1_000_000, 700, stride, 1));
            assert!(waits <= 12 && fetched <= 4 * 700 + 500, "{stride}: {waits} and {fetched}");
        }
    }

    #[test]
    fn wide_rows_are_followed_too() {
        for stride in [39_000_000, -39_000_000] {
            let (waits, fetched) = Walker::default().walk(rows(1_000_000, 44, stride, 150));
            assert!(waits <= 8 && fetched <= 2 * 44 * 150, "{stride}: {waits} and {fetched}");
        }
    }

    #[test]
    fn a_box_like_the_last_is_asked_for_at_its_second_row() {
        for stride in [90 * 4096, 256_000, 371_000] {
            let mut walker = Walker::default();
            walker.walk(rows(1000, 16, stride, 11));
            for first in [50_000, 7000, 90_001, 20_002, 33_333, 66_000, 4000, 80_000] {
                let (waits, fetched) = walker.walk(rows(first, 16, stride, 11));
                assert!(waits <= 4 && fetched <= 16 * 23, "{stride}: {waits} and {fetched}");
            }
        }
    }

    #[test]
    fn long_arrays_at_even_distances_are_not_taken_for_rows() {
        let pages = (0..2000).flat_map(|page| [10_000, 20_000, 30_000].map(|first| first + page));
        let (waits, fetched) = Walker::default().walk(pages);
        assert!(waits <= 12 && fetched <= 2 * 3 * 2000, "{waits} and {fetched}");
    }
}
