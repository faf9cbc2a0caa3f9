//! The constructs by which a team divides work, in all the forms in which the compiler calls for them: loops,
//! `sections` and `single`.

use super::exports::{exports, nothing};
use super::loops::Ordering::*;
use super::loops::{self, Ordering, Plan};
use super::region::Region;
use super::schedule::{Iterations, Kind, Schedule};
use super::task_reductions::Reductions;
use super::team::History;
use super::{Body, Function, allocate, free, team, with_task};
use libc::c_void;
use lockclock_protocol::posted::Meeting;

/// Where a call puts a bound of the next iterations. A loop that the compiler schedules by itself has none.
type Bound<'a> = Option<&'a mut u64>;
/// Holds the size of some zeroed memory that the team is to share, as for a `scan`, and gets its address.
type Scratch<'a> = Option<&'a mut *mut c_void>;

// A constant parameter gives each entry point its kind of schedule. Guided loops are run as dynamic ones are.
const STATIC: u32 = Kind::Static as u32;
const DYNAMIC: u32 = Kind::Dynamic as u32;
const RUNTIME: u32 = 0;

/// The compiler resolves `auto` by itself, and uses that number for a `runtime` schedule.
fn schedule(number: u32, chunk: u64) -> Option<Schedule> {
    Schedule::numbered(number, chunk).filter(|schedule| schedule.kind != Kind::Auto)
}

fn start(iterations: Iterations, kind: u32, chunk: u64, ordering: Ordering, from: Bound, to: Bound) -> bool {
    if from.is_none() {
        return true;
    }
    loops::begin(Plan::new(iterations, schedule(kind, chunk), ordering));
    next(from, to)
}

extern "C" fn next(from: Bound, to: Bound) -> bool {
    loops::next().zip(from.zip(to)).map(|(bounds, (from, to))| [*from, *to] = bounds).is_some()
}

/// Sets up what a construct's clauses need the team to share.
extern "C" fn share(reductions: Reductions, scratch: Scratch) {
    let team = team();
    reductions.register(team.size, team);
    if let Some(scratch) = scratch {
        let block = team.broadcast(|| allocate(scratch.addr(), align_of::<u128>()));
        *scratch = block;
        // After that barrier, nobody is still in the team's last construct.
        let kept = if team.is_leader() { Some(block) } else { None };
        let last = with_task(|task| std::mem::replace(&mut task.scratch, kept));
        last.into_iter().for_each(free);
    }
}

/// Defines the entry points of one family of loops, given how its first parameters describe the iterations.
macro_rules! loop_starts {
    ($($family:ident($($name:ident: $type:ty),*) = $iterations:expr, $ordering:expr;)*) => {$(
        mod $family {
            use super::*;

            pub extern "C" fn fixed<const KIND: u32>($($name: $type,)* chunk: u64, from: Bound, to: Bound) -> bool {
                start($iterations, KIND, chunk, $ordering, from, to)
            }

            pub extern "C" fn at_runtime($($name: $type,)* from: Bound, to: Bound) -> bool {
                start($iterations, RUNTIME, 0, $ordering, from, to)
            }

            pub extern "C" fn general(
                $($name: $type,)* kind: u32, chunk: u64, from: Bound, to: Bound, reductions: Reductions, scratch: Scratch,
            ) -> bool {
                share(reductions, scratch);
                start($iterations, kind, chunk, $ordering, from, to)
            }
        }
    )*};
}

loop_starts! {
    signed(first: i64, end: i64, step: i64) = Iterations::signed(first, end, step), Independent;
    signed_ordered(first: i64, end: i64, step: i64) = Iterations::signed(first, end, step), Ordered;
    unsigned(up: bool, first: u64, end: u64, step: u64) = Iterations::unsigned(up, first, end, step), Independent;
    unsigned_ordered(up: bool, first: u64, end: u64, step: u64) = Iterations::unsigned(up, first, end, step), Ordered;
    doacross(_dimensions: u32, outermost: &u64) = Iterations::up_to(*outermost), Dependent;
}

