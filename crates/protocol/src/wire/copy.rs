//! The messages between a shard's copies.

use crate::registry::Registry;
use crate::store::{Op, Piece, Seq};
use serde::{Deserialize, Serialize};

/// To another copy of a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCopy {
    /// Down the chain: the next change.
    Append(Seq, Op),
    /// From the last copy to the others: every copy has the log this far.
    Confirmed(Seq),
    /// To an unfilled copy: the log goes on from here. What came before follows in pieces.
    Seed(Seq, Box<Registry>),
    /// To an unfilled copy: some of the shard's contents.
    Fill {
        /// The contents.
        pieces: Vec<Piece>,
        /// There are no more.
        last: bool,
    },
    /// Send more pieces.
    More,
    /// Down the chain, with `--data`: this copy and all before it have the log this far on disk.
    Synced(Seq),
    /// As [`Self::Append`], for releases that nobody waits for.
    Deposit(Seq, Op),
}
