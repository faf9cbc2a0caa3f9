//! Storing some of a line's bytes in memory whose other bytes are being stored to meanwhile, so that a blend would lose those.
#![allow(unsafe_code, reason = "no reference can be had to memory that other processes change")]

use super::{LINE_SIZE, Line, single_run};

/// Stores the bytes that `bits` picks, and touches no others.
///
/// # Safety
/// So many lines must be writable at `to`.
pub unsafe fn store(to: *mut u8, from: &[Line], bits: &[u64]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512bw") {
        // SAFETY: the caller's promise, and the processor has the instruction.
        return unsafe { store_masked(to, from, bits) };
    }
    // SAFETY: the caller's promise.
    unsafe { store_bytewise(to, from, bits) }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512bw")]
unsafe fn store_masked(to: *mut u8, from: &[Line], bits: &[u64]) {
    use std::arch::x86_64::{_mm512_loadu_si512, _mm512_mask_storeu_epi8};
    for (index, (line, &bits)) in from.iter().zip(bits).enumerate().filter(|(_, (_, bits))| **bits != 0) {
        // SAFETY: the caller's promise, and a line fills the register.
        unsafe {
            let line = _mm512_loadu_si512(line.as_ptr().cast());
            _mm512_mask_storeu_epi8(to.add(index * LINE_SIZE).cast(), bits, line);
        }
    }
}

/// A diff of floats has a run of two or three bytes in each. To copy those run by run takes several times as long as this.
unsafe fn store_bytewise(to: *mut u8, from: &[Line], bits: &[u64]) {
    for (index, (line, &bits)) in from.iter().zip(bits).enumerate().filter(|(_, (_, bits))| **bits != 0) {
        // SAFETY: the caller's promise, and neither a copy nor a byte's store goes beyond its destination.
        unsafe {
            let to = to.add(index * LINE_SIZE);
            if let Some(run) = single_run(bits) {
                to.add(run.start).copy_from_nonoverlapping(line[run.clone()].as_ptr(), run.len());
                continue;
            }
            let mut left = bits;
            while left != 0 {
                let offset = left.trailing_zeros() as usize;
                to.add(offset).write(line[offset]);
                left &= left - 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn either_way_stores_what_a_blend_would(old: [u8; 64], new: [u8; 64], ragged: u64, shifts in (0..=64u32, 0..=64u32)) {
            let run = u64::MAX.unbounded_shl(shifts.0).unbounded_shr(shifts.1);
            let (bits, mut blended) = ([ragged, 0, run, ragged & run, u64::MAX], [old; 6]);
            super::super::portable::blend(&mut blended, &[new; 5], &bits);
            for way in [store, store_bytewise] {
                let mut stored = [old; 6];
                // SAFETY: there are lines enough.
                unsafe { way(stored.as_mut_ptr().cast(), &[new; 5], &bits) };
                prop_assert_eq!(stored, blended);
            }
        }
    }
}
