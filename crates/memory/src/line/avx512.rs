//! The operations on lines with AVX-512, where a line is one register and each takes one instruction.
//!
//! It matters for arrays of floats, whose diffs are ragged: their high bytes often stay the same.
#![allow(unsafe_code, reason = "instructions that only some processors have")]

use super::{LINE_SIZE, LINES, Line, of, take};
use crate::PageBytes;
use std::arch::x86_64::*;
use std::mem::transmute;

/// Proof that this processor has the instructions.
#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        // It implies the other features that are used here.
        is_x86_feature_detected!("avx512vbmi2").then_some(Self(()))
    }
}

#[inline(always)]
fn load(line: &Line) -> __m512i {
    // SAFETY: both are 64 plain bytes.
    unsafe { transmute(*line) }
}

#[inline(always)]
fn store(register: __m512i) -> Line {
    // SAFETY: both are 64 plain bytes.
    unsafe { transmute(register) }
}

operations! {
    Avx512, "avx512bw,avx512vbmi2,popcnt";

    fn differences(one: &PageBytes, other: &PageBytes) -> [u64; LINES] {
        let mut bits = [0; LINES];
        for ((bits, one), other) in bits.iter_mut().zip(of(one)).zip(of(other)) {
            *bits = _mm512_cmpneq_epi8_mask(load(one), load(other));
        }
        bits
    }

    fn take_differences(old: &mut [Line], new: &[Line], bits: &mut [u64]) {
        for ((old, new), bits) in old.iter_mut().zip(new).zip(bits) {
            *bits = _mm512_cmpneq_epi8_mask(load(old), load(new));
            *old = store(_mm512_maskz_mov_epi8(*bits, load(new)));
        }
    }

    fn count(bits: &[u64]) -> usize {
        bits.iter().map(|word| word.count_ones() as usize).sum()
    }

    fn count_edges(bits: &[u64]) -> usize {
        super::portable::count_edges(bits)
    }

    fn blend(to: &mut [Line], from: &[Line], bits: &[u64]) {
        for ((to, from), &bits) in to.iter_mut().zip(from).zip(bits).filter(|(_, bits)| **bits != 0) {
            *to = store(_mm512_mask_blend_epi8(bits, load(to), load(from)));
        }
    }

    fn pack(lines: &[Line], bits: &[u64], out: &mut Vec<u8>) {
        for (line, &bits) in lines.iter().zip(bits) {
            out.extend_from_slice(&store(_mm512_maskz_compress_epi8(bits, load(line))));
            out.truncate(out.len() - LINE_SIZE + bits.count_ones() as usize);
        }
    }

    fn unpack(packed: &[u8], bits: &[u64], lines: &mut Vec<Line>) {
        let mut rest = packed;
        for &bits in bits {
            // SAFETY: it reads one byte for each bit.
            lines.push(store(unsafe { _mm512_maskz_expandloadu_epi8(bits, take(&mut rest, bits).as_ptr().cast()) }));
        }
    }
}
