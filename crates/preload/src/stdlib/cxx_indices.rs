//! The numbers that C++'s library deals out: to `ios_base::xalloc`, to each kind of facet, and to the users of `__mt_alloc`. Its own counters are each
//! process's, so two threads would be given the same.

use crate::base::commons::{Place, Record};
use crate::base::context::{in_program, me};
use crate::base::interposers::interposers;
use crate::base::iostreams::library_function;
use crate::base::stop;
use libc::c_int;
use lockclock::interpose::Next;
use lockclock::runtime;
use std::mem::transmute;

/// The library's own counters never come so far.
const FIRST_INDEX: usize = 64;
/// In which word a `__gnu_cxx::__pool` has the number of threads for which it has lists.
const POOLS_MAX_THREADS: usize = 4;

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
    /// Which of a pool's free lists is this thread's own. The first is common to all.
    fn [_ZN9__gnu_cxx6__poolILb1EE16_M_get_thread_idEv](pool: *const usize) -> usize => {
        static REAL: Next = Next::new("_ZN9__gnu_cxx6__poolILb1EE16_M_get_thread_idEv\0");
        if !in_program() {
            return transmute::<usize, unsafe extern "C" fn(*const usize) -> usize>(library_function(&REAL))(pool);
        }
        let (own, most) = (me().0 as usize + 1, pool.add(POOLS_MAX_THREADS).read());
        if own >= most {
            stop(format_args!("uses __mt_alloc, which has lists for only the first {most} threads; use std::allocator"));
        }
        own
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
