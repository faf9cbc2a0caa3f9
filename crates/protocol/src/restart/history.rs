//! What it takes to go back to the job's start, when a part of its checkpoint is lost.
//!
//! Why it is safe. The records that commits drop are kept, so with the undo log they are the log of a job whose every attempt
//! at a checkpoint was put off. Every heir rewinds as it enters the incarnation, so no vote names the lost checkpoint once a file
//! has been put back. Output that a commit has let out is kept too, and the job stops unless the second run repeats it exactly.

use super::{CheckpointId, Heritage, Manifest, OldBytes, Record, UndoLog, unshown};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The most bytes of records, and of output. Beyond either, the job can no longer go back to its start.
const MAX_BYTES: usize = 4 << 20;

/// What the job has done before its last checkpoint.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    records: Vec<(CheckpointId, Record)>,
    record_bytes: usize,
    /// The beginning of its output.
    output: ByteBuf,
    /// Something is missing, or cannot be undone any more.
    is_broken: bool,
}

/// Whether going back by a record needs nothing that a commit removes.
fn outlasts_commits(record: &Record) -> bool {
    use Record::*;
    let it = record.unwrapped();
    matches!(
        it,
        Name(..)
            | Bytes(_, _, OldBytes::Kept(_), _)
            | Grown(_)
            | Appended { .. }
            | Moved(..)
            | Vacated { .. }
            | Filled(_)
    ) || matches!(it, Read(_) | Looked(_) | Polled(..) | Link(..) | Code(..) | Given { .. } | Workplace(..))
        || matches!(it, Withdrawn(_) | Claim(..) | Won(_) | Taking(..) | Offset(..))
        || matches!(it, Locked(_) | Unlocked(_) | Held(_) | NewId(_))
}

impl History {
    /// Whether output from this offset on is what an earlier run had there. At the program's end, it must reach as far.
    pub(super) fn agrees_with(&self, offset: u64, output: &[u8], is_end: bool) -> bool {
        let earlier = unshown(&self.output, 0, offset);
        earlier.iter().zip(output).all(|(then, now)| then == now) && !(is_end && output.len() < earlier.len())
    }

    /// Takes what the commit of this manifest is about to drop from the log, and to let out.
    pub(super) fn extend(&mut self, manifest: &Manifest, log: &UndoLog) {
        let new = unshown(manifest.due_output(), manifest.output_offset, self.output.len() as u64);
        self.is_broken |= manifest.output_offset > self.output.len() as u64
            || self.output.len() + new.len() > MAX_BYTES
            || !manifest.rewrites.is_empty()
            || manifest.fallback.is_some();
        let dropped = log
            .outstanding_before(manifest.id)
            .filter(|it| !matches!(it.1, Record::KnowsId(_) | Record::Deferring(_) | Record::Deferred(_)));
        for (interval, record) in dropped {
            self.record_bytes += postcard::experimental::serialized_size(record).unwrap_or(MAX_BYTES);
            self.is_broken |= self.record_bytes > MAX_BYTES || !outlasts_commits(record);
            if self.is_broken {
                break;
            }
            planted::bug!(HistoryForgetsFiles => continue);
            self.records.push((interval, record.clone()));
        }
        if self.is_broken { self.records = Vec::new() } else { self.output.extend(new) }
    }
}

impl Heritage {
    pub(super) fn can_rewind(&self) -> bool {
        !self.history.is_broken
    }

    /// Makes the job's start its last checkpoint.
    pub(super) fn rewind(&mut self) {
        self.undo.prepend(std::mem::take(&mut self.history.records));
        self.history.record_bytes = 0;
        self.manifest = Manifest::default();
    }
}
