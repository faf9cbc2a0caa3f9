//! With `--data`, the checkpoint from before a user's signal stays on disk beside the later ones.
//!
//! Those may have a program that is tidying up in answer, and that would only end again if it were resumed. Only its user can tell
//! that from one which goes on, and says so by `--resume=before-signal`.
//!
//! Why it is safe. Its undo log is the one that it would have if all later checkpoints had been put off, less what has been undone.
//! It is used if the machines together have each of its shares, and the later one is chosen if any warden offers that. Neither is removed
//! until the job's files have been verified against the other.

use super::{CheckpointId, Copies, Heritage, Manifest, Record, UndoLog};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SIGINT: i32 = 2;
/// It is given up when its log has so many times the bytes of the largest that any one checkpoint has had, and so many more.
const MOST_LOGS: u64 = 4;
const SLACK_BYTES: u64 = 16 << 20;
const RECORD_BYTES: u64 = 256;

/// Such a checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub struct Earlier {
    manifest: Manifest,
    /// Up to the last checkpoint, without the records that outlast that.
    pub(super) undo: UndoLog,
    signal: i32,
    /// The first checkpoint to follow that.
    successor: CheckpointId,
    /// The bytes of its log, and of the largest part.
    bytes: [u64; 2],
}

impl std::fmt::Debug for Earlier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.manifest.id.fmt(formatter)
    }
}

impl Earlier {
    /// Adds a part to its log. Nothing if the job could not go back over that, or only at too great a cost.
    fn extended<'a>(mut self, part: impl Iterator<Item = &'a (CheckpointId, Record)>) -> Option<Self> {
        let mut bytes = 0;
        for entry in part.filter(|it| !it.1.lasts()) {
            bytes += match entry.1.unwrapped() {
                Record::Irreversible(_) | Record::TooManyReadings(_) => return None,
                Record::Bytes(_, _, old, _) => RECORD_BYTES + old.length(),
                _ => RECORD_BYTES,
            };
            self.undo.0.push(entry.clone());
        }
        let [all, largest] = [self.bytes[0] + bytes, self.bytes[1].max(bytes)];
        (all <= MOST_LOGS * largest + SLACK_BYTES).then_some(Self { bytes: [all, largest], ..self })
    }

    /// The same for what stands of the changes since the `last` checkpoint, up to the `next`.
    fn continued(mut self, last: &Heritage, next: Option<CheckpointId>) -> Option<Self> {
        let is_within =
            |it: &&(CheckpointId, Record)| it.0 >= last.manifest.id && next.is_none_or(|next| it.0 < next);
        for (_, record) in last.undo.0.iter().filter(is_within) {
            if let Record::Renumbered(copies) = record {
                self.renumber(copies);
            }
        }
        // Whether a directory is to be spared is decided anew, since it may have been there at this checkpoint.
        let part = last.undo.outstanding_entries().iter().filter(|it| !matches!(it.1, Record::Spared(_)));
        let undone = &last.undo.0[..last.undo.0.len() - last.undo.outstanding_entries().len()];
        let copied = undone.iter().filter(|it| matches!(it.1, Record::Copied(..)));
        self.extended(copied.chain(part).filter(is_within))
    }

    /// Has its log know the files that going back has made anew by their new inodes. The numbers are exchanged, as are those that the
    /// program is shown, since a new one may have been another file's.
    fn renumber(&mut self, copies: &Copies) {
        let (mut present, mut former) = (BTreeMap::new(), BTreeMap::new());
        for &(_, [old, new]) in copies {
            let (freed, other) = (*present.get(&old).unwrap_or(&old), *former.get(&new).unwrap_or(&new));
            present.extend([(other, freed), (old, new)]);
            former.extend([(freed, other), (new, old)]);
        }
        for inode in self.undo.0.iter_mut().filter_map(|it| it.1.inode_mut()) {
            *inode = *present.get(inode).unwrap_or(inode);
        }
    }
}

impl Heritage {
    fn earlier(&self) -> Option<&Earlier> {
        self.undo
            .records()
            .find_map(|it| if let Record::Earlier(earlier) = it { Some(&**earlier) } else { None })
    }

    /// The checkpoint whose shares are to stay on disk besides.
    pub fn earlier_id(&self) -> Option<CheckpointId> {
        self.earlier().map(|it| it.manifest.id)
    }

    /// A signal that makes the last checkpoint the one to keep, if one has come before the `next`. None does after a Ctrl-C or its like for the
    /// same command, whose user may only be growing impatient.
    fn new_signal(&self, next: Option<CheckpointId>) -> Option<i32> {
        let interrupted = |signal| {
            self.earlier().filter(|it| [SIGINT, signal].contains(&it.signal)).map(|it| it.successor.founder)
        };
        let signals = self.undo.outstanding_entries().iter().filter_map(|it| match *it {
            (interval, Record::Signalled(signal))
                if next.is_none_or(|it| interval < it) && interrupted(signal) != Some(interval.founder) =>
            {
                Some(signal)
            }
            _ => None,
        });
        signals.max_by_key(|&it| it == SIGINT)
    }

    /// Makes this the last checkpoint.
    pub(super) fn advance(&mut self, next: Manifest) {
        let earlier = match (&next.ending, self.new_signal(Some(next.id))) {
            (Some(_), _) => self.earlier().filter(|_| next.fallback.is_some()).cloned(),
            (None, None) => self.earlier().and_then(|it| it.clone().continued(self, Some(next.id))),
            (None, Some(signal)) => {
                let (output, rewrites, undo, bytes) = Default::default();
                let manifest = Manifest { output, rewrites, ..self.manifest.clone() };
                let new = Earlier { manifest, undo, signal, successor: next.id, bytes };
                new.extended(self.undo.0.iter().filter(|it| it.0 < next.id))
            }
        };
        self.undo.0.retain(|it| !matches!(it.1, Record::Earlier(_)));
        self.undo.forget_before(next.resumes_from());
        self.undo.0.splice(..0, earlier.map(|it| (it.manifest.id, Record::Earlier(Box::new(it)))));
        self.manifest = next;
    }

    /// The signal from before which a checkpoint is kept besides the last.
    pub(super) fn earlier_signal(&self) -> Option<i32> {
        self.earlier().map(|it| it.signal)
    }

    /// Whether it is such a checkpoint, which has taken the place of the last.
    pub(super) fn is_earlier(&self) -> bool {
        self.undo.records().any(|it| matches!(it, Record::Forgetting(_)))
    }

    /// What a job that resumes begins from.
    pub(super) fn reopened(self, wants_earlier: bool) -> Self {
        let mut last = Self { manifest: self.manifest.reopened(), ..self };
        let earlier = last.earlier().filter(|_| wants_earlier);
        let Some(Earlier { manifest, undo, signal, .. }) =
            earlier.and_then(|it| it.clone().continued(&last, None))
        else {
            return last;
        };
        last.undo.0.retain(|it| it.1.lasts() && !matches!(it.1, Record::Earlier(_)));
        last.undo.0.extend(undo.0);
        last.undo.0.push((manifest.id, Record::Forgetting(signal)));
        let Manifest { output, output_offset, unfinished, rewrites, filtered_at, output_file, .. } =
            last.manifest;
        let manifest =
            Manifest { output, output_offset, unfinished, rewrites, filtered_at, output_file, ..manifest };
        Self { manifest, undo: last.undo }
    }
}
