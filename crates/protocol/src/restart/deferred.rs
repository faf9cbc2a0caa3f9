//! Records that reach the undo log after their changes have been made, so that a new file costs no round among the members.
//!
//! Until then they lie beside their files, where any machine that could undo the change can read them.
//!
//! Why it is safe. Going back begins by gathering those that the log lacks, when no earlier incarnation can change a file any
//! more. Each goes where it would have been had its warden waited: after every note that the warden had taken when it had looked
//! at the file, and before all others. A change that preceded that look was in one of those notes, or is deferred itself and so
//! found the name free. One that has seen this change was recorded later still, and so the earliest record of a name is right.

use super::{CheckpointId, Heritage, Record};
use serde::{Deserialize, Serialize};

/// A place in the one order in which all members take the notes of the undo log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub(super) incarnation: u32,
    pub(super) notes: u64,
}

/// The records of one change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deferred {
    /// Its warden's [boot](super::Peer::boot), and its number among that warden's in this incarnation.
    pub id: (u64, u64),
    /// The attempt at a checkpoint that it follows.
    pub interval: CheckpointId,
    /// How far the log had come there, after the files were looked at and before they were changed.
    pub position: Position,
    /// They say nothing of a name that was not free when its warden first looked.
    pub records: Vec<Record>,
}

impl Heritage {
    /// Adds them to the log, unless it has them or they precede the checkpoint.
    pub(super) fn add_deferred(&mut self, mut deferred: Deferred) {
        let (&Deferred { id, interval, position, .. }, log) = (&deferred, &mut self.undo.0);
        let end = log.iter().rposition(|it| it.2 <= position).map_or(0, |last| last + 1);
        let mut neighbours = log[..end].iter().rev().take_while(|it| it.2 == position);
        let is_known = neighbours.any(
            |it| matches!(&it.1, Record::Deferred(known) if (known.id, known.interval) == (id, interval)),
        );
        if !is_known && interval >= self.manifest.id {
            let records =
                std::mem::take(&mut deferred.records).into_iter().chain([Record::Deferred(deferred.into())]);
            log.splice(end..end, records.map(|record| (interval, record, position)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::restart::{Place, Was};

    #[test]
    fn a_new_file_stays_new_though_another_machine_logs_it_first() {
        let (place, mut heritage) = (Place { disks: None, path: "shot".into() }, Heritage::default());
        let (interval, position) = (CheckpointId::default(), |notes| Position { incarnation: 0, notes });
        heritage.undo.push(
            interval,
            Record::Name(place.clone(), Was::File(5, Default::default())),
            position(2),
        );
        let records = vec![Record::Name(place.clone(), Was::Nothing)];
        for _ in 0..2 {
            heritage.add_deferred(Deferred {
                id: (7, 0),
                interval,
                position: position(1),
                records: records.clone(),
            });
        }
        assert!(matches!(heritage.undo.earliest()[&place], Was::Nothing));
        assert_eq!(heritage.undo.records().filter_map(Record::place).count(), 2);
    }
}
