//! Which of libc's functions a rank is [rebound](rebind) from, and when.
//!
//! That is at its first region at the latest. But Python's `ctypes` keeps what `dlsym` gave it when a function was first named, so a
//! program that loads this library itself is rebound as it does so.

use crate::base::context::is_rank;
use crate::base::detours::{self, Detour};
use crate::base::image;
use crate::base::program::environ;
use crate::stdlib::long_texts;
use crate::trap::wrappers;
use lockclock::interpose::beyond_namesakes;
use lockclock::interpose::rebind::{self, StandIn, StandIns};
use lockclock::runtime;
use lockclock_protocol::job::Mode;
use lockclock_sys::channel::LINE_VARIABLE;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;

/// The files that libc consists of.
const LIBC: [&[u8]; 4] = [b"libc", b"libpthread", b"librt", b"libdl"];
/// How the names of locks' functions begin.
const LOCKING: [&str; 10] = [
    "pthread_mutex_",
    "pthread_cond_",
    "pthread_rwlock_",
    "pthread_spin_",
    "pthread_barrier_",
    "pthread_once",
    "sem_",
    "mtx_",
    "cnd_",
    "call_once",
];

/// The functions of libc that take a lock. Ours never hand them one that lies in a region.
const TAKING: [&CStr; 21] = [
    c"pthread_mutex_lock",
    c"pthread_mutex_trylock",
    c"pthread_mutex_timedlock",
    c"pthread_mutex_clocklock",
    c"pthread_rwlock_rdlock",
    c"pthread_rwlock_tryrdlock",
    c"pthread_rwlock_timedrdlock",
    c"pthread_rwlock_clockrdlock",
    c"pthread_rwlock_wrlock",
    c"pthread_rwlock_trywrlock",
    c"pthread_rwlock_timedwrlock",
    c"pthread_rwlock_clockwrlock",
    c"pthread_barrier_wait",
    c"pthread_once",
    c"pthread_spin_lock",
    c"pthread_spin_trylock",
    c"sem_wait",
    c"sem_trywait",
    c"sem_timedwait",
    c"sem_clockwait",
    c"sem_post",
];

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = {
    extern "C" fn install_if_opened() {
        // SAFETY: it is only loaded. At the program's start this library comes before libc, which has yet to set it.
        let is_opened = unsafe { !environ.is_null() };
        let is_behind_libc = || {
            let objects = image::objects();
            let mut earlier = objects.iter().take_while(|it| !it.is_this_library());
            earlier.any(|it| LIBC.contains(&image::stem(it.file_name())))
        };
        if is_opened && std::env::var_os(LINE_VARIABLE).is_some() && is_behind_libc() {
            install();
        }
    }
    install_if_opened
};

/// Rebinds all that is loaded, now or later.
pub fn install() {
    rebind::install(|| lockclock::interpose::hand_overs::with_stand_ins(stand_ins()));
}

/// For a rank that is started with this library in front, since its job restarts. Only Python is known to ask libc by its handle.
pub fn install_in_python() {
    if image::objects().iter().any(image::Object::is_python) {
        install();
    }
}

/// Sees to the locks of other files, which can be reached without a name: by a pointer that was taken earlier, or within the file.
/// For a lock in a region, those of any OpenMP runtime lead to ours, and libc's stop the rank.
///
/// To be called before the files have their traps and gates.
pub fn guard_foreign_locks() {
    if runtime::welcome().job.mode == Mode::Ranks(1) {
        return;
    }
    let objects = image::objects();
    let is_libc = |file: &image::Object| LIBC.contains(&image::stem(file.file_name()));
    // For those that get no detour.
    runtime::refuse_foreign_locks(|| {
        let functions = objects.iter().filter(|it| is_libc(it)).flat_map(image::Object::function_extents);
        functions.filter(|(name, _)| TAKING.contains(name)).map(|(_, code)| code).collect()
    });
    let Some(shared) = runtime::shared_ranges().next() else { return };
    let own = objects.iter().filter(|it| it.is_this_library()).flat_map(image::Object::functions);
    let openmps = BTreeMap::from_iter(own.filter(|(name, _)| is_openmps_lock(name.to_bytes())));
    for file in objects.iter().filter(|it| !it.is_this_library()) {
        let is_libc = is_libc(file);
        let target = |name| match is_libc {
            true => TAKING.contains(&name).then_some((runtime::stop_at_foreign_lock as *const ()).addr()),
            false => openmps.get(name).copied(),
        };
        // SAFETY: ours take what their namesakes do, and the stop takes nothing.
        let detour = |(name, code)| unsafe { Detour::new(code, target(name)?) };
        detours::lay(file.function_extents().filter_map(detour).collect(), &shared);
    }
}

