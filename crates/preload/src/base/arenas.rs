//! Which arena a thread gets. The first threads have the arenas of their numbers, which takes no message. Later
//! ones take over the arena of a thread that has ended.
//!
//! Why it is safe. An arena changes hands under a record's lock, and only after a join of its last tenant. So no two
//! living threads have one arena, and all that was written on the old stack is older than the new one. The arena of a
//! thread that died is not used again, since pages of its stack may have died with its node.

use super::commons::{Place, Record};
use super::context::{MAIN, me};
use super::layout::{Site, THREAD_ARENAS};
use super::stop;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Question};
use std::ops::Range;
use std::sync::OnceLock;

/// Marks an arena that is never taken over.
const KEPT: u32 = 1 << 31;

/// The last thread to take over each arena, or 0 while it has its first tenant.
// SAFETY: zeroes mean that no arena has changed hands.
static HEIRS: Record<[u32; THREAD_ARENAS]> = unsafe { Record::at(Place::Arenas) };
static OWN: OnceLock<Site> = OnceLock::new();

/// This worker's arena.
pub fn own() -> Site {
    *OWN.get().expect("it is chosen before the program runs")
}

/// Chooses this worker's arena. It must be clear of the `lenders`' stacks, which stay mapped here after they end.
pub fn choose(stack_bytes: usize, lenders: &[Range<usize>]) {
    let is_clear = |&index: &usize| {
        let top = Site::Thread(index).stack_area().end;
        lenders.iter().all(|lent| lent.end <= top.saturating_sub(stack_bytes) || top <= lent.start)
    };
    let arenas = runtime::welcome().job.limits.thread_arenas.min(THREAD_ARENAS);
    OWN.get_or_init(|| match (me().0 as usize).checked_sub(1) {
        None => Site::Main,
        Some(index) if index < arenas => Site::Thread(index),
        Some(later) => take_over((later..later + arenas).map(|it| it % arenas).filter(is_clear))
            .unwrap_or_else(|| {
                stop(format_args!(
                    "has no room for its stack: at most {arenas} threads can be alive or have died"
                ))
            }),
    });
}

/// Keeps this worker's arena from others for good, since its process stays after its thread, with streams in it.
pub fn keep() {
    if let Site::Thread(index) = own() {
        HEIRS.with(|heirs| heirs[index] |= KEPT);
    }
}

/// The worker whose arena holds this address.
pub fn tenant_at(address: usize) -> WorkerId {
    let Site::Thread(index) = Site::around(address) else { return MAIN };
    HEIRS.with(|heirs| tenant(heirs, index))
}

fn tenant(heirs: &[u32], index: usize) -> WorkerId {
    WorkerId((heirs[index] & !KEPT).max(index as u32 + 1))
}

fn take_over(mut candidates: impl Iterator<Item = usize>) -> Option<Site> {
    HEIRS.with(|heirs| {
        let index = candidates.find(|&index| heirs[index] & KEPT == 0 && has_left(tenant(heirs, index)))?;
        heirs[index] = me().0;
        Some(Site::Thread(index))
    })
}

fn has_left(thread: WorkerId) -> bool {
    runtime::call(Call::Alive(thread)) == Ok(Answer::Alive(false))
        && runtime::call(Call::Ask(Question::Join(thread))).is_ok()
}
