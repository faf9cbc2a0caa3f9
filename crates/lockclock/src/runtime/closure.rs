//! The closing of a rank's regions while one of its threads is [loading](super::loading) a library, and what the others do meanwhile.

use super::fatal::fatal;
use super::inside::privately;
use super::space::is_shared;
use lockclock_sys::futex::Deadline;
use lockclock_sys::mappings::{self, Mapping};
use rustix::mm::{MprotectFlags, mprotect};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// How long another thread waits for a load, whose constructors may in turn be waiting for it. The load is then [`Event::Unwatched`].
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
pub(super) const POLL: Duration = Duration::from_millis(1);

/// What a load's [`Watcher`] is told.
pub enum Event {
    /// The loading thread is about to use a region. The regions stay open from now on.
    Used,
    /// Another thread's instruction at this address is waiting to use one.
    Awaited(usize),
    /// The regions cannot be kept closed, so any of the new code may use them unseen. It is told again when the load has ended.
    Unwatched,
}

/// It may end the job.
pub type Watcher = Arc<dyn Fn(Event) + Send + Sync>;

pub(super) struct Load {
    watcher: Watcher,
    /// The mappings that allow nothing now, each with what it allowed.
    closed: Option<Vec<Mapping>>,
    pub is_unwatched: bool,
}

static LOAD: Mutex<Option<Load>> = Mutex::new(None);
static ARE_CLOSED: AtomicBool = AtomicBool::new(false);
/// Whether the loading thread is inside the runtime, where it may be waiting for another.
pub(super) static IS_INSIDE: AtomicBool = AtomicBool::new(false);

/// The one load that is under way. To open or close the regions needs the driver's lock too, which is taken first.
pub(super) fn load() -> MutexGuard<'static, Option<Load>> {
    locked(&LOAD)
}

pub(super) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic in the runtime aborts")
}

pub(super) fn are_closed() -> bool {
    ARE_CLOSED.load(SeqCst)
}

impl Load {
    pub fn new(watcher: Watcher) -> Self {
        Self { watcher, closed: None, is_unwatched: false }
    }

    pub fn close(&mut self) {
        if self.closed.is_some() || self.is_unwatched {
            return;
        }
        let Ok(mut open) = mappings::own() else { return self.is_unwatched = true };
        open.retain(|it| is_shared(it.pages.start) && !it.access.is_empty());
        ARE_CLOSED.store(true, SeqCst);
        open.iter().for_each(|it| allow(it, MprotectFlags::empty()));
        self.closed = Some(open);
    }

    pub fn open(&mut self) {
        self.closed.take().into_iter().flatten().for_each(|it| allow(&it, it.access));
        ARE_CLOSED.store(false, SeqCst);
    }
}

fn allow(Mapping { pages, .. }: &Mapping, access: MprotectFlags) {
    // SAFETY: the pages are a region's, so an access that this refuses is made again after its fault.
    if let Err(error) = unsafe { mprotect(pages.start as _, pages.len(), access) } {
        fatal(format_args!("cannot change the protection of a region while it loads a library ({error})"));
    }
}

/// Takes the driver, at a time when the regions allow what it believes.
pub(super) fn take<T>(driver: &Mutex<T>) -> MutexGuard<'_, T> {
    let taken = locked(driver);
    if are_closed() { once_open(driver, taken) } else { taken }
}

#[cold]
fn once_open<'a, T>(driver: &'a Mutex<T>, mut taken: MutexGuard<'a, T>) -> MutexGuard<'a, T> {
    let deadline = Deadline::after(PATIENCE);
    let is_watched = || load().as_ref().is_some_and(|it| !it.is_unwatched);
    while are_closed() && !IS_INSIDE.load(SeqCst) && is_watched() {
        drop(taken);
        if deadline.has_passed() {
            load().iter_mut().for_each(|load| load.is_unwatched = true);
            tell(Event::Unwatched);
        } else {
            Deadline::after(POLL).sleep();
        }
        taken = locked(driver);
    }
    load().iter_mut().for_each(Load::open);
    taken
}

pub(super) fn tell(event: Event) {
    let watcher = privately(|| load().as_ref().map(|it| it.watcher.clone()));
    watcher.inspect(|watcher| watcher(event));
}
