//! libgfortran, where a plugin has brought it into a program that is not Fortran. Libc unloads it with the plugin, which closes
//! its units and resets its random numbers. Each worker has its own globals of it, so that can be done only before there are threads.

use super::first_values::FirstValues;
use crate::base::context::is_alone;
use crate::base::image::{self, Object};
use crate::base::stop;
use crate::heap::malloc;
use crate::services::random;

pub fn is(file: &Object) -> bool {
    image::stem(file.file_name()) == b"libgfortran"
}

/// Ends its life and begins another, since its destructors run once more at the program's exit.
pub fn renew(runtime: &Object, globals: FirstValues) {
    if is_alone() {
        malloc::unshared(|| {
            // SAFETY: the loader would have made these calls, and nothing uses the library.
            runtime.destructors().into_iter().for_each(|destroy| unsafe { destroy() });
            globals.restore();
            super::construct(&runtime.constructors());
        });
        random::FORTRANS.seed(|state| *state = 0);
    }
}

/// Stops the job if one of the files that wake it could tell that it was not renewed.
pub fn refuse_old_state<'a>(mut woken: impl Iterator<Item = &'a Object>) {
    const WITH_STATE: [&[u8]; 3] = [b"_gfortran_st_open", b"_gfortran_rand", b"_gfortran_arandom"];
    let uses_state = |file: &&Object| {
        !is(file) && file.names().any(|(name, _)| WITH_STATE.iter().any(|it| name.to_bytes().starts_with(it)))
    };
    if !is_alone()
        && let Some(plugin) = woken.find(uses_state)
    {
        stop(format_args!(
            "loaded {:?} after a dlclose that should have reset Fortran's units and random numbers, which cannot be done \
             once there have been threads; link the program with -Wl,--no-as-needed -lgfortran",
            plugin.path().to_owned()
        ));
    }
}
