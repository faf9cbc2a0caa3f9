//! libc's own `dlopen` and its relatives.

use crate::base::image;
use libc::c_void;
use std::ffi::CStr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

pub static DLOPEN: Original = Original::new(c"dlopen");
pub static DLSYM: Original = Original::new(c"dlsym");
pub static DLVSYM: Original = Original::new(c"dlvsym");
pub static DLINFO: Original = Original::new(c"dlinfo");
pub static DLCLOSE: Original = Original::new(c"dlclose");

/// One of libc's functions. It is found in libc's own table of symbols, since asking `dlsym` would lead back here.
pub struct Original(&'static CStr, AtomicUsize);

impl Original {
    const fn new(name: &'static CStr) -> Self {
        Self(name, AtomicUsize::new(0))
    }

    pub fn address(&self) -> usize {
        if self.1.load(Relaxed) == 0 {
            let found = lockclock::runtime::privately(|| {
                let objects = image::objects().into_iter();
                let mut later = objects.skip_while(|object| !object.is_this_library()).skip(1);
                later.find_map(|object| object.symbol(self.0))
            });
            self.1.store(found.expect("libc has it"), Relaxed);
        }
        self.1.load(Relaxed)
    }

    /// # Safety
    /// These must be its arguments.
    pub unsafe fn call(&self, handle: *mut c_void, second: usize, third: usize) -> usize {
        type Function = unsafe extern "C" fn(*mut c_void, usize, usize) -> usize;
        // SAFETY: the caller's promise.
        unsafe { std::mem::transmute::<usize, Function>(self.address())(handle, second, third) }
    }
}
