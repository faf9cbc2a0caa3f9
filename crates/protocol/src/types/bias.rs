//! A bias: a word of the image, on which a node's workers take a lock and let it go without asking.
//!
//! The word names the lock's last holder, and says whether that still holds it. The node can *close* it at any moment, with no help
//! from the workers, who must then ask for both. A word serves one bias after another, each with a serial number.

use super::permit::PermitSlot;
use lockclock_memory::{Image, WORDS, Word};
use serde::{Deserialize, Serialize};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

/// Biases lie in the third quarter of the image's words, each on a cache line of its own.
const FIRST: u32 = WORDS / 2;
const STRIDE: u32 = 16;
/// The most that a node can have.
pub(crate) const MOST_BIASES: u32 = WORDS / 4 / STRIDE;

/// The parts of the word. Above them are the low bits of the serial number.
const USER: u32 = (1 << 12) - 1;
const HELD: u32 = 1 << 12;
const CLOSED: u32 = 1 << 13;
const SERIAL_SHIFT: u32 = 14;

/// How often a worker looks at a held word before it asks its node. That takes about as long as the asking would.
const SPINS: u32 = 1000;

/// One bias's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BiasWord {
    index: u32,
    serial: u32,
}

/// A worker's number among those that have been granted one bias.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User(pub(crate) u32);

/// A bias, as it is granted to one worker.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bias {
    /// The lock's word.
    pub word: BiasWord,
    /// What the worker is called there.
    pub user: User,
    /// Where the node tells the worker that it has stale pages.
    pub slot: PermitSlot,
    /// Another worker of the node held the lock last, and its writes may be unpublished.
    pub is_from_neighbour: bool,
    /// The lock has saved bytes that are not known to be in their pages.
    pub has_bytes: bool,
}

impl BiasWord {
    /// Begins a new bias on a word that is closed or unused.
    pub(crate) fn renew(index: u32, image: &dyn Image) -> Self {
        let serial = Self { index, serial: 0 }.serial(image).fetch_add(1, SeqCst).wrapping_add(1);
        Self { index, serial }
    }

    fn state(self, image: &dyn Image) -> &AtomicU32 {
        image.word(Word(FIRST + self.index * STRIDE))
    }

    fn serial(self, image: &dyn Image) -> &AtomicU32 {
        image.word(Word(FIRST + self.index * STRIDE + 1))
    }

    /// The low and the high half of a count.
    fn count(self, image: &dyn Image) -> [&AtomicU32; 2] {
        [2, 3].map(|half| image.word(Word(FIRST + self.index * STRIDE + half)))
    }

    fn free_after(self, user: User) -> u32 {
        self.serial << SERIAL_SHIFT | user.0
    }

    /// The node gives the lock to a worker.
    pub(crate) fn grant(self, user: User, is_open: bool, image: &dyn Image) {
        assert!(user.0 <= USER, "a node has fewer permit slots than that");
        self.state(image).store(self.free_after(user) | HELD | if is_open { 0 } else { CLOSED }, SeqCst);
    }

    /// Gives the last holder, and whether it still holds the lock.
    pub(crate) fn close(self, image: &dyn Image) -> (User, bool) {
        let state = self.state(image).fetch_or(CLOSED, SeqCst);
        (User(state & USER), state & HELD != 0)
    }

    /// The sections that have ended on this word, under all its biases.
    pub(crate) fn sections(self, image: &dyn Image) -> u64 {
        let [low, high] = self.count(image);
        u64::from(high.load(SeqCst)) << u32::BITS | u64::from(low.load(SeqCst))
    }

    /// Takes the lock, and gives its last holder. Fails if the word is closed, or stays held.
    pub(crate) fn lock(self, user: User, image: &dyn Image) -> Option<User> {
        let (state, free) = (self.state(image), self.free_after(User(0)));
        for _ in 0..SPINS {
            let found = state.load(SeqCst);
            if found & !(USER | HELD) != free || self.serial(image).load(SeqCst) != self.serial {
                return None;
            }
            if found & HELD == 0
                && state.compare_exchange(found, free | user.0 | HELD, SeqCst, SeqCst).is_ok()
            {
                return Some(User(found & USER));
            }
            std::hint::spin_loop();
        }
        None
    }

    /// Lets the lock go, unless the word has been closed.
    pub(crate) fn unlock(self, user: User, image: &dyn Image) -> bool {
        let free = self.free_after(user);
        let [low, high] = self.count(image);
        if low.fetch_add(1, SeqCst) == u32::MAX {
            high.fetch_add(1, SeqCst);
        }
        self.serial(image).load(SeqCst) == self.serial
            && self.state(image).compare_exchange(free | HELD, free, SeqCst, SeqCst).is_ok()
    }
}
