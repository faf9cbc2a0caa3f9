//! OpenBLAS and MKL run in the thread that calls them, and each thread has its own globals of theirs.
//!
//! Those hold pools of work buffers, counters and spin locks. Were they shared, every call would take a lock of the job's, and fetch a
//! buffer from another machine. The libraries' own threads wait for each other by plain loads, so they get none.
//!
//! Why it is safe. The rest of those globals are tables, which each thread fills alike, and settings. One that could change a result is
//! passed on in the environment, where MKL also looks for it, or else stops the job. The one object that threads change at once is the
//! plan of a transform, whose work buffer has a spin lock. MKL gives that up by a plain store, so its functions for such locks are replaced.

use super::first_calls;
use crate::atomics::{self, Order, Word};
use crate::base::image::{self, Definition, Object};
use crate::base::stop;
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::call::Operation;
use std::ffi::{CStr, CString};

/// MKL's number for its threading layer that has no threads.
const SEQUENTIAL: c_int = 1;
/// Its names for the code that gives the same rounding on every processor, by their numbers.
const BRANCHES: [&str; 15] = [
    "OFF",
    "BRANCH_OFF",
    "AUTO",
    "COMPATIBLE",
    "SSE2",
    "",
    "SSSE3",
    "SSE4_1",
    "SSE4_2",
    "AVX",
    "AVX2",
    "",
    "AVX512",
    "",
    "AVX512_E1",
];
const STRICT: c_int = 0x10000;

/// Whether this file, which has that path, is a part of either.
pub fn is_one(path: &[u8], library: &Object) -> bool {
    let is_its_own = |(name, _): (&CStr, _)| name.to_string_lossy().contains("openblas_set_num_threads");
    library.is_mkl()
        || String::from_utf8_lossy(image::file_name(path)).contains("openblas")
            && library.functions().any(is_its_own)
}

/// Binds the imports of a file, if it is one of those.
pub fn bind_library(library: &Object) {
    let stand_in = |name: &CStr| {
        Some(match name.to_bytes() {
            // OpenBLAS's build for OpenMP takes its number of threads from there, whatever the environment says.
            b"omp_get_max_threads" => answer::<1> as *const (),
            b"mkl_serv_lock" => lock as _,
            b"mkl_serv_trylock" => try_lock as _,
            b"mkl_serv_unlock" => unlock as _,
            _ => return None,
        })
    };
    if is_one(library.link_name(), library) {
        // SAFETY: each takes the arguments of the function that it stands in for.
        unsafe { library.rebind(|name| Some(stand_in(name)?.addr())) };
    }
}

/// Binds those by which a file of the program's would change the settings of one thread's copy, or use a plan that another's has made.
pub fn bind_caller(file: &Object) {
    let find = |name| {
        // A program may import one weakly, to find out whether it has the library.
        let is_librarys =
            || file.names().any(|it| it == (name, Definition::None)) && original(name).is_some();
        match stand_in(name) {
            Some(function) => is_librarys().then(|| function.addr()),
            None => (uses_plan(name) && is_librarys()).then(|| first_calls::stub(name, prepare_for_plans)),
        }
    };
    // SAFETY: each takes the arguments of the function that it stands in for, or looks at none.
    unsafe { file.rebind(find) };
}

/// MKL has FFTW's functions too.
fn uses_plan(name: &CStr) -> bool {
    let name = name.to_string_lossy().to_lowercase().replace('_', "");
    ["dfticompute", "dfticopy", "dftifree"].iter().any(|start| name.starts_with(start))
        || name.contains("fftw") && (name.contains("execute") || name.contains("destroyplan"))
}

/// A thread's copy of MKL learns how to allocate for a transform only when it makes a plan itself.
fn prepare_for_plans(name: &CStr) -> usize {
    const DOUBLE: usize = 36;
    const COMPLEX: usize = 32;
    let mut plan = 0usize;
    for step in [c"DftiCreateDescriptor", c"DftiCommitDescriptor", c"DftiFreeDescriptor"] {
        call_original(step, [(&raw mut plan).expose_provenance(), DOUBLE, COMPLEX, 1, 1024]);
    }
    original(name).expect("it was there when its caller was bound")
}

unsafe extern "C" fn try_lock(word: usize) -> c_int {
    let take = Operation::CompareSwap { expected: 0, new: 1 };
    // SAFETY: MKL's locks are `int`s.
    (atomics::update(
        unsafe { Word::new(word, size_of::<c_int>()) },
        Order::SEQ_CST,
        (try_lock as *const ()).addr(),
        take,
    ) == 0)
        .into()
}

