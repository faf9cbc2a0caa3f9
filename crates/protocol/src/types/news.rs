//! A count by which a worker can tell, without asking its node, that no page has been taken from it.

use super::ids::WorkerId;
use lockclock_memory::{Image, WORDS, Word};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

/// The counts lie behind the [bias words](super::bias), on the same cache lines. Workers that share one only ask needlessly.
const FIRST: u32 = WORDS / 2 + 1;
const STRIDE: u32 = 16;

fn atomic(worker: WorkerId, image: &dyn Image) -> &AtomicU32 {
    image.word(Word(FIRST + worker.0 % (WORDS / 2 / STRIDE) * STRIDE))
}

/// For a node whose next answer to a synchronisation would take pages from a worker.
pub(crate) fn announce(worker: WorkerId, image: &dyn Image) {
    atomic(worker, image).fetch_add(1, SeqCst);
}

pub(crate) fn count(worker: WorkerId, image: &dyn Image) -> u32 {
    atomic(worker, image).load(SeqCst)
}
