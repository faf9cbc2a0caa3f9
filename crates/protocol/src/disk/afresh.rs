//! Whether a job with `--data` may start from nothing. Ranks' regions and `restart`'s checkpoints have this one decision.
//!
//! Why it is safe. That a machine finds nothing in its own folder proves little: the machines may have changed places, the folder may be
//! unreadable or in use, or the last job may have had the other mode. So each machine lists all of `--data`, before any has written there,
//! and whatever one finds forbids the start. So does a machine that has not answered, unless the user has said that the job is new.

use super::Opening;
use serde::{Deserialize, Serialize};
use std::fmt;

/// What a job keeps in `--data`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// Ranks' saved writes, in a folder for each node.
    Regions,
    /// Those of `restart`, in a folder for each machine.
    Checkpoints,
}

impl Kind {
    /// How the names of its folders begin. Each ends in a number.
    pub const fn prefix(self) -> &'static str {
        match self {
            Self::Regions => "node-",
            Self::Checkpoints => "machine-",
        }
    }
}

/// A folder in which another job has saved something, or may have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsedFolder {
    /// Which kind.
    pub kind: Kind,
    /// The number in its name.
    pub number: u16,
    /// Whether it says whose it is.
    pub is_readable: bool,
}

impl fmt::Display for UsedFolder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}{}", self.kind.prefix(), self.number)
    }
}

/// What one machine finds in `--data`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Listing {
    /// No used folder, of either kind and under any number.
    #[default]
    Unused,
    /// This one, and perhaps more.
    Used(UsedFolder),
    /// It cannot look, for this reason.
    Failed(String),
}

/// Why a job may not start from nothing. Each has the name of a machine.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Objection {
    /// That has not answered.
    #[error(
        "{0} has not answered, and may have saved work in --data, so the job does not start afresh; bring it back, or take it off \
         the list, or leave out --resume if the job is new"
    )]
    Unheard(String),
    /// It cannot look.
    #[error(
        "--data cannot be listed on {0} ({1}), and may hold saved work, so the job does not start afresh"
    )]
    Unlisted(String, String),
    /// It has such a folder.
    #[error(
        "--data on {0} has {1}, a part of which is unreadable, lost or damaged, so the job does not start afresh; put that back as \
         it was, or remove it"
    )]
    Unreadable(String, UsedFolder),
    /// Likewise.
    #[error("--data on {0} holds an earlier job, in {1}; give --resume, or remove it")]
    Unasked(String, UsedFolder),
    /// Likewise.
    #[error(
        "--data on {0} has checkpoints, in {1}, so the job does not start afresh; resume it with --on-failure restart, or give --data \
         another folder"
    )]
    NeedsRestart(String, UsedFolder),
    /// Likewise.
    #[error(
        "--data on {0} has regions that ranks have saved, in {1}, so the job does not start afresh; resume it with --on-failure stop or \
         continue, or give --data another folder"
    )]
    NeedsNoRestart(String, UsedFolder),
    /// Likewise.
    #[error(
        "--data on {0} has {1}, which a running job may be using, or which belongs to another place in the list of machines, so the job \
         does not start afresh; stop that job, or give the machines in the order of their folders' numbers"
    )]
    OutOfReach(String, UsedFolder),
}

/// Whether a job that keeps this `kind` may start from nothing, given the name and the answer of each machine of its list.
pub fn decide(
    kind: Kind,
    opening: Opening,
    machines: impl IntoIterator<Item = (String, Option<Listing>)>,
) -> Result<(), Objection> {
    machines.into_iter().try_for_each(|(host, listing)| match listing {
        None => {
            planted::bug!(UnheardDiskTakenForEmpty => return Ok(()));
            if opening.resume { Err(Objection::Unheard(host)) } else { Ok(()) }
        }
        Some(Listing::Unused) => Ok(()),
        Some(Listing::Failed(why)) => Err(Objection::Unlisted(host, why)),
        Some(Listing::Used(folder)) => {
            planted::bug!(OnlyOwnFolderForbidsAStart => return Ok(()));
            Err(match folder.kind {
                Kind::Checkpoints if kind == Kind::Regions => Objection::NeedsRestart(host, folder),
                Kind::Regions if kind == Kind::Checkpoints => Objection::NeedsNoRestart(host, folder),
                _ if !opening.resume => Objection::Unasked(host, folder),
                _ if !folder.is_readable => Objection::Unreadable(host, folder),
                _ => Objection::OutOfReach(host, folder),
            })
        }
    })
}
