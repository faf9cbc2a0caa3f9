//! Which pages a worker will touch next.
//!
//! A loop over an array touches *rows* of consecutive pages, at even distances, in either direction. An array that is gone
//! through in order is one long row.
//!
//! The pages of its row that the worker already has say how far that will probably go on. So any number of arrays can be
//! followed at once, with no record of earlier faults. The starts of three rows give a *stride*, and the worker is then
//! in a *sweep*, which is counted in bytes, since rows need not be a whole number of pages apart. It may go over the same rows
//! again, either way.

use crate::Limits;
use lockclock_memory::{Address, BLOCK_PAGES, Block, HUGE_PAGES, PAGE_SIZE, Page, PageSet};
use std::collections::VecDeque;
use std::ops::Range;

/// Pages that are fetched for a fault out of the blue, outside a section. Only one is granted, or strides would stay hidden.
const LEAST_PAGES: u64 = 8;
/// A page of which the worker may have no more use is granted unasked only as one part in this many of a row.
const TRUSTED_SHARE: u64 = 16;
/// The most pages ahead of a fault, beyond those that are fetched, for which memory is made ready.
const EXPECTED_PAGES: u64 = 8 * HUGE_PAGES;
/// A scan is granted one part in this many of what is fetched for it.
const SCANNED_SHARE: u64 = 4;
/// Rows and sweeps that are remembered.
const REMEMBERED: usize = 12;
const PAGE: i64 = PAGE_SIZE as i64;
/// A fault within so many bytes of a page's start has probably come from the page before.
const LINE: i64 = 64;
/// How many bytes from a row a fault may lie, and belong to it.
const SLACK: i64 = 4 * PAGE;
/// The most rows that are asked for ahead.
const MOST_ROWS: i64 = 256;
/// So few rows that keep growing are arrays, which a loop goes through side by side.
const MOST_ARRAYS: i64 = 32;
/// The pages of a narrower row are mostly other workers'.
const NARROW: i64 = 2 * PAGE;
/// A wider row is an array too. Otherwise, once it had been read whole, any later fault in it would fetch all the rest.
const WIDEST_ROW: i64 = 2 * HUGE_PAGES as i64 * PAGE;
/// One row is granted ahead for so many that have been passed.
const PASSED_PER_GRANTED: i64 = 4;

/// What goes with a fault.
pub(super) struct Forecast {
    /// The pages to bring to the node.
    pub fetch: Vec<Range<Page>>,
    /// The pages to grant, and where to grant them although the worker may have no more use for them.
    pub grant: Vec<Range<Page>>,
    pub trusted: Range<Page>,
    /// The pages whose memory is worth making ready.
    pub expected: Option<Range<Page>>,
    /// Nothing led up to the fault.
    pub is_lone: bool,
    /// The rows are so narrow that their pages are mostly other workers'.
    pub is_narrow: bool,
    /// The worker is going over such rows again, and some may have become stale.
    pub is_repeated: bool,
    /// The pages to bring only if they are blank.
    pub probe: Option<Range<Page>>,
    /// The fault is on such a page.
    pub is_blank: bool,
    /// The worker has gone so far that only the rate matters at which pages come.
    pub is_long: bool,
}

impl Forecast {
    /// One that is sure of all that it grants.
    pub fn trusting(fetch: Vec<Range<Page>>, grant: Vec<Range<Page>>) -> Self {
        let trusted = Page(0)..Page::END;
        Self {
            fetch,
            grant,
            trusted,
            expected: None,
            is_lone: false,
            is_narrow: false,
            is_repeated: false,
            probe: None,
            is_blank: false,
            is_long: false,
        }
    }
}

/// How many pages to fetch ahead of a worker that has passed so many. The more, the smaller the share that is risked.
fn window(passed: u64, limits: &Limits) -> u64 {
    let (short, long) = ((4 * passed).min(BLOCK_PAGES), (passed / 2).min(2 * HUGE_PAGES));
    short.max(long).max(passed / 4).min(limits.read_ahead_pages)
}

/// The part of a row that leads up to a fault.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub page: Page,
    pub length: u64,
    pub is_forward: bool,
    /// One if the worker has stepped over a page between it and the fault.
    gap: u64,
    is_sparing: bool,
}