unsafe extern "C" fn lock(word: usize) {
    // SAFETY: the same.
    while unsafe { try_lock(word) } == 0 {
        rustix::thread::sched_yield();
    }
}

unsafe extern "C" fn unlock(word: usize) {
    // SAFETY: the same.
    atomics::store(
        unsafe { Word::new(word, size_of::<c_int>()) },
        0,
        Order::SEQ_CST,
        (unlock as *const ()).addr(),
    );
}

/// The names in one case are Fortran's, which passes references.
fn stand_in(name: &CStr) -> Option<*const ()> {
    extern "C" fn set_interface_for_fortran(layer: &c_int) -> c_int {
        set_interface(*layer)
    }
    extern "C" fn set_branch_for_fortran(branch: &c_int) -> c_int {
        set_branch(*branch)
    }
    Some(match name.to_str().ok()?.trim_end_matches('_') {
        "openblas_set_num_threads" | "goto_set_num_threads" => answer::<0> as _,
        "MKL_Set_Num_Threads" | "mkl_set_num_threads" => answer::<0> as _,
        "MKL_Set_Num_Threads_Local" | "mkl_set_num_threads_local" => answer::<0> as _,
        "MKL_Domain_Set_Num_Threads" | "mkl_domain_set_num_threads" => answer::<1> as _,
        "MKL_Set_Threading_Layer" | "mkl_set_threading_layer" => answer::<SEQUENTIAL> as _,
        // This says that it has had no effect.
        "MKL_Enable_Instructions" | "mkl_enable_instructions" => answer::<0> as _,
        "MKL_Set_Interface_Layer" => set_interface as _,
        "mkl_set_interface_layer" => set_interface_for_fortran as _,
        "MKL_CBWR_Set" => set_branch as _,
        "mkl_cbwr_set" => set_branch_for_fortran as _,
        "mkl_set_xerbla" | "mkl_set_progress" | "mkl_set_pardiso_pivot" => refuse_callback as _,
        "vslRegisterBrng" | "vslregisterbrng" => refuse_callback as _,
        _ => return None,
    })
}

/// Where a function is, if the first file to define it is one of those.
fn original(name: &CStr) -> Option<usize> {
    let files = runtime::privately(image::objects);
    let (file, address) = files.iter().find_map(|file| Some((file, file.symbol(name)?)))?;
    is_one(file.link_name(), file).then_some(address)
}

fn call_original(name: &CStr, [a, b, c, d, e]: [usize; 5]) -> c_int {
    let address = original(name).expect("MKL has it");
    // SAFETY: each function that is named here takes some of those integers.
    unsafe { std::mem::transmute::<usize, unsafe extern "C" fn(usize, ...) -> c_int>(address)(a, b, c, d, e) }
}

fn pass_on(variable: &CStr, value: String) {
    // SAFETY: both are C strings.
    unsafe { libc::setenv(variable.as_ptr(), CString::new(value).expect("it has no zero byte").as_ptr(), 1) };
}

extern "C" fn answer<const ANSWER: c_int>() -> c_int {
    ANSWER
}

extern "C" fn set_interface(wanted: c_int) -> c_int {
    let layer = call_original(c"MKL_Set_Interface_Layer", [wanted as usize; 5]);
    if let Some(&name) = ["LP64", "ILP64", "GNU,LP64", "GNU,ILP64"].get(layer as usize) {
        pass_on(c"MKL_INTERFACE_LAYER", name.into());
    }
    layer
}

extern "C" fn set_branch(branch: c_int) -> c_int {
    let status = call_original(c"MKL_CBWR_Set", [branch as usize; 5]);
    match BRANCHES.get((branch & !STRICT) as usize).filter(|name| !name.is_empty()) {
        _ if status != 0 => {}
        Some(name) => {
            pass_on(c"MKL_CBWR", format!("{name}{}", if branch & STRICT == 0 { "" } else { ",STRICT" }))
        }
        None => stop(format_args!(
            "gave mkl_cbwr_set a branch that cannot be passed on to other threads; set MKL_CBWR instead"
        )),
    }
    status
}

extern "C" fn refuse_callback() {
    stop(format_args!(
        "gave MKL a function to call, which other threads' copies of MKL would not know; define xerbla, mkl_progress or \
         mkl_pardiso_pivot instead, or link MKL statically"
    ));
}