extern "C" fn parallel_loop<const KIND: u32>(
    function: Function,
    data: *mut c_void,
    threads: u32,
    first: i64,
    end: i64,
    step: i64,
    chunk: u64,
) {
    let plan = Plan::new(Iterations::signed(first, end, step), schedule(KIND, chunk), Independent);
    Region { first_loop: Some(plan), ..Region::new(Body(function, data), threads) }.lead();
}

/// Sections are numbered from 1, and dealt like the iterations of a loop.
fn sections(count: u32) -> Plan {
    Plan::new(Iterations::signed(1, i64::from(count) + 1, 1), schedule(DYNAMIC, 1), Ordering::Sections)
}

extern "C" fn parallel_sections(function: Function, data: *mut c_void, threads: u32, count: u32) {
    Region { first_loop: Some(sections(count)), ..Region::new(Body(function, data), threads) }.lead();
}

extern "C" fn start_sections(count: u32) -> u32 {
    loops::begin(sections(count));
    next_section()
}

extern "C" fn start_sections_sharing(count: u32, reductions: Reductions, scratch: Scratch) -> u32 {
    share(reductions, scratch);
    start_sections(count)
}

extern "C" fn next_section() -> u32 {
    loops::next_one().unwrap_or(0) as u32
}

extern "C" fn start_scope(reductions: Reductions) {
    share(reductions, None);
}

/// The leader runs a `single`, so nobody has to ask, and what it writes there stays on one machine. But one with `nowait` may wait for a
/// later one. So those between two barriers go round the team.
pub fn runner_of_single() -> u32 {
    let team = team();
    if team.is_alone() { 0 } else { (team.history(History::next_single) % u64::from(team.size)) as u32 }
}

extern "C" fn start_single() -> bool {
    runner_of_single() == team().number
}

/// Gives the leader null, and the others what it passes to [`end_copying_single`].
extern "C" fn start_copying_single() -> *mut c_void {
    if team().is_leader() { std::ptr::null_mut() } else { team().receive() }
}

extern "C" fn end_copying_single(variables: *mut c_void) {
    team().broadcast(|| variables);
}

/// It tells the forms that can be cancelled that they have not been.
pub extern "C" fn barrier() -> bool {
    team().reduce(Meeting::Within, |_, _| unreachable!("all members go on"));
    false
}

