//! Names the line of the program's source at which it makes an atomic access, or spins.

use crate::base::image;
use lockclock::runtime;
use lockclock_sys::source::Lines;

pub fn place_of(site: usize) -> String {
    let source =
        || image::around(site).and_then(|file| Lines::of(file.path())?.at((site - file.base) as u64));
    runtime::privately(source).unwrap_or_else(|| format!("{site:#x}"))
}
