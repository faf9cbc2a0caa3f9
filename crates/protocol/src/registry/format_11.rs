//! The registry as release 0.3.0 wrote it to disk.
//!
//! A resumed job keeps only the regions. So this keeps them, and what decides whether the rest of the log makes any more.

use super::{Fact, Life, Term, Verdict};
use crate::types::call::Barrier;
use crate::types::job::Ending;
use crate::{LockId, NodeId, WorkerId};
use lockclock_memory::Address;
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
struct Record {
    node: NodeId,
    life: Life,
    children: Vec<WorkerId>,
    asked: u64,
    verdict: Option<Verdict>,
}

type Gathering = (Vec<WorkerId>, Vec<WorkerId>, usize, bool);

#[derive(Deserialize)]
pub struct Registry {
    workers: Vec<Record>,
    living: usize,
    deaths: usize,
    handles_deaths: bool,
    regions: BTreeMap<(Term, String), (Address, u64)>,
    dealt: u64,
    _heap: u64,
    _barriers: (Gathering, Vec<(Barrier, Gathering)>, Vec<Barrier>),
    _joining: Vec<(WorkerId, WorkerId)>,
    _publishing: Vec<LockId>,
    _facts: Vec<Fact>,
    _failure: Option<Ending>,
    ended: bool,
}

impl From<Record> for super::Record {
    fn from(Record { node, life, children, asked, verdict }: Record) -> Self {
        Self { node, life, children, exposure: super::Exposure::None, asked, verdict }
    }
}

impl From<Registry> for super::Registry {
    fn from(
        Registry { workers, living, deaths, handles_deaths, regions, dealt, ended, .. }: Registry,
    ) -> Self {
        let workers = workers.into_iter().map(Into::into).collect();
        Self { workers, living, deaths, handles_deaths, regions, dealt, ended, ..Self::default() }
    }
}
