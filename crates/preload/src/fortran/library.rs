//! libgfortran's own functions, and what it takes for a deputy to run them: nothing that they use may be shared.

use crate::base::context::{ACTIVE, is_deputy};
use crate::base::image::{self, Object};
use crate::base::interposers::interposers;
use crate::base::program;
use crate::heap::malloc;
use crate::restart::{self, aliases};
use libc::{c_char, c_int, c_void};
use lockclock::interpose::Next;
use lockclock::{next, runtime};
use serde::{Deserialize, Serialize};
use std::ffi::CStr;
use std::sync::OnceLock;

/// All that is used here takes at most four integers or pointers.
pub type Real = unsafe extern "C" fn(usize, usize, usize, usize) -> usize;

/// One of libgfortran's functions.
pub struct Function(pub Next);

/// How an RPC names one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reference(usize);

/// The [`Function`] of this name.
macro_rules! function {
    ($name:ident) => {{
        use $crate::fortran::library::Function;
        static FUNCTION: Function =
            Function(lockclock::interpose::Next::new(concat!(stringify!($name), "\0")));
        &FUNCTION
    }};
}
pub(super) use function;

/// Stands in for the library's functions. A line gives some names, their result, and what is done with the [`Function`] and
/// its arguments. That is unsafe code, and may rely on just what the function asks of its caller.
macro_rules! procedures {
    ($([$($name:ident),+ $(,)?] -> $result:ty = $serve:expr;)*) => {$($(
        #[unsafe(no_mangle)]
        #[allow(unused_unsafe, clippy::macro_metavars_in_unsafe, reason = "a line uses what it needs")]
        unsafe extern "C" fn $name(first: usize, second: usize, third: usize, fourth: usize) -> $result {
            // SAFETY: our caller has promised what libgfortran's function asks.
            let serve: fn(&'static Function, [usize; 4]) -> $result = unsafe { $serve };
            serve($crate::fortran::library::function!($name), [first, second, third, fourth])
        }
    )+)*};
}
pub(super) use procedures;

/// The library, once it is loaded. A wheel's copy has another name, and is not in the loader's global scope.
static LIBRARY: OnceLock<Object> = OnceLock::new();

impl Function {
    pub fn reference(&'static self) -> Reference {
        Reference(std::ptr::from_ref(self).expose_provenance())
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
        self.find().unwrap_or_else(|| runtime::fatal(format_args!("libgfortran has no {:?}", self.0.name())))
    }

    fn find(&self) -> Option<Real> {
        let address = self.0.found_by(|name| runtime::privately(|| look_up(name)).unwrap_or_default());
        // SAFETY: it is null, or that of such a function.
        unsafe { std::mem::transmute::<*mut c_void, Option<Real>>(address) }
    }
}

impl Reference {
    /// For a deputy. `None` unless the library is of the version whose parameters are known.
    pub fn find(self) -> Option<Real> {
        library().filter(|library| library.name.to_string_lossy().contains(".so.5"))?;
        // SAFETY: it is a static's address, which is the same in every worker.
        unsafe { &*(self.0 as *const Function) }.find()
    }
}

fn library() -> Option<&'static Object> {
    let find = || {
        let copies =
            image::objects().into_iter().filter(|object| object.file_name().starts_with(b"libgfortran"));
        // A wheel brings an old one for its own OpenBLAS, which reads and writes nothing. Another was loaded by a library that needs it.
        let library = copies.min_by_key(|object| !object.file_name().starts_with(b"libgfortran.so"))?;
        keep_loaded(&library);
        use_own_streams(&library);
        image::bypass_stubs_of(&library);
        if restart::is_active() {
            show_old_inodes(&library);
        }
        Some(library)
    };
    LIBRARY.get().or_else(|| find().map(|library| LIBRARY.get_or_init(|| library)))
}

/// Its functions' addresses are kept, so no `dlclose` may unload it. That of a threads program never unloads anything.
fn keep_loaded(library: &Object) {
    if !ACTIVE.get() {
        let open = next!(fn dlopen(*const c_char, c_int) -> *mut c_void);
        // SAFETY: the name is a C string, and the library is loaded already.
        lockclock::interpose::keeping_dlerror(|| unsafe {
            open(library.name.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD)
        });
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

/// A deputy cannot ask the loader, since `dlopen` reads `environ`, which may lie on one of the executable's shared pages.
fn look_up(name: &CStr) -> Option<*mut c_void> {
    Some(library()?.symbol(name)? as *mut c_void)
}

/// The library's destructors, which close the units. The loader would run them while other threads still use those.
fn withheld_destructors() -> &'static [unsafe extern "C" fn()] {
    static WITHHELD: OnceLock<Vec<unsafe extern "C" fn()>> = OnceLock::new();
    WITHHELD.get_or_init(|| {
        let libraries = image::objects().into_iter().filter(|it| it.file_name().starts_with(b"libgfortran"));
        libraries.flat_map(|library| library.withhold_destructors()).collect()
    })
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
    if let Some(flush) = LIBRARY.get().and_then(|_| function!(_gfortran_flush_i4).find()) {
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
