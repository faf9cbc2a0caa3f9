//! What a rank that is written in C does before it is given a region.

use crate::atomics;
use crate::base::context::{ACTIVE, ProcessWide};
use crate::base::{image, stop};
use lockclock::runtime;
use lockclock_protocol::call::{Call, Question};
use std::collections::BTreeSet;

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
    refuse_libcs_locks();
    compare_libraries();
    PREPARING.with(|()| atomics::ranks::watch());
}

/// If this library was loaded for another's sake, libc's functions come first, and their locks keep no other rank out.
fn refuse_libcs_locks() {
    const LOCKING: [&[u8]; 7] = [
        b"pthread_mutex_",
        b"pthread_rwlock_",
        b"pthread_spin_",
        b"pthread_barrier_",
        b"pthread_once",
        b"sem_post",
        b"mtx_",
    ];
    if lockclock::interpose::comes_before_libc() {
        return;
    }
    for object in runtime::privately(image::objects) {
        if object.needed().any(|name| name.starts_with(b"liblockclock")) && object.names_any(&LOCKING) {
            stop(format_args!(
                "has loaded liblockclock.so after libc, so the locks that {} takes in a region would keep nobody out; link the \
                 program itself with -Wl,--no-as-needed -llockclock, or start it by `env LD_PRELOAD=liblockclock.so`",
                object.path().display()
            ));
        }
    }
}

/// The nodes have compared the program and this library.
fn compare_libraries() {
    for object in runtime::privately(image::objects).iter().skip(1).filter(|object| !object.is_this_library())
    {
        let name = object.file_name();
        let is_systems = SYSTEM_FILES.iter().any(|start| name.starts_with(start.as_bytes()));
        if !is_systems
            && COMPARED.with(|compared| compared.insert(object.path().as_os_str().as_encoded_bytes().into()))
            && let Some(image::Identity { name, build, .. }) = object.identity()
            && runtime::call(Call::Ask(Question::Library { name: name.clone(), build })).is_err()
        {
            stop(format_args!(
                "found that the library {name} differs from another rank's; install the same build on every machine"
            ));
        }
    }
}
