//! The arithmetic of the tally: CRC-32 without its two inversions, which is linear over XOR.

use crc32fast::Hasher;
use std::ops::Range;

/// A write that a death cuts short, or that a machine has flushed only in part, has changed whole pages.
pub const PAGE_BYTES: u64 = 4 << 10;
/// Each independent change that may be in or out halves what a sum proves. With this many, one wrong page in a million passes.
pub(super) const MOST_DOUBTS: usize = 12;

/// The checksum of some bytes. That of two runs' XOR is the XOR of theirs, and zeroes before them add nothing.
pub fn sum(bytes: &[u8]) -> u32 {
    let mut hasher = Hasher::new_with_initial(!0);
    hasher.update(bytes);
    !hasher.finalize()
}

/// From the sum of some bytes to that of the same with so many zeroes after them.
pub(super) fn shifted(sum: u32, zeroes: u64) -> u32 {
    let mut hasher = Hasher::new_with_initial(sum);
    hasher.combine(&Hasher::new_with_initial_len(0, zeroes));
    hasher.finalize()
}

/// Cuts some bytes of a file at the borders of its pages.
pub fn pages_of(bytes: &Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> + use<> {
    let bytes = bytes.clone();
    let pages = bytes.start / PAGE_BYTES..if bytes.is_empty() { 0 } else { bytes.end.div_ceil(PAGE_BYTES) };
    pages.map(move |page| (page, part_of(&bytes, page)))
}

/// The sum of each page's part of some bytes, which lie in a file from this offset on.
pub fn sums(start: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, u32)> {
    let within = move |part: Range<u64>| (part.start - start) as usize..(part.end - start) as usize;
    pages_of(&(start..start + bytes.len() as u64)).map(move |(page, part)| (page, sum(&bytes[within(part)])))
}

/// Those of some bytes of a file that lie in one page.
pub(super) fn part_of(bytes: &Range<u64>, page: u64) -> Range<u64> {
    let clamp = |offset: u64| offset.clamp(page * PAGE_BYTES, (page + 1) * PAGE_BYTES);
    clamp(bytes.start)..clamp(bytes.end)
}

/// Whether some of these `changes` add up to the `wanted` sum, and at `most` so many of them are independent.
pub(super) fn can_make(changes: impl IntoIterator<Item = u32>, most: usize, wanted: u32) -> bool {
    let reduce = |basis: &[u32], change: u32| basis.iter().fold(change, |rest, it| rest.min(rest ^ it));
    let mut basis = Vec::new();
    for change in changes {
        let rest = reduce(&basis, change);
        basis.extend((rest != 0).then_some(rest));
    }
    wanted == 0 || basis.len() <= most && reduce(&basis, wanted) == 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn sums_add_up_as_bytes_do(pairs in vec(any::<(u8, u8)>(), 0..300), lead in 0..99usize, trail in 0..5000usize) {
            let (old, new): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
            let both = Vec::from_iter(pairs.iter().map(|it| it.0 ^ it.1));
            let page = [vec![0; lead], both, vec![0; trail]].concat();
            prop_assert_eq!(shifted(sum(&old) ^ sum(&new), trail as u64), sum(&page));
        }

        #[test]
        fn just_the_sums_of_subsets_can_be_made(changes in vec(0..256u32, 0..7), wanted in 0..256u32) {
            let of = |subset: usize| (0..changes.len()).filter(|it| subset >> it & 1 == 1).fold(0, |sum, it| sum ^ changes[it]);
            prop_assert_eq!(can_make(changes.iter().copied(), MOST_DOUBTS, wanted), (0..1 << changes.len()).any(|it| of(it) == wanted));
        }
    }

    #[test]
    fn too_many_doubts_prove_nothing() {
        assert!(can_make((0..MOST_DOUBTS).map(|bit| 1 << bit), MOST_DOUBTS, 5));
        assert!(!can_make((0..=MOST_DOUBTS).map(|bit| 1 << bit), MOST_DOUBTS, 5));
    }
}
