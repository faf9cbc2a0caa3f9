//! Addresses, diffs and stamped byte maps: the one data structure that every other crate moves around.
#![forbid(unsafe_code)]

mod address;
mod order;

pub use address::{Address, BLOCK_PAGES, Block, PAGE_SIZE, Page, PageBytes, PageSet};
pub use order::{Clock, Stamp};
