//! The records of each format that a release has written.
//!
//! | Format | Release | What it lacks of the next |
//! |---|---|---|
//! | 11 | 0.3.0 | a run's forerunners, some fields of the registry, and the last variants of some enums |
//! | 13 | 0.3.1 | segments that begin with no checkpoint |
//! | 15 | 0.4.0 | the last variants of some enums, and its segments' births. It has a ledger in a region, which the first rank that resumes applies |
//! | 16 | 0.5.0 | the last variant of a record, and so free ranges in the registry |
//! | 17 | later ones | |

use super::frame::FORMAT;
use super::record::Record;

/// Takes one record from the start of some bytes, and gives the rest.
pub type Decoder = fn(&[u8]) -> postcard::Result<(Record, &[u8])>;

pub fn decoder(format: u32) -> Option<Decoder> {
    match format {
        11 => Some(|bytes| {
            postcard::take_from_bytes::<eleven::Record>(bytes).map(|(it, rest)| (it.into(), rest))
        }),
        13 | 15 | 16 | FORMAT => Some(|bytes| postcard::take_from_bytes(bytes)),
        _ => None,
    }
}

mod eleven {
    use super::super::record::{self, Lineage};
    use super::super::stored_job::StoredJob;
    use crate::registry::format_11::Registry;
    use crate::store::{Op, Piece, Seq};
    use crate::types::job::Job;
    use crate::types::view::View;
    use crate::{NodeId, ShardId};
    use lockclock_memory::Address;
    use serde::Deserialize;
    use std::collections::BTreeMap;
    use std::ops::Range;

    #[derive(Deserialize)]
    pub struct Run {
        lineage: Lineage,
        number: u32,
        nonce: u64,
    }

    #[derive(Deserialize)]
    pub struct Label {
        run: Run,
        node: NodeId,
        #[serde(with = "StoredJob")]
        job: Job,
        view: View,
    }

    #[derive(Deserialize)]
    pub struct Metadata {
        label: Option<Label>,
        ready_for: Vec<Run>,
        progress: u64,
        observed: BTreeMap<NodeId, u64>,
    }

    #[derive(Deserialize)]
    pub enum Record {
        Blank(Lineage),
        Head(Lineage, Box<Metadata>, Vec<(ShardId, Entry)>),
        Covered(ShardId),
        Complete,
        Attempt,
        Ready(Run),
        Entered(Box<Label>),
        Restart(Vec<Range<Address>>),
        Progress(u64),
        Observed(NodeId, u64),
        Copy(ShardId, Entry),
    }

    #[derive(Deserialize)]
    pub enum Entry {
        Seed(Seq, Box<Registry>),
        Append { seq: Seq, op: Op, unconfirmed: usize },
        Pieces(Vec<Piece>),
        Whole,
    }

    impl From<Run> for record::Run {
        fn from(Run { lineage, number, nonce }: Run) -> Self {
            Self { lineage, number, ..Self::first(nonce) }
        }
    }

    impl From<Label> for record::Label {
        fn from(Label { run, node, job, view }: Label) -> Self {
            Self { run: run.into(), node, job, view }
        }
    }

    impl From<Metadata> for record::Metadata {
        fn from(Metadata { label, ready_for, progress, observed }: Metadata) -> Self {
            let ready_for = ready_for.into_iter().map(Into::into).collect();
            Self { label: label.map(Into::into), ready_for, progress, observed }
        }
    }

    impl From<Record> for record::Record {
        fn from(old: Record) -> Self {
            match old {
                Record::Blank(lineage) => Self::Blank(lineage),
                Record::Head(lineage, metadata, entries) => {
                    let entries = entries.into_iter().map(|(shard, entry)| (shard, entry.into()));
                    Self::Head(lineage, Box::new((*metadata).into()), entries.collect())
                }
                Record::Covered(shard) => Self::Covered(shard),
                Record::Complete => Self::Complete,
                Record::Attempt => Self::Attempt,
                Record::Ready(run) => Self::Ready(run.into()),
                Record::Entered(label) => Self::Entered(Box::new((*label).into())),
                Record::Restart(discarded) => Self::Restart(discarded),
                Record::Progress(progress) => Self::Progress(progress),
                Record::Observed(node, progress) => Self::Observed(node, progress),
                Record::Copy(shard, entry) => Self::Copy(shard, entry.into()),
            }
        }
    }

    impl From<Entry> for record::Entry {
        fn from(old: Entry) -> Self {
            match old {
                Entry::Seed(seq, registry) => Self::Seed(seq, Box::new((*registry).into())),
                Entry::Append { seq, op, unconfirmed } => Self::Append { seq, op, unconfirmed },
                Entry::Pieces(pieces) => Self::Pieces(pieces),
                Entry::Whole => Self::Whole,
            }
        }
    }
}
