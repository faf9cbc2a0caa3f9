//! Work that is done when one of a rank's threads ends, and its process goes on.

use super::inside::privately;
use crate::next;
use libc::{c_int, c_void, pthread_key_t};
use std::cell::Cell;
use std::sync::OnceLock;

thread_local! {
    /// A bit for each key whose destructor has run once.
    static POSTPONED: Cell<u64> = const { Cell::new(0) };
}

/// Some such work. It follows the destructors of the program's keys, which may unlock.
pub struct AtThreadEnd {
    work: fn(),
    /// There is none if the program has used them all.
    key: OnceLock<Option<pthread_key_t>>,
}

impl AtThreadEnd {
    /// No thread does it yet.
    pub const fn new(work: fn()) -> Self {
        Self { work, key: OnceLock::new() }
    }

    /// Has the calling thread do it.
    pub fn arm(&'static self) {
        let create = || {
            let create = next!(fn pthread_key_create(*mut pthread_key_t, extern "C" fn(&'static AtThreadEnd)) -> c_int);
            let mut key = 0;
            // SAFETY: the key's only value is this object.
            (unsafe { create(&mut key, Self::destroy) } == 0).then_some(key)
        };
        privately(|| {
            if let Some(key) = *self.key.get_or_init(create) {
                let set = next!(fn pthread_setspecific(pthread_key_t, *const c_void) -> c_int);
                // SAFETY: the key is never deleted.
                unsafe { set(key, std::ptr::from_ref(self).cast()) };
            }
        });
    }

    extern "C" fn destroy(&'static self) {
        let bit = self.key.get().copied().flatten().map_or(0, |key| 1 << (key % u64::BITS));
        if POSTPONED.replace(POSTPONED.get() | bit) & bit == 0 { self.arm() } else { (self.work)() }
    }
}
