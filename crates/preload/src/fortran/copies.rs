//! Which copy of libgfortran a call is meant for. Each wheel brings its own, under another name and outside the loader's global scope.
//! They have their own units, and may have different generators.

use crate::base::context::ACTIVE;
use crate::base::image::{self, Object};
use crate::base::stop;
use libc::{c_char, c_int, c_void};
use lockclock::{next, runtime};
use std::cell::Cell;
use std::ops::Range;
use std::sync::OnceLock;

pub const MAX_COPIES: usize = 16;
/// The calls of any further files are slow.
const MAX_CALLERS: usize = 256;

static IN_USE: [OnceLock<Object>; MAX_COPIES] = [const { OnceLock::new() }; MAX_COPIES];
/// The files that have called, each with the index of its copy if it has one.
static CALLERS: [OnceLock<(Range<usize>, Option<usize>)>; MAX_CALLERS] =
    [const { OnceLock::new() }; MAX_CALLERS];

thread_local! {
    static CHOSEN: Cell<Option<usize>> = const { Cell::new(None) };
}

pub fn loaded() -> impl Iterator<Item = Object> {
    image::objects().into_iter().filter(|object| object.file_name().starts_with(b"libgfortran"))
}

/// Those that have ever been chosen, each after its index.
pub fn in_use() -> impl Iterator<Item = (usize, &'static Object)> {
    IN_USE.iter().map_while(OnceLock::get).enumerate()
}

/// The one that this thread's latest call is for.
pub fn chosen() -> Option<(usize, &'static Object)> {
    if CHOSEN.get().is_none() {
        choose_at(None);
    }
    CHOSEN.get().and_then(|index| Some((index, IN_USE[index].get()?)))
}

/// Where that is loaded, in every worker.
pub fn chosen_base() -> Option<usize> {
    chosen().map(|(_, library)| library.base)
}

/// Chooses the one that the loader would have bound the file at this address to. If that has none, a procedure has jumped to the
/// library as its last statement, and the choice stays.
pub fn choose_for(caller: usize) {
    let known = CALLERS.iter().map_while(OnceLock::get).find(|(file, _)| file.contains(&caller));
    if let Some(index) = known.map_or_else(|| runtime::privately(|| learn(caller)), |&(_, index)| index) {
        CHOSEN.set(Some(index));
    }
}

/// Chooses the one that is loaded at this address, or else the system's, or else the newest.
pub fn choose_at(base: Option<usize>) {
    let merit = |it: &Object| (Some(it.base) == base, it.file_name().starts_with(b"libgfortran.so"));
    let known = in_use().find(|(_, it)| Some(it.base) == base).map(|(index, _)| index);
    CHOSEN.set(known.or_else(|| runtime::privately(|| loaded().max_by_key(merit).map(index_of))));
}

#[cold]
fn learn(caller: usize) -> Option<usize> {
    let file = image::around(caller)?;
    // SAFETY: the name is a C string.
    let global = lockclock::interpose::keeping_dlerror(|| unsafe {
        libc::dlsym(libc::RTLD_NEXT, c"_gfortran_st_open".as_ptr())
    });
    let needed = || loaded().find(|copy| file.needed().any(|name| name == copy.link_name()));
    let index = loaded().find(|copy| copy.extent().contains(&global.addr())).or_else(needed).map(index_of);
    _ = CALLERS.iter().any(|place| place.set((file.extent(), index)).is_ok());
    index
}

fn index_of(library: Object) -> usize {
    keep_loaded(&library);
    let index = IN_USE.iter().position(|place| place.get_or_init(|| library.clone()).base == library.base);
    index.unwrap_or_else(|| stop(format_args!("uses more than {MAX_COPIES} copies of libgfortran")))
}

/// Its functions' addresses are kept, so no `dlclose` may unload it. That of a threads program never unloads anything.
fn keep_loaded(library: &Object) {
    if !ACTIVE.get() {
        let open = next!(fn dlopen(*const c_char, c_int) -> *mut c_void);
        // SAFETY: the name is a C string, and the library is loaded already.
        lockclock::interpose::keeping_dlerror(|| unsafe {
            open(library.name.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD)
        });
    }
}
