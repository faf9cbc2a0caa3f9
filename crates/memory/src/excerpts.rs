//! Whole pages without stamps, as their owner sends them. The zeroes at either end of each are left out.

use crate::line::{self, LINE_SIZE, Line};
use crate::{Address, BLOCK_PAGES, Block, PAGE_SIZE, Page, PageBytes};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::fmt;
use std::ops::Range;

/// The offsets from a page's first line that is not zeroes to its last.
fn used_span(page: &PageBytes) -> Range<usize> {
    let is_used = |line: &Line| *line != line::BLANK;
    let Some(first) = line::of(page).iter().position(is_used) else { return 0..0 };
    let last = line::of(page).iter().rposition(is_used).unwrap_or(first);
    first * LINE_SIZE..(last + 1) * LINE_SIZE
}

/// Runs of bytes within one block, in order.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpts {
    /// For each run, the bytes skipped since the last one, and its length.
    runs: Vec<(u32, u32)>,
    bytes: ByteBuf,
    /// Where the last run ends, while they are being added.
    #[serde(skip)]
    end: u32,
}

impl Excerpts {
    /// None yet, with room for so many whole pages.
    pub fn with_room(pages: usize) -> Self {
        Self { bytes: ByteBuf::with_capacity(pages * PAGE_SIZE), ..Self::default() }
    }

    /// Adds a page. Pages must come in order.
    pub fn add(&mut self, page: Page, now: &PageBytes) {
        let span = used_span(now);
        let start = ((page.0 % BLOCK_PAGES) as usize * PAGE_SIZE + span.start) as u32;
        match self.runs.last_mut() {
            _ if span.is_empty() => return,
            Some((_, length)) if start == self.end => *length += span.len() as u32,
            _ => self.runs.push((start - self.end, span.len() as u32)),
        }
        self.end = start + span.len() as u32;
        self.bytes.extend_from_slice(&now[span]);
    }

    /// How many bytes there are.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Whether the runs lie within one block and account for every byte, as those from a sound peer do.
    pub fn is_sound(&self) -> bool {
        let sum =
            |part: fn(&(u32, u32)) -> u32| self.runs.iter().map(|run| u64::from(part(run))).sum::<u64>();
        let (skipped, length) = (sum(|run| run.0), sum(|run| run.1));
        length == self.bytes.len() as u64 && skipped + length <= BLOCK_PAGES * PAGE_SIZE as u64
    }

    /// The bytes that lie within a range of the block's pages, run by run.
    pub fn within(&self, block: Block, pages: Range<Page>) -> impl Iterator<Item = (Address, &[u8])> {
        let (mut at, mut rest) = (block.start().start().0, &self.bytes[..]);
        let (low, high) = (pages.start.start().0, pages.end.start().0);
        self.runs.iter().filter_map(move |&(skipped, length)| {
            let (start, bytes) = (at + u64::from(skipped), rest.split_off(..length as usize)?);
            at = start + u64::from(length);
            let (from, to) = (start.max(low), at.min(high));
            (from < to).then(|| (Address(from), &bytes[(from - start) as usize..(to - start) as usize]))
        })
    }

    /// A whole page, with zeroes where there is no excerpt.
    pub fn page(&self, page: Page) -> PageBytes {
        let mut whole = [0; PAGE_SIZE];
        for (at, bytes) in self.within(page.block(), page..page.next()) {
            whole[at.offset()..][..bytes.len()].copy_from_slice(bytes);
        }
        whole
    }
}

impl fmt::Debug for Excerpts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.len())
    }
}
