//! The executable, and the libraries that are loaded with it.
//!
//! This library asks to be initialised before all others, so that it can withhold their constructors. `main` runs them
//! once there is shared memory for them to use. A rank that restarts runs them once its warden sees what they do, and
//! not again when it is brought back.

use super::{bypasses, is_private, share_globals};
use crate::base::context::{MAIN, me};
use crate::base::image::{self, Constructor, Object, Withheld};
use crate::base::program::{Strings, environ, program, strings};
use crate::base::{guards, stop};
use crate::heap;
use libc::c_int;
use lockclock_sys::process::{GUARD_VARIABLE, THREADS_VARIABLE, without_linked};
use lockclock_sys::warden;
use std::ffi::CStr;
use std::sync::OnceLock;

/// The libraries whose globals are shared, each with the constructors that `main` is to run.
static SHARED: OnceLock<Vec<(Withheld, Object)>> = OnceLock::new();
/// One that should have been among them, but whose constructors the loader has run in every worker.
static CONSTRUCTED_EARLY: OnceLock<&CStr> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static FIRST: Constructor = withhold;

/// Not even libc has been initialised, unless another library has taken our turn. Then it is too late.
unsafe extern "C" fn withhold(_: c_int, _: Strings, environment: Strings) {
    image::stand_before_libc();
    // SAFETY: the loader passes the environment, and the process has only this thread.
    let (variables, is_late) =
        unsafe { (strings(environment.cast()).collect::<Vec<_>>(), !environ.is_null()) };
    let value = |name: &str| {
        variables.iter().find_map(|it| it.to_bytes().strip_prefix(name.as_bytes())?.strip_prefix(b"="))
    };
    if value(THREADS_VARIABLE).or(value(warden::VARIABLE)).is_none() {
        return;
    }
    let libraries = shareable(without_linked(value("LD_PRELOAD").unwrap_or_default()));
    if value(THREADS_VARIABLE).is_some() {
        let is_shared = |file: &Object| libraries.iter().any(|it| it.base == file.base);
        heap::wrappers::start(image::objects().iter().skip(1).filter(|file| !is_shared(file)));
    }
    if !is_late {
        // SAFETY: nothing of libc's has run.
        value(GUARD_VARIABLE).inspect(|text| unsafe { guards::adopt_pointer_guard(text) });
        if value(THREADS_VARIABLE).is_some() {
            bypasses::set_allocator_aside();
        }
        // SAFETY: the seal has been lifted.
        let withhold = |it: Object| (it.unsealed(|| unsafe { it.withhold_constructors() }), it);
        SHARED.get_or_init(|| libraries.into_iter().map(withhold).collect());
    } else if let Some(library) = libraries.first() {
        CONSTRUCTED_EARLY.get_or_init(|| library.name);
    }
}

/// All but the private libraries. An allocator that is preloaded is private too, since the runtime itself may call it. So is all that a
/// private library needs, since its constructors may call that.
fn shareable(preloaded: &[u8]) -> Vec<Object> {
    let preloaded: Vec<_> = preloaded.split(|byte| b": ".contains(byte)).map(image::file_name).collect();
    let libraries = image::objects().into_iter().skip(1).filter(|object| object.identity().is_some());
    let is_allocator = |it: &Object| preloaded.contains(&it.file_name()) && it.symbol(c"malloc").is_some();
    let (mut private, mut others): (Vec<_>, Vec<_>) =
        libraries.partition(|it| is_private(it.file_name(), it) || is_allocator(it));
    while let Some(library) = private.pop() {
        private.extend(others.extract_if(.., |other| library.needed().any(|name| name == other.link_name())));
    }
    others
}

fn shared() -> impl Iterator<Item = (&'static Object, &'static Withheld)> {
    SHARED.get().into_iter().flatten().map(|(withheld, library)| (library, withheld))
}

/// Shares the globals of all these files.
///
/// # Safety
/// The program must not have run yet.
pub unsafe fn share() {
    if let Some(library) = CONSTRUCTED_EARLY.get() {
        stop(format_args!(
            "cannot share the globals of {library:?}, since another library had itself initialised before \
             lockclock's, as libpthread does before glibc 2.34; use a newer glibc, or link that library statically"
        ));
    }
    image::objects().iter().for_each(super::openblas::take_in);
    image::objects().iter().for_each(super::mkl::take_in);
    shared().for_each(|(library, _)| super::libffi::share_closures(library));
    // The executable has room for each variable of a library's that it uses, and the library uses that too.
    let is_shared_variable = |name: &CStr| shared().any(|(library, _)| library.symbol(name).is_some());
    for object in shared().map(|(library, _)| library).chain([&program().executable]) {
        // SAFETY: the caller's promise.
        unsafe { share_globals(object, is_shared_variable, me() == MAIN) };
    }
}

/// What was withheld.
pub fn constructors() -> Vec<Constructor> {
    image::constructors_in_order(shared().collect())
}
