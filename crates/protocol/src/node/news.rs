//! How often each node's threads have had news from outside the job's memory, as far as this node knows.
//!
//! A file that two machines share carries no reading of the program's clock. So a thread that has looked at one must set its clock by
//! `main`'s before it reads it, and so must any thread that the program has ordered after that look.
//!
//! Why it is safe. The counts are a vector clock. Those that have grown go ahead of the next message to each member, so a look
//! raises a count at every node that comes after it, and does so only once. One count for all would miss the second of two looks that
//! are concurrent, and a bare flag would echo for ever.

use crate::NodeId;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct NewsCounts {
    /// Each count, with the version that raised it.
    counts: BTreeMap<NodeId, (u64, u64)>,
    version: u64,
}

impl NewsCounts {
    /// Gives whether that is more than was known.
    pub fn note(&mut self, node: NodeId, count: u64) -> bool {
        let is_more = count > self.counts.get(&node).map_or(0, |known| known.0);
        if is_more {
            self.version += 1;
            self.counts.insert(node, (count, self.version));
        }
        is_more
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// The counts that have grown after that version.
    pub fn since(&self, version: u64) -> impl Iterator<Item = (NodeId, u64)> {
        let all = (version < self.version).then_some(&self.counts).into_iter().flatten();
        all.filter(move |(_, known)| known.1 > version).map(|(&node, known)| (node, known.0))
    }
}

#[test]
fn concurrent_news_is_passed_on_once_and_does_not_echo() {
    let [first, second] = [1, 2].map(NodeId);
    let mut known = NewsCounts::default();
    assert!(known.note(first, 5));
    let told = known.version();
    assert!(known.note(second, 1) && !known.note(first, 5) && !known.note(first, 4));
    assert_eq!(Vec::from_iter(known.since(told)), [(second, 1)]);
    assert_eq!(known.since(known.version()).count(), 0);
}
