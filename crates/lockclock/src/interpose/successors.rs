//! The functions that glibc has replaced by others of the same name.
//!
//! Before glibc 2.36, `dlsym(RTLD_NEXT)` finds the oldest of those, such as a `realpath` that refuses a null buffer. The list has
//! every function of which glibc 2.34 has two on x86-64.

use libc::{RTLD_NEXT, c_void, dlsym, dlvsym};
use std::ffi::CStr;

/// The old version, the one that programs get now, and the names.
const REPLACED: [(&CStr, &CStr, &str); 12] = [
    (c"GLIBC_2.2.5", c"GLIBC_2.3", "realpath"),
    (
        c"GLIBC_2.2.5",
        c"GLIBC_2.3.2",
        "pthread_cond_broadcast pthread_cond_destroy pthread_cond_init pthread_cond_signal pthread_cond_timedwait pthread_cond_wait",
    ),
    (
        c"GLIBC_2.2.5",
        c"GLIBC_2.3.3",
        "nftw nftw64 timer_create timer_delete timer_getoverrun timer_gettime timer_settime",
    ),
    (c"GLIBC_2.2.5", c"GLIBC_2.3.4", "regexec"),
    (c"GLIBC_2.2.5", c"GLIBC_2.4", "lio_listio lio_listio64"),
    (c"GLIBC_2.2.5", c"GLIBC_2.14", "memcpy"),
    (c"GLIBC_2.2.5", c"GLIBC_2.15", "posix_spawn posix_spawnp"),
    (c"GLIBC_2.2.5", c"GLIBC_2.22", "fmemopen"),
    (c"GLIBC_2.2.5", c"GLIBC_2.27", "glob glob64"),
    (c"GLIBC_2.2.5", c"GLIBC_2.34", "pthread_kill"),
    (
        c"GLIBC_2.3.3",
        c"GLIBC_2.3.4",
        "pthread_attr_getaffinity_np pthread_attr_setaffinity_np pthread_getaffinity_np pthread_setaffinity_np sched_getaffinity \
         sched_setaffinity",
    ),
    (c"GLIBC_2.10", c"GLIBC_2.24", "quick_exit"),
];

/// The definition that comes after this file's, in the version that a program would get. Or null.
pub fn next_definition(name: &CStr) -> *mut c_void {
    let row = REPLACED.iter().find(|(.., names)| names.split(' ').any(|it| it.as_bytes() == name.to_bytes()));
    // SAFETY: all are C strings.
    unsafe {
        let found = dlsym(RTLD_NEXT, name.as_ptr());
        let of = |version: &CStr| dlvsym(RTLD_NEXT, name.as_ptr(), version.as_ptr());
        row.filter(|(old, ..)| of(old) == found)
            .map(|(_, new, _)| of(new))
            .filter(|it| !it.is_null())
            .unwrap_or(found)
    }
}
