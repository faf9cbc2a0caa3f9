//! Where workers get blocks, and give back those that they have spare. A visit is one message to the [books](super::books) in
//! `main`'s process and back, and publishes nothing.
//!
//! Why it is safe. A fresh block is all zeroes everywhere, so it needs no synchronisation. A used one does: its giver passes through the
//! depot's lock before the books hear of it, and its taker afterwards. That moves the taker's time past the giver's, so what is written in
//! the block's new life is stamped later than all of its old one. A worker that dies takes its blocks and its credit with it.

use super::books::{Books, Delivery, Order, Returns};
use super::class;
use crate::base::commons::{List, Place, Record};
use crate::base::context::{MAIN, ProcessWide};
use crate::base::layout::VAST;
use crate::remote;
use lockclock::runtime;
use lockclock_protocol::call::{Call, Question};
use std::ops::Range;

/// Vast blocks start at multiples of this.
const GRANULE: usize = class::LARGEST;
const GRANULES: usize = (VAST.end - VAST.start) / GRANULE;
/// Where the vast blocks of `malloc` lie, and where those of mappings.
pub const VAST_BLOCKS: Range<usize> = VAST.start..VAST.start.midpoint(VAST.end);
pub const VAST_MAPPINGS: Range<usize> = VAST_BLOCKS.end..VAST.end;

#[repr(C)]
struct Depot {
    /// Counts the passages with used blocks, so that each has a write to carry its time.
    passages: u64,
    /// The start and the size of each vast block, in order. A forked child needs those too.
    vast: List<[usize; 2], GRANULES>,
}

// SAFETY: zeroes are a depot that has dealt nothing.
static DEPOT: Record<Depot> = unsafe { Record::at(Place::Depot) };
static BOOKS: ProcessWide<Option<Books>> = ProcessWide::new(None);

/// For `main`'s process. It also gives any news of the heap's growth.
fn with_books<R>(work: impl FnOnce(&mut Books) -> R) -> (R, Option<usize>) {
    BOOKS.with(|books| {
        let books = books.get_or_insert_with(|| Books::new(runtime::welcome().job.memory as usize));
        (work(books), books.take_news())
    })
}

/// The registry hears when the heap has grown much, so that it can tell a job which does not fit how much it needs.
/// Once the job has ended there is no answer.
fn visit<A: remote::Carried, R: remote::Carried>(
    work: fn(A) -> (R, Option<usize>),
    argument: A,
) -> Option<R> {
    let (result, news) = remote::ask_briefly(MAIN, work, argument)?;
    if let Some(bytes) = news {
        runtime::call(Call::Ask(Question::Allocated(bytes as u64))).expect("any program may say so");
    }
    Some(result)
}

/// For blocks that have been freed, or are about to be.
fn recycle<T>(work: impl FnOnce(&mut Depot) -> T) -> T {
    lockclock::runtime::recycling(|| DEPOT.with(work))
}

fn pass_lock() {
    recycle(|depot| depot.passages += 1);
}

pub fn take(order: Order) -> Delivery {
    let delivery = visit(|order| with_books(|books| books.deliver(&order)), order).unwrap_or_default();
    if !delivery.spares.is_empty() {
        pass_lock();
    }
    delivery
}

pub fn give_back(returns: Returns) {
    if !returns.spares.is_empty() {
        pass_lock();
    }
    visit(|returns| with_books(|books| books.take_back(returns)), returns);
}

/// A block at the first addresses of an area that have room for it. It is all zeroes, since freed ones are discarded.
pub fn take_vast(area: &Range<usize>, size: usize) -> Option<usize> {
    charge(size)?;
    let place = DEPOT.with(|depot| {
        let (mut index, mut place) =
            (depot.vast.partition_point(|&[start, _]| start < area.start), area.start);
        for &[start, taken] in &depot.vast[index..] {
            if place + size <= start {
                break;
            }
            (index, place) = (index + 1, (start + taken).next_multiple_of(GRANULE));
        }
        (place + size <= area.end).then(|| depot.vast.insert(index, [place, size])).map(|()| place)
    });
    if place.is_none() {
        refund(size);
    }
    place
}

/// Counts shared memory that lies in no class against `--memory`. `None` if there is no room for it.
pub fn charge(bytes: usize) -> Option<()> {
    (bytes == 0 || visit(|bytes| with_books(|books| books.charge(bytes)), bytes)?).then_some(())
}

pub fn refund(bytes: usize) {
    if bytes > 0 {
        give_back(Returns { credit: bytes, ..Returns::default() });
    }
}

/// The vast block that holds `address`.
pub fn vast_around(address: usize) -> Option<Range<usize>> {
    recycle(|depot| {
        depot.vast.iter().map(|&[start, size]| start..start + size).find(|block| block.contains(&address))
    })
}

pub fn free_vast(block: usize) {
    let remove = |depot: &mut Depot| {
        let index = depot.vast.binary_search_by_key(&block, |&[start, _]| start).ok()?;
        Some(depot.vast.remove(index)[1])
    };
    refund(recycle(remove).unwrap_or(0));
}
