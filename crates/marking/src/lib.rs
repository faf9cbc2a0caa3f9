//! Tells marked, trusted and unknown code apart, for the compiler wrapper, the doctor and the runtime.

pub mod note;
