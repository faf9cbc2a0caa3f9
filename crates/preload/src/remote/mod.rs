//! RPCs: work that one thread has done in another's process, because what it needs exists only there.
//!
//! The caller sleeps until its RPC is done, so the program is never told of a write that has not been made.
//! In the other process a [deputy](crate::process::deputy) thread does it, so it does not matter
//! whether that process's own thread is computing, blocked or gone. A deputy never touches shared memory: an RPC
//! carries all that it needs. Every worker has this library at one address, so an RPC is just a function, named by
//! its pointer, and an argument.

mod caller;
pub mod coherence;
pub mod descriptors;
pub mod handover;
pub mod identity;
mod many;
pub mod mapped;
pub mod opened;
pub mod parked;
pub mod pieces;
pub mod renumbering;
pub mod sleepers;
pub mod vacancies;

pub use caller::{forget_nodes, locate, located, suppose_at};
pub use many::ask_all;

use crate::base::context::{MAIN, me};
use crate::base::layout::VIEWS;
use crate::base::signal_set::Signals;
use crate::synchronisation;
use caller::Caller;
use libc::c_int;
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Question, Refusal};
use lockclock_protocol::wire::{Mail, Peer};
use pieces::{Kind, Line, Message};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use std::collections::BTreeSet;
use std::mem::transmute;

/// What can go with an RPC, or come back from one.
pub trait Carried: Serialize + DeserializeOwned {}

impl<T: Serialize + DeserializeOwned> Carried for T {}

/// An RPC that is given some [bulk](Message), and leaves in its place what is to come back.
pub type Bulky<A, R> = fn(A, &mut Vec<u8>) -> R;
/// Runs such a function on its encoded argument, and gives its encoded result.
type Runner = fn(usize, &[u8], &mut Vec<u8>) -> Vec<u8>;

fn encode<A: Carried, R: Carried>(work: Bulky<A, R>, argument: A) -> Vec<u8> {
    let runner: Runner = |work, argument, bulk| {
        // SAFETY: it is the function that was encoded with this runner.
        let work = unsafe { transmute::<usize, Bulky<A, R>>(work) };
        let result = work(postcard::from_bytes(argument).expect("the same library wrote it"), bulk);
        postcard::to_stdvec(&(result, descriptors::take_released())).expect("a result can be encoded")
    };
    postcard::to_stdvec(&(runner as usize, work as usize, argument)).expect("an argument can be encoded")
}

fn decode<R: Carried>(head: &[u8]) -> R {
    let (result, released): (_, Vec<c_int>) = postcard::from_bytes(head).expect("the same library wrote it");
    descriptors::release(&released);
    result
}

/// For a deputy: does an RPC, and gives the response.
pub fn run(Message { head, mut bulk }: Message) -> Message {
    let ((runner, work), argument) = postcard::take_from_bytes(&head).expect("the same library wrote it");
    // SAFETY: a worker of this job took that address from this library, which lies at the same place here.
    Message { head: unsafe { transmute::<usize, Runner>(runner) }(work, argument, &mut bulk), bulk }
}

/// Has `worker`, which may be this one, call `work`. `None` if its process has ended, and the job goes on without it.
pub fn ask<A: Carried, R: Carried>(worker: WorkerId, work: fn(A) -> R, argument: A) -> Option<R> {
    try_ask(worker, work, argument).or_else(|| await_end(worker))
}

/// The same, for a caller that need not know why `worker` has ended.
pub fn try_ask<A: Carried, R: Carried>(worker: WorkerId, work: fn(A) -> R, argument: A) -> Option<R> {
    ask_until(worker, work, argument, None)
}

/// The same, but it gives up at the deadline. That worker must then not be asked again, since its answer may yet come.
pub fn ask_until<A: Carried, R: Carried>(
    worker: WorkerId,
    work: fn(A) -> R,
    argument: A,
    deadline: impl Into<Option<Deadline>>,
) -> Option<R> {
    if worker == me() {
        return Some(runtime::privately(|| work(argument)));
    }
    let (head, deadline) = (encode_plain(work, argument), deadline.into());
    synchronisation::before_rpc();
    Some(exchange(worker, |caller| caller.call(&head, &[]), &|| false, deadline)?.0)
}

