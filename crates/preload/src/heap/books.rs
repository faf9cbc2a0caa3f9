//! The heap's accounts, which `main`'s process keeps for the [depot](super::depot): which addresses have been dealt, which blocks are spare,
//! and how much of `--memory` is taken.
//!
//! Addresses cost nothing, so a worker gets its own range of nearly every class at once. What it pays with is *credit*, which is
//! counted as taken from when it is granted.

use super::class::{self, Class};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A worker's range of one of `malloc`'s classes has at least so many bytes, and shares no page with another's.
const RANGE_BYTES: usize = 16 << 20;
/// Larger blocks are few, and each is asked for.
const LARGEST_UNASKED: usize = 64 << 20;
/// A worker gets at most one part in so many of the memory that is left, beyond one block. Threads' stocks would otherwise use that up.
const SHARE_OF_ROOM: usize = 16;
/// Growth is notable if it is of so many bytes, and by one part in this many.
const NOTABLE_BYTES: usize = 256 << 20;
const NOTABLE_SHARE: usize = 16;

/// What a worker asks for, when it lacks a block of some class.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub class: usize,
    /// The most spare blocks that it would take, and whether it would.
    pub count: usize,
    pub takes_spares: bool,
    /// Whether it has fresh addresses of that class, and whether it has ever had any.
    pub has_range: bool,
    pub is_new: bool,
    /// The credit that it has, which it gives up, and how much it would like beyond one block.
    pub credit: usize,
    pub wished_credit: usize,
}

/// It has neither spare blocks nor credit for one if memory is exhausted.
#[derive(Default, Serialize, Deserialize)]
pub struct Delivery {
    /// Runs of used blocks, which are paid for. The large ones have been discarded.
    pub spares: Vec<Range<usize>>,
    /// Runs of blocks that are all zeroes everywhere, at most one for each class.
    pub ranges: Vec<Range<usize>>,
    pub credit: usize,
    /// The classes that have spare blocks.
    pub with_spares: Vec<usize>,
}

/// What a worker gives back.
#[derive(Default, Serialize, Deserialize)]
pub struct Returns {
    pub spares: Vec<Range<usize>>,
    pub ranges: Vec<Range<usize>>,
    pub credit: usize,
}

/// What there is of one class.
#[derive(Clone, Default)]
struct Shelf {
    /// Bytes of its area that have ever been dealt.
    dealt: usize,
    /// What ended threads have left of their ranges.
    ranges: Vec<Range<usize>>,
    spares: Vec<Range<usize>>,
}

pub struct Books {
    limit: usize,
    /// Bytes that workers hold, or have credit for.
    held: usize,
    /// The latest credit that was granted beyond need, which is no part of what the program has allocated.
    in_hand: usize,
    /// What the registry was last told of that.
    told: usize,
    shelves: Vec<Shelf>,
}

impl Books {
    pub fn new(limit: usize) -> Self {
        Self { limit, held: 0, in_hand: 0, told: 0, shelves: vec![Shelf::default(); class::COUNT] }
    }

    fn room(&self) -> usize {
        self.limit.saturating_sub(self.held)
    }

    pub fn deliver(&mut self, order: &Order) -> Delivery {
        self.refund(order.credit);
        let (class, mut delivery) = (Class(order.class), Delivery::default());
        let count = order.count.min((self.room() / class.size()).div_ceil(SHARE_OF_ROOM));
        if order.takes_spares {
            delivery.spares = self.shelves[class.0].take_spares(count * class.size());
            self.held += delivery.spares.iter().map(Range::len).sum::<usize>();
        }
        let is_fresh = delivery.spares.is_empty() && count > 0;
        if order.is_new {
            let is_unasked =
                |it: &Class| !it.is_for_mappings() && it.size() <= LARGEST_UNASKED && it.0 != class.0;
            let others = (0..class::COUNT).map(Class).filter(is_unasked);
            delivery.ranges.extend(others.filter_map(|other| self.shelves[other.0].take_range(other, None)));
        }
        if is_fresh && !order.has_range {
            delivery.ranges.extend(self.shelves[class.0].take_range(class, Some(count)));
        }
        let needed = if is_fresh { class.size() } else { 0 };
        self.in_hand = order.wished_credit.min((self.room() - needed) / SHARE_OF_ROOM);
        delivery.credit = needed + self.in_hand;
        self.held += delivery.credit;
        delivery.with_spares = (0..class::COUNT).filter(|&it| !self.shelves[it].spares.is_empty()).collect();
        delivery
    }

