//! How a node's id names its slot and its incarnation: `slot + slots * generation`.

use super::job::Job;
use crate::{Machine, NodeId, Slot};
use std::collections::BTreeSet;

impl Job {
    /// The node that has `slot` after `generation` others have had it.
    pub fn node_in(&self, slot: Slot, generation: u32) -> NodeId {
        NodeId(generation.saturating_mul(self.slots().into()).saturating_add(slot.0.into()))
    }

    /// Where a node listens.
    pub fn slot_of(&self, node: NodeId) -> Slot {
        Slot((node.0 % u32::from(self.slots())) as u16)
    }

    /// How many nodes had its slot before it. Zero for a founder.
    pub fn generation_of(&self, node: NodeId) -> u32 {
        node.0 / u32::from(self.slots())
    }

    /// The machine that a node is on.
    pub fn machine_of_node(&self, node: NodeId) -> Machine {
        self.machine_of(self.slot_of(node))
    }

    /// The machines of these slots, in words for the user.
    pub fn name_machines(&self, slots: impl Iterator<Item = Slot>) -> String {
        let machines: BTreeSet<Machine> = slots.map(|slot| self.machine_of(slot)).collect();
        let numbers: Vec<String> = machines.iter().map(|machine| machine.0.to_string()).collect();
        match &numbers[..] {
            [] => "some machines".to_owned(),
            [only] => format!("machine {only}"),
            [most @ .., last] => format!("machines {} and {last}", most.join(", ")),
        }
    }
}
