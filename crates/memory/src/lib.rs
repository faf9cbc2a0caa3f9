//! Addresses, diffs and stamped byte maps: the one data structure that every other crate moves around.
#![deny(unsafe_code)]

mod address;
mod changes;
mod diff;
mod encoded_diff;
mod image;
mod line;
mod mask;
mod order;
mod wire;

pub use address::{Address, BLOCK_PAGES, Block, PAGE_SIZE, Page, PageBytes, PageSet};
pub use changes::Changes;
pub use diff::PageDiff;
pub use encoded_diff::EncodedDiff;
pub use image::Image;
pub use order::{Clock, Stamp};
