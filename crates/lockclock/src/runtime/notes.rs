//! Notes for a profile, which lie among a worker's [marks](super::marks).

use super::hints::is_profiled;
use super::state::{on_private_stack, with_driver};
use lockclock_sys::caller::Code;
use lockclock_sys::channel::{Note, Site};

/// Leaves a note that names the sites of some code.
pub(super) fn note_at<const N: usize>(code: [Option<Code>; N], note: impl FnOnce([Option<Site>; N]) -> Note) {
    on_private_stack(move || {
        with_driver(move |driver| {
            if let Some((marks, line)) = driver.marks() {
                let sites = code.map(|code| marks.site_of(code, line));
                marks.leave_note(note(sites), line);
            }
        })
    });
}

/// Tells a profile of something that has no place in the program.
pub fn note(note: Note) {
    if is_profiled() {
        note_at([], move |[]| note);
    }
}
