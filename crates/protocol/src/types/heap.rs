//! Where a threads program's heap has its blocks, so that a node too can tell their bounds from an address.
//!
//! There are size classes: steps of 16 bytes up to 128, then four steps to each doubling.
//!
//! Mappings have a second set of classes. A program may map a range again that it has unmapped, and must not find a block of
//! `malloc` there.

use lockclock_memory::PAGE_SIZE;
use std::ops::Range;

/// Heap blocks, in one area for each size class, so that an address tells the size of its block.
pub const CLASSES: Range<usize> = 88 << 40..115 << 40;
/// The most that the blocks of one of `malloc`'s classes can come to.
pub const CLASS_BYTES: usize = 256 << 30;
/// Heap blocks too large for any class. The lower half is `malloc`'s, and the upper is for mappings.
pub const VAST: Range<usize> = 2 << 40..18 << 40;

const GRAIN: usize = 16;
const LINEAR: usize = 8;
const STEPS: usize = 4;
/// The largest block of any class.
pub const LARGEST: usize = 256 << 20;
const SIZES: usize = sizes_up_to(LARGEST);
/// The classes that are repeated for mappings, after all the others.
const REPEATED: Range<usize> = sizes_up_to(PAGE_SIZE)..SIZES;
/// How many classes there are.
pub const COUNT: usize = SIZES + REPEATED.end - REPEATED.start;
/// Where their areas begin. Each is so many times smaller than one of `malloc`'s.
const MAPPINGS_START: usize = CLASSES.start + SIZES * CLASS_BYTES;
const MAPPINGS_SHARE: usize = 4;

const _: () = assert!(Class(COUNT).start() == CLASSES.end && Class(SIZES - 1).size() == LARGEST);

const fn sizes_up_to(power_of_two: usize) -> usize {
    LINEAR + STEPS * (power_of_two / (LINEAR * GRAIN)).ilog2() as usize
}

/// The block of some class that holds `address`.
pub(crate) fn block_around(address: usize) -> Option<Range<usize>> {
    Class::at(address).map(|class| class.block_around(address)..class.block_around(address) + class.size())
}

/// Blocks of one size. They lie end to end from the start of the class's area.
#[derive(Clone, Copy)]
pub struct Class(pub usize);

impl Class {
    /// The smallest class for `size` bytes at that alignment, which is a power of two.
    pub fn fitting(size: usize, alignment: usize) -> Option<Self> {
        let size = size.max(1).checked_next_multiple_of(alignment).filter(|&size| size <= LARGEST)?;
        let last = size - 1;
        let first_large_enough = if size <= LINEAR * GRAIN {
            last / GRAIN
        } else {
            let doublings = (last / (LINEAR * GRAIN)).ilog2() as usize;
            LINEAR + STEPS * doublings + (last >> (last.ilog2() - STEPS.ilog2())) % STEPS
        };
        (first_large_enough..SIZES).map(Self).find(|class| class.size() & (alignment - 1) == 0)
    }

    /// The classes for a mapping of `size` bytes, smallest first. Together they have the room of one of `malloc`'s.
    pub fn for_mapping(size: usize) -> impl Iterator<Item = Self> {
        let smallest = Self::fitting(size, PAGE_SIZE).map_or(SIZES, |it| it.0.max(REPEATED.start));
        let all = (SIZES + smallest - REPEATED.start..COUNT).map(Self);
        all.filter(|class| class.size().is_multiple_of(PAGE_SIZE)).take(MAPPINGS_SHARE)
    }

    /// Whether it is of the second set.
    pub const fn is_for_mappings(self) -> bool {
        self.0 >= SIZES
    }

    /// The class whose area holds `address`.
    pub fn at(address: usize) -> Option<Self> {
        CLASSES.contains(&address).then(|| match address.checked_sub(MAPPINGS_START) {
            None => Self((address - CLASSES.start) / CLASS_BYTES),
            Some(offset) => Self(SIZES + offset / (CLASS_BYTES / MAPPINGS_SHARE)),
        })
    }

    /// The bytes of each block.
    pub const fn size(self) -> usize {
        let index = if self.is_for_mappings() { self.0 - SIZES + REPEATED.start } else { self.0 };
        match index.checked_sub(LINEAR) {
            None => (index + 1) * GRAIN,
            Some(step) => ((LINEAR * GRAIN / STEPS) << (step / STEPS)) * (STEPS + 1 + step % STEPS),
        }
    }

    /// The address of its first block.
    pub const fn start(self) -> usize {
        match self.0.checked_sub(SIZES) {
            None => CLASSES.start + self.0 * CLASS_BYTES,
            Some(index) => MAPPINGS_START + index * (CLASS_BYTES / MAPPINGS_SHARE),
        }
    }

    /// The addresses of all its blocks.
    pub fn area(self) -> Range<usize> {
        self.start()..Self(self.0 + 1).start()
    }

    /// The block that holds `address`.
    pub fn block_around(self, address: usize) -> usize {
        address - (address - self.start()) % self.size()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_gets_the_smallest_class_that_holds_it() {
        for class in (0..SIZES).map(Class) {
            assert_eq!(Class::fitting(class.size(), 1).unwrap().0, class.0);
            assert_eq!(Class::fitting(class.size() + 1, 1).map_or(SIZES, |next| next.0), class.0 + 1);
        }
    }

    #[test]
    fn no_mapping_comes_from_a_class_of_mallocs() {
        for size in (2..=LARGEST / PAGE_SIZE).map(|pages| pages * PAGE_SIZE) {
            let mallocs = Class::fitting(size, PAGE_SIZE).unwrap();
            assert_eq!(Class::for_mapping(size).next().unwrap().size(), mallocs.size());
            assert!(!mallocs.is_for_mappings() && Class::for_mapping(size).all(Class::is_for_mappings));
        }
        assert_eq!(Class::for_mapping(LARGEST + 1).count(), 0);
        for class in (0..COUNT).map(Class) {
            let Range { start, end } = class.area();
            assert_eq!([start, end - 1].map(|address| Class::at(address).unwrap().0), [class.0; 2]);
        }
    }

    #[test]
    fn every_block_of_the_class_is_aligned_as_was_asked() {
        for alignment in (0..=20).map(|power| 1 << power) {
            for size in [0, 1, 100, 5000, 3 << 20] {
                let class = Class::fitting(size, alignment).unwrap();
                assert!(class.size() >= size && (class.start() + class.size()).is_multiple_of(alignment));
            }
        }
    }

    #[test]
    fn an_address_tells_its_block() {
        let class = Class::fitting(48, 16).unwrap();
        let third = class.start() + 2 * 48;
        assert_eq!(Class::at(third + 47).unwrap().block_around(third + 47), third);
        assert!(Class::at(CLASSES.start - 1).is_none());
    }
}
