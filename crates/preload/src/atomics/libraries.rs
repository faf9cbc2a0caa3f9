//! The atomics that libatomic and libstdc++ make from a table of mutexes, for objects too large for any instruction.
//!
//! Each worker has its own copy of such a table, which would keep nobody out. These interposers take a lock of the job's
//! instead. They cannot hand private objects on, since a library that came with `dlopen` cannot be found from here.

use super::calls::with_site;
use super::operations::{self, Order};
use super::word::Word;
use super::{is_jobs, is_worker, lock_of, publish, ranks};
use crate::base::context::ACTIVE;
use crate::base::interposers::interposers;
use crate::base::{cuts, layout};
use crate::synchronisation::insist;
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use std::ops::Range;
use std::ptr::null;
use std::slice::{from_raw_parts, from_raw_parts_mut};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};

/// The lock of all such objects that stay within this process. It is held for a few instructions.
static IS_HELD: AtomicBool = AtomicBool::new(false);
/// One lock of the job's serves `std::atomic_load` and its relatives for every `shared_ptr`. It is no word's, since counts change under it.
const POINTERS: LockId = LockId(Address(layout::COMMONS.start as u64 + 3));

fn lock_locally() {
    while IS_HELD.swap(true, Acquire) {
        rustix::thread::sched_yield();
    }
}

fn unlock_locally() {
    IS_HELD.store(false, Release);
}

/// `work` uses `size` bytes of the object, and as many of each of the `others`. Handlers use atomics too, so none runs meanwhile.
fn atomically<T>(object: *mut u8, size: usize, others: [*const u8; 2], work: impl FnOnce() -> T) -> T {
    let operands = [object.cast_const(), others[0], others[1]].map(|it| it.addr()..it.addr() + size);
    if is_jobs(object.addr()) {
        let lock = lock_of(object.addr());
        let result = runtime::holding_handlers(|| {
            lock_object(&operands, lock);
            let result = work();
            unlock_object(lock);
            result
        });
        publish();
        result
    } else if is_in_region(object) {
        ranks::update(&operands, work)
    } else {
        lock_locally();
        let result = work();
        unlock_locally();
        result
    }
}

fn lock_object(operands: &[Range<usize>], lock: LockId) {
    publish();
    cuts::lock_when_free(operands, lock, insist);
}

/// Such an object is also loaded under its lock, so nobody needs to be interrupted.
fn unlock_object(lock: LockId) {
    cuts::leave_to_section(lock);
    insist(Call::UnlockOwn(lock));
}

fn is_in_region(object: *mut u8) -> bool {
    !ACTIVE.get() && runtime::is_shared(object.addr())
}

/// Has `fill` give the bytes of a result. If that is shared, they are stored only afterwards, since the unlock of the object's lock would
/// save them, as a part of the program's section.
unsafe fn giving(result: *mut u8, size: usize, fill: impl FnOnce(*mut u8)) {
    // SAFETY: the caller owes so many bytes there.
    unsafe { giving_unless(result, size, fill, |()| false) }
}

/// The same, where what `fill` returns may say that it `has_none`.
unsafe fn giving_unless<T>(
    result: *mut u8,
    size: usize,
    fill: impl FnOnce(*mut u8) -> T,
    has_none: fn(&T) -> bool,
) -> T {
    if !runtime::overlaps_shared(result.addr(), size) {
        return fill(result);
    }
    let mut private = runtime::privately(|| vec![0; size]);
    let outcome = fill(private.as_mut_ptr());
    if !has_none(&outcome) {
        // SAFETY: the caller owes so many bytes there.
        unsafe { result.copy_from(private.as_ptr(), size) };
    }
    runtime::privately(|| drop(private));
    outcome
}

fn lock_pointers(pointer: usize) {
    if !is_worker() {
        return lock_locally();
    }
    let words = pointer..pointer + 2 * size_of::<usize>();
    lock_object(&[words], POINTERS);
}

fn unlock_pointers() {
    if !is_worker() {
        return unlock_locally();
    }
    unlock_object(POINTERS);
    publish();
}

/// The number in `size` bytes, which are no more than a word has.
unsafe fn get(place: *const u8, size: usize) -> u128 {
    let mut bytes = [0; Word::WIDEST];
    // SAFETY: the caller owes so many bytes there.
    bytes[..size].copy_from_slice(unsafe { from_raw_parts(place, size) });
    u128::from_le_bytes(bytes)
}

unsafe fn put(place: *mut u8, size: usize, value: u128) {
    // SAFETY: as above.
    unsafe { from_raw_parts_mut(place, size) }.copy_from_slice(&value.to_le_bytes()[..size]);
}

/// An object that the functions for one size may be given too.
unsafe fn as_word(object: *mut u8, size: usize) -> Option<Word> {
    // SAFETY: the program asks for the access.
    Word::fits(object.addr(), size).then(|| unsafe { Word::new(object.expose_provenance(), size) })
}

with_site!("__atomic_store", "r8", |size: usize, object: *mut u8, value: *const u8, order: Order; site| -> () {
    if size == 0 {
        return operations::store_nothing(Word::new(object.expose_provenance(), 1));
    }
    let Some(word) = as_word(object, size) else {
        return atomically(object, size, [value, null()], || object.copy_from(value, size));
    };
    operations::store(word, get(value, size), order, site);
});

// Only the last two pointers may be the same.
with_site!("__atomic_exchange", "r9", |size: usize, object: *mut u8, value: *const u8, result: *mut u8, order: Order; site| -> () {
    if let Some(word) = as_word(object, size) {
        let value = get(value, size);
        return put(result, size, operations::update(word, order, site, move |_| Some(value)));
    }
    giving(result, size, |result| {
        result.copy_from(value, size);
        atomically(object, size, [null(); 2], || {
            from_raw_parts_mut(object, size).swap_with_slice(from_raw_parts_mut(result, size))
        });
    });
});

with_site!("__atomic_compare_exchange", "r9", |size: usize, object: *mut u8, expected: *mut u8, value: *const u8, order: Order; site| -> bool {
    if let Some(word) = as_word(object, size) {
        let (wanted, value) = (get(expected, size), get(value, size));
        let found = operations::update(word, order, site, move |old| (old == wanted).then_some(value));
        if found != wanted {
            put(expected, size, found);
        }
        return found == wanted;
    }
    let swap = |seen: *mut u8| atomically(object, size, [expected, value], || {
        let is_equal = from_raw_parts(object, size) == from_raw_parts(expected, size);
        if is_equal {
            object.copy_from(value, size)
        } else {
            object.copy_to(seen, size)
        }
        is_equal
    });
    giving_unless(expected, size, swap, |&is_equal| is_equal)
});

interposers! {
    fn [__atomic_load](size: usize, object: *mut u8, result: *mut u8) => match as_word(object, size) {
        Some(word) => put(result, size, operations::load(word)),
        None if is_in_region(object) => giving(result, size, |result| {
            let bytes = object.addr()..object.addr() + size;
            ranks::atomically(std::slice::from_ref(&bytes), || object.copy_to(result, size));
        }),
        None => giving(result, size, |result| atomically(object, size, [null(); 2], || object.copy_to(result, size))),
    };
    /// The constructors of a `std::_Sp_locker`, for one pointer and for two, and its destructor.
    fn [_ZNSt10_Sp_lockerC1EPKv, _ZNSt10_Sp_lockerC1EPKvS1_](_locker: usize, pointer: usize) => lock_pointers(pointer);
    fn [_ZNSt10_Sp_lockerD1Ev]() => unlock_pointers();
}
