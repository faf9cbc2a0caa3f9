//! The device and inode numbers that open files had before a restart.
//!
//! libgfortran notes them as it opens a unit, and finds a unit by its file's. A file that has come back as a copy, or is
//! seen from another machine, has others. So that library is shown the old ones. They are exchanged, and not just
//! replaced, since another file may have been given them.

use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;

/// A file's device and inode.
pub type Numbers = (u64, u64);

/// The exchanges, in their order. It takes no lock, since a thread may be halted anywhere.
static EXCHANGES: AtomicPtr<Vec<(Numbers, Numbers)>> = AtomicPtr::new(std::ptr::null_mut());

fn exchanged(exchanges: &[(Numbers, Numbers)], real: Numbers) -> Numbers {
    exchanges.iter().fold(real, |it, &(one, other)| {
        if it == one {
            other
        } else if it == other {
            one
        } else {
            it
        }
    })
}

/// Those that a file with these is to be shown with.
pub fn shown(real: Numbers) -> Numbers {
    // SAFETY: a list is never changed or freed.
    unsafe { EXCHANGES.load(SeqCst).as_ref() }.map_or(real, |exchanges| exchanged(exchanges, real))
}

/// To be called in a copy, with each open file's real numbers and those that it was shown with.
pub fn replace(files: &[(Numbers, Numbers)]) {
    let mut exchanges = Vec::new();
    for &(real, wanted) in files {
        exchanges.extend(Some((exchanged(&exchanges, real), wanted)).filter(|it| it.0 != it.1));
    }
    EXCHANGES.store(Box::leak(Box::new(exchanges)), SeqCst);
}
