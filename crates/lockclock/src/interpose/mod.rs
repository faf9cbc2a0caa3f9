//! Functions that stand in for libc's, in any program that links this crate, and the means to write more.
//!
//! Each does exactly what libc's does until the process joins a job, and after that for private memory.

mod exec;
mod files;
mod foreign;
pub mod hand_overs;
pub mod kernel_locks;
mod locked_files;
mod messages;
pub mod rebind;
mod signals;
mod stage;
mod successors;
pub mod upkeep;

pub(crate) use foreign::guard_locks;
pub use messages::Messages;
pub use stage::{Stage, Use, Written};
pub use successors::next_definition;

use libc::{c_int, c_void};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicIsize, AtomicPtr, Ordering::Relaxed};

thread_local! {
    /// Whether this thread's system calls are trapped, and given private copies there if the kernel is to see them.
    pub static IS_STAGED_BELOW: Cell<bool> = const { Cell::new(false) };
}

/// libc's own function of that name, as a pointer: `next!(fn close(c_int) -> c_int)`.
///
/// Parameters may have names. Whoever calls the pointer answers for the signature.
#[macro_export]
macro_rules! next {
    (fn $name:ident($($parameter:ident: $type:ty),+ $(,)?) $(-> $result:ty)?) => {
        $crate::next!(fn $name($($type),+) $(-> $result)?)
    };
    (fn $name:ident($($type:ty),* $(,)?) $(-> $result:ty)?) => {{
        static NEXT: $crate::interpose::Next = $crate::interpose::Next::new(concat!(stringify!($name), "\0"));
        let address = NEXT.address();
        #[allow(unused_unsafe)]
        // SAFETY: the address is a function's, and calling it is unsafe in its turn.
        unsafe { ::std::mem::transmute::<*mut ::std::ffi::c_void, unsafe extern "C" fn($($type),*) $(-> $result)?>(address) }
    }};
}

/// Stands in for functions whose pointers the kernel follows. Each such parameter names its [`Use`]. Two expressions and an arrow may
/// come first, to be run before and after each call.
///
/// ```text
/// staged! { fn [read, __read](fd: c_int, buffer: *mut c_void => Fills(count), count: usize) -> isize; }
/// ```
#[macro_export]
macro_rules! staged {
    ($(fn [$($name:ident),+] $parameters:tt -> $result:ty;)*) => {
        $($($crate::staged!(@one $name $parameters $result, (), ());)+)*
    };
    ($before:expr, $after:expr => $(fn [$($name:ident),+] $parameters:tt -> $result:ty;)*) => {
        $($($crate::staged!(@one $name $parameters $result, $before, $after);)+)*
    };
    (@one $name:ident ($($parameter:ident: $type:ty $(=> $use:expr)?),* $(,)?) $result:ty, $before:expr, $after:expr) => {
        #[unsafe(no_mangle)]
        #[inline(never)]
        #[allow(clippy::macro_metavars_in_unsafe, reason = "a length may have to be read through a pointer")]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            #[allow(unused_imports, reason = "few functions update a buffer")]
            use $crate::interpose::{Use::*, Written::*};
            let real = $crate::next!(fn $name($($type),*) -> $result);
            let mut stage = $crate::interpose::Stage::default();
            // SAFETY: the caller owes libc's function pointers that are good for these uses.
            unsafe {
                if $crate::interpose::IS_STAGED_BELOW.get() {
                    return real($($parameter),*);
                }
                let () = $before;
                let result = real($({
                    $(let $parameter = stage.lend($parameter as *mut u8, $use) as $type;)?
                    $parameter
                }),*);
                stage.finish(result as isize);
                let () = $after;
                result
            }
        }
    };
}

/// Where libc has the functions whose names the program's files have too. libc's table of symbols may no longer say.
pub static BEYOND_NAMESAKES: OnceLock<BTreeMap<&CStr, usize>> = OnceLock::new();

/// Looks one of those up.
pub fn beyond_namesakes(name: &CStr) -> Option<usize> {
    BEYOND_NAMESAKES.get()?.get(name).copied()
}

