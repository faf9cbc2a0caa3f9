//! Writes that are sent *ahead*: their thread goes on before they are done, so that they follow each other closely.
//!
//! Why it is safe. One deputy does all of a caller's RPCs in order. The caller waits for the last before it has another
//! process do anything, synchronises, makes any other system call, or stands still for a checkpoint. So nobody can tell
//! that they were late. One that fails stops the job, since the program has been told otherwise. A job that outlives its
//! workers sends none, since a write that had returned could die with its thread's machine.

use super::caller::{Caller, locate};
use super::pieces::{Line, WINDOW_BYTES};
use crate::base::context::{Flag, Solo};
use crate::base::stop;
use libc::c_int;
use lockclock::runtime::{self, pause};
use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::Peer;
use std::collections::VecDeque;

/// Each write counts as so much larger, which bounds the number of small ones.
const LEAST_BYTES: usize = 1 << 10;

#[derive(Default)]
struct Ahead {
    to: Option<Peer>,
    /// The size of each request that has yet to be answered, and their sum.
    sizes: VecDeque<usize>,
    bytes: usize,
    failure: Option<Failure>,
    /// The descriptors that the answers have given up.
    released: Vec<c_int>,
}

enum Failure {
    Error(c_int),
    Gone(WorkerId),
}

static AHEAD: Solo<Ahead> = Solo::new();
/// False only if there is nothing to wait for or to report. Every call and system call asks.
static MAY_HAVE_ANY: Flag = Flag::new();

pub fn is_allowed() -> bool {
    !runtime::welcome().job.outlives_workers()
}

fn with_ahead<R>(work: impl FnOnce(&mut Ahead) -> R) -> R {
    pause::forbidden(|| AHEAD.with(work))
}

/// Sends an encoded RPC, whose outcome is a `Result<(), c_int>`.
pub(super) fn send(worker: WorkerId, head: &[u8], bulk: &[&[u8]]) {
    let peer = locate(worker);
    let has_failed = with_ahead(|ahead| {
        MAY_HAVE_ANY.set(true);
        let size = bulk.iter().fold(head.len() + LEAST_BYTES, |size, part| size + part.len());
        // The acknowledgements of one that is longer than the window would come after the answers to earlier ones.
        ahead.wait_until(if ahead.to == peer && size <= WINDOW_BYTES { WINDOW_BYTES } else { 0 });
        match peer {
            Some(peer) if Caller::new(peer, &|| false).send_whole(head, bulk).is_some() => {
                ahead.sizes.push_back(size);
                (ahead.to, ahead.bytes) = (Some(peer), ahead.bytes + size);
            }
            _ => ahead.failure = Some(Failure::Gone(worker)),
        }
        ahead.failure.is_some()
    });
    if has_failed {
        finish();
    }
}

/// Waits until all have been answered. It makes no call, so it can be used in the middle of one.
pub fn wait() {
    if MAY_HAVE_ANY.get() {
        with_ahead(|ahead| ahead.wait_until(0));
    }
}

/// The same, and stops the job if any has failed.
pub fn finish() {
    if !MAY_HAVE_ANY.get() {
        return;
    }
    let (failure, released) = with_ahead(|ahead| {
        MAY_HAVE_ANY.set(false);
        ahead.wait_until(0);
        (ahead.failure.take(), std::mem::take(&mut ahead.released))
    });
    super::descriptors::release(&released);
    let error = match failure {
        None => return,
        Some(Failure::Error(error)) => error,
        Some(Failure::Gone(worker)) => super::await_end(worker).unwrap_or(libc::EIO),
    };
    stop(format_args!(
        "could not write to another thread's file ({}), and had already gone on as if it had",
        std::io::Error::from_raw_os_error(error)
    ));
}

impl Ahead {
    fn wait_until(&mut self, bytes: usize) {
        while self.bytes > bytes
            && let (Some(peer), Some(size)) = (self.to, self.sizes.pop_front())
        {
            self.bytes -= size;
            let Some(response) = Caller::new(peer, &|| false).receive_whole() else {
                (self.bytes, self.sizes, self.failure) =
                    (0, VecDeque::new(), Some(Failure::Gone(peer.worker)));
                return;
            };
            let (result, released): (Result<(), _>, Vec<c_int>) =
                postcard::from_bytes(&response.head).expect("the same library wrote it");
            self.released.extend(released);
            if let Err(error) = result {
                self.failure.get_or_insert(Failure::Error(error));
            }
        }
    }
}