impl Run {
    /// `had` gives the pages of each block that the worker has. A run that `is_sparing` starts with one page, and has no gap.
    pub fn before(page: Page, had: impl Fn(Block) -> PageSet, is_sparing: bool, limits: &Limits) -> Self {
        let around = |near: Page| near.run_around(4 * limits.read_ahead_pages, &had);
        for gap in 0..if is_sparing { 1 } else { 2 }.min(page.0) {
            let (below, above) = (Page(page.0 - gap), Page(page.0 + gap));
            let down = below.0 - around(below).start.0;
            let up = if down > 0 { 0 } else { around(above).end.0 - above.0 - 1 };
            if down > 0 || up > 0 {
                let length = if down > 0 { down } else { up };
                return Self { page, length, is_forward: down > 0, gap, is_sparing };
            }
        }
        Self { page, length: 0, is_forward: true, gap: 0, is_sparing }
    }

    /// So many pages from the fault onwards, and its gap.
    pub fn pages(self, count: u64) -> Range<Page> {
        if self.is_forward {
            Page(self.page.0 - self.gap)..Page(self.page.0 + count).min(Page::END)
        } else {
            Page(self.page.next().0.saturating_sub(count))..Page(self.page.next().0 + self.gap).min(Page::END)
        }
    }

    fn fetched(self, limits: &Limits) -> u64 {
        let least = if self.length == 0 && self.is_sparing { 1 } else { LEAST_PAGES };
        window(self.length, limits).max(least).min(limits.read_ahead_pages)
    }

    /// A grant is smaller than a fetch, so that the next fault comes while pages are still on their way. In a long row that
    /// is where a huge page begins, so that each is mapped whole.
    fn granted(self, limits: &Limits) -> u64 {
        let offset = self.page.0 % HUGE_PAGES;
        let to_boundary = if self.is_forward { HUGE_PAGES - offset } else { offset + 1 };
        self.length.min(self.fetched(limits) / 2).min(to_boundary).max(1)
    }

    /// A grant for loads claims nothing. So a long scan is given several huge pages, and its node has time to bring the next.
    pub fn granted_to_reader(self, limits: &Limits) -> Range<Page> {
        self.pages(self.granted(limits) + self.fetched(limits) / SCANNED_SHARE / HUGE_PAGES * HUGE_PAGES)
    }

    pub fn forecast(self, limits: &Limits) -> Forecast {
        let (fetched, granted) = (self.fetched(limits), self.granted(limits));
        let mut fetch = self.pages(fetched);
        if fetched > BLOCK_PAGES && self.is_forward {
            fetch.end = Page(fetch.end.0.next_multiple_of(BLOCK_PAGES)).min(Page::END);
        } else if fetched > BLOCK_PAGES {
            fetch.start = fetch.start.block().start();
        }
        let is_long = self.length >= 2 * HUGE_PAGES;
        Forecast {
            trusted: Self { gap: 0, ..self }.pages(self.length / TRUSTED_SHARE + 1),
            expected: is_long.then(|| self.pages(self.length.min(fetched + EXPECTED_PAGES))),
            is_lone: self.length == 0,
            ..Forecast::trusting(vec![fetch], vec![self.pages(granted)])
        }
    }
}

/// Rows at even distances. Its lengths are in bytes.
#[derive(Clone, Copy)]
struct Sweep {
    first: i64,
    stride: i64,
    /// How much of a row the worker is known to touch, and how much was known when the latest row began.
    width: i64,
    first_width: i64,
    /// The row of the latest fault, and how many were passed on the way there: fewer than none, if that led back.
    row: i64,
    passed: i64,
    /// The most rows that it has had.
    rows: i64,
    /// How often the worker has come back for the next part of each row, since the rows stopped being narrow.
    returns: i64,
}

impl Sweep {
    /// Whether the worker can have gone on to this row. It may have been granted some ahead, and a block's with them.
    fn leads_to(&self, row: i64) -> bool {
        let reach = 2 + self.passed.abs() / 2 + BLOCK_PAGES as i64 * PAGE / self.stride.abs();
        (0..=reach).contains(&((row - self.row) * self.passed.signum()))
    }

