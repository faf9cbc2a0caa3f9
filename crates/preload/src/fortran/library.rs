//! libgfortran's own functions, and what it takes for a deputy to run them: nothing that they use may be shared.

use super::copies::{self, MAX_COPIES};
use crate::base::context::{Flag, is_deputy};
use crate::base::image::{self, Object};
use crate::base::interposers::interposers;
use crate::base::program;
use crate::heap::malloc;
use crate::restart::{self, aliases};
use libc::{c_char, c_int};
use lockclock::runtime;
use serde::{Deserialize, Serialize};
use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// All that is used here takes at most four integers or pointers.
pub type Real = unsafe extern "C" fn(usize, usize, usize, usize) -> usize;

/// One of libgfortran's functions.
pub struct Function {
    pub name: &'static CStr,
    /// In each of the [`copies`], or zero.
    addresses: [AtomicUsize; MAX_COPIES],
}

/// How an RPC names one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reference {
    function: usize,
    /// Where the caller's copy is loaded.
    copy: Option<usize>,
}

/// The [`Function`] of this name.
macro_rules! function {
    ($name:ident) => {{
        use $crate::fortran::library::Function;
        static FUNCTION: Function = Function::new(concat!(stringify!($name), "\0"));
        &FUNCTION
    }};
}
pub(super) use function;

