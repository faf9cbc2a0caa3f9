//! What nodes say about the [tokens](crate::token) of atomic words.

use crate::WorkerId;
use crate::types::atomic::Atomic;
use crate::types::call::Access;
use lockclock_memory::{Address, PageDiff};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A node's right to make atomic accesses to some bytes of a block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    /// The bytes.
    pub range: Range<Address>,
    /// One node may write a byte, or any number may read it.
    pub access: Access,
}

/// To a block's home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToTokenHome {
    /// Make this access for my worker, or give me a token for it.
    Ask(WorkerId, Atomic),
    /// I no longer have the token for these bytes, and all that was done under it is published.
    Return {
        /// The bytes.
        range: Range<Address>,
        /// It has saved more round trips than its recall has cost.
        has_paid: bool,
    },
    /// I will return this one unasked.
    Returning(Range<Address>),
    /// In a new epoch: I have this token.
    Holding(Token),
}

/// From there. All but a recall answer an [`ToTokenHome::Ask`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToTokenUser {
    /// It overlaps none that you have.
    Grant(WorkerId, Token),
    /// A token that you have been granted meanwhile will do.
    Covered(WorkerId),
    /// The access has been made.
    Served(WorkerId, Served),
    /// Return the token for these bytes.
    Recall(Range<Address>),
}

/// What came of an access that a home has made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Served {
    /// The value that it found.
    pub found: u128,
    /// The word's bytes afterwards, with their stamps.
    pub bytes: PageDiff,
    /// No other node can have older ones and take them for fresh.
    pub is_noticed: bool,
}

impl Token {
    /// Whether it allows this access.
    pub fn covers(&self, atomic: &Atomic) -> bool {
        let word = atomic.extent();
        self.range.start <= word.start
            && word.end <= self.range.end
            && (self.access == Access::Write || atomic.operation.access() == Access::Read)
    }
}
