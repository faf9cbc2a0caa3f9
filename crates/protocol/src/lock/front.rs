//! Where a busy lock's writes are going, so that the next node in line fetches those pages while it waits.
//!
//! A log, a queue or a ring is written page after page. A node that fetched each inside a section would keep the whole
//! line waiting for a round trip. The token already tells which pages have changed lately, and in what order, so the
//! guess needs no state of its own.

use crate::wire::LockUpdate;
use lockclock_memory::{Clock, PAGE_SIZE, Page};

/// The most pages that a node is told to fetch beyond the front.
const MOST_PAGES: usize = 32;

/// The pages that the next node will probably want, if the writes are moving. This node has `bytes` yet to write, and
/// the next is taken to write as many.
pub(super) fn pages_ahead(state: &LockUpdate, bytes: usize) -> Option<Vec<Page>> {
    let latest = state.latest_pages();
    let mut fronts = latest.iter().flat_map(|&page| [(page, 1), (page, -1)]);
    let (front, step) = fronts.find(|&(page, step)| is_front(state, page, step))?;
    let distances = (bytes / PAGE_SIZE).max(1)..=(2 * bytes).div_ceil(PAGE_SIZE) + 1;
    let ahead = distances.take(MOST_PAGES).map_while(|distance| beyond(front, step * distance as i64));
    Some(latest.iter().copied().chain(ahead).collect())
}

fn beyond(page: Page, distance: i64) -> Option<Page> {
    page.0.checked_add_signed(distance).map(Page).filter(|&page| page < Page::END)
}

/// Whether the two pages behind this one have changed lately, the further one earlier, and the page before it has not.
fn is_front(state: &LockUpdate, page: Page, step: i64) -> bool {
    let changed =
        |distance| beyond(page, step * distance).map_or(Clock::ZERO, |page| state.last_change(page));
    changed(1) == Clock::ZERO && changed(-1) > Clock::ZERO && (Clock(1)..state.clock).contains(&changed(-2))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::{Changes, PageDiff, Stamp};

    /// A token whose sections wrote these pages, one each, and have been saved.
    fn after(pages: &[u64]) -> LockUpdate {
        let mut state = LockUpdate::default();
        for &page in pages {
            let mut changes = Changes::from_iter([(Page(page), PageDiff::written(0, &[1], Stamp(2)))]);
            state.clock = state.clock.next();
            changes.set_clock(state.clock);
            state.changes.merge(&changes);
            state.saved = state.clock;
            state.lighten_behind_the_front(0);
        }
        state
    }

    #[test]
    fn writes_are_followed_either_way_though_the_token_only_names_the_earlier_ones() {
        assert_eq!(pages_ahead(&after(&[10, 11, 12]), 100), Some([12, 13, 14].map(Page).into()));
        assert_eq!(
            pages_ahead(&after(&[12, 11, 10]), 2 * PAGE_SIZE),
            Some([10, 8, 7, 6, 5].map(Page).into())
        );
    }

    #[test]
    fn writes_that_stay_or_jump_have_no_front() {
        assert_eq!(pages_ahead(&after(&[10, 11, 10, 11]), 100), None);
        assert_eq!(pages_ahead(&after(&[10, 30, 20]), 100), None);
    }
}
