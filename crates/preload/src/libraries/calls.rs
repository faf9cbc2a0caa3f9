//! `dlopen` and its relatives. A handle names a load of the catalogue, so any thread can use it.
//!
//! A library stays mapped until the job ends, but one that has been closed [begins anew](super::renewal).

use super::catalogue::{self, Load, Request};
use super::loader::{self, Arrival, DLOPEN, original};
use super::{HANDLES, bypasses, handle_of, is_programs, load_all, load_each, mkl, renewal, take_in, users};
use crate::base::commons::Place;
use crate::base::context::{in_program, me};
use crate::base::image::Definition;
use crate::base::interposers::{interposers, routed};
use crate::base::{cuts, image, layout, single_thread};
use crate::synchronisation;
use libc::{c_char, c_int, c_void};
use lockclock::interpose::{Next, rebind};
use rustc_hash::FxHashSet;
use std::cell::Cell;
use std::ffi::CStr;
use std::ptr::null_mut;

/// These are empty since glibc 2.34, but most wheels need them. Each load lists them as its own, or it would need the whole of whichever
/// load happened to bring them in.
const LIBCS_STUBS: [&[u8]; 3] = [b"libdl.so.2", b"libpthread.so.0", b"librt.so.1"];

static DLSYM: Next = Next::new("dlsym\0");
static DLVSYM: Next = Next::new("dlvsym\0");
static DLINFO: Next = Next::new("dlinfo\0");
static DLCLOSE: Next = Next::new("dlclose\0");

thread_local! {
    /// Where this thread has last called `dlopen` from.
    static CALLER: Cell<usize> = const { Cell::new(0) };
}

routed! {
    dlopen = |_, caller| choose_opener(caller);
    dlinfo = |handle, _| choose_by_handle(handle, information as _, &DLINFO);
    dlclose = |handle, _| choose_by_handle(handle, close as _, &DLCLOSE);
}

routed! {
    with_second dlsym = |handle, caller, name| choose_search(handle, name, caller, symbol as _, &DLSYM);
    with_second dlvsym = |handle, caller, name| choose_search(handle, name, caller, versioned_symbol as _, &DLVSYM);
}

fn choose_opener(caller: usize) -> usize {
    let ours = match in_program() {
        true => open as *const (),
        false if rebind::awaits_new_files() => open_in_rank as _,
        false => return original(&DLOPEN),
    };
    CALLER.set(caller);
    ours.addr()
}

/// A plugin may register itself, so that the rank calls it with no `dlsym` between.
unsafe extern "C" fn open_in_rank(name: *const c_char, mode: c_int) -> *mut c_void {
    let old = lockclock::runtime::privately(|| image::objects().len());
    let caller = CALLER.get();
    crate::trust::while_loading_in_rank(old, || {
        // SAFETY: the caller's name is null or good.
        let handle = unsafe { loader::open_for(caller, name, mode) };
        if !handle.is_null() && rebind::see_to_new_files() {
            // SAFETY: a handle is a `link_map`, whose third word is the address of the file's dynamic section.
            crate::trust::after_loading_in_rank(old, unsafe { handle.cast::<usize>().add(2).read() });
        }
        handle
    })
}

fn choose_by_handle(handle: usize, ours: *const (), libcs: &Next) -> usize {
    if layout::HANDLES.contains(&handle) { ours.addr() } else { original(libcs) }
}

fn choose_search(handle: usize, name: usize, caller: usize, ours: *const (), libcs: &Next) -> usize {
    if in_program() {
        load_each(Load::is_global);
        let is_next = handle == libc::RTLD_NEXT.addr();
        if (is_next || handle == libc::RTLD_DEFAULT.addr()) && name != 0 && is_programs(caller) {
            // SAFETY: the caller's name is good.
            let name = unsafe { CStr::from_ptr(name as _) };
            if bypasses::would_pass_us_by(name, is_next, std::ptr::eq(libcs, &DLVSYM), caller)
                || mkl::by_name(name).is_some()
            {
                return (interposer as *const ()).addr();
            }
            renewal::note_search(name);
        }
    }
    choose_by_handle(handle, ours, libcs)
}

