//! A page's values, without stamps.

use crate::PageBytes;
use crate::line::{self, BLANK, Line};
use crate::mask::{Mask, hull};
use std::fmt;
use std::ops::Range;

/// A whole page's contents, stored without the zeroes at either end.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Image {
    pub(crate) first: usize,
    pub(crate) lines: Vec<Line>,
}

impl Image {
    /// Makes `page` equal to this image, in every byte.
    pub fn write_to(&self, page: &mut PageBytes) {
        let (before, rest) = line::of_mut(page).split_at_mut(self.first);
        let (window, after) = rest.split_at_mut(self.lines.len());
        before.fill(BLANK);
        window.copy_from_slice(&self.lines);
        after.fill(BLANK);
    }

    /// The page, if none of it is left out.
    pub fn as_whole(&self) -> Option<&PageBytes> {
        self.lines.as_flattened().try_into().ok()
    }

    /// Zeroes, with room for `lines`.
    pub(crate) fn blank(lines: Range<usize>) -> Self {
        Self { first: lines.start, lines: vec![BLANK; lines.len()] }
    }

    /// The lines that are stored.
    pub(crate) fn span(&self) -> Range<usize> {
        self.first..self.first + self.lines.len()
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

    /// Takes the bytes in `mask` from `other`. Both must store its lines.
    pub(crate) fn copy(&mut self, other: &Self, mask: &Mask) {
        if !mask.is_empty() {
            let first = mask.span().start;
            line::blend(
                &mut self.lines[first - self.first..],
                &other.lines[first - other.first..],
                mask.bits(),
            );
        }
    }
}

impl fmt::Debug for Image {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Image(lines {:?})", self.span())
    }
}
