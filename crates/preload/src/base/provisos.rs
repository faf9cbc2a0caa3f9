//! Entries of the runtime's records that count only if the section in which they were made is not discarded.
//!
//! A record's own unlock saves an entry at once. So its maker also sets a byte within the section, which shares that one's fate.

use super::commons::{Place, Record};
use super::context::{is_child, me};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call};

// SAFETY: zero means that none of those bytes has been dealt. They follow from the next page on.
static DEALT: Record<usize> = unsafe { Record::at(Place::Provisos) };

/// The maker and the byte, unless nothing could be discarded.
#[derive(Clone, Copy)]
pub struct Proviso(Option<(WorkerId, *mut bool)>);

impl Proviso {
    /// That of the caller's open sections, its initialisers' included.
    pub fn now() -> Self {
        if !runtime::welcome().job.outlives(me()) || runtime::inspect(|worker| worker.held().next().is_none())
        {
            return Self(None);
        }
        let index = DEALT.with(|dealt| std::mem::replace(dealt, *dealt + 1));
        let is_saved = DEALT.pointer().cast::<bool>().wrapping_add(PAGE_SIZE + index);
        // SAFETY: it lies in the record's space, and nobody else has it.
        unsafe { is_saved.write_volatile(true) };
        Self(Some((me(), is_saved)))
    }

    pub fn holds(self) -> bool {
        self.0.filter(|_| !is_child()).is_none_or(|(maker, is_saved)| {
            // SAFETY: as above. All that a worker has saved is published before its end is known.
            runtime::call(Call::Alive(maker)) == Ok(Answer::Alive(true))
                || unsafe { is_saved.read_volatile() }
        })
    }
}
