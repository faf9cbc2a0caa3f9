//! OpenBLAS runs in the thread that calls it, and each thread has its own globals of it.

use crate::base::image::{self, Object};
use libc::c_int;
use std::ffi::CStr;

/// Whether this file, which has that path, is a build of it.
pub fn is_openblas(path: &[u8], library: &Object) -> bool {
    let is_its_own = |(name, _): (&CStr, _)| name.to_string_lossy().contains("openblas_set_num_threads");
    // conda-forge installs it under these too. Any other library that has a copy of it has globals of its own.
    let is_standard =
        ["libblas", "libcblas", "liblapack", "liblapacke"].map(str::as_bytes).contains(&image::stem(path));
    (is_standard || String::from_utf8_lossy(image::file_name(path)).contains("openblas"))
        && library.functions().any(is_its_own)
}

/// To be called as a thread ends. The buffers of its own pools are shared memory, which would outlast its process.
pub fn before_leaving() {
    for library in image::objects().into_iter().filter(|it| is_openblas(it.file_name(), it)) {
        for (_, shutdown) in library.functions().filter(|(name, _)| *name == c"blas_shutdown") {
            // SAFETY: it takes no argument, and this thread will not call the library again.
            unsafe { std::mem::transmute::<usize, extern "C" fn()>(shutdown)() };
        }
    }
}

/// To be told of each library that the process has loaded, once the loader has run any constructors that it may.
pub fn take_in(library: &Object) {
    keep_to_one_thread(library);
    // The text lies among its globals, at one address in every process. So a pointer to it may be handed on once each has filled it in.
    if is_openblas(library.file_name(), library) {
        for (_, describe) in library.functions().filter(|it| {
            it.0.to_string_lossy().trim_end_matches(['6', '4', '_']).ends_with("openblas_get_config")
        }) {
            // SAFETY: it takes no argument, and only fills that text.
            unsafe { std::mem::transmute::<usize, extern "C" fn() -> *const u8>(describe)() };
        }
    }
}

/// Its build for OpenMP takes its number of threads from there, whatever `OPENBLAS_NUM_THREADS` says.
fn keep_to_one_thread(library: &Object) {
    extern "C" fn one() -> c_int {
        1
    }
    // Debian's `libblas` has its own copy of the functions that ask.
    if library.names().any(|(name, _)| name == c"blas_cpu_number") {
        // SAFETY: that has the same type.
        unsafe {
            library.rebind(|name| (name == c"omp_get_max_threads").then_some((one as *const ()).addr()))
        };
    }
}
