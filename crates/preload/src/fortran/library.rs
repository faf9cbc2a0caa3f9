//! libgfortran's own functions, and what it takes for a deputy to run them: nothing that they use may be shared.

use crate::base::context::is_deputy;
use crate::base::stand_ins::stand_ins;
use crate::base::{image, program};
use crate::heap::malloc;
use libc::{c_char, c_int, locale_t};
use lockclock::{next, runtime};
use std::ffi::{CStr, CString};
use std::sync::OnceLock;

/// All that is used here takes at most four integers or pointers.
pub type Real = unsafe extern "C" fn(usize, usize, usize, usize) -> usize;

/// One of libgfortran's functions.
pub struct Function {
    pub name: &'static str,
    real: OnceLock<Real>,
}

/// The library's name, once it is loaded. A wheel's copy has another, and is not in the loader's global scope.
static LIBRARY: OnceLock<CString> = OnceLock::new();

impl Function {
    pub const fn named(name: &'static str) -> Self {
        Self { name, real: OnceLock::new() }
    }

    /// Calls it so that what it allocates, such as a unit, is private to the process.
    ///
    /// # Safety
    /// As the function asks.
    pub unsafe fn call(&self, [first, second, third, fourth]: [usize; 4]) -> usize {
        // SAFETY: the caller's promise.
        malloc::unshared(|| unsafe { self.get()(first, second, third, fourth) })
    }

    /// The same for one that takes only a block.
    ///
    /// # Safety
    /// As the function asks.
    pub unsafe fn call_on<T>(&self, block: *mut T) {
        // SAFETY: the caller's promise.
        unsafe { self.call([block.addr(), 0, 0, 0]) };
    }

    pub fn get(&self) -> Real {
        *self.real.get_or_init(|| {
            runtime::privately(|| look_up(self.name))
                .unwrap_or_else(|| runtime::fatal(format_args!("libgfortran has no {}", self.name)))
        })
    }
}

fn library() -> Option<&'static CStr> {
    let is_it = |name: &&CStr| name.to_string_lossy().contains("/libgfortran");
    let find = || image::objects().iter().map(image::Object::name).find(is_it).map(CStr::to_owned);
    LIBRARY.get().or_else(|| find().map(|name| LIBRARY.get_or_init(|| name))).map(CString::as_c_str)
}

fn look_up(name: &str) -> Option<Real> {
    let name = CString::new(name).ok()?;
    // SAFETY: both are C strings, and the library is loaded already.
    unsafe {
        let open = next!(fn dlopen(*const c_char, c_int) -> *mut libc::c_void);
        let library = open(library()?.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD).as_mut()?;
        std::mem::transmute::<*mut libc::c_void, Option<Real>>(libc::dlsym(library, name.as_ptr()))
    }
}

/// For a deputy. `None` unless the library is of the version whose parameters are known.
pub fn find(name: &str) -> Option<Real> {
    thread_local! {
        static FOUND: std::cell::RefCell<Vec<(String, Real)>> = const { std::cell::RefCell::new(Vec::new()) };
    }
    FOUND.with_borrow_mut(|found| {
        found.iter().find(|(known, _)| known == name).map(|&(_, real)| real).or_else(|| {
            library().filter(|library| library.to_string_lossy().contains(".so.5"))?;
            look_up(name).inspect(|&real| found.push((name.into(), real)))
        })
    })
}

/// Flushes every unit, as the library would have done had this process called `exit`.
pub fn flush_units() {
    if let Some(flush) = LIBRARY.get().and_then(|_| look_up("_gfortran_flush_i4")) {
        // SAFETY: no unit stands for all of them.
        unsafe { flush(0, 0, 0, 0) };
    }
}

stand_ins! {
    /// The library looks for the folder of scratch files. The environment is shared, so a deputy is shown the first one.
    fn [secure_getenv](name: *const c_char) -> *const c_char where is_deputy() => {
        let name = CStr::from_ptr(name).to_bytes();
        let value = |entry: &'static CStr| entry.to_bytes().strip_prefix(name)?.strip_prefix(b"=");
        program::first_environment().find_map(value).map_or(std::ptr::null(), |value| value.as_ptr().cast())
    };
    /// The library would have libc read the environment, to choose the language of a message.
    fn [newlocale](parts: c_int, name: *const c_char, base: locale_t) -> locale_t as real where is_deputy()
        => real(parts, c"C".as_ptr(), base);
}
