//! OpenMP's allocators are libgomp's, which gets its memory from the shared heap. It keeps the default allocator for
//! each thread, and so is told whenever the running task has another.

use super::exports::{exports, original};
use super::with_task;
use crate::base::context::Solo;
use lockclock::interpose::Next;
use std::mem::transmute;

static SET_DEFAULT: Next = Next::new("omp_set_default_allocator\0");
static GET_DEFAULT: Next = Next::new("omp_get_default_allocator\0");
/// What libgomp was last told, and what it had before it was told anything.
static TOLD: Solo<(Option<usize>, usize)> = Solo::new((None, 0));

pub fn make_default(allocator: Option<usize>) {
    let (last, mut initial) = TOLD.with(|told| *told);
    if allocator == last {
        return;
    }
    // SAFETY: each takes at most one word, and only the first's result is used.
    let [get, set]: [extern "C" fn(usize) -> usize; 2] =
        unsafe { transmute([&GET_DEFAULT, &SET_DEFAULT].map(original)) };
    if last.is_none() {
        initial = get(0);
    }
    set(allocator.unwrap_or(initial));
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
