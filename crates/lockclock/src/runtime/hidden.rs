//! Pages that the program must not touch unnoticed, because its thread has posted updates for them.

use super::state::{on_private_stack, with_driver};
use lockclock_memory::{Block, Page, PageSet};
use std::ops::Range;
use std::sync::OnceLock;

static ON_TOUCH: OnceLock<fn(Page)> = OnceLock::new();

/// Hides those of these pages that can be, and gives all of the block's that are hidden. A fault on one calls `on_touch`, which must
/// [`reveal`] it.
pub fn hide(block: Block, pages: PageSet, on_touch: fn(Page)) -> PageSet {
    ON_TOUCH.get_or_init(|| on_touch);
    on_private_stack(move || {
        with_driver(move |driver| {
            driver
                .between_calls()
                .into_iter()
                .for_each(|(worker, memory)| worker.hide_pages(block, pages, memory));
            driver.worker().hidden_in(block)
        })
    })
}

/// Lets the program use these pages again.
pub fn reveal(pages: Range<Page>) {
    on_private_stack(move || with_driver(move |driver| driver.reveal(pages)));
}

pub(super) fn note_touch(page: Page) {
    ON_TOUCH.get().expect("the page has been hidden")(page);
}
