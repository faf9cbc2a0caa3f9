//! Barriers.
//!
//! A team that is all on one node meets on a `seat` in that node's image, and the nodes of a larger team meet among
//! themselves, as a `mesh`. Both are learned from meetings at the registry, and both fall back on it. There each
//! node, as a `user`, sends its members' arrivals together. The coordinator keeps the `arrivals`, and runs a round of
//! write-backs first if a member has used locks. An arrival does not wait for the halos that its worker has sent:
//! they travel meanwhile, and the coordinator holds the answers until they are there.

pub(crate) mod arrivals;
mod founder;
mod mesh;
mod meshes;
pub(crate) mod seat;
mod seating;
mod stages;
mod user;

pub(crate) use founder::Founder;
pub(crate) use mesh::{Passage, Wishes};
pub(crate) use meshes::{MeshEvent, Meshes};
pub(crate) use user::BarrierUser;
