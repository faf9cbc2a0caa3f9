//! Which private mappings are read again once a child has been waited for.
//!
//! Programs map thousands of inputs that never change. So one look at a file's time of change decides, which takes neither the
//! mapping's lock nor a descriptor. The list's lock is enough for that: a private mapping's trail and `settled_at` change only under it.
//!
//! In tmpfs a store through a mapping moves no time. So a few such files are always read.

use super::header::Header;
use crate::remote::parked;
use std::cell::Cell;

/// The most that is always read, in all.
const MAX_MEMORY_BYTES: usize = 4 << 20;
/// What a smaller mapping counts as, since to open its file costs more than to read it.
const LEAST_BYTES: usize = 256 << 10;

/// One pass over the list, which must be locked.
pub struct Pass {
    room: Cell<usize>,
}

impl Pass {
    pub fn new() -> Self {
        Self { room: Cell::new(MAX_MEMORY_BYTES) }
    }

    pub fn visit(&self, header: &mut Header) {
        let is_due =
            self.makes_room_for(header) || header.file.trail().has_changed_since(header.file.settled_at);
        if is_due && parked::can_read_harmlessly(header.file.identity) {
            header.catch_up_with_outside();
        }
    }

    fn makes_room_for(&self, header: &Header) -> bool {
        let rest = self.room.get().checked_sub(header.range().len().max(LEAST_BYTES));
        rest.filter(|_| header.file.is_in_memory).inspect(|&rest| self.room.set(rest)).is_some()
    }
}
