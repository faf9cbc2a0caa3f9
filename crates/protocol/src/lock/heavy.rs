//! Sending a busy lock's bytes to a node while it waits for the token, so that its sections find no gaps.
//!
//! A node says in its request that it wants them. The home then sends it a *catch-up* with all that is saved, and the token, which
//! brings the rest, is *heavy*: it keeps bytes that it would otherwise only name. That costs bytes which nobody may read, so no other
//! node gets such a catch-up, and a token is heavy only while some node in its queue wants that.
//!
//! Why it is safe. This only chooses between bringing bytes and naming their pages. A catch-up has saved bytes alone, so it stays
//! true if its token is lost with an epoch. A token that overtakes it is put aside until it has come.

use crate::Limits;

/// With fewer places ahead of it, a node's token would come before a catch-up could, and so brings everything.
pub(super) const PLACES_AHEAD: usize = 2;
/// A node's token has passed through the places before its own, and must have been heavy at each. So one node's wish counts for so
/// many places after it, which is usually until it asks again.
const HEAVY_PLACES: u8 = 64;
/// The most saved bytes that they bring, in multiples of [`Limits::pushed_bytes`]. Beyond that they are as lazy as any grant.
const TOKEN_SIZE: usize = 128;
const CATCH_UP_SIZE: usize = 2048;

/// What a lock's home knows of the wish for its bytes.
#[derive(Default)]
pub(super) struct Demand {
    places_left: u8,
}

impl Demand {
    /// A node has been given a place.
    pub fn note(&mut self, wants_bytes: bool) {
        self.places_left = if wants_bytes { HEAVY_PLACES } else { self.places_left.saturating_sub(1) };
    }

    pub fn is_heavy(&self) -> bool {
        self.places_left > 0
    }
}

/// The room for saved bytes in a heavy token, where a light one has the `usual`.
pub(super) fn token_room(usual: usize, limits: &Limits) -> usize {
    usual.max(TOKEN_SIZE * limits.pushed_bytes)
}

/// The same for a catch-up.
pub(super) fn catch_up_room(usual: usize, limits: &Limits) -> usize {
    usual.max(CATCH_UP_SIZE * limits.pushed_bytes)
}
