//! Mappings that stay private, so that their guard pages work: those with `MAP_STACK`, as coroutines run on, and those that the
//! program makes by the system call itself, as allocators do.
//!
//! The kernel would put every worker's at the same addresses, where another thread's pointer would silently lead to this
//! thread's own. So each lies where no other worker maps anything, and such a use stops the job.

use crate::base::context::ProcessWide;
use crate::base::context::in_program;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{layout, own_addresses};
use crate::heap::malloc::is_libcs_code;
use libc::c_int;
use lockclock::{next, runtime};
use lockclock_memory::PAGE_SIZE;
use std::collections::BTreeMap;

/// The length of each, by its start.
static LENGTHS: ProcessWide<BTreeMap<usize, usize>> = ProcessWide::new(BTreeMap::new());

/// More than the length of libc's `syscall`.
const SYSCALL_BYTES: usize = 64;

/// Makes an `mmap` or `munmap` that the program has not made by libc's function of that name. `site` is where it has.
pub fn emulate(call: SystemCall, site: usize) -> Emulated {
    let [start, length, access, flags, ..] = call.arguments;
    let is_plain = flags as c_int & (libc::MAP_ANONYMOUS | libc::MAP_SHARED | libc::MAP_32BIT)
        == libc::MAP_ANONYMOUS
        && access as c_int & libc::PROT_EXEC == 0;
    let maps = call.number == libc::SYS_mmap && start == 0 && is_plain;
    let unmaps = call.number == libc::SYS_munmap && layout::ATTACHMENTS.contains(&start);
    if !(maps || unmaps)
        || !in_program()
        || runtime::inside()
        || !runtime::may_fault()
        || runtime::in_handler()
    {
        return None;
    }
    let any_call = next!(fn syscall(libc::c_long) -> libc::c_long) as usize;
    if is_libcs_code(site) && !(any_call..any_call + SYSCALL_BYTES).contains(&site) {
        return None;
    }
    let start = if maps { place(length)? } else { start };
    // SAFETY: for `mmap` that is only a hint, and for `munmap` it is the program's own argument.
    let result = unsafe { call.with(0, start) }.make();
    if result.is_ok() == unmaps {
        note_unmapped(start, length);
    }
    Some(result)
}

/// Where a new one is to lie.
pub fn place(length: usize) -> Option<usize> {
    let start = own_addresses::borrow(length)?.start;
    LENGTHS.with(move |lengths| lengths.insert(start, length.next_multiple_of(PAGE_SIZE)));
    Some(start)
}

/// Notes that nothing is mapped in a range. If that was a whole mapping, its addresses can be used again.
pub fn note_unmapped(start: usize, length: usize) {
    let is_whole =
        move |_: &usize, whole: &mut usize| whole.div_ceil(PAGE_SIZE) <= length.div_ceil(PAGE_SIZE);
    if LENGTHS.with(move |lengths| lengths.extract_if(start..=start, is_whole).next().is_some()) {
        own_addresses::give_back(start);
    }
}
