//! Loops and `sections`. Their bounds are inclusive, and have one of four types.

use super::{Source, Thread, doacross};
use crate::base::stop;
use crate::openmp::exports::{exports, nothing};
use crate::openmp::loops::{self, Ordering, Plan};
use crate::openmp::schedule::{Iterations, Kind, Schedule, share};
use crate::openmp::with_task;

/// The bits of a schedule's number that say whether it is monotonic.
const MODIFIERS: i32 = 3 << 29;
const DISTRIBUTE_CHUNKS: i32 = 91;
const DISTRIBUTE_BLOCKS: i32 = 92;
/// Blocks that are multiples of the chunk, for `schedule(simd: static)`.
const SIMD_BLOCKS: i32 = 45;
/// For `schedule(simd: runtime)`, whose chunk is the width of a vector.
const SIMD_AT_RUNTIME: i32 = 47;

/// The type of a loop's variable.
pub(super) trait Variable: Copy + Into<i128> {
    type Signed: Variable;
    const MIN: i128;
    const MAX: i128;
    fn wrapping(value: i128) -> Self;
}

macro_rules! variables {
    ($($type:ty: $signed:ty),*) => {$(
        impl Variable for $type {
            type Signed = $signed;
            const MIN: i128 = <$type>::MIN as i128;
            const MAX: i128 = <$type>::MAX as i128;
            fn wrapping(value: i128) -> Self {
                value as Self
            }
        }
    )*};
}
variables!(i32: i32, u32: i32, i64: i64, u64: i64);

/// What a schedule's number says: the schedule, unless that is the task's, and whether the loop is `ordered`.
fn decode(number: i32, chunk: i128) -> (Option<Schedule>, bool) {
    // Those from 160 on only keep chunks from being merged.
    let number = number & !MODIFIERS & !128;
    let is_ordered = (65..=71).contains(&number);
    let chunk = chunk.max(1) as u64;
    let schedule = match if is_ordered { number - 32 } else { number } {
        33 => Some(Schedule::new(Kind::Static, chunk)),
        34 | 38 | 40 | 41 | SIMD_BLOCKS => Some(Schedule::new(Kind::Static, 0)),
        35 | 36 | 39 | 42..=44 | 46 => Some(Schedule::new(Kind::Dynamic, chunk)),
        37 | SIMD_AT_RUNTIME => None,
        _ => stop(format_args!("began an OpenMP loop whose schedule, number {number}, is not served")),
    };
    (schedule, is_ordered)
}

fn simd_block(count: u64, threads: u64, width: u64) -> u64 {
    count.div_ceil(threads).next_multiple_of(width)
}

/// The task's schedule, with chunks of whole vectors.
fn in_vectors(count: u64, width: u64) -> Schedule {
    match with_task(|task| (task.settings.schedule, task.team.size)) {
        (Schedule { chunk: 0, .. }, threads) => {
            Schedule::new(Kind::Static, simd_block(count, threads.into(), width))
        }
        (schedule, _) => Schedule { chunk: schedule.chunk * width, ..schedule },
    }
}

