//! Finds the moment at which a strict job's thread next runs unknown code, for something that cannot be done in the middle of libc.
//!
//! Such code may poll a flag by plain loads, and so learn that another thread has changed a [setting](settings). So when an interrupt brings
//! news of those, that code cannot be executed until its first fault.

use super::files;
use super::gates::File;
use crate::base::context::{Flag, ProcessWide};
use crate::base::signals;
use crate::heap::wrappers;
use crate::services::settings;

static FILES: ProcessWide<Vec<File>> = ProcessWide::new(Vec::new());
static HAS_FILES: Flag = Flag::new();

/// To be called when the job has turned strict, and whenever files have been loaded since.
pub(super) fn survey() {
    let found = files::only_programs();
    HAS_FILES.set(!found.is_empty() || HAS_FILES.get());
    FILES.with(move |files| {
        files.iter_mut().for_each(|file| file.set(false));
        *files = found.into_iter().map(File::new).collect();
    });
    expect();
}

/// To be called after each interrupt.
pub fn expect() {
    if HAS_FILES.get() && settings::has_news() {
        FILES.with(|files| files.iter_mut().for_each(|file| file.set(true)));
    }
}

/// Sees to a fault of fetching from `address`. False if that is not of this kind.
pub(super) fn serve(address: usize) -> bool {
    let open = |files: &mut Vec<File>| {
        let is_ours = files.iter().any(|file| file.has(address));
        files.iter_mut().filter(|_| is_ours).for_each(|file| file.set(false));
        is_ours
    };
    let is_ours = HAS_FILES.get() && FILES.with(open);
    // Libc may have called the program's `malloc`, or been interrupted by a handler. Neither can follow.
    if is_ours && signals::is_programs_thread() && !wrappers::interrupt_afterwards() {
        lockclock::runtime::handlers::interrupt_afterwards();
        settings::follow();
    }
    is_ours
}
