//! What Python's packages are told by their environment, unless the user has set those variables.

use crate::base::context::{MAIN, me};
use crate::base::cores;
use crate::base::image::{self, Object};
use std::env;
use std::ffi::OsStr;
use std::path::PathBuf;

const WRAPPER: &str = "lockclock-cc";

/// To be called before the program runs.
///
/// # Safety
/// The process must have only this thread.
pub unsafe fn set_defaults() {
    let objects = image::objects();
    if me() != MAIN || !objects.iter().any(Object::is_python) {
        return;
    }
    // SAFETY: the caller's promise.
    let set = |name: &str, value: &OsStr| unsafe { env::set_var(name, value) };
    let default = |name: &str, value: &OsStr| {
        if env::var_os(name).is_none() {
            set(name, value);
        }
    };
    // Packages do not ask OpenMP how many threads to use, and would count one machine's cores.
    let processors = cores::processors().to_string();
    default("OMP_NUM_THREADS", processors.as_ref());
    default("NUMBA_NUM_THREADS", processors.as_ref());
    // Numba prefers TBB wherever that is installed, which cannot work across machines.
    default("NUMBA_THREADING_LAYER_PRIORITY", "omp workqueue tbb".as_ref());

    // What a package compiles as it runs is to be marked.
    objects
        .iter()
        .find(|it| it.is_this_library())
        .and_then(wrapper_beside)
        .inspect(|it| default("CC", it.as_ref()));
    if env::var_os("CC").is_some_and(|compiler| PathBuf::from(compiler).ends_with(WRAPPER)) {
        // That is GCC with the same options, and the only one of Devito's compilers that heeds `CC`.
        if env::var_os("DEVITO_ARCH").is_some_and(|name| name == "gcc" || name == "gnu") {
            set("DEVITO_ARCH", "custom".as_ref());
        }
        // Devito would take the unmarked kernels of a native run from its cache. This is part of their names, and changes nothing on a CPU.
        default("DEVITO_AUTOPADDING_MODE", "cpu-only".as_ref());
    }
}

fn wrapper_beside(library: &Object) -> Option<PathBuf> {
    let library = std::fs::canonicalize(library.path()).ok()?;
    let folders = [library.parent()?.to_owned(), library.parent()?.parent()?.join("bin")];
    folders.into_iter().map(|folder| folder.join(WRAPPER)).find(|path| path.exists())
}
