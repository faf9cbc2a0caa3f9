//! The executable, and those of the program's own libraries that are loaded with it.
//!
//! This library asks to be initialised before all others, so that it can withhold their constructors. `main` runs them
//! once there is shared memory for them to use.

use super::{is_own, share_globals};
use crate::threads::base::context::{MAIN, me};
use crate::threads::base::image::{self, Constructor, Object, Withheld};
use crate::threads::base::program::{Strings, environ, program, strings};
use libc::c_int;
use lockclock_sys::process::THREADS_VARIABLE;
use std::ffi::CStr;
use std::sync::OnceLock;

static OWN: OnceLock<Vec<(Withheld, Object)>> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static FIRST: Constructor = withhold;

/// Not even libc has been initialised, unless another library has taken our turn. Then it is too late.
unsafe extern "C" fn withhold(_: c_int, _: Strings, environment: Strings) {
    // SAFETY: the loader passes the environment, and the process has only this thread.
    let (variables, is_late) =
        unsafe { (strings(environment.cast()).collect::<Vec<_>>(), !environ.is_null()) };
    let value = |name: &str| {
        variables.iter().find_map(|it| it.to_bytes().strip_prefix(name.as_bytes())?.strip_prefix(b"="))
    };
    if is_late || value(THREADS_VARIABLE).is_none() {
        return;
    }
    // What is preloaded stands in for parts of libc, and the runtime itself may call it.
    let preloaded = value("LD_PRELOAD").unwrap_or_default().split(|byte| b": ".contains(byte));
    let preloaded: Vec<_> = preloaded.map(image::file_name).collect();
    let libraries = image::objects().into_iter().skip(1).filter(|object| object.identity().is_some());
    let own = libraries.filter(|object| {
        is_own(object.path().as_os_str().as_encoded_bytes()) && !preloaded.contains(&object.file_name())
    });
    // SAFETY: the seal has been lifted.
    let withhold = |object: Object| (object.unsealed(|| unsafe { object.withhold_constructors() }), object);
    OWN.get_or_init(|| own.map(withhold).collect());
}

fn own() -> impl Iterator<Item = (&'static Object, &'static Withheld)> {
    OWN.get().into_iter().flatten().map(|(withheld, library)| (library, withheld))
}

/// Shares the globals of all these files.
///
/// # Safety
/// The program must not have run yet.
pub unsafe fn share() {
    // The executable has room for each variable of a library's that it uses, and the library uses that too.
    let is_shared_variable = |name: &CStr| own().any(|(library, _)| library.symbol(name).is_some());
    for object in own().map(|(library, _)| library).chain([&program().executable]) {
        // SAFETY: the caller's promise.
        unsafe { share_globals(object, is_shared_variable, me() == MAIN) };
    }
}

/// What was withheld.
pub fn constructors() -> Vec<Constructor> {
    image::constructors_in_order(own().collect())
}
