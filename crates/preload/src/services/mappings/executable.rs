//! A file's shared mappings that can be executed. Those are the kernel's, and would not show the stores to a copy in shared memory.
//!
//! Why it is safe. Either kind is listed before the other's list is read, each under its lock. So the later of the two stops the job.

use super::access::File;
use super::windows::Window;
use crate::base::commons::{List, Place, Record};
use crate::base::context::{Flag, me};
use crate::base::stop;
use crate::base::system_call::borrow;
use crate::remote::identity::Identity;
use crate::remote::mapped::{MAPPED, MAX_WINDOWS, Mapped};
use libc::c_int;
use lockclock_protocol::WorkerId;
use std::ops::Range;

struct Executable {
    file: Identity,
    worker: WorkerId,
    pages: Range<usize>,
}

// SAFETY: zeroes are an empty list.
static ALL: Record<List<Executable, MAX_WINDOWS>> = unsafe { Record::at(Place::ExecutableMappings) };
/// Whether this worker has listed any.
static HAS_ANY: Flag = Flag::new();

/// To be called when the kernel has made one.
pub(super) fn note(descriptor: c_int, pages: Range<usize>) {
    let Ok(file) = File::Here(borrow(descriptor)).identity() else { return };
    forget(&pages);
    HAS_ANY.set(true);
    if ALL.with(|all| all.try_push(Executable { file, worker: me(), pages }).is_err()) {
        stop(format_args!("has more than {MAX_WINDOWS} shared mappings that are executable; unmap some"));
    }
    let is_in_use = |it: &Mapped| Window::of(it).locked(|window| window.runs.lengths() > 0);
    if MAPPED.with(|list| list.iter().filter(|it| it.file == file && it.is_copy()).any(is_in_use)) {
        refuse();
    }
}

/// To be called when this worker has unmapped these pages. A mapping counts until its last piece is gone from either end.
pub(super) fn forget(gone: &Range<usize>) {
    let stays = |Executable { worker, pages, .. }: &mut Executable| {
        if *worker == me() && gone.contains(&pages.start) {
            pages.start = gone.end;
        } else if *worker == me() && gone.contains(&(pages.end - 1)) {
            pages.end = gone.start;
        }
        pages.start < pages.end
    };
    if HAS_ANY.get() {
        ALL.with(|all| all.retain(stays));
    }
}

/// To be called when a window has been listed, or may have become a copy.
pub(super) fn refuse_copy(window: &Mapped) {
    if window.is_copy() && ALL.with(|all| all.iter().any(|it| it.file == window.file)) {
        refuse();
    }
}

fn refuse() -> ! {
    stop(format_args!(
        "has mapped a file both to write code and to run it, and the executable mapping would not show the stores; use one \
         mapping that is executable from the start"
    ))
}
