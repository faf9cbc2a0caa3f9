//! The choices of one seed.

use crate::Feature;

/// A seeded source of choices, which also knows what may not be chosen.
pub struct Dice {
    random: fastrand::Rng,
    without: Vec<Feature>,
}

impl Dice {
    pub fn new(seed: u64, without: &[Feature]) -> Self {
        Self { random: fastrand::Rng::with_seed(seed), without: without.to_vec() }
    }

    pub fn allows(&self, feature: Feature) -> bool {
        !self.without.contains(&feature)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.random.usize(..limit)
    }

    /// A number from `least` to `most`, both included.
    pub fn between(&mut self, least: usize, most: usize) -> usize {
        self.random.usize(least..=most)
    }

    pub fn percent(&mut self, chance: usize) -> bool {
        self.below(100) < chance
    }

    /// One of `choices`. Repeating one makes it likelier.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// A size from 1 up to one of `limits`.
    pub fn up_to_one_of(&mut self, limits: &[usize]) -> usize {
        let limit = self.pick(limits);
        self.between(1, limit)
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        self.random.shuffle(items);
    }

    /// A style of `pattern.h`, by its number.
    pub fn style(&mut self) -> usize {
        self.pick(&[0, 0, 0, 1, 2, 3, 4, 5, 6])
    }
}
