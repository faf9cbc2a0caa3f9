//! The generator of `random`, to which the program may give an array for its state.
//!
//! The generator is the whole job's, but the array is the program's memory, and a store there may be discarded with its section.
//! So libc works on a state in the job's record, which is copied from the array before each use, and back to it afterwards.
//! Once such a copy may be discarded, or be seen by its writer alone, other threads no longer read the array.

use super::Generator;
use crate::base::context::{is_child, me};
use arrayvec::ArrayVec;
use libc::{c_char, c_int, c_uint};
use lockclock::runtime;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Its step, if it has room for only one word.
const SMALLEST_MULTIPLIER: u32 = 1_103_515_245;
const SMALLEST_INCREMENT: u32 = 12_345;
/// The words of each kind of state. The first has the kind, and the place of the next step.
const LENGTHS: [usize; 5] = [2, 8, 16, 32, MOST_WORDS];
const MOST_WORDS: usize = 64;
const SEVERAL: u32 = u32::MAX;

/// It begins with glibc's `struct random_data`.
#[repr(C)]
pub struct Additive {
    front: *mut u32,
    rear: *mut u32,
    words: *mut u32,
    _kind: c_int,
    /// How many words there are, or 0 for the kind that has one.
    degree: c_int,
    _separation: c_int,
    _end: usize,
    /// The array that it starts with. That is no memory of the program's, and is used in place.
    first_array: [c_char; 128],
    /// The states of the program's arrays: the one that is in use, and room for the next.
    states: [[u32; MOST_WORDS]; 2],
    array: *mut c_char,
    /// Who has stored to that array since a section that may be discarded first did: 0 if none has, else one more than the
    /// worker's number, or [`SEVERAL`].
    writers: u32,
}

/// What an array of the program's is to hold.
pub struct Contents {
    array: *mut u32,
    words: ArrayVec<u32, MOST_WORDS>,
}

impl Contents {
    fn place(&self) -> Range<usize> {
        self.array.addr()..self.array.wrapping_add(self.words.len()).addr()
    }

    pub fn store(self) {
        // SAFETY: the program has given up that array to the generator. It need not be aligned.
        unsafe {
            self.array.cast::<u8>().copy_from_nonoverlapping(self.words.as_ptr().cast(), self.place().len())
        };
    }
}

unsafe extern "C" {
    fn initstate_r(seed: c_uint, state: *mut c_char, size: usize, data: *mut Additive) -> c_int;
    fn setstate_r(state: *mut c_char, data: *mut Additive) -> c_int;
    fn srandom_r(seed: c_uint, data: *mut Additive) -> c_int;
    fn random_r(data: *mut Additive, result: *mut i32) -> c_int;
}

impl Additive {
    fn ready(&mut self) -> *mut Self {
        if self.array.is_null() {
            self.array = self.first_array.as_mut_ptr();
            // SAFETY: that array lasts as long as the job.
            unsafe { initstate_r(1, self.array, self.first_array.len(), self) };
        }
        self
    }

    fn is_programs(&self, array: *mut c_char) -> bool {
        array.cast_const() != self.first_array.as_ptr()
    }

    fn state(&self) -> *mut c_char {
        self.words.wrapping_sub(1).cast()
    }

    fn length(&self) -> usize {
        self.degree.max(1) as usize + 1
    }

    /// Where the state of another array is to be.
    fn room_for(&mut self, array: *mut c_char) -> *mut c_char {
        let unused = usize::from(self.state() == self.states[0].as_mut_ptr().cast());
        if self.is_programs(array) { self.states[unused].as_mut_ptr().cast() } else { array }
    }

    pub fn seed(&mut self, seed: c_uint) {
        // SAFETY: it has a state.
        unsafe { srandom_r(seed, self.ready()) };
    }

    /// `initstate`.
    ///
    /// # Safety
    /// The program must give up that array to the generator.
    pub unsafe fn set_up(&mut self, seed: c_uint, array: *mut c_char, size: usize) -> Switch {
        let (state, size) = (self.room_for(array), size.min(size_of::<[u32; MOST_WORDS]>()));
        // SAFETY: there is that much room.
        self.switch_to(array, |it| unsafe { initstate_r(seed, state, size, it) })
    }

