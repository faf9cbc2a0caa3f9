//! What keeps a job that restarts only by default from faring worse than one that takes no checkpoints.

use super::state::Term;
use super::streams::{PIECE_BYTES, Streams, Up, tell};
use crate::reactor::reactor;
use lockclock_node::shortage::Gauge;
use lockclock_protocol::restart::{Driver, Note, Over, unshown};
use std::thread;
use std::time::Duration;
use tracing::debug;

/// The time between two looks at the free memory.
const MEMORY_POLL: Duration = Duration::from_millis(500);

/// The head's copy of the output that waits for a checkpoint. It is shown if the job is interrupted, or cannot go back.
#[derive(Default)]
pub struct HeldOutput {
    incarnation: u32,
    offset: u64,
    bytes: Vec<u8>,
}

impl HeldOutput {
    /// Takes an [`Up::Held`].
    pub fn add(&mut self, incarnation: u32, offset: u64, bytes: &[u8]) {
        let end = self.offset + self.bytes.len() as u64;
        if incarnation == self.incarnation && offset == end {
            self.bytes.extend(bytes);
        } else if incarnation >= self.incarnation {
            *self = Self { incarnation, offset, bytes: bytes.into() };
        }
        debug!(end = self.offset + self.bytes.len() as u64, "output is held");
    }

    /// Drops what has been shown.
    pub fn trim(&mut self, shown: u64) {
        let count = self.bytes.len() - unshown(&self.bytes, self.offset, shown).len();
        self.bytes.drain(..count);
        self.offset += count as u64;
    }

    /// What follows the bytes that have been shown, without a gap.
    pub fn after(&self, shown: u64) -> &[u8] {
        if self.offset > shown { &[] } else { unshown(&self.bytes, self.offset, shown) }
    }
}

/// Starts a member's tasks for that. They end with the incarnation.
pub fn start(term: &Term) {
    reactor().spawn(watch_memory(term.clone()));
    if term.place() == 0 && term.warden.streams == Streams::Heads {
        let term = term.clone();
        thread::spawn(move || copy_held_output(&term));
    }
}

async fn watch_memory(term: Term) -> Result<(), Over> {
    let gauge = Gauge::of_warden();
    while !term.with(|state| state.logic.run.has_forgone)? {
        tokio::time::sleep(MEMORY_POLL).await;
        if gauge.is_reserve_used() {
            term.send(term.initiator(), Note::Short)?;
        }
    }
    Ok(())
}

/// The first message may be empty: it voids the output of the incarnation before.
fn copy_held_output(term: &Term) -> Result<(), Over> {
    let mut sent = None;
    loop {
        let (offset, piece) = term.wait(|state| {
            let (offset, held) = state.logic.run.held_output()?;
            let start = sent.unwrap_or(offset).max(offset);
            let new = unshown(held, offset, start);
            (sent.is_none() || !new.is_empty()).then(|| (start, new[..new.len().min(PIECE_BYTES)].to_vec()))
        })?;
        sent = Some(offset + piece.len() as u64);
        tell(&Up::Held(term.incarnation.number, offset, piece.into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn held_output_has_no_gap_and_nothing_that_was_undone() {
        let mut held = HeldOutput::default();
        held.add(0, 0, b"one ");
        held.add(0, 4, b"two ");
        held.trim(4);
        assert_eq!(held.after(4), b"two ");
        held.add(1, 4, b"");
        held.add(0, 8, b"late");
        assert_eq!(held.after(4), b"");
        held.add(1, 6, b"far");
        assert_eq!((held.after(4), held.after(7)), (&b""[..], &b"ar"[..]));
    }
}
