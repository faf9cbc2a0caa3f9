//! All of a run's chance, from its seed.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A seeded source of choices.
#[derive(Debug)]
pub struct Dice(fastrand::Rng);

impl Dice {
    /// Dice that always roll the same for this seed.
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed).fork())
    }

    /// Dice whose rolls do not disturb these.
    pub fn fork(&mut self) -> Self {
        Self(self.0.fork())
    }

    /// True this many times in a hundred.
    pub fn chance(&mut self, percent: u32) -> bool {
        self.0.u32(..100) < percent
    }

    /// Any number in the range.
    pub fn roll(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    /// Any place in a list of this length.
    pub fn index(&mut self, length: usize) -> usize {
        self.0.u64(..length as u64) as usize
    }

    /// One of these. Repeat an option to make it likelier.
    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.index(options.len())].clone()
    }

    /// One of these, if there is any.
    pub fn any<T: Clone>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let options: Vec<T> = options.into_iter().collect();
        (!options.is_empty()).then(|| self.pick(&options))
    }

    /// Any time from none to `most`.
    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.roll(0..=most.as_micros() as u64))
    }

    /// Puts a list in any order.
    pub fn shuffle<T>(&mut self, list: &mut [T]) {
        self.0.shuffle(list);
    }
}