/// Gives this thread its first chunk of a static loop, and the `stride` by which it finds the others itself.
extern "C" fn begin_static<T: Variable>(
    _: Source,
    _: Thread,
    number: i32,
    has_last: Option<&mut i32>,
    lower: &mut T,
    upper: &mut T,
    stride: &mut T::Signed,
    step: T::Signed,
    chunk: T::Signed,
) {
    let (first, step, chunk): (i128, i128, i128) = ((*lower).into(), step.into(), chunk.into());
    let iterations = Iterations::inclusive(first, (*upper).into(), step);
    let (count, number) = (iterations.count, number & !MODIFIERS);
    let (part, parts, is_doacross) = with_task(|task| match number {
        DISTRIBUTE_CHUNKS | DISTRIBUTE_BLOCKS => (task.settings.team_number, task.settings.teams, false),
        _ => (task.team.number, task.team.size, task.doacross.is_some()),
    });
    let (part, parts) = (u64::from(part), u64::from(parts));
    let size = match number {
        DISTRIBUTE_CHUNKS => chunk.max(1) as u64,
        DISTRIBUTE_BLOCKS => 0,
        SIMD_BLOCKS => simd_block(count, parts, chunk.max(1) as u64),
        _ => decode(number, chunk).0.map_or(0, |schedule| schedule.chunk),
    };
    let (own, period, is_last) = match size.min(count) {
        0 => {
            let own = share(count, parts, part);
            let is_last = !own.is_empty() && own.end == count;
            (own, count.max(1), is_last)
        }
        size => {
            // A longer stride could carry the variable beyond its type.
            let chunks = count.div_ceil(size);
            let start = part.min(chunks) * size;
            let end = if number == SIMD_BLOCKS { count.min(start + size) } else { start + size };
            (start..end, parts.min(chunks) * size, part == (chunks - 1) % parts)
        }
    };
    let value = |index: u64| first + i128::from(index) * step;
    if own.start < count && !own.is_empty() {
        (*lower, *upper) =
            (T::wrapping(value(own.start)), T::wrapping(value(own.end - 1).clamp(T::MIN, T::MAX)));
    } else if count > 0 {
        let (last, onward) = (value(count - 1), step.signum());
        let end = if (T::MIN..=T::MAX).contains(&(last + onward)) { last } else { last - onward };
        (*lower, *upper) = (T::wrapping(end + onward), T::wrapping(end));
    }
    *stride = Variable::wrapping(i128::from(period) * step);
    has_last.into_iter().for_each(|has_last| *has_last = is_last.into());
    if is_doacross {
        doacross::begin_static(count, size.min(count));
    }
}

extern "C" fn begin<T: Variable>(
    _: Source,
    _: Thread,
    number: i32,
    first: T,
    last: T,
    step: T::Signed,
    chunk: T::Signed,
) {
    let (schedule, is_ordered) = decode(number, chunk.into());
    let ordering = match is_ordered {
        _ if with_task(|task| task.doacross.is_some()) => Ordering::Dependent,
        true => Ordering::Ordered,
        false => Ordering::Independent,
    };
    let iterations = Iterations::inclusive(first.into(), last.into(), step.into());
    let is_simd = number & !MODIFIERS == SIMD_AT_RUNTIME;
    let schedule =
        if is_simd { Some(in_vectors(iterations.count, chunk.into().max(1) as u64)) } else { schedule };
    loops::begin(Plan::new(iterations, schedule, ordering));
}

extern "C" fn next<T: Variable>(
    _: Source,
    _: Thread,
    has_last: Option<&mut i32>,
    lower: &mut T,
    upper: &mut T,
    stride: Option<&mut T::Signed>,
) -> i32 {
    let Some(([first, end], all)) = loops::next().zip(loops::iterations()) else { return 0 };
    (*lower, *upper) = (T::wrapping(first.into()), T::wrapping(end.wrapping_sub(all.step).into()));
    stride.into_iter().for_each(|stride| *stride = Variable::wrapping(all.step.into()));
    has_last.into_iter().for_each(|has_last| *has_last = (end == all.end).into());
    1
}

exports! {
    begin_static::<i32>: __kmpc_for_static_init_4;
    begin_static::<u32>: __kmpc_for_static_init_4u;
    begin_static::<i64>: __kmpc_for_static_init_8;
    begin_static::<u64>: __kmpc_for_static_init_8u;
    begin::<i32>: __kmpc_dispatch_init_4;
    begin::<u32>: __kmpc_dispatch_init_4u;
    begin::<i64>: __kmpc_dispatch_init_8;
    begin::<u64>: __kmpc_dispatch_init_8u;
    next::<i32>: __kmpc_dispatch_next_4;
    next::<u32>: __kmpc_dispatch_next_4u;
    next::<i64>: __kmpc_dispatch_next_8;
    next::<u64>: __kmpc_dispatch_next_8u;
    doacross::end_static: __kmpc_for_static_fini;
    loops::await_turn: __kmpc_ordered;
    nothing: __kmpc_end_ordered, __kmpc_dispatch_fini_4, __kmpc_dispatch_fini_4u, __kmpc_dispatch_fini_8,
        __kmpc_dispatch_fini_8u, __kmpc_dispatch_deinit;
}
