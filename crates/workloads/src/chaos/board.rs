//! Where the workload's cells, notes and locks lie in shared memory.
//!
//! Each seat has 128 bytes: two small cells that meet in the middle of a word, and a note that no lock guards. So
//! one page is written under 64 locks and by 32 unlocked writers. The large cells follow, end to end, and then
//! the loners, each with a page and a lock to itself.

use super::record::CellId;
use lockclock::{Condvar, RawMutex};
use std::cell::Cell;
use std::ops::Range;

const SEAT_BYTES: usize = 128;
const SMALL_CELLS: [Range<usize>; 2] = [0..53, 53..120];
const NOTE: Range<usize> = 120..128;
const FEWEST_SEATS: u32 = 8;
/// Some that fit a datagram, some that span pages, and one that is granted lazily and sent in bulk.
const LARGE_CELLS: [usize; 6] = [321, 1001, 3001, 9001, 20_001, 70_001];
const LONERS: CellId = 3;
const LONER_BYTES: usize = 320;
const PAGE_BYTES: usize = 4096;

/// The cell that holds the queue.
pub const QUEUE: CellId = 0;
/// The cell that says when to finish.
pub const CONTROL: CellId = 1;

/// The shared state of the workload.
pub struct Board {
    seats: u32,
    places: Vec<Range<usize>>,
    bytes: &'static [Cell<u8>],
    locks: &'static [RawMutex],
    /// Signalled for each item put in the queue.
    pub arrival: &'static Condvar,
}

impl Board {
    /// Finds or makes the board for this many workers.
    pub fn open(workers: u32) -> Result<Self, lockclock::Error> {
        let seats = workers.max(FEWEST_SEATS);
        let mut places: Vec<_> =
            (0..seats).flat_map(|seat| SMALL_CELLS.map(|cell| in_seat(seat, cell))).collect();
        let mut end = seats as usize * SEAT_BYTES;
        for size in LARGE_CELLS {
            places.push(end..end + size);
            end += size;
        }
        for _ in 0..LONERS {
            let start = end.next_multiple_of(PAGE_BYTES);
            end = start + LONER_BYTES;
            places.push(start..end);
        }
        Ok(Self {
            seats,
            bytes: lockclock::shared_slice("chaos cells", end)?,
            locks: lockclock::shared_slice("chaos locks", places.len())?,
            arrival: lockclock::shared("chaos arrival")?,
            places,
        })
    }

    /// All cells.
    pub fn cells(&self) -> Range<CellId> {
        0..self.places.len() as CellId
    }

    /// The cells that transfers are made between.
    pub fn accounts(&self) -> Range<CellId> {
        CONTROL + 1..self.loners().start
    }

    /// The accounts that are larger than a seat.
    pub fn large_accounts(&self) -> Range<CellId> {
        self.seats * SMALL_CELLS.len() as CellId..self.accounts().end
    }

    /// The cells whose page is written under no other lock, which lockclock treats differently.
    pub fn loners(&self) -> Range<CellId> {
        self.cells().end - LONERS..self.cells().end
    }

    /// A cell's lock.
    pub fn lock(&self, cell: CellId) -> &'static RawMutex {
        &self.locks[cell as usize]
    }

    /// A copy of a cell.
    pub fn load(&self, cell: CellId) -> Vec<u8> {
        self.cell(cell).iter().map(Cell::get).collect()
    }

    /// Writes a part of a cell, from the same part of `copy`.
    pub fn store(&self, cell: CellId, copy: &[u8], part: Range<usize>) {
        store(&self.cell(cell)[part.clone()], &copy[part]);
    }

    /// A seat's note.
    pub fn note(&self, seat: u32) -> u64 {
        let note = &self.bytes[in_seat(seat, NOTE)];
        u64::from_le_bytes(std::array::from_fn(|index| note[index].get()))
    }

    /// Writes a seat's note.
    pub fn set_note(&self, seat: u32, value: u64) {
        store(&self.bytes[in_seat(seat, NOTE)], &value.to_le_bytes());
    }

    fn cell(&self, cell: CellId) -> &[Cell<u8>] {
        &self.bytes[self.places[cell as usize].clone()]
    }
}

fn in_seat(seat: u32, part: Range<usize>) -> Range<usize> {
    let start = seat as usize * SEAT_BYTES;
    start + part.start..start + part.end
}

fn store(shared: &[Cell<u8>], values: &[u8]) {
    shared.iter().zip(values).for_each(|(byte, &value)| byte.set(value));
}
