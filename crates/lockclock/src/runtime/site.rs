//! Where in the program a call was made, so that `lockclock top` can name a lock by the line that takes it.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

/// The program's entry point. Counting from it, a place is the same wherever the program is loaded.
// SAFETY: it only reads the list that the kernel gave this process.
static ENTRY: LazyLock<usize> = LazyLock::new(|| unsafe { libc::getauxval(libc::AT_ENTRY) } as usize);
static SITE: AtomicI32 = AtomicI32::new(0);

/// Notes the address to which the next call will return.
pub fn called_from(address: usize) {
    SITE.store((address.wrapping_sub(*ENTRY) as isize).try_into().unwrap_or(0), Relaxed);
}

pub(super) fn take() -> i32 {
    let site = SITE.load(Relaxed);
    SITE.store(0, Relaxed);
    site
}
