//! Which worker has which file open.

pub mod descriptors;
pub mod identity;
pub mod opened;
pub mod opens;
