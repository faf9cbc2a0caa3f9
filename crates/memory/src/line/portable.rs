//! The operations on lines, a word at a time, for any processor.

use super::{BLANK, LINE_SIZE, LINES, Line, edges, nonzero_bytes, of, single_run, take};
use crate::PageBytes;

/// For each set of eight bits, the word whose matching bytes are all ones.
const SPREAD: [u64; 256] = {
    let mut table = [0; 256];
    let mut bits = 1_usize;
    while bits < table.len() {
        table[bits] = table[bits & (bits - 1)] | 0xff << (8 * bits.trailing_zeros());
        bits += 1;
    }
    table
};

fn words(line: &Line) -> impl Iterator<Item = u64> {
    line.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
}

pub fn differences(one: &PageBytes, other: &PageBytes) -> [u64; LINES] {
    std::array::from_fn(|index| differences_in_line(&of(one)[index], &of(other)[index]))
}

pub fn take_differences(old: &mut [Line], new: &[Line], bits: &mut [u64]) {
    for ((old, new), bits) in old.iter_mut().zip(new).zip(bits) {
        *bits = differences_in_line(old, new);
        *old = BLANK;
        blend_line(old, new, *bits);
    }
}

fn differences_in_line(one: &Line, other: &Line) -> u64 {
    /// Multiplying by this gathers the lowest bit of every byte in the top byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    if words(one).zip(words(other)).fold(0, |any, (a, b)| any | (a ^ b)) == 0 {
        return 0;
    }
    let changed = words(one).zip(words(other)).map(|(a, b)| nonzero_bytes(a ^ b).wrapping_mul(GATHER) >> 56);
    changed.enumerate().fold(0, |bits, (index, eight)| bits | eight << (8 * index))
}

pub fn count(bits: &[u64]) -> usize {
    bits.iter().map(|word| word.count_ones() as usize).sum()
}

/// It is inlined into the other ways, where counting is one instruction.
#[inline(always)]
pub fn count_edges(bits: &[u64]) -> usize {
    let mut carry = 0;
    bits.iter().map(|&word| edges(word, &mut carry).count_ones() as usize).sum::<usize>() + carry as usize
}

pub fn blend(to: &mut [Line], from: &[Line], bits: &[u64]) {
    to.iter_mut().zip(from).zip(bits).for_each(|((to, from), &bits)| blend_line(to, from, bits));
}

fn blend_line(to: &mut Line, from: &Line, bits: u64) {
    match bits {
        0 => {}
        u64::MAX => *to = *from,
        _ => {
            for ((to, from), eight) in
                to.as_chunks_mut().0.iter_mut().zip(words(from)).zip(bits.to_le_bytes())
            {
                let picked = SPREAD[usize::from(eight)];
                *to = (u64::from_le_bytes(*to) & !picked | from & picked).to_le_bytes();
            }
        }
    }
}

pub fn pack(lines: &[Line], bits: &[u64], out: &mut Vec<u8>) {
    lines.iter().zip(bits).for_each(|(line, &bits)| pack_line(line, bits, out));
}

fn pack_line(line: &Line, mut bits: u64, out: &mut Vec<u8>) {
    if let Some(run) = single_run(bits) {
        return out.extend_from_slice(&line[run]);
    }
    let mut packed = BLANK;
    let count = bits.count_ones() as usize;
    for byte in &mut packed[..count] {
        *byte = line[bits.trailing_zeros() as usize % LINE_SIZE];
        bits &= bits - 1;
    }
    out.extend_from_slice(&packed[..count]);
}

pub fn unpack(mut packed: &[u8], bits: &[u64], lines: &mut Vec<Line>) {
    lines.extend(bits.iter().map(|&bits| unpack_line(take(&mut packed, bits), bits)));
}

fn unpack_line(packed: &[u8], mut bits: u64) -> Line {
    let mut line = BLANK;
    if let Some(run) = single_run(bits) {
        line[run].copy_from_slice(packed);
        return line;
    }
    for &byte in packed {
        line[bits.trailing_zeros() as usize % LINE_SIZE] = byte;
        bits &= bits - 1;
    }
    line
}
