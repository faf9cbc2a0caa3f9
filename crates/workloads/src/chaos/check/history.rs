//! The records, turned from lines into facts: who wrote what, who saw what, and what is known to be saved.

use super::Promise;
use crate::chaos::record::{CellId, Event, Found, Record, Version};
use std::collections::HashMap;

/// A place in the run, as far as one can be told without comparing two machines' clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    /// The clock that `time` was read from.
    pub clock: usize,
    /// Microseconds.
    pub time: u64,
    /// The last barrier that the worker had passed.
    pub barrier: u64,
}

/// A section: its worker, and its step.
pub type Author = (u32, u32);

/// The section that wrote a version.
pub fn author(version: Version) -> Author {
    (version.worker, version.step)
}

/// How far a section got, by its worker's record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fate {
    /// It never began to unlock.
    #[default]
    Open,
    /// Its unlock began and did not return.
    InDoubt,
    /// Its unlock returned.
    Saved,
}

/// A section that wrote something.
#[derive(Debug, Default)]
pub struct Section {
    /// How far it got.
    pub fate: Fate,
    /// What it found in each cell that it held, and what it left there.
    pub cells: Vec<(CellId, Version)>,
}

/// How a cell came to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Under its lock.
    Acquire,
    /// Under its lock, after the last write.
    Audit,
    /// Without its lock, between two barriers.
    Peek,
}

/// One reading of a cell.
#[derive(Debug)]
pub struct Sighting {
    /// Who read.
    pub worker: u32,
    /// Which cell.
    pub cell: CellId,
    /// What it held.
    pub found: Found,
    /// How.
    pub way: Way,
    /// When the lock was asked for, which is the latest that the answer has to be good for.
    pub asked: Moment,
    /// How many deaths the worker had been told of.
    pub deaths_known: usize,
    /// Whether an unlock or barrier of the worker returned afterwards. Until then it may have been shown a
    /// release that is never saved.
    pub confirmed: bool,
}

/// Shows that a version was saved by a certain moment.
#[derive(Clone, Copy, Debug)]
pub struct Proof {
    /// Of which cell.
    pub cell: CellId,
    /// The version.
    pub version: Version,
    /// By when.
    pub by: Moment,
}

/// A seat's note, as one worker read it after a barrier.
#[derive(Debug)]
pub struct NoteRead {
    /// Who read.
    pub worker: u32,
    /// After which barrier.
    pub barrier: u64,
    /// Whose note.
    pub seat: u32,
    /// What it said.
    pub value: u64,
}

/// A page of one value throughout, as one worker read it.
#[derive(Debug)]
pub struct PageRead {
    /// Who read.
    pub worker: u32,
    /// Which rank wrote it.
    pub writer: u32,
    /// Why the reader must find what that one wrote.
    pub promise: Promise,
    /// What was written.
    pub wanted: u64,
    /// What was found.
    pub found: u64,
}

/// One worker's way through one barrier.
#[derive(Debug)]
pub struct Passage {
    /// Who.
    pub worker: u32,
    /// The seat whose note it had set to the barrier's number.
    pub seat: u32,
    /// Which barrier.
    pub barrier: u64,
    /// Whether it was told of a death.
    pub died: bool,
}

/// All that the records of one job say.
#[derive(Debug, Default)]
pub struct History {
    /// The sections that wrote.
    pub sections: HashMap<Author, Section>,
    /// Every reading of a cell.
    pub sightings: Vec<Sighting>,
    /// All that returned unlocks and barriers prove.
    pub proofs: Vec<Proof>,
    /// Every reading of a note.
    pub notes: Vec<NoteRead>,
    /// Every reading of a plot or a step.
    pub pages: Vec<PageRead>,
    /// Every return from a barrier.
    pub passages: Vec<Passage>,
    /// For each worker with a record, the deaths that it was told of, in order.
    pub deaths: HashMap<u32, Vec<u32>>,
    /// For each worker that finished, the sum of the balances in its audit.
    pub audits: Vec<(u32, i64)>,
    /// Unlocks that returned.
    pub unlocks: usize,
    clocks: Vec<String>,
}

