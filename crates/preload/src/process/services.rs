//! Gives a trapped system call to the [services](Service) that its row names.

use super::{children, masks, timers, usage};
use crate::atomics::{self, spinning};
use crate::base::context::{MAIN, is_alone, me};
use crate::base::rights;
use crate::base::signal_set::Signals;
use crate::base::signals::{HAS_FORMER_ID, mains_process};
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::system_calls::{self, Service};
use crate::remote::{coherence, vacancies};
use crate::restart::files;
use crate::services::{mappings, output, settings, streams};
use crate::synchronisation;
use crate::trap::sequel::Sequel;
use crate::trap::{
    attachments, channels, confinement, delivery, first_thread, forward, news, numbers, open_file_locks,
    own_entry, pointers, record_locks, signs, strays, thread_ids,
};
use libc::{c_int, ucontext_t};
use lockclock::runtime;
use rustix::io::Errno;

fn first_to_make(call: SystemCall, serve: impl FnMut(Service) -> Emulated) -> Emulated {
    system_calls::row(call.number).services().iter().copied().find_map(serve)
}

/// The services that see a call whoever makes it: the program, a child before its `exec`, or the runtime by way of libc.
pub fn serve_anyone(call: SystemCall, site: usize, context: &mut ucontext_t) -> Emulated {
    first_to_make(call, |service| match service {
        Service::Masks => masks::keep_open(call, context),
        Service::PrivateMappings => mappings::private::emulate(call, site),
        Service::Fences => atomics::asymmetric::emulate(call),
        _ => None,
    })
}

/// Serves a call of the program's. Some services first turn it into other calls.
pub fn serve_program(call: SystemCall) -> Emulated {
    if let made @ Some(_) = thread_ids::make_with_real(call, serve_program) {
        return made;
    }
    settings::refuse_if_astray(call);
    let make = |call| serve_as_it_is(call).unwrap_or_else(|| call.make_staged());
    let rewritten = first_to_make(call, |service| match service {
        Service::Settings => Some(change_setting(call, make)),
        Service::TimerMoments => call.with_timers_span(|| timers::kernels_clock_for(call), make),
        Service::SignalDescriptors => masks::with_open_set(call, make),
        Service::OutputByName => output::by_name::open(call, streams::is_opening(), &make),
        Service::OutputCopies => output::real_file::send_copy(call, make),
        _ => None,
    });
    rewritten.or_else(|| coherence::among_children(call, || serve_as_it_is(call)))
}

fn change_setting(
    call: SystemCall,
    make: impl Fn(SystemCall) -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    let result = make(call);
    // A post that was made meanwhile has cleared the first note.
    settings::note_system_call(call.number);
    synchronisation::pass_on_if_ordered();
    result
}

fn serve_as_it_is(call: SystemCall) -> Emulated {
    let make = |call: SystemCall| {
        if call.awaits_event() {
            // Whoever is to answer may be waiting for the unfinished line.
            output::flush_own();
        }
        if !is_alone() {
            output::before_other_write(call);
        }
        output::real_file::before(call)
            .or_else(|| first_to_make(call, |service| serve(service, call)))
            .or_else(|| make_here(call))
    };
    news::around(call, || {
        channels::with_file_locks(call, |call| {
            channels::with_other_lockers(call, |call| {
                signs::around(call, |call| {
                    open_file_locks::beside_children(call, |call| {
                        open_file_locks::across_machines(call, make)
                    })
                })
            })
        })
    })
}

