//! With `--host-index`: the file that says that a machine's last command has not seen its job's end.

use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};
use std::{fs, io};
use tracing::debug;

/// The commands of a job start within a minute, and each waits a minute. After that, none of an unformed job's is left.
const FORMING_TIME: Duration = Duration::from_secs(150);

static PATH: OnceLock<PathBuf> = OnceLock::new();

/// How far a command has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Record {
    /// It has begun at this time, and is the last of so many in a row whose jobs have not formed.
    Forming(SystemTime, u32),
    /// A job has formed, with it or without.
    Running,
}

impl Record {
    /// Reads the last command's. This command's will take its place.
    pub fn open(path: PathBuf) -> Option<Self> {
        postcard::from_bytes(&fs::read(PATH.get_or_init(|| path)).ok()?).ok()
    }

    /// How many jobs that other machines may still be forming have lost this machine's command.
    pub fn unformed(self) -> u32 {
        match self {
            Self::Forming(began, count) if began.elapsed().unwrap_or_default() < FORMING_TIME => count,
            _ => 0,
        }
    }

    /// Makes it this command's.
    pub fn write(self) -> io::Result<()> {
        let path = PATH.get().ok_or(io::ErrorKind::NotFound)?;
        let draft = path.with_extension("new");
        fs::write(&draft, postcard::to_stdvec(&self).map_err(io::Error::other)?)?;
        fs::rename(draft, path)
    }
}

/// Notes that this command's job has formed.
pub fn note_formed() {
    if let Some(Err(error)) = PATH.get().map(|_| Record::Running.write()) {
        debug!("the command's record is out of date: {error}");
    }
}

/// Notes that no job runs any more.
pub fn remove() -> io::Result<()> {
    PATH.get().map_or(Ok(()), fs::remove_file)
}

/// Notes that the job is over on every machine.
pub fn end() {
    remove()
        .unwrap_or_else(|error| debug!("the next command will look whether this job still runs: {error}"));
}
