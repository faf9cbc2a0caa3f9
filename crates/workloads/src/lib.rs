//! Programs that put lockclock to work and check what it answers. They use its public API only.

pub mod bench;
pub mod chaos;