unsafe extern "C" fn interposer(_: usize, name: *const c_char) -> usize {
    // SAFETY: the caller's name is good.
    let name = unsafe { CStr::from_ptr(name) };
    bypasses::interposer(name).or_else(|| mkl::by_name(name)).unwrap_or(0)
}

/// One thread loads at a time, constructors included, and the next is shown all that it wrote.
unsafe extern "C" fn open(name: *const c_char, mode: c_int) -> *mut c_void {
    // SAFETY: the caller's name is null or good.
    let name = (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) }.into());
    let request = Request { name, mode, caller: CALLER.get() };
    let index = as_only_loader(|| {
        load_all();
        loader::open(&request, Vec::new()).and_then(|(handle, arrivals)| list(request, handle, arrivals))
    });
    index.map_or(null_mut(), |index| (layout::HANDLES.start + index) as _)
}

fn as_only_loader<R>(work: impl FnOnce() -> R) -> R {
    let lock = Place::Loading.lock();
    if !single_thread::holds(lock) {
        return synchronisation::locked(lock, work);
    }
    // The caller is a constructor or a destructor, whose writes so far would be saved with the loader's.
    cuts::leave_to_section(lock);
    work()
}

/// Has `work` run the constructors or destructors of these files, and publishes what they have written.
fn running_programs_code(root: &image::Object, arrivals: &[Arrival], work: impl FnOnce()) {
    // What the loader has written for them is nothing of the program's.
    if cuts::is_in_section() {
        synchronisation::publish_with(Place::Loading.lock());
    }
    work();
    let files = arrivals.iter().map(|arrival| &arrival.object).chain([root]);
    synchronisation::publish_initialiser(
        Place::Loading.lock(),
        &Vec::from_iter(files.map(image::Object::extent)),
    );
}

/// Enters a load in the catalogue, unless it has changed nothing. Gives the first load that had this handle, or
/// nothing if the request only asks after one that is closed.
fn list(mut request: Request, handle: *mut c_void, arrivals: Vec<Arrival>) -> Option<usize> {
    let earlier =
        HANDLES.with(|handles| handles.iter().find(|(_, known)| **known == handle).map(|(&index, _)| index));
    let (root, mode) = (users::file_of(handle), request.mode);
    if mode & libc::RTLD_NOLOAD != 0 && renewal::is_closed(&root) {
        return None;
    }
    if let Some(index) = earlier {
        catalogue::get(index).files.iter().take(1).for_each(catalogue::File::refuse_if_changed);
    }
    if let Some(index) = earlier
        && request.mode & libc::RTLD_GLOBAL == 0
    {
        running_programs_code(&root, &[], || renewal::open(&root, mode, &[]));
        return Some(index);
    }
    take_in(&arrivals, request.mode, true);
    // No folder is searched for a file that every worker has from its start. So none need load the caller, as all would if this is global.
    let is_own_name = |name: &CStr| name.to_bytes() == root.link_name();
    if !layout::LIBRARIES.contains(&root.extent().start) && request.name.as_deref().is_none_or(is_own_name) {
        request.caller = 0;
    }
    let mut names: Vec<_> = arrivals.iter().flat_map(|arrival| arrival.object.needed()).collect();
    names.extend(request.name.as_deref().map(|name| image::file_name(name.to_bytes())));
    let is_stub = |name: &mut &[u8]| !arrivals.is_empty() && LIBCS_STUBS.contains(name);
    let stubs = Vec::from_iter(names.extract_if(.., is_stub).filter_map(catalogue::file_called));
    let rivals = rivals_of(&arrivals, request.mode);
    let mut needs = catalogue::find_all(|load| {
        let is_named = |file: &catalogue::File| names.contains(&&*file.link_name);
        load.is_global()
            || load.covers(request.caller)
            || rivals.iter().any(|&rival| load.covers(rival))
            || load.files.iter().any(is_named)
    });
    needs.extend(earlier);
    let files = arrivals.iter().filter_map(|arrival| arrival.new_file.clone()).chain(stubs).collect();
    let load = Load { request, maker: me(), files, needs };
    let index = catalogue::add(&load);
    HANDLES.with(|handles| handles.insert(index, handle));
    renewal::note_arrivals(index, &arrivals);
    running_programs_code(&root, &arrivals, || renewal::open(&root, mode, &arrivals));
    earlier.or(Some(index))
}

