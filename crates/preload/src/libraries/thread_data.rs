//! The thread-local data of a library that is loaded with `dlopen`.
//!
//! The loader keeps it in libc's own heap, which lies at the same addresses in every process. Another thread that was
//! given a pointer to it, as `copyin` does, would silently use something of its own. So it is moved to where that faults.

use crate::base::image::{self, Object};
use crate::base::{layout, own_addresses, stop};
use lockclock_memory::PAGE_SIZE;
use std::arch::asm;

unsafe extern "C" {
    fn __tls_get_addr(module_and_offset: &[usize; 2]) -> *mut u8;
}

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
    let module = image::around(library.extent().start).expect("it has been loaded").module;
    // SAFETY: the call makes this thread's entry, and the second word of its control block leads to the vector.
    unsafe {
        let (data, vector): (_, *mut Entry);
        data = __tls_get_addr(&[module, 0]);
        asm!("mov {}, fs:[8]", out(reg) vector, options(nostack, readonly));
        // A library that asks for it gets room beside the stack, where the executable's data lies.
        if layout::arena_use(data.addr()).is_some() {
            return;
        }
        let entry = &mut *vector.add(module);
        // It keeps its place within a page, and so its alignment.
        let bytes = data.addr() % PAGE_SIZE + segment.len();
        match own_addresses::for_attachment(bytes).map(|start| start..start + bytes) {
            Some(place) if entry.data == data && layout::map_private(&place).is_ok() => {
                entry.data = (place.end - segment.len()) as *mut u8;
                entry.data.copy_from_nonoverlapping(data, segment.len());
            }
            _ => stop(format_args!("cannot keep the thread-local data of {:?} to itself", library.path())),
        }
    }
}

pub fn has_any(library: &Object) -> bool {
    library.segments(libc::PT_TLS).any(|(_, segment)| !segment.is_empty())
}

/// Gives this thread's data its first values.
///
/// # Safety
/// The library must be loaded in this process, and nothing may be using it.
pub unsafe fn reset(library: &Object) {
    for (header, segment) in library.segments(libc::PT_TLS).filter(|(_, segment)| !segment.is_empty()) {
        // SAFETY: the thread's data is as long as the segment, which begins with the values that are not zero.
        unsafe {
            let data = __tls_get_addr(&[library.module, 0]);
            data.write_bytes(0, segment.len());
            data.copy_from_nonoverlapping(segment.start as *const u8, header.p_filesz as usize);
        }
    }
}
