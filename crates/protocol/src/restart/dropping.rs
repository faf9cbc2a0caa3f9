//! Dropping the undo log of a job that cannot go back until its next checkpoint.
//!
//! Why it is safe. Every member has logged something irreversible, and only the commit of a later attempt forgets that, with all these
//! records. So none will ever be undone. What is left is what the log would have if each recorder had given up as its interval began,
//! but for the names, which the next checkpoint must sync and measure. The recorders keep those until then.

use super::{CheckpointId, OldBytes, Place, Record, UndoLog, Was};
use std::collections::{BTreeMap, BTreeSet};

/// The names that a dropped log had, each with what lay under it and whether it has [grown](Record::Grown).
pub type Names = BTreeMap<Place, (Was, bool)>;

/// What a record takes besides its names and bytes, with what it has boxed, and its vector's room to grow.
const RECORD_BYTES: u64 = 2 * size_of::<(CheckpointId, Record)>() as u64;

impl Record {
    /// About how much memory it takes in the log.
    pub(super) fn bytes(&self) -> u64 {
        let length = |place: &Place| place.path.len();
        let more = match self.unwrapped() {
            Self::Bytes(place, _, OldBytes::Kept(bytes), _) => length(place) + bytes.len(),
            Self::Tallied(_, entry) => postcard::experimental::serialized_size(entry).unwrap_or(0),
            Self::Looked(look) => postcard::experimental::serialized_size(look).unwrap_or(0),
            Self::Read(reading) => length(&reading.place) + reading.target.len(),
            Self::Taking(_, taking) => length(&taking.place),
            Self::Claim(_, place) => length(place),
            Self::Filled(path) | Self::Childs(path, _) => path.len(),
            other => other.place().map_or(0, length),
        };
        RECORD_BYTES + more as u64
    }

    /// Whether only going back needs it. With `--data`, what has been read is among the next checkpoint's premises.
    fn is_only_for_undoing(&self, has_data: bool) -> bool {
        use Record::*;
        match self.unwrapped() {
            Name(..) | Grown(_) | Bytes(..) | Writing(_) | Wrote(_) | Tallied(..) | Filled(_)
            | Shareable(_) => true,
            Found(..) | Renaming(..) | Moved(..) | Linked(..) | Uncopied(..) | Vacated { .. } => true,
            Claim(..) | Won(_) | Taking(..) | Unfenced(..) | Returned(_) | Withdrawn(_) => true,
            Looked(_) | Polled(..) | Contending(_) | Link(..) | ChildMoves(_) | Workplace(..) => true,
            Locked(_) | Unlocked(_) | Awaited(_) | Held(_) | Contended(_) | Guarded(..) => true,
            Read(_) | Staged(_) => !has_data,
            _ => false,
        }
    }
}

impl UndoLog {
    /// Drops what has yet to be undone. No attempt may be under way that has begun an interval. One record of each stash stays, by which
    /// that is removed.
    pub(super) fn drop_outstanding(&mut self, has_data: bool) -> Names {
        let (mut names, mut stashes) = (Names::new(), BTreeSet::new());
        let first = self.0.len() - self.outstanding_entries().len();
        let is_dropped = |(_, record): &mut (_, Record)| match record.unwrapped() {
            Record::Bytes(_, _, OldBytes::Stashed { stash, .. }, _) => !stashes.insert(stash.clone()),
            record => record.is_only_for_undoing(has_data),
        };
        for (_, record) in self.0.extract_if(first.., is_dropped) {
            match record.unwrapped() {
                Record::Name(place, was) => _ = names.entry(place.clone()).or_insert((was.clone(), false)),
                Record::Grown(place) => names.get_mut(place).into_iter().for_each(|it| it.1 = true),
                _ => {}
            }
        }
        self.0.shrink_to_fit();
        names
    }
}
