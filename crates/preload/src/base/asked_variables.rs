//! The variables for which the program has asked `getenv`, so that no job is resumed with other values of those.
//!
//! That may be called anywhere, and before anything is set up. So a name only sets its [marks](marks_of_variable).

use lockclock_sys::warden::marks_of_variable;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

type Marks = [AtomicU64; (1 << u16::BITS) / 64];
/// All that have ever been set, and those that have yet to be taken.
static KNOWN: Marks = [const { AtomicU64::new(0) }; _];
static MARKS: Marks = [const { AtomicU64::new(0) }; _];
static HAS_NEW: AtomicBool = AtomicBool::new(false);

pub fn note(name: &[u8]) {
    for mark in marks_of_variable(name) {
        let (index, bit) = (usize::from(mark / 64), 1 << (mark % 64));
        if KNOWN[index].fetch_or(bit, Relaxed) & bit == 0 {
            MARKS[index].fetch_or(bit, Relaxed);
            HAS_NEW.store(true, Relaxed);
        }
    }
}

pub fn has_new() -> bool {
    HAS_NEW.load(Relaxed)
}

/// The marks that have first been set since the last call.
pub fn take() -> Vec<u16> {
    HAS_NEW.store(false, Relaxed);
    let words = (0_u16..).zip(&MARKS).filter(|(_, word)| word.load(Relaxed) != 0);
    let marks = |index: u16, word: u64| {
        (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| index * 64 + bit)
    };
    words.flat_map(|(index, word)| marks(index, word.swap(0, Relaxed))).collect()
}
