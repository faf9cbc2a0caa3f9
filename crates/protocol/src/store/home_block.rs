//! A block's stored state: its published bytes, and which of its pages a node owns.

use super::op::{PageWrite, Seq, Source};
use crate::NodeId;
use crate::types::job::Job;
use lockclock_memory::{
    Address, Block, Clock, EncodedDiff, PAGE_SIZE, Page, PageBytes, PageDiff, PageSet, Stamp,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::ops::Range;

/// Stands for any node of a job that has been resumed. It is in no view.
pub(crate) const BYGONE: NodeId = NodeId(u32::MAX);

/// One block's pages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, getset::CopyGetters)]
pub struct HomeBlock {
    /// Counts the changes at this copy. It means nothing at another.
    #[getset(get_copy = "pub(crate)")]
    version: Clock,
    pages: BTreeMap<Page, PageDiff>,
    /// Pages that hold a saved write or have been pinned, and so are never owned.
    #[getset(get_copy = "pub(crate)")]
    saved: PageSet,
    /// Each page's last change of owner. While a page is owned, its bytes here are its twin.
    owners: BTreeMap<Page, (Seq, Option<NodeId>)>,
    #[getset(get_copy = "pub(crate)")]
    owned: PageSet,
    /// Each page's last discard. A piece from before that must not bring the page back.
    discards: Vec<(Seq, PageSet)>,
}

impl HomeBlock {
    pub(crate) fn owner(&self, page: Page) -> Option<NodeId> {
        self.owners.get(&page)?.1
    }

    /// Each node that owns some of its pages, with those pages.
    pub(crate) fn owners(&self) -> SmallVec<[(NodeId, PageSet); 2]> {
        let mut owners = SmallVec::<[(NodeId, PageSet); 2]>::new();
        for (page, owner) in self.owners.iter().filter_map(|(&page, &(_, owner))| Some((page, owner?))) {
            match owners.iter_mut().find(|(node, _)| *node == owner) {
                Some((_, pages)) => *pages |= PageSet::of(page),
                None => owners.push((owner, PageSet::of(page))),
            }
        }
        owners
    }

    pub(crate) fn owned_by(&self, is_meant: impl Fn(NodeId) -> bool) -> PageSet {
        self.owners.iter().filter(|(_, (_, it))| it.is_some_and(&is_meant)).map(|(&page, _)| page).collect()
    }

    /// The pages that have never had a byte or an owner.
    pub(crate) fn unwritten(&self) -> PageSet {
        !self.pages.keys().chain(self.owners.keys()).copied().collect::<PageSet>()
    }

    /// A time as late as any stamp that [`Self::diff`] can give.
    pub(crate) fn time(&self) -> Stamp {
        self.pages.values().map(PageDiff::latest).fold(Stamp::ZERO, Stamp::max).next(0)
    }

    pub(crate) fn page(&self, page: Page) -> Option<&PageDiff> {
        self.pages.get(&page)
    }

    pub(crate) fn diffs(&self) -> impl Iterator<Item = (Page, &PageDiff)> {
        self.pages.iter().map(|(&page, diff)| (page, diff))
    }

    pub(super) fn len(&self) -> usize {
        self.pages.values().map(PageDiff::len).sum()
    }

    /// What a node with these versions lacks.
    pub(crate) fn read(&self, block: Block, pages: PageSet, have: &[(Page, Clock)]) -> EncodedDiff {
        let version =
            |page| have.iter().find(|(had, _)| *had == page).map_or(Clock::ZERO, |&(_, version)| version);
        EncodedDiff::since(
            block.pages(pages).filter_map(|page| Some((page, self.pages.get(&page)?, version(page)))),
        )
    }

    /// What a page's owner wrote while it had the page.
    pub(crate) fn diff(&self, page: Page, contents: &PageBytes) -> PageDiff {
        let (mut twin, mut latest) = ([0; PAGE_SIZE], Stamp::ZERO);
        if let Some(diff) = self.pages.get(&page) {
            diff.write_to(&mut twin);
            latest = diff.latest();
        }
        PageDiff::diff(&twin, contents, latest.next(0))
    }

    /// Applies a write, and gives the pages that it changed. Only a whole copy can rely on the low watermark.
    pub(super) fn write(&mut self, seq: Seq, write: &PageWrite, whole: bool, job: &Job) -> PageSet {
        self.version = self.version.next();
        let mut changed = PageSet::NONE;
        write.changes.for_each(|page, diff| {
            self.pages.get(&page.next()).inspect(|next| next.prefetch());
            let stored = self.pages.entry(page).or_default();
            if whole && stored.layers() > job.limits.stamps_per_page {
                stored.collapse(write.low_watermark);
            }
            if stored.merge_at(diff, self.version) {
                changed |= PageSet::of(page);
            }
        });
        match write.source {
            Source::Publication(_) => {}
            Source::WriteBack => self.saved |= write.changes.pages().collect(),
            Source::Pin(pages) => self.saved |= pages,
            Source::Surrender(pages) => self.set_owner(seq, write.block, pages, None),
            Source::Discard(pages) => {
                self.discard(seq, pages);
                // Nodes remember which pages they have pinned.
                if !job.outlives_workers() {
                    self.saved &= !pages;
                }
                changed = pages;
            }
        }
        changed
    }

    fn discard(&mut self, seq: Seq, pages: PageSet) {
        self.pages.retain(|&page, _| !pages.contains(page));
        self.owners.retain(|&page, _| !pages.contains(page));
        self.owned &= !pages;
        self.discards.retain_mut(|(earlier, discarded)| {
            if *earlier <= seq {
                *discarded &= !pages;
            }
            !discarded.is_empty()
        });
        self.discards.push((seq, pages));
    }

    fn last_discard(&self, page: Page) -> Option<Seq> {
        self.discards.iter().filter(|(_, pages)| pages.contains(page)).map(|&(seq, _)| seq).max()
    }

    pub(super) fn set_owner(&mut self, seq: Seq, block: Block, pages: PageSet, owner: Option<NodeId>) {
        block.pages(pages).for_each(|page| self.note_owner(page, seq, owner));
    }

    fn note_owner(&mut self, page: Page, seq: Seq, owner: Option<NodeId>) {
        if self.owners.get(&page).is_none_or(|&(known, _)| known < seq) {
            self.owners.insert(page, (seq, owner));
            self.owned &= !PageSet::of(page);
            self.owned |= if owner.is_some() { PageSet::of(page) } else { PageSet::NONE };
        }
    }

    /// The job is resumed, without these regions and without any owner. Tells whether anything is left.
    pub(super) fn restart(&mut self, block: Block, discarded: &[Range<Address>]) -> bool {
        let is_kept = |page: &Page| !discarded.iter().any(|region| region.contains(&page.start()));
        let kept: PageSet = block.pages(PageSet::ALL).filter(is_kept).collect();
        self.pages.retain(|&page, _| kept.contains(page));
        self.owners.retain(|&page, _| kept.contains(page));
        self.owned &= kept;
        self.saved &= kept;
        self.owners.values_mut().flat_map(|(_, owner)| owner).for_each(|owner| *owner = BYGONE);
        !(self.pages.is_empty() && self.owners.is_empty())
    }

    /// Takes in another state of the same block, as when a new copy is filled.
    pub(super) fn absorb(&mut self, other: &Self) {
        self.version = self.version.next();
        let outdated: PageSet = (other.pages.keys().chain(other.owners.keys()).copied())
            .filter(|&page| other.last_discard(page) < self.last_discard(page))
            .collect();
        for (&page, diff) in other.pages.iter().filter(|(page, _)| !outdated.contains(**page)) {
            self.pages.entry(page).or_default().merge_at(diff, self.version);
        }
        self.saved |= other.saved;
        self.discards.extend(&other.discards);
        for (&page, &(seq, owner)) in other.owners.iter().filter(|(page, _)| !outdated.contains(**page)) {
            self.note_owner(page, seq, owner);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_brings_a_discarded_page_only_if_it_is_from_after_the_discard() {
        let (page, diff) = (Page(0), PageDiff::written(0, &[7], Stamp(1)));
        let (mut old_copy, mut new_copy) = (HomeBlock::default(), HomeBlock::default());
        old_copy.pages.insert(page, diff.clone());
        old_copy.set_owner(Seq(1), page.block(), PageSet::of(page), Some(NodeId(1)));
        new_copy.discard(Seq(2), PageSet::of(page));
        new_copy.absorb(&old_copy);
        assert_eq!(new_copy.unwritten(), PageSet::ALL);

        old_copy.discard(Seq(2), PageSet::of(page));
        old_copy.pages.insert(page, diff);
        new_copy.absorb(&old_copy);
        assert_eq!(new_copy.unwritten(), !PageSet::of(page));
    }
}