    /// `setstate`.
    ///
    /// # Safety
    /// The same, and the array must hold a state.
    pub unsafe fn take_up(&mut self, array: *mut c_char) -> Switch {
        let state = if array == self.array { self.state() } else { self.room_for(array) };
        // SAFETY: the caller's promise. libc refuses a negative kind.
        unsafe {
            if array != self.array {
                let kind = array.cast::<i32>().read_unaligned().max(0) as usize % LENGTHS.len();
                state.copy_from(array, LENGTHS[kind] * size_of::<u32>());
            }
            self.switch_to(array, |it| setstate_r(state, it))
        }
    }

    fn switch_to(&mut self, array: *mut c_char, switch: impl FnOnce(&mut Self) -> c_int) -> Switch {
        let (state, mut left) = (self.state(), self.snapshot());
        if switch(self) != 0 {
            return Switch::default();
        }
        // SAFETY: libc has noted its place in the first word of the state that it has left.
        left.iter_mut().for_each(|left| left.words[0] = unsafe { state.cast::<u32>().read() });
        let before = std::mem::replace(&mut self.array, array);
        if before != array {
            self.writers = 0;
        }
        (before, left.into_iter().chain(self.snapshot()).collect())
    }

    /// This thread will store to the array that is in use.
    pub fn note_writer(&mut self, is_discardable: bool) {
        self.writers = match self.writers {
            0 if !is_discardable => 0,
            _ if self.has_no_other_writer() => me().0 + 1,
            _ => SEVERAL,
        };
    }

    fn has_no_other_writer(&self) -> bool {
        self.writers == 0 || !is_child() && self.writers == me().0 + 1
    }

    fn snapshot(&self) -> Option<Contents> {
        // SAFETY: the state has that many words.
        let words = unsafe { std::slice::from_raw_parts(self.state().cast(), self.length()) };
        self.is_programs(self.array)
            .then(|| Contents { array: self.array.cast(), words: words.iter().copied().collect() })
    }
}

/// The array that was in use, or null after an error; and what that and the new one are to hold.
pub type Switch = (*mut c_char, ArrayVec<Contents, 2>);

/// The words of an [`Additive`], and the two places among them that its next step adds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    words: Vec<u32>,
    front: usize,
    rear: usize,
}

impl Generator for Additive {
    type Copy = Table;

    fn step(&mut self) -> u64 {
        let mut result = 0;
        // SAFETY: both pointers are good.
        unsafe { random_r(self.ready(), &mut result) };
        result as u64
    }

    fn step_copy(Table { words, front, rear }: &mut Table) -> u64 {
        if let [word] = &mut words[..] {
            *word = word.wrapping_mul(SMALLEST_MULTIPLIER).wrapping_add(SMALLEST_INCREMENT) & i32::MAX as u32;
            return (*word).into();
        }
        let sum = words[*front].wrapping_add(words[*rear]);
        words[*front] = sum;
        (*front, *rear) = ((*front + 1) % words.len(), (*rear + 1) % words.len());
        (sum >> 1).into()
    }

    fn copy(&mut self) -> Table {
        self.ready();
        let index = |place: *mut u32| place.addr().wrapping_sub(self.words.addr()) / size_of::<u32>();
        // SAFETY: there are that many words.
        let words = unsafe { std::slice::from_raw_parts(self.words, self.degree.max(1) as usize) };
        Table { words: words.to_vec(), front: index(self.front), rear: index(self.rear) }
    }

    fn restore(&mut self, Table { words, front, rear }: Table) {
        // SAFETY: the copy was made of these words, which nothing has changed during the loan.
        unsafe { self.words.copy_from_nonoverlapping(words.as_ptr(), words.len()) };
        (self.front, self.rear) = (self.words.wrapping_add(front), self.words.wrapping_add(rear));
    }

    fn begin_use(&mut self, is_discardable: bool) {
        self.ready();
        if self.has_no_other_writer() && self.is_programs(self.array) {
            // SAFETY: the program has given up that array to the generator.
            unsafe { self.state().copy_from_nonoverlapping(self.array, self.length() * size_of::<u32>()) };
        }
        self.note_writer(is_discardable);
    }

    /// A draw does not wait for another thread's section. The next one stores all the words again, as does any change of array.
    fn contents(&self) -> Option<Contents> {
        self.snapshot()
            .filter(|it| self.writers != SEVERAL || is_child() || !runtime::is_held_back(&it.place()))
    }
}
