//! Reading ahead of a worker that goes through part of a many-dimensional array.
//!
//! It touches short runs of pages at even distances, and each run would begin with a round trip.

use lockclock_memory::{BLOCK_PAGES, Page};
use std::collections::VecDeque;

/// The beginnings of runs that are remembered, which allows a few arrays to be gone through at once.
const REMEMBERED_RUNS: usize = 8;
/// Runs that are fetched ahead of the one that a worker has come to.
const RUNS_AHEAD: u64 = 6;
/// A nearer run is one stream with the last, or soon will be.
const LEAST_STRIDE: u64 = BLOCK_PAGES / 8;

/// Where one worker's latest runs began, the latest first.
#[derive(Default)]
pub(super) struct Strides(VecDeque<Page>);

/// Three runs at even distances, going up.
#[derive(Debug, PartialEq)]
pub(super) struct Stride {
    first: Page,
    /// Where the one before the latest began. The worker has done with it, so its length is known.
    pub previous: Page,
    latest: Page,
}

impl Stride {
    /// Where the next runs will begin, or a page before that. A row need not be a whole number of pages.
    pub fn next_starts(&self) -> impl Iterator<Item = Page> + use<> {
        let (latest, two_rows) = (self.latest.0, self.latest.0 - self.first.0);
        (1..=RUNS_AHEAD).map(move |rows| Page(latest + rows * two_rows / 2))
    }
}

impl Strides {
    /// A run begins at `latest`. Gives the pattern that it continues, if any.
    pub fn note(&mut self, latest: Page) -> Option<Stride> {
        // A fault that has had to wait comes again.
        if self.0.front() == Some(&latest) {
            return None;
        }
        let stride = self.0.iter().enumerate().find_map(|(age, &previous)| {
            let stride = latest.0.checked_sub(previous.0).filter(|&stride| stride >= LEAST_STRIDE)?;
            let is_first = |first: &&Page| (first.0 + stride).abs_diff(previous.0) <= 1;
            self.0.iter().skip(age + 1).find(is_first).map(|&first| Stride { first, previous, latest })
        });
        self.0.push_front(latest);
        self.0.truncate(REMEMBERED_RUNS);
        stride
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_arrays_with_uneven_rows_are_both_followed() {
        let mut strides = Strides::default();
        let mut next = |page| strides.note(Page(page)).and_then(|stride| stride.next_starts().nth(1));
        let found = [100, 9000, 190, 9020, 281, 9040].map(&mut next);
        assert_eq!(found, [None, None, None, None, Some(Page(462)), Some(Page(9080))]);
    }
}
