//! With `--host-index`: which job of its machine's loop of like commands a command is for.
//!
//! Why it is safe. Without `--rejoin` each command is for a new job. A machine counts its commands that have ended in a row before
//! their jobs formed, and only commands with one count form a job. One that is behind ends, so that its successor's count is higher.

use serde::{Deserialize, Serialize};

/// One command's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// It takes its machine's place in whichever job it finds: it has `--rejoin`, or something else tells jobs apart.
    #[default]
    Any,
    /// It only founds a job, and follows so many commands whose jobs never formed.
    After(u32),
}

impl Standing {
    /// Whether other machines' commands may be behind it.
    pub fn is_ahead(self) -> bool {
        matches!(self, Self::After(1..))
    }

    /// Whether the `other` command is for a later job.
    pub fn is_behind(self, other: Self) -> bool {
        matches!((self, other), (Self::After(own), Self::After(theirs)) if own < theirs)
    }
}

/// Why a command's job cannot form, if `machine` has gone on from it.
pub fn overtaken_by(machine: u16) -> String {
    format!(
        "this job's command on machine {machine} ended before the job had formed, and the one that runs there now is for the next; \
         if it is a second try at this job, give it --rejoin, or run this command again"
    )
}
