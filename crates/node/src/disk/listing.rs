//! Looking at all of `--data`, for the decision whether a job may [start afresh](lockclock_protocol::disk::afresh).
//!
//! It takes no lock, so it also sees the folders of a job that is running.

use super::DataFolder;
use super::claim::Claim;
use lockclock_protocol::disk::Log;
use lockclock_protocol::disk::afresh::{Kind, Listing, UsedFolder};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

/// The file of a machine's folder that has the manifest and the undo log.
pub const HERITAGE: &str = "heritage";
/// How the names of its shares begin.
pub const SHARE: &str = "share-";
/// How the name of any of its files ends until that is whole.
pub const DRAFT: &str = ".new";

/// Whether a file of a machine's folder is a part of a checkpoint.
pub fn is_of_checkpoint(name: &str) -> bool {
    (name == HERITAGE || name.starts_with(SHARE)) && !name.ends_with(DRAFT)
}

/// What this machine finds in `data`. Of a folder that has checkpoints, `is_own` says whether those are this job's, if it can tell.
pub fn list(data: &Path, is_own: impl Fn(&Claim) -> io::Result<bool>) -> Listing {
    let names = fs::read_dir(data).and_then(|all| all.map(|it| Ok(it?.file_name())).collect());
    let mut names: Vec<_> = match names {
        Err(error) if is_absent(&error) => return Listing::Unused,
        Err(error) => return Listing::Failed(error.to_string()),
        Ok(names) => names,
    };
    names.sort();
    let used = |name: &str, kind: Kind| {
        let number = name.strip_prefix(kind.prefix())?.parse().ok()?;
        let is_used = Claim::peek(data.join(name)).and_then(|claim| match kind {
            Kind::Regions => Log::is_used(DataFolder::of(claim)).ok_or(ErrorKind::InvalidData.into()),
            Kind::Checkpoints => Ok(claim.names()?.iter().any(|it| is_of_checkpoint(it))
                && !is_own(&claim).map_err(io::Error::other)?),
        });
        let is_readable = is_used.is_ok();
        is_used.unwrap_or_else(|error| !is_absent(&error)).then_some(UsedFolder { kind, number, is_readable })
    };
    let mut names = names.iter().filter_map(|it| it.to_str());
    let first = names.find_map(|name| used(name, Kind::Regions).or_else(|| used(name, Kind::Checkpoints)));
    first.map_or(Listing::Unused, Listing::Used)
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}
