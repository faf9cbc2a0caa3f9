//! OpenMP's allocators are libgomp's, which gets its memory from the shared heap. It keeps the default allocator for
//! each thread, and so is told whenever the running task has another.

use super::exports::{Export, exports};
use super::with_task;
use crate::base::context::Solo;
use std::mem::transmute;

static SET_DEFAULT: Export = Export::new("omp_set_default_allocator\0");
static GET_DEFAULT: Export = Export::new("omp_get_default_allocator\0");
/// What libgomp was last told, and what it had before it was told anything.
static TOLD: Solo<(Option<usize>, usize)> = Solo::new((None, 0));

pub fn make_default(allocator: Option<usize>) {
    let (last, mut initial) = TOLD.with(|told| *told);
    if allocator == last {
        return;
    }
    // SAFETY: those are the two functions' types.
    unsafe {
        if last.is_none() {
            initial = transmute::<*mut libc::c_void, extern "C" fn() -> usize>(GET_DEFAULT.original())();
        }
        transmute::<*mut libc::c_void, extern "C" fn(usize)>(SET_DEFAULT.original())(
            allocator.unwrap_or(initial),
        );
    }
    TOLD.with(|told| *told = (allocator, initial));
}

extern "C" fn set_default(allocator: usize) {
    with_task(|task| task.settings.allocator = Some(allocator));
    make_default(Some(allocator));
}

extern "C" fn set_default_in_fortran(allocator: &usize) {
    set_default(*allocator);
}

exports! {
    set_default: omp_set_default_allocator;
    set_default_in_fortran: omp_set_default_allocator_;
}
