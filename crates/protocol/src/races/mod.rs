//! `--check`: finds bytes that two nodes have changed, with nothing that orders the two writes.
//!
//! A node gives each diff that it finds two Lamport times (`recorder`): that at which it has *found* it, and the latest that its workers have
//! *acquired* from any node. The page's home compares that record with the other nodes' (`history`). Two that share a byte are a race if
//! each was found later than the other's node had acquired.
//!
//! Why it is safe. Let a write happen before one of another node. Nothing that carries happens-before leaves a node until the earlier
//! writes to its shared pages have been found, or programs would read stale bytes. Every message brings its sender's time, and the last
//! of the chain is one that [synchronises](crate::wire::Message::synchronises). A worker learns of that only by an event, and each event counts
//! as an acquire unless it is listed as none. So the first write was found no later than the second's node had acquired, and no race is reported.
//! This knows nothing of the kinds of synchronisation. One that bypasses the nodes, as a pipe does, ends with a
//! [`Call::Alive`](crate::call::Call::Alive), for which a checked worker first hears from every node.
//!
//! Unordered writes can have ordered times too, and are then missed. That is rarer because a checked node's time advances with its clock.

mod history;
mod recorder;

pub(crate) use history::History;
pub(crate) use recorder::Recorder;
