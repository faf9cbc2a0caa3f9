//! The runtime's own records in shared memory, each under a lock of its own.
//!
//! They are ordinary shared data, so the job's promises cover them: a worker that dies leaves no record half
//! changed, and none locked.

use super::context::is_alone;
use super::layout::COMMONS;
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::call::Call;
use lockclock_protocol::{CondId, LockId};
use std::marker::PhantomData;

/// The address space of one record. Only what is touched costs anything.
const RECORD_BYTES: usize = 1 << 34;

/// Which record.
#[derive(Clone, Copy)]
pub enum Place {
    Depot,
    Keys,
    ExitHandlers,
    MainsResult,
    Stalled,
    Random,
    Rand48,
    Descriptors,
    Attachments,
    MappedFiles,
    Plots,
    OnceMarks,
    StandardUnits,
    Children,
    OwnThreads,
    Loads,
    LibraryPlaces,
    /// Only a lock, like the next.
    Atomics,
    Loading,
    UnsavedStores,
    FileWriters,
    Settings,
    FortransRandom,
    Tokens,
}

impl Place {
    fn address(self) -> Address {
        Address((COMMONS.start + self as usize * RECORD_BYTES) as u64)
    }

    pub fn lock(self) -> LockId {
        LockId(self.address())
    }
}

/// A record that starts as all zeroes.
pub struct Record<T>(Place, PhantomData<fn() -> T>);

impl<T> Record<T> {
    /// # Safety
    /// All zeroes must be a valid `T`, and no other record may have this place.
    pub const unsafe fn at(place: Place) -> Self {
        assert!(size_of::<T>() <= RECORD_BYTES);
        Self(place, PhantomData)
    }

    fn address(&self) -> Address {
        self.0.address()
    }

    /// The record as of what has been published to this worker.
    pub fn glance(&self) -> T
    where
        T: Copy,
    {
        // SAFETY: the place is this record's.
        unsafe { (self.address().0 as *const T).read_volatile() }
    }

    /// One field of it, likewise.
    pub fn glance_at<F: Copy>(&self, field: impl FnOnce(&T) -> &F) -> F {
        // SAFETY: the place is this record's.
        unsafe { std::ptr::read_volatile(field(&*(self.address().0 as *const T))) }
    }

    /// For a record that all its users guard with some other lock than its own.
    pub fn set_under_another_lock(&self, value: T) {
        // SAFETY: the place is this record's.
        unsafe { (self.address().0 as *mut T).write_volatile(value) }
    }

    /// Runs `work` on the record, with signal handlers held off. Until there is a second thread this takes
    /// no lock, since the first `pthread_create` publishes what was written.
    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        // SAFETY: the place is this record's, and no other worker uses it while we hold its lock.
        self.locked(|| work(unsafe { &mut *(self.address().0 as *mut T) }))
    }

    /// Waits until `probe` finds something in the record. Whoever changes it must [`Self::announce`] that.
    pub fn wait_for<R>(&self, probe: impl Fn(T) -> Option<R>) -> R
    where
        T: Copy,
    {
        let (cond, lock) = (CondId(self.address()), LockId(self.address()));
        self.locked(|| {
            loop {
                // SAFETY: as in `with`.
                match probe(unsafe { (self.address().0 as *const T).read_volatile() }) {
                    Some(found) => return found,
                    None => call(Call::Wait { cond, lock, publishes: false }),
                }
            }
        })
    }

    /// Wakes all who wait for the record to change.
    pub fn announce(&self) {
        call(Call::Signal { cond: CondId(self.address()), all: true, publishes: false });
    }

    fn locked<R>(&self, work: impl FnOnce() -> R) -> R {
        locked(self.address().0 as usize, work)
    }
}

/// Whether this worker holds a lock that is not a record's.
pub fn is_in_programs_section() -> bool {
    runtime::inspect(|worker| worker.held().any(|lock| !COMMONS.contains(&(lock.0.0 as usize))))
}

/// A publication saves the open sections so far, which a job that outlives its workers must never do unasked.
pub fn may_publish() -> bool {
    !(is_alone() || runtime::welcome().job.outlives_workers() && is_in_programs_section())
}

/// Runs `work` under the runtime's own lock of this name, as [`Record::with`] does.
pub fn locked<R>(name: usize, work: impl FnOnce() -> R) -> R {
    let lock = LockId(Address(name as u64));
    runtime::privately(|| {
        if is_alone() {
            return work();
        }
        call(Call::Lock(lock));
        let result = work();
        call(Call::UnlockOwn(lock));
        result
    })
}

impl<T, const LIMIT: usize> Record<List<T, LIMIT>> {
    /// Whether the list was empty as of what has been published to this worker.
    pub fn seems_empty(&self) -> bool {
        self.seeming_length() == 0
    }

    /// How long it was, likewise.
    pub fn seeming_length(&self) -> usize {
        // SAFETY: the record starts with the list's length.
        unsafe { (self.address().0 as *const usize).read_volatile() }
    }

    /// The last such item that the list had, likewise.
    pub fn seems_to_have(&self, is_wanted: impl Fn(&T) -> bool) -> Option<T>
    where
        T: Copy,
    {
        // SAFETY: the place is this record's. An item that is being changed only gives a wrong answer.
        let list = unsafe { &*(self.address().0 as *const List<T, LIMIT>) };
        list.items.iter().take(list.length).copied().rfind(is_wanted)
    }
}

fn call(call: Call) {
    runtime::call(call).expect("a record's lock is taken and given up in turn");
}

/// A stack with room for `LIMIT` items, for use in a record.
#[repr(C)]
pub struct List<T, const LIMIT: usize> {
    length: usize,
    items: [T; LIMIT],
}

impl<T: Copy, const LIMIT: usize> List<T, LIMIT> {
    /// Gives the item's index, or `None` if there is no room.
    pub fn push(&mut self, item: T) -> Option<usize> {
        *self.items.get_mut(self.length)? = item;
        self.length += 1;
        Some(self.length - 1)
    }

    pub fn clear(&mut self) {
        self.length = 0;
    }

    pub fn pop(&mut self) -> Option<T> {
        self.length = self.length.checked_sub(1)?;
        Some(self.items[self.length])
    }

    /// Puts the last item in the place of `item`. False if there is none such.
    pub fn remove(&mut self, item: &T) -> bool
    where
        T: PartialEq,
    {
        let Some(index) = self.items().iter().position(|found| found == item) else { return false };
        self.items[index] = self.items[self.length - 1];
        self.pop().is_some()
    }

    /// Removes the items that are not `wanted`, and may reorder the others.
    pub fn retain(&mut self, mut wanted: impl FnMut(&T) -> bool) {
        for index in (0..self.length).rev() {
            if !wanted(&self.items[index]) {
                self.length -= 1;
                self.items[index] = self.items[self.length];
            }
        }
    }

    pub fn items(&mut self) -> &mut [T] {
        &mut self.items[..self.length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_refuses_what_it_has_no_room_for_and_closes_its_gaps() {
        let mut list = List { length: 0, items: [0; 4] };
        assert_eq!([5, 6, 7, 8, 9].map(|item| list.push(item)), [Some(0), Some(1), Some(2), Some(3), None]);
        assert!(list.remove(&5) && !list.remove(&5));
        list.retain(|&item| item != 6);
        assert_eq!(list.items(), [8, 7]);
    }
}
