//! The pages that a lock's [loose](super::Debts) releases have changed, so that its debt can name them.

use crate::wire::Extent;
use lockclock_memory::{Changes, Clock};
use smallvec::SmallVec;

/// Those pages, and perhaps more. It lists only so many blocks, and knows when it has left some out.
#[derive(Default)]
pub(crate) struct Footprint {
    extents: SmallVec<[Extent; 1]>,
    /// Releases through this clock may have changed pages that are not listed.
    unlisted: Clock,
}

impl Footprint {
    pub fn add(&mut self, extent: Extent, most_blocks: usize) {
        if let Some(listed) = self.extents.iter_mut().find(|listed| listed.block == extent.block) {
            planted::bug!(DebtLeavesAPageUnnamed => listed.pages = lockclock_memory::PageSet::NONE);
            (listed.pages, listed.through) =
                (listed.pages | extent.pages, listed.through.max(extent.through));
        } else if self.extents.len() < most_blocks {
            self.extents.push(extent);
        } else {
            planted::bug!(DebtTravelsWithUnlistedPages => return);
            self.unlisted = self.unlisted.max(extent.through);
        }
    }

    pub fn add_changes(&mut self, changes: &Changes, most_blocks: usize) {
        changes.iter().for_each(|(page, diff)| self.add(Extent::of(page, diff.clock()), most_blocks));
    }

    pub fn absorb(&mut self, other: Self, most_blocks: usize) {
        self.unlisted = self.unlisted.max(other.unlisted);
        other.extents.into_iter().for_each(|extent| self.add(extent, most_blocks));
    }

    /// The releases through this clock are written back.
    pub fn forget_through(&mut self, clock: Clock) {
        self.extents.retain(|extent| extent.through > clock);
        if self.unlisted <= clock {
            self.unlisted = Clock::ZERO;
        }
    }

    pub fn is_whole(&self) -> bool {
        self.unlisted == Clock::ZERO
    }

    pub fn extents(&self) -> &[Extent] {
        &self.extents
    }
}

impl FromIterator<Extent> for Footprint {
    /// From the extents of another that was whole.
    fn from_iter<T: IntoIterator<Item = Extent>>(extents: T) -> Self {
        Self { extents: extents.into_iter().collect(), unlisted: Clock::ZERO }
    }
}
