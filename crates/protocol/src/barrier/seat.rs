//! A seat: two words of a node's image, on which a team of its workers meets without a word to anyone.
//!
//! Why it is safe. A seat belongs to one barrier and to as many workers as fill it, so each generation that it counts
//! is one that POSIX allows. Any of them, or their node, may *close* it for good. Whoever has arrived and not passed
//! then takes its arrival to the registry, where a stranger or a death may be waiting.

pub use crate::types::ids::Seat;
use lockclock_memory::{Image, Word};
use std::sync::atomic::Ordering::SeqCst;

/// Words from one seat to the next, so that two teams share no cache line.
const STRIDE: u32 = 16;
/// How many seats a node has. They take the lower half of its words.
pub(crate) const SEATS: u32 = lockclock_memory::WORDS / 2 / STRIDE;

/// The first word counts arrivals in its low bits. No member can fall more than one generation behind.
const ARRIVALS: u32 = (1 << 29) - 1;
const ODD_GENERATION: u32 = 1 << 29;
const HAS_SLEEPERS: u32 = 1 << 30;
const CLOSED: u32 = 1 << 31;

/// One worker's arrival at a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// Where.
    pub seat: Seat,
    generation: u32,
}

/// What has become of an arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Waiting(Arrival),
    Passed { serial: bool },
    Closed,
}

impl Seat {
    /// The word that waiters sleep on.
    pub fn word(self) -> Word {
        Word(self.0 * STRIDE)
    }

    /// Counts the times that the node has found pages which a member must give up. It runs on from team to team.
    fn invalidations_word(self) -> Word {
        Word(self.0 * STRIDE + 1)
    }

    pub(crate) fn open(self, image: &dyn Image) {
        image.word(self.word()).store(0, SeqCst);
    }

    pub(crate) fn close(self, image: &dyn Image) {
        if image.word(self.word()).fetch_or(CLOSED, SeqCst) & (CLOSED | HAS_SLEEPERS) == HAS_SLEEPERS {
            image.wake(self.word());
        }
    }

    pub(crate) fn is_closed(self, image: &dyn Image) -> bool {
        image.word(self.word()).load(SeqCst) & CLOSED != 0
    }

    pub(crate) fn invalidations(self, image: &dyn Image) -> u32 {
        image.word(self.invalidations_word()).load(SeqCst)
    }

    pub(crate) fn count_invalidation(self, image: &dyn Image) {
        image.word(self.invalidations_word()).fetch_add(1, SeqCst);
    }

    /// Arrives at a barrier that `count` workers fill.
    pub(crate) fn arrive(self, count: u32, image: &dyn Image) -> Fate {
        let is_last = |word: u32| (word & ARRIVALS) + 1 >= count;
        let arrived = |word: u32| if is_last(word) { !word & ODD_GENERATION } else { word + 1 };
        match image
            .word(self.word())
            .try_update(SeqCst, SeqCst, |word| (word & CLOSED == 0).then(|| arrived(word)))
        {
            Err(_) => Fate::Closed,
            Ok(word) if is_last(word) => {
                if word & HAS_SLEEPERS != 0 {
                    image.wake(self.word());
                }
                Fate::Passed { serial: true }
            }
            Ok(word) => Fate::Waiting(Arrival { seat: self, generation: word & ODD_GENERATION }),
        }
    }
}

impl Arrival {
    fn fate_by(self, word: u32) -> Fate {
        if word & ODD_GENERATION != self.generation {
            Fate::Passed { serial: false }
        } else if word & CLOSED != 0 {
            Fate::Closed
        } else {
            Fate::Waiting(self)
        }
    }

    pub(crate) fn fate(self, image: &dyn Image) -> Fate {
        self.fate_by(image.word(self.seat.word()).load(SeqCst))
    }

    /// Whether there is nothing more to wait for here.
    pub fn is_over(self, image: &dyn Image) -> bool {
        !matches!(self.fate(image), Fate::Waiting(_))
    }

    /// Asks to be woken, and gives the value to sleep on, unless the wait [is over](Self::is_over).
    pub fn prepare_sleep(self, image: &dyn Image) -> Option<u32> {
        let word = image.word(self.seat.word()).fetch_or(HAS_SLEEPERS, SeqCst) | HAS_SLEEPERS;
        matches!(self.fate_by(word), Fate::Waiting(_)).then_some(word)
    }
}
