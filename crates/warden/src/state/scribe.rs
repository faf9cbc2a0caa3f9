//! With `--data`, a thread puts the notes of the undo log on disk, in their order, and only then has them handled.
//!
//! Every member logs something in each pause, and every disk must have all of that. So the notes that are waiting share one sync.
//! They share one frame too, since only a file's last frame may be torn.

use super::Term;
use lockclock_launch::threads;
use lockclock_protocol::restart::{CheckpointId, Driver, Note, Over, Peer, Record};
use std::sync::mpsc::{self, Receiver, Sender};

/// A frame with so many records takes no further note.
const FULL_FRAME: usize = 256;

type Letter = (Peer, Note);

/// Starts that thread. It leaves only when the incarnation is over.
pub fn start(term: Term) -> Sender<Letter> {
    let (sender, queue) = mpsc::channel();
    threads::spawn(move || -> Result<(), Over> {
        let mut left_over = None;
        while let Some(first) = left_over.take().or_else(|| queue.recv().ok()) {
            let batch;
            (batch, left_over) = gather(first, &queue);
            keep(&term, batch)?;
        }
        Ok(())
    });
    sender
}

fn parts((_, note): &Letter) -> (CheckpointId, &[Record]) {
    let Note::Undo(_, interval, records, _) = note else { unreachable!("the scribe is given no other") };
    (*interval, records)
}

/// The notes that are waiting and can share the `first`'s frame, and the next if that cannot.
fn gather(first: Letter, queue: &Receiver<Letter>) -> (Vec<Letter>, Option<Letter>) {
    let (interval, mut count) = (parts(&first).0, parts(&first).1.len());
    let mut batch = vec![first];
    for next in queue.try_iter() {
        if parts(&next).0 != interval || count >= FULL_FRAME {
            return (batch, Some(next));
        }
        count += parts(&next).1.len();
        batch.push(next);
    }
    (batch, None)
}

fn keep(term: &Term, batch: Vec<Letter>) -> Result<(), Over> {
    let _journal = term.lock_journal();
    term.check(&term.warden.lock())?;
    let is_due = |records: &&[Record]| !records.iter().all(|it| matches!(it, Record::Advance(_)));
    let records = Vec::from_iter(batch.iter().map(|it| parts(it).1).filter(is_due).flatten());
    if !records.is_empty() {
        term.write(|folder| folder.keep_records(parts(&batch[0]).0, &records)).map_err(|it| term.stop(it))?;
    }
    batch.into_iter().try_for_each(|(from, note)| term.with(|state| state.logic.handle_note(from, note)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::restart::Reach;

    #[test]
    fn waiting_notes_of_one_interval_share_a_sync() {
        let (sender, queue) = mpsc::channel();
        let note = |incarnation, records| {
            let (peer, interval) = (Peer::default(), CheckpointId { incarnation, ..CheckpointId::default() });
            (peer, Note::Undo(peer, interval, vec![Record::Exposed; records], Reach::All))
        };
        let notes = (0..64).map(|_| note(0, 1)).chain((0..5).map(|_| note(1, FULL_FRAME / 4)));
        notes.for_each(|it| sender.send(it).unwrap());
        let (mut sizes, mut next) = (Vec::new(), queue.recv().ok());
        while let Some(first) = next {
            let batch;
            (batch, next) = gather(first, &queue);
            sizes.push(batch.len());
        }
        assert_eq!(sizes, [64, 4, 1]);
    }
}
