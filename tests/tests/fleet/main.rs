//! `--on-failure restart` on a cluster that changes: racks fail, and machines leave and come.

mod racks;
mod support;
