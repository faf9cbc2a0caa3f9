//! When wardens leave and heed [notes](lockclock_launch::dismissals) that the job has gone on without one.
//!
//! Why it is safe. A note is left only by a member of a later incarnation. Those of the last find none, and give its status.

use super::state::{Term, Warden};
use lockclock_launch::dismissals::{leave, look, note_for, take};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

/// The time between two looks of a task that is waiting for the others.
const LOOK_GAP: Duration = Duration::from_secs(2);

/// For the first member of an incarnation. It does not wait for the file server.
pub fn announce(term: &Term) {
    for note in term.incarnation.silent.iter().filter_map(|peer| note_for(&term.warden.setting, peer.boot)) {
        leave(note, term.incarnation.number);
    }
}

/// Whether the members of a later incarnation than its own will give the job's status. For a spare, those of its own will.
pub fn is_dismissed(warden: &Arc<Warden>) -> bool {
    let (Some(note), Some(term)) = (note_for(&warden.setting, warden.me.boot), warden.term()) else {
        return false;
    };
    take(note, warden.network.timeout) > Some(term.incarnation.number)
        || term.incarnation.place_of(warden.me).is_none()
}

/// A look for the note that may be under way.
#[derive(Default)]
pub struct Dismissal(Option<(Receiver<Option<u32>>, Instant)>);

impl Dismissal {
    /// Whether an incarnation after this one is known to have begun without the warden. It never waits for the file server.
    pub fn poll(&mut self, warden: &Warden, number: u32) -> bool {
        let Some(note) = note_for(&warden.setting, warden.me.boot) else { return false };
        let (found, begun) = self.0.get_or_insert_with(|| (look(note, |_| {}), Instant::now()));
        match found.try_recv() {
            Ok(found) => return found > Some(number),
            Err(TryRecvError::Disconnected) if begun.elapsed() > LOOK_GAP => self.0 = None,
            Err(_) => {}
        }
        false
    }
}
