//! With `--host-index`: the file that says that a command has yet to see its job's end, and what that command was given.

use super::circumstances::Circumstances;
use super::turns;
use crate::threads;
use lockclock_node::standing::{Outgrown, Rewritten, Standing};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};
use std::{fs, io, process, thread};
use tracing::debug;

/// The time between two looks at the command's files.
const LOOK_GAP: Duration = Duration::from_millis(200);
/// A command that follows an error later than this is a user's correction.
const READING_TIME: Duration = Duration::from_secs(2);

static REWRITTEN: Mutex<Rewritten> = Mutex::new(Rewritten::new());
static OWN: Mutex<Option<(PathBuf, Record)>> = Mutex::new(None);

#[derive(Serialize, Deserialize)]
pub struct Record {
    /// The command's id, and when it began.
    process: (u32, Option<String>),
    pub circumstances: Circumstances,
    outgrown: Outgrown,
    has_formed: bool,
    /// When the command said that it could not start.
    failed: Option<SystemTime>,
}

fn own_process() -> (u32, Option<String>) {
    (process::id(), turns::start_of(process::id()))
}

impl Record {
    pub fn read(path: &Path) -> Option<Self> {
        postcard::from_bytes(&fs::read(path).ok()?).ok()
    }

    /// That of a command which follows the `last` one.
    pub fn after(last: Option<&Self>, circumstances: Circumstances) -> Self {
        let is_corrected =
            |it: &Self| it.failed.is_some_and(|it| it.elapsed().is_ok_and(|it| it > READING_TIME));
        let mut outgrown = Outgrown::new();
        if let Some(last) = last.filter(|it| !it.has_formed && !is_corrected(it))
            && let changed = circumstances.differences(&last.circumstances)
            && !changed.is_empty()
        {
            let own = Outgrown::from_iter(circumstances.marks());
            // Where a machine finds its programs is its own business.
            let counts = |what: &String| changed.contains(what) && !what.ends_with("PATH");
            outgrown
                .extend(last.circumstances.marks().filter(|it| counts(&it.1)).chain(last.outgrown.clone()));
            outgrown.retain(|hash, _| !own.contains_key(hash));
        }
        Self { process: own_process(), circumstances, outgrown, has_formed: false, failed: None }
    }

    /// Whether this process has written it, before it ran its command anew.
    pub fn is_own(&self) -> bool {
        self.process == own_process()
    }

    pub fn standing(&self) -> Standing {
        Standing {
            given: self.circumstances.marks().map(|it| it.0).collect(),
            outgrown: self.outgrown.clone(),
        }
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        let draft = path.with_extension("new");
        fs::write(&draft, postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        fs::rename(draft, path)
    }

    /// Makes it this command's, and keeps it up to date.
    pub fn keep(self, path: PathBuf) -> io::Result<()> {
        self.write(&path)?;
        // A file server may keep a look waiting, so the lock is not held for that.
        let mut watched = self.circumstances.clone();
        *own() = Some((path, self));
        threads::spawn(move || {
            let at_first = watched.file_words();
            while watched.has_files() {
                thread::sleep(LOOK_GAP);
                if watched.forget_changed_files() {
                    update(|it| it.circumstances = watched.clone());
                    *REWRITTEN.lock().expect("a panic aborts") = &at_first - &watched.file_words();
                }
            }
        });
        Ok(())
    }
}

fn own() -> MutexGuard<'static, Option<(PathBuf, Record)>> {
    OWN.lock().expect("a panic aborts")
}

fn update(change: impl FnOnce(&mut Record)) {
    if let Some((path, record)) = &mut *own() {
        change(record);
        record.write(path).unwrap_or_else(|error| debug!("the command's record is out of date: {error}"));
    }
}

/// Nothing, until this command has seen any change.
pub fn rewritten() -> Option<Rewritten> {
    Some(REWRITTEN.lock().expect("a panic aborts").clone()).filter(|it| !it.is_empty())
}

pub fn note_formed() {
    update(|it| it.has_formed = true);
}

/// Notes that the command could not start.
pub fn note_failure() {
    update(|it| it.failed = Some(SystemTime::now()));
}

/// Notes that the job is over on every machine.
pub fn end() {
    if let Some(Err(error)) = own().take().map(|(path, _)| fs::remove_file(path)) {
        debug!("the next command will look whether this job still runs: {error}");
    }
}
