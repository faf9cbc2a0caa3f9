//! Names the line of the program's source at which it makes an atomic access, or spins.

use crate::base::image;
use lockclock::runtime;
use lockclock_sys::caller::Code;
use lockclock_sys::source::Lines;

/// How the names begin of the functions by which marked code makes its fences and volatile accesses.
const THUNKS: &str = "lockclock.";

/// If `site` lies in such a function, and the caller is within that, it names the line that has called it.
pub fn place_of(site: usize) -> String {
    let source = || {
        let file = image::around(site)?;
        let (lines, offset) = (Lines::of(file.path())?, (site - file.base) as u64);
        let place = lines.at(offset)?;
        if place.starts_with(THUNKS)
            && let [Some(thunk), Some(caller)] = Code::callers()
            && u64::from(thunk.offset) == offset
        {
            return lines.at(caller.offset.into());
        }
        Some(place)
    };
    runtime::privately(source).unwrap_or_else(|| format!("{site:#x}"))
}
