//! Other programs that use a file while the job has a copy of it. They are kept in step, or else the job stops.
//!
//! One may take turns by locking that file, as SQLite does with the index of its log. So its windows are written back before each such
//! call, and catch up after it. The same is done for all windows when the program may tell a running child something, or have been told.
//!
//! That is a pass over the window, which a stream of calls on a pipe cannot afford. So for large ones the file is [watched](watch).
//!
//! Why it is safe. Catching up is left out only if no child has the file mapped, and nobody has written to it. A write-back is left out
//! only in a burst of calls, and only while nobody else has looked at the file. If somebody then does, and the file lacks stores,
//! the job stops at its next such call, before it can use any answer.

use super::contents::{Occasion, Writer};
use super::transfers::{MappedFile, catch_up_with_outside};
use super::watch::{self, Uses};
use super::windows::{Window, for_each};
use super::{kept, publish_quietly};
use crate::base::context::{Solo, in_program, is_alone, me};
use crate::base::neighbours::neighbours;
use crate::base::stop;
use crate::base::system_call::SystemCall;
use crate::remote::descriptors::{is_own, regular};
use crate::remote::mapped::{self, MAPPED, Mapped, foreign};
use crate::{remote, synchronisation};
use libc::c_int;
use lockclock::runtime;
use lockclock_sys::clock;
use lockclock_sys::holds::Hold;
use rustix::fs::OFlags;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ffi::CString;
use std::ops::Range;
use std::time::Duration;

/// A pass over so much, in all, costs less than watching.
pub(super) const SMALL_BYTES: usize = 1 << 20;
/// So many calls of a burst get a write-back, in case a child is about to use the file for the first time.
const PASSES_IN_BURST: u32 = 8;
/// Another burst may begin after so many times as long as the last write-back took.
const RESTS_BETWEEN_BURSTS: u32 = 200;
/// A file's first bytes often announce the rest to readers that hold no lock, so before a lock or a sign they are written last.
pub(super) const HEAD_BYTES: u64 = 128;
pub(super) const ALL: Range<u64> = 0..u64::MAX;

/// Whether a child may be sharing a mapping.
pub fn may_share() -> bool {
    are_any() && (neighbours().may_have_children)()
}

fn are_any() -> bool {
    in_program() && !runtime::in_handler() && mapped::are_any()
}

