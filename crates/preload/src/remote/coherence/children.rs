//! A child takes no token. So its machine is made to hear of the job's changes before it starts, and the others of its own once it
//! has been waited for, or may have told its parent of them. What other machines' children have done to names is not known, so its
//! own lookups are [watched](watched::renew_names) once there have been any.

use super::caches::{self, Subject};
use super::messages::Want;
use super::{HERE, devices, hearsay, lockers, names, post, privately, undisturbed};
use crate::base::context::{Flag, MAIN, ProcessWide, me};
use crate::base::signature::Name;
use crate::remote::handover::IS_FORBIDDEN;
use crate::remote::try_ask;
use crate::restart::watched;
use lockclock_sys::{clock, holds};
use rustix::time::{ClockId, clock_gettime};

/// A server's times may be so coarse, and its clock so slow, in all.
const MARGIN_SECONDS: i64 = 3;

/// The count of this process's moves, and the number of the last change of a folder that it has renewed since.
static RENEWED: ProcessWide<(u32, u64)> = ProcessWide::new((0, 0));
/// The time of day, in seconds, when this process last knew that no child had changed a file under its cache.
static CHECKED: ProcessWide<i64> = ProcessWide::new(0);

/// Whether this process has started a child that may still run.
static HAS_STARTED: Flag = Flag::new();
/// Whether it may have heard from one since it last synchronised.
static HAS_HEARD: Flag = Flag::new();

/// To be called before each child.
pub fn note_start() {
    HAS_STARTED.set(true);
}

/// The same, once the thread may make calls.
pub fn enrol() {
    hearsay::enrol();
    let is_used = |()| post::with_manager(None, |it| !it.holders().is_empty());
    let has_any = |uses_caches| privately(move || devices::has_any_with_own_locks(uses_caches));
    let is_watched = !IS_FORBIDDEN.get()
        && has_any(true)
        && (super::is_in_use() || has_any(false) || try_ask(MAIN, is_used, ()) == Some(true));
    privately(move || watched::ask_about_locks(is_watched));
    if is_watched {
        lockers::expect_child();
    }
}

/// To be called once all caches have what a child has written that has been waited for.
pub fn note_wait() {
    lockers::after_wait();
    if HAS_STARTED.get() && !lockclock_sys::ancestry::has_children() {
        hearsay::strike_off(me());
    }
}

/// To be told of each call by which a child could say that it has written.
pub fn note_hearing() {
    if HAS_STARTED.get() {
        HAS_HEARD.set(true);
    }
}

/// Whether a child that still runs may have told of changes since this was last asked. The servers then have what it has written.
pub fn take_news() -> bool {
    if !HAS_HEARD.get() {
        return false;
    }
    HAS_HEARD.set(false);
    let has_child = privately(|| !lockclock_sys::descendants::children().is_empty());
    HAS_STARTED.set(has_child);
    let is_needed =
        |()| post::with_manager(None, |it| it.paths.has_changed_any() || !it.holders().is_empty());
    let is_news = has_child && (super::is_in_use() || try_ask(MAIN, is_needed, ()) == Some(true));
    if is_news {
        privately(holds::flush_descendants);
    }
    is_news
}

/// Renews each folder that the job has changed since this process last did that.
pub fn renew_folders() {
    // A process's first change is reported before it is first granted the token of names.
    let tell = |(machine, is_in_use)| {
        post::with_manager(None, |it| (it.note_child(machine, is_in_use), it.paths.has_changed_any()))
    };
    let own = (
        privately(|| (caches::machine(), HERE.find().and_then(|it| it.key).map(|it| it.cache.device))),
        super::is_in_use(),
    );
    let (may_miss_names, has_changed_any) = try_ask(MAIN, tell, own).unwrap_or_default();
    privately(move || watched::renew_names(may_miss_names && !IS_FORBIDDEN.get()));
    if !has_changed_any {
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

pub fn renew_changed() {
    let checked = note_check();
    for (_, subject) in caches::open_files() {
        let changed = || subject.status().map(|it| (it.st_ctime, it.st_ctime_nsec));
        let (cached, now) = (changed(), (subject.renew_attributes(), changed()).1);
        if cached != now || now.is_ok_and(|(seconds, _)| seconds + MARGIN_SECONDS >= checked) {
            subject.renew();
        }
    }
}