    pub fn take_back(&mut self, Returns { spares, ranges, credit }: Returns) {
        self.refund(credit + spares.iter().map(Range::len).sum::<usize>());
        let index = |run: &Range<usize>| Class::at(run.start).expect("it came from a class").0;
        spares.into_iter().for_each(|run| self.shelves[index(&run)].spares.push(run));
        ranges.into_iter().for_each(|run| self.shelves[index(&run)].ranges.push(run));
    }

    /// False if there is no room for so many bytes.
    pub fn charge(&mut self, bytes: usize) -> bool {
        let fits = bytes <= self.room();
        self.held += if fits { bytes } else { 0 };
        fits
    }

    pub fn refund(&mut self, bytes: usize) {
        self.held = self.held.saturating_sub(bytes);
    }

    /// The bytes that are allocated, if those have grown much since this last gave them.
    pub fn take_news(&mut self) -> Option<usize> {
        let allocated = self.held.saturating_sub(self.in_hand);
        (allocated > self.told + NOTABLE_BYTES.max(self.told / NOTABLE_SHARE)).then(|| {
            self.told = allocated;
            allocated
        })
    }
}

impl Shelf {
    fn take_spares(&mut self, mut bytes: usize) -> Vec<Range<usize>> {
        let mut taken = Vec::new();
        while bytes > 0
            && let Some(Range { start, end }) = self.spares.pop()
        {
            let cut = end.min(start + bytes);
            self.spares.extend((cut < end).then_some(cut..end));
            bytes -= cut - start;
            taken.push(start..cut);
        }
        taken
    }

    /// A whole range while half of the area is left, and otherwise only the blocks that are `needed`. Mappings have smaller areas.
    fn take_range(&mut self, class: Class, needed: Option<usize>) -> Option<Range<usize>> {
        self.ranges.pop().or_else(|| {
            let (area, size) = (class.area(), class.size());
            let is_ample = !class.is_for_mappings() && self.dealt < area.len() / 2;
            let count = if is_ample { RANGE_BYTES.div_ceil(size).next_power_of_two() } else { needed? };
            let start = area.start + self.dealt;
            let bytes = count.min((area.end - start) / size) * size;
            self.dealt += bytes;
            (bytes > 0).then_some(start..start + bytes)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::PAGE_SIZE;

    const LIMIT: usize = 1 << 30;

    fn first_order(size: usize) -> Order {
        let class = Class::fitting(size, 1).unwrap().0;
        Order {
            class,
            count: 4,
            takes_spares: true,
            has_range: false,
            is_new: true,
            credit: 0,
            wished_credit: 1 << 20,
        }
    }

    #[test]
    fn no_two_workers_ranges_share_a_page() {
        let mut books = Books::new(LIMIT);
        let mut ranges = Vec::from_iter((0..3).flat_map(|_| books.deliver(&first_order(48)).ranges));
        ranges.sort_by_key(|range| range.start);
        assert!(ranges.len() > 3 * 80 && ranges.windows(2).all(|pair| pair[0].end <= pair[1].start));
        for Range { start, end } in ranges {
            let class = Class::at(start).unwrap();
            assert!(
                start.is_multiple_of(PAGE_SIZE)
                    && class.block_around(start) == start
                    && end <= class.area().end
            );
        }
    }

    #[test]
    fn credit_never_exceeds_the_limit_and_all_of_that_can_be_had() {
        let (mut books, size) = (Books::new(LIMIT), 1 << 20);
        let (mut credit, mut spent) = (0, 0);
        loop {
            credit = books.deliver(&Order { credit, ..first_order(size) }).credit;
            assert!(spent + credit <= LIMIT);
            let Some(left) = credit.checked_sub(size) else { break };
            (credit, spent) = (left, spent + size);
        }
        assert_eq!(spent, LIMIT);
    }

    #[test]
    fn what_a_worker_gives_back_goes_to_the_next() {
        let (mut books, order) = (Books::new(LIMIT), first_order(64));
        let Delivery { mut ranges, credit, .. } = books.deliver(&order);
        let own = ranges.last_mut().unwrap();
        let used = own.start..own.start + 6 * 64;
        own.start = used.end;
        books.take_back(Returns {
            spares: vec![used.clone()],
            ranges: ranges.clone(),
            credit: credit - used.len(),
        });
        assert_eq!(books.held, 0);
        let next = books.deliver(&order);
        assert_eq!((next.spares.len(), next.spares[0].len()), (1, 4 * 64));
        assert_eq!((&next.ranges[..], next.with_spares), (&ranges[..ranges.len() - 1], vec![order.class]));
    }
}
