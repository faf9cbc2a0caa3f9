//! Some of one page's bytes, each with the stamp of the write that made it and the clock at which it arrived.
//!
//! Bytes that were written together share a stamp and a clock, and form a *layer*, which keeps those two once beside
//! a mask of its bytes. The values of all layers lie in one buffer, at their offsets in the page. Every operation is
//! then a pass over the layers that handles a *line* of 64 bytes at a time, however scattered the bytes are.

use crate::line::{self, LINE_SIZE, LINES};
use crate::mask::{Bitmap, INLINE_LINES, Mask, hull, lines_of};
use crate::values::Values;
use crate::{Clock, PAGE_SIZE, PageBytes, Stamp};
use std::fmt;

/// Values for some of a page's bytes. Merging is idempotent and commutative: for each byte, the later stamp wins.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PageDiff {
    /// Disjoint, not empty, and strictly ascending by stamp and then clock.
    pub(crate) layers: Vec<Layer>,
    /// Spans exactly the layers' lines, and is zero where no layer has a byte.
    pub(crate) values: Values,
    /// The greatest clock, kept here so that a search for newer bytes can skip the whole diff.
    pub(crate) clock: Clock,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Layer {
    pub stamp: Stamp,
    pub clock: Clock,
    pub mask: Mask,
}

impl PageDiff {
    /// Exactly the bytes in which `now` differs from `twin`.
    pub fn diff(twin: &PageBytes, now: &PageBytes, stamp: Stamp) -> Self {
        let bits = line::differences(twin, now);
        planted::bug!(DiffWidenedToWords => let bits = bits.map(line::whole_words));
        let mask = Mask::new(0, &bits);
        let mut values = Values::blank(mask.span());
        line::blend(&mut values.lines, &line::of(now)[mask.span()], mask.bits());
        Self::of_one_write(mask, values, stamp)
    }

    /// The same for a part of the page, which begins at `offset`.
    pub fn diff_of_part(offset: usize, twin: &[u8], now: &[u8], stamp: Stamp) -> Self {
        let lines = lines_of(&(offset..offset + now.len()));
        let in_lines = |bytes: &[u8]| {
            let mut values = Values::blank(lines.clone());
            values.lines.as_flattened_mut()[offset % LINE_SIZE..][..bytes.len()].copy_from_slice(bytes);
            values
        };
        let (mut changed, mut bits) = (in_lines(twin), [0; LINES]);
        line::take_differences(&mut changed.lines, &in_lines(now).lines, &mut bits[..lines.len()]);
        let mask = Mask::new(lines.start, &bits[..lines.len()]);
        let mut values = Values::blank(mask.span());
        let skipped = mask.span().start.saturating_sub(lines.start);
        values.lines.copy_from_slice(&changed.lines[skipped..][..mask.span().len()]);
        Self::of_one_write(mask, values, stamp)
    }

    /// The length of [`Self::diff`].
    pub fn len_of_diff(twin: &PageBytes, now: &PageBytes) -> usize {
        line::count(&line::differences(twin, now))
    }

    /// `bytes`, written at `offset`. They must fit in the page.
    pub fn written(offset: usize, bytes: &[u8], stamp: Stamp) -> Self {
        if bytes.is_empty() {
            return Self::default();
        }
        let run = offset..offset + bytes.len();
        let mut values = Values::blank(lines_of(&run));
        values.lines.as_flattened_mut()[offset % LINE_SIZE..][..bytes.len()].copy_from_slice(bytes);
        let mut mask = Mask::default();
        mask.push_run(run);
        Self::of_one_write(mask, values, stamp)
    }

    fn of_one_write(mask: Mask, values: Values, stamp: Stamp) -> Self {
        if mask.is_empty() {
            return Self::default();
        }
        Self { layers: vec![Layer { stamp, clock: Clock::ZERO, mask }], values, clock: Clock::ZERO }
    }

    /// Whether no byte has a value.
    pub fn is_empty(&self) -> bool {
        self.layers.is_empty()
    }

    /// How many bytes have a value.
    pub fn len(&self) -> usize {
        self.masks().map(Mask::len).sum()
    }

    /// How many different pairs of stamp and clock the bytes have.
    pub fn layers(&self) -> usize {
        self.layers.len()
    }

