//! A child takes no token. So its machine is made to hear of the job's changes before it starts, and the others of its own once it
//! has been waited for.

use super::caches::{self, Subject};
use super::messages::Want;
use super::{names, post, privately, undisturbed};
use crate::base::context::{MAIN, ProcessWide, me};
use crate::base::signature::Name;
use crate::remote::try_ask;
use lockclock_sys::clock;
use rustix::time::{ClockId, clock_gettime};

/// A server's times may be so coarse, and its clock so slow, in all.
const MARGIN_SECONDS: i64 = 3;

/// The count of this process's moves, and the number of the last change of a folder that it has renewed since.
static RENEWED: ProcessWide<(u32, u64)> = ProcessWide::new((0, 0));
/// The time of day, in seconds, when this process last knew that no child had changed a file under its cache.
static CHECKED: ProcessWide<i64> = ProcessWide::new(0);

/// Renews each folder that the job has changed since this process last did that.
pub fn renew_folders() {
    // A process's first change is reported before it is first granted the token of names.
    if try_ask(MAIN, |()| post::with_manager(None, |it| it.paths.has_changed_any()), ()) != Some(true) {
        return;
    }
    // Whoever gives that token up has reported all of its changes.
    undisturbed(|| privately(|| names::acquire(names::outside(), Want::Read)));
    let known = RENEWED.with(|&mut (moves, number)| if moves == clock::moves() { number } else { 0 });
    let list = |known| post::with_manager(None, |it| it.paths.folders_changed_after(known));
    let Some((folders, latest)) = try_ask(MAIN, list, known) else { return };
    for path in &folders {
        undisturbed(|| privately(|| names::look_up(Subject(Name { folder: libc::AT_FDCWD, path }, true))));
    }
    RENEWED.with(|renewed| *renewed = (clock::moves(), latest));
}

/// Has every other process that uses files with tokens drop the pages of those that may have changed.
pub fn renew_files() {
    let list = |()| post::with_manager(None, |it| (it.paths.forget_files(), it.holders()).1);
    for holder in try_ask(MAIN, list, ()).unwrap_or_default().into_iter().filter(|&it| it != me()) {
        try_ask(holder, |()| privately(renew_changed), ());
    }
}

/// Notes the time of a check, and gives that of the one before. A process that begins has no file open.
pub fn note_check() -> i64 {
    CHECKED.with(|checked| std::mem::replace(checked, clock_gettime(ClockId::RealtimeCoarse).tv_sec))
}

fn renew_changed() {
    let checked = note_check();
    for (_, subject) in caches::open_files() {
        let changed = || subject.status().map(|it| (it.st_ctime, it.st_ctime_nsec));
        let (cached, now) = (changed(), (subject.renew_attributes(), changed()).1);
        if cached != now || now.is_ok_and(|(seconds, _)| seconds + MARGIN_SECONDS >= checked) {
            subject.renew();
        }
    }
}
