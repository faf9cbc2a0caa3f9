//! How many consecutive workers each node takes, where machines have different numbers of cores.

use serde::{Deserialize, Serialize};
use std::num::NonZeroU16;

/// They must fit into a control message. A job with more changes from one slot to the next gives every node the first one's number.
const MAX_RUNS: usize = 128;

/// Runs of slots, each with the workers of one of its nodes. It is empty if all nodes take as many.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crews(Vec<(NonZeroU16, NonZeroU16)>);

impl Crews {
    /// From the workers of each slot.
    pub fn new(workers: &[NonZeroU16]) -> Self {
        let length = |run: &[_]| NonZeroU16::new(run.len() as u16).expect("no run is empty");
        let runs = Vec::from_iter(workers.chunk_by(PartialEq::eq).map(|run| (length(run), run[0])));
        Self(if (2..=MAX_RUNS).contains(&runs.len()) { runs } else { Vec::new() })
    }

    /// Whether nodes differ.
    pub fn differ(&self) -> bool {
        !self.0.is_empty()
    }

    /// The places of all nodes together, if they differ.
    pub(super) fn places(&self) -> Option<u64> {
        self.differ().then(|| {
            self.0.iter().map(|(slots, workers)| u64::from(slots.get()) * u64::from(workers.get())).sum()
        })
    }

    /// If they differ: how many crews come before that of a place, when places are dealt round the nodes again and again.
    pub(super) fn turn_of(&self, place: u32) -> Option<u32> {
        let (places, slots) = (self.places()?, self.0.iter().map(|run| u64::from(run.0.get())).sum::<u64>());
        let (mut turn, mut rest) = (u64::from(place) / places * slots, u64::from(place) % places);
        for (slots, workers) in &self.0 {
            let passed = (rest / u64::from(workers.get())).min(slots.get().into());
            (turn, rest) = (turn + passed, rest - passed * u64::from(workers.get()));
            if passed < slots.get().into() {
                break;
            }
        }
        Some(turn as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crews(workers: impl IntoIterator<Item = u16>) -> Crews {
        Crews::new(&Vec::from_iter(workers.into_iter().filter_map(NonZeroU16::new)))
    }

    #[test]
    fn each_node_gets_its_own_number_in_every_pass() {
        let turns = Vec::from_iter((0..11).filter_map(|place| crews([1, 3, 3, 2]).turn_of(place)));
        assert_eq!(turns, [0, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5]);
    }

    #[test]
    fn nodes_that_are_alike_or_change_too_often_have_none() {
        assert!(!crews([4, 4, 4]).differ() && !crews((0..=MAX_RUNS as u16).map(|it| 1 + it % 2)).differ());
    }
}
