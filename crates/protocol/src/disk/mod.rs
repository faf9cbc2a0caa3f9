//! Saved writes on disk: `--data` and `--resume`. The crate's README tells the whole story.
//!
//! Each node keeps one [`Log`] of `record`s, in checksummed `frame`s. While the job runs, its `log_writer` gathers
//! records into batches. When a job starts, a `reader`, which knows the `formats` of earlier releases too, replays
//! each log into an `image`. A `census` of them all chooses the copies to start from, and `replication::startup` takes each to where it belongs.
//!
//! A node does no I/O for this. It hands its driver one [`DiskTask`] at a time, for [`Log::perform`].

pub mod afresh;
mod audit;
pub(crate) mod census;
mod formats;
mod frame;
pub(crate) mod image;
mod log;
mod log_size;
pub(crate) mod log_writer;
mod reader;
pub(crate) mod record;
mod scratch;
mod stored_job;

pub use self::log::{Folder, Log};
pub use census::Opening;
pub use log_size::USUAL_SLACK;

pub(crate) use image::Kept;
pub(crate) use log_writer::{AfterSync, LogWriter};
pub(crate) use record::{Entry, Record};

use image::Image;
use log_size::Room;

/// Work for a node's disk. It may block, so it is done off the event loop.
pub struct DiskTask(pub(crate) Work);

pub(crate) enum Work {
    /// Find out whose the folder is.
    Glance,
    /// Read all of it.
    Load,
    /// Append these records, and sync.
    Write(Vec<Record>),
}

/// How a [`DiskTask`] went.
pub struct Done(pub(crate) Result<Progress, Failure>);

pub(crate) enum Progress {
    Read(Box<Image>),
    Synced(Room),
}

/// Why a node cannot use its folder.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(
        "was written by another version of lockclock, in format {0}; use that version, or give --data another folder"
    )]
    Version(u32),
    #[error("cannot be written: {0}")]
    Unwritable(#[from] std::io::Error),
}

impl DiskTask {
    /// Whether it is one batch, which should not take long, rather than the reading of a whole log.
    pub fn is_write(&self) -> bool {
        matches!(self.0, Work::Write(_))
    }
}

impl Done {
    /// For a disk task that the driver no longer waits for.
    pub fn overdue() -> Self {
        Self(Err(std::io::Error::other("the disk does not answer").into()))
    }
}
