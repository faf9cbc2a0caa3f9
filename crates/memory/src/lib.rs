//! Addresses, diffs and stamped byte maps: the one data structure that every other crate moves around.
#![deny(unsafe_code)]

mod address;
mod changes;
mod image;
mod line;
mod mask;
mod order;
mod parcel;
mod patch;
mod wire;

pub use address::{Address, BLOCK_PAGES, Block, PAGE_SIZE, Page, PageBytes, PageSet};
pub use changes::Changes;
pub use image::Image;
pub use order::{Clock, Stamp};
pub use parcel::Parcel;
pub use patch::Patch;
