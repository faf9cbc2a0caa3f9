//! Going back to the job's start, when a part of its checkpoint has been lost with all its copies.
//!
//! Why it is safe. Only the last checkpoint's undo log is kept, so the job may begin again only if no log has ever had anything to undo.
//! It is then as if it had been started later, but for its output. The second run's is held until it has proved to begin with all
//! of the first's, and the job stops if it does not.

use super::{Heritage, Manifest, Record, UndoLog};
use serde::{Deserialize, Serialize};

/// The most output that a second run holds for that.
const MAX_OUTPUT: u64 = 16 << 20;
const DIFFERS: &str =
    "the job has gone back to its start, and has not printed again what it had printed the first time";

/// The first bytes of the job's output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Printed {
    length: u64,
    checksum: u32,
}

impl Printed {
    fn add(&mut self, bytes: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(bytes);
        *self = Self { length: self.length + bytes.len() as u64, checksum: hasher.finalize() };
    }
}

/// What the world has seen of the job, from its start up to a checkpoint.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Footprint {
    /// Whether that is more than its output.
    has_marks: bool,
    printed: Printed,
    /// What an earlier run has printed, until this one has too.
    owed: Option<Printed>,
}

impl Footprint {
    /// Whether nothing may be shown yet.
    pub(super) fn owes_output(&self) -> bool {
        self.owed.is_some()
    }

    /// Fails if the program is about to look at its output's file, which has more than it has printed.
    pub(super) fn allow_look(&self) -> Result<(), String> {
        self.owed.map_or(Ok(()), |_| Err(format!("{DIFFERS}, before it has looked at its output")))
    }

    /// Adds what has been done since the last checkpoint. The `next` has all output that is not shown, of which the last `count` bytes are new.
    pub(super) fn extend(mut self, undo: &UndoLog, next: &Manifest, count: usize) -> Result<Self, String> {
        self.printed.add(&next.output[next.output.len() - count..]);
        self.has_marks |= leaves_marks(undo) || next.rewrites.iter().any(|it| it.is_needed());
        let Some(owed) = self.owed else { return Ok(self) };
        let mut again = Printed::default();
        match next.output.get(..owed.length as usize).inspect(|bytes| again.add(bytes)) {
            None if next.ending.is_none() => Ok(self),
            _ if again == owed => Ok(Self { owed: None, ..self }),
            _ => Err(DIFFERS.into()),
        }
    }
}

/// A record counts unless it is known to be of something that only the job itself has seen.
fn leaves_marks(undo: &UndoLog) -> bool {
    use Record::*;
    planted::bug!(RewindIgnoresFiles => return false);
    !undo.records().all(|record| {
        matches!(
            record,
            Read(_)
                | Staged(_)
                | Looked(_)
                | Polled(..)
                | ManyReadings
                | TooManyReadings(_)
                | Link(..)
                | Code(..)
                | Given { .. }
        ) || matches!(
            record,
            KnowsId(_) | NewId(_) | Workplace(..) | Surroundings(..) | Began(..) | Readied(..)
        ) || matches!(record, Undoing | PutBack | HandedBack | Withdrawn(_) | Warden(_))
    })
}

impl Heritage {
    /// That of the job's start, if it may go back so far.
    pub(super) fn rewound(&self) -> Result<Self, &'static str> {
        let Footprint { has_marks, printed, owed } = self.manifest.footprint;
        if has_marks || leaves_marks(&self.undo) {
            return Err("it has changed files or done something else that a second run would find");
        } else if printed.length > MAX_OUTPUT {
            return Err("it has printed too much");
        }
        let footprint =
            Footprint { owed: owed.or(Some(printed).filter(|it| it.length > 0)), ..Footprint::default() };
        let undo = UndoLog(self.undo.0.iter().filter(|it| it.1.lasts()).cloned().collect());
        Ok(Self { manifest: Manifest { footprint, ..Manifest::default() }, undo })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::Ending;
    use std::sync::Arc;

    /// The footprint after a run that commits these pieces of output, and shows none.
    fn after(first: Footprint, pieces: &[&str], ends: bool) -> Result<Footprint, String> {
        (1..=pieces.len()).try_fold(first, |footprint, count| {
            let (output, ending) =
                (pieces[..count].concat().into_bytes(), Ending { status: 0, reason: None });
            let ending = (ends && count == pieces.len()).then_some(ending);
            let next = Manifest { output: Arc::new(output.into()), ending, ..Manifest::default() };
            footprint.extend(&UndoLog::default(), &next, pieces[count - 1].len())
        })
    }

    fn rewound(footprint: Footprint) -> Footprint {
        let manifest = Manifest { footprint, ..Manifest::default() };
        Heritage { manifest, undo: UndoLog::default() }.rewound().unwrap().manifest.footprint
    }

    #[test]
    fn a_second_run_shows_nothing_until_it_has_printed_all_that_the_first_had() {
        let start = rewound(after(Footprint::default(), &["one ", "two "], false).unwrap());
        let halfway = after(start, &["on", "e t"], false).unwrap();
        assert!(halfway.owes_output() && halfway.allow_look().is_err());
        for start in [start, rewound(halfway)] {
            assert!(!after(start, &["on", "e two three"], false).unwrap().owes_output());
            assert!(after(start, &["one 2 three"], false).is_err());
            assert!(after(start, &["one "], true).is_err());
        }
    }
}