    /// The bytes that it has on the heap.
    pub fn footprint(&self) -> usize {
        let masks: usize = self.masks().map(Mask::footprint).sum();
        self.values.lines.capacity() * LINE_SIZE + self.layers.capacity() * size_of::<Layer>() + masks
    }

    /// The greatest stamp, or zero.
    pub fn latest(&self) -> Stamp {
        self.layers.last().map_or(Stamp::ZERO, |layer| layer.stamp)
    }

    /// The least stamp.
    pub fn oldest(&self) -> Option<Stamp> {
        self.layers.first().map(|layer| layer.stamp)
    }

    /// The greatest clock, or zero.
    pub fn clock(&self) -> Clock {
        self.clock
    }

    /// Takes each byte of `other`, with its clock, unless this diff has the same or a later stamp for that byte.
    /// Tells whether any was taken.
    pub fn merge(&mut self, other: &Self) -> bool {
        if self.is_empty() {
            self.clone_from(other);
            return !other.is_empty();
        }
        self.merge_with(other, None)
    }

    /// As [`Self::merge`], but the bytes taken get `clock`.
    pub fn merge_at(&mut self, other: &Self, clock: Clock) -> bool {
        self.merge_with(other, Some(clock))
    }

    /// As [`Self::merge_at`], and gives the bytes whose value that has changed. A byte that had none counts as zero.
    pub fn merge_news(&mut self, other: &Self, clock: Clock) -> Self {
        let span = other.values.span();
        self.values.widen(span.clone());
        let mut news = Values { first: span.start, lines: self.values.of(span.clone()).to_vec() };
        self.merge_at(other, clock);
        let mut bits = [0; LINES];
        line::take_differences(&mut news.lines, self.values.of(span.clone()), &mut bits);
        let mask = Mask::new(span.start, &bits[..span.len()]);
        news.narrow(mask.span());
        Self::of_one_write(mask, news, Stamp::ZERO)
    }

    /// Walks both diffs from the latest layer to the oldest; each byte goes to the first layer that claims it.
    fn merge_with(&mut self, other: &Self, clock: Option<Clock>) -> bool {
        let contested = other.values.span();
        // A wide layer's mask lies somewhere else on the heap, and would be a cache miss of its own.
        if self.layers.len() > 2 && contested.len() > INLINE_LINES {
            self.masks().for_each(|mask| line::prefetch(mask.bits()));
        }
        self.values.widen(contested.clone());
        let mut claimed = Bitmap::EMPTY;
        let claim = |mask: &mut Mask, claimed: &mut Bitmap| {
            if mask.reaches(&contested) {
                mask.claim(claimed);
            }
        };
        let own = self.layers.len();
        let mut unvisited = own;
        for theirs in other.layers.iter().rev() {
            while unvisited > 0 && self.layers[unvisited - 1].stamp >= theirs.stamp {
                planted::bug!(StampIgnored if self.layers[unvisited - 1].stamp > theirs.stamp => break);
                unvisited -= 1;
                claim(&mut self.layers[unvisited].mask, &mut claimed);
            }
            let mut mask = theirs.mask.clone();
            mask.claim(&mut claimed);
            if !mask.is_empty() {
                self.values.take(&other.values, &mask);
                self.layers.push(Layer { stamp: theirs.stamp, clock: clock.unwrap_or(theirs.clock), mask });
            }
        }
        if self.layers.len() == own {
            return false;
        }
        self.layers[own..].reverse();
        self.layers[..unvisited].iter_mut().for_each(|layer| claim(&mut layer.mask, &mut claimed));
        self.tidy();
        true
    }

    /// Has the diff brought into the processor's cache, while the caller does something else.
    pub fn prefetch(&self) {
        line::prefetch(&self.values.lines);
        self.masks().for_each(|mask| line::prefetch(mask.bits()));
    }

    /// Gives every byte this clock.
    pub fn set_clock(&mut self, clock: Clock) {
        self.layers.iter_mut().for_each(|layer| layer.clock = clock);
        self.tidy();
    }

    /// The bytes whose clock is greater than `clock`.
    #[must_use]
    pub fn since(&self, clock: Clock) -> Self {
        if self.clock <= clock {
            return Self::default();
        }
        let newer = || self.layers.iter().filter(|layer| layer.clock > clock);
        let count = newer().count();
        if count == self.layers.len() {
            return self.clone();
        }
        let mut layers = Vec::with_capacity(count);
        newer().for_each(|layer| layers.push(layer.clone()));
        self.part(layers)
    }

