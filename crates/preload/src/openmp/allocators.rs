//! OpenMP's allocators are libgomp's, which gets its memory from the shared heap. It keeps the default allocator for
//! each thread, and so is told whenever the running task has another.

use super::exports::{exports, original};
use super::with_task;
use lockclock::interpose::Next;
use std::mem::transmute;
use std::sync::OnceLock;

static SET_DEFAULT: Next = Next::new("omp_set_default_allocator\0");
static GET_DEFAULT: Next = Next::new("omp_get_default_allocator\0");
/// What libgomp had before it was told anything.
static INITIAL: OnceLock<usize> = OnceLock::new();

pub fn make_default(allocator: Option<usize>) {
    if allocator.is_some() || INITIAL.get().is_some() {
        // SAFETY: each takes at most one word, and only the first's result is used.
        let [get, set]: [extern "C" fn(usize) -> usize; 2] =
            unsafe { transmute([&GET_DEFAULT, &SET_DEFAULT].map(original)) };
        set(allocator.unwrap_or(*INITIAL.get_or_init(|| get(0))));
    }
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
