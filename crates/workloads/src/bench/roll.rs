//! The roll call, by which the living share out the audit, and work that the dead have left undone.

use super::Error;
use std::cell::Cell;
use std::ops::Range;

/// A number of sections.
pub type Count = u64;

/// The workers that are alive, in the order of their ranks, and the sections that each ran.
pub struct Roll {
    living: Vec<(u32, Count)>,
    mine: usize,
}

impl Roll {
    /// Includes a barrier. Gives nothing if a worker died since the last one. Each call needs a new name.
    pub fn call(name: &str, sections: Count) -> Result<Option<Self>, Error> {
        let (rank, ranks) = (lockclock::rank(), lockclock::ranks());
        let answers: &[Cell<u64>] = lockclock::shared_slice(&format!("bench roll {name}"), ranks as usize)?;
        answers[rank as usize].set(sections + 1);
        if lockclock::barrier().is_err() {
            return Ok(None);
        }
        let living: Vec<_> = (0..)
            .zip(answers)
            .filter_map(|(rank, answer)| Some((rank, answer.get().checked_sub(1)?)))
            .collect();
        let mine = living.partition_point(|&(other, _)| other < rank);
        Ok(Some(Self { living, mine }))
    }

    pub fn answered(&self, rank: u32) -> bool {
        self.living.binary_search_by_key(&rank, |&(rank, _)| rank).is_ok()
    }

    pub fn is_led_by_me(&self) -> bool {
        self.mine == 0
    }

    /// The next living worker's rank and sections.
    pub fn neighbour(&self) -> (u32, Count) {
        self.living[(self.mine + 1) % self.living.len()]
    }

    /// Which of so many equal groups of the living this worker is in.
    pub fn my_group(&self, groups: usize) -> usize {
        self.mine * groups / self.living.len()
    }

    /// This worker's part of `0..items`.
    pub fn my_share(&self, items: usize) -> Range<usize> {
        self.mine * items / self.living.len()..(self.mine + 1) * items / self.living.len()
    }
}
