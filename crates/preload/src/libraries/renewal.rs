//! A library that is closed and loaded again begins anew, as it does natively. It stays mapped: its destructors run when libc would
//! have unloaded it, and the next `dlopen` that needs it gives its globals their first values and runs its constructors.
//!
//! Why it is safe. Each file is counted as libc counts it. It is closed only when no handle, no destructor of a thread-local object and
//! no [other file](super::users) needs it, so the program cannot be using it. Whoever opens or closes holds the lock for loading.

use super::first_values::FirstValues;
use super::loader::Arrival;
use super::{catalogue, fortrans_runtime, thread_data, users};
use crate::base::commons::{List, Place, Record};
use crate::base::context::{Flag, in_program, me};
use crate::base::image::{self, Definition, Object, Withheld};
use crate::base::interposers::interposers;
use crate::base::{layout, stop};
use libc::c_int;
use std::ffi::CStr;

const MAX_FILES: usize = 1 << 20;

type ThreadDestructor = unsafe extern "C" fn(usize);

/// A file that was loaded with `dlopen`.
#[derive(Clone, Copy)]
struct Life {
    /// Its first address.
    file: usize,
    /// The load of the catalogue that brought it.
    load: usize,
    /// Its handles, and its thread-local objects whose destructors have yet to run.
    references: usize,
    is_open: bool,
    /// One more than the number of the worker that is running its constructors, or 0. That is written under the same locks as all that
    /// they write, so it stays set if those writes are discarded with the worker.
    constructor: u32,
    is_global: bool,
    /// Whether libc would never unload it.
    stays: bool,
    /// `None` for a private library.
    constructors: Option<Withheld>,
    globals: Option<FirstValues>,
}

impl Life {
    /// For the holder of the lock for loading, to whom another worker's construction can only be one that has died.
    fn needs_constructing(&self) -> bool {
        !self.is_open || ![0, me().0 + 1].contains(&self.constructor)
    }
}

// SAFETY: zeroes are an empty list.
static LIVES: Record<List<Life, MAX_FILES>> = unsafe { Record::at(Place::RenewableLoads) };
static IS_EXITING: Flag = Flag::new();

struct Files {
    /// Each file of this process, in the order of loading. Those that came with the program have no life.
    all: Vec<(Object, Option<Life>)>,
    needs: users::Needs,
}

impl Files {
    fn now() -> Self {
        let lives = LIVES.with(|lives| lives.to_vec());
        let with_life = |file: Object| {
            let start = file.extent().start;
            (file, lives.iter().find(|life| life.file == start).copied())
        };
        let loaded = image::objects();
        Self { needs: users::Needs::among(&loaded), all: loaded.into_iter().map(with_life).collect() }
    }

    fn select(&self, is_wanted: impl Fn(Option<Life>) -> bool) -> Vec<&Object> {
        self.all.iter().filter(|(_, life)| is_wanted(*life)).map(|(file, _)| file).collect()
    }

    fn life_of(&self, file: &Object) -> Option<Life> {
        self.all.iter().find(|(other, _)| other.base == file.base)?.1
    }

    /// Where the loader looks for the symbols of a file of this load.
    fn scope(&self, load: Option<usize>) -> Vec<&Object> {
        self.select(|life| life.is_none_or(|life| life.is_global || Some(life.load) == load))
    }

    fn uses(&self, user: &Object, file: &Object) -> bool {
        let scope = self.scope(self.life_of(user).map(|life| life.load));
        self.needs.has(user, file)
            || user.base != file.base && users::bound_names(user, file, &scope).next().is_some()
    }

    /// The open files that libc would unload now.
    fn unused(&self) -> Vec<&Object> {
        let is_idle = |life: Life| life.references == 0 && !life.stays;
        let mut idle = self.select(|life| life.is_some_and(|life| life.is_open && is_idle(life)));
        let mut kept = self.select(|life| life.is_none_or(|life| life.is_open && !is_idle(life)));
        users::take_used(&mut kept, &mut idle, |user, file| self.needs.has(user, file));
        // Comparing symbols costs far more, and few files are left for it.
        users::take_used(&mut kept, &mut idle, |user, file| self.uses(user, file));
        idle
    }

    /// A global file that is closed still offers its symbols, which would take the place of those that `user` is meant to get.
    fn refuse_closed_definitions(&self, user: &Object) {
        for closed in self.select(|life| life.is_some_and(|life| life.is_global && !life.is_open)) {
            let scope = self.scope(None);
            if let Some(name) = users::bound_names(user, closed, &scope).find(|name| !closed.is_weak(name)) {
                refuse_closed_definition(closed, name);
            }
        }
    }
}

fn refuse_closed_definition(file: &Object, name: &CStr) -> ! {
    // Either may lie in shared memory, which a stop cannot read.
    let (path, name) = (file.path().to_owned(), name.to_owned());
    stop(format_args!(
        "needs {name:?} after the dlclose of {path:?}, whose symbols cannot be taken back; load that library without RTLD_GLOBAL"
    ))
}

fn change(file: usize, change: impl FnOnce(&mut Life)) {
    LIVES.with(|lives| lives.iter_mut().find(|life| life.file == file).map(change));
}

