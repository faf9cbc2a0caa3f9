//! Sees every system call of the program's thread, whoever makes it, before the kernel does.
//!
//! Nearly all of a threads program's memory is shared, even the frames of libc's own functions, and the
//! kernel cannot take our faults. No list of interposers could cover that. So Linux's *syscall user dispatch*
//! turns each system call made outside this library into a `SIGSYS`. The handler itself makes a call that uses
//! shared memory, or whose result it must see. For any other it sends the thread to a stub within this library,
//! which makes the call and jumps back. The stub keeps no state, so this holds for calls that return twice, or never.
//! What is done with each call is in [one table](system_calls).

use super::checkpoint::rank;
use super::{child, child_ids, clones, inheritance, masks, services, stubs};
use crate::atomics::{self, spinning};
use crate::base::context::{in_program, is_child, is_deputy, is_rank};
use crate::base::signal_set::Signals;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::system_calls::{self, Service, Support};
use crate::base::{signals, single_thread, stop};
use crate::libraries::loader;
use crate::remote::sleepers;
use crate::restart::{effects, files, watched};
use crate::services::{output, settings};
use crate::stdlib::clocks;
use crate::trap::dispatch::{self, SYS_USER_DISPATCH, give, is_watched, serve_watched, trapped_call};
use crate::trap::{channels, confinement, first_id, pointers, shelter};
use libc::{REG_RIP, c_int, ucontext_t};
use lockclock::runtime;
use lockclock_sys::clock;
use rustix::io::Errno;

pub extern "C" fn handle(_: c_int, info: &libc::siginfo_t, context: &mut ucontext_t) {
    runtime::left_at(context.uc_mcontext.gregs[libc::REG_RSP as usize] as usize, || serve(info, context));
}

fn serve(info: &libc::siginfo_t, context: &mut ucontext_t) {
    if info.si_code != SYS_USER_DISPATCH {
        // A deputy's is an interrupt.
        if is_deputy() {
            return dispatch::repeat_if_swallowed(context);
        }
        // SAFETY: a signal that has been sent names its sender.
        if in_program() && info.si_code <= 0 && unsafe { info.si_pid() } == signals::own_process() {
            runtime::pass_on_sigsys(info, context);
        }
        return;
    }
    let (registers, call) = (context.uc_mcontext.gregs, trapped_call(context));
    let (number, site) = (call.number, registers[REG_RIP as usize]);
    if is_deputy() {
        dispatch::mark_served(context);
    }
    if let Some(reading) = clocks::read_for_vdso(call, site as usize) {
        return give(reading, context);
    }
    if !is_deputy() && in_program() && !is_child() {
        runtime::note_programs_stack(registers[libc::REG_RSP as usize] as usize);
    }
    crate::trust::before_system_call(call);
    files::before_call(call);
    crate::restart::locks::note_call(call);
    effects::note_call(number, registers[libc::REG_RSP as usize] as usize);
    if number == libc::SYS_sched_yield && !is_watched() && atomics::is_worker() {
        spinning::note_yield(context);
    }
    let emulated = clocks::emulate(call, site as usize).or_else(|| match is_watched() {
        _ if is_rank() => masks::keep_open(call, context)
            .or_else(|| first_id::emulate(call, site as usize))
            .or_else(|| call.with_timers_span(|| Some(clock::kernels()), SystemCall::make_staged))
            .or_else(|| masks::with_open_set(call, SystemCall::make_staged))
            .or_else(|| {
                let make = |call| shelter::is_needed_for(call).then(|| SystemCall::make_staged(call));
                shelter::whole(call, |call| rank::consider(call).or_else(|| make(call)))
            }),
        true => masks::keep_traps_open(call, context).or_else(|| serve_watched(call)),
        false => loader::steer(call, site as usize)
            .or_else(|| services::serve_anyone(call, site as usize, context))
            .or_else(|| crate::trust::around_system_call(call, consider)),
    });
    match emulated {
        Some(result) => give(result, context),
        None => {
            let has_sequel = in_program() && inheritance::before_clone(call) || watched::concerns(call);
            let has_sequel = child_ids::before_clone(call) || has_sequel;
            let find = if has_sequel { clones::find } else { stubs::find };
            context.uc_mcontext.gregs[REG_RIP as usize] = find(site as u64) as i64;
        }
    }
}

