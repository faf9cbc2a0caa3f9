//! Notes by which a task of Slurm's that was cut off or paused learns that the job has gone on without it.
//!
//! `srun` exits with the worst status of its tasks, so such a task must give 0. But if every task that has lost the majority
//! did, the failure of all would pass for success. So whoever goes on leaves a note in the home directory, where the key is too.

use super::cluster::Role;
use super::setting::Setting;
use crate::threads;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{env, fs, io};
use tracing::debug;

const FOLDER: &str = ".config/lockclock/dismissed";
/// A machine that has died never reads its note, so the next to be written removes those of this age.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);

/// The note for a warden or a node that has this `name`. Only a task has one.
pub fn note_for(setting: &Setting, name: u64) -> Option<PathBuf> {
    let home = env::home_dir().filter(|_| matches!(setting.cluster.role, Role::Task(_)))?;
    Some(home.join(FOLDER).join(format!("{name:016x}")))
}

/// Writes one without waiting for the file server. What it gives is closed once that is done.
pub fn leave(note: PathBuf, number: u32) -> Receiver<()> {
    let (sender, done) = mpsc::channel();
    threads::spawn(move || {
        write(&note, number).unwrap_or_else(|error| debug!(?note, "that task will fail the step: {error}"));
        drop(sender);
    });
    done
}

fn write(note: &Path, number: u32) -> io::Result<()> {
    let folder = note.parent().expect("it has one");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    fs::write(note, number.to_string())?;
    for entry in fs::read_dir(folder)?.flatten() {
        if entry.metadata()?.modified()?.elapsed().is_ok_and(|age| age > MAX_AGE) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Reads a note's number, and `then` does something with it. The cut may hide the file server too.
pub fn look(note: PathBuf, then: fn(&Path)) -> Receiver<Option<u32>> {
    let (sender, found) = mpsc::channel();
    threads::spawn(move || {
        renew(&note);
        let number = fs::read_to_string(&note).ok().and_then(|text| text.parse().ok());
        then(&note);
        sender.send(number)
    });
    found
}

/// An NFS client remembers for up to a minute that a name was missing, unless it sees that its folder has changed. The writer may have
/// made all of [`FOLDER`].
fn renew(note: &Path) {
    let folders = Vec::from_iter(note.ancestors().skip(1).take(Path::new(FOLDER).iter().count() + 1));
    for folder in folders.into_iter().rev() {
        _ = statx(CWD, folder, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
    }
}

/// Reads a note's number and removes it.
pub fn take(note: PathBuf, patience: Duration) -> Option<u32> {
    let remove = |note: &Path| {
        fs::remove_file(note).unwrap_or_else(|error| debug!(?note, "it is not removed: {error}"))
    };
    look(note, remove).recv_timeout(patience).ok().flatten()
}
