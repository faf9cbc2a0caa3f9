//! A rank in a job that restarts. It is saved as a thread's process is, and so needs a little of threads mode.
//!
//! It joins the job before the program runs, so that it can be paused from the start, and the system calls of all its
//! threads are trapped. Only its first thread may use shared memory. The others stand still wherever they are.

use crate::base::context::{IS_RANK, MAIN};
use crate::base::program::{Routine, Strings, close_missing_input, environ, hide_from_children, program};
use crate::base::signal_set::Signals;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{signals, stop};
use crate::process::usage;
use crate::restart::{effects, files};
use crate::services::output;
use crate::trap::{dispatch, first_id, shelter, wrappers};
use libc::*;
use lockclock::runtime::{self, Deadline, pause};
use lockclock_sys::descendants::numbered;
use lockclock_sys::mappings::Mapping;
use lockclock_sys::warden::{Change, NODES_FILES, PAUSE_SIGNAL};
use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// How often a thread that ends the rank looks whether a pause is over.
const POLL: Duration = Duration::from_millis(1);

/// Taken for each pause, and for good by the thread that ends the rank.
static IS_ENGAGED: AtomicBool = AtomicBool::new(false);
static HAS_SHARED_MAPPING: AtomicBool = AtomicBool::new(false);
static HAS_ENDED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_CREATING: Cell<bool> = const { Cell::new(false) };
    static IS_ENDING: Cell<bool> = const { Cell::new(false) };
}

/// Stands in for `main`, and for the constructors of the executable and its libraries.
pub unsafe extern "C" fn main(count: c_int, arguments: Strings, _: Strings) -> c_int {
    if runtime::joined() || numbered(c"/proc/self/task").len() > 1 {
        stop(format_args!(
            "has a library that starts a thread, or uses lockclock, as soon as it is loaded; no checkpoint can keep that"
        ));
    }
    crate::base::own_calls::keep_apart();
    super::greet();
    runtime::welcome();
    hide_from_children();
    signals::start();
    first_id::start();
    output::real_file::start();
    runtime::at_exit(end, end_pauses, super::leave);
    runtime::on_own_crash(output::flush_own);
    IS_RANK.store(true, SeqCst);
    if let Err(error) = dispatch::start() {
        stop(format_args!("cannot watch its system calls ({error}); checkpoints need Linux 5.11 or later"));
    }
    super::start();
    crate::stand_ins::install_in_python();
    if runtime::welcome().worker == MAIN {
        close_missing_input();
    }
    // SAFETY: these are the functions that the program would start with.
    unsafe {
        program().constructors.iter().for_each(|construct| construct(count, arguments, environ));
        (program().main)(count, arguments, environ)
    }
}

/// Runs `stand_still`, unless the rank is ending.
pub(super) fn take_pause(stand_still: fn()) {
    if !signals::is_programs_thread() && !IS_ENDING.replace(true) {
        stop(format_args!(
            "used shared memory in a second thread; with --on-failure restart only a rank's first thread may"
        ));
    }
    if !IS_ENDING.get() && !IS_ENGAGED.swap(true, SeqCst) {
        stand_still();
        IS_ENGAGED.store(false, SeqCst);
    }
}

/// Waits until any pause is over, and allows no other. The warden would wait for ever for a process that had ended within one.
fn end_pauses() {
    static HAVE_ENDED: AtomicBool = AtomicBool::new(false);
    IS_ENDING.set(true);
    if !HAVE_ENDED.swap(true, SeqCst) {
        while IS_ENGAGED.swap(true, SeqCst) {
            Deadline::after(POLL).sleep();
        }
    }
}

fn end(status: c_int) {
    IS_ENDING.set(true);
    output::flush_own();
    if status == 0 && !HAS_ENDED.swap(true, SeqCst) {
        end_pauses();
        super::leave();
        runtime::leave(0);
    }
}

