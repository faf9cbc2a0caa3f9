//! Barriers, for all ranks or for some.

use crate::{Error, Shareable, runtime};
use lockclock_protocol::call::{self, Answer, Call, Question};
use std::cell::Cell;

/// Waits for all living ranks. Afterwards this rank sees all that any of them wrote or saved before.
///
/// # Errors
/// [`Error::OwnerDead`], for all of them, if a rank died since the last one. It has still done its work.
pub fn barrier() -> Result<(), Error> {
    runtime::call(Call::Ask(Question::Barrier(call::Barrier::All))).map(drop)
}

/// A barrier in shared memory, for some of the ranks.
#[derive(Shareable)]
#[repr(C)]
pub struct Barrier(Cell<u64>);

impl Barrier {
    /// Waits until `count` ranks do, all with the same `count`. Exactly one of them gets `true`.
    ///
    /// # Errors
    /// [`Error::OwnerDead`] if a rank that used this barrier died, or too few are left to fill it.
    /// [`Error::WrongSize`] if `count` is zero.
    pub fn wait(&self, count: u32) -> Result<bool, Error> {
        if count == 0 {
            return Err(Error::WrongSize);
        }
        let barrier = call::Barrier::At { address: runtime::address_of(self), count, instance: 0 };
        Ok(runtime::call(Call::Ask(Question::Barrier(barrier)))? == Answer::Passed { serial: true })
    }
}
