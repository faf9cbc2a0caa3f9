//! Barriers.
//!
//! A team that is all on one node meets on a `seat` in that node's image, and the nodes of a larger team meet among
//! themselves, as a `mesh`. Both are learned from meetings at the registry, and both fall back on it. Each node, as a
//! `user`, sends a member's arrival there once the halos that it has sent have come. The coordinator runs a round of
//! write-backs before it answers, if a member has used locks.

mod mesh;
mod meshes;
mod planner;
pub(crate) mod seat;
mod seating;
mod stages;
mod user;

pub(crate) use mesh::{Passage, Wishes};
pub(crate) use meshes::{MeshEvent, Meshes};
pub(crate) use planner::Planner;
pub(crate) use user::BarrierUser;
