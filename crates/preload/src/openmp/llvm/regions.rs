//! `parallel` and `teams`.

use super::{Source, Thread, own_thread};
use crate::openmp::exports::{call_site, exports, nothing};
use crate::openmp::region::Region;
use crate::openmp::{Body, Task, originals, parallel, team, with_task};
use libc::{c_int, c_void};
use std::arch::naked_asm;
use std::mem::{offset_of, take};

/// A construct's body, which takes one word for each variable that it uses. The program has passed those as variadic arguments.
#[repr(C)]
struct Outlined {
    function: usize,
    in_registers: [usize; 3],
    on_stack: *const usize,
    count_on_stack: usize,
}

/// Calls it, with these two before its own arguments.
#[unsafe(naked)]
unsafe extern "C" fn invoke(thread: &Thread, number: &u32, outlined: *const Outlined) {
    naked_asm!(
        ".cfi_startproc",
        "push rbp; .cfi_adjust_cfa_offset 8; .cfi_offset rbp, -16",
        "mov rbp, rsp; .cfi_def_cfa_register rbp",
        "mov r10, [rdx + {on_stack}]; mov rax, [rdx + {count}]; test rax, rax; jz 4f",
        // The first of those goes in the last register. The others are pushed, and must leave the stack aligned.
        "mov r9, [r10]; test al, 1; jnz 3f; push rax",
        "3: dec rax; jz 4f; push qword ptr [r10 + 8 * rax]; jmp 3b",
        "4: mov r11, [rdx + {function}]",
        "mov r8, [rdx + {first} + 16]; mov rcx, [rdx + {first} + 8]; mov rdx, [rdx + {first}]",
        "call r11",
        "leave; .cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
        function = const offset_of!(Outlined, function),
        first = const offset_of!(Outlined, in_registers),
        on_stack = const offset_of!(Outlined, on_stack),
        count = const offset_of!(Outlined, count_on_stack),
    )
}

unsafe extern "C" fn run(outlined: *mut c_void) {
    // SAFETY: the leader keeps it, and its arguments, until the construct is over.
    unsafe { invoke(&own_thread(), &team().number, outlined.cast()) }
}

extern "C" fn begin<const IS_TEAMS: bool>(
    on_stack: *const usize,
    count: u32,
    function: usize,
    first: usize,
    second: usize,
    third: usize,
) {
    originals::admit(function);
    let count_on_stack = count.saturating_sub(3) as usize;
    let mut outlined = Outlined { function, in_registers: [first, second, third], on_stack, count_on_stack };
    let body = Body(run, (&raw mut outlined).cast());
    let asked = with_task(|task| take(&mut task.asked));
    if IS_TEAMS {
        parallel::teams(body.0, body.1, asked.teams, asked.threads);
    } else {
        Region::at(function, body, asked.threads).lead();
    }
}

/// Passes the address of the arguments that are on the stack, in the place of the [`Source`].
#[unsafe(naked)]
extern "C" fn fork<const IS_TEAMS: bool>() {
    naked_asm!("lea rdi, [rsp + 8]", "jmp {}", sym begin::<IS_TEAMS>)
}

extern "C" fn fork_if(source: Source, _count: u32, function: usize, condition: c_int, variables: usize) {
    if condition == 0 {
        ask_for_threads(source, 0, 1);
    }
    begin::<false>(std::ptr::null(), 1, function, variables, 0, 0);
}

extern "C" fn ask_for_threads(_: Source, _: Thread, threads: c_int) {
    with_task(|task| task.asked.threads = threads.max(0) as u32);
}

extern "C" fn ask_for_teams(source: Source, thread: Thread, teams: c_int, thread_limit: c_int) {
    with_task(|task| task.asked.teams = teams.max(0) as u32);
    ask_for_threads(source, thread, thread_limit);
}

extern "C" fn ask_for_teams_between(
    source: Source,
    thread: Thread,
    _least: c_int,
    most: c_int,
    limit: c_int,
) {
    ask_for_teams(source, thread, most, limit);
}

extern "C" fn limit_threads(_: Source, _: Thread, limit: c_int) {
    if limit > 0 {
        with_task(|task| task.settings.thread_limit = limit as u32);
    }
}

/// A region of one thread, whose body the program calls by itself.
extern "C" fn begin_alone() {
    with_task(|task| take(&mut task.asked));
    Region::at(call_site(), Body(run, std::ptr::null_mut()), 1).task_of(0).begin();
}

extern "C" fn end_alone() {
    Task::end();
}

/// All code calls this or [`fork`] before anything else.
extern "C" fn thread() -> Thread {
    originals::admit(call_site());
    own_thread()
}

extern "C" fn may_fork() -> c_int {
    1
}

exports! {
    fork::<false>: __kmpc_fork_call;
    fork::<true>: __kmpc_fork_teams;
    fork_if: __kmpc_fork_call_if;
    ask_for_threads: __kmpc_push_num_threads;
    ask_for_teams: __kmpc_push_num_teams;
    ask_for_teams_between: __kmpc_push_num_teams_51;
    limit_threads: __kmpc_set_thread_limit;
    begin_alone: __kmpc_serialized_parallel;
    end_alone: __kmpc_end_serialized_parallel;
    thread: __kmpc_global_thread_num;
    may_fork: __kmpc_ok_to_fork;
    nothing: __kmpc_begin, __kmpc_end, __kmpc_push_proc_bind, __kmpc_pop_num_threads;
    nothing: kmp_set_blocktime, kmp_set_blocktime_, kmp_get_blocktime, kmp_get_blocktime_, kmp_set_warnings_on,
        kmp_set_warnings_off, kmp_set_library_throughput, kmp_set_library_turnaround, kmp_set_disp_num_buffers;
}
