//! Keeps the runtime's thread-local variables away from the loader.
//!
//! A library finds those by calling `__tls_get_addr`. After any `dlopen`, that updates the calling thread's vector of modules, with
//! `malloc` and `free`. The runtime's signal handlers may have interrupted either, and in a copy of a process nothing can be allocated
//! at first. The compiler's initial-exec model would avoid the call, but stable Rust lacks it, and `dlopen` could then not load this library.
//!
//! Why it is safe. The data of a library that was loaded with the executable lies at one distance from every thread's record.

use super::objects;
use std::arch::asm;
use std::sync::OnceLock;

/// The loader's name for a thread-local variable.
#[repr(C)]
pub struct Index {
    pub module: usize,
    pub offset: usize,
}

type Finder = unsafe extern "C" fn(&Index) -> *mut u8;

unsafe extern "C" {
    /// Where the calling thread has that variable.
    pub fn __tls_get_addr(index: &Index) -> *mut u8;
}

struct Block {
    module: usize,
    /// How far it begins below a thread's record.
    distance: usize,
    loaders: Finder,
}

static OWN: OnceLock<Block> = OnceLock::new();

/// The address of libc's record of the calling thread.
pub fn own_record() -> usize {
    let record;
    // SAFETY: the first word of a thread's record is its address.
    unsafe { asm!("mov {}, fs:0", out(reg) record, options(nostack, readonly)) };
    record
}

/// Has this library find its thread-local variables by itself from now on.
///
/// # Safety
/// It must have been loaded with the executable.
pub unsafe fn use_static_tls() {
    let ours = objects().into_iter().find(|object| object.is_this_library()).expect("this code is loaded");
    // SAFETY: the module is loaded.
    let start = unsafe { __tls_get_addr(&Index { module: ours.module, offset: 0 }) };
    OWN.get_or_init(|| Block {
        module: ours.module,
        distance: own_record().wrapping_sub(start.addr()),
        loaders: __tls_get_addr,
    });
    // SAFETY: it gives what the loader's would.
    unsafe { ours.rebind(|name| (name == c"__tls_get_addr").then_some(find as Finder as usize)) };
}

unsafe extern "C" fn find(index: &Index) -> *mut u8 {
    let own = OWN.get().expect("it is set before this is bound");
    if index.module == own.module {
        (own_record().wrapping_sub(own.distance) + index.offset) as *mut u8
    } else {
        // SAFETY: the caller's promise.
        unsafe { (own.loaders)(index) }
    }
}
