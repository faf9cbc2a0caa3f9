//! Comparing a twin with its page and bringing it up to date, in one pass over both, while others may be storing to the page.
#![allow(unsafe_code, reason = "no reference can be had to memory that other processes change")]

use super::{LINES, differences};
use crate::PageBytes;

/// A bit for each byte in which a twin differed from its page.
#[derive(Debug, PartialEq)]
pub struct Differences(pub(crate) [u64; LINES]);

impl Differences {
    /// Makes `twin` a copy of `now`.
    pub fn renew(twin: &mut PageBytes, now: &PageBytes) -> Self {
        let bits = differences(twin, now);
        *twin = *now;
        Self(bits)
    }

    /// The same, with one load of each byte of `now`. So a store that the bits miss is not in the twin either.
    ///
    /// # Safety
    /// The page must be readable, and aligned.
    pub unsafe fn renew_from(twin: &mut PageBytes, now: *const PageBytes) -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the caller's promise, and the processor has the instructions.
            return unsafe { renew_in_registers(twin, now) };
        }
        // SAFETY: the caller's promise.
        Self::renew(twin, &unsafe { now.read_volatile() })
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
unsafe fn renew_in_registers(twin: &mut PageBytes, now: *const PageBytes) -> Differences {
    use std::arch::x86_64::{__m256i, _mm256_cmpeq_epi8, _mm256_movemask_epi8};
    let (twin, now, mut bits) = (twin.as_mut_ptr().cast::<__m256i>(), now.cast::<__m256i>(), [0; LINES]);
    for (line, bits) in bits.iter_mut().enumerate() {
        for half in 0..2 {
            // SAFETY: both pages have two registers' worth for each line.
            unsafe {
                let (old, new) = (twin.add(2 * line + half), now.add(2 * line + half).read_volatile());
                let same = _mm256_movemask_epi8(_mm256_cmpeq_epi8(old.read_unaligned(), new)) as u32;
                *bits |= u64::from(!same) << (32 * half);
                old.write_unaligned(new);
            }
        }
    }
    Differences(bits)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PAGE_SIZE;
    use proptest::prelude::*;

    #[repr(align(4096))]
    struct Aligned(PageBytes);

    proptest! {
        #[test]
        fn either_way_finds_the_same(stores in proptest::collection::vec((0..PAGE_SIZE, any::<u8>()), 0..3000)) {
            let (mut now, mut fast, mut slow) = (Aligned([7; PAGE_SIZE]), [7; PAGE_SIZE], [7; PAGE_SIZE]);
            stores.into_iter().for_each(|(at, value)| now.0[at] = value);
            // SAFETY: it is a page.
            let found = unsafe { Differences::renew_from(&mut fast, &now.0) };
            prop_assert_eq!(found, Differences::renew(&mut slow, &now.0));
            prop_assert_eq!(fast, now.0);
        }
    }
}
