//! A thread that has closed one of the standard descriptors means the next file that it opens to have that number.

use super::descriptors::is_open;
use crate::base::context::{Flag, MAIN};
use libc::c_int;

static MAY_HAVE_ONE: Flag = Flag::new();

pub fn note_closed() {
    MAY_HAVE_ONE.set(true);
}

/// The lowest of them that is still closed, if this thread has closed one. They are all `main`'s.
pub fn first() -> Option<c_int> {
    let find = |()| (0..=libc::STDERR_FILENO).find(|&number| !is_open(number));
    let first = MAY_HAVE_ONE.get().then(|| super::ask(MAIN, find, ())).flatten().flatten();
    MAY_HAVE_ONE.set(first.is_some());
    first
}
