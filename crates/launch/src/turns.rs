//! Tells apart the like jobs that a script runs one after another in one Slurm step.
//!
//! Their commands may be the same to the letter, and differ only in directory, variables or input. If one machine's command
//! ends early, its script goes on to the next, which must not be taken into the job that is still running.
//!
//! Why it is safe. Each task counts its commands of one name, before anything else can fail, and the count is part of the
//! job's identity. So only commands that have the same place in their scripts can meet.

use super::slurm::Step;
use crate::terminal::say;
use lockclock_node::seal::fingerprint;
use rustix::process::geteuid;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, process};
use tracing::debug;

/// A record has one of these for each command that has begun, and one for each that has seen its job's end.
const BEGUN: u8 = b'(';
const ENDED: u8 = b')';
/// Nothing of lockclock's runs when a task ends, so a later one removes its record at this age.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);

/// A command's place among those of its task that have the same job name.
#[derive(Default)]
pub struct Turn {
    /// How many came before it.
    pub number: usize,
    /// Whether the last of those left a job that may still be running.
    pub is_early: bool,
    record: Option<File>,
}

impl Turn {
    /// Counts this command.
    pub fn take(step: &Step, name: &str) -> Self {
        let Some(task) = env::var("SLURM_TASK_PID").ok().and_then(|it| it.parse().ok()) else {
            return Self::default();
        };
        Self::count(task, step, name).unwrap_or_else(|error| {
            if task != process::id() {
                say(format_args!(
                    "cannot count this step's jobs in {} ({error}); if it has several, give each its own --name",
                    folder().display()
                ));
            }
            Self::default()
        })
    }

    fn count(task: u32, step: &Step, name: &str) -> io::Result<Self> {
        let key = key_of(&(start_of(task), &step.id, step.machine, name));
        // The task itself has no command after it, and leaves no file.
        let is_last = task == process::id();
        let path = own_folder(!is_last)?.join(format!("{task}-{key:016x}"));
        let mut record = File::options().append(true).create(!is_last).open(&path)?;
        let marks = fs::read(&path)?;
        record.write_all(&[BEGUN])?;
        if marks.is_empty() {
            remove_old_records().unwrap_or_else(|error| debug!("old records of steps stay: {error}"));
        }
        let number = marks.iter().filter(|&&mark| mark == BEGUN).count();
        Ok(Self { number, is_early: marks.last() == Some(&BEGUN), record: Some(record) })
    }

    /// Notes that the job is over on every machine.
    pub fn end(self) {
        if let Some(Err(error)) = self.record.map(|mut record| record.write_all(&[ENDED])) {
            debug!("the next command will look whether this job still runs: {error}");
        }
    }
}

/// A number to name a record by.
pub fn key_of(things: &impl std::fmt::Debug) -> u64 {
    u64::from_le_bytes(
        *fingerprint(format!("{things:?}").as_bytes()).first_chunk().expect("a hash is longer"),
    )
}

/// The folder of this user's records. It is made if it is missing and `is_needed`.
pub fn own_folder(is_needed: bool) -> io::Result<PathBuf> {
    if is_needed {
        match fs::DirBuilder::new().mode(0o700).create(folder()) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
    }
    let status = fs::symlink_metadata(folder())?;
    if !status.is_dir() || status.uid() != geteuid().as_raw() {
        return Err(io::Error::other("it is not your folder"));
    }
    Ok(folder())
}

/// Not in `$TMPDIR`, which a script may change from job to job.
fn folder() -> PathBuf {
    format!("/tmp/lockclock-steps-{}", outer_user().unwrap_or(geteuid().as_raw())).into()
}

/// Who this user is outside its namespace, in which anybody may be root.
fn outer_user() -> Option<u32> {
    fs::read_to_string("/proc/self/uid_map").ok()?.lines().find_map(|line| {
        let [inner, outer, count] = Vec::from_iter(line.split_whitespace().flat_map(str::parse::<u32>))[..]
        else {
            return None;
        };
        geteuid().as_raw().checked_sub(inner).filter(|&it| it < count).map(|it| outer + it)
    })
}

/// What tells a process from earlier ones with its id. It is out of sight in a container.
pub fn start_of(process: u32) -> Option<String> {
    const FIELD_AFTER_NAME: usize = 19;
    let status = fs::read(format!("/proc/{process}/stat")).ok()?;
    let status = String::from_utf8_lossy(&status);
    Some(status.rsplit(')').next()?.split_whitespace().nth(FIELD_AFTER_NAME)?.into())
}

fn remove_old_records() -> io::Result<()> {
    for entry in fs::read_dir(folder())?.flatten() {
        let name = entry.file_name();
        let task = name.to_str().and_then(|name| name.split_once('-')).map(|(task, _)| task);
        if task.is_some_and(|task| !Path::new("/proc").join(task).exists())
            && entry.metadata()?.modified()?.elapsed().is_ok_and(|age| age > MAX_AGE)
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