/// The functions for which the loader has preferred libc's to ours, as it does if this library was loaded for another's sake.
/// With them come the [`wrappers`].
///
/// Where it has preferred a third file's, that stays, unless it is a lock's. A rank's allocator and loader are libc's anyway,
/// but what that loads must be seen.
fn stand_ins() -> StandIns {
    let objects = image::objects();
    let own = objects.iter().position(image::Object::is_this_library).expect("it is loaded");
    let libcs = objects[..own].iter().filter(|it| LIBC.contains(&image::stem(it.file_name())));
    let overruled = BTreeSet::from_iter(libcs.flat_map(image::Object::functions).map(|(name, _)| name));
    // libc's own locks can be reached wherever it comes: by its handle, or from a plugin that is bound deeply.
    let is_locking = |name: &CStr| LOCKING.iter().any(|start| name.to_bytes().starts_with(start.as_bytes()));
    let is_wanted = |(name, StandIn { real, .. }): &(&CStr, StandIn)| {
        let text = name.to_string_lossy();
        let is_libcs_anyway = text.starts_with("dl") && text != "dlopen"
            || ["alloc", "memalign", "free"].iter().any(|part| text.contains(part));
        // SAFETY: the name is a C string.
        let is_libcs = || unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr() == *real;
        // libc's table of symbols leads here, for whoever gets past a namesake.
        let has_moved = overruled.is_empty() && beyond_namesakes(name).is_some();
        is_locking(name) && !has_moved || !is_libcs_anyway && *real != 0 && is_libcs()
    };
    let stand_in = |(name, ours)| (name, StandIn { real: lockclock::interpose::in_libc(name).addr(), ours });
    objects[own]
        .functions()
        .filter(|(name, _)| overruled.contains(name) || is_locking(name))
        .map(stand_in)
        // In a job that restarts, all system calls are trapped.
        .chain((!is_rank()).then(wrappers::all).into_iter().flatten())
        .chain((!is_rank()).then(long_texts::stand_in))
        .chain(wrappers::for_locks())
        .chain(wrappers::for_code())
        .chain(wrappers::for_timers())
        .filter(is_wanted)
        .chain(overruled_by_openmp(&objects[..own], &objects[own]))
        .chain(for_atomics(&objects[own]))
        .collect()
}

fn is_openmps_lock(name: &[u8]) -> bool {
    name.starts_with(b"omp_") && name.windows(5).any(|it| it == b"_lock")
}

/// One of our functions, in the place of the one that the loader prefers, if there is any.
fn in_preferred_place((name, ours): (&'static CStr, usize)) -> (&'static CStr, StandIn) {
    // SAFETY: the name is a C string.
    (name, StandIn { real: unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr(), ours })
}

/// OpenMP's locks, where the loader has preferred its runtime's. That works even where code cannot be changed.
fn overruled_by_openmp(earlier: &[image::Object], own: &image::Object) -> StandIns {
    let is_openmps = |it: &&image::Object| {
        ["libgomp.so", "libomp.so", "libiomp5.so"]
            .iter()
            .any(|name| it.file_name().starts_with(name.as_bytes()))
    };
    let code = earlier.iter().find(is_openmps).map_or(0..0, |it| it.span(libc::PF_X));
    let locks = own.functions().filter(|(name, _)| is_openmps_lock(name.to_bytes()));
    locks.map(in_preferred_place).filter(|(_, it)| code.contains(&it.real)).collect()
}

/// All that compiled code calls for its atomics, whichever file it has been bound to, or none. `ctypes` loads this library out of others' sight.
fn for_atomics(own: &image::Object) -> StandIns {
    let is_for_atomics = |name: &[u8]| {
        crate::atomics::is_libatomics(name)
            || name.starts_with(b"GOMP_atomic_")
            || name.starts_with(b"__lockclock_post")
            || name == b"__lockclock_serves_atomics"
    };
    own.functions().filter(|(name, _)| is_for_atomics(name.to_bytes())).map(in_preferred_place).collect()
}
