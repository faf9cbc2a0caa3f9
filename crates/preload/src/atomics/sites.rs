//! The places in this process's code that have been made to trap.
//!
//! The first byte of each instruction becomes `hlt`, which a program may not execute. That raises `SIGSEGV`, which the
//! runtime handles already and no thread can block; `int3` would take `SIGTRAP` from debuggers.

use super::code::{bytes, decoder};
use super::scan::{Atomics, Kind};
use super::scan_cache;
use super::unblocking;
use crate::base::context::ProcessWide;
use crate::base::image::{self, Definition, Object};
use crate::base::layout::GENERATED;
use crate::base::{detours, stop};
use crate::heap;
use iced_x86::{Instruction, Mnemonic};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MprotectFlags, mprotect};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::RwLock;

pub(super) const HLT: u8 = 0xF4;
pub(super) const LONGEST_INSTRUCTION: usize = 15;

/// Files whose atomics are left alone, by the stems of their names. Each keeps the state of one process with them, and
/// what it would do for shared objects is done by our interposers.
const LOCAL_FILES: [&str; 9] =
    ["libc", "ld", "libpthread", "libgcc_s", "libgfortran", "libgomp", "libomp", "libiomp5", "linux-vdso"];

/// What `main` found in a file that every worker loads, so that threads need not decode it again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Found {
    code: Range<usize>,
    is_local: bool,
    may_hide_more: bool,
    /// A list of addresses and kinds in the shared heap, and its length.
    list: (usize, usize),
}

/// The files that have been dealt with. Threads that libraries started before `main` run the same code, so this is not the
/// program's thread's alone.
static FILES: ProcessWide<Vec<Found>> = ProcessWide::new(Vec::new());
/// The instructions that trap, by address. A child of `fork` can read it, although another thread was doing so.
static TRAPS: RwLock<BTreeMap<usize, (Instruction, Kind)>> = RwLock::new(BTreeMap::new());

/// Sets the traps in all loaded files that have none yet. Gives what a new thread is to [`adopt`].
pub fn watch() -> Vec<Found> {
    for object in runtime::privately(image::objects) {
        let code = object.span(libc::PF_X);
        if FILES.with(|files| files.iter().all(|file| file.code != code)) {
            let Atomics { sites: found, may_hide_more } =
                if is_local(&object) { Atomics::default() } else { search(&object) };
            let is_local = is_local(&object) || object.is_python() && found.is_empty();
            let list = if found.is_empty() { 0 } else { heap::copy_of(&found).addr() };
            set_traps(Found { code, is_local, may_hide_more, list: (list, found.len()) }, &found);
        }
    }
    FILES.with(|files| files.clone())
}

/// The same in a rank, whose fences need none. Tells whether it must take interrupts.
pub fn watch_in_rank() -> bool {
    let objects = runtime::privately(image::objects);
    forget_unloaded(&objects);
    let has_calls = runtime::privately(|| objects.iter().any(calls_atomics));
    for object in objects {
        let code = object.span(libc::PF_X);
        if FILES.with(|files| files.iter().all(|file| file.code != code)) {
            let is_local =
                is_local(&object) || object.is_python() || object.file_name().starts_with(b"libstdc++");
            let Atomics { sites: mut found, may_hide_more } =
                if is_local { Atomics::default() } else { scan_cache::atomics_in(&object) };
            found.retain(|&(_, kind)| kind != Kind::Fence);
            let calls = found.iter().filter(|it| it.1 == Kind::SystemCall);
            let calls = Vec::from_iter(calls.map(|&(site, _)| decode(site..code.end)));
            if !calls.is_empty() && crate::trust::may_generate(&object) {
                detours::copy_system_calls(&calls);
            } else {
                found.retain(|&(_, kind)| kind != Kind::SystemCall);
            }
            if !found.is_empty() {
                unblocking::in_all_threads();
            }
            set_traps(Found { code, is_local, may_hide_more, list: (0, 0) }, &found);
        }
    }
    let has_atomics = || TRAPS.read().expect("never poisoned").values().any(|it| it.1 != Kind::SystemCall);
    has_calls || runtime::privately(has_atomics)
}

/// Whether a file uses libatomic's functions.
fn calls_atomics(object: &Object) -> bool {
    object.names().any(|(name, definition)| definition == Definition::None && is_libatomics(name.to_bytes()))
}

/// Whether this is the name of one of those.
pub fn is_libatomics(name: &[u8]) -> bool {
    name.starts_with(b"__atomic_") || name.starts_with(b"atomic_flag_")
}

