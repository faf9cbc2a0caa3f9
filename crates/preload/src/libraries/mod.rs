//! Shared libraries: whose globals the threads share, and how one that a thread has loaded reaches the others.
//!
//! A library's globals are shared as the executable's are, and its constructors run once. The few *private* libraries
//! keep the state of one process, so each worker has its own copy of theirs.
//!
//! A `dlopen` ([`calls`]) puts each new file at an address that no worker uses for anything else, and enters it in the
//! job's [`catalogue`], contents and all. Another worker learns of it by faulting there. It then repeats the call,
//! and its [`loader`] is given those contents and that address. So a worker loads only what it uses, which for the
//! threads of a Python program is one kernel among a hundred modules.

mod bypasses;
mod calls;
mod catalogue;
mod compilers;
mod first_calls;
mod first_values;
mod fortrans_runtime;
mod libffi;
mod libomp;
mod llvmlite;
pub mod loader;
mod mkl;
mod mpi;
pub mod newer_python;
mod openblas;
pub mod python;
pub mod renewal;
pub mod startup;
pub mod statics;
mod thread_data;
mod users;

pub use openblas::before_leaving;

use crate::base::context::{IS_PROGRAMS, Solo, is_alone, is_child};
use crate::base::image::{self, Constructor, Object, is_runtime};
use crate::base::program::{environ, program};
use crate::base::{cores, iostreams, layout, stack, stop};
use crate::services::settings;
use crate::{atomics, heap};
use catalogue::Load;
use libc::{c_int, c_void};
use lockclock::interpose::beyond_namesakes;
use lockclock::runtime;
use lockclock_memory::{PAGE_SIZE, PageBytes};
use openblas::is_openblas;
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ops::Range;

/// This process's handle for each load of the catalogue that it has made or begun.
static HANDLES: Solo<BTreeMap<usize, *mut c_void>> = Solo::new();
/// The extents of the files whose globals this worker shares.
static SHARED_FILES: Solo<Vec<Range<usize>>> = Solo::new();

/// Whether each worker has its own globals of the library at this path. OpenBLAS keeps only a pool of work buffers
/// there. Were that shared, every call would take a lock of the job's, and fetch a buffer from another machine. So it is with [`mkl`].
fn is_private(path: &[u8], library: &Object) -> bool {
    is_runtime(path) || is_openblas(path, library) || library.is_mkl()
}

/// Whether `address` lies in the executable, or in a library whose globals are shared.
pub fn is_programs(address: usize) -> bool {
    SHARED_FILES.with(|files| files.iter().any(|file| file.contains(&address)))
}

/// Stops the job if a new thread could not do the work of `routine`. TBB's threads steal tasks from each other's stacks,
/// and hand them over with plain stores, so sooner or later one would run half a task.
pub fn refuse_thread(routine: usize) {
    if image::around(routine).is_some_and(|library| library.file_name().starts_with(b"libtbb")) {
        let has_numba = image::objects().iter().any(|it| it.file_name().starts_with(b"tbbpool."));
        stop(format_args!(
            "had TBB start threads, which cannot work across machines; {}",
            if has_numba {
                "have Numba use OpenMP, with NUMBA_THREADING_LAYER=omp"
            } else {
                "use OpenMP, or threads of your own"
            }
        ));
    }
    newer_python::refuse_thread(routine);
    refuse_private_routine(routine);
}

/// Stops the job if `routine`, which other threads are about to run, would look for its work in private globals.
/// A runtime's routine, such as that of a `std::thread`, only calls the program's.
pub fn refuse_private_routine(routine: usize) {
    if is_programs(routine) {
        return;
    }
    if let Some(library) = image::around(routine).filter(|library| !is_runtime(library.file_name())) {
        stop(format_args!(
            "had {} start threads, which cannot work, since each thread has its own globals of that library. Call it \
             from your own threads instead, and leave it with one: for OpenBLAS, do not call openblas_set_num_threads",
            library.path().display()
        ));
    }
}

/// Shares a file's globals. Shared memory starts as zeroes, so the first worker to do so writes their values back.
///
/// # Safety
/// Nothing in this process may have used them yet.
unsafe fn share_globals(object: &Object, is_shared_variable: impl Fn(&CStr) -> bool, is_first: bool) {
    crate::trust::label(object);
    bypasses::bind_aliases(object);
    bypasses::bind_openmp(object);
    libomp::bind_unserved(object);
    mkl::bind_caller(object);
    mpi::bind(object);
    heap::wrappers::note_programs(object);
    compilers::set_aside(object);
    for globals in object.globals(is_shared_variable) {
        let start = globals.pages.start;
        let kept = start..if is_first { globals.initialised_end.max(start) } else { start };
        let rest =
            if is_first { kept.end / PAGE_SIZE * PAGE_SIZE } else { globals.pages.end }..globals.pages.end;
        // The loader has run resolvers and `.preinit_array` by now, and they may have stored to globals that began as zeroes.
        // SAFETY: the pages are loaded.
        let pages = stack::resident_pages(&rest)
            .map(|page| (page as *mut PageBytes, unsafe { *(page as *const PageBytes) }));
        let written = Vec::from_iter(pages.filter(|(_, bytes)| *bytes != [0; PAGE_SIZE]));
        // SAFETY: the holes are parts of the file, and the rest is the caller's promise.
        unsafe {
            object.move_loaders_data_from(&globals.pages);
            runtime::keep_private(globals.private_parts);
            stack::share_keeping(globals.pages, kept);
            written.into_iter().for_each(|(page, bytes)| page.write_volatile(bytes));
        }
    }
    SHARED_FILES.with(|files| files.push(object.extent()));
}

