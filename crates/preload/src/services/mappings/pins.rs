//! A real mapping of one page, for each shared mapping that keeps no descriptor of its file.
//!
//! Like the program's own on one machine, it keeps the inode's number from going to another file, and the kernel knows its name
//! after a `rename`. A descriptor would do too, but programs map more files than they may have open.
//!
//! A writable mapping of a `memfd` that can be sealed has a pin of all its length, and is written back through that.
//! After `F_SEAL_FUTURE_WRITE` there is no other way to store to it.

use super::access::Stores;
use crate::base::context::{ProcessWide, me};
use crate::remote;
use crate::restart;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use rustix::fs::{SealFlags, fcntl_get_seals};
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::collections::BTreeMap;
use std::ffi::CString;
use std::ops::Range;
use std::os::fd::BorrowedFd;

/// An eighth of the usual `vm.max_map_count`. Further mappings know their files only by name and identity.
const MAX_PINS: usize = 8192;

struct Pin {
    start: usize,
    offsets: Range<u64>,
}

impl Pin {
    fn len(&self) -> usize {
        (self.offsets.end - self.offsets.start) as usize
    }
}

/// By the name of its mapping.
static PINS: ProcessWide<BTreeMap<usize, Pin>> = ProcessWide::new(BTreeMap::new());

/// False if the mapping must do without. A checkpoint could not bring back the pin of a file that has been removed.
pub fn pin(mapping: usize, file: BorrowedFd) -> bool {
    !restart::is_active() && add(mapping, file, 0..PAGE_SIZE as u64, ProtFlags::empty())
}

/// False unless the file can still be sealed. No checkpoint is taken while such a one is mapped for writing.
pub fn pin_for_stores(mapping: usize, file: BorrowedFd, offsets: Range<u64>) -> bool {
    fcntl_get_seals(file).is_ok_and(|seals| !seals.contains(SealFlags::SEAL))
        && add(mapping, file, offsets, ProtFlags::READ | ProtFlags::WRITE)
}

fn add(mapping: usize, file: BorrowedFd, offsets: Range<u64>, access: ProtFlags) -> bool {
    let add = |pins: &mut BTreeMap<usize, Pin>| {
        (pins.len() < MAX_PINS).then_some(())?;
        let pin = Pin { start: 0, offsets };
        // SAFETY: the kernel picks a free address.
        let start = unsafe {
            mmap(std::ptr::null_mut(), pin.len(), access, MapFlags::SHARED, file, pin.offsets.start)
        };
        pins.insert(mapping, Pin { start: start.ok()?.expose_provenance(), ..pin })
            .into_iter()
            .for_each(unmap);
        Some(())
    };
    PINS.with(add).is_some()
}

fn unmap(pin: Pin) {
    // SAFETY: it has just been taken off the list.
    unsafe { munmap(pin.start as _, pin.len()) }.expect("it was mapped");
}

/// Makes stores, which lie within the file, through the pin of a writable mapping.
pub fn store(opener: WorkerId, mapping: usize, pages: Vec<Stores>) -> Result<(), Errno> {
    let store = |(mapping, pages): (usize, Vec<Stores>)| {
        PINS.with(|pins| {
            let pin = pins.get(&mapping)?;
            for (offset, stores) in pages.into_iter().filter(|(_, stores)| !stores.is_empty()) {
                assert!(pin.offsets.contains(&offset), "a pin is as long as its mapping");
                let page = pin.start + (offset - pin.offsets.start) as usize;
                for (at, byte) in stores {
                    // SAFETY: it is within that page.
                    unsafe { (page as *mut u8).add(at.into()).write_volatile(byte) };
                }
            }
            Some(())
        })
    };
    remote::try_ask(opener, store, (mapping, pages)).flatten().ok_or(Errno::PERM)
}

pub fn unpin(opener: WorkerId, mapping: usize) {
    let unpin = |mapping| PINS.with(|pins| pins.remove(&mapping).into_iter().for_each(unmap));
    // A process that has ended has none.
    remote::try_ask(opener, unpin, mapping);
}

/// What the file of a mapping is called now.
pub fn path(opener: WorkerId, mapping: usize) -> Option<CString> {
    let look = |mapping| {
        let (start, length) = PINS.with(|pins| pins.get(&mapping).map(|pin| (pin.start, pin.len())))?;
        let link = format!("/proc/self/map_files/{start:x}-{:x}", start + length);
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
