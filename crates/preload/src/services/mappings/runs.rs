//! Which pages of a [window](super::windows) the program has mapped. They are kept as runs, since a window may be terabytes long.

use crate::base::commons::List;
use crate::base::stop;
use rangemap::RangeMap;
use std::ops::Range;

/// One more stops the job.
const MAX_RUNS: usize = 7000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Use {
    /// So many of the program's mappings show the file there.
    Shown(u32),
    /// Something else has been mapped over it.
    Patched,
}

/// Zeroes are none.
pub struct Runs(List<(Range<usize>, Use), MAX_RUNS>);

/// As much of `range` as lies within `bounds`.
pub fn clamp(range: &Range<usize>, bounds: &Range<usize>) -> Range<usize> {
    range.start.clamp(bounds.start, bounds.end)..range.end.clamp(bounds.start, bounds.end)
}

pub fn total(ranges: &[Range<usize>]) -> usize {
    ranges.iter().map(Range::len).sum()
}

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// With the patches.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(run, _)| run.len()).sum()
    }

    /// The sum of the lengths of all mappings that show the file.
    pub fn lengths(&self) -> usize {
        let times = |usage| if let Use::Shown(count) = usage { count as usize } else { 0 };
        self.0.iter().map(|(run, usage)| run.len() * times(*usage)).sum()
    }

    /// The pieces of `part` that show the file.
    pub fn shown(&self, part: &Range<usize>) -> Vec<Range<usize>> {
        let shown = self.0.iter().filter(|(_, usage)| *usage != Use::Patched);
        shown.map(|(run, _)| clamp(run, part)).filter(|piece| !piece.is_empty()).collect()
    }

    /// The pieces of `part` over which something else has been mapped.
    pub fn patched(&self, part: &Range<usize>) -> Vec<Range<usize>> {
        let patched = self.0.iter().filter(|(_, usage)| *usage == Use::Patched);
        patched.map(|(run, _)| clamp(run, part)).filter(|piece| !piece.is_empty()).collect()
    }

    /// The pieces of `part` where nothing is mapped.
    pub fn gaps(&self, part: &Range<usize>) -> Vec<Range<usize>> {
        self.as_map().gaps(part).collect()
    }

    pub fn map(&mut self, part: &Range<usize>) {
        self.change(part, |usage| match usage {
            Some(Use::Shown(count)) => Some(Use::Shown(count + 1)),
            _ => Some(Use::Shown(1)),
        });
    }

    /// Takes one mapping off each page of `part`. Gives the pieces that have lost their last.
    pub fn unmap(&mut self, part: &Range<usize>) -> Vec<Range<usize>> {
        let last = self.0.iter().filter(|(_, usage)| matches!(usage, Use::Shown(1) | Use::Patched));
        let freed = last.map(|(run, _)| clamp(run, part)).filter(|piece| !piece.is_empty()).collect();
        self.change(part, |usage| match usage {
            Some(Use::Shown(count @ 2..)) => Some(Use::Shown(count - 1)),
            _ => None,
        });
        freed
    }

    /// Whether two of the program's mappings have a page of `part` in common.
    pub fn is_any_doubled(&self, part: &Range<usize>) -> bool {
        self.0.iter().any(|(run, usage)| matches!(usage, Use::Shown(2..)) && !clamp(run, part).is_empty())
    }

    pub fn patch(&mut self, part: &Range<usize>) {
        self.change(part, |_| Some(Use::Patched));
    }

    fn as_map(&self) -> RangeMap<usize, Use> {
        self.0.iter().cloned().collect()
    }

    fn change(&mut self, part: &Range<usize>, new: impl Fn(Option<Use>) -> Option<Use>) {
        let before = self.as_map();
        let mut after = before.clone();
        let used = before.overlapping(part).map(|(run, &usage)| (clamp(run, part), Some(usage)));
        for (piece, usage) in used.chain(before.gaps(part).map(|gap| (gap, None))) {
            match new(usage) {
                _ if piece.is_empty() => {}
                Some(usage) => after.insert(piece, usage),
                None => after.remove(piece),
            }
        }
        if after.len() > MAX_RUNS {
            stop(format_args!(
                "has mapped over {MAX_RUNS} separate parts of one file; map all of it at once"
            ));
        }
        self.0.clear();
        self.0.extend(after);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_freed_with_the_last_mapping_of_it() {
        let mut runs = Runs(List::new());
        runs.map(&(0..20));
        runs.map(&(10..30));
        runs.patch(&(2..4));
        assert!(runs.is_any_doubled(&(19..21)) && !runs.is_any_doubled(&(20..40)));
        assert_eq!(runs.shown(&(1..5)), [1..2, 4..5]);
        assert_eq!(runs.unmap(&(0..20)), [0..2, 2..4, 4..10]);
        assert_eq!(runs.gaps(&(0..40)), [0..10, 30..40]);
        assert_eq!(total(&runs.unmap(&(0..40))), 20);
        assert!(runs.is_empty());
    }
}
