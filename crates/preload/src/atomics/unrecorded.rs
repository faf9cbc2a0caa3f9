//! The words that a rank has loaded when it could not tell the [ledger](lockclock::ledger): in a handler that may not wait, or in another thread's turn.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

const LENGTH_BITS: u32 = 5;
/// Stands for all words, when there is no room for one more.
const ALL: usize = usize::MAX;

/// Each is zero, or a word's address and then its length.
static WORDS: [AtomicUsize; 32] = [const { AtomicUsize::new(0) }; _];

pub fn note(word: Range<usize>) {
    let entry = word.start << LENGTH_BITS | word.len();
    let takes = |slot: &AtomicUsize| {
        [entry, ALL].contains(&slot.load(SeqCst)) || slot.compare_exchange(0, entry, SeqCst, SeqCst).is_ok()
    };
    if !WORDS.iter().any(takes) {
        WORDS[0].store(ALL, SeqCst);
    }
}

pub fn take() -> impl Iterator<Item = Range<usize>> {
    WORDS.iter().filter(|slot| slot.load(SeqCst) != 0).map(|slot| match slot.swap(0, SeqCst) {
        ALL => 0..ALL,
        entry => entry >> LENGTH_BITS..(entry >> LENGTH_BITS) + entry % (1 << LENGTH_BITS),
    })
}