    /// The row that a byte is in or near, and how far along that. A row that grows is granted as much again, and a worker
    /// that has gone through many rows may come back for the next part of each. So either can be twice as wide as is known.
    /// But if it keeps coming back for a page or less, the rows are arrays.
    fn locate(&self, byte: i64) -> Option<(i64, i64)> {
        let early = SLACK.min((self.stride.abs() - self.width) / 2);
        let row = (byte - self.first + early).div_euclid(self.stride.abs()) * self.stride.signum();
        let offset = byte - self.first - row * self.stride;
        let widest = 2 * self.width + SLACK;
        let may_return = self.rows > MOST_ARRAYS && 2 * PAGE * self.returns < self.width + SLACK;
        let known = 0..if may_return { widest } else { self.width };
        let is_known = (0..self.rows + self.rows / 4).contains(&row) && known.contains(&offset);
        (is_known || self.leads_to(row) && row >= 0 && offset < widest).then_some((row, offset))
    }

    fn fits(&self, byte: i64, run: Run) -> bool {
        self.stride.abs() > run.length as i64 * PAGE && self.locate(byte).is_some()
    }

    /// Takes in a fault, unless its row has grown so much that it must be an array of its own.
    fn follow(&mut self, byte: i64, run: Run, limits: &Limits) -> Option<Forecast> {
        let (row, mut offset) = self.locate(byte)?;
        let step = row - self.row;
        self.returns += i64::from(offset >= self.width && !self.leads_to(row) && self.width >= NARROW);
        if step != 0 {
            self.passed = if self.leads_to(row) { self.passed + step } else { step.signum() };
            (self.row, self.rows) = (row, self.rows.max(row + 1));
            if self.rows > MOST_ARRAYS {
                self.first_width = self.width;
            }
            let is_start = offset <= byte % PAGE || run.length == 0 && byte % PAGE >= LINE && offset < SLACK;
            if is_start && row > 0 && self.passed >= row {
                (self.stride, offset) = ((byte - self.first) / row, 0);
            }
        }
        self.width = self.width.max(offset + 1);
        if self.width > (4 * self.first_width + SLACK).min(WIDEST_ROW)
            || self.width + PAGE > self.stride.abs()
        {
            return None;
        }
        Some(self.forecast(byte, offset, limits))
    }

    /// Rows are fetched somewhat wider than they are known to be, and granted no wider.
    fn forecast(&self, byte: i64, offset: i64, limits: &Limits) -> Forecast {
        let (passed, row_pages) = (self.passed.abs(), self.width / PAGE + 1);
        let guessed = (window((passed * row_pages) as u64, limits) as i64 / row_pages).clamp(2, 4 * passed);
        let left = if self.passed > 0 && passed > 1 { self.rows - self.row - 1 } else { 0 };
        let known = left.min(limits.read_ahead_pages as i64 / 4 / row_pages);
        let ahead = if known > 0 { known } else { guessed }.min(MOST_ROWS);
        let rows = |count: i64, more: i64| {
            let rest = pages_of(byte, self.width - offset + (self.width - self.first_width) + more);
            let later =
                (1..=count).map(|step| self.row + step * self.passed.signum()).filter(|&row| row >= 0);
            let later = later.map(|row| pages_of(self.first + row * self.stride, self.width + more));
            Vec::from_iter([rest].into_iter().chain(later))
        };
        let fetch = rows(ahead, PAGE + self.width / (2 * passed));
        let grant = rows(ahead.min(passed / PASSED_PER_GRANTED), 0);
        Forecast { is_narrow: self.width < NARROW, ..Forecast::trusting(fetch, grant) }
    }
}

fn pages_of(start: i64, length: i64) -> Range<Page> {
    let page = |byte: i64| Address(byte.max(0) as u64).page().min(Page::END);
    page(start)..page(start + length + PAGE - 1)
}

/// What one worker's faults have shown. In each list the latest comes first.
#[derive(Default)]
pub(super) struct Predictor {
    /// The rows that are in no sweep, from the byte of their first fault to that of their latest.
    rows: VecDeque<Range<i64>>,
    sweeps: VecDeque<Sweep>,
}

