//! The variables for which the program has asked `getenv`, so that no job is resumed with other values of those.
//!
//! That may be called anywhere, and before anything is set up. So a name only sets its [marks](marks_of_variable).

use lockclock_sys::warden::marks_of_variable;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static MARKS: [AtomicU64; (1 << u16::BITS) / 64] = [const { AtomicU64::new(0) }; _];

pub fn note(name: &[u8]) {
    for mark in marks_of_variable(name) {
        MARKS[usize::from(mark / 64)].fetch_or(1 << (mark % 64), Relaxed);
    }
}

/// The marks that have been set since the last call.
pub fn take() -> Vec<u16> {
    let words = (0_u16..).zip(&MARKS).filter(|(_, word)| word.load(Relaxed) != 0);
    let marks = |index: u16, word: u64| {
        (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| index * 64 + bit)
    };
    words.flat_map(|(index, word)| marks(index, word.swap(0, Relaxed))).collect()
}