/// The definition of a symbol that comes after ours, looked up once.
pub struct Next {
    name: &'static CStr,
    address: AtomicPtr<c_void>,
}

impl Next {
    /// `name` ends with a zero byte.
    pub const fn new(name: &'static str) -> Self {
        let Ok(name) = CStr::from_bytes_with_nul(name.as_bytes()) else { panic!("not a C string") };
        Self { name, address: AtomicPtr::new(std::ptr::null_mut()) }
    }

    /// Its name.
    pub fn name(&self) -> &'static CStr {
        self.name
    }

    /// Where libc has it.
    #[inline]
    pub fn address(&self) -> *mut c_void {
        self.found_by(|_| crate::runtime::privately(|| keeping_dlerror(|| self.look_up())))
    }

    /// Where `find` says that it is. That is asked until it gives something other than null.
    #[inline]
    pub fn found_by(&self, find: impl FnOnce(&CStr) -> *mut c_void) -> *mut c_void {
        let mut address = self.address.load(Relaxed);
        if address.is_null() {
            address = find(self.name);
            self.address.store(address, Relaxed);
        }
        address
    }

    #[cold]
    fn look_up(&self) -> *mut c_void {
        if let Some(address) = beyond_namesakes(self.name) {
            return address as *mut c_void;
        }
        let address = next_definition(self.name);
        // If only a library needs this one, it may come after libc.
        let address = if address.is_null() { in_libc(self.name) } else { address };
        if address.is_null() {
            crate::runtime::fatal(format_args!("this libc has no {:?}", self.name));
        }
        address
    }
}

/// Runs `work`, which asks the loader something. That would clear what `dlerror` has yet to tell the program, and free what it has told.
pub fn keeping_dlerror<T>(work: impl FnOnce() -> T) -> T {
    const UNKNOWN: isize = 0;
    const ABSENT: isize = 1;
    /// How far from a thread's `errno` glibc has its pointer to that, since 2.34.
    static OFFSET: AtomicIsize = AtomicIsize::new(UNKNOWN);
    // SAFETY: libc gives every thread an `errno`.
    let errno = unsafe { libc::__errno_location() }.expose_provenance();
    if OFFSET.compare_exchange(UNKNOWN, ABSENT, Relaxed, Relaxed).is_ok() {
        // SAFETY: the name is a C string.
        let found = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"__libc_dlerror_result".as_ptr()) };
        if !found.is_null() {
            OFFSET.store(found.addr().wrapping_sub(errno) as isize, Relaxed);
        }
    }
    let place = match OFFSET.load(Relaxed) {
        UNKNOWN | ABSENT => return work(),
        offset => errno.wrapping_add_signed(offset) as *mut usize,
    };
    // SAFETY: both are libc's thread-local variables, so they lie as far apart in every thread. Null stands for no error.
    let kept = unsafe { place.replace(0) };
    let result = work();
    // SAFETY: as above.
    unsafe { place.write(kept) };
    result
}

/// libc's own definition of a symbol, wherever libc comes in the loader's order. Or null.
pub fn in_libc(name: &CStr) -> *mut c_void {
    unsafe extern "C" {
        static mut environ: *const c_void;
    }
    if let Some(address) = beyond_namesakes(name) {
        return address as *mut c_void;
    }
    // SAFETY: the variable is only loaded, and the name is a C string.
    unsafe {
        // Before libc's constructor has run, `dlopen` would run it, with no environment.
        if (&raw const environ).read().is_null() {
            return libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        }
    }
    let look = |file: &CStr| {
        // SAFETY: both names are C strings, and nothing is loaded.
        unsafe {
            let handle = libc::dlopen(file.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
            (!handle.is_null()).then(|| libc::dlsym(handle, name.as_ptr())).filter(|it| !it.is_null())
        }
    };
    // Before glibc 2.34 the locks are in a file of their own, which needs the other.
    [c"libpthread.so.0", c"libc.so.6"].into_iter().find_map(look).unwrap_or_default()
}

/// Sets `errno`, and gives the -1 that goes with it.
pub fn fail(error: c_int) -> c_int {
    // SAFETY: libc gives every thread an `errno`.
    unsafe { *libc::__errno_location() = error };
    -1
}
