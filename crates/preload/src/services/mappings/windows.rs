//! A *window* is the range of addresses at which the job sees one file, and the job's record of that.
//!
//! Shared memory cannot have one page at two addresses. So each offset has one address in the window, and all shared mappings of
//! the file lie there, however they overlap. A private mapping has a window of its own.
//!
//! Why it is safe. The fields down to `offset` are written under the list's lock and never change, so whoever has found the window
//! there may read them. The window's own lock guards the others. Only the worker that has the [`Claim`] changes what is mapped.

use super::runs::{Runs, clamp};
use super::views;
use crate::base::commons::{self, List, Place, Record};
use crate::base::context::{is_alone, me};
use crate::base::{layout, stop};
use crate::remote::mapped::{MAPPED, MAX_WINDOWS, Mapped};
use crate::remote::opened::{Holder, Trail};
use crate::remote::{self, Carried};
use lockclock::runtime::{self, Deadline};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call};
use rustix::io::Errno;
use std::ffi::CString;
use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

/// One more living thread that uses a window stops the job.
const MAX_USERS: usize = 20_000;
/// A worker that waits for a claim sleeps twice as long each time, within these bounds.
const NAPS: Range<Duration> = Duration::from_micros(100)..Duration::from_millis(50);

#[repr(C)]
pub struct Window {
    pub range: Range<usize>,
    /// Where its first address is in the file.
    pub offset: u64,
    pub state: State,
    pub trail: StoredTrail,
    pub runs: Runs,
    /// The workers whose processes have a descriptor or a [view](views) for it.
    users: List<WorkerId, MAX_USERS>,
}

#[derive(Default)]
pub struct State {
    /// Whether it is the kernel's. Otherwise its mapped pages are a copy in shared memory.
    pub is_view: bool,
    /// Whether its addresses have been a view's, and may be shared memory by now.
    pub is_retired: bool,
    /// If stores are to reach the file: where the twin begins, which holds each page as it last agreed with the file.
    pub twin: Option<usize>,
    /// The worker whose process has all of the window mapped by the kernel, and so can read the file whatever becomes of its name.
    pub home: Option<WorkerId>,
    /// The descriptor for writing that other workers may use, and whether its process stays for them.
    pub kept: Option<Holder>,
    pub is_lent: bool,
    /// Whether the program has mapped it shared through a descriptor for writing.
    pub may_become_writable: bool,
    /// Whether each machine has a cache of its own for the file.
    pub is_networked: bool,
    /// Whether no other program had its file when that was first mapped, nor a name by which to get it.
    pub is_scratch: bool,
    /// Whether a worker has fetched pieces of the view from its home.
    pub is_fetched: bool,
    /// Whether its file had neither a name nor another user, and so has been let go.
    pub is_forsaken: bool,
    /// Whether a worker has died with the claim, so that pages which are not mapped may hold anything.
    pub is_soiled: bool,
    /// The offset beyond which the copy has no byte from its file. That may have become shorter since.
    pub extent: u64,
    /// Takes in all offsets that have changed in the file since the claim's holder began to read it.
    pub changed: Option<Range<u64>>,
    /// For a private copy: where the sums begin by which it tells its [pristine](super::pristine) pages.
    pub sums: Option<usize>,
    /// Whether it is private, and the program has ever been allowed to store to it.
    pub may_have_stores: bool,
    /// As in its entry.
    pub is_placed: bool,
    pub proofs: super::proofs::Proofs,
}

/// A [`Trail`] in shared memory.
#[repr(C)]
pub struct StoredTrail([u8; PAGE_SIZE - 128]);

impl StoredTrail {
    pub fn get(&self) -> Trail {
        postcard::from_bytes(&self.0).expect("the same library wrote it")
    }

    pub fn set(&mut self, mut trail: Trail) {
        // A path for which there is no room is left out.
        while postcard::to_slice(&trail, &mut self.0).is_err() {
            trail.path = Default::default();
        }
    }

    pub fn set_path(&mut self, path: CString) {
        let mut trail = self.get();
        trail.path = path;
        self.set(trail);
    }
}

// SAFETY: zeroes are empty lists, and the rest of a window is written before it is listed.
static WINDOWS: Record<[Window; MAX_WINDOWS]> = unsafe { Record::at(Place::Windows) };

