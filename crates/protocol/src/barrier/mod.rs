//! Barriers.
//!
//! A team that is all on one node meets on a `seat` in that node's image, and the nodes of a larger team meet among
//! themselves, as a `mesh`. Both are learned from meetings at the registry, and both fall back on it. Each node
//! sends its members' `arrivals` there once the halos that it has sent have come. The coordinator runs a round of
//! write-backs before it answers, if a member has used locks, or if any worker `saves` writes under them.

mod arrivals;
mod mesh;
mod meshes;
mod planner;
mod saves;
pub(crate) mod seat;
mod seating;
mod stages;

pub(crate) use arrivals::Arrivals;
pub(crate) use mesh::{Passage, Wishes};
pub(crate) use meshes::{MeshEvent, Meshes};
pub(crate) use planner::Planner;
pub(crate) use saves::{Permission, Saves};
pub(crate) use seating::Seating;
