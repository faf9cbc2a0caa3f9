//! `dlopen` and its relatives. A handle names a load of the catalogue, so any thread can use it.
//!
//! A library stays until the job ends, as POSIX allows: nobody could tell when every thread had done with it.

use super::catalogue::{self, Load, Request};
use super::loader::{self, Arrival};
use super::original::{DLCLOSE, DLINFO, DLOPEN, DLSYM, DLVSYM, Original};
use super::{HANDLES, handle_of, is_programs, load_all, load_each, take_in};
use crate::base::commons::Place;
use crate::base::context::in_program;
use crate::base::program::{environ, program};
use crate::base::{image, layout, solitude};
use crate::synchronisation::synchronise;
use libc::{c_char, c_int, c_void};
use lockclock_protocol::call::Call;
use std::arch::naked_asm;
use std::ffi::CStr;
use std::ptr::null_mut;

/// Defines functions that jump to the one which `$choice` gives for their first argument, so that libc's still sees
/// who has called it. Ours is told by a fourth argument.
macro_rules! routed {
    ($($name:ident = |$first:pat_param| $choice:expr;)*) => {$(
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name() {
            naked_asm!(
                "push rdi", "push rsi", "push rdx", "call {choose}", "pop rdx", "pop rsi", "pop rdi",
                "mov rcx, [rsp]", "jmp rax",
                choose = sym $name::choose,
            )
        }
        mod $name {
            use super::*;
            pub extern "C" fn choose($first: usize) -> usize {
                $choice
            }
        }
    )*};
}

routed! {
    dlopen = |_| if in_program() { (open as *const ()).addr() } else { DLOPEN.address() };
    dlsym = |handle| choose_search(handle, symbol as _, &DLSYM);
    dlvsym = |handle| choose_search(handle, versioned_symbol as _, &DLVSYM);
    dlinfo = |handle| choose_by_handle(handle, information as _, &DLINFO);
    dlclose = |handle| choose_by_handle(handle, close as _, &DLCLOSE);
}

fn choose_by_handle(handle: usize, ours: *const (), original: &Original) -> usize {
    if layout::HANDLES.contains(&handle) { ours.addr() } else { original.address() }
}

fn choose_search(handle: usize, ours: *const (), original: &Original) -> usize {
    if in_program() {
        load_each(is_global);
    }
    choose_by_handle(handle, ours, original)
}

fn is_global(load: &Load) -> bool {
    load.request.mode & libc::RTLD_GLOBAL != 0
}

/// One thread loads at a time, constructors included, and the next is shown all that it wrote.
unsafe extern "C" fn open(name: *const c_char, mode: c_int, _: usize, caller: usize) -> *mut c_void {
    // SAFETY: the caller's name is null or good.
    let name = (!name.is_null()).then(|| unsafe { CStr::from_ptr(name) }.into());
    let (request, lock) = (Request { name, mode, caller }, Place::Loading.lock());
    let is_outermost = !solitude::holds(lock);
    let call = |call| {
        if is_outermost {
            synchronise(call).expect("the lock is taken and given up in turn");
        }
    };
    call(Call::Lock(lock));
    load_all();
    let index = loader::open(&request, Vec::new()).map(|(handle, arrivals)| list(request, handle, arrivals));
    call(Call::UnlockOwn(lock));
    index.map_or(null_mut(), |index| (layout::HANDLES.start + index) as _)
}

/// Enters a load in the catalogue, unless it has changed nothing. Gives the first load that had this handle.
fn list(request: Request, handle: *mut c_void, arrivals: Vec<Arrival>) -> usize {
    let earlier =
        HANDLES.with(|handles| handles.iter().find(|(_, known)| **known == handle).map(|(&index, _)| index));
    if let Some(index) = earlier {
        catalogue::get(index).files.iter().take(1).for_each(catalogue::File::refuse_if_changed);
    }
    if let Some(index) = earlier
        && request.mode & libc::RTLD_GLOBAL == 0
    {
        return index;
    }
    take_in(&arrivals, true);
    let mut names: Vec<_> = arrivals.iter().flat_map(|arrival| arrival.object.needed()).collect();
    names.extend(request.name.as_deref().map(|name| image::file_name(name.to_bytes())));
    let mut needs = catalogue::find_all(|load| {
        let is_named = |file: &catalogue::File| names.contains(&&*file.link_name);
        is_global(load) || load.covers(request.caller) || load.files.iter().any(is_named)
    });
    needs.extend(earlier);
    let files = arrivals.iter().filter_map(|arrival| arrival.new_file.clone()).collect();
    let index = catalogue::add(&Load { request, files, needs });
    HANDLES.with(|handles| handles.insert(index, handle));
    catalogue::note_made_here(index);
    construct(&arrivals);
    synchronise(Call::Publish).expect("a publication is never refused");
    earlier.unwrap_or(index)
}

fn construct(arrivals: &[Arrival]) {
    let withheld =
        arrivals.iter().filter_map(|arrival| Some((&arrival.object, arrival.constructors.as_ref()?)));
    let (count, arguments) = program().arguments;
    for construct in image::constructors_in_order(withheld.collect()) {
        // SAFETY: the loader would have made this call.
        unsafe { construct(count, arguments as _, environ) };
    }
}

fn own_handle(handle: usize) -> *mut c_void {
    handle_of(handle - layout::HANDLES.start)
}

unsafe extern "C" fn symbol(handle: usize, name: *const c_char) -> usize {
    // SAFETY: the caller's name is good.
    unsafe { or_stand_in(DLSYM.call(own_handle(handle), name.addr(), 0), name) }
}

unsafe extern "C" fn versioned_symbol(handle: usize, name: *const c_char, version: usize) -> usize {
    // SAFETY: the caller's names are good.
    unsafe { or_stand_in(DLVSYM.call(own_handle(handle), name.addr(), version), name) }
}

/// A program that asks libc by name for `malloc`, as Python's `ctypes` does, must get the one that shares.
unsafe fn or_stand_in(found: usize, name: *const c_char) -> usize {
    let ours = || {
        let this = image::objects().into_iter().find(image::Object::is_this_library)?;
        // SAFETY: the caller's promise.
        this.symbol(unsafe { CStr::from_ptr(name) })
    };
    if found == 0 || is_programs(found) { found } else { ours().unwrap_or(found) }
}

unsafe extern "C" fn information(handle: usize, request: usize, answer: usize) -> usize {
    // SAFETY: our caller has promised what libc's function asks.
    unsafe { DLINFO.call(own_handle(handle), request, answer) }
}

extern "C" fn close(_: usize) -> c_int {
    0
}
