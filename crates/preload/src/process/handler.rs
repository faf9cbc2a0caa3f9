//! Sees every system call of the program's thread, whoever makes it, before the kernel does.
//!
//! Nearly all of a threads program's memory is shared, even the frames of libc's own functions, and the
//! kernel cannot take our faults. No list of interposers could cover that. So Linux's *syscall user dispatch*
//! turns each system call made outside this library into a `SIGSYS`. The handler itself makes a call that uses
//! shared memory, or whose result it must see. For any other it sends the thread to a stub within this library,
//! which makes the call and jumps back. The stub keeps no state, so this holds for calls that return twice, or never.

use super::checkpoint::rank;
use super::{child, children, inheritance, masks, stubs, timers, usage};
use crate::atomics::{self, spinning};
use crate::base::context::{MAIN, in_program, is_alone, is_child, is_rank, me};
use crate::base::signal_set::Signals;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{rights, signals, single_thread, stop};
use crate::libraries::loader;
use crate::remote::vacancies;
use crate::restart::{effects, files};
use crate::services::output::{self, write_output};
use crate::services::{mappings, settings, streams};
use crate::stdlib::clocks;
use crate::synchronisation;
use crate::trap::dispatch::{SYS_USER_DISPATCH, is_watched, trapped_call};
use crate::trap::sequel::Sequel;
use crate::trap::{
    attachments, channels, confinement, delivery, first_id, first_thread, forward, numbers, pointers,
    record_locks, shelter, strays,
};
use libc::{REG_RAX, REG_RIP, c_int, ucontext_t};
use lockclock::runtime;
use lockclock_sys::clock;

pub extern "C" fn handle(_: c_int, info: &libc::siginfo_t, context: &mut ucontext_t) {
    if info.si_code != SYS_USER_DISPATCH {
        // A deputy's is an interrupt.
        // SAFETY: a signal that has been sent names its sender.
        if in_program() && info.si_code <= 0 && unsafe { info.si_pid() } == signals::own_process() {
            runtime::pass_on_sigsys(info, context);
        }
        return;
    }
    let (registers, call) = (context.uc_mcontext.gregs, trapped_call(context));
    let (number, site) = (call.number, registers[REG_RIP as usize]);
    if in_program() && !is_child() {
        runtime::note_programs_stack(registers[libc::REG_RSP as usize] as usize);
    }
    files::before_call(call);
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
        true => files::concerns(call).then(|| call.make()),
        false => masks::keep_open(call, context)
            .or_else(|| loader::steer(call, site as usize))
            .or_else(|| mappings::private::emulate(call, site as usize))
            .or_else(|| atomics::asymmetric::emulate(call))
            .or_else(|| crate::trust::around_system_call(call, consider)),
    });
    let registers = &mut context.uc_mcontext.gregs;
    match emulated {
        Some(Ok(value)) => registers[REG_RAX as usize] = value as i64,
        Some(Err(error)) => registers[REG_RAX as usize] = -i64::from(error.raw_os_error()),
        None => {
            let spawning = in_program().then(|| inheritance::stub_for(call, site as u64)).flatten();
            registers[REG_RIP as usize] = spawning.unwrap_or_else(|| stubs::find(site as u64)) as i64;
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
        return needs_making(call).then(|| call.make_staged());
    }
    // Our own handlers return through libc too, once the program has asked to handle faults, as Rust's do.
    if call.number != libc::SYS_rt_sigreturn {
        atomics::kept::give_up_quietly();
    }
    confinement::catch_up();
    refuse_impossible(call);
    pointers::refuse_others(call);
    if only_allocates(call) || is_quick(call) || output::IS_PRINTING_EARLY.get() {
        return see_to(call);
    }
    if output::comes_before_stores(call) {
        return runtime::ordering::withholding(|| see_to(call));
    }
    settings::follow_after_interrupt();
    if channels::lasts(call) {
        single_thread::end_if_deaf(|| Signals(0).change_mask(libc::SIG_BLOCK));
    }
    // The call may wait for a thread that is polling for one of this one's stores, or that needs its page.
    runtime::handlers::waiting(|| runtime::ordering::aside(|| see_to(call)))
}

fn see_to(call: SystemCall) -> Emulated {
    settings::refuse_if_astray(call);
    let make_now = |call| make_for_program(call).unwrap_or_else(|| call.make_staged());
    if [libc::SYS_chdir, libc::SYS_fchdir, libc::SYS_umask].contains(&call.number) {
        // A post that was made meanwhile has cleared the first note.
        let result = make_now(call);
        settings::note_system_call(call.number);
        synchronisation::pass_on_if_ordered();
        return Some(result);
    }
    call.with_timers_span(|| timers::kernels_clock_for(call), make_now)
        .or_else(|| masks::with_open_set(call, make_now))
        .or_else(|| output::by_name::open(call, streams::is_opening(), &make_now))
        .or_else(|| output::real_file::send_copy(call, make_now))
        .or_else(|| make_for_program(call))
}

fn make_for_program(call: SystemCall) -> Emulated {
    channels::with_other_lockers(call, |call| channels::with_children(call, make_anywhere))
}

