//! Messages that are in no hurry, and so wait a little for a packet that goes their way anyway.

use crate::NodeId;
use crate::message::Message;
use std::collections::BTreeMap;

/// Ticks after which they leave by themselves.
const PATIENCE_TICKS: u8 = 2;

#[derive(Default)]
struct Party {
    ticks: u8,
    messages: Vec<Message>,
}

#[derive(Default)]
pub(crate) struct Riders(BTreeMap<NodeId, Party>);

impl Riders {
    pub fn add(&mut self, to: NodeId, message: Message) {
        self.0.entry(to).or_default().messages.push(message);
    }

    /// Those that wait to go to a node.
    pub fn take(&mut self, to: NodeId) -> Vec<Message> {
        self.0.remove(&to).map(|party| party.messages).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives the nodes whose riders have waited long enough.
    pub fn handle_tick(&mut self) -> Vec<NodeId> {
        self.0.values_mut().for_each(|party| party.ticks += 1);
        self.0.iter().filter(|(_, party)| party.ticks >= PATIENCE_TICKS).map(|(&to, _)| to).collect()
    }
}