/// Makes the libraries that a call of the loader has brought in ready for use, but for their constructors.
fn take_in(arrivals: &[loader::Arrival], mode: c_int, is_first: bool) {
    if mode & libc::RTLD_DEEPBIND != 0 {
        bind_to_interposers(arrivals);
    }
    for arrival in arrivals.iter().filter(|arrival| arrival.constructors.is_some()) {
        // SAFETY: it has just been loaded, and its constructors were withheld.
        unsafe {
            share_globals(&arrival.object, |_| false, is_first);
            thread_data::set_apart(&arrival.object);
        }
        libffi::share_closures(&arrival.object);
        llvmlite::share_code(&arrival.object);
    }
    arrivals.iter().filter(|it| it.constructors.is_none()).for_each(|it| heap::wrappers::bind(&it.object));
    arrivals.iter().for_each(|it| openblas::take_in(&it.object));
    arrivals.iter().for_each(|it| mkl::take_in(&it.object));
    cores::undo_binding();
    arrivals.iter().for_each(|it| settings::note_library(&it.object));
    if iostreams::start() {
        settings::note_cxx();
    }
    if !is_alone() {
        atomics::watch();
        arrivals.iter().for_each(|it| newer_python::guard(&it.object));
        crate::trust::survey();
    }
}

fn construct(constructors: &[Constructor]) {
    let (count, arguments) = program().arguments;
    // SAFETY: the loader would have made these calls.
    constructors.iter().for_each(|construct| unsafe { construct(count, arguments as _, environ) });
}

/// With `RTLD_DEEPBIND` the loader looks among a library's own needs first, and so finds libc's functions ahead of ours.
/// What those libraries define themselves still comes first, as the program has asked.
fn bind_to_interposers(arrivals: &[loader::Arrival]) {
    let ours = image::objects().into_iter().find(Object::is_this_library).expect("this code is loaded");
    let is_their_own =
        |name| arrivals.iter().any(|it| it.constructors.is_some() && it.object.symbol(name).is_some());
    let stand_in =
        |name| ours.symbol(name).filter(|_| !is_their_own(name) && beyond_namesakes(name).is_none());
    for arrival in arrivals {
        // SAFETY: an interposer does what the function of its name does.
        unsafe { arrival.object.rebind(stand_in) };
    }
}

/// Loads the library or the generated code at `address`, if another worker has put one there. False if there is nothing new.
#[inline]
pub fn reach(address: usize) -> bool {
    layout::LIBRARIES.contains(&address) && load_around(address) || llvmlite::reach(address)
}

#[cold]
fn load_around(address: usize) -> bool {
    let may_load = IS_PROGRAMS.get() && runtime::may_fault() && !is_child();
    let is_new = |index: &usize| HANDLES.with(|handles| !handles.contains_key(index));
    may_load && catalogue::load_around(address).filter(is_new).map(handle_of).is_some()
}

/// Makes this process's loader know all that the program has loaded.
pub fn load_all() {
    load_each(|_| true);
}

fn load_each(is_wanted: impl Fn(&Load) -> bool) {
    catalogue::refresh_if_outgrown();
    catalogue::find_all(is_wanted).into_iter().for_each(|index| _ = handle_of(index));
}

/// This process's handle for a load of the catalogue, which it repeats if it has not yet.
fn handle_of(index: usize) -> *mut c_void {
    if let Some(handle) = HANDLES.with(|handles| handles.get(&index).copied()) {
        return handle;
    }
    runtime::holding_handlers(|| {
        HANDLES.with(|handles| handles.insert(index, std::ptr::null_mut()));
        let load = catalogue::get(index);
        let is_lazy = load.request.mode & libc::RTLD_LAZY != 0;
        let handle = repeat(load);
        HANDLES.with(|handles| handles.insert(index, handle));
        if is_lazy {
            // Its functions are bound at their first calls, perhaps to those of a later library.
            load_each(Load::is_global);
        }
        handle
    })
}

fn repeat(load: Load) -> *mut c_void {
    load.needs.iter().for_each(|&earlier| _ = handle_of(earlier));
    let Some((handle, arrivals)) = loader::open(&load.request, load.files) else {
        stop(format_args!("cannot load a library that another thread has loaded: {}", loader::complaint()));
    };
    if let Some(stray) = arrivals.iter().find(|arrival| arrival.new_file.is_some()) {
        stop(format_args!(
            "needs {:?} for a library that another thread loaded without it; install the same libraries on every \
             machine",
            stray.object.path()
        ));
    }
    take_in(&arrivals, load.request.mode, false);
    handle
}
