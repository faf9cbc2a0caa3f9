//! What one thread has heard of the chunks that each has left.
//!
//! A line only overstates, until its thread steals again. The victim of that steal raises the thief's line as it lowers its own,
//! and whole censuses are merged. So one that shows no chunks has missed no steal, unless a victim has forgotten the loop.

use super::{Earnings, Shape};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::time::Duration;

/// A line for each thread of a team.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    lines: Vec<Line>,
    /// The longest that any thief has computed on stolen chunks, and that any has waited for their pages.
    pub(super) gain: Duration,
    pub(super) loss: Duration,
    /// Whether the last thread may still have the final chunk.
    has_final: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Line {
    steals: u32,
    left: u64,
}

impl Census {
    pub(super) fn new(shape: Shape) -> Self {
        let line = |thread| Line { steals: 0, left: shape.block(thread).end - shape.block(thread).start };
        Self {
            lines: (0..shape.threads).map(line).collect(),
            gain: Duration::ZERO,
            loss: Duration::ZERO,
            has_final: true,
        }
    }

    /// Keeps the later of this and what it has.
    pub(super) fn note(&mut self, thread: u32, steals: u32, left: u64) {
        let line = &mut self.lines[thread as usize];
        *line = std::cmp::max_by_key(*line, Line { steals, left }, |it| (it.steals, Reverse(it.left)));
    }

    pub(super) fn merge(&mut self, other: &Self) {
        (0..).zip(&other.lines).for_each(|(thread, line)| self.note(thread, line.steals, line.left));
        self.has_final &= other.has_final;
        (self.gain, self.loss) = (self.gain.max(other.gain), self.loss.max(other.loss));
    }

    pub(super) fn note_earnings(&mut self, Earnings { computed, waited }: Earnings) {
        (self.gain, self.loss) = (self.gain.max(computed), self.loss.max(waited));
    }

    pub(super) fn note_steal(&mut self, thief: u32, chunks: u64) {
        self.note(thief, self.lines[thief as usize].steals + 1, chunks);
    }

    pub(super) fn note_final_taken(&mut self) {
        self.has_final = false;
    }

    pub(super) fn note_gone(&mut self, thread: u32) {
        self.note(thread, u32::MAX, 0);
        self.has_final &= thread as usize != self.lines.len() - 1;
    }

    pub(super) fn left_at(&self, thread: u32) -> u64 {
        self.lines[thread as usize].left
    }

    pub(super) fn has_final(&self) -> bool {
        self.has_final
    }

    /// The threads that may have chunks, and the most that each has.
    pub(super) fn holders(&self) -> impl Iterator<Item = (u32, u64)> {
        (0..).zip(&self.lines).map(|(thread, line)| (thread, line.left)).filter(|&(_, left)| left > 0)
    }
}
