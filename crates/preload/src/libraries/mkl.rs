//! MKL runs in the thread that calls it, and each thread has its own globals of it.
//!
//! Those hold pools of buffers, counters and spin locks. Were they shared, every call would take locks of the job's. MKL's own threads wait
//! for each other by plain loads, so it gets none.
//!
//! Why it is safe. The rest of those globals are tables, which each thread fills alike, and settings. One that could change a result is
//! shown to every thread's MKL as a variable of the environment, or else stops the job. The one object that threads change at once is the
//! plan of a transform, whose work buffer has a spin lock. MKL gives that up by a plain store, so its functions for such locks are replaced.

use super::first_calls;
use crate::atomics;
use crate::base::commons::{Place, Record};
use crate::base::image::{self, Definition, Object};
use crate::base::interposers::route;
use crate::base::stop;
use crate::services::settings;
use libc::{c_char, c_int};
use lockclock::runtime;
use std::arch::naked_asm;
use std::ffi::CStr;

/// What MKL finds in the environment. It may start no threads, nor keep a pool of blocks, one of which another thread might free.
const VARIABLES: [(&CStr, &CStr); 4] = [
    (c"MKL_THREADING_LAYER", c"SEQUENTIAL"),
    (c"MKL_NUM_THREADS", c"1"),
    (c"MKL_DOMAIN_NUM_THREADS", c"MKL_DOMAIN_ALL=1"),
    (c"MKL_DISABLE_FAST_MM", c"1"),
];
/// Its number for that threading layer.
const SEQUENTIAL: c_int = 1;
/// Its names for the code that gives the same rounding on every processor, by their numbers.
const BRANCHES: &str =
    "OFF BRANCH_OFF AUTO COMPATIBLE SSE2 SSE3 SSSE3 SSE4_1 SSE4_2 AVX AVX2 - AVX512 - AVX512_E1 AVX10";
const STRICT: c_int = 0x10000;

/// The variables for what the program may set by a call.
const CHOICES: [&CStr; 2] = [c"MKL_INTERFACE_LAYER", c"MKL_CBWR"];
// SAFETY: zeroes are empty texts, which stand for what has not been set.
static CHOSEN: Record<[[u8; 32]; 2]> = unsafe { Record::at(Place::Mkl) };

/// To be told of each library that the process has loaded.
pub fn take_in(library: &Object) {
    let stand_in = |name: &CStr| {
        Some(match name.to_bytes() {
            b"getenv" | b"secure_getenv" => variable as *const (),
            b"omp_get_max_threads" => answer::<1> as _,
            b"mkl_serv_lock" => lock as _,
            b"mkl_serv_trylock" => try_lock as _,
            b"mkl_serv_unlock" => unlock as _,
            _ => return None,
        })
    };
    if library.is_mkl() {
        // SAFETY: each takes the arguments of the function that it stands in for.
        unsafe { library.rebind(|name| Some(stand_in(name)?.addr())) };
    }
}

/// Binds the imports by which a file of the program's would change the settings of one thread's MKL, or use a plan that another's has made.
pub fn bind_caller(file: &Object) {
    if image::objects().iter().any(Object::is_mkl) {
        let for_plans = |name| {
            (uses_plan(name) && original(name).is_some()).then(|| first_calls::stub(name, prepare_for_plans))
        };
        let is_imported = |name| file.names().any(|it| it == (name, Definition::None));
        // SAFETY: each takes the arguments of the function that it stands in for, or looks at none.
        unsafe { file.rebind(|name| setter(name).or_else(|| for_plans(name)).filter(|_| is_imported(name))) };
    }
}

/// What `dlsym` gives in the place of MKL's function of this name. Any thread may be handed that, which a stub does not allow.
pub fn by_name(name: &CStr) -> Option<usize> {
    const NAMES: [&CStr; 4] =
        [c"DftiComputeForward", c"DftiComputeBackward", c"DftiCopyDescriptor", c"DftiFreeDescriptor"];
    extern "C" fn choose<const INDEX: usize>() -> usize {
        first_calls::stub(NAMES[INDEX], prepare_for_plans)
    }
    #[unsafe(naked)]
    extern "C" fn entry<const INDEX: usize>() {
        naked_asm!("lea r11, [rip + {}]", "jmp {}", sym choose::<INDEX>, sym route)
    }
    let entries: [extern "C" fn(); 4] = [entry::<0>, entry::<1>, entry::<2>, entry::<3>];
    let for_plans = || Some(entries[NAMES.iter().position(|&it| it == name)?] as usize);
    setter(name).or_else(|| for_plans().filter(|_| original(name).is_some()))
}