/// Stands in for the library's functions. A line gives some names, their result, and what is done with the [`Function`] and
/// its arguments. That is unsafe code, and may rely on just what the function asks of its caller.
macro_rules! procedures {
    ($([$($name:ident),+ $(,)?] -> $result:ty = $serve:expr;)*) => {$($(
        const _: () = {
            #[allow(unused_unsafe, clippy::macro_metavars_in_unsafe, reason = "a line uses what it needs")]
            unsafe extern "C" fn called(first: usize, second: usize, third: usize, fourth: usize, caller: usize) -> $result {
                $crate::fortran::copies::choose_for(caller);
                // SAFETY: our caller has promised what libgfortran's function asks.
                let serve: fn(&'static Function, [usize; 4]) -> $result = unsafe { $serve };
                serve($crate::fortran::library::function!($name), [first, second, third, fourth])
            }
            $crate::base::interposers::with_caller! { fn $name(usize, usize, usize, usize) -> $result = called, "r8"; }
        };
    )+)*};
}
pub(super) use procedures;

impl Function {
    /// `name` ends with a zero byte.
    pub const fn new(name: &'static str) -> Self {
        let Ok(name) = CStr::from_bytes_with_nul(name.as_bytes()) else { panic!("not a C string") };
        Self { name, addresses: [const { AtomicUsize::new(0) }; MAX_COPIES] }
    }

    pub fn reference(&'static self) -> Reference {
        Reference { function: std::ptr::from_ref(self).expose_provenance(), copy: copies::chosen_base() }
    }

    /// Calls it so that what it allocates, such as a unit, is private to the process.
    ///
    /// # Safety
    /// As the function asks.
    pub unsafe fn call(&self, [first, second, third, fourth]: [usize; 4]) -> usize {
        // SAFETY: the caller's promise.
        malloc::unshared(|| unsafe { self.get()(first, second, third, fourth) })
    }

    pub fn get(&self) -> Real {
        self.find().unwrap_or_else(|| runtime::fatal(format_args!("libgfortran has no {:?}", self.name)))
    }

    fn find(&self) -> Option<Real> {
        self.find_in(copies::chosen()?)
    }

    /// A deputy cannot ask the loader, since `dlopen` reads `environ`, which may lie on one of the executable's shared pages.
    fn find_in(&self, (index, library): (usize, &Object)) -> Option<Real> {
        if self.addresses[index].load(Relaxed) == 0 {
            runtime::privately(|| {
                prepare(index, library);
                self.addresses[index].store(library.symbol(self.name).unwrap_or(0), Relaxed);
            });
        }
        // SAFETY: it is zero, or that of such a function.
        unsafe { std::mem::transmute::<usize, Option<Real>>(self.addresses[index].load(Relaxed)) }
    }
}

impl Reference {
    /// For a deputy. `None` unless the library is of the version whose parameters are known.
    pub fn find(self) -> Option<Real> {
        copies::choose_at(self.copy);
        copies::chosen().filter(|(_, library)| {
            library.name.to_string_lossy().contains(".so.5") || library.symbol(c"GFORTRAN_8").is_some()
        })?;
        // SAFETY: it is a static's address, which is the same in every worker.
        unsafe { &*(self.function as *const Function) }.find()
    }
}

/// To be called before a copy's first use.
fn prepare(index: usize, library: &Object) {
    static ARE_PREPARED: [Flag; MAX_COPIES] = [const { Flag::new() }; MAX_COPIES];
    if !ARE_PREPARED[index].get() {
        use_own_streams(library);
        image::bypass_stubs_of(library);
        if restart::is_active() {
            show_old_inodes(library);
        }
        ARE_PREPARED[index].set(true);
    }
}

/// The library flushes C's stream before it uses a standard unit. If the executable names that variable, it lies on a shared page.
fn use_own_streams(library: &Object) {
    let libc = image::objects().into_iter().find(|object| object.link_name() == b"libc.so.6");
    let find =
        |name| libc.as_ref().filter(|_| [c"stdin", c"stdout", c"stderr"].contains(&name))?.symbol(name);
    // SAFETY: libc's own variables still lead to the standard streams.
    unsafe { library.rebind(find) };
}

/// See [`aliases`].
fn show_old_inodes(library: &Object) {
    /// # Safety
    /// If the call has succeeded, it has filled `status`.
    unsafe fn renumber(result: c_int, status: *mut libc::stat) -> c_int {
        if result == 0 {
            // SAFETY: the caller's promise.
            let status = unsafe { &mut *status };
            (status.st_dev, status.st_ino) = aliases::shown((status.st_dev, status.st_ino));
        }
        result
    }
    unsafe extern "C" fn stat(path: *const c_char, status: *mut libc::stat) -> c_int {
        // SAFETY: the library has promised what that asks.
        unsafe { renumber(libc::stat(path, status), status) }
    }
    unsafe extern "C" fn fstat(file: c_int, status: *mut libc::stat) -> c_int {
        // SAFETY: likewise.
        unsafe { renumber(libc::fstat(file, status), status) }
    }
    let find = |name: &CStr| match name.to_bytes() {
        b"stat" | b"stat64" => Some((stat as *const ()).addr()),
        b"fstat" | b"fstat64" => Some((fstat as *const ()).addr()),
        _ => None,
    };
    // SAFETY: each does what libc's does.
    unsafe { library.rebind(find) };
}

/// The library's destructors, which close the units. The loader would run them while other threads still use those.
fn withheld_destructors() -> &'static [unsafe extern "C" fn()] {
    static WITHHELD: OnceLock<Vec<unsafe extern "C" fn()>> = OnceLock::new();
    WITHHELD.get_or_init(|| copies::loaded().flat_map(|library| library.withhold_destructors()).collect())
}

/// To be called as `exit` begins. The units then stay open until [`close_units`].
pub fn keep_units_open() {
    runtime::privately(withheld_destructors);
}

/// Closes every unit, as the library does when its process calls `exit`. It is called once, when no thread uses one any more.
pub fn close_units() {
    // SAFETY: nothing else runs them.
    runtime::privately(|| withheld_destructors().iter().for_each(|destroy| unsafe { destroy() }));
}

/// Flushes the units that the program has numbered itself, while threads may be using them.
pub fn flush_units() {
    for flush in copies::in_use().filter_map(|copy| function!(_gfortran_flush_i4).find_in(copy)) {
        // SAFETY: no unit stands for all of them.
        unsafe { flush(0, 0, 0, 0) };
    }
}

interposers! {
    /// The library looks for the folder of scratch files. The environment is shared, so a deputy is shown the first one.
    fn [secure_getenv](name: *const c_char) -> *const c_char where is_deputy() => {
        program::first_variable(CStr::from_ptr(name).to_bytes()).map_or(std::ptr::null(), CStr::as_ptr)
    };
}
