//! The thread-local data of a library that is loaded with `dlopen`.
//!
//! The loader keeps it in libc's own heap, which lies at the same addresses in every process. Another thread that was
//! given a pointer to it, as `copyin` does, would silently use something of its own. So it is moved to where that faults.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{ProcessWide, me};
use crate::base::image::{self, Object};
use crate::base::{layout, own_addresses, stop};
use crate::remote;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use std::arch::asm;
use std::collections::BTreeMap;
use std::ops::Range;

const MAX_USERS: usize = 1 << 28;

// SAFETY: zeroes are an empty list.
static USERS: Record<List<WorkerId, MAX_USERS>> = unsafe { Record::at(Place::UsersOfThreadData) };
/// Where this thread's data lies, by the address of each library's first values for it.
static PLACES: ProcessWide<BTreeMap<usize, usize>> = ProcessWide::new(BTreeMap::new());

/// An entry of glibc's *dynamic thread vector*, which has one for each module.
#[repr(C)]
struct Entry {
    data: *mut u8,
    _to_free: *mut u8,
}

/// # Safety
/// The library has just been loaded, and none of its code has run in this process.
pub unsafe fn set_apart(library: &Object) {
    let Some((_, segment)) = library.segments(libc::PT_TLS).find(|(_, segment)| !segment.is_empty()) else {
        return;
    };
    let note_place =
        |data: *mut u8| PLACES.with(|places| _ = places.insert(segment.start, data.expose_provenance()));
    if PLACES.with(|places| places.is_empty()) && USERS.with(|users| users.try_push(me())).is_err() {
        stop(format_args!(
            "has had more than {MAX_USERS} threads use libraries that were loaded with dlopen"
        ));
    }
    let module = image::around(library.extent().start).expect("it has been loaded").module;
    // SAFETY: the call makes this thread's entry, and the second word of its control block leads to the vector.
    unsafe {
        let (data, vector): (_, *mut Entry);
        data = image::__tls_get_addr(&image::Index { module, offset: 0 });
        asm!("mov {}, fs:[8]", out(reg) vector, options(nostack, readonly));
        // A library that asks for it gets room beside the stack, where the executable's data lies.
        if layout::arena_use(data.addr()).is_some() {
            return note_place(data);
        }
        let entry = &mut *vector.add(module);
        // It keeps its place within a page, and so its alignment.
        let bytes = data.addr() % PAGE_SIZE + segment.len();
        match own_addresses::for_attachment(bytes).map(|start| start..start + bytes) {
            Some(place) if entry.data == data && layout::map_private(&place).is_ok() => {
                entry.data = (place.end - segment.len()) as *mut u8;
                entry.data.copy_from_nonoverlapping(data, segment.len());
                note_place(entry.data);
            }
            _ => stop(format_args!("cannot keep the thread-local data of {:?} to itself", library.path())),
        }
    }
}

/// Gives every thread's data its first values.
///
/// # Safety
/// Nothing may be using the library.
pub unsafe fn reset_everywhere(library: &Object) {
    for (header, segment) in library.segments(libc::PT_TLS).filter(|(_, segment)| !segment.is_empty()) {
        // SAFETY: the segment is loaded, and begins with the values that are not zero.
        let first =
            unsafe { std::slice::from_raw_parts(segment.start as *const u8, header.p_filesz as usize) };
        for worker in USERS.with(|users| users.to_vec()) {
            if remote::try_ask(worker, reset, (segment.clone(), first.to_vec())).is_none() {
                USERS.with(|users| users.retain(|user| *user != worker));
            }
        }
    }
}

fn reset((segment, first): (Range<usize>, Vec<u8>)) {
    if let Some(data) = PLACES.with(|places| places.get(&segment.start).map(|&data| data as *mut u8)) {
        // SAFETY: the thread's data is as long as the segment.
        unsafe {
            data.write_bytes(0, segment.len());
            data.copy_from_nonoverlapping(first.as_ptr(), first.len());
        }
    }
}
