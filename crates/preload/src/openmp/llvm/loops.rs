//! Loops and `sections`. Their upper bounds are inclusive here, and there is a function for each type of variable.

use super::{Source, Thread};
use crate::base::context::Solo;
use crate::base::stop;
use crate::openmp::exports::{exports, nothing};
use crate::openmp::loops::{self, Ordering, Plan};
use crate::openmp::schedule::{Chunks, Iterations, Kind, MONOTONIC};
use crate::openmp::with_task;
use libc::c_int;

// The numbers of schedules, and of their modifiers.
const STATIC_CHUNKS: u32 = 33;
const STATIC_SIMD: u32 = 45;
const DISTRIBUTE_CHUNKS: u32 = 91;
const DISTRIBUTE: u32 = 92;
const ORDERED: std::ops::RangeInclusive<u32> = 65..=71;
const IS_MONOTONIC: u32 = 1 << 29;
const IS_NONMONOTONIC: u32 = 1 << 30;

/// The type of a loop's variable.
trait Index: Copy + Into<i128> {
    fn wrapping(value: u64) -> Self;
}

macro_rules! indices {
    ($($type:ty),*) => {$(
        impl Index for $type {
            fn wrapping(value: u64) -> Self {
                value as Self
            }
        }
    )*};
}

indices!(i32, u32, i64, u64);

fn iterations(first: impl Index, last: impl Index, step: impl Index) -> Iterations {
    Iterations::inclusive(first.into(), last.into(), step.into() as i64)
}

fn share_for_simd(iterations: Iterations, threads: u64, width: u64) -> u64 {
    iterations.count.div_ceil(threads).next_multiple_of(width)
}

/// Gives this thread's first chunk of a static loop, and the stride by which the program finds the others.
extern "C" fn begin_static<T: Index, S: Index>(
    _: Source,
    _: Thread,
    schedule: u32,
    has_last: Option<&mut c_int>,
    first: &mut T,
    last: &mut T,
    stride: &mut S,
    step: S,
    chunk: S,
) {
    let (schedule, iterations) =
        (schedule & !(IS_MONOTONIC | IS_NONMONOTONIC), iterations(*first, *last, step));
    let [number, threads] = with_task(|task| match schedule {
        DISTRIBUTE | DISTRIBUTE_CHUNKS => [task.settings.team_number, task.settings.teams],
        _ => [task.team.number, task.team.size],
    })
    .map(u64::from);
    let chunk = chunk.into().max(1) as u64;
    let size = match schedule {
        STATIC_CHUNKS | DISTRIBUTE_CHUNKS => chunk,
        STATIC_SIMD => share_for_simd(iterations, threads, chunk),
        _ => 0,
    };
    let chunks = Chunks { iterations, size: size.min(iterations.count), threads };
    let count = chunks.count();
    has_last.into_iter().for_each(|it| *it = (count > 0 && (count - 1) % threads == number).into());
    let span = if size == 0 { iterations.count } else { chunks.size * threads.min(count) };
    *stride = S::wrapping(span.max(1).wrapping_mul(step.into() as u64));
    if count > 0 {
        let own = number.min(count);
        let bounds = chunks.bounds(own..count.min(own + 1));
        [*first, *last] = iterations.first_and_last(bounds).map(T::wrapping);
    }
    if schedule < DISTRIBUTE_CHUNKS && Nest::schedule_statically(iterations.count) {
        loops::begin(Plan::new(
            Iterations::up_to(iterations.count),
            Kind::Static as u32,
            size,
            Ordering::Dependent,
        ));
    }
}

extern "C" fn begin<T: Index, S: Index>(
    _: Source,
    _: Thread,
    schedule: u32,
    first: T,
    last: T,
    step: S,
    chunk: S,
) {
    let (number, chunk) = (schedule & !(IS_MONOTONIC | IS_NONMONOTONIC), chunk.into().max(1) as u64);
    let (number, ordering) = match Nest::with(|_| ()) {
        _ if ORDERED.contains(&number) => (number - ORDERED.start() + STATIC_CHUNKS, Ordering::Ordered),
        Some(()) => (number, Ordering::Dependent),
        None => (number, Ordering::Independent),
    };
    let iterations = iterations(first, last, step);
    let (kind, chunk) = match number {
        STATIC_CHUNKS | STATIC_SIMD => (Kind::Static, chunk),
        34 | 38 | 40 | 41 => (Kind::Static, 0),
        35 | 36 | 39 | 42..=44 | 46 => (Kind::Dynamic, chunk),
        // A plan takes that for the schedule of `omp_set_schedule`.
        37 => (Kind::Auto, 0),
        // The same, in multiples of a vector's width.
        47 => match with_task(|task| (task.settings.schedule, task.team.size)) {
            (given, threads) if given.chunk == 0 => {
                (Kind::Static, share_for_simd(iterations, threads.into(), chunk))
            }
            (given, _) => (given.kind, given.chunk * chunk),
        },
        _ => stop(format_args!("met an OpenMP loop whose schedule, number {number}, is not served")),
    };
    let kind = kind as u32 | if schedule & IS_NONMONOTONIC == 0 { MONOTONIC } else { 0 };
    loops::begin(Plan::new(iterations, kind, chunk, ordering));
}