/// What stands in for MKL's function of this name, if that changes a setting. The names in one case are Fortran's, which passes references.
fn setter(name: &CStr) -> Option<usize> {
    extern "C" fn set_interface_for_fortran(layer: &c_int) -> c_int {
        set_interface(*layer)
    }
    extern "C" fn set_branch_for_fortran(branch: &c_int) -> c_int {
        set_branch(*branch)
    }
    let function: *const () = match name.to_str().ok()?.trim_end_matches('_') {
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
    };
    original(name).and(Some(function.addr()))
}

/// Where a function is, if the first file to define it is one of MKL's.
pub fn original(name: &CStr) -> Option<usize> {
    let files = runtime::privately(image::objects);
    let (file, address) = files.iter().find_map(|file| Some((file, file.symbol(name)?)))?;
    file.is_mkl().then_some(address)
}

fn call_original(name: &CStr, [a, b, c, d, e]: [usize; 5]) -> c_int {
    let address = original(name).expect("MKL has it");
    // SAFETY: each function that is named here takes some of those integers.
    unsafe { std::mem::transmute::<usize, unsafe extern "C" fn(usize, ...) -> c_int>(address)(a, b, c, d, e) }
}

/// MKL has FFTW's functions too. Its trigonometric transforms, its solvers of Helmholtz's equation and its convolutions keep plans of their own.
fn uses_plan(name: &CStr) -> bool {
    let name = name.to_string_lossy().to_lowercase().replace('_', "");
    ["dfticompute", "dfticopy", "dftifree"].iter().any(|start| name.starts_with(start))
        || ["trigtransform", "helmholtz", "sphp", "sphnp"].iter().any(|family| name.contains(family))
        || name.starts_with("vsl")
            && ["convexec", "correxec", "deletetask"].iter().any(|step| name.contains(step))
        || name.contains("fftw") && (name.contains("execute") || name.contains("destroyplan"))
}

/// A thread's MKL learns how to allocate for a transform only when it makes a plan itself.
fn prepare_for_plans(name: &CStr) -> usize {
    const DOUBLE: usize = 36;
    const COMPLEX: usize = 32;
    if original(name).is_none() {
        super::load_all();
    }
    let mut plan = 0usize;
    for step in [c"DftiCreateDescriptor", c"DftiCommitDescriptor", c"DftiFreeDescriptor"] {
        call_original(step, [(&raw mut plan).expose_provenance(), DOUBLE, COMPLEX, 1, 1024]);
    }
    original(name).expect("it was there when its caller was bound")
}

unsafe extern "C" fn try_lock(word: usize) -> c_int {
    // SAFETY: MKL's locks are `int`s.
    (unsafe { atomics::exchange(word, 1, (try_lock as *const ()).addr()) } == 0).into()
}

unsafe extern "C" fn lock(word: usize) {
    // SAFETY: the same.
    while unsafe { try_lock(word) } == 0 {
        rustix::thread::sched_yield();
    }
}

unsafe extern "C" fn unlock(word: usize) {
    // SAFETY: the same.
    unsafe { atomics::exchange(word, 0, (unlock as *const ()).addr()) };
}

unsafe extern "C" fn variable(name: *const c_char) -> *const c_char {
    // SAFETY: it is a C string, and so is each text of the record.
    unsafe {
        let wanted = CStr::from_ptr(name);
        let fixed = VARIABLES.iter().find(|it| it.0 == wanted).map(|it| it.1.as_ptr());
        let chosen = || {
            CHOICES.iter().position(|&it| it == wanted).map(|at| (&raw const (*CHOSEN.pointer())[at]).cast())
        };
        fixed
            .or_else(|| chosen().filter(|&text: &*const c_char| *text != 0))
            .unwrap_or_else(|| settings::getenv(name))
    }
}

/// Shows later threads' MKL a value of one of [`CHOICES`]. The program must set it before any thread computes.
fn pass_on(variable: &CStr, value: &str) {
    let (at, mut text) = (CHOICES.iter().position(|&it| it == variable).expect("it is one"), [0; _]);
    text[..value.len()].copy_from_slice(value.as_bytes());
    CHOSEN.announce(|texts| texts[at] = text);
}

extern "C" fn answer<const ANSWER: c_int>() -> c_int {
    ANSWER
}

extern "C" fn set_interface(wanted: c_int) -> c_int {
    let layer = call_original(c"MKL_Set_Interface_Layer", [wanted as usize; 5]);
    if let Some(name) = ["LP64", "ILP64", "GNU,LP64", "GNU,ILP64"].get(layer as usize) {
        pass_on(c"MKL_INTERFACE_LAYER", name);
    }
    layer
}

extern "C" fn set_branch(branch: c_int) -> c_int {
    let status = call_original(c"MKL_CBWR_Set", [branch as usize; 5]);
    match BRANCHES.split(' ').nth((branch & !STRICT) as usize).filter(|&name| name != "-") {
        _ if status != 0 => {}
        Some(name) => {
            pass_on(c"MKL_CBWR", &format!("{name}{}", if branch & STRICT == 0 { "" } else { ",STRICT" }))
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
