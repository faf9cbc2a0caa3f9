//! What nodes say of their writes in a job that is checked for races, and what comes of that.

use crate::NodeId;
use crate::types::byte_set::ByteSet;
use lockclock_memory::{Address, Page, Stamp};
use serde::{Deserialize, Serialize};

/// One store of the program's, which its worker has seen being made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Store {
    /// Its first byte.
    pub address: Address,
    /// Its width.
    pub bytes: u8,
    /// Its instruction. The protocol only passes this on.
    pub site: u64,
}

/// A store that may tell which instruction wrote some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clue {
    /// The store.
    pub store: Store,
    /// Whether its node has acquired nothing between that and finding the bytes.
    pub is_recent: bool,
}

impl Clue {
    /// Whether it is the very store that wrote this byte.
    pub fn is_certain(&self, address: Address) -> bool {
        self.is_recent && self.distance(address) == 0
    }

    /// Zero if the store covers the address.
    pub fn distance(&self, Address(address): Address) -> u64 {
        let Store { address: Address(start), bytes, .. } = self.store;
        start.saturating_sub(address).max((address + 1).saturating_sub(start.saturating_add(bytes.into())))
    }
}

/// The bytes of one page that a node's workers have changed, and between which times they did so.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteRecord {
    /// The page.
    pub page: Page,
    /// The bytes.
    pub bytes: ByteSet,
    /// Every write of another node that happened before these was found no later than this.
    pub acquired: Stamp,
    /// When the node found them.
    pub found: Stamp,
    /// Stores to those bytes, and near them.
    pub clues: Vec<Clue>,
}

/// A byte that two nodes have changed, with nothing that orders the two writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Race {
    /// The byte.
    pub address: Address,
    /// Each node, with its best clues first.
    pub writers: [(NodeId, Vec<Clue>); 2],
}

impl Race {
    /// The sites of the writers' best clues, in order.
    pub fn sites(&self) -> [Option<u64>; 2] {
        let [one, other] = self.writers.each_ref().map(|(_, clues)| Some(clues.first()?.store.site));
        [one.min(other), one.max(other)]
    }

    /// How many of those are certain.
    pub fn certainty(&self) -> usize {
        self.writers.iter().filter(|(_, clues)| clues.iter().any(|it| it.is_certain(self.address))).count()
    }
}

/// What the user is to be told of a check for races.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// A race.
    Race(Race),
    /// The job has turned strict. Any store may now synchronise, so nothing more is checked.
    Strict,
}