impl Predictor {
    /// Takes in a fault, and gives a forecast if it is part of a sweep.
    pub fn follow(&mut self, Address(byte): Address, run: Run, limits: &Limits) -> Option<Forecast> {
        let byte = byte as i64;
        let sweep = match self.sweeps.iter().position(|it| it.fits(byte, run)) {
            Some(index) => self.sweeps.remove(index)?,
            None => self.begin_sweep(byte, run)?,
        };
        self.go_on(sweep, byte, run, limits)
    }

    /// The same for a fault on a page that the worker has had, and that is still here. Only a known sweep of many narrow rows takes that
    /// in, since no run leads from one of those to the next.
    pub fn follow_again(&mut self, Address(byte): Address, run: Run, limits: &Limits) -> Option<Forecast> {
        let fits = |it: &Sweep| it.width < NARROW && it.rows > MOST_ARRAYS && it.fits(byte as i64, run);
        let sweep = self.sweeps.remove(self.sweeps.iter().position(fits)?)?;
        // Rows that are written again may be claimed, as they would be one by one.
        self.go_on(sweep, byte as i64, run, limits).map(|it| Forecast {
            is_narrow: false,
            is_repeated: true,
            ..it
        })
    }

    fn go_on(&mut self, mut sweep: Sweep, byte: i64, run: Run, limits: &Limits) -> Option<Forecast> {
        let forecast = sweep.follow(byte, run, limits)?;
        self.sweeps.push_front(sweep);
        self.sweeps.truncate(REMEMBERED);
        Some(forecast)
    }

    /// Adds a fault to the rows, unless it begins a row of a sweep.
    fn begin_sweep(&mut self, byte: i64, Run { page, length, is_forward, gap, .. }: Run) -> Option<Sweep> {
        // A fault that has had to wait comes twice.
        let reach = if is_forward && gap == 0 { length } else { 0 };
        let goes_on = |row: &&mut Range<i64>| (0..=reach as i64).contains(&(page.0 as i64 - row.end / PAGE));
        if let Some(row) = self.rows.iter_mut().filter(goes_on).max_by_key(|row| row.start) {
            row.end = byte.max(row.start);
            return None;
        }
        // A row may begin just after pages that were granted along with others, but hardly at a page's very start.
        if gap == 0 && length > 0 && (!is_forward || byte % PAGE < LINE || length > 2 * BLOCK_PAGES) {
            return None;
        }
        let Some(sweep) = self.discover(byte) else {
            self.rows.push_front(byte..byte);
            self.rows.truncate(REMEMBERED);
            return None;
        };
        self.rows.retain(|row| (0..sweep.row).all(|it| !is_near(row.start - sweep.first, it * sweep.stride)));
        Some(sweep)
    }

    /// A sweep whose third row begins at this byte.
    fn discover(&self, byte: i64) -> Option<Sweep> {
        self.rows.iter().enumerate().find_map(|(age, second)| {
            let (stride, width) = (byte - second.start, second.end - second.start + 1);
            if stride.abs() < (2 * PAGE + width).max(width + width / 2) {
                return None;
            }
            let first =
                self.rows.iter().skip(age + 1).find(|row| is_near(second.start - row.start, stride))?.start;
            let stride = (byte - first) / 2;
            Some(Sweep { first, stride, width, first_width: width, row: 2, passed: 2, rows: 3, returns: 0 })
        })
    }
}

