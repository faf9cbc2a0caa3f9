//! Diffs as compact byte strings. Whatever decodes keeps every invariant of its type.
//!
//! ```text
//! diff = count, count * layer, the values in address order
//! layer = stamp less the last layer's, clock less the last layer's (zigzag), mask
//! mask  = 2 * edges, edges * distance from the last edge      runs
//!       | 2 * lines + 1, first line, lines * 8 bytes of bits   when the runs would take more, or are many
//! ```
//! All numbers are base-128 varints.

use crate::diff::Layer;
use crate::line::{self, LINE_SIZE, LINES};
use crate::mask::{Bitmap, Mask, hull};
use crate::{Clock, PAGE_SIZE, PageDiff, Stamp};
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;

/// Room to reserve for a layer's header. A layer of many short runs takes more.
const USUAL_LAYER_BYTES: usize = 24;

/// A mask with more edges is encoded as a bitmap, which is at most 384 bytes longer and much quicker to write and
/// read.
const MAX_EDGES: usize = 128;

/// Room that is nearly always enough to encode a diff in.
pub(crate) fn usual_size(diff: &PageDiff) -> usize {
    diff.values.lines.len() * (LINE_SIZE + 8) + diff.layers() * USUAL_LAYER_BYTES
}

/// Encodes the layers that are `wanted`, and gives their length and their greatest stamp.
pub(crate) fn encode(diff: &PageDiff, wanted: impl Fn(&Layer) -> bool, out: &mut Vec<u8>) -> (usize, Stamp) {
    let layers = || diff.layers.iter().filter(|layer| wanted(layer));
    put(out, layers().count() as u64);
    let mut last = (Stamp::ZERO, Clock::ZERO);
    for layer in layers() {
        put(out, layer.stamp.0 - last.0.0);
        put(out, zigzag(layer.clock.0.wrapping_sub(last.1.0)));
        put_mask(out, &layer.mask);
        last = layer.order();
    }
    let header = out.len();
    match &diff.layers[..] {
        [only] if wanted(only) => line::pack(&diff.values.lines, only.mask.bits(), out),
        _ => {
            let mut present = Bitmap::EMPTY;
            layers().for_each(|layer| present.add(&layer.mask));
            line::pack(&diff.values.lines, &present.0[diff.values.span()], out);
        }
    }
    (out.len() - header, last.0)
}

/// Decodes into `diff`, reusing its memory. After a failure `diff` is inconsistent, and must be dropped.
pub(crate) fn decode(bytes: &[u8], diff: &mut PageDiff) -> Option<()> {
    let mut input = Input(bytes);
    diff.clock = input.layers(&mut diff.layers)?;
    let (first, lines) = (&mut diff.values.first, &mut diff.values.lines);
    with_union(&diff.layers, |start, present| {
        *first = start;
        line::unpack(input.0, present, lines);
    })
}

/// The length and the greatest stamp of the diff that these bytes would decode to, unless it is empty.
pub(crate) fn inspect(bytes: &[u8], layers: &mut Vec<Layer>) -> Option<(usize, Stamp)> {
    let mut input = Input(bytes);
    input.layers(layers)?;
    with_union(layers, |_, _| ())?;
    Some((input.0.len(), layers.last()?.stamp))
}

/// Shows `visit` the first line and the bits of all the layers' bytes, unless two have one in common.
fn with_union(layers: &[Layer], visit: impl FnOnce(usize, &[u64])) -> Option<()> {
    if let [Layer { mask, .. }] = layers {
        visit(mask.span().start, mask.bits());
        return Some(());
    }
    let mut union = Bitmap::EMPTY;
    for Layer { mask, .. } in layers {
        if mask.meets(&union) {
            return None;
        }
        union.add(mask);
    }
    let span = hull(layers.iter().map(|layer| layer.mask.span()));
    visit(span.start, &union.0[span]);
    Some(())
}

impl Serialize for PageDiff {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut out = Vec::with_capacity(usual_size(self));
        encode(self, |_| true, &mut out);
        serializer.serialize_bytes(&out)
    }
}

impl<'de> Deserialize<'de> for PageDiff {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(Decode)
    }
}

#[inline(always)]
fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn put_mask(out: &mut Vec<u8>, mask: &Mask) {
    let (edges, lines) = (line::count_edges(mask.bits()), mask.span());
    if edges <= MAX_EDGES.min(lines.len() * size_of::<u64>()) {
        put(out, 2 * edges as u64);
        let mut last = 0;
        mask.edges().for_each(|edge| put(out, (edge - std::mem::replace(&mut last, edge)) as u64));
    } else {
        put(out, 2 * lines.len() as u64 + 1);
        put(out, lines.start as u64);
        out.extend(mask.bits().iter().flat_map(|bits| bits.to_le_bytes()));
    }
}

/// Makes differences near zero small, whatever their sign.
fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ (difference >> 63).wrapping_neg()
}

fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

/// What is left to decode. Every method gives `None` for malformed input.
struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.0.split_off(..count)
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    #[inline(always)]
    fn at_most(&mut self, limit: usize) -> Option<usize> {
        usize::try_from(self.number()?).ok().filter(|&number| number <= limit)
    }

    /// Reads a mask in place of an empty one.
    fn mask(&mut self, mask: &mut Mask) -> Option<()> {
        let header = self.at_most(2 * PAGE_SIZE)?;
        let count = header / 2;
        if header % 2 == 1 {
            let (first, mut bitmap) = (self.at_most(LINES.checked_sub(count)?)?, Bitmap::EMPTY);
            let words = self.bytes(count * size_of::<u64>())?.as_chunks().0;
            bitmap.0.iter_mut().zip(words).for_each(|(bits, word)| *bits = u64::from_le_bytes(*word));
            *mask = Mask::new(first, &bitmap.0[..count]);
        } else if count % 2 == 0 {
            let mut end = 0;
            for _ in 0..count / 2 {
                let start = end + self.at_most(PAGE_SIZE - end)?;
                end = start + self.at_most(PAGE_SIZE - start).filter(|&length| length > 0)?;
                mask.push_run(start..end);
            }
        }
        if mask.is_empty() { None } else { Some(()) }
    }

    /// Reads a diff's layers in place of `layers`, and leaves a value for each of their bytes. Gives their greatest clock.
    fn layers(&mut self, layers: &mut Vec<Layer>) -> Option<Clock> {
        let count = self.at_most(PAGE_SIZE.min(self.0.len()))?;
        if layers.capacity() < count {
            // A diff is often merged with the next.
            *layers = Vec::with_capacity(count + 1);
        }
        layers.clear();
        let (mut last, mut greatest, mut len) = (None::<(Stamp, Clock)>, Clock::ZERO, 0);
        for _ in 0..count {
            let (stamp, clock) = last.unwrap_or_default();
            let stamp = Stamp(stamp.0.checked_add(self.number()?)?);
            let clock = Clock(clock.0.wrapping_add(unzigzag(self.number()?)));
            if last.replace((stamp, clock)) >= Some((stamp, clock)) {
                return None;
            }
            greatest = greatest.max(clock);
            let layer = layers.push_mut(Layer { stamp, clock, mask: Mask::default() });
            self.mask(&mut layer.mask)?;
            len += layer.mask.len();
        }
        (len == self.0.len()).then_some(greatest)
    }
}

/// Decodes a whole byte string as a diff.
struct Decode;

impl Visitor<'_> for Decode {
    type Value = PageDiff;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a diff")
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<PageDiff, E> {
        let mut diff = PageDiff::default();
        decode(bytes, &mut diff).map(|()| diff).ok_or_else(|| E::custom("these bytes are not a diff"))
    }
}
