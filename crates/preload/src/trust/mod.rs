//! Keeps unknown code from running beside other workers while stores are unordered.
//!
//! Marked code calls the runtime for each atomic access, and trusted code needs none seen. Other [`files`], and [`generated`] code, may hand data
//! over by plain stores. So their [`gates`] are closed whenever another worker may run: they cannot be executed. The fault that follows finds the
//! moment at which one is needed. If `main` has no [`company`] then, that gate opens until it next lets another thread run. Otherwise the job
//! turns [`strict`], or is refused if it cannot.
//!
//! Why it is safe. Only `main` ever runs unknown code with its stores unordered, and only while all other threads have ended, wait for a
//! region, or run nothing but trusted code. Whatever ends that closes its gates first.

pub mod company;
mod files;
mod gates;
mod generated;
mod inline_copies;
mod labels;
pub mod reentry;
pub mod strict;

pub use files::{may_have_teams, note_search, policy};
pub use labels::label;

use crate::base::context::{ACTIVE, Flag, IS_PROGRAMS, in_program, is_alone, is_child};
use crate::base::signature::Argument;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{image, trampolines};
use company::Role;
use libc::{REG_ERR, REG_RIP, REG_RSP, c_int, ucontext_t};
use lockclock::interpose::{Use, rebind, upkeep};
use lockclock::runtime;
use lockclock::runtime::loading::{self, Event};
use lockclock_marking::class::Unknown;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::job::Mode;
use std::ops::Range;
use std::sync::Arc;

/// The bit of a fault's error code that says it came of fetching an instruction.
const FETCH: i64 = 1 << 4;
/// And that it came of a store.
const STORE: i64 = 1 << 1;

static IS_EXITING: Flag = Flag::new();

/// To be called before a thread with this role is created, once the atomics have their traps. Tells whether the job is strict.
pub fn before_thread(role: Role) -> bool {
    generated::refuse_rewritten();
    if is_alone() && files::policy().is_strict {
        strict::begin();
    }
    if !strict::is_complete() {
        if let Some(code) = files::sure_to_run(role == Role::Programs) {
            strict::owe(code);
        }
        if role == Role::Programs {
            company::join();
        }
        if is_alone() && !strict::is_owed() {
            survey();
        }
        before_company();
    }
    strict::is_complete()
}

/// For a new thread, once its atomics have their traps.
pub fn adopt(is_strict: bool) {
    if is_strict {
        strict::begin();
    } else {
        survey();
        // The job may have turned strict while this process was starting.
        strict::follow();
    }
    strict::tell();
}

/// To be called before a team is formed for a region whose body is at this address. If that makes the job strict, its threads begin so.
pub fn before_team(body: usize) {
    if is_alone()
        && let Some(code) = files::unknown_at(body)
    {
        strict::owe(code);
    }
}

/// To be called before the caller lets other threads run.
pub fn before_company() {
    strict::settle();
    if !strict::is_complete() {
        gates::close_all();
    }
}

/// Closes the gates of all that is loaded now. To be called once that has its traps, if there is more than one worker.
pub fn survey() {
    if strict::is_complete() {
        reentry::survey();
    } else {
        gates::replace(files::needing_gates(company::is_in_background()));
    }
}

/// The same in a rank, which is refused at once if it is sure to run unknown code. Tells whether any code would fault.
pub fn survey_in_rank() -> bool {
    static HAS_BEGUN: Flag = Flag::new();
    extern "C" fn at_exit() {
        note_exit();
    }
    if is_only_rank() {
        return false;
    }
    if !HAS_BEGUN.replace(true) {
        files::sure_to_run(true).inspect(|code| strict::refuse(code));
        gates::note_generated();
        upkeep::on_new_code(|protected| {
            generated::note_protection(protected);
            gates::note_generated();
            survey();
        });
    }
    let before = gates::count();
    survey();
    // Handlers run in reverse order, and this one must come before those of the new files.
    // SAFETY: it takes no argument.
    if gates::count() > before && unsafe { libc::atexit(at_exit) } != 0 {
        crate::base::stop(format_args!("has no memory for an exit handler"));
    }
    gates::count() > 0
}

/// Has `load` load files for a rank that has `old` ones. Unknown constructors may run in it until a region is first used.
pub fn while_loading_in_rank<T>(old: usize, load: impl FnOnce() -> T) -> T {
    if runtime::inside() || is_only_rank() {
        return load();
    }
    // The watcher may resolve a path while files are kept, when it is too late to look up libc's function for that.
    _ = runtime::privately(|| std::fs::canonicalize("/"));
    let watch = move |event| {
        let refused = match event {
            Event::Used => {
                rebind::see_to_new_files();
                return survey();
            }
            Event::Awaited(site) => files::unknown_at(site),
            Event::Unwatched => files::unknown_after(old),
        };
        refused.inspect(|code| strict::refuse(code));
    };
    // A constructor may have opened its gate, as a destructor would.
    let load = || {
        let result = load();
        gates::close_all();
        result
    };
    loading::watching(Arc::new(watch), load)
}

/// Makes a rank's system call if it makes memory executable, and closes that.
pub fn make_code_in_rank(call: SystemCall) -> Emulated {
    let is_needed = may_add_code(call) && upkeep::makes_code(libc::PROT_EXEC);
    is_needed.then(|| upkeep::granting(libc::PROT_EXEC, protected_by(call), || call.make_by_libc()))
}

/// Whether the system calls of a rank's file must be seen for that. No unknown file runs, and none on the list generates code so.
pub fn may_generate(file: &image::Object) -> bool {
    !is_only_rank() && !policy().trusts_generated() && runtime::privately(|| files::is_users(file))
}

