//! Posted updates: relaxed atomic updates whose results are unused, and which take effect later than they are made.
//!
//! A worker sums them in its [`Ledger`]. At its team's next barrier they leave as a [`Parcel`] through the team's [`Exchange`], and
//! one member merges all that were made to a word. Before any other synchronisation the worker applies them itself, in [batches](crate::call::Call::Batch).
//!
//! Why it is safe. A relaxed update orders nothing, so it may take effect at any time up to its worker's next release, provided that the
//! worker itself cannot tell. It cannot, since the page is [hidden](crate::worker::Worker::hide_pages) from it meanwhile, or the compiler has
//! proved that the barrier comes first. Updates of one word are summed only if they are of one operation, and such updates commute.

mod exchange;
mod ledger;
mod parcel;

pub use crate::types::atomic::Update;
pub use exchange::{Exchange, Meeting, Member, Receipt, Round};
pub use ledger::{Ledger, Line};
pub use parcel::Parcel;
