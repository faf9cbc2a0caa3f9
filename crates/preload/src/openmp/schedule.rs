//! The arithmetic of loops: their iterations, and the chunks that a schedule cuts them into.

use std::ops::Range;

/// Set in a schedule's number when each thread must get its chunks in order, as here it always does.
pub const MONOTONIC: u32 = 1 << 31;

/// The values of a loop's variable. Arithmetic wraps, so that one type serves signed and unsigned loops.
#[derive(Clone, Copy)]
pub struct Iterations {
    start: u64,
    pub end: u64,
    pub step: u64,
    pub count: u64,
}

impl Iterations {
    pub fn signed(start: i64, end: i64, step: i64) -> Self {
        let distance = if (step > 0) == (start < end) { start.abs_diff(end) } else { 0 };
        let count = distance.div_ceil(step.unsigned_abs());
        Self { start: start as u64, end: end as u64, step: step as u64, count }
    }

    pub fn unsigned(upwards: bool, start: u64, end: u64, step: u64) -> Self {
        let count = match upwards {
            true => end.saturating_sub(start).div_ceil(step),
            false => start.saturating_sub(end).div_ceil(step.wrapping_neg()),
        };
        Self { start, end, step, count }
    }

    /// From `first` as far as `last`, which may be of any type.
    pub fn inclusive(first: i128, last: i128, step: i128) -> Self {
        let count = if (last - first) * step.signum() < 0 { 0 } else { (last - first) / step + 1 };
        Self {
            start: first as u64,
            end: (first + count * step) as u64,
            step: step as u64,
            count: count as u64,
        }
    }

    pub fn up_to(end: u64) -> Self {
        Self::unsigned(true, 0, end, 1)
    }

    /// The variable's value in the first of these iterations, and after the last.
    pub fn bounds(&self, iterations: Range<u64>) -> [u64; 2] {
        [iterations.start, iterations.end].map(|index| match index < self.count {
            true => self.start.wrapping_add(index.wrapping_mul(self.step)),
            false => self.end,
        })
    }
}

/// The kinds of schedule, numbered as in `omp_sched_t`.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Static = 1,
    Dynamic,
    Guided,
    Auto,
}

#[derive(Clone, Copy)]
pub struct Schedule {
    pub kind: Kind,
    pub monotonic: bool,
    /// Iterations to a chunk, or 0 for one chunk to each thread.
    pub chunk: u64,
}

impl Schedule {
    pub fn new(kind: Kind, chunk: u64) -> Self {
        let chunk = match kind {
            Kind::Static => chunk,
            Kind::Dynamic | Kind::Guided => chunk.max(1),
            Kind::Auto => 0,
        };
        Self { kind, monotonic: false, chunk }
    }

    /// From an `omp_sched_t`.
    pub fn numbered(number: u32, chunk: u64) -> Option<Self> {
        let kinds = [Kind::Static, Kind::Dynamic, Kind::Guided, Kind::Auto];
        let kind = kinds.into_iter().find(|&kind| kind as u32 == number & !MONOTONIC)?;
        Some(Self { monotonic: number & MONOTONIC != 0, ..Self::new(kind, chunk) })
    }

    /// Whether it leaves us to choose which thread runs a chunk.
    pub fn is_free(self) -> bool {
        matches!(self.kind, Kind::Dynamic | Kind::Guided)
    }
}

/// A loop's iterations, cut up for a team.
#[derive(Clone, Copy)]
pub struct Chunks {
    pub iterations: Iterations,
    pub size: u64,
    pub threads: u64,
}

impl Chunks {
    pub fn count(&self) -> u64 {
        match self.size {
            0 => self.iterations.count.min(self.threads),
            size => self.iterations.count.div_ceil(size),
        }
    }

    /// The [bounds](Iterations::bounds) of some consecutive chunks.
    pub fn bounds(&self, chunks: Range<u64>) -> [u64; 2] {
        let first_of = |chunk: u64| match self.size {
            0 => share(self.iterations.count, self.threads, chunk).start,
            size => chunk.saturating_mul(size),
        };
        self.iterations.bounds(first_of(chunks.start)..first_of(chunks.end))
    }
}

/// One of so many nearly equal parts of `0..count`. The compiler cuts static loops in the same way by itself.
pub fn share(count: u64, parts: u64, part: u64) -> Range<u64> {
    let start_of = |part: u64| (count / parts).saturating_mul(part).saturating_add(part.min(count % parts));
    start_of(part)..start_of(part + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loops_are_counted_in_either_direction_and_at_the_ends_of_their_type() {
        assert_eq!(Iterations::signed(0, 10, 3).count, 4);
        assert_eq!(Iterations::signed(10, 0, -3).count, 4);
        assert_eq!(Iterations::signed(10, 0, 3).count, 0);
        assert_eq!(Iterations::signed(i64::MIN, i64::MAX, 1).count, u64::MAX);
        assert_eq!(Iterations::inclusive(10, 1, -3).count, 4);
        assert_eq!(Iterations::inclusive(1, 0, 3).count, 0);
        assert_eq!(Iterations::unsigned(false, 10, 0, 3u64.wrapping_neg()).count, 4);
    }

    #[test]
    fn chunks_cover_a_loop_without_gaps() {
        for size in [0, 1, 7, 1000] {
            let chunks = Chunks { iterations: Iterations::signed(100, -3, -2), size, threads: 6 };
            let mut next = 100;
            for chunk in 0..chunks.count() {
                let [first, end] = chunks.bounds(chunk..chunk + 1).map(u64::cast_signed);
                assert!(first == next && end < first, "chunk {chunk} of size {size}");
                next = end;
            }
            assert_eq!(next, -3);
        }
    }

    #[test]
    fn the_first_shares_are_the_larger() {
        assert_eq!([0, 1, 2].map(|part| share(8, 3, part)), [0..3, 3..6, 6..8]);
    }
}