impl History {
    /// Adds a worker's record. One that has lost even its first line says nothing.
    pub fn add(&mut self, record: Record) {
        let mut events = record.into_iter();
        let Some((_, Event::Start(worker, clock))) = events.next() else { return };
        let clock = self.clocks.iter().position(|known| *known == clock).unwrap_or_else(|| {
            self.clocks.push(clock);
            self.clocks.len() - 1
        });
        let mut reader = Reader {
            worker,
            now: Moment { clock, ..Moment::default() },
            first_unconfirmed: self.sightings.len(),
            ..Reader::default()
        };
        for (time, event) in events {
            reader.now.time = time;
            reader.take(event, self);
        }
        self.deaths.insert(worker, reader.deaths);
    }
}

/// Where one worker stands, part of the way through its record.
#[derive(Default)]
struct Reader {
    worker: u32,
    seat: u32,
    now: Moment,
    asked: Moment,
    deaths: Vec<u32>,
    /// The last whole version seen of each cell.
    seen: HashMap<CellId, Version>,
    /// The section that the next unlock saves.
    open: Option<Author>,
    first_unconfirmed: usize,
    /// The balances so far, once the audit has begun.
    audit: Option<i64>,
}

impl Reader {
    fn take(&mut self, event: Event, history: &mut History) {
        let worker = self.worker;
        match event {
            Event::Start(..) => {}
            Event::Lock(_) => self.asked = self.now,
            Event::Saw(cell, found) => self.saw(cell, found, history),
            Event::Wrote(cell, version) => {
                let section = history.sections.entry(author(version)).or_default();
                section.cells.extend(self.seen.get(&cell).map(|&parent| (cell, parent)));
                section.cells.push((cell, version));
                self.open = Some(author(version));
            }
            Event::Unlock => {
                if let Some(section) = self.open.and_then(|open| history.sections.get_mut(&open)) {
                    section.fate = Fate::InDoubt;
                }
            }
            Event::Saved => self.saved(history),
            Event::Enter(seat, _) => self.seat = seat,
            Event::Passed(barrier, died) => {
                self.now.barrier = barrier;
                history.passages.push(Passage { worker, seat: self.seat, barrier, died });
                self.confirm(history);
            }
            Event::Peeked(cell, found) => history.sightings.push(self.sighting(cell, found, Way::Peek)),
            Event::Note(seat, value) => {
                history.notes.push(NoteRead { worker, barrier: self.now.barrier, seat, value });
            }
            Event::Plot(writer, wanted, found) | Event::Stepped(writer, wanted, found) => {
                let is_saved = matches!(event, Event::Plot(..));
                let promise = if is_saved { Promise::SavedWritesSurvive } else { Promise::BarriersPublish };
                history.pages.push(PageRead { worker, writer, promise, wanted, found });
            }
            Event::Dead(other) => self.deaths.push(other),
            Event::Audit => self.audit = Some(0),
            Event::End => history.audits.extend(self.audit.map(|sum| (worker, sum))),
        }
    }

    fn saw(&mut self, cell: CellId, found: Found, history: &mut History) {
        let way = if self.audit.is_some() { Way::Audit } else { Way::Acquire };
        history.sightings.push(self.sighting(cell, found, way));
        if let Found::Whole(version) = found {
            self.seen.insert(cell, version);
            self.audit = self.audit.map(|sum| sum.wrapping_add(version.balance));
        }
    }

    fn sighting(&self, cell: CellId, found: Found, way: Way) -> Sighting {
        let asked = if way == Way::Peek { self.now } else { self.asked };
        let deaths_known = self.deaths.len();
        Sighting { worker: self.worker, cell, found, way, asked, deaths_known, confirmed: false }
    }

    fn saved(&mut self, history: &mut History) {
        history.unlocks += 1;
        if let Some(section) = self.open.take().and_then(|open| history.sections.get_mut(&open)) {
            section.fate = Fate::Saved;
            let by = self.now;
            history.proofs.extend(section.cells.iter().map(|&(cell, version)| Proof { cell, version, by }));
        }
        self.confirm(history);
    }

    fn confirm(&mut self, history: &mut History) {
        for sighting in &mut history.sightings[self.first_unconfirmed..] {
            sighting.confirmed = true;
            if let Found::Whole(version) = sighting.found {
                history.proofs.push(Proof { cell: sighting.cell, version, by: self.now });
            }
        }
        self.first_unconfirmed = history.sightings.len();
    }
}
