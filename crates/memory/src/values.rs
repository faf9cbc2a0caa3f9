//! A page's values, without stamps.

use crate::line::{BLANK, Line};
use crate::mask::hull;
use std::ops::Range;

/// A whole page's contents, stored without the zeroes at either end.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Values {
    pub(crate) first: usize,
    pub(crate) lines: Vec<Line>,
}

impl Values {
    /// Zeroes, with room for `lines`.
    pub(crate) fn blank(lines: Range<usize>) -> Self {
        Self { first: lines.start, lines: vec![BLANK; lines.len()] }
    }

    /// The lines that are stored.
    pub(crate) fn span(&self) -> Range<usize> {
        self.first..self.first + self.lines.len()
    }

    /// Some of those.
    pub(crate) fn of(&self, lines: Range<usize>) -> &[Line] {
        &self.lines[lines.start.saturating_sub(self.first)..][..lines.len()]
    }

    /// Keeps only those.
    pub(crate) fn narrow(&mut self, lines: Range<usize>) {
        self.lines.drain(..lines.start.saturating_sub(self.first));
        self.lines.truncate(lines.len());
        self.first = lines.start;
    }

    /// Makes room for `lines` too.
    pub(crate) fn widen(&mut self, lines: Range<usize>) {
        let old = self.span();
        let new = hull([old.clone(), lines]);
        if old.is_empty() {
            *self = Self::blank(new);
        } else if new != old {
            let mut wider = Self::blank(new);
            wider.lines[old.start - wider.first..][..old.len()].copy_from_slice(&self.lines);
            *self = wider;
        }
    }
}
