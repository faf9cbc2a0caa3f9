//! Static loops whose iterations wait for each other. Their chunks run [one after another](Ordering::Dependent).
//!
//! Why it is safe. The compiler goes from chunk to chunk without a call. But a thread that waits for an iteration has passed all chunks
//! before that one, so it ends those of its own then, and waits for the turn of its next. It ends the rest as it leaves the loop. Whoever
//! waits for a turn has thus ended all its earlier chunks, so the earliest turn that is awaited needs only threads that are running.

use super::{Source, Thread};
use crate::base::stop;
use crate::openmp::exports::{exports, nothing};
use crate::openmp::loops::{self, Ordering, Plan};
use crate::openmp::schedule::{Iterations, Kind, Schedule};
use crate::openmp::{team, with_task};

/// The most loops that may be collapsed into one.
const MOST_LOOPS: usize = 4;

/// One loop of the nest, as the compiler describes it. clang counts from 0, and gives the number of iterations as the upper bound.
#[repr(C)]
struct Dimension {
    lower: i64,
    upper: i64,
    step: i64,
}

/// A nest of such loops, as one thread goes through it.
#[derive(Clone, Copy, Default)]
pub struct Doacross {
    /// The iterations of the outer loops, or 0 for one that is not clang's.
    lengths: [u64; MOST_LOOPS],
    /// How many of those the team divides, if this thread may have several chunks of them, and the size of a chunk.
    collapsed: usize,
    chunk: u64,
    /// The first iteration of the static chunk that has the turn.
    running: Option<u64>,
}

unsafe extern "C" fn begin(_: Source, _: Thread, count: i32, dimensions: *const Dimension) {
    // SAFETY: the compiler has described so many.
    let dimensions = unsafe { std::slice::from_raw_parts(dimensions, count as usize) };
    let length = |it: &Dimension| if (it.lower, it.step) == (0, 1) { it.upper as u64 } else { 0 };
    let lengths = std::array::from_fn(|index| dimensions.get(index).map_or(0, length));
    with_task(|task| task.doacross = Some(Doacross { lengths, ..Doacross::default() }));
}

extern "C" fn end() {
    end_static();
    with_task(|task| task.doacross = None);
}

fn update(change: impl FnOnce(&mut Doacross)) {
    with_task(|task| task.doacross.as_mut().map(change));
}

/// Waits for the turn of this thread's next chunk, and gives that one's first iteration.
fn next_chunk() -> Option<u64> {
    let running = loops::next().map(|[first, _]| first);
    update(|nest| nest.running = running);
    running
}

/// For a loop of `count` iterations, in chunks of that size, or in one block for each thread if it is 0.
pub fn begin_static(count: u64, chunk: u64) {
    let threads = u64::from(team().size);
    if chunk > 0 && threads > 1 && count.div_ceil(chunk) > threads {
        let lengths = with_task(|task| task.doacross.unwrap_or_default().lengths);
        let Some(collapsed) = (1..=MOST_LOOPS).find(|&it| lengths[..it].iter().product::<u64>() == count)
        else {
            stop(format_args!(
                "began an OpenMP loop with `ordered(n)` whose chunks cannot be told apart; give it `schedule(static)`"
            ));
        };
        update(|nest| (nest.collapsed, nest.chunk) = (collapsed, chunk));
    }
    loops::begin(Plan::new(
        Iterations::up_to(count),
        Some(Schedule::new(Kind::Static, chunk)),
        Ordering::Dependent,
    ));
    next_chunk();
}

pub extern "C" fn end_static() {
    if with_task(|task| task.doacross.is_some_and(|nest| nest.running.is_some())) {
        while next_chunk().is_some() {}
    }
}

/// `sink` names an iteration, by one number for each loop.
unsafe extern "C" fn wait(_: Source, _: Thread, sink: *const u64) {
    let (Some(nest), team) = with_task(|task| (task.doacross, task.team)) else { return };
    // SAFETY: the nest has at least so many loops.
    let mut indices = unsafe { std::slice::from_raw_parts(sink, nest.collapsed) }.iter().zip(nest.lengths);
    let iteration =
        indices.try_fold(0, |outer, (&index, length)| (index < length).then(|| outer * length + index));
    if let (Some(iteration), 1..) = (iteration, nest.collapsed)
        && iteration / nest.chunk % u64::from(team.size) != u64::from(team.number)
    {
        let mut running = nest.running;
        while running.is_some_and(|first| first < iteration) {
            running = next_chunk();
        }
    }
}

exports! {
    begin: __kmpc_doacross_init;
    wait: __kmpc_doacross_wait;
    nothing: __kmpc_doacross_post;
    end: __kmpc_doacross_fini;
}
