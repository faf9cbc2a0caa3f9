//! The oldest version of a cell that a reader may still be shown.

use crate::chaos::record::Version;
use std::collections::HashMap;
use std::hash::Hash;

/// For each key, the newest version known to be saved before each point of some order.
pub struct Floors<K>(HashMap<K, Vec<(u64, Version)>>);

impl<K: Hash + Eq> Floors<K> {
    /// From facts of the form "under this key, this version was saved by this point".
    pub fn new(facts: impl Iterator<Item = (K, u64, Version)>) -> Self {
        let mut steps: HashMap<K, Vec<_>> = HashMap::new();
        for (key, point, version) in facts {
            steps.entry(key).or_default().push((point, version));
        }
        for steps in steps.values_mut() {
            steps.sort_by_key(|&(point, _)| point);
            steps.dedup_by(|later, earlier| later.1.number <= earlier.1.number);
        }
        Self(steps)
    }

    /// A version that was saved before `point`, and that `seen` is neither equal to nor later than.
    pub fn missed(&self, key: &K, point: u64, seen: Version) -> Option<Version> {
        let steps = self.0.get(key)?;
        let &(_, floor) = steps[..steps.partition_point(|&(saved, _)| saved < point)].last()?;
        (seen.number <= floor.number && seen != floor).then_some(floor)
    }
}
