//! The moments, besides synchronisations, at which a thread must see to the updates that have been [posted](crate::posted).
//!
//! Those are applied by the very parts that come to these moments, so what is to be done is handed down when a thread first joins a team.

use crate::base::context::{Flag, in_program, is_child};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

pub enum Moment {
    /// Before an atomic access that is not posted. One that stores may be a release.
    Atomic { address: usize, stores: bool },
    /// Before these bytes are freed.
    Freeing(Range<usize>),
    /// Before unknown code runs, any store of which may be a release.
    UnknownCode,
    /// A tick of the thread's timer has found it in the program's code, perhaps spinning on plain loads.
    Tick { is_spinning: bool },
    /// It is serving an interrupt.
    Interrupt,
}

pub static ATTEND: OnceLock<fn(Moment)> = OnceLock::new();
/// False only if the thread has no posted update, and no hidden page.
pub static HAS_POSTED: Flag = Flag::new();
/// False only if it need not look whether it is waiting for those of others.
pub static MAY_BE_POLLING: Flag = Flag::new();
/// Whether it has passed a release fence since it last posted one. The next must follow all that came before that.
pub static IS_FENCED: Flag = Flag::new();
/// The lowest address of a page that is hidden for its updates, and the highest.
pub static HIDDEN: [AtomicUsize; 2] = [AtomicUsize::new(usize::MAX), AtomicUsize::new(0)];
/// Its atomic loads since it last posted an update.
pub static LOADS: AtomicU32 = AtomicU32::new(0);
/// A thread that makes so many may be waiting for the answer to one.
pub const LOADS_OF_A_POLL: u32 = 64;

#[inline(always)]
pub fn before_atomic(address: usize, stores: bool) {
    let is_poll = || {
        LOADS.store(LOADS.load(Relaxed).saturating_add(1), Relaxed);
        LOADS.load(Relaxed) >= LOADS_OF_A_POLL
    };
    let may_be_hidden = || (HIDDEN[0].load(Relaxed)..=HIDDEN[1].load(Relaxed)).contains(&address);
    if HAS_POSTED.get() && (stores || is_poll() || may_be_hidden()) || MAY_BE_POLLING.get() {
        note(Moment::Atomic { address, stores });
    }
}

#[cold]
pub fn note(moment: Moment) {
    if in_program() && !is_child() {
        ATTEND.get().map(|attend| attend(moment)).unwrap_or_default();
    }
}
