//! Reading ahead of a worker that goes through a box in a many-dimensional array.
//!
//! It touches short *rows* of pages at even distances, and each would begin with a round trip. Three such rows give
//! the box's *shape*. The next box is probably alike, so its second row is enough to ask for all the others. A shape shrinks a
//! little each time it is used, and faults make it grow again, so that few pages are fetched in vain.

use lockclock_memory::{BLOCK_PAGES, Page};
use std::collections::VecDeque;
use std::ops::Range;

/// Runs and shapes that are remembered, which allows a few arrays to be gone through at once.
const REMEMBERED_RUNS: usize = 8;
const REMEMBERED_SHAPES: usize = 4;
/// Rows that are fetched ahead of a worker which has passed all that were expected, and the most in any case.
const ROWS_AHEAD: u64 = 6;
const MOST_ROWS_AHEAD: u64 = 32;
/// A nearer row is one stream with the last, or soon will be.
const LEAST_STRIDE: u64 = BLOCK_PAGES / 8;
/// A row that outgrows its shape more often than this is a stream of its own.
const MOST_WIDENINGS: u8 = 2;

#[derive(Clone, Copy)]
struct Shape {
    /// So many pages lie between the starts of rows that are `steps` apart. A row need not be a whole number of pages.
    span: u64,
    steps: u64,
    width: u64,
    rows: u64,
}

impl Shape {
    fn has_stride(&self, pages: u64) -> bool {
        pages.abs_diff(self.span / self.steps) <= 1
    }

    /// A row may begin a page earlier than is reckoned, unless the stride is whole.
    fn row(&self, first: Page, row: u64) -> Range<Page> {
        let start = first.0 + row * self.span / self.steps;
        let early = u64::from(!self.span.is_multiple_of(self.steps));
        Page(start - early).min(Page::END)..Page(start + self.width).min(Page::END)
    }
}

/// A box that a worker is going through.
struct Sweep {
    first: Page,
    shape: Shape,
    /// The row of its latest fault, how often that has outgrown the shape, and the rows that have been asked for.
    row: u64,
    widenings: u8,
    asked: u64,
}

/// The pages that a fault in a box calls for.
#[derive(Debug, PartialEq)]
pub(super) struct Rows {
    /// The pages from the fault to the end of its row.
    pub rest: u64,
    /// Later rows that have yet to be asked for.
    pub ahead: Vec<Range<Page>>,
}

impl Sweep {
    /// The row that a page is in or just beyond, and how far along that.
    fn locate(&self, page: Page) -> Option<(u64, u64)> {
        let Shape { span, steps, width, .. } = self.shape;
        let row = ((page.0 + 2).checked_sub(self.first.0 + 1)? * steps + steps - 1) / span;
        let offset = page.0.saturating_sub(self.first.0 + row * span / steps);
        ((self.row..=self.asked).contains(&row) && offset <= width + 1).then_some((row, offset))
    }

    /// Takes in a fault, unless it shows that this is no box.
    fn follow(&mut self, page: Page, (row, offset): (u64, u64)) -> Option<Rows> {
        if row > self.row {
            (self.row, self.widenings) = (row, 0);
            if offset <= 1 && row > self.shape.steps {
                (self.shape.span, self.shape.steps) = (page.0 - self.first.0, row);
            }
        }
        if offset >= self.shape.width {
            self.shape.width = offset + 1 + if self.widenings == 0 { offset / 4 } else { offset };
            (self.widenings, self.asked) = (self.widenings + 1, row + 1);
        }
        if self.widenings > MOST_WIDENINGS || self.shape.width > BLOCK_PAGES {
            return None;
        }
        let end = if row < self.shape.rows {
            self.shape.rows.min(row + 1 + MOST_ROWS_AHEAD)
        } else {
            row + 1 + ROWS_AHEAD
        };
        let ahead = (self.asked.max(row + 1)..end).map(|row| self.shape.row(self.first, row)).collect();
        self.asked = self.asked.max(end);
        Some(Rows { rest: self.shape.width - offset, ahead })
    }
}

/// What one worker's faults have shown. In each list the latest comes first.
#[derive(Default)]
pub(super) struct Strides {
    /// Runs that are in no box, from their first fault to their latest.
    runs: VecDeque<Range<Page>>,
    sweeps: VecDeque<Sweep>,
    shapes: VecDeque<Shape>,
}

impl Strides {
    /// Takes in a fault, which `is_first` of a run if the worker has no page next to it. Gives what to fetch, if it is in a box.
    pub fn note(&mut self, page: Page, is_first: bool) -> Option<Rows> {
        let found =
            self.sweeps.iter().enumerate().find_map(|(index, sweep)| Some((index, sweep.locate(page)?)));
        let (mut sweep, place) = match found {
            Some((index, place)) => (self.sweeps.remove(index)?, place),
            None => self.begin_sweep(page, is_first).map(|sweep| {
                let place = (sweep.row, 0);
                (sweep, place)
            })?,
        };
        let rows = sweep.follow(page, place);
        self.remember(Shape {
            rows: (sweep.row + 1).max(sweep.shape.rows - sweep.shape.rows / 8),
            ..sweep.shape
        });
        if rows.is_some() {
            self.sweeps.push_front(sweep);
            self.sweeps.truncate(REMEMBERED_SHAPES);
        }
        rows
    }

