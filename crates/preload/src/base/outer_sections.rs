//! What an inner unlock does about the memory that the outer sections have written.
//!
//! The inner lock may hand over a block or a local array. Its taker may then free that block and be dealt it again, or fill
//! that array, while the outer section still has the old bytes. They would hide the new ones from this thread, and could
//! overwrite them at the outer unlock, by the shortcuts that store a section without its stamps. So they are saved first,
//! which is harmless unless the job outlives the thread. There the page logic sifts them by their stamps.

use super::context::me;
use super::layout;
use lockclock::runtime;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Consistency;

/// To be told of each call that the program's synchronisation makes.
pub fn before(call: &Call) {
    let (Call::Unlock(inner) | Call::Wait { lock: inner, publishes: true, .. }) = *call else { return };
    let job = &runtime::welcome().job;
    // Under `release` the unlock itself saves them.
    if job.consistency == Consistency::Release || job.outlives(me()) {
        return;
    }
    let has_reusable_bytes = runtime::inspect(move |worker| {
        let is_reusable = |address| layout::is_heap(address) || layout::arena_use(address).is_some();
        worker.held().skip(1).any(|held| held == inner)
            && worker.unsaved_pages().any(|page| is_reusable(page.start().0 as usize))
    });
    if has_reusable_bytes {
        runtime::call(Call::SaveOuter(inner)).expect("the lock is held");
    }
}
