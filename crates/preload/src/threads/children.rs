//! Other programs, run by `fork` and `exec`, `system`, `popen` or `posix_spawn`.
//!
//! A child is no worker, and cannot fetch pages. So before a `fork` the worker fetches what a child needs on
//! its way to `exec`, and the child can touch no other shared memory. The worker then waits to hear whether
//! the child did call `exec`.

use super::program::program;
use super::trap::child::{fetch_strings, refuse_fork};
use super::{ACTIVE, heap, in_program, layout, output, program_or_libc, stack, trap};
use libc::{FILE, c_char, c_int, c_void, pid_t};
use lockclock::{next, runtime, staged};
use lockclock_sys::descriptor::out_of_the_way;
use rustix::io::retry_on_intr;
use rustix::mm::{MprotectFlags, mprotect};
use rustix::pipe::{PipeFlags, pipe_with};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Relaxed;

/// How much of the globals, and of each size class of the heap, a child can use before `exec`.
const GLOBAL_BYTES: usize = 16 << 20;
const CLASS_BYTES: usize = 1 << 20;
/// The stack that a child can use beyond its parent's frames.
const STACK_BYTES: usize = 256 << 10;

fn shared_areas() -> impl Iterator<Item = Range<usize>> {
    let globals = program().executable.globals().into_iter().map(|globals| globals.pages);
    globals.chain([layout::COMMONS, layout::CLASSES, layout::VAST, layout::stack_area(super::MAIN)])
}

#[unsafe(no_mangle)]
extern "C" fn fork() -> pid_t {
    program_or_libc!(fork() -> pid_t);
    let Ok((from_child, to_parent)) = pipe_with(PipeFlags::CLOEXEC) else { return -1 };
    let to_parent = out_of_the_way(to_parent);
    output::flush_streams();
    output::flush_own();
    let frames = stack::in_use();
    let globals = program().executable.globals().into_iter().map(|globals| globals.pages);
    let mut given: Vec<_> =
        globals.map(|pages| pages.start..pages.end.min(pages.start + GLOBAL_BYTES)).collect();
    given.extend(heap::first_parts(CLASS_BYTES));
    given.push((frames.start - STACK_BYTES) & !(lockclock_memory::PAGE_SIZE - 1)..frames.end);
    let areas: Vec<_> = shared_areas().collect();

    // On a private stack, since the child could not serve a fault on this one.
    let child = runtime::on_private_stack(move || {
        trap::pointers::fetch_all(&given);
        // SAFETY: the child has only this thread, as it would have had anyway.
        let child = runtime::privately(|| unsafe { next!(fn fork() -> pid_t)() });
        if child == 0 {
            become_child(to_parent, &areas, &given);
        }
        child
    });
    if child > 0
        && runtime::on_private_stack(move || retry_on_intr(|| rustix::io::read(&from_child, &mut [0])))
            != Ok(1)
    {
        refuse_fork();
    }
    child
}

fn become_child(to_parent: OwnedFd, areas: &[Range<usize>], given: &[Range<usize>]) {
    ACTIVE.store(false, Relaxed);
    trap::child::begin(to_parent);
    let allow = |range: &Range<usize>, access| {
        // SAFETY: the ranges are shared memory, of which the child has a copy of its own.
        let _ = unsafe { mprotect(range.start as *mut c_void, range.len(), access) };
    };
    areas.iter().for_each(|area| allow(area, MprotectFlags::empty()));
    given.iter().for_each(|range| allow(range, MprotectFlags::READ | MprotectFlags::WRITE));
    trap::start().expect("it worked in the parent");
}

/// A real `vfork` returns twice on one stack, so it is reached by a jump.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn vfork() -> pid_t {
    extern "C" fn choose() -> unsafe extern "C" fn() -> pid_t {
        if in_program() { fork } else { next!(fn vfork() -> pid_t) }
    }
    std::arch::naked_asm!("push rax", "call {choose}", "pop rcx", "jmp rax", choose = sym choose)
}

staged! {
    fn [system](command: *const c_char => Text) -> c_int;
    fn [popen](command: *const c_char => Text, mode: *const c_char) -> *mut FILE;
}

macro_rules! spawns {
    ($($name:ident),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            child: *mut pid_t,
            path: *const c_char,
            actions: *const libc::posix_spawn_file_actions_t,
            attributes: *const libc::posix_spawnattr_t,
            arguments: *const *const c_char,
            environment: *const *const c_char,
        ) -> c_int {
            let real = next!(fn $name(
                *mut pid_t, *const c_char, *const c_void, *const c_void, *const *const c_char, *const *const c_char
            ) -> c_int);
            // SAFETY: our caller has promised what libc's function asks.
            unsafe {
                std::hint::black_box((actions.as_ref().copied(), attributes.as_ref().copied()));
                [[path, std::ptr::null()].as_ptr(), arguments, environment].into_iter().for_each(|list| fetch_strings(list));
                real(child, path, actions.cast(), attributes.cast(), arguments, environment)
            }
        }
    )*};
}

spawns!(posix_spawn, posix_spawnp);
