//! Has the kernel tell this process when any process of its machine uses a mapped file.

use crate::base::context::ProcessWide;
use crate::remote::handover::lift;
use lockclock::runtime;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::collections::BTreeMap;
use std::ffi::CString;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

/// What has been done to a file.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Uses {
    /// It has been opened or read.
    pub may_be_read: bool,
    /// It has been written to, or let go by one who could have stored to it.
    pub may_be_written: bool,
}

struct Watches {
    events: OwnedFd,
    /// By the start of the window, with the kernel's number for its file.
    uses: BTreeMap<usize, (i32, Uses)>,
}

static WATCHES: ProcessWide<Option<Watches>> = ProcessWide::new(None);

/// Begins to watch the file of a window, which has this name.
pub fn begin(window: usize, name: CString) -> rustix::io::Result<()> {
    let begin = move |watches: &mut Option<Watches>| {
        let Watches { events, uses } = match watches {
            Some(watches) => watches,
            None => {
                let events = lift(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?)?;
                watches.insert(Watches { events, uses: BTreeMap::new() })
            }
        };
        let wanted = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE;
        uses.insert(window, (inotify::add_watch(&*events, name, wanted)?, Uses::default()));
        Ok(())
    };
    runtime::on_private_stack(move || WATCHES.with(begin))
}

/// What has been done to that file since the last call. `None` if it is not being watched.
pub fn take(window: usize) -> Option<Uses> {
    let take = move |watches: &mut Option<Watches>| {
        let Watches { events, uses } = watches.as_mut()?;
        let mut buffer = [MaybeUninit::uninit(); 1024];
        let mut reader = inotify::Reader::new(&*events, &mut buffer);
        while let Ok(event) = reader.next() {
            // Events that did not fit may have been of any kind, and any file's.
            let has_overflown = event.events().contains(ReadFlags::QUEUE_OVERFLOW);
            let is_any = |kinds| has_overflown || event.events().intersects(kinds);
            for (_, its) in uses.values_mut().filter(|(number, _)| has_overflown || *number == event.wd()) {
                its.may_be_read |= is_any(ReadFlags::OPEN | ReadFlags::ACCESS);
                its.may_be_written |= is_any(ReadFlags::MODIFY | ReadFlags::CLOSE_WRITE);
            }
        }
        uses.get_mut(&window).map(|(_, its)| std::mem::take(its))
    };
    runtime::on_private_stack(move || WATCHES.with(take))
}

/// The window is about to be released, and its addresses may go to another file.
pub fn forget(window: usize) {
    WATCHES.with(move |watches| watches.as_mut().map(|it| it.uses.remove(&window)));
}

pub fn is_on() -> bool {
    WATCHES.with(|watches| watches.is_some())
}

/// Ends all watches.
pub fn end() {
    WATCHES.with(|watches| *watches = None);
}
