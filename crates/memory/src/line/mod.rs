//! Sixty-four bytes at a time: a line of a page, and the one word of bits that picks bytes out of it.

/// Makes each function a safe method of a proof that the processor has these features.
#[cfg(target_arch = "x86_64")]
macro_rules! operations {
    ($proof:ident, $features:literal;
     $(fn $name:ident($($parameter:ident: $type:ty),*) $(-> $result:ty)? $body:block)*) => {
        impl $proof {$(
            pub fn $name(self, $($parameter: $type),*) $(-> $result)? {
                #[target_feature(enable = $features)]
                fn $name($($parameter: $type),*) $(-> $result)? $body
                // SAFETY: `self` comes only from `detect`.
                unsafe { $name($($parameter),*) }
            }
        )*}
    };
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;
mod store;

pub use store::store;

use crate::{PAGE_SIZE, PageBytes};

/// Bytes in a line: one for each bit of a `u64`.
pub const LINE_SIZE: usize = 64;
/// Lines in a page.
pub const LINES: usize = PAGE_SIZE / LINE_SIZE;

/// An aligned part of a page.
pub type Line = [u8; LINE_SIZE];

/// A line of zeroes.
pub const BLANK: Line = [0; LINE_SIZE];

const LOW_BITS: u64 = 0x0101_0101_0101_0101;

/// A page as its lines.
pub fn of(page: &PageBytes) -> &[Line] {
    page.as_chunks().0
}

/// A page as its lines, to be written.
pub fn of_mut(page: &mut PageBytes) -> &mut [Line] {
    page.as_chunks_mut().0
}

/// The lowest bit of each byte of `word` that is not zero.
fn nonzero_bytes(word: u64) -> u64 {
    const SEVEN_BITS: u64 = 0x7f * LOW_BITS;
    (((word & SEVEN_BITS) + SEVEN_BITS) | word) >> 7 & LOW_BITS
}

/// `bits`, widened to every aligned 8-byte word that it touches.
pub fn whole_words(bits: u64) -> u64 {
    nonzero_bytes(bits) * 0xff
}

/// The bits of a line at which runs start or end. `carry` is the last bit of the line before, and then of this one.
#[inline(always)]
pub fn edges(bits: u64, carry: &mut u64) -> u64 {
    bits ^ (bits << 1 | std::mem::replace(carry, bits >> 63))
}

/// The bytes that `bits` picks, if they have no gap.
#[inline(always)]
fn single_run(bits: u64) -> Option<std::ops::Range<usize>> {
    let start = bits.trailing_zeros();
    let end = start + bits.unbounded_shr(start).trailing_ones();
    (bits.unbounded_shr(end) == 0).then_some(start as usize..end as usize)
}

/// Splits one byte for each of `bits` off the front.
#[inline(always)]
fn take<'a>(packed: &mut &'a [u8], bits: u64) -> &'a [u8] {
    packed.split_off(..bits.count_ones() as usize).expect("there is a byte for each bit")
}

/// Does an operation in the fastest way that this processor has.
macro_rules! fastest {
    ($operation:ident($($argument:expr),*)) => {{
        #[cfg(target_arch = "x86_64")]
        if let Some(processor) = avx512::Avx512::detect() {
            return processor.$operation($($argument),*);
        } else if let Some(processor) = avx2::Avx2::detect() {
            return processor.$operation($($argument),*);
        }
        portable::$operation($($argument),*)
    }};
}

/// Starts to bring these values into the processor's cache, all at once.
pub fn prefetch<T>(values: &[T]) {
    #[cfg(target_arch = "x86_64")]
    for value in values.iter().step_by(LINE_SIZE.div_ceil(size_of::<T>())) {
        #[allow(unsafe_code, reason = "an instruction that only some processors have")]
        // SAFETY: every x86-64 has it, and it changes nothing that a program can see.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(
                std::ptr::from_ref(value).cast(),
            )
        }
    }
}

/// A bit for each byte in which two pages differ.
pub fn differences(one: &PageBytes, other: &PageBytes) -> [u64; LINES] {
    fastest!(differences(one, other))
}

/// Sets a bit for each byte in which `new` differs from `old`. Leaves only those bytes of `new` in `old`, among zeroes.
pub fn take_differences(old: &mut [Line], new: &[Line], bits: &mut [u64]) {
    fastest!(take_differences(old, new, bits))
}

/// How many bits are set.
pub fn count(bits: &[u64]) -> usize {
    fastest!(count(bits))
}

/// How often runs of set bits start or end.
pub fn count_edges(bits: &[u64]) -> usize {
    fastest!(count_edges(bits))
}

/// Copies the bytes that `bits` picks, and no others. Here and below, each line has one word of `bits`.
pub fn blend(to: &mut [Line], from: &[Line], bits: &[u64]) {
    fastest!(blend(to, from, bits))
}

/// Appends the bytes that `bits` picks.
pub fn pack(lines: &[Line], bits: &[u64], out: &mut Vec<u8>) {
    fastest!(pack(lines, bits, out))
}

/// The inverse of [`pack`]: `packed` has one byte for each of `bits`. It replaces `lines`.
pub fn unpack(packed: &[u8], bits: &[u64], lines: &mut Vec<Line>) {
    if lines.capacity() < bits.len() {
        *lines = Vec::with_capacity(bits.len());
    }
    lines.clear();
    fastest!(unpack(packed, bits, lines))
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Checks one way against the portable one, if this processor has it.
    macro_rules! agrees {
        ($name:ident, $proof:ty) => { proptest! {
            #[test]
            fn $name(
                one: [u8; 64], other: [u8; 64], ragged: u64, shifts in (0..=64u32, 0..=64u32), index in 0..LINES,
            ) {
                let Some(way) = <$proof>::detect() else { return Ok(()) };
                let run = u64::MAX.unbounded_shl(shifts.0).unbounded_shr(shifts.1);
                let bits = [ragged, run, ragged & run, u64::MAX];
                prop_assert_eq!(way.count(&bits), portable::count(&bits));
                prop_assert_eq!(way.count_edges(&bits), portable::count_edges(&bits));

                let mut before = [0; PAGE_SIZE];
                of_mut(&mut before)[index..].fill(one);
                let (mut fast, mut slow) = (before, before);
                way.blend(&mut of_mut(&mut fast)[index..], &[other; 4], &bits);
                portable::blend(&mut of_mut(&mut slow)[index..], &[other; 4], &bits);
                prop_assert_eq!(fast, slow);
                prop_assert_eq!(way.differences(&before, &fast), portable::differences(&before, &fast));

                let new = [other, one, of(&fast)[index]];
                let (mut fast, mut slow) = (([one; 3], [0; 3]), ([one; 3], [0; 3]));
                way.take_differences(&mut fast.0, &new, &mut fast.1);
                portable::take_differences(&mut slow.0, &new, &mut slow.1);
                prop_assert_eq!(fast, slow);

                let (mut fast, mut slow) = (vec![7], vec![7]);
                way.pack(&[one, other, one, other], &bits, &mut fast);
                portable::pack(&[one, other, one, other], &bits, &mut slow);
                prop_assert_eq!(&fast, &slow);
                let (packed, mut fast, mut slow) = (&fast[1..], Vec::new(), Vec::new());
                way.unpack(packed, &bits, &mut fast);
                portable::unpack(packed, &bits, &mut slow);
                prop_assert_eq!(fast, slow);
            }
        }};
    }

    agrees!(avx2_agrees_with_the_portable_way, avx2::Avx2);
    agrees!(avx512_agrees_with_the_portable_way, avx512::Avx512);
}
