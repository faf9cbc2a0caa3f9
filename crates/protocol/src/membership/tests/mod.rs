//! The view on its own, with no engine: placement, and stories told on a small network.

mod cluster;
mod placement;
mod stories;
