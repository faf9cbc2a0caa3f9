//! Guessing the spans of a whole page from one proposal, in a block that holds an array of records with their mutexes.
//!
//! Each span that is bound by itself costs a loose release, and has every node fetch its page again.
//!
//! Why it is safe. Any bytes may be bound to any lock, even to one that nobody takes. A wrong guess only costs a breach.

use crate::LockId;
use crate::types::binding::{Proposal, Span};
use lockclock_memory::{Address, PAGE_SIZE, Page};
use smallvec::SmallVec;

/// The fields of a record that are followed. The oldest is forgotten for the next.
const MOST_FIELDS: usize = 4;
/// A field is believed once so many other locks have had it too.
const WITNESSES: u8 = 2;
const LEAST_MUTEX_BYTES: i64 = 8;
const PAGE: i64 = PAGE_SIZE as i64;

/// Bytes that lie at one distance from their lock, in record after record.
struct Field {
    offset: i64,
    length: i64,
    /// The first lock that had it, and the greatest divisor of the others' distances from that.
    origin: i64,
    stride: i64,
    witnesses: u8,
}

/// What one block's proposals have shown.
#[derive(Default)]
pub(super) struct Arrays(SmallVec<[Field; 1]>);

fn divisor_of(one: i64, other: i64) -> i64 {
    if other == 0 { one.abs() } else { divisor_of(other, one % other) }
}

impl Field {
    /// Sections may each write another part of it, as they do of a row of tallies.
    fn widen(&mut self, offset: i64, length: i64) {
        let end = (self.offset + self.length).max(offset + length);
        self.offset = self.offset.min(offset);
        self.length = end - self.offset;
    }

    /// Records that lie at any distance, as on a heap, soon make a stride that is too short to hold one.
    fn is_believed_of(&self, lock: i64) -> bool {
        let record = (self.offset + self.length).max(LEAST_MUTEX_BYTES) - self.offset.min(0);
        self.witnesses >= WITNESSES
            && (record..PAGE).contains(&self.stride)
            && (lock - self.origin) % self.stride == 0
    }

    fn on(&self, page: Page) -> impl Iterator<Item = (LockId, Span)> {
        let start = page.start().0 as i64;
        let first = self.origin
            + (start - self.origin - self.offset - self.length).div_euclid(self.stride) * self.stride;
        let locks = (first + self.stride..start + PAGE - self.offset).step_by(self.stride as usize);
        locks.filter(|&lock| lock > 0).map(move |lock| {
            let place = |offset: i64| (lock + offset - start).clamp(0, PAGE) as u16;
            (
                LockId(Address(lock as u64)),
                Span { start: place(self.offset), end: place(self.offset + self.length) },
            )
        })
    }
}

impl Arrays {
    /// A span at the edge of its page may be only a part of its field, and one that is far from its lock is in no such record.
    pub fn learn(&mut self, &Proposal { page, lock, span, .. }: &Proposal) {
        let (lock, length) = (lock.0.0 as i64, i64::from(span.end - span.start));
        let offset = (page.start().0 as i64 + i64::from(span.start)).wrapping_sub(lock);
        if span.start == 0 || span.end == Span::WHOLE.end || !(-PAGE..PAGE).contains(&offset) {
            return;
        }
        let overlaps = |it: &&mut Field| it.offset < offset + length && offset < it.offset + it.length;
        if let Some(field) = self.0.iter_mut().find(overlaps) {
            field.widen(offset, length);
            field.stride = divisor_of(field.stride, lock - field.origin);
            field.witnesses = field.witnesses.saturating_add(u8::from(lock != field.origin));
            return;
        }
        if self.0.len() == MOST_FIELDS {
            let doubted = self.0.iter().position(|it| it.witnesses < WITNESSES);
            self.0.remove(doubted.unwrap_or(0));
        }
        self.0.push(Field { offset, length, origin: lock, stride: 0, witnesses: 0 });
    }

    /// The spans of all the records on a page that one of those locks' sections has used.
    pub fn guess(&self, page: Page, LockId(Address(lock)): LockId) -> Vec<(LockId, Span)> {
        let is_near = lock.abs_diff(page.start().0) < 2 * PAGE as u64;
        let fields = self.0.iter().filter(|field| is_near && field.is_believed_of(lock as i64));
        fields.flat_map(|field| field.on(page)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_memory::Clock;

    const BASE: u64 = 1 << 30;

    /// Each has 8 bytes of mutex, and then 320 that its sections write.
    fn shown(records: &[u64]) -> Arrays {
        let mut arrays = Arrays::default();
        for lock in records.iter().map(|offset| Address(BASE + offset)) {
            let start = lock.offset() as u16 + 8;
            let span = Span { start, end: start + 320 };
            arrays.learn(&Proposal { page: lock.page(), lock: LockId(lock), span, clock: Clock::ZERO });
        }
        arrays
    }

    #[test]
    fn three_records_tell_where_all_the_others_lie() {
        let (page, lock) = (Address(BASE + 4096).page(), |index: u64| LockId(Address(BASE + 328 * index)));
        assert_eq!(shown(&[328 * 3, 328 * 40]).guess(page, lock(14)), []);
        let spans = shown(&[328 * 3, 328 * 40, 328 * 5]).guess(page, lock(14));
        assert_eq!(spans.len(), 13);
        assert_eq!(spans[0], (lock(12), Span { start: 0, end: 168 }));
        assert_eq!(spans[12], (lock(24), Span { start: 3784, end: 4096 }));
    }

    #[test]
    fn a_field_is_all_that_sections_have_written_of_it() {
        let mut arrays = Arrays::default();
        for (record, length) in [(1, 8), (2, 24), (7, 12)] {
            let (lock, start) = (Address(BASE + 64 * record), 64 * record as u16 + 40);
            let span = Span { start, end: start + length };
            arrays.learn(&Proposal { page: lock.page(), lock: LockId(lock), span, clock: Clock::ZERO });
        }
        let spans = arrays.guess(Address(BASE).page(), LockId(Address(BASE)));
        assert_eq!((spans.len(), spans[0].1), (64, Span { start: 40, end: 64 }));
    }

    #[test]
    fn records_at_uneven_distances_tell_nothing() {
        assert_eq!(shown(&[0, 400, 1056]).guess(Address(BASE).page(), LockId(Address(BASE))), []);
    }
}
