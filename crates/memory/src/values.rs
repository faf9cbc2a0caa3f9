//! A page's values, without stamps.

use crate::line::{self, BLANK, Line};
use crate::mask::{Mask, hull};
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

    /// Copies some bytes from `other`. Both store their lines.
    pub(crate) fn take(&mut self, other: &Self, bytes: &Mask) {
        let lines = &mut self.lines[bytes.span().start.saturating_sub(self.first)..];
        line::blend(lines, other.of(bytes.span()), bytes.bits());
    }

    /// Keeps only some lines.
    pub(crate) fn narrow(&mut self, lines: Range<usize>) {
        self.lines.drain(..lines.start.saturating_sub(self.first));
        self.lines.truncate(lines.len());
        self.first = lines.start;
    }

    /// Makes room for `lines` too.
    pub(crate) fn widen(&mut self, lines: Range<usize>) {
        let old = self.span();
        if old.is_empty() {
            *self = Self::blank(lines);
        } else if !lines.is_empty() && (lines.start < old.start || lines.end > old.end) {
            let mut wider = Self::blank(hull([old.clone(), lines]));
            wider.lines[old.start - wider.first..][..old.len()].copy_from_slice(&self.lines);
            *self = wider;
        }
    }
}
