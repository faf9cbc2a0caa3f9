//! From 3.13 on, only one thread may be in Python. The others would enter its lists under locks of one atomic byte, which have no traps, and
//! wait for each other without its global lock, in lists that run through their stacks.
//!
//! Python's own threads are refused as they are created. Any other enters by one of [`ENTRIES`], whose first byte traps in every process but
//! `main`'s. So it does not matter how the caller has found that function.

use super::first_calls;
use crate::base::context::{MAIN, ProcessWide, me};
use crate::base::image::{self, Object};
use crate::base::stop;
use libc::{REG_RIP, ucontext_t};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::CStr;

const FIRST_VERSION: u64 = 0x030D_0000;
/// The functions that give a thread its state in the interpreter.
const ENTRIES: [&CStr; 2] = [c"PyGILState_Ensure", c"PyThreadState_New"];
const HLT: u8 = 0xF4;

#[derive(Clone, Copy)]
struct Trap {
    name: &'static CStr,
    site: usize,
    first_byte: u8,
    stub: usize,
}

static TRAPS: ProcessWide<Vec<Trap>> = ProcessWide::new(Vec::new());

fn is_newer(file: &Object) -> bool {
    // SAFETY: the interpreter has defined it as an `unsigned long`, since 3.11.
    file.symbol(c"Py_Version").is_some_and(|version| unsafe { *(version as *const u64) } >= FIRST_VERSION)
}

/// Stops the job if a new thread with this routine would be one of that interpreter's.
pub fn refuse_thread(routine: usize) {
    if image::around(routine).is_some_and(|file| file.is_interpreter_at(routine) && is_newer(&file)) {
        stop(format_args!(
            "started a thread of Python 3.13 or later, whose own locks cannot work across machines; use Python 3.12 or earlier, \
             or leave the threads to OpenMP code that does not call Python"
        ));
    }
}

/// To be told once of each file of a thread's, after its atomics have their traps.
pub fn guard(file: &Object) {
    if me() != MAIN && file.is_python() && is_newer(file) {
        for (name, site) in ENTRIES.into_iter().filter_map(|name| Some((name, file.symbol(name)?))) {
            let trap =
                Trap { name, site, first_byte: replace(site, HLT), stub: first_calls::stub(name, admit) };
            TRAPS.with(|traps| traps.push(trap));
        }
    }
}

fn replace(site: usize, byte: u8) -> u8 {
    let (page, usual) = (site / PAGE_SIZE * PAGE_SIZE, MprotectFlags::READ | MprotectFlags::EXEC);
    // SAFETY: it is the first byte of a function, and the page gets back what code has.
    unsafe {
        mprotect(page as _, PAGE_SIZE, usual | MprotectFlags::WRITE).expect("code can be given traps");
        let old = (site as *mut u8).replace(byte);
        mprotect(page as _, PAGE_SIZE, usual).expect("it had that");
        old
    }
}

fn find(is_it: impl Fn(&Trap) -> bool) -> Option<Trap> {
    TRAPS.with(|traps| traps.iter().copied().find(is_it))
}

/// For the handler of faults: sends a call that has met such a trap to [`admit`]. False for any other.
pub fn serve(context: &mut ucontext_t) -> bool {
    let next = &mut context.uc_mcontext.gregs[REG_RIP as usize];
    let site = *next as usize;
    find(|trap| trap.site == site).map(|trap| *next = trap.stub as i64).is_some()
}

/// A thread that has a state already has initialised the interpreter itself.
fn admit(name: &CStr) -> usize {
    let trap = find(|trap| trap.name == name).expect("it has led here");
    let state = runtime::privately(|| image::around(trap.site)?.symbol(c"PyGILState_GetThisThreadState"));
    // SAFETY: that function takes nothing, and may be called by any thread.
    if state.is_none_or(|it| unsafe { std::mem::transmute::<usize, extern "C" fn() -> usize>(it)() } == 0) {
        stop(format_args!(
            "entered Python 3.13 or later as a second thread, by {}, as a callback or Cython's prange does, but that interpreter's own \
             locks cannot work across machines; use Python 3.12 or earlier",
            name.to_string_lossy()
        ));
    }
    replace(trap.site, trap.first_byte);
    trap.site
}
