//! How far a command has come in its machine's loop of like commands, as far as another machine can tell.
//!
//! Machines' directories and variables may differ for good, so a difference alone says nothing. But a command that has just
//! what another machine's *last* command had, and what that machine has changed since, is one turn behind it.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a machine's earlier commands were given, whose jobs never formed, and its present one is not. Each thing is a hash
/// of its name and value, with the words that name it.
pub type Outgrown = BTreeMap<u64, String>;

/// The words for those of a command's files that have changed while it ran. So they are the job's, and no loop's.
pub type Rewritten = BTreeSet<String>;

/// What a command that only listens hears from another machine.
pub enum Answer {
    /// Whether that one is in a job that has formed.
    Formed(bool),
    /// What it has seen change.
    Rewritten(Rewritten),
}

/// One command's. It is empty without `--host-index`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// Such a hash of each thing that it is given.
    pub given: BTreeSet<u64>,
    /// It forms no job with a command that has any of these.
    pub outgrown: Outgrown,
}

impl Standing {
    /// Why this command's job cannot form, if `machine` has gone on from it.
    pub fn is_behind(&self, machine: u16, theirs: &Outgrown) -> Option<String> {
        let (_, what) = theirs.iter().find(|(hash, _)| self.given.contains(hash))?;
        Some(format!(
            "this job's command on machine {machine} ended before the job had formed, and {what} is different for the one that \
             runs there now. That is taken for the next of a loop; if it is not, stop it and run all commands again"
        ))
    }
}
