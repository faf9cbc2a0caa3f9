//! The atomic operations of marked code: [`load`], [`store`], [`update`] and [`fence`].
//!
//! Why it is safe. A shared word is changed only under its lock, and that is published while all other workers stand still, who then give
//! up their stale pages. So a plain load finds the latest value, and all that was written before it. Every operation is thus sequentially
//! consistent, whichever order it names, and the weak fences that compilers leave out are not missed.
//!
//! A compare-and-swap that finds another value is just such a load. An update that would leave the word as it is publishes, and then
//! counts as made at a load that still finds the value. Whoever changes the word next is shown that publication, and so is whoever sees the
//! change. Neither takes the lock or interrupts anybody, so those who wait for a spin lock do not hold its owner up. But a value that an outer
//! section may yet discard is stored again, so that the inner one's unlock saves it.

use super::foresight::Caller;
use super::word::Word;
use super::{kept, off_shared_stack, posted, ranks, spinning, threads};
use crate::base::context::ACTIVE;
use crate::base::cuts;
use crate::services::{mappings, settings};
use crate::synchronisation;
use libc::c_int;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use std::sync::atomic;

/// A memory order, as C numbers them.
#[derive(Clone, Copy, PartialEq)]
#[repr(transparent)]
pub struct Order(c_int);

impl Order {
    pub const RELAXED: Self = Self(0);
    pub const SEQ_CST: Self = Self(5);
    /// What `lockclock cc` gives a store to a `volatile`, which may be a flag or ordinary data.
    const VOLATILE: Self = Self(0x103);
}

#[inline(always)]
pub fn load(word: Word) -> u128 {
    if !ACTIVE.get() {
        return if runtime::is_shared(word.address()) { ranks::load(word) } else { word.load() };
    }
    spinning::note_atomic_load();
    kept::note_load();
    posted::before_load(word.address());
    let value = word.load();
    settings::follow_after_load();
    value
}

/// For the call that returns to `site`.
#[inline(always)]
pub fn store(word: Word, value: u128, order: Order, site: usize) {
    if !is_contested(word) {
        word.store(value);
        return fence_locally(order);
    }
    if order == Order::VOLATILE && super::is_in_discardable_section() {
        return store_in_section(word, value);
    }
    update(word, order, site, move |_| Some(value));
}

/// It may be ordinary data, so it is held back as that is: whoever polls for it waits for the unlock, and cuts no section.
#[inline(never)]
fn store_in_section(word: Word, value: u128) {
    word.store(value);
    order_writes();
}

/// Marked code stores no bytes before and after it assigns to a whole `volatile` object, which it does by plain stores.
pub fn store_nothing(first_byte: Word) {
    if is_contested(first_byte) {
        order_writes();
    }
}

fn order_writes() {
    off_shared_stack(if ACTIVE.get() { super::order_writes } else { ranks::pass_on });
}

#[inline(always)]
fn is_contested(word: Word) -> bool {
    if ACTIVE.get() { super::is_contested(word.address()) } else { runtime::is_shared(word.address()) }
}

/// As [`Word::update`], for the call that returns to `site`.
#[inline(always)]
pub fn update(word: Word, order: Order, site: usize, change: impl Fn(u128) -> Option<u128> + Copy) -> u128 {
    if let Some(count) = super::stand_in_for_count(word) {
        (count as u32).into()
    } else if !is_contested(word) {
        word.update(change)
    } else if ACTIVE.get() {
        update_in_thread(word, order, site, change)
    } else {
        update_in_rank(word, change)
    }
}

/// Atomics need none. A sequentially consistent one publishes all the same, since OpenMP's `flush` is for plain accesses too.
pub fn fence(order: Order, caller: &Caller) {
    fence_locally(order);
    if order == Order::SEQ_CST && super::has_company() {
        spinning::around_called_fence(caller, || off_shared_stack(super::order_writes));
    }
}

#[inline(always)]
fn fence_locally(order: Order) {
    if order == Order::SEQ_CST {
        atomic::fence(atomic::Ordering::SeqCst);
    }
}

#[inline(never)]
fn update_in_rank(word: Word, change: impl Fn(u128) -> Option<u128> + Copy) -> u128 {
    without_change(word, &change, synchronisation::publish)
        .unwrap_or_else(|| ranks::update(&[word.range()], || word.update(change)))
}

#[inline(never)]
fn update_in_thread(
    word: Word,
    order: Order,
    site: usize,
    change: impl Fn(u128) -> Option<u128> + Copy,
) -> u128 {
    // One that changes nothing makes no store, and so no fault.
    mappings::note_store(word.address() / PAGE_SIZE * PAGE_SIZE);
    off_shared_stack(move || update_contested(word, order, site, &change))
}

fn update_contested(word: Word, order: Order, site: usize, change: &dyn Fn(u128) -> Option<u128>) -> u128 {
    if !kept::has_one()
        && let Some(old) = without_change(word, change, super::publish)
    {
        return old;
    }
    let mut old = 0;
    // A line of source is found by any byte of its call.
    threads::update(word, site - 1, matches!(order, Order::RELAXED | Order::VOLATILE), &mut || {
        old = word.update(change);
        change(old).is_some()
    });
    old
}

/// Makes an update that leaves the word as it is, and gives that value. `None` if this one does not, or if only an outer section
/// has stored that value.
fn without_change(word: Word, change: &dyn Fn(u128) -> Option<u128>, publish: fn()) -> Option<u128> {
    let old = load(word);
    match change(old) {
        None => Some(old),
        Some(new) if new == old => {
            publish();
            (load(word) == old && !cuts::are_outer_bytes(word.range())).then_some(old)
        }
        Some(_) => None,
    }
}
