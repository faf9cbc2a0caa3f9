//! A worker's steps on the board, each written down before it is taken and after it returns.

use super::board::Board;
use super::cell::{self, HEADER_BYTES};
use super::record::{CellId, Event, Found, RecordError, Recorder, Version};
use std::ops::Range;
use std::time::Duration;

/// Why a worker gave up.
#[derive(Debug, thiserror::Error)]
pub enum WorkError {
    /// It could not write its record.
    #[error("cannot write the record: {0}")]
    Record(#[from] RecordError),
    /// A call failed that never should.
    #[error("lockclock refused a call: {0}")]
    Refused(#[from] lockclock::Error),
    /// Going on would only bury the evidence.
    #[error("cell {0} is damaged: {1:?}")]
    Damaged(CellId, Found),
}

/// The result of a step.
pub type Step<T = ()> = Result<T, WorkError>;

/// A cell as a worker found it.
pub struct Reading {
    cell: CellId,
    version: Version,
    bytes: Vec<u8>,
}

impl Reading {
    /// What follows the header.
    pub fn body(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..]
    }
}

/// The next version of a cell, which is written in two goes: first inverted, as a draft, and then right.
pub struct Edit {
    next: Reading,
    changed: Range<usize>,
}

/// Takes steps and records them.
pub struct Witness {
    /// What the steps are taken on.
    pub board: Board,
    recorder: Recorder,
    worker: u32,
    step: u32,
}

impl Witness {
    /// A witness who signs its writes as `worker`.
    pub fn new(board: Board, recorder: Recorder, worker: u32) -> Self {
        Self { board, recorder, worker, step: 0 }
    }

    /// Records something that is not a step on the board.
    pub fn log(&mut self, event: Event) -> Step {
        Ok(self.recorder.log(event)?)
    }

    /// Takes a cell's lock and reads it.
    pub fn lock(&mut self, cell: CellId) -> Step<Reading> {
        self.log(Event::Lock(cell))?;
        self.board.lock(cell).lock()?;
        self.read(cell, Event::Saw)
    }

    /// The same, but gives up after `patience`, or at once if that is zero.
    pub fn lock_within(&mut self, cell: CellId, patience: Duration) -> Step<Option<Reading>> {
        self.log(Event::Lock(cell))?;
        let lock = self.board.lock(cell);
        match if patience.is_zero() { lock.try_lock() } else { lock.lock_for(patience) } {
            Ok(()) => self.read(cell, Event::Saw).map(Some),
            Err(lockclock::Error::Busy | lockclock::Error::TimedOut) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Reads a cell without its lock.
    pub fn peek(&mut self, cell: CellId) -> Step<Reading> {
        self.read(cell, Event::Peeked)
    }

    fn read(&mut self, cell: CellId, event: fn(CellId, Found) -> Event) -> Step<Reading> {
        let bytes = self.board.load(cell);
        let found = cell::inspect(&bytes);
        self.log(event(cell, found))?;
        match found {
            Found::Whole(version) => Ok(Reading { cell, version, bytes }),
            damaged => Err(WorkError::Damaged(cell, damaged)),
        }
    }

    /// Drafts the version after `old`, with `patch` at `offset` in its body and `credit` added to its balance.
    pub fn draft(&mut self, mut old: Reading, offset: usize, patch: &[u8], credit: i64) -> Edit {
        let changed = HEADER_BYTES + offset..HEADER_BYTES + offset + patch.len();
        let (number, balance) = (old.version.number + 1, old.version.balance + credit);
        old.version = Version { number, worker: self.worker, step: self.step, balance };
        old.bytes[changed.clone()].copy_from_slice(patch);
        cell::seal(&mut old.bytes, old.version);
        let mut edit = Edit { next: old, changed };
        self.flip(&mut edit);
        edit
    }

    /// Turns a draft into the version itself.
    pub fn finish(&mut self, edit: &mut Edit) -> Step {
        self.flip(edit);
        self.log(Event::Wrote(edit.next.cell, edit.next.version))
    }

    /// Inverts an edit in shared memory: a draft becomes whole, and a whole version a draft.
    pub fn flip(&self, Edit { next, changed }: &mut Edit) {
        cell::invert(&mut next.bytes, changed.clone());
        self.board.store(next.cell, &next.bytes, 0..HEADER_BYTES);
        self.board.store(next.cell, &next.bytes, changed.clone());
    }

    /// Unlocks a cell.
    pub fn unlock(&mut self, cell: CellId) -> Step {
        self.log(Event::Unlock)?;
        self.board.lock(cell).unlock()?;
        self.step += 1;
        self.log(Event::Saved)
    }

    /// Gives up a cell's lock until an arrival is signalled, and reads the cell again.
    pub fn wait(&mut self, cell: CellId) -> Step<Reading> {
        self.log(Event::Unlock)?;
        self.log(Event::Lock(cell))?;
        self.board.arrival.wait_raw(self.board.lock(cell), None)?;
        self.log(Event::Saved)?;
        self.read(cell, Event::Saw)
    }

    /// Writes the barrier's number in the seat's note and passes the barrier.
    pub fn barrier(&mut self, seat: u32, number: u64) -> Step {
        self.board.set_note(seat, number);
        self.log(Event::Enter(seat, number))?;
        let died = match lockclock::barrier() {
            Ok(()) => false,
            Err(lockclock::Error::OwnerDead) => true,
            Err(error) => return Err(error.into()),
        };
        self.log(Event::Passed(number, died))
    }
}
