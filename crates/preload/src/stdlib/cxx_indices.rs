//! The numbers that C++'s library deals out: to `ios_base::xalloc`, and to each kind of facet. Its own counters are each
//! process's, so two threads would be given the same.

use crate::base::commons::{Place, Record};
use crate::base::context::in_program;
use crate::base::interposers::interposers;
use crate::base::iostreams::library_function;
use libc::c_int;
use lockclock::interpose::Next;
use lockclock::runtime;
use std::mem::transmute;

/// The library's own counters never come so far.
const FIRST_INDEX: usize = 64;

struct Dealt {
    words: usize,
    facets: usize,
}

// SAFETY: zeroes mean that none has been dealt.
static DEALT: Record<Dealt> = unsafe { Record::at(Place::CxxIndices) };

fn deal(count: &mut usize) -> usize {
    *count += 1;
    FIRST_INDEX + *count
}

interposers! {
    fn [_ZNSt8ios_base6xallocEv]() -> c_int => {
        static REAL: Next = Next::new("_ZNSt8ios_base6xallocEv\0");
        if in_program() {
            return DEALT.with(|dealt| deal(&mut dealt.words)) as c_int;
        }
        transmute::<usize, unsafe extern "C" fn() -> c_int>(library_function(&REAL))()
    };
    /// A `locale::id` is one more than its index, or 0 until it has one.
    fn [_ZNKSt6locale2id5_M_idEv](id: *mut usize) -> usize => {
        static REAL: Next = Next::new("_ZNKSt6locale2id5_M_idEv\0");
        if id.read_volatile() == 0 && in_program() && runtime::is_shared(id.addr()) {
            DEALT.with(|dealt| if id.read_volatile() == 0 { id.write_volatile(deal(&mut dealt.facets)) });
        }
        transmute::<usize, unsafe extern "C" fn(*mut usize) -> usize>(library_function(&REAL))(id)
    };
}
