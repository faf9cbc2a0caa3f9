//! Atomics: tokens for the words that a node uses by itself, and one place for those that nodes contend for.
//!
//! An atomic word is an ordinary part of its page, so a program may use it plainly before and afterwards, and its neighbours at any
//! time. A *token* covers some bytes of a block, and carries none. While a node has one, its workers use the processor's own
//! instructions on the image (`user`). The block's `home` grants and recalls tokens. If none is out, it may instead *serve* an access, on
//! its own copy of the page. Its `policy` chooses.
//!
//! Why it is safe. A byte has one token for writing, or any for reading, and is served only while it has no token that conflicts.
//! So all accesses take effect in one order, each at some moment of its call. Each finds the latest value, and all that was written
//! before it:
//!
//! - A token for writing is returned only after a publication for all its node's workers, since any may have released through it.
//! - A node publishes for its worker before it asks for what may be served.
//! - Serving sends no write notices. The asker takes the word's bytes as an unpublished write of its own, so they have had their notices
//!   before anything else can pass that access on. Only a further access to the same word need not wait for that. And no token is
//!   granted until every such page of the block has had them.
//! - A worker gives up its stale pages with each answer, and whenever it finds that it may have acquired from a neighbour.
//!
//! A *batch* is many updates under one token, which covers all of them. Its worker makes those whose pages are up to date, and asks again for
//! the rest. It is never served.
//!
//! Why it cannot deadlock. A recall waits only for accesses that are under way, for the pages of those, and for a publication. None of
//! those waits for a token.
//!
//! In a new epoch, nodes keep their tokens and report them. An answer to a served access holds in any epoch, and an access is asked for again
//! only after its home has reported. So it is made once. Homes serve only where the loss of one ends the job, and
//! answer nothing once a node has been lost with its workers.

mod home;
mod policy;
mod user;

pub(crate) use home::Directory;
pub(crate) use user::{Tokens, tell_home};

use lockclock_memory::Address;
use std::ops::Range;

pub(crate) fn overlap(one: &Range<Address>, other: &Range<Address>) -> bool {
    one.start < other.end && other.start < one.end
}
