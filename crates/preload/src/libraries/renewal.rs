//! A library that is closed and loaded again begins anew, as it does natively. It stays mapped: its destructors run at the last
//! `dlclose`, and the next `dlopen` gives its globals their first values and runs its constructors.
//!
//! Why it is safe. That is done only to a load that libc would have unloaded, so the program cannot be using it. Wherever that
//! is in doubt the load is left as it is, which POSIX allows. The caller holds the lock for loading.

use super::catalogue::{self, Load, Stored};
use super::loader::Arrival;
use super::thread_data;
use crate::base::commons::{List, Place, Record};
use crate::base::context::{Flag, is_alone};
use crate::base::image::{self, Constructor, Definition, Object};
use crate::base::layout;
use crate::synchronisation::insist;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Consistency;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A later load is never begun anew.
const MAX_RENEWABLE: usize = 1 << 16;

#[derive(Clone, Copy)]
struct Renewable {
    /// In the catalogue.
    load: usize,
    /// How many times it is open.
    references: usize,
    /// An encoded [`Beginning`].
    beginning: Stored,
}

#[derive(Serialize, Deserialize)]
struct Beginning {
    /// An address in the load's one file whose globals are shared.
    file: usize,
    link_name: Vec<u8>,
    /// Each stretch of those globals, with its first bytes. The rest of it is zeroes.
    globals: Vec<(Range<usize>, Stored)>,
    constructors: Vec<usize>,
}

// SAFETY: zeroes are an empty list.
static RENEWABLE: Record<List<Renewable, MAX_RENEWABLE>> = unsafe { Record::at(Place::RenewableLoads) };
static IS_EXITING: Flag = Flag::new();

impl Renewable {
    fn beginning(&self) -> Beginning {
        postcard::from_bytes(self.beginning.bytes()).expect("the same library wrote it")
    }

    /// `None` unless this process has made the load.
    fn file(&self) -> Option<Object> {
        image::around(self.beginning().file)
    }
}

/// Whether libc may keep this file, as it does for the destructors of thread-local objects, or it has handlers for `fork`.
fn must_stay(file: &Object) -> bool {
    file.is_never_unloaded()
        || [c"__cxa_thread_atexit", c"__cxa_thread_atexit_impl"].into_iter().any(|name| file.imports(name))
        || file.names().any(|(_, definition)| definition == Definition::Unique)
        || [c"__register_atfork", c"pthread_atfork"].into_iter().any(|name| file.imports(name))
}

fn first_values(file: &Object) -> Vec<(Range<usize>, Stored)> {
    let mut stretches = Vec::new();
    for globals in file.globals(|_| false) {
        let (mut start, end) = (globals.pages.start, globals.pages.end);
        for private in globals.private_parts.into_iter().chain(std::iter::once(end..end)) {
            if start < private.start {
                let length = globals.initialised_end.clamp(start, private.start) - start;
                // SAFETY: they are part of the file.
                let bytes = unsafe { std::slice::from_raw_parts(start as *const u8, length) };
                stretches.push((start..private.start, Stored::copy_of(bytes)));
            }
            start = start.max(private.end);
        }
    }
    stretches
}

/// To be told of a new load before its `constructors` run. One that brings other libraries with it stays, since a later load may
/// come to share those. So does one that needs the runtime of Fortran or C++ where the program does not: libc would
/// reset the first with it, and keeps it for the sake of the second.
pub fn note_load(index: usize, load: &Load, arrivals: &[Arrival], constructors: &[Constructor]) {
    let needed = Vec::from_iter(arrivals.iter().flat_map(|it| it.object.needed()).map(image::file_name));
    let earlier = RENEWABLE.with(|list| list.to_vec());
    earlier.iter().filter(|it| needed.contains(&&*it.beginning().link_name)).for_each(|it| keep(it.load));
    let loaded = image::objects();
    // The loader has matched that name by its inode, so any open library may be the one.
    if needed.iter().any(|name| loaded.iter().all(|it| it.link_name() != *name && it.file_name() != *name)) {
        RENEWABLE.with(|list| list.retain(|it| it.references == 0));
    }
    let files = Vec::from_iter(arrivals.iter().filter(|it| it.constructors.is_some()).map(|it| &it.object));
    let [file] = files[..] else { return };
    let has_own_runtime = loaded.iter().any(|it| {
        let has_state = [&b"libgfortran"[..], b"libstdc++"].contains(&image::stem(it.file_name()));
        has_state && needed.contains(&it.link_name()) && layout::LIBRARIES.contains(&it.extent().start)
    });
    if load.request.mode & (libc::RTLD_GLOBAL | libc::RTLD_NODELETE) != 0
        || has_own_runtime
        || must_stay(file)
    {
        return;
    }
    let beginning = Beginning {
        file: file.extent().start,
        link_name: file.link_name().into(),
        globals: first_values(file),
        constructors: constructors.iter().map(|&constructor| constructor as usize).collect(),
    };
    let beginning = Stored::copy_of(&postcard::to_stdvec(&beginning).expect("it can be encoded"));
    RENEWABLE.with(|list| _ = list.try_push(Renewable { load: index, references: 1, beginning }));
}