extern "C" fn next<T: Index, S: Index>(
    _: Source,
    _: Thread,
    has_last: Option<&mut c_int>,
    first: &mut T,
    last: &mut T,
    step: Option<&mut S>,
) -> c_int {
    let Some((bounds, iterations)) = loops::next().zip(loops::iterations()) else { return 0 };
    [*first, *last] = iterations.first_and_last(bounds).map(T::wrapping);
    has_last.into_iter().for_each(|it| *it = iterations.ends_with(bounds).into());
    step.into_iter().for_each(|it| *it = S::wrapping(iterations.step));
    1
}

#[derive(Clone, Copy)]
#[repr(C)]
struct Dimension {
    first: i64,
    last: i64,
    step: i64,
}

/// A nest of loops whose iterations wait for one another.
///
/// With a static schedule the program goes from chunk to chunk without a call. So a thread gives up its turn only when it waits for an
/// iteration beyond that chunk, which it must have left by then.
struct Nest {
    /// The task that is in it.
    task: u64,
    dimensions: Vec<Dimension>,
    /// How many iterations each of the loops has that the team divides. Empty unless their schedule is static.
    divided: Vec<u64>,
    /// All iterations before this one are over, or are this thread's.
    reached: u64,
}

static NESTS: Solo<Vec<Nest>> = Solo::new();

impl Nest {
    fn with<R>(work: impl FnOnce(&mut Self) -> R) -> Option<R> {
        let task = with_task(|task| task.serial);
        NESTS.with(|nests| nests.last_mut().filter(|nest| nest.task == task).map(work))
    }

    /// Finds the outer loops that have `count` iterations together. False if the loop is not a nest's.
    fn schedule_statically(count: u64) -> bool {
        let is_found = Self::with(|nest| {
            // clang gives the number of a loop's iterations where the interface has its last.
            let divided = [1, 0].into_iter().find_map(|excess| {
                let counts = nest.dimensions.iter().map(|it| iterations(it.first, it.last, it.step).count);
                let counts = Vec::from_iter(counts.map(|it| it.saturating_sub(excess)));
                let depth =
                    (1..=counts.len()).find(|&depth| counts[..depth].iter().product::<u64>() == count)?;
                Some(counts[..depth].to_vec())
            });
            divided.map(|it| nest.divided = it).is_some()
        });
        if is_found == Some(false) && count > 0 {
            stop(format_args!(
                "met an OpenMP loop with `depend(sink)` whose bounds are not understood; give it a dynamic schedule"
            ));
        }
        is_found.is_some()
    }

    /// Which of the divided iterations has these indices. `None` if they lie outside the loops.
    unsafe fn number_of(&self, indices: *const i64) -> Option<u64> {
        self.divided.first()?;
        self.dimensions.iter().zip(&self.divided).enumerate().try_fold(
            0,
            |outer, (depth, (dimension, &count))| {
                // SAFETY: there is one for each dimension.
                let index = (unsafe { *indices.add(depth) } - dimension.first) / dimension.step;
                u64::try_from(index).ok().filter(|&index| index < count).map(|index| outer * count + index)
            },
        )
    }
}

unsafe extern "C" fn begin_nest(_: Source, _: Thread, count: c_int, dimensions: *const Dimension) {
    // SAFETY: the program has given so many.
    let dimensions = unsafe { std::slice::from_raw_parts(dimensions, count as usize) }.to_vec();
    let nest = Nest { task: with_task(|task| task.serial), dimensions, divided: Vec::new(), reached: 0 };
    NESTS.with(|nests| nests.push(nest));
}

unsafe extern "C" fn await_iteration(_: Source, _: Thread, indices: *const i64) {
    // SAFETY: the program has given an index for each dimension.
    while Nest::with(|nest| unsafe { nest.number_of(indices) } >= Some(nest.reached)) == Some(true) {
        let reached = loops::next().map_or(u64::MAX, |[_, end]| end);
        Nest::with(|nest| nest.reached = reached);
    }
}

extern "C" fn end_nest() {
    if Nest::with(|_| ()).is_some() && NESTS.with(Vec::pop).is_some_and(|nest| !nest.divided.is_empty()) {
        while loops::next().is_some() {}
    }
}

exports! {
    begin_static::<i32, i32>: __kmpc_for_static_init_4;
    begin_static::<u32, i32>: __kmpc_for_static_init_4u;
    begin_static::<i64, i64>: __kmpc_for_static_init_8;
    begin_static::<u64, i64>: __kmpc_for_static_init_8u;
    begin::<i32, i32>: __kmpc_dispatch_init_4;
    begin::<u32, i32>: __kmpc_dispatch_init_4u;
    begin::<i64, i64>: __kmpc_dispatch_init_8;
    begin::<u64, i64>: __kmpc_dispatch_init_8u;
    next::<i32, i32>: __kmpc_dispatch_next_4;
    next::<u32, i32>: __kmpc_dispatch_next_4u;
    next::<i64, i64>: __kmpc_dispatch_next_8;
    next::<u64, i64>: __kmpc_dispatch_next_8u;
    loops::await_turn: __kmpc_ordered;
    begin_nest: __kmpc_doacross_init;
    await_iteration: __kmpc_doacross_wait;
    end_nest: __kmpc_doacross_fini;
    nothing: __kmpc_for_static_fini, __kmpc_dispatch_fini_4, __kmpc_dispatch_fini_4u, __kmpc_dispatch_fini_8,
        __kmpc_dispatch_fini_8u, __kmpc_dispatch_deinit, __kmpc_end_ordered, __kmpc_doacross_post;
}
