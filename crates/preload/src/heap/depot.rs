//! The heap's one shared record. Workers take blocks from it in batches, and give back those they have spare.
//!
//! Passing through its lock also moves the taker's time past the giver's, so that what is written in a block's
//! new life is stamped later than all of its old one.

use super::class::{self, Class};
use crate::base::commons::{List, Place, Record};
use crate::base::layout::VAST;
use lockclock::runtime;
use lockclock_protocol::call::{Call, Question};
use std::ops::Range;

/// Separate runs of spare blocks that a class keeps. Any more are never used again.
const MAX_RUNS: usize = 1 << 22;
/// Vast blocks start at multiples of this.
const GRANULE: usize = class::LARGEST;
const GRANULES: usize = (VAST.end - VAST.start) / GRANULE;
/// Growth is notable if it is of so many bytes, and by one part in this many.
const NOTABLE_BYTES: usize = 256 << 20;
const NOTABLE_SHARE: usize = 16;
/// Where the vast blocks of `malloc` lie, and where those of mappings.
pub const VAST_BLOCKS: Range<usize> = VAST.start..VAST.start.midpoint(VAST.end);
pub const VAST_MAPPINGS: Range<usize> = VAST_BLOCKS.end..VAST.end;

#[repr(C)]
struct Depot {
    /// Bytes that workers hold. `--memory` is its limit.
    held: usize,
    /// What the registry was last told of that.
    told: usize,
    /// Bytes of each class's area that have ever been dealt.
    dealt: [usize; class::COUNT],
    /// The start and the size of each vast block, in order.
    vast: List<[usize; 2], GRANULES>,
    spare: [List<[usize; 2], MAX_RUNS>; class::COUNT],
}

// SAFETY: zeroes are a depot that has dealt nothing.
static DEPOT: Record<Depot> = unsafe { Record::at(Place::Depot) };

impl Depot {
    fn room(&self) -> usize {
        (runtime::welcome().job.memory as usize).saturating_sub(self.held)
    }
}

/// Has `take` take from the depot. The registry hears when the heap has grown much, so that it can tell a job which does
/// not fit how much it needs.
fn draw<T>(take: impl FnOnce(&mut Depot) -> T) -> T {
    let mut news = None;
    let taken = DEPOT.with(|depot| {
        let taken = take(depot);
        if depot.held > depot.told + NOTABLE_BYTES.max(depot.told / NOTABLE_SHARE) {
            (depot.told, news) = (depot.held, Some(depot.held as u64));
        }
        taken
    });
    if let Some(bytes) = news {
        runtime::call(Call::Ask(Question::Allocated(bytes))).expect("any program may say so");
    }
    taken
}

/// A batch takes at most one part in so many of the memory that is left, which other threads' stocks would otherwise use up.
const BATCHES_IN_ROOM: usize = 16;

/// At least one block and at most `count`: runs of used ones, of which the large have been discarded, or else a run of
/// fresh ones, which are all zeroes everywhere. Nothing if memory is exhausted.
/// The taker has given up `written_off` bytes of blocks for good.
pub fn take(class: Class, count: usize, written_off: usize) -> (Vec<Range<usize>>, Range<usize>) {
    draw(|depot| {
        depot.held = depot.held.saturating_sub(written_off);
        let fitting = depot.room() / class.size();
        let wanted = count.min(fitting.div_ceil(BATCHES_IN_ROOM)) * class.size();
        let (mut used, mut fresh, mut taken) = (Vec::new(), 0..0, 0);
        // Each class's list is on a page of its own, which would be fetched only to find it empty.
        while taken < wanted
            && depot.dealt[class.0] > 0
            && let Some([start, end]) = depot.spare[class.0].pop()
        {
            let cut = end.min(start + wanted - taken);
            if cut < end {
                depot.spare[class.0].push([cut, end]);
            }
            taken += cut - start;
            used.push(start..cut);
        }
        let dealt = &mut depot.dealt[class.0];
        if taken == 0 && wanted > 0 && *dealt + wanted <= class.area().len() {
            fresh = class.start() + *dealt..class.start() + *dealt + wanted;
            *dealt += wanted;
            taken = wanted;
        }
        depot.held += taken;
        (used, fresh)
    })
}

/// Takes back runs of blocks, of any classes.
pub fn give_back(runs: &[Range<usize>]) {
    DEPOT.with(|depot| {
        for run in runs {
            let class = Class::at(run.start).expect("it came from a class");
            _ = depot.spare[class.0].try_push([run.start, run.end]);
            depot.held = depot.held.saturating_sub(run.len());
        }
    });
}

/// A block at the first addresses of an area that have room for it. It is all zeroes, since freed ones are discarded.
pub fn take_vast(area: &Range<usize>, size: usize) -> Option<usize> {
    draw(|depot| {
        let (mut index, mut place) =
            (depot.vast.partition_point(|&[start, _]| start < area.start), area.start);
        for &[start, taken] in &depot.vast[index..] {
            if place + size <= start {
                break;
            }
            (index, place) = (index + 1, (start + taken).next_multiple_of(GRANULE));
        }
        if size > depot.room() || place + size > area.end {
            return None;
        }
        depot.held += size;
        depot.vast.insert(index, [place, size]);
        Some(place)
    })
}

/// Counts shared memory that lies outside the heap against `--memory`. `None` if there is no room for it.
pub fn charge(bytes: usize) -> Option<()> {
    if bytes == 0 { Some(()) } else { draw(|depot| (bytes <= depot.room()).then(|| depot.held += bytes)) }
}

pub fn refund(bytes: usize) {
    if bytes > 0 {
        DEPOT.with(|depot| depot.held = depot.held.saturating_sub(bytes));
    }
}

/// The vast block that holds `address`.
pub fn vast_around(address: usize) -> Option<Range<usize>> {
    DEPOT.with(|depot| {
        depot.vast.iter().map(|&[start, size]| start..start + size).find(|block| block.contains(&address))
    })
}

pub fn free_vast(block: usize) {
    DEPOT.with(|depot| {
        if let Ok(index) = depot.vast.binary_search_by_key(&block, |&[start, _]| start) {
            depot.held -= depot.vast.remove(index)[1];
        }
    });
}
