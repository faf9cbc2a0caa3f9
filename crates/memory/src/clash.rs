//! Two diffs of one page that give some byte different values, and the means to find out what a diff was written over.

use crate::line::{self, LINE_SIZE, LINES};
use crate::mask::{Bitmap, Mask};
use crate::{PAGE_SIZE, PageBytes, PageDiff, Stamp};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What comes of merging two diffs that were each made without the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clash {
    /// The offsets of the bytes to which they give different values. There are some.
    pub runs: Vec<Range<u16>>,
    /// The first such byte whose aligned 8-byte word is then as neither writer left it.
    pub torn: Option<u16>,
}

impl Clash {
    /// Whether two diffs could have made it.
    pub fn is_sound(&self) -> bool {
        let is_run = |run: &Range<u16>| !run.is_empty() && usize::from(run.end) <= PAGE_SIZE;
        !self.runs.is_empty() && self.runs.iter().all(is_run)
    }
}

impl PageDiff {
    /// Where the two give a byte different values. The later stamp wins it, and this diff wins a tie.
    pub fn clash(&self, other: &Self) -> Option<Clash> {
        let theirs: Bitmap = other.masks().collect();
        if !self.masks().any(|mask| mask.meets(&theirs)) {
            return None;
        }
        let own: Bitmap = self.masks().collect();
        let differing = line::differences(&self.page(), &other.page());
        let raced: [u64; LINES] = std::array::from_fn(|at| own.0[at] & theirs.0[at] & differing[at]);

        let mut theirs_left = other.clone();
        theirs_left.drop_covered(self);
        let theirs_left: Bitmap = theirs_left.masks().collect();
        let torn = (0..LINES).find_map(|at| {
            let (own, theirs, theirs_left) = (own.0[at], theirs.0[at], theirs_left.0[at]);
            let unlike_own = line::whole_words(theirs_left & (!own | raced[at]));
            let unlike_theirs = line::whole_words(own & !theirs_left & (!theirs | raced[at]));
            let torn = raced[at] & unlike_own & unlike_theirs;
            (torn != 0).then(|| (at * LINE_SIZE) as u16 + torn.trailing_zeros() as u16)
        });

        let raced = Mask::new(0, &raced);
        let mut edges = raced.edges().map(|edge| edge as u16);
        let runs = Vec::from_iter(std::iter::from_fn(|| Some(edges.next()?..edges.next()?)));
        (!runs.is_empty()).then_some(Clash { runs, torn })
    }

    /// The same with the bytes in which `now` differs from `twin`, over which this diff is about to be stored.
    pub fn clash_with_stores(&self, twin: &PageBytes, now: &PageBytes) -> Option<Clash> {
        let stored = Bitmap(line::differences(twin, now));
        let meets = self.masks().any(|mask| mask.meets(&stored));
        meets.then(|| self.clash(&Self::diff(twin, now, Stamp::ZERO)))?
    }

    /// The greatest stamp among the bytes that `other` has too, or zero.
    pub fn latest_beneath(&self, other: &Self) -> Stamp {
        let covered: Bitmap = other.masks().collect();
        self.layers.iter().rfind(|layer| layer.mask.meets(&covered)).map_or(Stamp::ZERO, |layer| layer.stamp)
    }

    /// What `twin` has in the aligned 8-byte words that this diff changes, but for zeroes.
    #[must_use]
    pub fn words_beneath(&self, twin: &PageBytes) -> Self {
        Self::diff(&[0; PAGE_SIZE], twin, Stamp::ZERO).in_words_of(self)
    }

    /// The bytes of those words in which `now` is no longer what [`Self::words_beneath`] gave.
    #[must_use]
    pub fn changed_beneath(&self, beneath: &Self, now: &PageBytes, stamp: Stamp) -> Self {
        Self::diff(&beneath.page(), now, stamp).in_words_of(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const START: usize = 48;

    fn page(bytes: &[u8; 32]) -> PageBytes {
        PageDiff::written(START, bytes, Stamp::ZERO).page()
    }

    proptest! {
        #[test]
        fn a_clash_is_what_the_values_show(
            [base, one, other] in prop::array::uniform3(prop::array::uniform32(0..3_u8)),
            stamp in 0..3_u64,
        ) {
            let [base, one, other] = [base, one, other].map(|bytes| page(&bytes));
            let (own, theirs) = (PageDiff::diff(&base, &one, Stamp(stamp)), PageDiff::diff(&base, &other, Stamp(1)));
            let (mut both, mut merged) = (own.clone(), base);
            both.merge(&theirs);
            both.write_to(&mut merged);
            let is_raced = |&at: &usize| one[at] != base[at] && other[at] != base[at] && one[at] != other[at];
            let raced = Vec::from_iter((0..PAGE_SIZE).filter(is_raced));
            let word = |page: &PageBytes, at: usize| page[at / 8 * 8..][..8].to_vec();
            let torn = raced.iter().copied().find(|&at| ![word(&one, at), word(&other, at)].contains(&word(&merged, at)));

            let unseen = own.changed_beneath(&own.words_beneath(&base), &other, Stamp(1));
            let mut clashes = vec![own.clash(&theirs), own.clash(&unseen)];
            clashes.extend((stamp > 0).then(|| own.clash_with_stores(&base, &other)));
            for clash in clashes {
                let Clash { runs, torn: found } = clash.unwrap_or(Clash { runs: Vec::new(), torn: None });
                prop_assert_eq!((&Vec::from_iter(runs.into_iter().flatten().map(usize::from)), found.map(usize::from)), (&raced, torn));
            }
        }
    }
}