fn make_anywhere(call: SystemCall) -> Emulated {
    first_thread::emulate(call)
        .or_else(|| emulate(call))
        .or_else(|| timers::emulate(call))
        .or_else(|| usage::emulate(call))
        .or_else(|| rights::make(call))
        .or_else(|| confinement::make(call))
        .or_else(|| record_locks::emulate(call))
        .or_else(|| forward::if_foreign(call))
        .or_else(|| numbers::guard(call))
        .or_else(|| attachments::attach(call))
        .or_else(|| make_here(call))
}

/// Whether a stub will not do, whoever makes the call.
fn needs_making(call: SystemCall) -> bool {
    pointers::may_be_shared(call) || files::concerns(call) || call.sleeps_until().is_some()
}

/// libc makes these in the middle of other work, and none of them waits.
fn only_allocates(call: SystemCall) -> bool {
    [libc::SYS_brk, libc::SYS_mmap, libc::SYS_munmap, libc::SYS_mprotect].contains(&call.number)
}

/// None of these waits. Timers' handlers make them, and to show the thread's stores first could take longer than a period. So does
/// the handler of faults, where clocks take a system call, and it would cede the page that it has just got.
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

/// Makes the program's call, unless a stub will do.
fn make_here(call: SystemCall) -> Emulated {
    let sequel = Sequel::of(call);
    let hears = channels::before(call);
    // In a stub, another thread's interrupt would end the wait.
    let may_wait = || !is_alone() && channels::may_wait(call);
    let enters = [libc::SYS_chdir, libc::SYS_fchdir].contains(&call.number);
    if !(sequel.is_needed() || hears || enters || needs_making(call) || may_wait()) {
        return None;
    }
    let result = call.make_staged();
    if enters && result.is_ok() {
        settings::note_entry();
    }
    if hears {
        synchronisation::refresh();
    }
    Some(sequel.follow(me(), result))
}

fn refuse_impossible(call: SystemCall) {
    if matches!(call.number, libc::SYS_execve | libc::SYS_execveat) {
        stop(format_args!(
            "called exec without fork, which would take it out of the job; give `lockclock run` the threads \
             program itself, not one that starts it"
        ));
    }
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

fn emulate(call: SystemCall) -> Emulated {
    use libc::*;
    let [first, second, third, ..] = call.arguments;
    if call.awaits_event() {
        // Whoever is to answer may be waiting for the unfinished line.
        output::flush_own();
    }
    if !is_alone() {
        output::before_other_write(call);
    }
    output::real_file::before(call);
    match call.number {
        SYS_exit_group => {
            runtime::part(first as c_int);
            None
        }
        SYS_write | SYS_writev => write_output(call),
        SYS_futex => atomics::futex::emulate(call),
        SYS_read if first == 0 => {
            // The unfinished line may be a prompt.
            output::flush_own();
            if me() == MAIN && !is_alone() {
                vacancies::refuse_missed_input();
            }
            streams::read_input(second)
        }
        SYS_lseek => {
            streams::before_seek(first as c_int, second as i64, third as c_int);
            None
        }
        SYS_kill | SYS_rt_sigqueueinfo => delivery::send_to_program(call)
            .or_else(|| delivery::make_on_own_process(call))
            .or_else(|| children::signal(call)),
        SYS_tgkill
        | SYS_rt_tgsigqueueinfo
        | SYS_prlimit64
        | SYS_getpgid
        | SYS_getsid
        | SYS_sched_getaffinity
        | SYS_sched_setaffinity => delivery::make_on_own_process(call),
        SYS_signalfd | SYS_signalfd4 => {
            strays::note_reader(Signals(call.words::<1>(1)?[0]));
            None
        }
        SYS_rt_sigpending => delivery::report_pending(call),
        SYS_rt_sigtimedwait => delivery::wait_in_main(call),
        SYS_wait4 | SYS_waitid => children::wait(call).inspect(|&result| {
            output::stand_ins::attend_to(me());
            // The child may have written to a mapped file. A `wait4` that finds none ended gives 0, and one for a child
            // whose end is ignored gives `ECHILD`.
            let is_ignored = || {
                runtime::action_of(SIGCHLD).sa_sigaction == SIG_IGN
                    || runtime::action_of(SIGCHLD).sa_flags & SA_NOCLDWAIT != 0
            };
            if result.is_ok_and(|child| child > 0 || call.number == SYS_waitid)
                || result == Err(rustix::io::Errno::CHILD) && is_ignored()
            {
                mappings::outsiders::after_wait();
            }
        }),
        SYS_nanosleep | SYS_clock_nanosleep | SYS_sched_yield => {
            spinning::rest();
            None
        }
        SYS_io_getevents | channels::SYS_IO_PGETEVENTS => Some(pointers::take_completions(call)),
        SYS_mlockall => Some(Ok(0)),
        SYS_mprotect | SYS_madvise | SYS_mlock | SYS_mlock2 | SYS_munlock | SYS_msync
            if runtime::is_beyond_kernel(first, 1) =>
        {
            Some(mappings::advise(call))
        }
        SYS_pkey_mprotect if runtime::is_beyond_kernel(first, 1) => {
            // Without a key it is `mprotect`.
            (call.arguments[3] as c_int == -1).then_some(mappings::advise(call))
        }
        SYS_fcntl if second as c_int == F_ADD_SEALS && third as c_int & F_SEAL_WRITE != 0 => {
            mappings::deferred::before_sealing();
            None
        }
        _ => None,
    }
}
