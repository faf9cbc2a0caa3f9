//! The pages that are [withheld](lockclock_protocol::worker::Worker::withhold) from a thread that has posted updates for them.

use super::state::{on_private_stack, with_driver};
use lockclock_memory::{Page, PageBytes};
use lockclock_protocol::call::Access;
use std::sync::OnceLock;

static ON_FAULT: OnceLock<fn(Page, Access)> = OnceLock::new();

/// Has `serve` told of each fault on one. The access is then tried again.
pub fn on_fault(serve: fn(Page, Access)) {
    ON_FAULT.get_or_init(|| serve);
}

pub(super) fn serve(page: Page, access: Access) {
    ON_FAULT.get().expect("whoever withholds a page serves it")(page, access);
}

/// Makes a page one. False if a call is in progress.
pub fn add(page: Page) -> bool {
    on_private_stack(move || {
        with_driver(move |it| {
            it.between_calls().map(|(worker, memory)| worker.withhold(page, memory)).is_some()
        })
    })
}

/// Ends that for all.
pub fn clear() {
    on_private_stack(|| {
        with_driver(|driver| {
            let (worker, memory) = driver.parts();
            worker.withhold_nothing(memory)
        })
    });
}

/// For a fault's handler: lets the program read one as `change` makes it.
pub fn show(page: Page, change: impl FnOnce(&mut PageBytes)) {
    with_driver(|driver| {
        let (worker, memory) = driver.parts();
        worker.show_withheld(page, change, memory)
    });
}

/// Has one follow further updates, if it is being shown. The caller must be on a private stack.
pub fn amend(page: Page, change: impl FnOnce(&mut PageBytes)) {
    with_driver(|driver| {
        let (worker, memory) = driver.parts();
        worker.amend_shown(page, change, memory)
    });
}