/// Whether a distance is as expected. The first store to a row need not be at the same place in each.
fn is_near(distance: i64, expected: i64) -> bool {
    (distance - expected).abs() <= PAGE.min(expected.abs() / 8)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// A worker and its node, in a job where a page comes at once if it has been asked for before its fault.
    #[derive(Default)]
    struct Walker {
        predictor: Predictor,
        granted: BTreeSet<Page>,
        fetched: BTreeSet<Page>,
        faults: usize,
    }

    impl Walker {
        /// Touches bytes in turn. Gives the faults that waited, and the pages that were fetched.
        fn walk(&mut self, bytes: impl IntoIterator<Item = u64>) -> (usize, usize) {
            let (mut waits, before) = (0, self.fetched.len());
            for address in bytes.into_iter().map(Address) {
                let (page, granted) = (address.page(), &self.granted);
                if granted.contains(&page) {
                    continue;
                }
                let had =
                    |block: Block| granted.range(block.start()..block.next().start()).copied().collect();
                let run = Run::before(page, had, false, &Limits::USUAL);
                let sweep = self.predictor.follow(address, run, &Limits::USUAL);
                let Forecast { fetch, grant, .. } = sweep.unwrap_or_else(|| run.forecast(&Limits::USUAL));
                let pages = |ranges: Vec<Range<Page>>| {
                    ranges.into_iter().flat_map(|it| it.start.0..it.end.0).map(Page)
                };
                waits += usize::from(!self.fetched.contains(&page));
                self.faults += 1;
                self.fetched.extend(pages(fetch));
                self.granted.extend(pages(grant).filter(|it| self.fetched.contains(it)));
                assert!(self.granted.contains(&page));
            }
            (waits, self.fetched.len() - before)
        }
    }

    /// Some of the bytes of so many rows, which begin at a page and lie so many bytes apart.
    fn rows(first: u64, count: i64, stride: i64, width: i64) -> impl Iterator<Item = u64> {
        let start = move |row: i64| first as i64 * PAGE + row * stride;
        (0..count).flat_map(move |row| (start(row)..start(row) + width).step_by(256)).map(|byte| byte as u64)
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
    fn narrow_rows_are_granted_many_at_a_time_and_fetched_again_on_the_way_back() {
        for stride in [11_000, 22_016, 36_000, -36_000, 88_064, -88_064, 90 * 4096, -1_234_567] {
            let (mut walker, bytes) = (Walker::default(), Vec::from_iter(rows(1_000_000, 700, stride, 1500)));
            let touched = bytes.iter().map(|&byte| Address(byte).page()).collect::<BTreeSet<_>>().len();
            let (waits, fetched) = walker.walk(bytes.iter().copied());
            assert!(waits <= 8 && fetched <= 3 * touched, "{stride}: {waits} and {fetched}");
            assert!(walker.faults <= 70 && walker.granted.len() <= touched + touched / 6, "{stride}");

            let mut walker = Walker { predictor: walker.predictor, ..Walker::default() };
            let (waits, _) = walker.walk(bytes.chunks(6).rev().flatten().copied());
            assert!(waits <= 3, "{stride}: {waits}");
        }
    }

    #[test]
    fn wide_rows_are_followed_too_and_then_the_next_part_of_each() {
        for stride in [39_000_000, -39_000_000] {
            let mut walker = Walker::default();
            for first in [1_000_000, 1_000_150, 1_000_300, 1_000_450] {
                let (waits, fetched) = walker.walk(rows(first, 44, stride, 150 * PAGE));
                assert!(waits <= 8 && fetched <= 2 * 44 * 150, "{stride}, {first}: {waits} and {fetched}");
            }
            assert!(walker.faults <= 4 * 44, "{stride}: {}", walker.faults);
        }
    }

    #[test]
    fn one_fault_in_arrays_that_were_once_read_whole_fetches_little() {
        let mut walker = Walker::default();
        walker.walk(rows(1_000_000, 6, 40_000 * PAGE, 6000 * PAGE).step_by(16));
        let mut walker = Walker { predictor: walker.predictor, ..Walker::default() };
        let (_, fetched) = walker.walk([(1_000_000 + 2 * 40_000 + 100) * PAGE as u64]);
        assert!(fetched <= 8, "{fetched}");
    }

    #[test]
    fn long_arrays_at_even_distances_are_not_taken_for_rows() {
        for order in
            [vec![0, 1, 2, 3], vec![3, 2, 0, 1], vec![1, 2, 3, 0], vec![2, 1, 0, 3], (0..64).collect()]
        {
            let at = |page: u64| order.iter().map(move |array| (10_000 * (array + 1) + page) * 4096);
            let (mut walker, arrays) = (Walker::default(), order.len());
            let (waits, fetched) = walker.walk((0..2000).flat_map(at));
            assert!(waits <= 4 * arrays && fetched <= 2 * arrays * 2000, "{order:?}: {waits} and {fetched}");
            assert!(walker.faults <= 75 * arrays, "{order:?}: {}", walker.faults);
        }
    }
}