/// To come before [`may_share`] is asked for a file lock. Another thread may be starting a child just now. Either this thread
/// then hears of that, or its stores are published before mappings are written back for the child.
pub fn look_for_new_children() {
    if !is_alone() && are_any() && !(neighbours().may_have_children)() {
        synchronisation::publish_in_passing();
        synchronisation::refresh();
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Moment {
    /// The program is about to tell a child something.
    Telling,
    /// The same for the last time, as by closing a pipe.
    Parting,
    Hearing,
}

/// What this thread knows of a watched file.
#[derive(Clone, Copy, Default)]
struct Watched {
    /// Whether another program has been seen to use it.
    is_shared: bool,
    /// Whether it may have changed since the window last caught up.
    has_changed: bool,
    passes_in_burst: u32,
    next_burst: Duration,
    /// The window's counts: of calls when the watch began, and of passes at the last look.
    calls: u64,
    passes: u64,
}

/// By the start of the window.
static WATCHED: Solo<BTreeMap<usize, Watched>> = Solo::new();

/// Keeps all windows in step with the running children.
pub fn keep_in_step(moment: Moment) {
    let (mut room, holds) = (SMALL_BYTES, LazyCell::new(neighbours().childrens_holds));
    let visit = |window: &mut Window| {
        let cost = |it: &Window| if it.state.is_view { usize::MAX } else { it.runs.bytes() };
        let (bytes, trail, calls, passes) =
            window.locked(|it| (cost(it), it.trail.get(), it.state.calls, it.state.passes));
        if let Some(rest) = room.checked_sub(bytes) {
            room = rest;
            return window.pass(moment);
        } else if holds.is_none() {
            return;
        }
        let (start, hold) =
            (window.range.start, holds.as_ref().and_then(|it| it.get(&trail.identity.inode).copied()));
        let known = watch::take(start).zip(WATCHED.with(|all| all.get(&start).copied()));
        let own_name = || CString::new(format!("/proc/self/fd/{}", kept::number_of(start)?)).ok();
        if known.is_none() {
            match own_name().or_else(|| trail.name_here()).map(|name| watch::begin(start, name)) {
                Some(Ok(())) => window.locked(|it| it.add_user(me())),
                // No child on this machine can find it.
                None if hold.is_none() => return,
                _ => return window.pass(moment),
            }
        }
        let new = (Uses::default(), Watched { has_changed: true, calls, passes, ..Watched::default() });
        let (uses, mut watched) = known.unwrap_or(new);
        // Once the program's own calls may have read it, no write-back is left out.
        let is_called = calls != watched.calls;
        watched.note(uses, calls, passes);
        watched.is_shared |= hold == Some(Hold::Mapped);
        if watched.is_shared {
            window.locked(|it| it.state.was_read_behind |= it.state.watcher.is_some());
        }
        watched.visit(window, if is_called && moment == Moment::Telling { Moment::Parting } else { moment });
        WATCHED.with(|all| all.insert(start, watched));
    };
    for_each(|_| true, visit);
    if moment == Moment::Hearing {
        publish_quietly();
    }
}

/// Runs `work`, which may use a window's file, so that this thread's watch does not take a child's use for that, nor the reverse.
pub(super) fn beside_watch(window: &mut Window, work: impl FnOnce(&mut Window)) {
    let start = window.range.start;
    let Some((uses, mut watched)) =
        WATCHED.with(|all| all.get(&start).copied()).and_then(|it| Some((watch::take(start)?, it)))
    else {
        return work(window);
    };
    let (calls, passes) = window.locked(|it| (it.state.calls, it.state.passes));
    watched.note(uses, calls, passes);
    work(window);
    if window.locked(|it| it.state.passes) != passes {
        watched.note_own_use(window);
    }
    WATCHED.with(|all| all.insert(start, watched));
}

/// To be told when a child has been waited for. All windows then show what it has written.
pub fn after_wait() {
    remote::coherence::after_wait();
    catch_up_with_outside();
    if !runtime::in_handler() && !WATCHED.with(std::mem::take).is_empty() {
        watch::end();
    }
}

/// To be told of each call. If the program opens a mapped file, a watch must not take that for another's doing.
pub fn before_opening(call: SystemCall) {
    if let Some((folder, path)) = call.opened_name().filter(|_| may_share()) {
        MappedFile::named(folder, path).inspect(|file| file.write_back(0..0));
    }
}

impl Watched {
    fn visit(&mut self, window: &mut Window, moment: Moment) {
        let began = clock::now();
        if began >= self.next_burst {
            self.passes_in_burst = 0;
        }
        let is_due = match moment {
            Moment::Hearing => std::mem::take(&mut self.has_changed),
            Moment::Telling => self.passes_in_burst < PASSES_IN_BURST,
            Moment::Parting => true,
        };
        if !is_due && !self.is_shared {
            if moment == Moment::Telling {
                window.locked(|it| it.state.watcher = it.state.twin.and(it.state.watcher.or(Some(me()))));
            }
            return;
        }
        window.pass(moment);
        if moment != Moment::Hearing {
            self.next_burst = began + clock::now().saturating_sub(began) * RESTS_BETWEEN_BURSTS;
            self.passes_in_burst = self.passes_in_burst.saturating_add(1);
        }
        self.note_own_use(window);
    }

    /// Takes what the watch has seen, and the window's counts. The kernel does not say who has read the file.
    fn note(&mut self, uses: Uses, calls: u64, passes: u64) {
        self.is_shared |= uses.may_be_read && calls == self.calls && passes == self.passes;
        (self.has_changed, self.passes) = (self.has_changed || uses.may_be_written, passes);
    }

    /// So that whatever is seen next is known to be another's doing.
    fn note_own_use(&mut self, window: &mut Window) {
        self.has_changed |= watch::take(window.range.start).is_none_or(|uses| uses.may_be_written);
        self.passes = window.locked(|it| it.state.passes);
    }
}

impl Window {
    /// Makes up for the write-backs that have been left out, unless that is too late. It comes before all else that the job does to the
    /// file, so whatever the watcher has seen is another program's doing.
    pub fn settle(&mut self) {
        let take =
            |it: &mut Self| Some((it.state.watcher.take()?, std::mem::take(&mut it.state.was_read_behind)));
        let Some((watcher, was_read)) = self.locked(take) else { return };
        let uses = remote::try_ask(watcher, watch::take, self.range.start).flatten();
        if self.give_stores(&ALL) && (was_read || uses.is_some_and(|it| it.may_be_read)) {
            stop(format_args!(
                "told a child something while {:?} lacked stores to its mapping, and another program has used that file since. A \
                 file that is mapped for writing is the job's alone; call msync before telling a running child to read it",
                self.locked(|it| it.trail.get()).path
            ));
        }
    }

    pub fn catch_up_with_others(&mut self) {
        self.settle();
        self.locked(|it| it.catch_up(&ALL, Writer::Other));
    }

    fn pass(&mut self, moment: Moment) {
        match moment {
            Moment::Hearing => self.catch_up_with_others(),
            Moment::Telling | Moment::Parting => _ = self.give_stores(&ALL),
        }
    }

    /// False if there were none.
    fn give_all_stores(&mut self) -> bool {
        self.give_stores(&(HEAD_BYTES..u64::MAX)) | self.give_stores(&(0..HEAD_BYTES))
    }

    /// A file that this thread cannot reach is passed over, since the program has not asked for it. The window must be locked.
    pub(super) fn can_write(&mut self) -> bool {
        self.state.twin.is_some()
            && (self.state.kept.is_some() || self.reach().with_file(OFlags::PATH, |_| ()).is_some())
    }

    /// False if there were none.
    fn give_stores(&mut self, offsets: &Range<u64>) -> bool {
        self.locked(Self::can_write) && self.write_back(self.showing(offsets), Occasion::Reading)
    }
}

/// A file with shared mappings, which the program is locking or unlocking.
pub struct LockedFile {
    inode: u64,
}

impl LockedFile {
    pub fn of(descriptor: c_int) -> Option<Self> {
        if !are_any() {
            return None;
        }
        let inode = if is_own(descriptor) {
            regular(descriptor)?.st_ino
        } else {
            foreign(descriptor)?.trail.identity.inode
        };
        Some(Self { inode })
            .filter(|file| MAPPED.glance_at(|list| list.followed().any(|it| file.is_shown_by(it))))
    }

    fn is_shown_by(&self, mapped: &Mapped) -> bool {
        mapped.file.inode == self.inode
    }

    pub fn write_back(&self) {
        for_each(|mapped| self.is_shown_by(mapped), |window| _ = window.give_all_stores());
    }

    pub fn catch_up(&self) {
        for_each(|mapped| self.is_shown_by(mapped), |window| window.pass(Moment::Hearing));
        publish_quietly();
    }
}