exports! {
    signed::fixed::<STATIC>: GOMP_loop_static_start;
    signed::fixed::<DYNAMIC>: GOMP_loop_dynamic_start, GOMP_loop_nonmonotonic_dynamic_start,
        GOMP_loop_guided_start, GOMP_loop_nonmonotonic_guided_start;
    signed::at_runtime: GOMP_loop_runtime_start, GOMP_loop_nonmonotonic_runtime_start,
        GOMP_loop_maybe_nonmonotonic_runtime_start;
    signed::general: GOMP_loop_start;
    signed_ordered::fixed::<STATIC>: GOMP_loop_ordered_static_start;
    signed_ordered::fixed::<DYNAMIC>: GOMP_loop_ordered_dynamic_start, GOMP_loop_ordered_guided_start;
    signed_ordered::at_runtime: GOMP_loop_ordered_runtime_start;
    signed_ordered::general: GOMP_loop_ordered_start;

    unsigned::fixed::<STATIC>: GOMP_loop_ull_static_start;
    unsigned::fixed::<DYNAMIC>: GOMP_loop_ull_dynamic_start, GOMP_loop_ull_nonmonotonic_dynamic_start,
        GOMP_loop_ull_guided_start, GOMP_loop_ull_nonmonotonic_guided_start;
    unsigned::at_runtime: GOMP_loop_ull_runtime_start, GOMP_loop_ull_nonmonotonic_runtime_start,
        GOMP_loop_ull_maybe_nonmonotonic_runtime_start;
    unsigned::general: GOMP_loop_ull_start;
    unsigned_ordered::fixed::<STATIC>: GOMP_loop_ull_ordered_static_start;
    unsigned_ordered::fixed::<DYNAMIC>: GOMP_loop_ull_ordered_dynamic_start, GOMP_loop_ull_ordered_guided_start;
    unsigned_ordered::at_runtime: GOMP_loop_ull_ordered_runtime_start;
    unsigned_ordered::general: GOMP_loop_ull_ordered_start;

    doacross::fixed::<STATIC>: GOMP_loop_doacross_static_start, GOMP_loop_ull_doacross_static_start;
    doacross::fixed::<DYNAMIC>: GOMP_loop_doacross_dynamic_start, GOMP_loop_doacross_guided_start,
        GOMP_loop_ull_doacross_dynamic_start, GOMP_loop_ull_doacross_guided_start;
    doacross::at_runtime: GOMP_loop_doacross_runtime_start, GOMP_loop_ull_doacross_runtime_start;
    doacross::general: GOMP_loop_doacross_start, GOMP_loop_ull_doacross_start;

    parallel_loop::<STATIC>: GOMP_parallel_loop_static;
    parallel_loop::<DYNAMIC>: GOMP_parallel_loop_dynamic, GOMP_parallel_loop_nonmonotonic_dynamic,
        GOMP_parallel_loop_guided, GOMP_parallel_loop_nonmonotonic_guided;
    parallel_loop::<RUNTIME>: GOMP_parallel_loop_runtime, GOMP_parallel_loop_nonmonotonic_runtime,
        GOMP_parallel_loop_maybe_nonmonotonic_runtime;

    next: GOMP_loop_static_next, GOMP_loop_dynamic_next, GOMP_loop_guided_next, GOMP_loop_runtime_next,
        GOMP_loop_nonmonotonic_dynamic_next, GOMP_loop_nonmonotonic_guided_next, GOMP_loop_nonmonotonic_runtime_next,
        GOMP_loop_maybe_nonmonotonic_runtime_next, GOMP_loop_ordered_static_next, GOMP_loop_ordered_dynamic_next,
        GOMP_loop_ordered_guided_next, GOMP_loop_ordered_runtime_next;
    next: GOMP_loop_ull_static_next, GOMP_loop_ull_dynamic_next, GOMP_loop_ull_guided_next, GOMP_loop_ull_runtime_next,
        GOMP_loop_ull_nonmonotonic_dynamic_next, GOMP_loop_ull_nonmonotonic_guided_next,
        GOMP_loop_ull_nonmonotonic_runtime_next, GOMP_loop_ull_maybe_nonmonotonic_runtime_next,
        GOMP_loop_ull_ordered_static_next, GOMP_loop_ull_ordered_dynamic_next, GOMP_loop_ull_ordered_guided_next,
        GOMP_loop_ull_ordered_runtime_next;
    loops::await_turn: GOMP_ordered_start;

    parallel_sections: GOMP_parallel_sections;
    start_sections: GOMP_sections_start;
    start_sections_sharing: GOMP_sections2_start;
    next_section: GOMP_sections_next;
    start_scope: GOMP_scope_start;
    start_single: GOMP_single_start;
    start_copying_single: GOMP_single_copy_start;
    end_copying_single: GOMP_single_copy_end;

    barrier: GOMP_barrier, GOMP_barrier_cancel, GOMP_loop_end, GOMP_loop_end_cancel, GOMP_sections_end,
        GOMP_sections_end_cancel;
    nothing: GOMP_loop_end_nowait, GOMP_sections_end_nowait, GOMP_ordered_end, GOMP_cancel, GOMP_cancellation_point,
        GOMP_doacross_post, GOMP_doacross_wait, GOMP_doacross_ull_post, GOMP_doacross_ull_wait;
}
