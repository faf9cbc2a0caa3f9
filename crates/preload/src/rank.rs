//! What a rank that is written in C does before it is given a region.

use crate::atomics;
use crate::base::context::{ACTIVE, ProcessWide};
use crate::base::{detours, image, stop};
use crate::process::{own_instructions, rank_calls};
use crate::{stand_ins, trust};
use lockclock::interpose::rebind;
use lockclock::runtime;
use lockclock_protocol::call::{Call, Question};
use std::collections::BTreeSet;

/// The runtimes of C, C++ and Fortran, by how their names begin. Each system has its own builds, and they do the same.
const SYSTEM_FILES: [&str; 16] = [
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
    "libomp",
    "libiomp5",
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
    // The first reading of a clock looks libc's function up, which takes the loader's lock. The runtime reads clocks while it has its
    // driver, for which a thread that has that lock may be waiting.
    std::hint::black_box(std::time::SystemTime::now());
    runtime::welcome();
    rebind::on_new_files(watch_code);
    stand_ins::install();
    compare_libraries();
    watch_code();
}

fn watch_code() {
    runtime::on_trap(|context| {
        atomics::ranks::serve(context) || own_instructions::serve(context) || detours::resume(context)
    });
    PREPARING.with(|()| {
        stand_ins::guard_foreign_locks();
        atomics::ranks::watch();
    });
    runtime::on_real_fault(trust::serve);
    if trust::survey_in_rank() {
        atomics::unblocking::in_all_threads();
    }
    rank_calls::start();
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
