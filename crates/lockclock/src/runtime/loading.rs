//! Keeps a rank's regions closed while it loads a library, whose constructors run before their code can be judged.
//!
//! Why it is safe. Whenever the loading thread is outside the runtime, no page of a region allows any access, and other threads wait
//! for the driver. So a constructor's first use of a region faults, however it has come by the address. The load's [`Watcher`] is
//! told before that use goes on, and from then on keeps unknown code from running.

pub use super::closure::{Event, Watcher};

use super::closure::{IS_INSIDE, Load, PATIENCE, POLL, are_closed, load, locked, tell};
use super::inside::{ON_CROSSING, privately, set_relocating};
use super::space::has_region;
use super::state::{joined, runtime};
use lockclock_sys::futex::Deadline;
use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Bystander,
    Watched,
    /// It is loading, and the regions are open again.
    Released,
}

thread_local! {
    static ROLE: Cell<Role> = const { Cell::new(Role::Bystander) };
}

/// Runs `load` with the regions closed. Loads take turns. The caller must be outside the runtime. Its handlers wait until the end, or
/// until a constructor calls `sigaction`, sends a signal or is woken by one.
pub fn watching<T>(watcher: Watcher, load: impl FnOnce() -> T) -> T {
    if !joined() || !has_region() {
        return load();
    }
    // A handler's use of a region would be taken for a constructor's, when the new files are not yet fit to be seen to.
    let was = set_relocating(true);
    let result = if ROLE.get() == Role::Watched { load() } else { watch(watcher, load) };
    set_relocating(was);
    result
}

fn watch<T>(watcher: Watcher, load: impl FnOnce() -> T) -> T {
    let outer = ROLE.get();
    let begun = privately(|| begin(Load::new(watcher.clone()), outer));
    let result = load();
    // A constructor may have forked.
    if joined() && begun.is_none_or(|earlier| privately(|| end(earlier, outer)).is_unwatched) {
        watcher(Event::Unwatched);
    }
    result
}

/// Whether the caller is loading a library, and no fault would show that a constructor uses a region.
pub fn is_released() -> bool {
    ROLE.get() == Role::Released
}

/// Gives the load within whose constructor this one begins. `None` if another thread's does not end.
fn begin(own: Load, outer: Role) -> Option<Option<Load>> {
    // The driver reads this clock, whose first use needs the loader's lock. The loading thread has that when it takes the driver.
    _ = Instant::now();
    let deadline = Deadline::after(PATIENCE);
    while !deadline.has_passed() {
        if let mut load = load()
            && (load.is_none() || outer == Role::Released)
        {
            ROLE.set(Role::Watched);
            ON_CROSSING.set(Some(cross));
            return Some(load.replace(own));
        }
        Deadline::after(POLL).sleep();
    }
    None
}

fn end(earlier: Option<Load>, outer: Role) -> Load {
    release();
    ROLE.set(outer);
    std::mem::replace(&mut *load(), earlier).expect("it has begun")
}

fn release() {
    ROLE.set(Role::Released);
    ON_CROSSING.set(None);
    let _driver = locked(&runtime().driver);
    load().iter_mut().for_each(Load::open);
}

/// Whoever takes the driver while the loading thread is inside the runtime opens the regions.
fn cross(is_inside: bool) {
    IS_INSIDE.store(is_inside, SeqCst);
    if !is_inside && joined() {
        let _driver = locked(&runtime().driver);
        load().iter_mut().for_each(Load::close);
    }
}

/// To be shown each fault on a region, by the instruction at `site`. True if that is to be tried again at once.
pub(super) fn serve(site: usize) -> bool {
    let is_watched = ROLE.get() == Role::Watched;
    if is_watched {
        privately(release);
        tell(Event::Used);
    } else if are_closed() {
        tell(Event::Awaited(site));
    }
    is_watched
}
