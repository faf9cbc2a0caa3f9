//! Errands: work that one thread has done in another's process, because what it needs exists only there.
//!
//! The caller sleeps until its errand is done. In the other process a [`deputy`] thread does it, so it does not matter
//! whether that process's own thread is computing, blocked or gone. A deputy never touches shared memory: an errand
//! carries all that it needs. Every worker has this library at one address, so an errand names its code by a pointer.

pub mod descriptors;
pub mod identity;
pub mod mapped;
pub mod opened;
pub mod pieces;
pub mod renumbering;

use crate::base::context::{MAIN, Solo};
use crate::base::signal_set::Signals;
use crate::synchronisation;
use libc::c_int;
use lockclock::runtime::{self, Deadline, mail};
use lockclock_protocol::call::{Answer, Call, Question};
use lockclock_protocol::wire::{Mail, Peer};
use lockclock_protocol::{NodeId, WorkerId};
use lockclock_sys::process::JOB_ENDED;
use pieces::{Piece, Pieces};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::time::Duration;

/// How often a caller looks whether its errand should be interrupted, and says so again if it should.
const INTERRUPT_POLL: Duration = Duration::from_millis(10);

/// Something to be done in another worker's process.
pub trait Errand: Serialize + DeserializeOwned {
    type Outcome: Serialize + DeserializeOwned;

    /// Runs in the deputy.
    fn run(self) -> Self::Outcome;
}

/// Turns an encoded errand into its encoded outcome.
pub type Runner = fn(&[u8]) -> Vec<u8>;

static NODES: Solo<BTreeMap<WorkerId, NodeId>> = Solo::new(BTreeMap::new());

fn run_encoded<E: Errand>(errand: &[u8]) -> Vec<u8> {
    let outcome = postcard::from_bytes::<E>(errand).expect("the same library wrote it").run();
    postcard::to_stdvec(&(outcome, descriptors::take_released())).expect("an outcome can be encoded")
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
        let runner = (run_encoded::<E> as Runner as usize).to_ne_bytes().to_vec();
        let request = postcard::to_extend(errand, runner).expect("an errand can be encoded");
        let response = converse(locate(worker)?, request, interrupts)?;
        let (outcome, released): (_, Vec<c_int>) =
            postcard::from_bytes(&response).expect("the same library wrote it");
        descriptors::release(&released);
        Some(outcome)
    };
    // A checkpoint has no mail in it.
    runtime::pause::forbidden(|| runtime::privately(exchange))
}

/// Says that workers may have moved, as they do when the job restarts.
pub fn forget_nodes() {
    NODES.with(BTreeMap::clear);
}

/// Finding `main` takes no call, so a signal handler can print while its thread waits.
fn locate(worker: WorkerId) -> Option<Peer> {
    let ask = || match runtime::call(Call::Ask(Question::Locate(worker))) {
        Ok(Answer::Node(node)) => Some(node),
        _ => None,
    };
    let node = match NODES.with(|nodes| nodes.get(&worker).copied()) {
        _ if worker == MAIN => runtime::welcome().job.first_workers().next()?.1,
        Some(node) => node,
        None => ask().inspect(|&node| _ = NODES.with(|nodes| nodes.insert(worker, node)))?,
    };
    Some(Peer { worker, node })
}

/// Sends a request and collects its response, each piece by piece.
fn converse(peer: Peer, request: Vec<u8>, interrupts: &dyn Fn() -> bool) -> Option<Vec<u8>> {
    let (mut request, mut response) = (Pieces::of(request), Vec::new());
    loop {
        mail::expect(peer.worker);
        mail::send(peer, Mail::Request(request.next().encode()));
        if await_piece(peer, interrupts)?.add_to(&mut response) {
            return Some(response);
        }
    }
}

fn await_piece(peer: Peer, interrupts: &dyn Fn() -> bool) -> Option<Piece> {
    loop {
        match mail::response(Some(Deadline::after(INTERRUPT_POLL))) {
            Some(Mail::Response(bytes)) => return Some(Piece::decode(bytes)),
            Some(_) => return None,
            None if runtime::deferred().any(|signal| signal == JOB_ENDED) => return None,
            None if interrupts() => mail::send(peer, Mail::Request(Piece::Interrupt.encode())),
            None => {}
        }
    }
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
