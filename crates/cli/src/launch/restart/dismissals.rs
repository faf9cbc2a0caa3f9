//! How a task of Slurm's that is cut off learns that the job has gone on without it.
//!
//! `srun` exits with the worst status of its tasks, so such a task must give 0. But if every task that has lost the majority
//! did, the failure of all would pass for success. So whoever goes on leaves a note in the home directory, where the key is too.
//!
//! Why it is safe. A note is left only by a member of a later incarnation. Those of the last find none, and give its status.

use super::state::{Term, Warden};
use crate::launch::cluster::Role;
use crate::threads;
use lockclock_protocol::restart::Peer;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};
use std::{env, fs, io};
use tracing::debug;

const FOLDER: &str = ".config/lockclock/dismissed";
/// A machine that has died never reads its note, so the next to be written removes those of this age.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);
/// The time between two looks of a task that is waiting for the others.
const LOOK_GAP: Duration = Duration::from_secs(2);

/// Only a task has one.
fn note_for(warden: &Warden, peer: Peer) -> Option<PathBuf> {
    let home = env::home_dir().filter(|_| matches!(warden.setting.cluster.role, Role::Task(_)))?;
    Some(home.join(FOLDER).join(format!("{:016x}", peer.boot)))
}

/// For the first member of an incarnation. It does not wait for the file server.
pub fn announce(term: &Term) {
    let number = term.incarnation.number;
    for note in term.incarnation.silent.iter().filter_map(|&peer| note_for(&term.warden, peer)) {
        threads::spawn(move || {
            write(&note, number)
                .unwrap_or_else(|error| debug!(?note, "that task will fail the step: {error}"))
        });
    }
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

/// Whether the members of a later incarnation than its own will give the job's status. For a spare, those of its own will.
pub fn is_dismissed(warden: &Arc<Warden>) -> bool {
    let (Some(note), Some(term)) = (note_for(warden, warden.me), warden.term()) else { return false };
    let found = look(note, |note| {
        fs::remove_file(note).unwrap_or_else(|error| debug!(?note, "it is not removed: {error}"))
    });
    found.recv_timeout(warden.network.timeout).ok().flatten() > Some(term.incarnation.number)
        || term.incarnation.place_of(warden.me).is_none()
}

/// A look for the note that may be under way.
#[derive(Default)]
pub struct Dismissal(Option<(Receiver<Option<u32>>, Instant)>);

impl Dismissal {
    /// Whether an incarnation after this one is known to have begun without the warden. It never waits for the file server.
    pub fn poll(&mut self, warden: &Warden, number: u32) -> bool {
        let Some(note) = note_for(warden, warden.me) else { return false };
        let (found, begun) = self.0.get_or_insert_with(|| (look(note, |_| {}), Instant::now()));
        match found.try_recv() {
            Ok(found) => return found > Some(number),
            Err(TryRecvError::Disconnected) if begun.elapsed() > LOOK_GAP => self.0 = None,
            Err(_) => {}
        }
        false
    }
}

/// Reads a note's number, and `then` does something with it. The cut may hide the file server too.
fn look(note: PathBuf, then: fn(&Path)) -> Receiver<Option<u32>> {
    let (sender, found) = mpsc::channel();
    threads::spawn(move || {
        let number = fs::read_to_string(&note).ok().and_then(|text| text.parse().ok());
        then(&note);
        sender.send(number)
    });
    found
}