/// Has `create` start a thread whose system calls are trapped too.
pub fn create_thread(
    routine: Routine,
    argument: *mut c_void,
    create: impl FnOnce(Routine, *mut c_void) -> c_int,
) -> c_int {
    /// It has no value with a destructor while the routine runs, since it may be unwound.
    unsafe extern "C" fn enter(work: *mut c_void) -> *mut c_void {
        // SAFETY: the box was made for this thread.
        let (routine, argument) = *unsafe { Box::from_raw(work.cast::<(Routine, *mut c_void)>()) };
        dispatch::watch_thread();
        lockclock::interpose::kernel_locks::keep_apart();
        Signals::blocked().without(PAUSE_SIGNAL).block();
        // The request stays, so that any call or fault of this thread's comes to `take_pause`.
        pause::forbidden(pause::request);
        // SAFETY: the program gave the routine with this argument.
        unsafe { routine(argument) }
    }
    let work = Box::into_raw(Box::new((routine, argument)));
    shelter::before_thread();
    IS_CREATING.set(true);
    let error = create(enter, work.cast());
    IS_CREATING.set(false);
    if error != 0 {
        // SAFETY: no thread has been given it.
        drop(unsafe { Box::from_raw(work) });
    }
    error
}

/// Sees a system call of any of the rank's threads.
pub fn consider(call: SystemCall) -> Emulated {
    output::before_other_write(call);
    if let made @ Some(_) = output::real_file::before(call) {
        return made;
    }
    let ([first, second, ..], output) = (call.arguments, STDOUT_FILENO as usize);
    match call.number {
        _ if runtime::inside() => {}
        SYS_write | SYS_writev if first == output && lockclock::ranks() > 1 => {
            return output::write_output(call).or_else(|| Some(call.make_staged()));
        }
        SYS_close if first == output => output::before_redirect(STDOUT_FILENO),
        SYS_dup2 | SYS_dup3 if second == output => output::before_redirect(STDOUT_FILENO),
        SYS_fork | SYS_vfork | SYS_clone | SYS_clone3 => before_clone(call.clone_flags()?),
        SYS_execve | SYS_execveat => stop(format_args!(
            "called exec without fork, which would take it out of the job; with --on-failure restart, give \
                 `lockclock run` the program itself, not one that starts it"
        )),
        SYS_futex if runtime::is_shared(first) => return Some(wrappers::futex(call)),
        SYS_mmap | SYS_mprotect => before_mapping(call),
        SYS_clock_gettime | SYS_getrusage | SYS_times => return usage::emulate(call),
        // The small stack that Rust gives a thread for its handlers would not hold ours.
        // SAFETY: null asks for no change.
        SYS_sigaltstack => return Some(unsafe { call.with(0, 0) }.make()),
        // A program with a copy of the runtime of its own has that one's `_exit`.
        SYS_exit_group if !HAS_ENDED.load(SeqCst) && first as u8 == 0 => runtime::part(0),
        _ => {}
    }
    files::concerns(call).then(|| call.make_staged())
}

/// A checkpoint keeps a shared mapping of a file that cannot be stored to at that moment, and forgets what was announced.
fn before_mapping(call: SystemCall) {
    let [start, length, access, ..] = call.arguments;
    if let Some(change) = effects::mapping(call) {
        HAS_SHARED_MAPPING.store(true, SeqCst);
        files::before(change);
    } else if call.number == SYS_mprotect
        && access as c_int & PROT_WRITE != 0
        && HAS_SHARED_MAPPING.load(SeqCst)
        && runtime::privately(|| maps_a_file_shared(start..start.saturating_add(length)))
    {
        files::before(Change::Irreversible("mapped a file that it may write".into()));
    }
}

/// Whether any of these addresses may be a shared mapping of a file.
fn maps_a_file_shared(range: Range<usize>) -> bool {
    let is_such = |Mapping { pages, is_shared, name, .. }: &Mapping| {
        pages.start < range.end && range.start < pages.end && *is_shared && !name.contains(NODES_FILES)
    };
    lockclock_sys::mappings::own().map_or(true, |all| all.iter().any(is_such))
}

fn before_clone(flags: c_int) {
    if flags & CLONE_THREAD == 0 {
        output::flush_own();
        files::before(Change::Spawn);
    } else if !IS_CREATING.get() {
        stop(format_args!(
            "started a thread without pthread_create, as aio, SIGEV_THREAD timers and <threads.h> do; no checkpoint can \
             keep that"
        ));
    }
}
