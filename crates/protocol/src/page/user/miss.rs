//! Why a fault may have to wait.

use super::PageUser;
use super::state::State::{Absent, Fetching};
use lockclock_memory::Page;

/// What a node lacks of a page.
#[derive(Clone, Copy)]
pub(crate) struct Miss {
    pub cause: MissCause,
    /// Some of it has yet to be asked for.
    pub is_unasked: bool,
}

/// As [`SectionWaits`](crate::context::SectionWaits) counts them.
#[derive(Clone, Copy)]
pub(crate) enum MissCause {
    Gap,
    FirstUse,
    Stale,
    Other,
}

impl PageUser {
    pub fn miss(&self, page: Page) -> Miss {
        let Some(cached) = self.blocks.get(&page.block()) else {
            return Miss { cause: MissCause::FirstUse, is_unasked: true };
        };
        let gaps = || cached.gaps.iter().filter(|gap| gap.pages.contains(page));
        let cause = if !(cached.states[Absent] | cached.states[Fetching]).contains(page) {
            if gaps().next().is_some() { MissCause::Gap } else { MissCause::Other }
        } else if cached.states.met().contains(page) {
            MissCause::Stale
        } else {
            MissCause::FirstUse
        };
        let is_absent = (cached.states[Absent] & !cached.claims.pages()).contains(page);
        Miss { cause, is_unasked: is_absent || gaps().any(|gap| !gap.reading.contains(page)) }
    }
}
