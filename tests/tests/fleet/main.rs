//! `--on-failure restart` on a cluster that changes: racks fail, and machines leave and come.

mod attach;
mod by_default;
mod changes;
mod losses;
mod open_files;
mod racks;
mod sizes;
mod support;