fn consider(call: SystemCall) -> Emulated {
    if is_child() {
        return child::watch(call);
    } else if !runtime::may_fault() {
        return None;
    }
    settings::note_system_call(call.number);
    if runtime::inside() {
        return services::needs_making(call).then(|| call.make_staged());
    }
    // Our own handlers return through libc too, once the program has asked to handle faults, as Rust's do.
    if call.number != libc::SYS_rt_sigreturn {
        atomics::finish_quietly();
    }
    confinement::catch_up();
    let row = system_calls::row(call.number);
    match row.support {
        Support::Refused(reason) => stop(format_args!("called {}, which {reason}", row.name_of(call.number))),
        Support::Absent => return Some(Err(Errno::NOSYS)),
        Support::Supported([Service::NewProcesses]) => before_new_process(call),
        Support::Supported(_) | Support::Harmless => {}
    }
    pointers::refuse_others(call);
    if only_allocates(call) || is_quick(call) || output::IS_PRINTING_EARLY.get() {
        return services::serve_program(call);
    }
    if call.number == libc::SYS_exit {
        sleepers::before_ending();
    } else if single_thread::RELIES.get() && (sleepers::is_asked() || may_wait_for_sleeper(call)) {
        sleepers::stop_relying();
    }
    if output::comes_before_stores(call) {
        output::before_printing();
        return runtime::ordering::withholding(|| services::serve_program(call));
    }
    settings::follow_after_interrupt();
    if channels::lasts(call) {
        single_thread::end_if_deaf(|| Signals(0).change_mask(libc::SIG_BLOCK));
    }
    // The call may wait for a thread that is polling for one of this one's stores, or that needs its page.
    let serve = || runtime::handlers::waiting(|| runtime::ordering::aside(|| services::serve_program(call)));
    if channels::lasts(call) { sleepers::in_kernel(serve) } else { serve() }
}

fn may_wait_for_sleeper(call: SystemCall) -> bool {
    channels::may_wait(call) && !output::comes_before_stores(call) || channels::may_open_pipe(call)
}

/// libc makes these in the middle of other work, and none of them waits.
fn only_allocates(call: SystemCall) -> bool {
    [libc::SYS_brk, libc::SYS_mmap, libc::SYS_munmap, libc::SYS_mprotect].contains(&call.number)
}

/// None of these waits. Timers' handlers make them, and to show the thread's stores first could take longer than a period.
///
/// Other code that sets a timer does show its stores, since the signal may go to another thread.
fn is_quick(call: SystemCall) -> bool {
    use libc::*;
    if matches!(call.number, SYS_alarm | SYS_setitimer | SYS_timer_settime) {
        return runtime::in_handler();
    }
    matches!(call.number, SYS_rt_sigreturn | SYS_rt_sigpending | SYS_clock_getres | SYS_time | SYS_getcpu)
        || matches!(
            call.number,
            SYS_getpid | SYS_gettid | SYS_getppid | SYS_rt_sigaction | SYS_rt_sigprocmask
        )
        || matches!(call.number, SYS_getitimer | SYS_timer_gettime)
        || matches!(
            call.number,
            SYS_timer_getoverrun | SYS_clock_gettime | SYS_gettimeofday | SYS_times | SYS_getrusage
        )
}

fn before_new_process(call: SystemCall) {
    let Some(clone_flags) = call.clone_flags() else { return };
    if clone_flags & libc::CLONE_THREAD != 0 {
        stop(format_args!(
            "started a thread without pthread_create, as aio and SIGEV_THREAD timers do; use pthread_create"
        ));
    } else if clone_flags & libc::CLONE_VM == 0 {
        child::refuse_fork();
    }
    output::before_spawn();
}
