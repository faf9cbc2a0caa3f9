//! What a later command needs in order to attach to a job over ssh: a file in the user's home directory.
//!
//! It has the count of the bytes of output that have been shown, and then the job's setting, without its key. The job's
//! head keeps it locked, and removes it when the job is over.

use crate::launch::setting::Setting;
use anyhow::{Context, bail};
use lockclock_node::version::Version;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::PathBuf;
use tracing::debug;

const FOLDER: &str = ".config/lockclock/jobs";

/// One job's, for as long as this command is its head.
pub struct Ticket {
    file: File,
    path: PathBuf,
}

/// A job that has no head, as far as its ticket tells.
pub struct Detached {
    pub ticket: Ticket,
    pub setting: Setting,
    pub shown: u64,
}

fn folder() -> io::Result<PathBuf> {
    Ok(std::env::home_dir().ok_or(io::ErrorKind::NotFound)?.join(FOLDER))
}

impl Ticket {
    pub fn issue(setting: &Setting) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder()?)?;
        let path = folder()?.join(setting.token());
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        // Where files cannot be locked, the wardens still take only one head at a time.
        let _ = file.lock();
        let ticket = Self { file, path };
        ticket.note_setting(setting).map(|()| ticket)
    }

    /// It changes when a machine is added.
    pub fn note_setting(&self, setting: &Setting) -> io::Result<()> {
        let contents = (Version::own().to_string(), setting.without_key());
        let bytes = postcard::to_stdvec(&contents).map_err(io::Error::other)?;
        self.file.write_all_at(&bytes, size_of::<u64>() as u64)
    }

    /// If this fails, the next head goes by the wardens' count, which may be a piece behind.
    pub fn note_shown(&self, bytes: u64) {
        let _ = self.file.write_all_at(&bytes.to_le_bytes(), 0);
    }

    pub fn remove(self) {
        fs::remove_file(&self.path).unwrap_or_else(|error| debug!(path = ?self.path, "it stays: {error}"));
    }
}

impl Detached {
    /// This build's, or those of them that have a `name`.
    pub fn all(name: Option<&str>) -> Vec<Self> {
        let entries = folder().and_then(fs::read_dir).into_iter().flatten().flatten();
        let jobs = entries.filter_map(|entry| Self::read(entry.path()));
        jobs.filter(|job| name.is_none_or(|name| job.setting.name == name || job.setting.token() == name))
            .collect()
    }

    /// The only one of those.
    pub fn find(name: Option<&str>) -> anyhow::Result<Self> {
        let mut jobs = Self::all(name);
        if jobs.len() > 1 {
            let names = Vec::from_iter(
                jobs.iter().map(|job| format!("{} ({})", job.setting.token(), job.setting.name)),
            );
            bail!("several jobs have lost their commands; give --name one of {}", names.join(", "));
        }
        jobs.pop().context(
            "no such job has lost its command; only one that restarts, and was started over ssh, can",
        )
    }

    fn read(path: PathBuf) -> Option<Self> {
        let (mut file, mut bytes) = (File::options().read(true).write(true).open(&path).ok()?, Vec::new());
        if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
            return None;
        }
        file.read_to_end(&mut bytes).ok()?;
        let (shown, rest) = bytes.split_first_chunk()?;
        let (version, setting): (String, Setting) = postcard::from_bytes(rest).ok()?;
        let job = Self { ticket: Ticket { file, path }, setting, shown: u64::from_le_bytes(*shown) };
        (version == Version::own().to_string()).then_some(job)
    }
}
