//! The numbers that C++'s library deals out: to `ios_base::xalloc`, to each kind of facet, and to the users of `__mt_alloc`. Its own counters are each
//! process's, so two threads would be given the same.

use crate::base::arenas::has_left;
use crate::base::commons::{Place, Record};
use crate::base::context::{in_program, me};
use crate::base::interposers::interposers;
use crate::base::iostreams::library_function;
use crate::base::stop;
use libc::c_int;
use lockclock::interpose::Next;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use std::mem::transmute;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The library's own counters never come so far.
const FIRST_INDEX: usize = 64;
/// In which word a `__gnu_cxx::__pool` has the number of threads for which it has lists.
const POOLS_MAX_THREADS: usize = 4;
/// The first of a pool's lists is common to all, and the second is `main`'s. Only those from here up to the next change hands.
const FIRST_THREADS_LIST: usize = 2;
const LISTS: usize = 1 << 16;

struct Dealt {
    words: usize,
    facets: usize,
    /// The last thread to take over each list, or 0 while it has its first user.
    heirs: [u32; LISTS],
}

// SAFETY: zeroes mean that none has been dealt.
static DEALT: Record<Dealt> = unsafe { Record::at(Place::CxxIndices) };

fn deal(count: &mut usize) -> usize {
    *count += 1;
    FIRST_INDEX + *count
}

/// Which of a pool's `most` free lists is this thread's own. The first threads have those of their numbers, which takes no message.
/// A later one takes over that of a thread which has ended.
fn own_list(most: usize) -> usize {
    static TAKEN: AtomicUsize = AtomicUsize::new(usize::MAX);
    let own = me().0 as usize + 1;
    if let Some(known) = [own, TAKEN.load(Relaxed)].into_iter().find(|&list| list < most) {
        return known;
    }
    let count = most.min(LISTS).saturating_sub(FIRST_THREADS_LIST);
    let taken = DEALT.with(|Dealt { heirs, .. }| {
        let mut lists = (own..own + count).map(|it| FIRST_THREADS_LIST + it % count);
        let list = lists
            .find(|&list| has_left(WorkerId(if heirs[list] == 0 { list as u32 - 1 } else { heirs[list] })))?;
        heirs[list] = me().0;
        Some(list)
    });
    let Some(list) = taken else {
        stop(format_args!(
            "uses __mt_alloc, which has lists for only {most} threads at a time; use std::allocator"
        ))
    };
    TAKEN.store(list, Relaxed);
    list
}

interposers! {
    fn [_ZNSt8ios_base6xallocEv]() -> c_int => {
        static REAL: Next = Next::new("_ZNSt8ios_base6xallocEv\0");
        if in_program() {
            return DEALT.with(|dealt| deal(&mut dealt.words)) as c_int;
        }
        transmute::<usize, unsafe extern "C" fn() -> c_int>(library_function(&REAL))()
    };
    fn [_ZN9__gnu_cxx6__poolILb1EE16_M_get_thread_idEv](pool: *const usize) -> usize => {
        static REAL: Next = Next::new("_ZN9__gnu_cxx6__poolILb1EE16_M_get_thread_idEv\0");
        if !in_program() {
            return transmute::<usize, unsafe extern "C" fn(*const usize) -> usize>(library_function(&REAL))(pool);
        }
        own_list(pool.add(POOLS_MAX_THREADS).read())
    };
    /// A `locale::id` is one more than its index, or 0 until it has one.
    fn [_ZNKSt6locale2id5_M_idEv](id: *mut usize) -> usize => {
        static REAL: Next = Next::new("_ZNKSt6locale2id5_M_idEv\0");
        let real = library_function(&REAL);
        // A copy of the library within one of the program's has a shared counter.
        if id.read_volatile() == 0 && in_program() && runtime::is_shared(id.addr()) && !crate::libraries::is_programs(real) {
            DEALT.with(|dealt| if id.read_volatile() == 0 { id.write_volatile(deal(&mut dealt.facets)) });
        }
        transmute::<usize, unsafe extern "C" fn(*mut usize) -> usize>(real)(id)
    };
}