/// A file that has been unloaded may have come again, or left its place to another.
fn forget_unloaded(objects: &[Object]) {
    static NAMES: ProcessWide<BTreeMap<usize, Vec<u8>>> = ProcessWide::new(BTreeMap::new());
    let named = |object: &Object| (object.span(libc::PF_X).start, object.file_name().to_vec());
    let now = BTreeMap::from_iter(objects.iter().map(named));
    let before = NAMES.with(|names| std::mem::replace(names, now.clone()));
    FILES.with(|files| {
        let mut traps = TRAPS.write().expect("never poisoned");
        files.retain(|Found { code, .. }| {
            let is_loaded = objects.iter().any(|object| object.span(libc::PF_X) == *code)
                && before.get(&code.start) == now.get(&code.start);
            // SAFETY: the site lies in the code of a file that is loaded.
            let is_set = |(&site, _): (&usize, _)| unsafe { *(site as *const u8) } == HLT;
            let stays = is_loaded
                && (traps.range(code.clone()).next().is_none() || traps.range(code.clone()).any(is_set));
            if !stays {
                traps.retain(|site, _| !code.contains(site));
            }
            stays
        });
    });
}

/// Sets the traps of this thread's creator, in those of its files that were loaded at the start.
pub fn adopt(files: &[Found]) {
    let loaded: Vec<_> = image::objects().iter().map(|object| object.span(libc::PF_X)).collect();
    for file in files.iter().filter(|file| loaded.contains(&file.code)) {
        let (list, length) = file.list;
        // SAFETY: the list was published before this thread was created, and is never freed.
        let found: Vec<_> =
            (0..length).map(|index| unsafe { *(list as *const (usize, Kind)).add(index) }).collect();
        set_traps(file.clone(), &found);
    }
}

pub fn are_any() -> bool {
    FILES.with(|files| !files.is_empty())
}

/// Whether this is the code of a file that has been given its traps.
pub fn is_programs_code(address: usize) -> bool {
    GENERATED.contains(&address)
        || FILES.with(|files| files.iter().any(|file| !file.is_local && file.code.contains(&address)))
}

fn is_local(object: &Object) -> bool {
    LOCAL_FILES.iter().any(|stem| image::stem(object.file_name()) == stem.as_bytes())
        || object.is_this_library()
        || object.is_llvmlite()
        || object.is_python() && !object.name.is_empty()
}

/// A file's atomics. The Python interpreter's need no traps, since its threads take turns under one mutex. Nor do
/// MKL's, whose code takes a second to search: its spin locks are replaced, and the rest serve its private globals and its own threads.
/// Nor do the atomic stores of Numba's runtime, which only give a new array its first count.
fn search(object: &Object) -> Atomics {
    if object.is_mkl() {
        return Atomics::default();
    }
    let mut found = scan_cache::atomics_in(object);
    found.sites.retain(|&(_, kind)| kind != Kind::SystemCall);
    if object.is_python() {
        found.sites.retain(|&(site, _)| !object.is_interpreter_at(site));
    } else if object.file_name().starts_with(b"_nrt_python.") {
        let end = object.span(libc::PF_X).end;
        found.sites.retain(|&(site, _)| decode(site..end).mnemonic() != Mnemonic::Xchg);
    }
    found
}

fn set_traps(file: Found, found: &[(usize, Kind)]) {
    crate::trust::note_search(file.code.start, file.may_hide_more);
    // The file's variables may lie between two segments of code, or nothing at all.
    let segments =
        runtime::privately(|| Vec::from_iter(image::around(file.code.start).iter().flat_map(Object::code)));
    let end_of = |site| segments.iter().find(|code| code.contains(&site)).expect("it was found in one").end;
    let traps = found.iter().map(|&(site, kind)| (site, (decode(site..end_of(site)), kind)));
    FILES.with(|files| {
        TRAPS.write().expect("never poisoned").extend(traps);
        files.push(file);
    });
    if !found.is_empty() {
        segments.iter().for_each(|code| protect(code, MprotectFlags::WRITE));
        // SAFETY: each site is the first byte of an instruction that is now in the table.
        found.iter().for_each(|&(site, _)| unsafe { (site as *mut u8).write_volatile(HLT) });
        segments.iter().for_each(|code| protect(code, MprotectFlags::empty()));
    }
}

/// Lets this process's copy of some code be read and run, and allows `more`.
fn protect(code: &Range<usize>, more: MprotectFlags) {
    let start = code.start / PAGE_SIZE * PAGE_SIZE;
    let flags = MprotectFlags::READ | MprotectFlags::EXEC | more;
    // SAFETY: the code can be read and run all the while.
    if let Err(error) = unsafe { mprotect(start as _, code.end - start, flags) } {
        stop(format_args!(
            "cannot change its code ({error}), which it must for atomic instructions to work across threads; \
             allow the program writable code"
        ));
    }
}

/// Where the `syscall` instruction ends in whose place there is a trap at `address`.
pub fn system_call_at(address: usize) -> Option<u64> {
    instruction_at(address).filter(|it| it.1 == Kind::SystemCall).map(|it| it.0.next_ip())
}

/// The instruction in whose place there is a trap at `address`.
pub fn instruction_at(address: usize) -> Option<(Instruction, Kind)> {
    runtime::privately(|| TRAPS.read().expect("never poisoned").get(&address).copied())
}

/// The first instruction in a part of a file's code.
fn decode(Range { start, end }: Range<usize>) -> Instruction {
    // SAFETY: the bytes lie in a file's code, or there are none.
    decoder(unsafe { bytes(start..end.min(start + LONGEST_INSTRUCTION)) }).decode()
}