    /// The length of [`Self::since`].
    pub fn len_since(&self, clock: Clock) -> usize {
        if self.clock <= clock {
            return 0;
        }
        self.layers.iter().filter(|layer| layer.clock > clock).map(|layer| layer.mask.len()).sum()
    }

    /// Drops the bytes whose clock is `clock` or less.
    pub fn forget_through(&mut self, clock: Clock) {
        if self.layers.iter().any(|layer| layer.clock <= clock) {
            *self = self.since(clock);
        }
    }

    /// The bytes whose stamp is later than `stamp`.
    #[must_use]
    pub fn stamped_after(&self, stamp: Stamp) -> Self {
        self.part(self.layers[self.layers.partition_point(|layer| layer.stamp <= stamp)..].to_vec())
    }

    /// The bytes whose stamp is chosen.
    #[must_use]
    pub fn stamped(&self, is_chosen: impl Fn(Stamp) -> bool) -> Self {
        self.part(self.layers.iter().filter(|layer| is_chosen(layer.stamp)).cloned().collect())
    }

    /// Drops the bytes for which `by` has a stamp at least as late.
    pub fn drop_covered(&mut self, by: &Self) {
        let mut later = Bitmap::EMPTY;
        let mut rivals = by.layers.iter().rev().peekable();
        let mut dropped = false;
        for layer in self.layers.iter_mut().rev() {
            while let Some(rival) = rivals.next_if(|rival| rival.stamp >= layer.stamp) {
                later.add(&rival.mask);
            }
            if layer.mask.meets(&later) {
                layer.mask.retain(|line| !later.0[line]);
                dropped = true;
            }
        }
        if dropped {
            let layers = std::mem::take(&mut self.layers);
            *self = self.part(layers);
        }
    }

    /// Whether [`Self::drop_covered`] would leave nothing.
    pub fn is_covered(&self, by: &Self) -> bool {
        let mut later = Bitmap::EMPTY;
        let mut rivals = by.layers.iter().rev().peekable();
        self.layers.iter().rev().all(|layer| {
            while let Some(rival) = rivals.next_if(|rival| rival.stamp >= layer.stamp) {
                later.add(&rival.mask);
            }
            layer.mask.bits().iter().zip(&later.0[layer.mask.span()]).all(|(own, theirs)| own & !theirs == 0)
        })
    }

    /// This diff's bytes in each aligned 8-byte word in which `other` has a byte.
    #[must_use]
    pub fn in_words_of(&self, other: &Self) -> Self {
        let mut words: Bitmap = other.masks().collect();
        words.0[other.values.span()].iter_mut().for_each(|bits| *bits = line::whole_words(*bits));
        let mut layers: Vec<Layer> =
            self.layers.iter().filter(|layer| layer.mask.meets(&words)).cloned().collect();
        layers.iter_mut().for_each(|layer| layer.mask.retain(|index| words.0[index]));
        self.part(layers)
    }

    /// Makes one layer of all that are stamped before `low_watermark`, with their greatest stamp and greatest clock.
    pub fn collapse(&mut self, low_watermark: Stamp) {
        if self.layers.get(1).is_some_and(|second| second.stamp < low_watermark) {
            self.unite(|stamp| stamp < low_watermark);
        }
    }

    /// The same for all whose stamp is chosen.
    pub fn unite(&mut self, is_chosen: impl Fn(Stamp) -> bool) {
        let chosen = || self.layers.iter().filter(|layer| is_chosen(layer.stamp));
        let Some(newest) = chosen().skip(1).last() else { return };
        let one = Layer {
            stamp: newest.stamp,
            clock: chosen().map(|layer| layer.clock).fold(Clock::ZERO, Clock::max),
            mask: chosen().map(|layer| &layer.mask).collect::<Bitmap>().take(0..LINES),
        };
        self.layers.retain(|layer| !is_chosen(layer.stamp));
        self.layers.insert(self.layers.partition_point(|layer| layer.stamp < one.stamp), one);
    }

    /// Stores the bytes that have a value, and leaves the others.
    pub fn write_to(&self, page: &mut PageBytes) {
        for mask in self.masks() {
            line::blend(&mut line::of_mut(page)[mask.span()], self.values.of(mask.span()), mask.bits());
        }
    }

