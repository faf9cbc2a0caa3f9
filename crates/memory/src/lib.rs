//! Addresses, and the diffs that every other crate moves around.
//!
//! A [`PageDiff`] holds some of a page's bytes. Unlike a plain diff it gives each byte a [`Stamp`], a Lamport time,
//! and merging keeps the later one. So diffs can be merged in any order and more than once. [`Changes`] are diffs for
//! many pages, and an [`EncodedDiff`] is the same in the form that it has on the wire.
#![deny(unsafe_code)]

mod address;
mod changes;
mod clash;
mod diff;
mod encoded_diff;
mod encoding;
mod excerpts;
mod image;
mod line;
mod mask;
mod operation;
mod order;
mod page_map;
mod values;
mod wire;

pub use address::{Address, BLOCK_PAGES, Block, HUGE_PAGES, PAGE_SIZE, Page, PageBytes, PageSet, runs};
pub use changes::{Changes, IntoDiffs};
pub use clash::Clash;
pub use diff::PageDiff;
pub use encoded_diff::EncodedDiff;
pub use encoding::encode_into;
pub use excerpts::Excerpts;
pub use image::{ClockWords, Image, WORDS, Word};
pub use operation::{Operation, Posting};
pub use order::{Clock, Stamp};
pub use page_map::PageMap;
