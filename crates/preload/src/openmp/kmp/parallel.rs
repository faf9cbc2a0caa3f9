//! `parallel` and `teams`. A body takes each of its variables as an argument, so they are passed on as they lie on the leader's stack.

use super::{Source, Thread};
use crate::base::context::Solo;
use crate::openmp::exports::{exports, nothing};
use crate::openmp::parallel::run_teams;
use crate::openmp::region::Region;
use crate::openmp::{Body, Function, team};
use libc::c_void;
use std::arch::naked_asm;
use std::mem::take;

/// What the program has said of its next construct, or 0.
#[derive(Default)]
struct Clauses {
    threads: u32,
    teams: u32,
    thread_limit: u32,
}

static CLAUSES: Solo<Clauses> = Solo::new();

/// Defines a variadic function by one that is given the body, and the number of its arguments with those after it.
macro_rules! gathering {
    ($($name:ident = $gathered:ident;)*) => {$(
        #[unsafe(naked)]
        unsafe extern "C" fn $name() {
            naked_asm!(
                ".cfi_startproc",
                // The arguments on the stack follow the return address, whose place the last of the others takes.
                "pop rax; .cfi_adjust_cfa_offset -8; .cfi_register rip, rax",
                "push r9; push r8; push rcx; mov esi, esi; push rsi; .cfi_adjust_cfa_offset 32",
                "mov rdi, rdx; mov rsi, rsp",
                "push rax; push rax; .cfi_adjust_cfa_offset 16; .cfi_offset rip, -48",
                "call {}",
                "pop rax; .cfi_adjust_cfa_offset -8; .cfi_register rip, rax",
                "add rsp, 40; .cfi_adjust_cfa_offset -40",
                "push rax; .cfi_adjust_cfa_offset 8; .cfi_offset rip, -8",
                "ret",
                ".cfi_endproc",
                sym $gathered,
            )
        }
    )*};
}

gathering! {
    fork = fork_gathered;
    fork_teams = fork_teams_gathered;
}

/// Calls `body` with `thread` twice, and then with the arguments that `counted` has after their number.
#[unsafe(naked)]
unsafe extern "C" fn spread(thread: &Thread, body: Function, counted: *mut c_void) {
    naked_asm!(
        ".cfi_startproc",
        "push rbp; .cfi_def_cfa_offset 16; .cfi_offset rbp, -16",
        "mov rbp, rsp; .cfi_def_cfa_register rbp",
        // Four go in registers. The stack stays aligned if an even number is pushed.
        "mov rcx, [rdx]; lea rax, [rcx + 5]; and rax, -2; sub rax, rcx; shl rax, 3; sub rsp, rax",
        "jrcxz 3f",
        "2: push qword ptr [rdx + 8 * rcx]; loop 2b",
        "3: mov rax, rsi; mov rsi, rdi",
        "pop rdx; pop rcx; pop r8; pop r9",
        "call rax",
        "leave; .cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
    )
}

fn call(Body(function, counted): Body) {
    // SAFETY: the compiler gave the body with its arguments.
    unsafe { spread(&thread_number(), function, counted) }
}

fn region(body: Body, threads: u32) -> Region {
    Region { call, ..Region::new(body, threads) }
}

fn asked_threads() -> u32 {
    CLAUSES.with(|clauses| take(&mut clauses.threads))
}

extern "C" fn fork_gathered(function: Function, counted: *mut c_void) {
    region(Body(function, counted), asked_threads()).lead();
}

/// All the body's variables lie in one struct, if it has any.
extern "C" fn fork_if(_: Source, _: i32, function: Function, condition: i32, variables: *mut c_void) {
    let (asked, mut counted) = (asked_threads(), [1, variables.expose_provenance()]);
    region(Body(function, counted.as_mut_ptr().cast()), if condition == 0 { 1 } else { asked }).lead();
}

extern "C" fn fork_teams_gathered(function: Function, counted: *mut c_void) {
    let Clauses { teams, thread_limit, .. } = CLAUSES.with(take);
    run_teams(teams, thread_limit, || call(Body(function, counted)));
}

/// Begins a region whose `if` is false. The program calls the body itself.
extern "C" fn begin_alone() {
    extern "C" fn no_body(_: *mut c_void) {}
    asked_threads();
    super::begin(Region::new(Body(no_body, std::ptr::null_mut()), 1).task_of(0));
}

extern "C" fn end_alone() {
    super::end();
}

extern "C" fn ask_for_threads(_: Source, _: Thread, threads: i32) {
    CLAUSES.with(|clauses| clauses.threads = threads.max(0) as u32);
}

extern "C" fn ask_for_teams(_: Source, _: Thread, teams: i32, thread_limit: i32) {
    let [teams, thread_limit] = [teams, thread_limit].map(|it| it.max(0) as u32);
    CLAUSES.with(|clauses| *clauses = Clauses { threads: 0, teams, thread_limit });
}

extern "C" fn ask_for_some_teams(source: Source, thread: Thread, least: i32, most: i32, thread_limit: i32) {
    ask_for_teams(source, thread, least.max(most), thread_limit);
}

extern "C" fn thread_number() -> Thread {
    team().number as Thread
}

extern "C" fn yes() -> i32 {
    1
}

exports! {
    fork: __kmpc_fork_call;
    fork_if: __kmpc_fork_call_if;
    fork_teams: __kmpc_fork_teams;
    begin_alone: __kmpc_serialized_parallel;
    end_alone: __kmpc_end_serialized_parallel;
    ask_for_threads: __kmpc_push_num_threads;
    ask_for_teams: __kmpc_push_num_teams;
    ask_for_some_teams: __kmpc_push_num_teams_51;
    thread_number: __kmpc_global_thread_num, __kmpc_bound_thread_num;
    crate::openmp::queries::omp_get_num_threads: __kmpc_bound_num_threads;
    crate::openmp::queries::omp_in_parallel: __kmpc_in_parallel;
    yes: __kmpc_ok_to_fork;
    nothing: __kmpc_begin, __kmpc_end, __kmpc_push_proc_bind, __kmpc_pop_num_threads;
}
