//! Named regions, as bytes and as typed values.

use crate::{Error, Shareable, runtime};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Answer, Call, Question};
use std::any::TypeId;
use std::collections::BTreeMap;
use std::ptr::NonNull;

/// The region called `name`: zeroed at first, aligned to a page, and at the same address in every rank.
///
/// The first rank to ask makes it. It lasts as long as the job, and costs memory only where it is touched.
/// No atomic may be made of its bytes: an update of one outside a section stops the rank, and its loads and stores hand nothing over.
///
/// # Errors
/// [`Error::WrongSize`] if `bytes` is zero or not what the region was made with, and [`Error::NoSpace`] if
/// it does not fit in `--memory`.
pub fn region(name: &str, bytes: usize) -> Result<NonNull<u8>, Error> {
    address(Question::Region { name: name.to_owned(), bytes: bytes as u64 })
}

/// Like [`region`], but a job started with `--resume` finds it zeroed again, perhaps at another address.
///
/// It suits wavefields, and all else that concerns only the present ranks. Its names are its own:
/// a region and a scratch region of the same name are two things.
///
/// # Errors
/// As for [`region`].
pub fn scratch(name: &str, bytes: usize) -> Result<NonNull<u8>, Error> {
    address(Question::Scratch { name: name.to_owned(), bytes: bytes as u64 })
}

/// Lets the whole pages of this shared memory stay on this worker's machine, with no second copy, until it is freed.
///
/// It matters only in a job that outlives its workers, where every publication would otherwise send them to two machines.
/// If this machine dies they are lost, and touching one stops the job. A page that a section later writes is safe again.
pub fn mark_scratch<T>(memory: *const [T]) {
    let start = memory.addr() as u64;
    let end = start.saturating_add((memory.len() * size_of::<T>()) as u64);
    let pages = Address(start.next_multiple_of(PAGE_SIZE as u64)).page()..Address(end).page();
    _ = runtime::call(Call::Ask(Question::MarkScratch(pages)));
}

fn address(question: Question) -> Result<NonNull<u8>, Error> {
    let answer = runtime::call(Call::Ask(question))?;
    crate::format_15::apply_ledger();
    crate::interpose::guard_locks();
    crate::panics::count();
    runtime::watch_atomics();
    match answer {
        Answer::Address(start) => Ok(NonNull::new(start.0 as *mut u8).expect("shared memory is not at zero")),
        other => unreachable!("a region was answered by {other:?}"),
    }
}

/// The [`region`] called `name`, as one `T` whose bytes are zero at first.
///
/// Put what changes in a [`Mutex`](crate::Mutex), or in a [`Cell`](std::cell::Cell) if barriers order it.
/// Atomics do not work between ranks, and so are not [`Shareable`](trait@Shareable).
///
/// # Errors
/// As for [`region`].
///
/// # Panics
/// If this rank has asked for the same region as another type.
pub fn shared<T: Shareable + 'static>(name: &str) -> Result<&'static T, Error> {
    Ok(&shared_slice(name, 1)?[0])
}

/// Like [`shared`], for `len` values side by side.
pub fn shared_slice<T: Shareable + 'static>(name: &str, len: usize) -> Result<&'static [T], Error> {
    static TYPES: std::sync::Mutex<BTreeMap<usize, TypeId>> = std::sync::Mutex::new(BTreeMap::new());
    const { assert!(align_of::<T>() <= PAGE_SIZE) };

    let start = region(name, size_of::<T>().checked_mul(len).ok_or(Error::NoSpace)?)?;
    let first = *TYPES.lock().expect("never poisoned").entry(start.addr().get()).or_insert(TypeId::of::<T>());
    assert!(first == TypeId::of::<T>(), "the region {name:?} was asked for as two different types");
    // SAFETY: the region is aligned, long enough and never unmapped; any bytes are a valid `T`; and this
    // process refers to it as no other type.
    Ok(unsafe { std::slice::from_raw_parts(start.as_ptr().cast(), len) })
}