/// Like [`ask`], for `work` that never sleeps and has a short result. The thread that receives requests does it, so any number of workers
/// can ask one without a deputy for each.
pub fn ask_briefly<A: Carried, R: Carried>(worker: WorkerId, work: fn(A) -> R, argument: A) -> Option<R> {
    if worker == me() {
        return Some(runtime::privately(|| work(argument)));
    }
    let call = |caller: &mut Caller| {
        caller.send(Kind::Brief.with(encode_plain(work, argument)));
        Some(Message { head: caller.receive()?.into_vec(), bulk: Vec::new() })
    };
    synchronisation::before_brief_rpc();
    exchange(worker, call, &|| false, None).map(|(result, _)| result).or_else(|| await_end(worker))
}

/// For that thread: does such an RPC, and responds.
pub fn run_briefly(caller: Peer, request: ByteBuf) {
    let mut head = request.into_vec();
    head.pop();
    runtime::mail::send(caller, Mail::Response(run(Message { head, bulk: Vec::new() }).head.into()));
}

fn encode_plain<A: Carried, R: Carried>(work: fn(A) -> R, argument: A) -> Vec<u8> {
    // SAFETY: as in `run`.
    let call: Bulky<_, R> = |(work, argument), _| unsafe { transmute::<usize, fn(A) -> R>(work)(argument) };
    encode(call, (work as usize, argument))
}

/// Like [`ask`], with bulk each way. An RPC that [sleeps](interruptibly) fails with `EINTR` once `interrupts` says so.
pub fn ask_with<A: Carried, R: Carried>(
    worker: WorkerId,
    work: Bulky<A, R>,
    argument: A,
    bulk: &[&[u8]],
    interrupts: impl Fn() -> bool,
) -> Option<(R, Vec<u8>)> {
    // A fault on a view may need an RPC of its own.
    let is_viewed = bulk.iter().any(|part| VIEWS.contains(&part.as_ptr().addr()));
    let copy = is_viewed.then(|| bulk.concat());
    let copy = copy.as_deref().map(|copy| [copy]);
    let bulk = copy.as_ref().map_or(bulk, |copy| copy);
    let head = encode(work, argument);
    synchronisation::before_rpc();
    exchange(worker, |caller| caller.call(&head, bulk), &interrupts, None).or_else(|| await_end(worker))
}

/// Whether a thread of this number has been created.
pub fn exists(worker: WorkerId) -> bool {
    locate(worker).is_some()
}

/// One that has yet to be created counts too.
fn is_alive(&thread: &WorkerId) -> bool {
    runtime::call(Call::Alive(thread)) == Ok(Answer::Alive(true))
}

/// The number that the next thread will get.
pub fn first_unborn() -> WorkerId {
    (1..).map(WorkerId).filter(is_alive).find(|&thread| !exists(thread)).expect("there are more numbers")
}

/// The threads that have not ended, in a ring with `main`, from the one after this thread to the one before it.
pub fn successors() -> impl Iterator<Item = WorkerId> {
    let later = (me().0 + 1..).map(WorkerId).filter(is_alive).take_while(|&thread| exists(thread));
    later.chain((0..me().0).map(WorkerId).filter(is_alive))
}

/// The other threads that have not ended, and `main`.
pub fn others() -> BTreeSet<WorkerId> {
    let living = (1..).map(WorkerId).filter(is_alive).take_while(|&thread| exists(thread));
    living.chain([MAIN]).filter(|&thread| thread != me()).collect()
}

/// If a worker's end is the job's, the program must not see an error and report it as the cause.
fn await_end<R>(worker: WorkerId) -> Option<R> {
    // A handler would wait for the call that it has interrupted.
    if !runtime::in_handler() || !runtime::is_in_call() {
        while runtime::call(Call::Ask(Question::Join(worker))) == Err(Refusal::Busy) {}
    }
    None
}

fn exchange<R: Carried>(
    worker: WorkerId,
    call: impl FnOnce(&mut Caller) -> Option<Message>,
    interrupts: &dyn Fn() -> bool,
    deadline: Option<Deadline>,
) -> Option<(R, Vec<u8>)> {
    let exchange = || {
        let mut caller = Caller::new(locate(worker)?, interrupts, deadline);
        let Message { head, bulk } = call(&mut caller)?;
        Some((decode(&head), bulk))
    };
    // A checkpoint has no mail in it.
    runtime::ordering::aside(|| runtime::privately(|| runtime::pause::forbidden(exchange)))
}

/// Its handler does nothing unless the kernel has trapped a call, and the program can neither take nor block it.
pub const INTERRUPT: libc::c_int = libc::SIGSYS;

/// Makes a call that may sleep for long, so that its caller can interrupt it.
pub fn interruptibly<R>(call: impl FnOnce() -> R) -> R {
    Signals(0).with(INTERRUPT).during(libc::SIG_UNBLOCK, call)
}
