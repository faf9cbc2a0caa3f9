//! The operations on lines with AVX2, where a line is two registers. Ragged lines are packed a word at a time.
#![allow(unsafe_code, reason = "instructions that only some processors have")]

use super::{BLANK, LINE_SIZE, LINES, Line, of, single_run, take};
use crate::PageBytes;
use std::arch::x86_64::*;
use std::mem::transmute;

/// Proof that this processor has the instructions.
#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        // It implies the other features that are used here.
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }
}

const WORD: usize = size_of::<u64>();

/// For each set of eight bits, the shuffle that brings the bytes picked to the front, and the one that takes them back.
const SHUFFLES: [([u8; WORD], [u8; WORD]); 256] = {
    const ZERO: u8 = 0x80;
    let mut table = [([ZERO; WORD], [ZERO; WORD]); 256];
    let mut index = 0;
    while index < table.len() * WORD {
        let (bits, place) = (index / WORD, index % WORD);
        if bits >> place & 1 == 1 {
            let rank = (bits & ((1 << place) - 1)).count_ones() as usize;
            (table[bits].0[rank], table[bits].1[place]) = (place as u8, rank as u8);
        }
        index += 1;
    }
    table
};

#[inline(always)]
fn load(line: &Line) -> [__m256i; 2] {
    // SAFETY: both are 64 plain bytes.
    unsafe { transmute(*line) }
}

#[inline(always)]
fn store(registers: [__m256i; 2]) -> Line {
    // SAFETY: both are 64 plain bytes.
    unsafe { transmute(registers) }
}

#[inline]
#[target_feature(enable = "avx2")]
fn differences_in_line(one: &Line, other: &Line) -> u64 {
    let (one, other) = (load(one), load(other));
    let same =
        |half: usize| u64::from(_mm256_movemask_epi8(_mm256_cmpeq_epi8(one[half], other[half])) as u32);
    !(same(0) | same(1) << 32)
}

#[inline]
#[target_feature(enable = "avx2")]
fn blend_line(to: &Line, from: &Line, bits: u64) -> Line {
    const EVERY_BYTE: i64 = 0x0101_0101_0101_0101;
    let (to, from, own_bit) = (load(to), load(from), _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64));
    let own_byte = _mm256_setr_epi64x(0, EVERY_BYTE, 2 * EVERY_BYTE, 3 * EVERY_BYTE);
    let blend = |half: usize| {
        let spread = _mm256_shuffle_epi8(_mm256_set1_epi32((bits >> (32 * half)) as i32), own_byte);
        _mm256_blendv_epi8(
            to[half],
            from[half],
            _mm256_cmpeq_epi8(_mm256_and_si256(spread, own_bit), own_bit),
        )
    };
    store([blend(0), blend(1)])
}

/// Shuffles the first word of `bytes`.
#[inline]
#[target_feature(enable = "avx2")]
fn shuffle(bytes: &[u8], order: [u8; WORD]) -> [u8; WORD] {
    let register = |word| _mm_cvtsi64_si128(i64::from_le_bytes(word));
    let word = *bytes.first_chunk().expect("there is a word");
    _mm_cvtsi128_si64(_mm_shuffle_epi8(register(word), register(order))).to_le_bytes()
}

operations! {
    Avx2, "avx2,popcnt";

    fn differences(one: &PageBytes, other: &PageBytes) -> [u64; LINES] {
        let mut bits = [0; LINES];
        for ((bits, one), other) in bits.iter_mut().zip(of(one)).zip(of(other)) {
            *bits = differences_in_line(one, other);
        }
        bits
    }

    fn take_differences(old: &mut [Line], new: &[Line], bits: &mut [u64]) {
        for ((old, new), bits) in old.iter_mut().zip(new).zip(bits) {
            *bits = differences_in_line(old, new);
            *old = blend_line(&BLANK, new, *bits);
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
            *to = if bits == u64::MAX { *from } else { blend_line(to, from, bits) };
        }
    }

    fn pack(lines: &[Line], bits: &[u64], out: &mut Vec<u8>) {
        for (line, &bits) in lines.iter().zip(bits).filter(|(_, bits)| **bits != 0) {
            if bits == u64::MAX {
                out.extend_from_slice(line);
            } else if let Some(run) = single_run(bits) {
                out.extend_from_slice(&line[run]);
            } else {
                let (mut packed, mut count) = (BLANK, 0);
                for (word, eight) in line.chunks_exact(WORD).zip(bits.to_le_bytes()) {
                    packed[count..][..WORD].copy_from_slice(&shuffle(word, SHUFFLES[usize::from(eight)].0));
                    count += eight.count_ones() as usize;
                }
                out.extend_from_slice(&packed);
                out.truncate(out.len() - LINE_SIZE + count);
            }
        }
    }

    fn unpack(packed: &[u8], bits: &[u64], lines: &mut Vec<Line>) {
        let mut rest = packed;
        for &bits in bits {
            let own = take(&mut rest, bits);
            let line = lines.push_mut(own.first_chunk().copied().unwrap_or(BLANK));
            if bits == 0 || bits == u64::MAX {
                continue;
            }
            if let Some(run) = single_run(bits) {
                line[run].copy_from_slice(own);
                continue;
            }
            let (mut padded, mut count) = (BLANK, 0);
            padded[..own.len()].copy_from_slice(own);
            for (word, eight) in line.chunks_exact_mut(WORD).zip(bits.to_le_bytes()) {
                word.copy_from_slice(&shuffle(&padded[count..], SHUFFLES[usize::from(eight)].1));
                count += eight.count_ones() as usize;
            }
        }
    }
}