/// An address in each loaded file that must be loaded before these in every worker, or a symbol would be bound otherwise there.
/// It has a unique symbol that they have too; or they are global, and define a symbol that it was bound without.
fn rivals_of(arrivals: &[Arrival], mode: c_int) -> Vec<usize> {
    let is_global = mode & libc::RTLD_GLOBAL != 0;
    let counts =
        |&(_, kind): &(_, Definition)| kind == Definition::Unique || is_global && kind == Definition::Plain;
    let names = arrivals.iter().flat_map(|arrival| arrival.object.names()).filter(counts);
    let names: FxHashSet<_> = names.map(|(name, _)| name).collect();
    let is_rival = |file: &image::Object| {
        let is_loaded_later = layout::LIBRARIES.contains(&file.extent().start);
        is_loaded_later && !names.is_empty() && file.names().any(|(name, _)| names.contains(name))
    };
    image::objects().iter().filter(|file| is_rival(file)).map(|file| file.extent().start).collect()
}

/// Calls one of libc's functions with this process's own handle for a load.
///
/// # Safety
/// These must be its other arguments.
unsafe fn call_on(handle: usize, function: &Next, second: usize, third: usize) -> usize {
    type Function = unsafe extern "C" fn(*mut c_void, usize, usize) -> usize;
    let own = handle_of(handle - layout::HANDLES.start);
    // SAFETY: the caller's promise.
    unsafe { std::mem::transmute::<usize, Function>(original(function))(own, second, third) }
}

unsafe extern "C" fn symbol(handle: usize, name: *const c_char) -> usize {
    // SAFETY: the caller's name is good.
    unsafe { or_interposer(call_on(handle, &DLSYM, name.addr(), 0), name) }
}

unsafe extern "C" fn versioned_symbol(handle: usize, name: *const c_char, version: usize) -> usize {
    // SAFETY: the caller's names are good.
    unsafe { or_interposer(call_on(handle, &DLVSYM, name.addr(), version), name) }
}

/// A program that asks libc by name for `malloc`, as Python's `ctypes` does, must get the one that shares.
unsafe fn or_interposer(found: usize, name: *const c_char) -> usize {
    // SAFETY: the caller's promise.
    let name = unsafe { CStr::from_ptr(name) };
    // MKL's first definition of a name looks for the others itself.
    let ours = || {
        bypasses::interposer(name)
            .or_else(|| mkl::by_name(name).filter(|_| mkl::original(name) == Some(found)))
    };
    if found == 0 || is_programs(found) { found } else { ours().unwrap_or(found) }
}

unsafe extern "C" fn information(handle: usize, request: usize, answer: usize) -> usize {
    // SAFETY: our caller has promised what libc's function asks.
    unsafe { call_on(handle, &DLINFO, request, answer) }
}

extern "C" fn close(handle: usize) -> c_int {
    if in_program() {
        as_only_loader(|| {
            load_all();
            let root = users::file_of(handle_of(handle - layout::HANDLES.start));
            running_programs_code(&root, &[], || renewal::close(&root));
        });
    }
    0
}

interposers! {
    /// The address may be in a library that only other threads have used so far.
    fn [dladdr](address: *const c_void, place: *mut libc::Dl_info) -> c_int as real where in_program() => {
        super::reach(address.addr());
        real(address, place)
    };
}
