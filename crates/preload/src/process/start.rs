//! How a process becomes `main`, or a thread.

use super::checkpoint::{self, rank};
use super::{children, ending, exit, handler, lifecycle};
use crate::base::context::{ACTIVE, MAIN, THREADED, me};
use crate::base::image::{self, Constructor, Identity};
use crate::base::interposers::interposers;
use crate::base::neighbours::{self, Neighbours};
use crate::base::program::{
    Main, Program, Strings, close_missing_input, environ, hide_from_children, program, strings,
};
use crate::base::{arenas, clock, complaints, cores, layout, own_calls, rights, stack, stop, thread_flag};
use crate::remote::descriptors;
use crate::services::mappings::{signs, transfers, unseen};
use crate::services::{output, streams};
use crate::threads::creation::Launch;
use crate::trap::{dispatch, strays};
use crate::{atomics, duties, heap, libraries, remote, synchronisation};
use libc::{c_char, c_int, c_void};
use lockclock::runtime;
use lockclock_sys::process::THREADS_VARIABLE;
use std::{env, ptr};

interposers! {
    /// Every program starts here, once its libraries' constructors have run, and before its own.
    fn [__libc_start_main](
        main: Main, count: c_int, arguments: Strings, construct: Option<Constructor>, destruct: usize, unload: usize, stack_end: usize,
    ) -> c_int as real => {
        unsafe extern "C" fn nothing(_: c_int, _: Strings, _: Strings) {}
        image::use_static_tls();
        if !is_set(THREADS_VARIABLE) && !is_set(lockclock_sys::warden::VARIABLE) {
            return real(main, count, arguments, construct, destruct, unload, stack_end);
        }
        Program::record(main, (count, arguments.addr()), libraries::startup::constructors(), construct);
        lockclock_sys::loading::finish();
        crate::trust::policy();
        crate::stdlib::clocks::prepare();
        dispatch::choose(handler::handle);
        let main = if is_set(THREADS_VARIABLE) { become_worker } else { rank::main };
        real(main, count, arguments, Some(nothing), destruct, unload, stack_end)
    };
}

fn is_set(variable: &str) -> bool {
    env::var_os(variable).is_some()
}

unsafe extern "C" fn become_worker(_: c_int, arguments: Strings, _: Strings) -> c_int {
    // The usual report reads the environment, which is about to be shared, and could fault.
    std::panic::set_hook(Box::new(|report| {
        if report.payload_as_str().is_some_and(|text| text.contains("OutOfMemory")) {
            rights::blame_limit_on_memory();
        }
        runtime::warn(format_args!("{report}"));
    }));
    lockclock_sys::address_space::lift_limits();
    runtime::on_exhaustion(rights::blame_limit_on_memory);
    image::bypass_stubs();
    own_calls::keep_apart();
    thread_flag::keep_libcs_private();
    checkpoint::greet();
    let welcome = runtime::welcome();
    let launch = if me() == MAIN {
        Launch::of_main(run_main, arguments.cast())
    } else {
        THREADED.set(true);
        Launch::receive(&welcome.start)
    };
    check_files(&launch.files);
    crate::restart::watched::start();
    hide_from_children();
    cores::undo_binding();
    // SAFETY: the process has only this thread.
    unsafe { libraries::python::set_defaults() };
    synchronisation::impose(duties::ALL);
    neighbours::introduce(Neighbours {
        around_unseen_writes: |files, work| transfers::around_unseen_writes(files, work),
        note_unseen_write: unseen::note,
        show_unseen_writes: unseen::show,
        before_sign: signs::before_giving,
        start_ticks: atomics::spinning::ensure,
        is_output: output::is_duplicate,
        flush_output: output::flush_own,
        may_have_children: children::may_be_running,
        childrens_holds: children::holds,
    });
    start_clock();
    output::start();
    streams::note_jobs_files();
    complaints::start();
    exit::start();
    ending::start();
    children::start();
    strays::note_ignored();
    runtime::on_trap(|context| atomics::serve(context) || crate::libraries::newer_python::serve(context));
    share_memory();
    arenas::choose(launch.whole_stack_bytes(), &launch.lenders, |thread| {
        descriptors::owners().contains(&thread)
    });
    heap::malloc::start();
    stack::share_lenders(&launch.lenders);
    ACTIVE.set(true);
    signs::start();
    lifecycle::run(launch)
}

fn check_files(expected: &[Identity]) {
    let name = |file: &Identity| if file.name.is_empty() { "the program".into() } else { file.name.clone() };
    let pairs = || expected.iter().zip(&program().files);
    if let Some((theirs, _)) = pairs().find(|(theirs, ours)| theirs.build != ours.build) {
        stop(format_args!(
            "found that {} differs between its machine and main's; install the same build on every machine, and replace no \
             library while a job that uses it runs",
            name(theirs)
        ));
    }
    if let Some((theirs, _)) = pairs().find(|(theirs, ours)| theirs.base != ours.base) {
        stop(format_args!(
            "has {} at another address than main has; give every machine the same kernel and the same \
             stack limit (ulimit -s)",
            name(theirs)
        ));
    }
}

fn share_memory() {
    runtime::map_on_demand(layout::VIEWS);
    for area in [layout::COMMONS.start..layout::WINDOWS.end, layout::VAST] {
        // SAFETY: neither the loader nor the kernel puts anything there.
        unsafe { runtime::share(area) };
    }
    // SAFETY: the program has not run yet.
    unsafe { libraries::startup::share() };
}

/// The routine of the thread that is `main`. It has no value with a destructor, since it may be unwound.
unsafe extern "C" fn run_main(arguments: *mut c_void) -> *mut c_void {
    // SAFETY: both are lists of strings, and these are the functions that the program would start with.
    unsafe {
        close_missing_input();
        let (count, arguments) = share_strings(arguments.cast());
        environ = share_strings(environ).1;
        for (index, construct) in program().constructors.iter().enumerate() {
            if index == program().library_constructors {
                exit::note_libraries_constructed();
            }
            construct(count, arguments, environ);
        }
        let status = (program().main)(count, arguments, environ);
        exit::note_main_returned();
        libc::exit(status)
    }
}

/// Copies a list of strings to the shared heap, and counts them.
unsafe fn share_strings(list: Strings) -> (c_int, Strings) {
    // SAFETY: the caller's promise.
    let texts = unsafe { strings(list.cast()) };
    let copies = texts.map(|text| heap::copy_of(text.to_bytes_with_nul()).cast::<c_char>());
    let copies: Vec<_> = copies.chain([ptr::null_mut()]).collect();
    (copies.len() as c_int - 1, heap::copy_of(&copies))
}

fn start_clock() {
    use remote::coherence::caches::machine;
    // That opens a file, which a deputy must not do while the program chooses its descriptors.
    if me() == MAIN {
        runtime::on_private_stack(machine);
    }
    clock::start(|worker| {
        remote::try_ask(worker, |()| runtime::on_private_stack(|| clock::sample(machine())), ())
    });
}
