//! What the kernel tells this process of a mapped file: its time of change, and how often its machine has written and opened it.
//!
//! Nothing here touches shared memory, so a deputy can do all of it for another worker.

use super::kept;
use crate::base::context::ProcessWide;
use crate::remote::handover::lift;
use crate::remote::opened::Trail;
use lockclock::runtime;
use lockclock_sys::clock;
use lockclock_sys::holds::{self, Hold};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, fstatfs, statx};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

/// A file's length and its time of change.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    length: u64,
    pub changed: Duration,
}

impl Stamp {
    /// A network's file system asks its server, and drops its cached pages if that has news.
    pub fn of(file: BorrowedFd) -> rustix::io::Result<Self> {
        runtime::on_private_stack(move || {
            let found =
                statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS)?;
            let changed = Duration::new(found.stx_ctime.tv_sec.unsigned_abs(), found.stx_ctime.tv_nsec);
            Ok(Self { length: found.stx_size, changed })
        })
    }
}

/// A watched file at one moment. The kernel merges like events, so the counts only tell whether there have been any.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Sight {
    /// When the watch began.
    pub since: Duration,
    pub stamp: Stamp,
    /// Calls that have changed it. A store to a mapping is none.
    pub writes: u64,
    /// How often it has been opened or inherited, or let go by one who could write to it.
    pub visits: u64,
}

struct Watched {
    /// Closing this kind of descriptor drops no record lock.
    file: OwnedFd,
    number: i32,
    sight: Sight,
}

struct Watches {
    events: OwnedFd,
    /// By the start of the window.
    files: BTreeMap<usize, Watched>,
}

static WATCHES: ProcessWide<Option<Watches>> = ProcessWide::new(None);

fn with_watches<R>(work: impl FnOnce(&mut Option<Watches>) -> R) -> R {
    runtime::on_private_stack(move || WATCHES.with(work))
}

fn link_of(descriptor: i32) -> String {
    format!("/proc/self/fd/{descriptor}")
}

/// Begins to watch the file of a window, and gives whether that lies in memory alone. `None` if this process cannot.
pub fn begin((window, trail): (usize, Trail)) -> Option<bool> {
    let open = |own| rustix::fs::open(link_of(own), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let file = runtime::on_private_stack(move || {
        lift(kept::number_of(window).and_then(open).or_else(|| trail.follow(OFlags::PATH))?).ok()
    })?;
    with_watches(move |watches| {
        if watches.is_none() {
            let events = lift(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?).ok()?;
            *watches = Some(Watches { events, files: BTreeMap::new() });
        }
        let Watches { events, files } = watches.as_mut()?;
        let wanted = WatchFlags::OPEN | WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE;
        let number = inotify::add_watch(&*events, link_of(file.as_raw_fd()), wanted).ok()?;
        let is_in_memory = [libc::TMPFS_MAGIC, libc::HUGETLBFS_MAGIC].contains(&fstatfs(&file).ok()?.f_type);
        files.insert(
            window,
            Watched { file, number, sight: Sight { since: clock::now(), ..Sight::default() } },
        );
        Some(is_in_memory)
    })
}

/// `None` if that file is not being watched.
pub fn look(window: usize) -> Option<Sight> {
    with_watches(move |watches| {
        let Watches { events, files } = watches.as_mut()?;
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(&*events, &mut buffer);
        while let Ok(event) = reader.next() {
            // Events that did not fit may have been of any kind, and any file's.
            let has_overflown = event.events().contains(ReadFlags::QUEUE_OVERFLOW);
            let count = |kinds| u64::from(has_overflown || event.events().intersects(kinds));
            for Watched { sight, .. } in
                files.values_mut().filter(|it| has_overflown || it.number == event.wd())
            {
                sight.writes += count(ReadFlags::MODIFY);
                sight.visits += count(ReadFlags::OPEN | ReadFlags::CLOSE_WRITE);
            }
        }
        let watched = files.get(&window)?;
        Some(Sight { stamp: Stamp::of(watched.file.as_fd()).ok()?, ..watched.sight })
    })
}

/// Counts a new child, which may inherit the file, as a visit.
pub fn note_child(window: usize) {
    with_watches(move |watches| watches.as_mut()?.files.get_mut(&window).map(|it| it.sight.visits += 1));
}

/// The firmest hold on that file by which a process of this machine could write to it, other than these.
pub fn search((window, own): (usize, Vec<i32>)) -> Option<Option<Hold>> {
    let file = with_watches(move |watches| lift(&watches.as_ref()?.files.get(&window)?.file).ok())?;
    runtime::on_private_stack(move || holds::for_writing(file.as_fd(), &own).ok())
}

/// The window is about to be released, and its addresses may go to another file.
pub fn forget(window: usize) {
    with_watches(move |watches| {
        let Watches { events, files } = watches.as_mut()?;
        let number = files.remove(&window)?.number;
        files.values().all(|it| it.number != number).then(|| inotify::remove_watch(&*events, number))
    });
}

/// Ends all watches.
pub fn end() {
    WATCHES.with(|watches| *watches = None);
}
