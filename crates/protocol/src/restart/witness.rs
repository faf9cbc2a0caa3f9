//! The *witness*: a spare that breaks the tie in an incarnation with an even number of members.
//!
//! Two members can lose neither, though each has all of the checkpoint. To make a spare a member the job would have to go
//! back, which can end it. So the members' Raft group has one more seat, and they agree on a spare to fill it.
//!
//! Why it is safe. The seat leaves Raft's quorum as it is, and only one warden ever answers from it. The first member makes
//! each nomination, the others repeat it, and a member talks to the nominee only once all have. It repeats no other after
//! it has voted or joined the election, so two members that use a witness use the same.
//! The witness holds no checkpoint and renews no lease, and need not. Output is shown only once every member has its
//! checkpoint, and a lease needs a majority of the members, which has one in common with any half.

use super::Peer;
use serde::{Deserialize, Serialize};

/// The spare that a member would have as the witness.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Nomination {
    /// Tells it from an earlier one of the same spare, which an old beat may still show.
    round: u32,
    pub spare: Peer,
}

impl Nomination {
    /// The first member's, given its `last` and the spares that it hears. It keeps one for as long as it can.
    pub fn renew(last: Option<Self>, spares: &[Peer]) -> Option<Self> {
        match spares.first() {
            Some(&spare) if last.is_none_or(|it| !spares.contains(&it.spare)) => {
                Some(Self { round: last.map_or(0, |it| it.round + 1), spare })
            }
            _ => last,
        }
    }
}