impl Window {
    pub fn of(listed: &Mapped) -> &'static mut Self {
        // SAFETY: the slot is within the record.
        unsafe { &mut *WINDOWS.pointer().cast::<Self>().add(listed.slot) }
    }

    /// Runs `work` under the window's own lock. The contents of a copy can then be touched with no fault but those of shared memory.
    pub fn locked<R>(&mut self, work: impl FnOnce(&mut Self) -> R) -> R {
        let name = std::ptr::from_mut(self).addr();
        let prepare_and_work = || {
            let window = std::hint::black_box(self);
            if !window.state.is_view && layout::VIEWS.contains(&window.range.start) {
                views::give_way(window.range.clone());
            }
            work(window)
        };
        commons::locked(name, || runtime::without_waiting(prepare_and_work))
    }

    pub fn offset_of(&self, address: usize) -> u64 {
        self.offset + (address - self.range.start) as u64
    }

    /// The part of the window that is for these bytes of its file.
    pub fn showing(&self, offsets: &Range<u64>) -> Range<usize> {
        let at = |offset: u64| self.range.start.saturating_add(offset.saturating_sub(self.offset) as usize);
        clamp(&(at(offsets.start)..at(offsets.end)), &self.range)
    }

    /// Where a part of the window lies in a twin that begins there.
    pub fn in_twin(&self, twin: usize, part: &Range<usize>) -> Range<usize> {
        twin + (part.start - self.range.start)..twin + (part.end - self.range.start)
    }

    pub fn twin_of(&self, part: &Range<usize>) -> Option<Range<usize>> {
        self.state.twin.map(|twin| self.in_twin(twin, part))
    }

    pub fn add_user(&mut self, worker: WorkerId) {
        if self.users.contains(&worker) {
            return;
        } else if self.users.is_full() {
            self.ask_users(|()| (), ());
        }
        if self.users.try_push(worker).is_err() {
            stop(format_args!("is one of more than {MAX_USERS} threads that use one mapped file"));
        }
    }

    pub fn users(&self) -> &[WorkerId] {
        &self.users
    }

    pub fn has_other_users(&self) -> bool {
        self.users.iter().any(|&user| user != me())
    }

    /// Has the process of each user do `work`, and forgets those that have ended.
    pub fn ask_users<A: Carried + Clone>(&mut self, work: fn(A), argument: A) {
        self.users.retain(|&mut user| remote::try_ask(user, work, argument.clone()).is_some());
    }
}

/// The entry of the window that has this address as its own.
pub fn around(address: usize) -> Option<Mapped> {
    layout::is_windows(address)
        .then(|| MAPPED.with(|list| list.iter().find(|it| it.owns(address)).copied()))?
}

/// Runs `work` on each window that is followed and `wanted`. Holding the list's lock keeps it from being released meanwhile.
pub fn for_each(wanted: impl Fn(&Mapped) -> bool, mut work: impl FnMut(&mut Window)) {
    MAPPED.with(|list| list.followed().filter(|it| wanted(it)).for_each(|it| work(Window::of(it))));
}

/// The right to change what is mapped in a window. Unlike a lock, it does not carry what is written meanwhile, which may be gigabytes.
/// Signal handlers must be held off while a thread has one.
pub struct Claim {
    pub listed: Mapped,
    window: &'static mut Window,
}

impl Claim {
    /// Waits for the first window that is `wanted`, if there is any.
    pub fn find(wanted: impl Fn(&Mapped) -> bool) -> Option<Self> {
        Self::find_or(wanted, |_| Err(Errno::NOENT)).ok()
    }

    /// The same. If there is none, `make` gives the entry for a new one in a free slot, and how that begins.
    pub fn find_or(
        wanted: impl Fn(&Mapped) -> bool,
        make: impl Fn(usize) -> Result<(Mapped, State, Trail), Errno>,
    ) -> Result<Self, Errno> {
        let is_dead = |worker| runtime::call(Call::Alive(worker)) == Ok(Answer::Alive(false));
        let begin = |slot| {
            let (listed, state, trail) = make(slot)?;
            // The slot's last window has been released, so there is nothing for `Window::locked` to prepare.
            let window = Window::of(&listed);
            commons::locked(std::ptr::from_mut(window).addr(), || {
                (window.range, window.offset) = (listed.range(), listed.offset);
                window.state = state;
                window.trail.set(trail);
                window.users.clear();
            });
            Ok(listed)
        };
        let mut nap = NAPS.start;
        loop {
            let claimed = MAPPED.with(|list| {
                let found = list.iter().find(|it| wanted(it)).copied();
                let mut listed = found.map_or_else(|| begin(list.free_slot().ok_or(Errno::NOMEM)?), Ok)?;
                match listed.claimant.replace(me()) {
                    Some(other) if !is_dead(other) => return Ok::<_, Errno>(None),
                    Some(_) => Window::of(&listed).locked(|window| window.state.is_soiled = true),
                    None => {}
                }
                list.put(listed);
                Ok(Some(listed))
            })?;
            if let Some(listed) = claimed {
                return Ok(Self { listed, window: Window::of(&listed) });
            }
            runtime::ordering::aside(|| Deadline::after(nap).sleep());
            nap = NAPS.end.min(nap * 2);
        }
    }

    /// Changes the window's entry in the list.
    pub fn relist(&mut self, change: impl FnOnce(&mut Mapped)) {
        MAPPED.announce(|list| {
            // After going back, another worker may have found that its file is a copy.
            self.listed = *list.iter().find(|it| it.slot == self.listed.slot).expect("it is claimed");
            change(&mut self.listed);
            list.put(self.listed);
        });
    }

    /// Takes the window off the list. Its record may be another's at once.
    pub fn unlist(self) {
        MAPPED.with(|list| list.remove(self.listed.slot));
        std::mem::forget(self);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.relist(|listed| listed.claimant = None);
    }
}

impl Deref for Claim {
    type Target = Window;

    fn deref(&self) -> &Window {
        self.window
    }
}

impl DerefMut for Claim {
    fn deref_mut(&mut self) -> &mut Window {
        self.window
    }
}

/// Whether what this thread puts in a window now can be shown to the others. In a section that must stay whole it cannot.
pub fn may_fill() -> bool {
    is_alone() || commons::may_publish()
}
