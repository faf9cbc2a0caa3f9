//! The atomic operations of marked code: [`load`], [`store`], [`update`] and [`fence`].
//!
//! A thread's shared words go by [`tokens`]. Ranks, strict jobs and jobs that outlive their workers have none, and nor has a word that
//! lies on two pages.
//!
//! Why that is safe. Such a word is changed only under its lock, and that is published while all other workers stand still, who then give
//! up their stale pages. So a plain load finds the latest value, and all that was written before it. Either way every operation is
//! sequentially consistent, whichever order it names, and the weak fences that compilers leave out are not missed.
//!
//! A compare-and-swap that finds another value is just such a load. An update that would leave the word as it is publishes, and then
//! counts as made at a load that still finds the value. Whoever changes the word next is shown that publication, and so is whoever sees the
//! change. Neither takes the lock or interrupts anybody, so those who wait for a spin lock do not hold its owner up.

use super::foresight::Caller;
use super::{kept, off_shared_stack, ranks, spinning, threads, tokens};
use crate::base::context::ACTIVE;
use crate::{moments, synchronisation};
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::call::Operation;
use lockclock_sys::word::Word;
use std::sync::atomic;

/// A memory order, as C numbers them.
#[derive(Clone, Copy, PartialEq)]
#[repr(transparent)]
pub struct Order(c_int);

impl Order {
    const RELAXED: Self = Self(0);
    pub const SEQ_CST: Self = Self(5);
    /// What `lockclock cc` gives a store to a `volatile`, which may be a flag or ordinary data.
    const VOLATILE: Self = Self(0x103);
}

#[inline(always)]
pub fn load(word: Word) -> u128 {
    moments::before_atomic(word.address(), false);
    spinning::note_atomic_load();
    tokens::take_shortcut(word, Operation::Load).unwrap_or_else(|| load_without_shortcut(word))
}

#[inline(never)]
fn load_without_shortcut(word: Word) -> u128 {
    if !is_contested(word) {
        let may_tear = word.needs_update_to_load() && !runtime::is_shared(word.address());
        return if may_tear { word.update(Some) } else { word.load() };
    } else if !ACTIVE.get() {
        return ranks::load(word);
    }
    tokens::access(word, Operation::Load, 0).unwrap_or_else(|| {
        kept::note_load();
        word.load()
    })
}

/// For the call that returns to `site`.
#[inline(always)]
pub fn store(word: Word, value: u128, order: Order, site: usize) {
    moments::before_atomic(word.address(), true);
    if tokens::take_shortcut(word, Operation::Store(value)).is_some() {
    } else if !is_contested(word) {
        word.store(value);
        fence_locally(order);
    } else if order == Order::VOLATILE && super::is_in_discardable_section() {
        store_in_section(word, value);
    } else {
        update_shared(word, order, site, Operation::Store(value));
    }
}

/// An atomic's change is saved at once, but this store must not outlive its holder. It is held back, so whoever polls for it waits for the unlock.
#[inline(never)]
fn store_in_section(word: Word, value: u128) {
    word.store(value);
    off_shared_stack(if ACTIVE.get() { super::order_writes } else { ranks::pass_on });
}

#[inline(always)]
fn is_contested(word: Word) -> bool {
    if ACTIVE.get() { threads::is_contested(word.address()) } else { runtime::is_shared(word.address()) }
}

/// Gives the value that it has found, for the call that returns to `site`.
#[inline(always)]
pub fn update(word: Word, order: Order, site: usize, operation: Operation) -> u128 {
    moments::before_atomic(word.address(), true);
    if let Some(count) = super::stand_in_for_count(word) {
        (count as u32).into()
    } else if let Some(found) = tokens::take_shortcut(word, operation) {
        found
    } else if is_contested(word) {
        update_shared(word, order, site, operation)
    } else {
        word.update(|old| operation.apply(old))
    }
}

/// A relaxed [`update`] of a word of at most 8 bytes.
#[inline(always)]
pub fn relaxed(word: Word, site: usize, operation: Operation) -> u64 {
    update(word, Order::RELAXED, site, operation) as u64
}

#[inline(never)]
fn update_shared(word: Word, order: Order, site: usize, operation: Operation) -> u128 {
    let unused = u128::BITS as usize - 8 * word.range().len();
    let change = move |old| operation.apply(old).map(|new| new << unused >> unused);
    if !ACTIVE.get() {
        return update_in_rank(word, change);
    }
    if tokens::is_retry(word, operation)
        && let Some(old) = off_shared_stack(move || without_change(word, &change, synchronisation::publish))
    {
        return old;
    }
    // A line of source is found by any byte of its call.
    tokens::access(word, operation, site - 1)
        .unwrap_or_else(|| off_shared_stack(move || update_under_lock(word, order, site - 1, &change)))
}

/// Atomics need none. A sequentially consistent one publishes all the same, since OpenMP's `flush` is for plain accesses too.
pub fn fence(order: Order, caller: &Caller) {
    fence_locally(order);
    moments::IS_FENCED.set(true);
    if order == Order::SEQ_CST && threads::has_company() {
        spinning::around_called_fence(caller, || off_shared_stack(super::order_writes));
    }
}

#[inline(always)]
fn fence_locally(order: Order) {
    if order == Order::SEQ_CST {
        atomic::fence(atomic::Ordering::SeqCst);
    }
}

fn update_in_rank(word: Word, change: impl Fn(u128) -> Option<u128> + Copy) -> u128 {
    without_change(word, &change, synchronisation::publish)
        .unwrap_or_else(|| ranks::atomically(&[word.range()], || word.update(change)))
}

fn update_under_lock(word: Word, order: Order, site: usize, change: &dyn Fn(u128) -> Option<u128>) -> u128 {
    if !kept::has_one()
        && let Some(old) = without_change(word, change, super::publish)
    {
        return old;
    }
    let mut old = 0;
    threads::update(word, site, matches!(order, Order::RELAXED | Order::VOLATILE), &mut || {
        old = word.update(change);
        change(old).is_some()
    });
    old
}

/// Makes an update that leaves the word as it is, and gives that value. `None` if this one does not.
fn without_change(word: Word, change: &dyn Fn(u128) -> Option<u128>, publish: fn()) -> Option<u128> {
    let old = load(word);
    match change(old) {
        None => Some(old),
        Some(new) if new == old => {
            publish();
            (load(word) == old).then_some(old)
        }
        Some(_) => None,
    }
}
