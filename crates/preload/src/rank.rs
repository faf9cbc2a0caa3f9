//! What a rank that is written in C does before it is given a region.

use crate::atomics;
use crate::base::context::{ACTIVE, ProcessWide, is_rank};
use crate::base::{image, stop};
use crate::process::rank_calls;
use crate::trap::wrappers;
use lockclock::interpose::rebind::{self, StandIn, StandIns};
use lockclock::runtime;
use lockclock_protocol::call::{Call, Question};
use std::collections::BTreeSet;
use std::ffi::CStr;

/// The runtimes of C, C++ and Fortran, by how their names begin. Each system has its own builds, and they do the same.
const SYSTEM_FILES: [&str; 14] = [
    "ld-",
    "libc.",
    "libc-",
    "libm.",
    "libm-",
    "libmvec",
    "libdl",
    "librt",
    "libpthread",
    "libnss",
    "libgcc_s",
    "libstdc++",
    "libgfortran",
    "libgomp",
];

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

/// The libraries that have been compared with the other ranks'.
static COMPARED: ProcessWide<BTreeSet<Vec<u8>>> = ProcessWide::new(BTreeSet::new());
/// Held while traps are set, since two threads may come at once.
static PREPARING: ProcessWide<()> = ProcessWide::new(());

/// Sees to all that has been loaded since the last time.
pub fn prepare() {
    if ACTIVE.get() {
        return;
    }
    runtime::welcome();
    rebind::on_new_files(watch_atomics);
    rebind::install(stand_ins);
    compare_libraries();
    watch_atomics();
}

fn watch_atomics() {
    PREPARING.with(|()| atomics::ranks::watch());
    rank_calls::start();
}

/// The functions for which the loader has preferred libc's to ours, as it does if this library was loaded for another's sake.
/// With them come the [`wrappers`].
///
/// Where it has preferred a third file's, that stays, unless it is a lock's. A rank's allocator and loader are libc's anyway.
fn stand_ins() -> StandIns {
    let objects = image::objects();
    let own = objects.iter().position(image::Object::is_this_library).expect("it is loaded");
    let libcs = objects[..own].iter().filter(|it| LIBC.contains(&image::stem(it.file_name())));
    let overruled = BTreeSet::from_iter(libcs.flat_map(image::Object::functions).map(|(name, _)| name));
    // libc's own locks can be reached wherever it comes: by its handle, or from a plugin that is bound deeply.
    let is_locking = |name: &CStr| LOCKING.iter().any(|start| name.to_bytes().starts_with(start.as_bytes()));
    let is_wanted = |(name, StandIn { real, .. }): &(&CStr, StandIn)| {
        let text = name.to_string_lossy();
        let is_libcs_anyway =
            text.starts_with("dl") || ["alloc", "memalign", "free"].iter().any(|part| text.contains(part));
        // SAFETY: the name is a C string.
        let is_libcs = || unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr() == *real;
        is_locking(name) || !is_libcs_anyway && *real != 0 && is_libcs()
    };
    let stand_in = |(name, ours)| (name, StandIn { real: lockclock::interpose::in_libc(name).addr(), ours });
    objects[own]
        .functions()
        .filter(|(name, _)| overruled.contains(name) || is_locking(name))
        .map(stand_in)
        // In a job that restarts, all system calls are trapped.
        .chain((!is_rank()).then(wrappers::all).into_iter().flatten())
        .filter(is_wanted)
        .chain(openmp_locks(&objects[..own], &objects[own]))
        .collect()
}

/// The same for OpenMP's locks, where the loader has preferred libgomp's.
fn openmp_locks(earlier: &[image::Object], own: &image::Object) -> StandIns {
    let is_lock = |name: &[u8]| {
        name.starts_with(b"GOMP_atomic_")
            || name.starts_with(b"omp_") && name.windows(5).any(|it| it == b"_lock")
    };
    let Some(libgomp) = earlier.iter().find(|it| it.file_name().starts_with(b"libgomp.so")) else {
        return StandIns::new();
    };
    let stand_in = |(name, ours): (&'static CStr, usize)| {
        // SAFETY: the name is a C string.
        let real = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) }.addr();
        libgomp.span(libc::PF_X).contains(&real).then_some((name, StandIn { real, ours }))
    };
    own.functions().filter(|(name, _)| is_lock(name.to_bytes())).filter_map(stand_in).collect()
}

/// The names of the libraries that the program needs, itself or through others.
fn needed_by_program(objects: &[image::Object]) -> BTreeSet<&[u8]> {
    let (mut needed, mut left) = (BTreeSet::new(), Vec::from_iter(objects.first()));
    while let Some(object) = left.pop() {
        for name in object.needed().filter(|&name| needed.insert(name)) {
            left.extend(objects.iter().find(|other| other.link_name() == name));
        }
    }
    needed
}

/// A library that the program needs is known by its name, wherever each machine finds it. One that a rank has chosen to load is
/// known by its path, since each may have its own. The nodes have compared the program and this library.
fn compare_libraries() {
    let objects = runtime::privately(image::objects);
    let needed = needed_by_program(&objects);
    for object in objects.iter().skip(1).filter(|object| !object.is_this_library()) {
        let name = object.file_name();
        let is_systems = SYSTEM_FILES.iter().any(|start| name.starts_with(start.as_bytes()));
        if !is_systems
            && COMPARED.with(|compared| compared.insert(object.path().as_os_str().as_encoded_bytes().into()))
            && let Some(image::Identity { name, build, .. }) = object.identity()
            && let key =
                needed.get(object.link_name()).map_or(name.clone(), |it| String::from_utf8_lossy(it).into())
            && runtime::call(Call::Ask(Question::Library { name: key, build })).is_err()
        {
            stop(format_args!(
                "found that the library {name} differs from another rank's; install the same build on every machine"
            ));
        }
    }
}
