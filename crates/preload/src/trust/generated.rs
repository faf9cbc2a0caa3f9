//! Finds the executable memory that is no loaded file's.

use super::files;
use crate::base::{detours, image, stop};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use rangemap::RangeMap;
use rustix::mm::MprotectFlags;
use std::ops::Range;

/// The kernel's own code, and the first stack, on which only trampolines run.
const KERNELS: [&str; 4] = ["[vdso]", "[vsyscall]", "[uprobes]", "[stack]"];

/// All that can be executed now, with what it allows besides that and being read.
pub fn find() -> RangeMap<usize, MprotectFlags> {
    let maps = std::fs::read("/proc/self/maps").unwrap_or_else(|error| {
        stop(format_args!("cannot read /proc/self/maps ({error}) to find generated code; give --trust jit"))
    });
    let mut found: RangeMap<_, _> = String::from_utf8_lossy(&maps).lines().filter_map(executable).collect();
    let (objects, emulators) =
        (image::objects(), runtime::emulators_page().map(|page| page..page + PAGE_SIZE));
    let known = objects.iter().flat_map(image::Object::code).chain(emulators).chain(detours::pages());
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
    (access.contains('x') && !fields.nth(3).is_some_and(is_known)).then_some((start?..end?, more))
}
