//! Errands: work that one thread has done in another's process, because what it needs exists only there.
//!
//! The caller sleeps until its errand is done, unless it is a write that goes [`ahead`].
//! In the other process a [`deputy`] thread does it, so it does not matter
//! whether that process's own thread is computing, blocked or gone. A deputy never touches shared memory: an errand
//! carries all that it needs. Every worker has this library at one address, so an errand names its code by a pointer.

pub mod ahead;
mod caller;
pub mod descriptors;
pub mod identity;
pub mod mapped;
pub mod opened;
pub mod pieces;
pub mod renumbering;

pub use caller::forget_nodes;

use crate::base::signal_set::Signals;
use crate::synchronisation;
use caller::{Caller, locate};
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question};
use pieces::Line;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Something to be done in another worker's process.
pub trait Errand: Serialize + DeserializeOwned {
    type Outcome: Serialize + DeserializeOwned;

    /// Runs in the deputy.
    fn run(self) -> Self::Outcome;
}

/// Turns an encoded errand into its encoded outcome.
pub type Runner = fn(&[u8]) -> Vec<u8>;

fn run_encoded<E: Errand>(errand: &[u8]) -> Vec<u8> {
    let outcome = postcard::from_bytes::<E>(errand).expect("the same library wrote it").run();
    postcard::to_stdvec(&(outcome, descriptors::take_released())).expect("an outcome can be encoded")
}

fn encode(runner: Runner, errand: &impl Errand) -> Vec<u8> {
    postcard::to_extend(errand, (runner as usize).to_ne_bytes().to_vec()).expect("an errand can be encoded")
}

/// Has `worker` do a write, and does not wait for that. It must be [allowed](ahead::is_allowed).
pub fn send_ahead<E: Errand<Outcome = Result<(), c_int>>>(worker: WorkerId, errand: &E) {
    let runner: Runner = |errand| {
        let outcome = postcard::from_bytes::<E>(errand).expect("the same library wrote it").run();
        postcard::to_stdvec(&outcome).expect("an outcome can be encoded")
    };
    synchronisation::before_errand();
    runtime::privately(|| ahead::send(worker, &encode(runner, errand)));
}

/// Has `worker` do the errand. `None` if its process has ended, and the job goes on without it.
pub fn ask<E: Errand>(worker: WorkerId, errand: &E) -> Option<E::Outcome> {
    ask_until(worker, errand, || false)
}

/// The same, but an errand that [sleeps](deputy::interruptibly) fails with `EINTR` once `interrupts` says so.
pub fn ask_until<E: Errand>(
    worker: WorkerId,
    errand: &E,
    interrupts: impl Fn() -> bool,
) -> Option<E::Outcome> {
    let outcome = exchange(worker, errand, &interrupts);
    if outcome.is_none() {
        // If that end is the job's, the program must not see an error and report it as the cause.
        let _ = runtime::call(Call::Ask(Question::Join(worker)));
    }
    outcome
}

/// Like [`ask`], for a caller that need not know why `worker` has ended.
pub fn try_ask<E: Errand>(worker: WorkerId, errand: &E) -> Option<E::Outcome> {
    exchange(worker, errand, &|| false)
}

/// Whether a signal's handler is waiting for the errand in progress to end.
pub fn is_signalled() -> bool {
    runtime::deferred().next().is_some()
}

/// Whether a call that the waiting handlers have interrupted is to be made again after them.
pub fn is_restarted() -> bool {
    runtime::deferred().all(|signal| runtime::action_of(signal).sa_flags & libc::SA_RESTART != 0)
}

fn exchange<E: Errand>(worker: WorkerId, errand: &E, interrupts: &dyn Fn() -> bool) -> Option<E::Outcome> {
    synchronisation::before_errand();
    let exchange = || {
        ahead::wait();
        let mut caller = Caller::new(locate(worker)?, interrupts);
        caller.send_whole(&encode(run_encoded::<E>, errand))?;
        let response = caller.receive_whole()?;
        let (outcome, released): (_, Vec<c_int>) =
            postcard::from_bytes(&response).expect("the same library wrote it");
        descriptors::release(&released);
        Some(outcome)
    };
    // A checkpoint has no mail in it.
    runtime::pause::forbidden(|| runtime::privately(exchange))
}

/// Its handler does nothing unless the kernel has trapped a call, and the program can neither take nor block it.
pub const INTERRUPT: libc::c_int = libc::SIGSYS;

/// Makes a call that may sleep for long, so that its caller can interrupt it.
pub fn interruptibly<R>(call: impl FnOnce() -> R) -> R {
    let blocked = Signals::blocked();
    blocked.without(INTERRUPT).block();
    let result = call();
    blocked.block();
    result
}
