//! A real mapping of one page, for each shared mapping that keeps no descriptor of its file.
//!
//! Like the program's own on one machine, it keeps the inode's number from going to another file, and the kernel knows its name
//! after a `rename`. A descriptor would do too, but programs map more files than they may have open.

use crate::base::context::{ProcessWide, me};
use crate::remote;
use crate::restart;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::collections::BTreeMap;
use std::ffi::CString;
use std::os::fd::BorrowedFd;

/// An eighth of the usual `vm.max_map_count`. Further mappings know their files only by name and identity.
const MAX_PINS: usize = 8192;

/// The page of each, by the name of its mapping.
static PINS: ProcessWide<BTreeMap<usize, usize>> = ProcessWide::new(BTreeMap::new());

/// False if the mapping must do without. A checkpoint could not bring back the pin of a file that has been removed.
pub fn pin(mapping: usize, file: BorrowedFd) -> bool {
    let pin = |pins: &mut BTreeMap<usize, usize>| {
        (pins.len() < MAX_PINS).then_some(())?;
        // SAFETY: the kernel picks a free address, which is never touched.
        let page =
            unsafe { mmap(std::ptr::null_mut(), PAGE_SIZE, ProtFlags::empty(), MapFlags::SHARED, file, 0) };
        pins.insert(mapping, page.ok()?.expose_provenance()).into_iter().for_each(unmap);
        Some(())
    };
    !restart::is_active() && PINS.with(pin).is_some()
}

fn unmap(page: usize) {
    // SAFETY: it is a pin, which has just been taken off the list.
    unsafe { munmap(page as _, PAGE_SIZE) }.expect("it was mapped");
}

pub fn unpin(opener: WorkerId, mapping: usize) {
    let unpin = |mapping| PINS.with(|pins| pins.remove(&mapping).into_iter().for_each(unmap));
    // A process that has ended has none.
    remote::try_ask(opener, unpin, mapping);
}

/// What the file of a mapping is called now.
pub fn path(opener: WorkerId, mapping: usize) -> Option<CString> {
    let look = |mapping| {
        let page = PINS.with(|pins| pins.get(&mapping).copied())?;
        let link = format!("/proc/self/map_files/{page:x}-{:x}", page + PAGE_SIZE);
        rustix::fs::readlink(link, Vec::new()).ok()
    };
    if opener == me() {
        return runtime::on_private_stack(move || runtime::privately(|| look(mapping)));
    }
    remote::try_ask(opener, look, mapping)?
}

/// The mappings that have pins in this process.
pub fn own() -> Vec<usize> {
    PINS.with(|pins| pins.keys().copied().collect())
}
