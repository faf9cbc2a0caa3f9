//! Barriers.
//!
//! A team that is all on one node meets on a `seat` in that node's image. Any other team meets at the registry: each
//! node, as a `user`, sends its members' arrivals together. The coordinator keeps the `arrivals`, and runs a round of
//! write-backs first if a member has used locks. An arrival does not wait for the halos that its worker has sent:
//! they travel meanwhile, and the coordinator holds the answers until they are there.

pub(crate) mod arrivals;
pub(crate) mod seat;
mod seating;
mod user;

pub(crate) use user::BarrierUser;
