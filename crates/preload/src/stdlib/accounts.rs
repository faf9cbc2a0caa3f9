//! `getpwent` and `getgrent`, whose places in the lists of users and groups are the whole program's.
//!
//! The job counts the entries that have been read, and a thread first brings its own process to that place.

use crate::base::commons::{Place, Record};
use crate::base::context::{in_program, is_child};
use crate::base::errors::keeping_error;
use crate::base::interposers::interposers;
use crate::libraries::statics::copy_of;
use libc::{c_char, c_int, c_void};
use lockclock::next;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

type Entry = *mut c_void;

#[derive(Clone, Copy)]
enum List {
    Users,
    Groups,
}

// SAFETY: zeroes are the starts of both lists.
static READ: Record<[u64; 2]> = unsafe { Record::at(Place::AccountLists) };
/// Where libc is in this process.
static READ_HERE: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

impl List {
    fn note_start(self) {
        READ.with(|read| read[self as usize] = 0);
        READ_HERE[self as usize].store(0, Relaxed);
    }

    /// Has `read` take the next entry. It says whether there has been one.
    fn advance(self, read: impl FnOnce() -> bool) {
        let (rewind, skip) = match self {
            Self::Users => (next!(fn setpwent()), next!(fn getpwent() -> Entry)),
            Self::Groups => (next!(fn setgrent()), next!(fn getgrent() -> Entry)),
        };
        let (index, here) = (self as usize, &READ_HERE[self as usize]);
        // The program looks at `errno` to tell the list's end from a failure.
        let place = keeping_error(|| {
            READ.with(|read| {
                read[index] += 1;
                read[index] - 1
            })
        });
        // SAFETY: neither takes a pointer.
        keeping_error(|| unsafe {
            if here.load(Relaxed) > place {
                rewind();
                here.store(0, Relaxed);
            }
            while here.load(Relaxed) < place && !skip().is_null() {
                here.fetch_add(1, Relaxed);
            }
        });
        if read() {
            here.fetch_add(1, Relaxed);
        } else {
            // It may try again with more room.
            keeping_error(|| READ.with(|read| read[index] = read[index].saturating_sub(1)));
        }
    }

    fn next(self, real: unsafe extern "C" fn() -> Entry) -> Entry {
        let mut entry = std::ptr::null_mut();
        self.advance(|| {
            // SAFETY: it takes no pointer.
            entry = unsafe { real() };
            !entry.is_null()
        });
        entry
    }

    fn next_into(self, read: impl FnOnce() -> c_int) -> c_int {
        let mut error = 0;
        self.advance(|| {
            error = read();
            error == 0
        });
        error
    }
}

fn is_workers() -> bool {
    in_program() && !is_child()
}

interposers! {
    fn [setpwent, endpwent]() as real where is_workers() => (List::Users.note_start(), real()).1;
    fn [setgrent, endgrent]() as real where is_workers() => (List::Groups.note_start(), real()).1;
    fn [getpwent]() -> Entry as real where is_workers() => copy_of::<libc::passwd>(real as usize, List::Users.next(real).cast()).cast();
    fn [getgrent]() -> Entry as real where is_workers() => copy_of::<libc::group>(real as usize, List::Groups.next(real).cast()).cast();
    fn [getpwent_r](entry: Entry, room: *mut c_char, size: usize, result: *mut Entry) -> c_int as real where is_workers()
        => List::Users.next_into(|| real(entry, room, size, result));
    fn [getgrent_r](entry: Entry, room: *mut c_char, size: usize, result: *mut Entry) -> c_int as real where is_workers()
        => List::Groups.next_into(|| real(entry, room, size, result));
}
