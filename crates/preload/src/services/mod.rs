//! What one process would have kept for all its threads, and each thread now holds a part of until it synchronises.

pub mod mappings;
pub mod output;
pub mod random;
pub mod settings;
pub mod stacks;
pub mod streams;
pub mod thread_locals;
