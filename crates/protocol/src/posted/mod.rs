//! Posted updates: those whose thread learns nothing from them, and so need not wait for them.
//!
//! They are relaxed atomic updates whose results are unused, and *additive* sections, which consist of such updates. A thread
//! keeps them in its [`Log`]. That is applied in one of two ways: the thread [`settle`]s it, or brings it to its team's
//! barrier, where all the members' logs are [reduced](Member::reduce) at once. A large array's merge takes several [`Round`]s. All this is built from a worker's ordinary calls.
//!
//! # Why it is safe
//!
//! A log is a store buffer. Every run is one in which each thread has made its updates at the moment when its log was applied.
//!
//! 1. *Nobody sees an update early.* The thread's earlier writes are published first.
//! 2. *Nobody sees part of a log.* It is applied under the lock of all atomics and published while the others stand still, or else
//!    while no other thread can run.
//! 3. *Nobody sees it late.* The thread settles before whatever could tell another that it has come further, and before it
//!    looks at what another has done: a synchronisation, an atomic access, a system call or a `free` of the memory.
//! 4. *Its own thread sees it at once.* The worker [withholds](crate::worker::Worker::withhold) the page. A load is shown the page with
//!    the log on top, and a store has the log settled first.
//! 5. *It takes effect in a bounded time.* A thread that computes settles once its [`Delay`] is over. One that waits at a barrier takes
//!    its arrival back to do that, since a member that polls for the update would never come there.
//! 6. *A section keeps its exclusion.* See [`Names`], and [`Arbiter`] for one that loads shared memory.
//!
//! A checkpoint has the log as it has any private memory, and all else here lies in shared memory. So going back needs no rule.
#![expect(async_fn_in_trait, reason = "a thread's futures never leave it")]

mod arbiter;
mod delay;
mod guard;
mod log;
mod names;
mod parcels;
mod rounds;
mod runs;
mod settling;
mod team;

pub use arbiter::{Arbiter, Backlog, COUNTERS, Edition, Extent, Footprint, Permit, Phase, Wait};
pub use delay::Delay;
pub use guard::Guard;
pub use log::Log;
pub use names::Names;
pub use rounds::Round;
pub use runs::{Kind, Rounding, Update, replay};
pub use settling::{Commons, settle};
pub use team::{Meeting, Member, Table, Teammate};

use crate::types::call::Call;
use lockclock_memory::{Address, Page};

/// What this logic needs of the thread that runs it. The runtime's functions never wait for a waker, and the simulator's do.
pub trait Thread {
    /// Makes a call that cannot be refused.
    async fn call(&mut self, call: Call);

    /// Makes such calls while every other thread stands still. Those then give up their stale pages.
    async fn call_unseen(&mut self, calls: Vec<Call>);

    /// Loads words of shared memory.
    async fn load(&mut self, at: Address, words: &mut [u32]);

    /// Stores some.
    async fn store(&mut self, at: Address, words: &[u32]);

    /// [Replays](replay) runs of updates on a shared page.
    async fn apply(&mut self, page: Page, runs: &[u32]);

    /// [Ends](crate::worker::Worker::withhold_nothing) the withholding of all pages.
    async fn withhold_nothing(&mut self);
}

fn split(number: u64) -> [u32; 2] {
    [number as u32, (number >> 32) as u32]
}

fn join(words: &[u32]) -> u64 {
    u64::from(words[0]) | u64::from(words[1]) << 32
}

async fn get(thread: &mut impl Thread, at: Address) -> u64 {
    let mut words = [0; 2];
    thread.load(at, &mut words).await;
    join(&words)
}

async fn set(thread: &mut impl Thread, at: Address, number: u64) {
    thread.store(at, &split(number)).await;
}
