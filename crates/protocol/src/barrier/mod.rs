//! Barriers: arrivals, and the short cuts that spare a barrier its round.

pub(crate) mod arrivals;
pub(crate) mod charters;
pub(crate) mod circle;
pub(crate) mod lull;
pub(crate) mod pledge;
mod takings;
