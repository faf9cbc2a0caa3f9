//! The words of a [standard stream](super::iostreams), in which manipulators keep their state by `pword` and `iword`.
//!
//! Only their values are passed on. Even a load may have the library replace the list, so one that threads shared could be freed twice.
//! And only the program's `operator new` may make a longer one. So a value waits until this process's list has grown to hold it.

use super::context::{Flag, ProcessWide};
use super::stores::settle;
use std::collections::BTreeMap;

/// Later words are not passed on, since a setting has only so much room.
const MAX_WORDS: usize = 256;

/// A pointer and a number.
type Word = [usize; 2];
/// The words that are not zero, by their indices.
pub type Notes = BTreeMap<usize, Word>;

/// Those that wait, by the address of their [`Words`].
static WAITING: ProcessWide<BTreeMap<usize, Notes>> = ProcessWide::new(BTreeMap::new());
static HAVE_ANY_WAITED: Flag = Flag::new();

/// Two members of a `std::ios_base` that is set up.
#[repr(C)]
pub struct Words {
    count: i32,
    list: *mut Word,
}

impl Words {
    fn places(&self) -> impl Iterator<Item = (usize, *mut Word)> {
        (0..MAX_WORDS.min(self.count as usize)).map(|index| (index, self.list.wrapping_add(index)))
    }

    fn with_waiting<R: Default>(&self, work: impl FnOnce(&mut Notes) -> R) -> R {
        let key = std::ptr::from_ref(self).addr();
        if HAVE_ANY_WAITED.get() {
            WAITING.with(move |all| work(all.entry(key).or_default()))
        } else {
            R::default()
        }
    }

    pub fn notes(&self) -> Notes {
        let mut notes = self.with_waiting(|waiting| waiting.clone());
        // SAFETY: the list is that long.
        let words = self.places().map(|(index, place)| (index, unsafe { *place }));
        notes.extend(words.filter(|&(_, word)| word != Word::default()));
        notes
    }

    pub fn adopt(&mut self, notes: &Notes) {
        let mut rest = notes.clone();
        // SAFETY: as above.
        self.places()
            .for_each(|(index, place)| unsafe { settle(place, rest.remove(&index).unwrap_or_default()) });
        HAVE_ANY_WAITED.set(HAVE_ANY_WAITED.get() || !rest.is_empty());
        self.with_waiting(move |waiting| *waiting = rest);
    }

    /// The highest index for which the list is too short.
    pub fn last_waiting(&self) -> Option<usize> {
        self.with_waiting(|waiting| waiting.keys().next_back().copied())
    }

    /// To be called when the list has grown.
    pub fn fill_in(&mut self) {
        self.adopt(&self.notes());
    }
}