fn serve(service: Service, call: SystemCall) -> Emulated {
    use Service::*;
    let [first, second, third, ..] = call.arguments;
    match service {
        Attachments => return attachments::attach(call),
        Completions => return Some(pointers::take_completions(call)),
        Confinement => return confinement::make(call),
        Descriptors => return on_former_entry(call).or_else(|| forward::if_foreign(call)),
        DescriptorNumbers => return numbers::guard(call),
        FirstThread => return first_thread::emulate(call),
        Futexes => return atomics::futex::emulate(call),
        Input if first == 0 => return read_input(second),
        MemoryAdvice if runtime::is_beyond_kernel(first, 1) => return advise(call),
        MemoryLocking => return Some(Ok(0)),
        Output => return output::write_output(call),
        OwnProcess => return delivery::make_on_own_process(call),
        PendingSignals => return delivery::report_pending(call),
        ProcessorTime => return usage::emulate(call),
        RecordLocks => return record_locks::emulate(call),
        Rights => return rights::make(call),
        SignalsToProgram => return delivery::send_to_program(call),
        SignalsToChildren => return children::signal(call),
        SignalWaits => return delivery::wait_in_main(call),
        Timers => return timers::emulate(call),
        WaitsForChildren => return wait_for_child(call),
        Exit => runtime::part(first as c_int),
        Seals if second as c_int == libc::F_ADD_SEALS && third as c_int & libc::F_SEAL_WRITE != 0 => {
            mappings::deferred::before_sealing()
        }
        Seeks => streams::before_seek(first as c_int, second as i64, third as c_int),
        SignalDescriptors => strays::note_reader(Signals(call.words::<1>(1)?[0])),
        Sleeps => spinning::rest(),
        Input | MemoryAdvice | Seals => {}
        // These have had their turn.
        Clocks | Fences | Masks | NewProcesses | OutputByName | OutputCopies | PrivateMappings | Settings
        | TimerMoments => {}
    }
    None
}

/// Makes a call whose path is in `/proc`, under an id that the program is shown, or had before it went back.
fn on_former_entry(call: SystemCall) -> Emulated {
    let by_thread = thread_ids::HAS_PREFIX.get().then(thread_ids::shown);
    let mut ids = by_thread.into_iter().chain(HAS_FORMER_ID.get().then(mains_process));
    ids.find_map(|id| own_entry::make_on(call, id, make_here))
}

fn read_input(buffer: usize) -> Emulated {
    // The unfinished line may be a prompt.
    output::flush_own();
    if me() == MAIN && !is_alone() {
        vacancies::refuse_missed_input();
    }
    streams::read_input(buffer)
}

fn advise(call: SystemCall) -> Emulated {
    let result = mappings::advise(call);
    // Without a key, `pkey_mprotect` is `mprotect`.
    (call.number != libc::SYS_pkey_mprotect || call.arguments[3] as c_int == -1).then_some(result)
}

fn wait_for_child(call: SystemCall) -> Emulated {
    children::wait(call).inspect(|&result| {
        output::stand_ins::attend_to(me());
        if result.is_ok_and(|child| child > 0 || call.number == libc::SYS_waitid)
            && !crate::base::context::is_alone()
        {
            crate::restart::files::gather_output(lockclock_sys::warden::Occasion::Wait);
            output::turns::after_wait(me());
        }
        // The child may have written to a mapped file. A `wait4` that finds none ended gives 0, and one for a child
        // whose end is ignored gives `ECHILD`.
        let is_ignored = || {
            let action = runtime::action_of(libc::SIGCHLD);
            action.sa_sigaction == libc::SIG_IGN || action.sa_flags & libc::SA_NOCLDWAIT != 0
        };
        if result.is_ok_and(|child| child > 0 || call.number == libc::SYS_waitid)
            || result == Err(Errno::CHILD) && is_ignored()
        {
            mappings::outsiders::after_wait();
        }
    })
}

/// Whether a stub will not do, whoever makes the call.
pub fn needs_making(call: SystemCall) -> bool {
    pointers::may_be_shared(call)
        || files::concerns(call)
        || call.sleeps_until().is_some()
        || coherence::concerns(call)
}

/// Makes the program's call, unless a stub will do.
fn make_here(call: SystemCall) -> Emulated {
    let sequel = Sequel::of(call);
    let hears = channels::before(call);
    if hears || call.sleeps() {
        coherence::note_hearing();
    }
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
