//! Guard regions, which Linux has from 6.13 on: pages within a mapping on which every access faults.

use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

/// The advice that makes one.
pub const INSTALL: usize = 102;

/// Shows `look` the address of a new one, if this kernel can make that.
pub fn with_one<R>(look: impl FnOnce(usize) -> R) -> Option<R> {
    // SAFETY: the kernel picks a free address, and nothing else knows of that page.
    unsafe {
        let page =
            mmap_anonymous(std::ptr::null_mut(), PAGE_SIZE, ProtFlags::READ, MapFlags::PRIVATE).ok()?;
        let found =
            (libc::syscall(libc::SYS_madvise, page, PAGE_SIZE, INSTALL) == 0).then(|| look(page.addr()));
        munmap(page, PAGE_SIZE).expect("it is mapped");
        found
    }
}