    /// The same for a page whose other bytes are being stored to meanwhile, and so may not even be stored again.
    ///
    /// # Safety
    /// The page must be writable.
    #[allow(unsafe_code, reason = "no reference can be had to memory that other processes change")]
    pub unsafe fn store_to(&self, page: *mut u8) {
        for mask in self.masks() {
            let lines = mask.span();
            // SAFETY: a mask's lines lie within the page.
            unsafe { line::store(page.add(lines.start * LINE_SIZE), self.values.of(lines), mask.bits()) };
        }
    }

    /// The same as [`Self::diff`] and then [`Self::store_to`], with no diff in between.
    ///
    /// # Safety
    /// The page must be writable.
    #[allow(unsafe_code, reason = "no reference can be had to memory that other processes change")]
    pub unsafe fn store_changes(twin: &PageBytes, now: &PageBytes, page: *mut u8) {
        // SAFETY: the caller's promise.
        unsafe { line::store(page, line::of(now), &line::differences(twin, now)) }
    }

    /// The page that has these values, and zeroes elsewhere.
    pub fn page(&self) -> PageBytes {
        let mut page = [0; PAGE_SIZE];
        line::of_mut(&mut page)[self.values.span()].copy_from_slice(&self.values.lines);
        page
    }

    /// The part of [`Self::page`] that holds all the bytes, with its offset.
    pub fn span(&self) -> (usize, &[u8]) {
        self.around(self)
    }

    /// The part that holds all the bytes of `other`, which this diff must have too.
    pub fn around(&self, other: &Self) -> (usize, &[u8]) {
        let span = other.values.span();
        (span.start * LINE_SIZE, self.values.of(span).as_flattened())
    }

    /// Each run of bytes that have a value, with its offset.
    pub fn runs(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let (values, start) = (self.values.lines.as_flattened(), self.values.span().start * LINE_SIZE);
        self.masks().flat_map(move |mask| {
            let mut edges = mask.edges();
            std::iter::from_fn(move || edges.next().zip(edges.next()))
                .map(move |(first, end)| (first, &values[first - start..end - start]))
        })
    }

    /// A bit for each byte of the page, which is set if that has a value.
    pub fn bits(&self) -> [u64; LINES] {
        Bitmap::from_iter(self.masks()).0
    }

    pub(crate) fn masks(&self) -> impl Iterator<Item = &Mask> {
        self.layers.iter().map(|layer| &layer.mask)
    }

    /// A diff of `layers`, which are in order, and cover only bytes that this one has values for.
    fn part(&self, mut layers: Vec<Layer>) -> Self {
        layers.retain(|layer| !layer.mask.is_empty());
        let mut values = Values::blank(hull(layers.iter().map(|layer| layer.mask.span())));
        layers.iter().for_each(|layer| values.take(&self.values, &layer.mask));
        let clock = layers.iter().map(|layer| layer.clock).fold(Clock::ZERO, Clock::max);
        Self { layers, values, clock }
    }

    /// Restores the order of the layers, and the greatest clock.
    fn tidy(&mut self) {
        let (mut last, mut is_sorted) = (None, true);
        self.clock = Clock::ZERO;
        self.layers.retain(|layer| {
            if !layer.mask.is_empty() {
                is_sorted &= last.replace(layer.order()) < Some(layer.order());
                self.clock = self.clock.max(layer.clock);
            }
            !layer.mask.is_empty()
        });
        if !is_sorted {
            self.layers.sort_by_key(Layer::order);
            self.layers.dedup_by(|next, kept| {
                let alike = next.order() == kept.order();
                if alike {
                    kept.mask = Bitmap::from_iter([&kept.mask, &next.mask]).take(0..LINES);
                }
                alike
            });
        }
    }
}

impl Layer {
    pub fn order(&self) -> (Stamp, Clock) {
        (self.stamp, self.clock)
    }
}

/// Each layer as `first..end`, its count of bytes if it has gaps, its stamp and its clock.
impl fmt::Debug for PageDiff {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(&self.layers).finish()
    }
}

impl fmt::Debug for Layer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = self.mask.edges().next().unwrap_or(0)..self.mask.edges().last().unwrap_or(0);
        write!(f, "{bytes:?}")?;
        if self.mask.len() < bytes.len() {
            write!(f, "({})", self.mask.len())?;
        }
        write!(f, " s{} c{}", self.stamp, self.clock.0)
    }
}
