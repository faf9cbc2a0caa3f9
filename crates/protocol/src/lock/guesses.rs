//! Guessing which locks a worker will take next, so that their tokens are here before it asks.
//!
//! A program that goes through an array of locks misses tokens at even distances. Each miss costs a round trip, and a
//! wrong guess takes a token from a node that may want it again. So guesses begin with the third miss of a run, and
//! grow with its length. If a run starts like the one before, as the rows of a grid do, it is taken to be as long. So is
//! one that only starts near it.

use crate::LockId;
use lockclock_memory::{Address, Page};

/// Misses at even distances that make a run.
const LEAST_RUN: u64 = 3;
/// The next row of a grid starts within so many times the length of a run.
const ROW_RUNS: u64 = 64;

/// One worker's latest run of locks whose tokens were not here, or were here only on a guess.
#[derive(Default)]
pub(super) struct Guesses {
    last: u64,
    step: i64,
    length: u64,
    /// The number of locks in the run that have been taken or guessed.
    reach: u64,
    /// The step and the length of the last run.
    earlier: (i64, u64),
}

impl Guesses {
    /// The worker has missed a token. Gives the locks to ask for, which lie at most `most` steps ahead.
    pub fn note_miss(&mut self, lock: LockId, most: u64) -> impl Iterator<Item = LockId> + use<> {
        let (at, step) = (lock.0.0, lock.0.0.wrapping_sub(self.last) as i64);
        if step == self.step {
            self.length += 1;
        } else if step != 0 {
            let has_ended_run = self.length >= LEAST_RUN;
            if has_ended_run {
                self.earlier = (self.step, self.length);
            }
            let is_next_row =
                has_ended_run && step.unsigned_abs() / ROW_RUNS / self.length < self.step.unsigned_abs();
            (self.step, self.length, self.reach) = if is_next_row { (self.step, 1, 0) } else { (step, 2, 0) };
        }
        self.last = at;
        let (length, ahead) = (self.length, if step == 0 { 0 } else { self.ahead().min(most) });
        let step = self.step;
        let first = self.reach.saturating_sub(length) + 1;
        self.reach = self.reach.max(length + ahead);
        let nth = move |steps: u64| at.checked_add_signed(step.checked_mul(steps as i64)?).map(Address);
        (first..=ahead).map_while(nth).take_while(|address| address.page() < Page::END).map(LockId)
    }

    fn ahead(&self) -> u64 {
        let expected = if self.earlier.0 == self.step { self.earlier.1 } else { 0 };
        match expected.checked_sub(self.length) {
            Some(left) => left,
            None if self.length >= LEAST_RUN => 2 * (self.length - expected),
            None => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn guessed(guesses: &mut Guesses, misses: impl IntoIterator<Item = u64>) -> Vec<u64> {
        misses
            .into_iter()
            .flat_map(|at| guesses.note_miss(LockId(Address(at)), 4))
            .map(|lock| lock.0.0)
            .collect()
    }

    #[test]
    fn a_second_row_is_guessed_whole_and_a_distant_one_from_its_second_lock() {
        let mut guesses = Guesses::default();
        assert_eq!(guessed(&mut guesses, [100, 110, 120, 130]), [130, 140, 150, 160, 170]);
        assert_eq!(guessed(&mut guesses, [500]), [510, 520, 530]);
        assert_eq!(guessed(&mut guesses, [510, 520, 530, 9000, 9000]), []);
        assert_eq!(guessed(&mut guesses, [9010]), [9020, 9030]);
        assert_eq!(guessed(&mut guesses, [70]), []);
    }
}