/// Changes how many times a load is open, and gives it as it was.
fn recount(load: usize, change: isize) -> Option<Renewable> {
    RENEWABLE.with(|list| {
        let entry = list.iter_mut().find(|it| it.load == load)?;
        let before = *entry;
        entry.references = entry.references.saturating_add_signed(change);
        Some(before)
    })
}

/// Whether libc would have unloaded it.
pub fn is_closed(load: usize) -> bool {
    recount(load, 0).is_some_and(|it| it.references == 0)
}

/// Counts a `dlopen` of a load that has been made before.
pub fn open_again(load: usize) {
    if let Some(closed) = recount(load, 1).filter(|it| it.references == 0) {
        let Beginning { globals, constructors, .. } = closed.beginning();
        globals.into_iter().for_each(|(stretch, bytes)| restore(stretch, bytes.bytes()));
        // SAFETY: they were taken from functions of that type.
        let function = |address| unsafe { std::mem::transmute::<usize, Constructor>(address) };
        super::construct(&Vec::from_iter(constructors.into_iter().map(function)));
    }
}

/// Leaves a load open for good.
pub fn keep(load: usize) {
    open_again(load);
    RENEWABLE.with(|list| list.retain(|it| it.load != load));
}

/// Leaves the pages that are right already unwritten.
fn restore(stretch: Range<usize>, first: &[u8]) {
    let job = &runtime::welcome().job;
    if job.consistency != Consistency::Release || job.outlives_workers() {
        // The library's own locks may still carry bytes of its last life.
        insist(Call::Renew(Address(stretch.start as u64)..Address(stretch.end as u64)));
    }
    // SAFETY: they are globals of a library that nobody has open.
    let (data, zeroes) = unsafe {
        std::slice::from_raw_parts_mut(stretch.start as *mut u8, stretch.len()).split_at_mut(first.len())
    };
    let changed = data.chunks_mut(PAGE_SIZE).zip(first.chunks(PAGE_SIZE)).filter(|(now, first)| now != first);
    changed.for_each(|(now, first)| now.copy_from_slice(first));
    zeroes.chunks_mut(PAGE_SIZE).filter(|it| it.iter().any(|&byte| byte != 0)).for_each(|it| it.fill(0));
}

/// Counts a `dlclose`.
pub fn close(load: usize) {
    if IS_EXITING.get() {
        return;
    }
    if let Some(last) = recount(load, -1).filter(|it| it.references == 1) {
        super::handle_of(load);
        let Some(file) = last.file() else { return };
        // Other threads' data is out of reach.
        if !is_alone() && thread_data::has_any(&file) {
            return RENEWABLE.with(|list| list.retain(|it| it.load != load));
        }
        // SAFETY: the loader would have made these calls, and after them nothing uses the library.
        unsafe {
            file.destructors().into_iter().for_each(|destroy| destroy());
            thread_data::reset(&file);
        }
    }
}

/// Keeps the loader from running the destructors of what is closed a second time. To be called after the exit handlers.
pub fn before_exit() {
    IS_EXITING.set(true);
    if !catalogue::find_all(|_| true).is_empty() {
        let closed =
            RENEWABLE.with(|list| Vec::from_iter(list.iter().copied().filter(|it| it.references == 0)));
        closed.iter().filter_map(Renewable::file).for_each(|file| _ = file.withhold_destructors());
    }
}