    fn remember(&mut self, shape: Shape) {
        self.shapes.retain(|old| !old.has_stride(shape.span / shape.steps));
        if shape.width <= BLOCK_PAGES {
            self.shapes.push_front(shape);
            self.shapes.truncate(REMEMBERED_SHAPES);
        }
    }

    /// Adds a fault to the runs, unless it begins a row of a box.
    fn begin_sweep(&mut self, page: Page, is_first: bool) -> Option<Sweep> {
        let reach = if is_first { 0 } else { BLOCK_PAGES };
        let goes_on = |run: &&mut Range<Page>| run.start <= page && page.0 <= run.end.0 + reach;
        if let Some(run) = self.runs.iter_mut().filter(goes_on).max_by_key(|run| run.start) {
            run.end = run.end.max(page.next());
            return None;
        }
        let Some((first, row, shape)) =
            self.recognise(page).or_else(|| self.discover(page)).filter(|_| is_first)
        else {
            self.runs.push_front(page..page.next());
            self.runs.truncate(REMEMBERED_RUNS);
            return None;
        };
        self.runs.retain(|run| !(first..page).contains(&run.start));
        Some(Sweep { first, shape, row, widenings: 0, asked: row + 1 })
    }

    /// A box of a known shape whose second row begins at this page.
    fn recognise(&self, page: Page) -> Option<(Page, u64, Shape)> {
        self.runs.iter().find_map(|run| {
            let stride = page.0.checked_sub(run.start.0)?;
            let shape = self.shapes.iter().find(|shape| shape.has_stride(stride))?;
            Some((run.start, 1, Shape { width: shape.width - shape.width / 8, ..*shape }))
        })
    }

    /// A box whose third row does.
    fn discover(&self, page: Page) -> Option<(Page, u64, Shape)> {
        self.runs.iter().enumerate().find_map(|(age, second)| {
            let touched = second.end.0 - second.start.0;
            let stride =
                page.0.checked_sub(second.start.0).filter(|&it| it >= LEAST_STRIDE.max(2 * touched))?;
            let is_first = |run: &&Range<Page>| (run.start.0 + stride).abs_diff(second.start.0) <= 1;
            let first = self.runs.iter().skip(age + 1).find(is_first)?.start;
            Some((first, 2, Shape { span: page.0 - first.0, steps: 2, width: 2 * touched, rows: 0 }))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// Goes through boxes of 16 rows together, with a fault for each page. Gives the faults that would have waited,
    /// and the pages that were fetched.
    fn sweep(strides: &mut Strides, firsts: &[u64], row_bytes: u64, width: u64) -> (usize, usize) {
        let (mut fetched, mut waits) = (BTreeSet::new(), 0);
        for (row, first) in (0..16).flat_map(|row| firsts.iter().map(move |first| (row, first))) {
            let start = first + row * row_bytes / 4096;
            for page in start..start + width {
                waits += usize::from(fetched.insert(page));
                let Some(Rows { rest, ahead }) = strides.note(Page(page), page == start) else { continue };
                fetched
                    .extend((page..page + rest).chain(ahead.iter().flat_map(|row| row.start.0..row.end.0)));
            }
        }
        (waits, fetched.len())
    }

    #[test]
    fn a_box_like_the_last_is_asked_for_at_its_second_row() {
        for row_bytes in [90 * 4096, 256_000, 371_000] {
            let mut strides = Strides::default();
            sweep(&mut strides, &[1000], row_bytes, 11);
            for first in [50_000, 7000, 90_001, 20_002, 33_333, 66_000, 3000, 80_000] {
                let (waits, fetched) = sweep(&mut strides, &[first], row_bytes, 11);
                assert!(waits <= 11 + 3 && fetched <= 16 * 23, "{row_bytes}: {waits} and {fetched}");
            }
            assert!(sweep(&mut strides, &[120_000], row_bytes, 11).1 <= 16 * 16);
        }
    }

    #[test]
    fn two_arrays_with_uneven_rows_are_both_followed() {
        assert!(sweep(&mut Strides::default(), &[100, 9000], 371_000, 3).0 <= 2 * (2 * 3 + 2));
    }

    #[test]
    fn long_streams_at_even_distances_are_soon_left_alone() {
        let mut strides = Strides::default();
        let faults =
            (0..100).flat_map(|page| [10_000, 20_000, 30_000].map(|first| (Page(first + page), page == 0)));
        let last =
            faults.enumerate().filter(|&(_, (page, is_first))| strides.note(page, is_first).is_some()).last();
        assert!(last.is_some_and(|(fault, _)| fault < 3 * 10));
    }
}
