//! Messages that are not urgent, and so wait a little to share a packet that goes to the same node anyway.
//!
//! They wait only if that has lately paid off. When a node is idle no such packet comes, and one more costs nothing.

use crate::NodeId;
use crate::wire::Message;
use std::collections::BTreeMap;

/// Ticks after which waiting messages are sent in a packet of their own.
const PATIENCE_TICKS: u8 = 2;
/// After so many waits in a row that found no packet, messages to that node stop waiting.
const HOPES: u8 = 4;

/// What waits for one node.
#[derive(Default)]
struct Way {
    waiting: Vec<Message>,
    ticks: u8,
    hopes: u8,
}

#[derive(Default)]
pub(crate) struct Piggybacks(BTreeMap<NodeId, Way>);

impl Piggybacks {
    pub fn add(&mut self, to: NodeId, message: Message) {
        self.0.entry(to).or_default().waiting.push(message);
    }

    pub fn is_empty(&self) -> bool {
        self.0.values().all(|way| way.waiting.is_empty())
    }

    /// A packet is going to this node. Gives the messages that go with it.
    pub fn board(&mut self, to: NodeId) -> impl Iterator<Item = Message> {
        self.0.get_mut(&to).into_iter().flat_map(|way| {
            (way.ticks, way.hopes) = (0, HOPES);
            way.waiting.drain(..)
        })
    }

    /// Gives the messages that have waited long enough, and need a packet of their own.
    pub fn handle_tick(&mut self) -> Vec<(NodeId, Message)> {
        let mut leaving = Vec::new();
        for (&to, way) in self.0.iter_mut().filter(|(_, way)| !way.waiting.is_empty()) {
            if way.hopes > 0 && way.ticks < PATIENCE_TICKS {
                way.ticks += 1;
            } else {
                (way.ticks, way.hopes) = (0, way.hopes.saturating_sub(1));
                leaving.extend(way.waiting.drain(..).map(|message| (to, message)));
            }
        }
        leaving
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(1);

    /// The ticks that a message waits, if no packet comes.
    fn wait(piggybacks: &mut Piggybacks) -> usize {
        piggybacks.add(PEER, Message::Reported { facts: 0, were_rounds_deferred: false });
        std::iter::repeat_with(|| piggybacks.handle_tick()).take_while(Vec::is_empty).count()
    }

    #[test]
    fn they_wait_only_while_their_way_is_travelled() {
        let mut piggybacks = Piggybacks::default();
        assert_eq!(wait(&mut piggybacks), 0);
        piggybacks.add(PEER, Message::Reported { facts: 0, were_rounds_deferred: false });
        assert_eq!(piggybacks.board(NodeId(2)).count(), 0);
        assert_eq!(piggybacks.board(PEER).count(), 1);
        assert_eq!([(); 6].map(|()| wait(&mut piggybacks)), [2, 2, 2, 2, 0, 0]);
        assert!(piggybacks.is_empty());
    }
}
