//! The executable memory that is no loaded file's.
//!
//! LLVM, and so Numba, maps memory for writing, which makes it shared, and asks for the right to execute it afterwards. Such a page is
//! made executable in each worker that jumps there, for as long as it stays open. So code is kept coherent just as data is.

use super::files;
use crate::base::commons::{Place, Record};
use crate::base::context::in_program;
use crate::base::{image, layout, stop};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use rangemap::RangeMap;
use rustix::mm::MprotectFlags;
use std::ops::Range;

/// The kernel's own code, and the first stack, on which only trampolines run.
const KERNELS: [&str; 4] = ["[vdso]", "[vsyscall]", "[uprobes]", "[stack]"];

/// Whether the program has asked for that right. Until then a jump into the heap is a fault of its own.
// SAFETY: zero is false.
static HAS_SHARED: Record<bool> = unsafe { Record::at(Place::SharedCode) };

/// To be called when the program makes the memory at `address` executable.
pub fn note_request(address: usize) {
    if layout::is_heap(address) && !HAS_SHARED.glance_at(|&has| has) {
        HAS_SHARED.announce(|has| *has = true);
    }
}

/// Whether there may be code at `address`, in shared memory.
pub fn is_shared(address: usize) -> bool {
    layout::is_heap(address) && in_program() && HAS_SHARED.glance_at(|&has| has)
}

/// Gives or takes the right to execute a page of that.
pub fn set_executable(address: usize, is_executable: bool) {
    if let Err(error) = runtime::set_executable(address, is_executable) {
        stop(format_args!(
            "cannot run the code that it has generated ({error}); allow the program writable code"
        ));
    }
}

/// All that is private and can be executed now, with what it allows besides that and being read.
pub fn find() -> RangeMap<usize, MprotectFlags> {
    let maps = std::fs::read("/proc/self/maps").unwrap_or_else(|error| {
        stop(format_args!("cannot read /proc/self/maps ({error}) to find generated code; give --trust jit"))
    });
    let mut found: RangeMap<_, _> = String::from_utf8_lossy(&maps).lines().filter_map(executable).collect();
    let (objects, emulators) =
        (image::objects(), runtime::emulators_page().map(|page| page..page + PAGE_SIZE));
    let known = objects.iter().flat_map(image::Object::code).chain(emulators);
    known.filter(|code| !code.is_empty()).for_each(|code| found.remove(files::pages_of(code)));
    found
}

fn executable(line: &str) -> Option<(Range<usize>, MprotectFlags)> {
    let mut fields = line.split_whitespace();
    let ((start, end), access) = (fields.next()?.split_once('-')?, fields.next()?);
    let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
    let more = if access.contains('w') { MprotectFlags::WRITE } else { MprotectFlags::empty() };
    // libffi maps a page of its own file again, for its closures.
    let is_known = |name: &str| KERNELS.contains(&name) || name.starts_with('/') && files::is_trusted(name);
    (access.contains('x') && !layout::is_heap(start?) && !fields.nth(3).is_some_and(is_known))
        .then_some((start?..end?, more))
}