/// To be told of the files of a new load before they are [opened](open).
pub fn note_arrivals(load: usize, arrivals: &[Arrival]) {
    for Arrival { object, constructors, .. } in arrivals {
        let stays = object.is_never_unloaded() || object.names().any(|(_, it)| it == Definition::Unique);
        let is_renewed = !stays && (constructors.is_some() || fortrans_runtime::is(object));
        let life = Life {
            file: object.extent().start,
            load,
            references: 0,
            is_open: false,
            constructor: 0,
            is_global: false,
            stays,
            constructors: *constructors,
            globals: is_renewed.then(|| FirstValues::of(object)),
        };
        if LIVES.with(|lives| lives.try_push(life)).is_err() {
            stop(format_args!("has loaded more than {MAX_FILES} libraries"));
        }
    }
}

/// Whether libc would have unloaded it.
pub fn is_closed(file: &Object) -> bool {
    LIVES.with(|lives| lives.iter().any(|life| life.file == file.extent().start && !life.is_open))
}

/// Counts a `dlopen` of `root`, and runs the constructors of its `arrivals` and of the closed files that it needs.
pub fn open(root: &Object, mode: c_int, arrivals: &[Arrival]) {
    let files = Files::now();
    let is_new = |file: &Object| arrivals.iter().any(|arrival| arrival.object.base == file.base);
    let (mut needed, mut others): (Vec<_>, _) =
        files.select(|life| life.is_some()).into_iter().partition(|it| it.base == root.base || is_new(it));
    users::take_used(&mut needed, &mut others, |user, file| files.needs.has(user, file));
    LIVES.with(|lives| {
        for life in lives.iter_mut().filter(|life| needed.iter().any(|it| it.extent().start == life.file)) {
            if life.needs_constructing() {
                life.constructor = me().0 + 1;
            }
            life.is_open = true;
            life.is_global |= mode & libc::RTLD_GLOBAL != 0;
            if life.file == root.extent().start {
                life.references += 1;
                life.stays |= mode & libc::RTLD_NODELETE != 0;
            }
        }
    });

    let if_closed = |file| Some((file, files.life_of(file).filter(Life::needs_constructing)?));
    let (woken, opened) = (Vec::from_iter(needed.into_iter().filter_map(if_closed)), Files::now());
    for (file, life) in &woken {
        opened.refuse_closed_definitions(file);
        match (life.globals.filter(|_| !is_new(file)), life.constructors) {
            (Some(globals), Some(_)) => globals.restore(),
            (Some(_), None) => fortrans_runtime::refuse_old_state(woken.iter().map(|(file, _)| *file)),
            (None, _) => {}
        }
    }
    let withheld = woken.iter().filter_map(|(file, life)| Some((*file, life.constructors.as_ref()?)));
    super::construct(&image::constructors_in_order(withheld.collect()));
    // SAFETY: only the holder of the lock for loading adds to the list, or writes that field.
    for life in unsafe { &mut *LIVES.pointer() } {
        if woken.iter().any(|(_, woken)| woken.file == life.file) {
            life.constructor = 0;
        }
    }
}

/// Counts a `dlclose` of `root`, and runs the destructors of all that libc would unload. This process must have made every load.
pub fn close(root: &Object) {
    if IS_EXITING.get() {
        return;
    }
    change(root.extent().start, |life| life.references = life.references.saturating_sub(1));
    // One at a time, since a destructor may open or close a library itself.
    loop {
        let files = Files::now();
        let unused = files.unused();
        let is_outermost = |file: &&&Object| !unused.iter().any(|user| files.uses(user, file));
        let Some(file) = unused.iter().find(is_outermost).or(unused.first()) else { return };
        end(file, files.life_of(file).expect("only a file with a life is unused"));
    }
}

fn end(file: &Object, life: Life) {
    // What it needs stays open while its destructors run.
    change(life.file, |life| life.references += 1);
    if life.constructors.is_some() {
        // SAFETY: the loader would have made these calls, and after them nothing uses the library.
        unsafe {
            file.destructors().into_iter().for_each(|destroy| destroy());
            thread_data::reset_everywhere(file);
        }
    } else if let Some(globals) = life.globals {
        fortrans_runtime::renew(file, globals);
    }
    change(life.file, |life| (life.references, life.is_open) = (0, false));
}

/// To be told of a `dlsym` in the global scope. Libc keeps the file in which that finds its symbol.
pub fn note_search(name: &CStr) {
    if catalogue::find_all(catalogue::Load::is_global).is_empty() {
        return;
    }
    let files = Files::now();
    let Some(file) = files.scope(None).into_iter().find(|file| file.symbol(name).is_some()) else { return };
    match files.life_of(file) {
        Some(life) if !life.is_open => refuse_closed_definition(file, name),
        Some(life) if !life.stays => change(life.file, |life| life.stays = true),
        _ => {}
    }
}

/// Keeps the loader from running the destructors of what is closed a second time. To be called after the exit handlers.
pub fn before_exit() {
    IS_EXITING.set(true);
    if !catalogue::find_all(|_| true).is_empty() {
        let has_ended = |life: Option<Life>| life.is_some_and(|it| !it.is_open && it.constructors.is_some());
        Files::now().select(has_ended).into_iter().for_each(|file| _ = file.withhold_destructors());
    }
}

unsafe extern "C" fn note_destroyed(file: usize) {
    if in_program() {
        change(file, |life| life.references = life.references.saturating_sub(1));
    }
}

interposers! {
    /// Destructors run in reverse, so ours follows the object's.
    fn [__cxa_thread_atexit_impl](destructor: ThreadDestructor, object: usize, owner: usize) -> c_int as real
        where in_program() && layout::LIBRARIES.contains(&owner) => {
        if let Some(file) = image::around(owner).map(|file| file.extent().start) {
            change(file, |life| life.references += 1);
            real(note_destroyed, file, owner);
        }
        real(destructor, object, owner)
    };
}