fn may_add_code(call: SystemCall) -> bool {
    let has = |flag| call.arguments[2] as c_int & flag != 0;
    match call.number {
        libc::SYS_mmap | libc::SYS_mprotect | libc::SYS_pkey_mprotect => has(libc::PROT_EXEC),
        libc::SYS_shmat => has(libc::SHM_EXEC),
        _ => false,
    }
}

/// The addresses whose protection such a call changes, if they were mapped before.
fn protected_by(call: SystemCall) -> Range<usize> {
    let [start, length, ..] = call.arguments;
    let protects = [libc::SYS_mprotect, libc::SYS_pkey_mprotect].contains(&call.number);
    if protects { start..start.saturating_add(length) } else { 0..0 }
}

/// Refuses a rank that has just loaded unknown code, whose constructors no gate could stop. It had `old` files, and asked for that at `root`.
pub fn after_loading_in_rank(old: usize, root: usize) {
    files::unknown_among_new(old, root).filter(|_| !is_only_rank()).inspect(|code| strict::refuse(code));
}

fn is_only_rank() -> bool {
    runtime::welcome().job.mode == Mode::Ranks(1)
}

/// To be called before the program's exit handlers run.
pub fn note_exit() {
    IS_EXITING.set(true);
}

/// Unseals the generated code that a system call may write to or map anew, since the kernel raises no fault.
pub fn before_system_call(call: SystemCall) {
    if !gates::has_sealed() || !in_program() || runtime::inside() {
        return;
    }
    let bytes = |start: usize, length| start..start.saturating_add(length);
    let mapping = bytes(call.arguments[0], call.arguments[1]);
    match call.number {
        libc::SYS_mmap | libc::SYS_munmap | libc::SYS_mremap => {
            gates::unseal(mapping.clone());
            gates::forget_sealings(mapping);
        }
        libc::SYS_mprotect | libc::SYS_pkey_mprotect | libc::SYS_madvise => gates::unseal(mapping),
        _ => call.described().for_each(|(argument, value)| match argument {
            Argument::Pointer(Use::Fills(length) | Use::Updates(length, _)) => {
                gates::unseal(bytes(value, length))
            }
            Argument::Pointer(Use::Scatters(_)) | Argument::Messages { receives: true, .. } => {
                gates::unseal(0..isize::MAX as usize)
            }
            Argument::Unknown => gates::unseal(bytes(value, PAGE_SIZE)),
            _ => {}
        }),
    }
}

/// Has `make` make a thread's system call, and closes what that may have made executable.
pub fn around_system_call(call: SystemCall, make: impl FnOnce(SystemCall) -> Emulated) -> Emulated {
    if !may_add_code(call) || !in_program() || is_child() {
        return make(call);
    } else if let protected = protected_by(call)
        && !protected.is_empty()
    {
        generated::note_protection(protected);
    }
    if strict::is_complete() {
        return make(call);
    }
    let result = make(call).unwrap_or_else(|| call.make_staged());
    gates::note_generated();
    if !company::is_surely_absent() {
        gates::close_all();
    }
    Some(result)
}

/// Sees to a fault at a closed gate, so that the thread can go on. False for any other.
pub fn serve(address: usize, context: &mut ucontext_t) -> bool {
    let register = |name| context.uc_mcontext.gregs[name as usize];
    if register(REG_ERR) & STORE != 0 {
        return gates::has_sealed() && gates::admit_store(register(REG_RIP) as usize, address);
    } else if register(REG_ERR) & FETCH != 0 && reentry::serve(address) {
        return true;
    }
    let Some(gate) = (register(REG_ERR) & FETCH != 0).then(|| gates::at(address)).flatten() else {
        return false;
    };
    let (next, stack) = (register(REG_RIP) as usize, register(REG_RSP) as *const usize);
    let is_no_worker = is_child() || !runtime::joined();
    let is_generated = matches!(gate.code, Some(Unknown::Generated | Unknown::GeneratedAtomic));
    let mut code = gate.code.as_ref();
    if is_no_worker {
        gates::open(address);
        return true;
    } else if is_generated && gates::open_if_loaded(address) {
        if !ACTIVE.get() {
            survey();
        }
        return true;
    } else if code == Some(&Unknown::GeneratedAtomic) && !generated::has_atomic(next, address) {
        if gates::open_harmless(address) {
            return true;
        }
        code = Some(&Unknown::GeneratedAmongData);
    }
    match code {
        Some(_) if is_generated && trampolines::step_over(context) => {}
        // SAFETY: that is the thread's stack.
        Some(_) if is_taken_down_by(|| unsafe { stack.read_unaligned() }) => gates::open(address),
        Some(code) if !ACTIVE.get() => strict::refuse(code),
        Some(_) if company::is_surely_absent() => gates::open(address),
        Some(code) if !may_call() => {
            // The runtime has called it, or a handler that has interrupted the runtime.
            strict::owe(code.clone());
            gates::open(address);
            if IS_PROGRAMS.get() {
                runtime::interrupts::serve_soon();
            }
        }
        Some(_) if company::is_absent() => gates::open_unless_closed_since(&gate, address),
        Some(code) => {
            strict::turn(code);
            gates::open(address);
        }
        None => {
            company::join();
            survey();
        }
    }
    true
}

fn may_call() -> bool {
    in_program() && (!runtime::in_handler() || runtime::handlers::may_call())
}

/// Whether a file is only being made to run its destructors, as even one that was never used is. `caller` gives the return address.
/// The loader calls constructors too, which may run only while the regions are closed.
fn is_taken_down_by(caller: impl FnOnce() -> usize) -> bool {
    let is_loaders = |caller| runtime::privately(image::loaders_code).contains(&caller);
    if IS_EXITING.get() {
        !files::is_marked_at(caller())
    } else {
        !ACTIVE.get() && !loading::is_released() && is_loaders(caller())
    }
}
