//! Mapping and unmapping parts of files, each in the [window](super::windows) of its file.

use super::access::File;
use super::addresses::{self, Area};
use super::kept::{self, Manner};
use super::runs::{clamp, total};
use super::views::{self, Role};
use super::windows::{Claim, State, Window};
use super::{filling, scratch, unsaved, watch};
use crate::base::{layout, stop};
use crate::remote::mapped::{MAPPED, Mapped};
use crate::remote::opened::{Holder, Reopened};
use crate::{heap, restart};
use lockclock::runtime::{self, holding_handlers};
use lockclock_memory::PAGE_SIZE;
use rustix::fs::OFlags;
use rustix::io::Errno;
use std::ops::Range;

/// A mapping that the program has asked for.
pub struct Request {
    pub file: File<'static>,
    /// Of whole pages.
    pub offsets: Range<u64>,
    pub is_shared: bool,
    pub may_store: bool,
}

impl Request {
    pub fn length(&self) -> usize {
        (self.offsets.end - self.offsets.start) as usize
    }

    /// A new window's addresses and its offset. It has room for all of the file if it can, and for that to grow.
    fn find_room(&self, area: Area, size: u64, is_joinable: bool) -> Result<(Range<usize>, u64), Errno> {
        let whole = 0..self.offsets.end.max(size.next_multiple_of(PAGE_SIZE as u64));
        let wanted = if is_joinable { whole } else { self.offsets.clone() };
        let length = ((wanted.end - wanted.start) as usize).saturating_add(addresses::growth());
        let roomy = addresses::take(area, length).map(|range| (range, wanted.start));
        roomy.or_else(|_| Ok((addresses::take(area, self.length())?, self.offsets.start)))
    }
}

/// Whether it is better to copy so many mapped bytes than to have them fetched piece by piece, or to put checkpoints off.
pub fn is_worth_copying(bytes: usize) -> bool {
    const PARTS_OF_MEMORY: u64 = 16;
    bytes as u64 <= runtime::welcome().job.memory / PARTS_OF_MEMORY
}

/// Gives where the mapping lies.
pub fn map(request: &Request) -> Result<usize, Errno> {
    let (identity, facts, is_private) = (request.file.identity()?, request.file.facts()?, !request.is_shared);
    // No checkpoint could bring back a view of a file that has no name.
    let is_fleeting = restart::is_active() && !facts.is_linked && is_worth_copying(request.length());
    let is_view = !request.may_store && !is_fleeting;
    // A private mapping that could never be copied, and so never be stored to, needs no addresses of its own.
    let is_joinable = request.is_shared || is_view && request.length() as u64 > runtime::welcome().job.memory;
    let suits = |it: &Mapped| {
        let is_alike = it.file == identity && it.is_private == is_private && it.is_joinable && is_joinable;
        is_alike && Window::of(it).showing(&request.offsets).len() == request.length()
    };
    let (area, own_area) =
        if is_view { (Area::Views, Area::PrivateViews) } else { (Area::Shared, Area::PrivateCopies) };
    map_in(request, is_view, suits, |slot| {
        let (range, offset) = (!is_joinable)
            .then(|| request.find_room(own_area, facts.size, false).ok())
            .flatten()
            .map_or_else(|| request.find_room(area, facts.size, is_joinable), Ok)?;
        Ok(Mapped { is_private, is_joinable, ..Mapped::new(slot, identity, range, offset) })
    })
}

/// Maps a file, which no store is to reach, at addresses that belong to another mapping, and are zeroes.
pub fn place(request: &Request, range: &Range<usize>) -> Result<(), Errno> {
    let (identity, offset) = (request.file.identity()?, request.offsets.start);
    let entry = |slot| {
        Ok(Mapped {
            is_placed: true,
            is_private: !request.is_shared,
            ..Mapped::new(slot, identity, range.clone(), offset)
        })
    };
    map_in(request, false, |_| false, entry).map(drop)
}

/// Maps it in the first window that `suits`, or else in a new one with this `entry`.
fn map_in(
    request: &Request,
    is_view: bool,
    suits: impl Fn(&Mapped) -> bool,
    entry: impl Fn(usize) -> Result<Mapped, Errno>,
) -> Result<usize, Errno> {
    let make = |slot| {
        let (trail, listed) = (request.file.trail()?, entry(slot)?);
        let state = State {
            is_view,
            is_networked: !request.file.is_local(),
            is_scratch: trail.is_of_removed()
                && request.file.run(|file, ()| Ok(scratch::is_unshared(file)), ())?,
            is_placed: listed.is_placed,
            may_have_stores: listed.is_private && request.may_store,
            ..State::default()
        };
        Ok((listed, state, trail))
    };
    holding_handlers(|| {
        let mut claim = Claim::find_or(suits, make)?;
        let outcome = claim.map(request);
        if outcome.is_err() {
            claim.release_if_unused();
        }
        outcome
    })
}

/// Runs `work` with the claim on the window around `address`, if there is one.
pub fn with_claim<R>(address: usize, work: impl FnOnce(Claim) -> R) -> Option<R> {
    layout::is_windows(address).then(|| holding_handlers(|| Claim::find(|it| it.owns(address)).map(work)))?
}

/// Unmaps a part whose stores have been written back.
pub fn unmap(part: &Range<usize>) {
    with_claim(part.start, |claim| claim.unmap(part));
}

/// The mappings that have been [placed](place) on any part of a range.
pub fn placed_within(range: &Range<usize>) -> Vec<Mapped> {
    if !MAPPED.glance_at(|list| list.iter().any(|it| it.is_placed)) {
        return Vec::new();
    }
    MAPPED.with(|list| list.iter().filter(|it| is_placed_within(it, range)).copied().collect())
}

fn is_placed_within(listed: &Mapped, range: &Range<usize>) -> bool {
    listed.is_placed && !clamp(range, &listed.range()).is_empty()
}

/// Takes a range that is being unmapped or replaced out of those.
pub fn vacate(range: &Range<usize>) {
    for Mapped { slot, .. } in placed_within(range) {
        holding_handlers(|| {
            Claim::find(|it| it.slot == slot && is_placed_within(it, range)).map(|claim| claim.unmap(range))
        });
    }
}

/// Has a mapping reach up to `end`. `None` if its window has no room for that.
pub fn extend(mapping: &Range<usize>, end: usize) -> Option<Result<(), Errno>> {
    with_claim(mapping.start, |mut claim| {
        let (more, listed) = (mapping.end..end, claim.listed);
        let is_free =
            listed.is_joinable || claim.locked(|window| total(&window.runs.gaps(&more)) == more.len());
        (!mapping.is_empty() && end <= claim.range.end && is_free).then(|| {
            claim.add(&more, None)?;
            claim.refuse_rivals();
            Ok(())
        })
    })?
}

/// For `mprotect`: lets the program store to the window at which a range begins, if there is one, and to those placed there.
pub fn allow_stores(range: &Range<usize>) -> Result<(), Errno> {
    let (address, allow_private) = (range.start, |window: &mut Window| window.state.may_have_stores = true);
    placed_within(range)
        .iter()
        .filter(|it| it.is_private)
        .for_each(|it| Window::of(it).locked(allow_private));
    let allow = |mut claim: Claim| match claim.listed {
        Mapped { is_writable: true, .. } => Ok(()),
        Mapped { is_private: true, is_joinable: true, .. } => Err(Errno::NOMEM),
        Mapped { is_private: true, .. } => claim.take_over(None).map(|()| claim.locked(allow_private)),
        _ => match claim
            .locked(|it| (it.runs.shown(&(address..address + 1)).is_empty(), it.state.may_become_writable))
        {
            (true, _) => Ok(()),
            (false, false) => Err(Errno::ACCESS),
            (false, true) => claim.make_writable(None).map(|()| claim.refuse_rivals()),
        },
    };
    with_claim(address, allow).unwrap_or(Ok(()))
}

/// Makes a part of a window plain shared memory, for something else to be mapped there. False if it is in use, and the program has not
/// asked to replace that. `None` if it cannot be done.
pub fn patch(part: &Range<usize>, may_replace: bool) -> Option<Result<bool, Errno>> {
    with_claim(part.start, |mut claim| {
        let (gaps, is_doubled) =
            claim.locked(|it| (total(&it.runs.gaps(part)), it.runs.is_any_doubled(part)));
        (part.end <= claim.range.end && !is_doubled).then(|| {
            if !may_replace && gaps < part.len() {
                return Ok(false);
            }
            claim.take_over(None)?;
            heap::charge(gaps * claim.locked(|window| window.copies())).ok_or(Errno::NOMEM)?;
            claim.locked(|window| window.runs.patch(part));
            claim.relist(|listed| listed.is_joinable = false);
            Ok(true)
        })
    })?
}

impl Claim {
    fn map(&mut self, request: &Request) -> Result<usize, Errno> {
        let (file, part) = (request.file, self.showing(&request.offsets));
        let (is_new, is_view, is_networked) =
            self.locked(|it| (it.runs.is_empty(), it.state.is_view, it.state.is_networked));
        let is_written_back = request.is_shared && request.may_store;
        if !is_view && request.is_shared {
            filling::refuse_section();
        }
        if !is_view || is_networked {
            self.follow();
        }
        if is_new && !is_written_back {
            let role = if is_view { Role::Home } else { Role::HomeOfCopy };
            file.run(views::attach, (self.range.clone(), self.offset, role))?;
            self.locked(|window| {
                window.state.home = Some(file.holder());
                window.add_user(file.holder());
            });
        }
        if request.is_shared && !self.listed.is_placed && file.facts()?.access() == OFlags::RDWR {
            self.locked(|window| window.keep(file))?;
        }
        if is_written_back && !self.listed.is_writable {
            self.make_writable(Some(file))?;
        }
        self.add(&part, Some(file))?;
        self.refuse_rivals();
        Ok(part.start)
    }

    /// Stops the job if a shared mapping in another window has some of the same bytes, and either may be stored to.
    fn refuse_rivals(&mut self) {
        let own = self.listed;
        super::executable::refuse_copy(&own);
        let may_differ = |it: &&Mapped| {
            it.file == own.file
                && it.slot != own.slot
                && !it.is_private
                && (it.is_writable || own.is_writable)
        };
        let overlaps = |other: &Mapped| {
            let runs = self.locked(|window| window.runs.shown(&window.range));
            let mut offsets = runs.iter().map(|run| self.offset_of(run.start)..self.offset_of(run.end));
            Window::of(other)
                .locked(|it| offsets.any(|offsets| !it.runs.shown(&it.showing(&offsets)).is_empty()))
        };
        if !own.is_private && MAPPED.with(|list| list.iter().filter(may_differ).any(overlaps)) {
            stop(format_args!(
                "has mapped the same bytes of a file at two addresses, and one would not show what is stored to the other; let mmap \
                 choose both, and first map all that the file will grow to"
            ));
        }
    }

    fn unmap(mut self, part: &Range<usize>) {
        let is_placed = self.listed.is_placed;
        let (dead, is_left_to_others) = self.locked(|window| {
            let freed = window.runs.unmap(&clamp(part, &window.range));
            freed.iter().cloned().for_each(unsaved::forget);
            freed.iter().for_each(|run| window.forget_sums(run));
            let copied = freed.into_iter().filter(|_| !window.state.is_view && !is_placed);
            let dead = Vec::from_iter(copied.flat_map(|run| window.twin_of(&run).into_iter().chain([run])));
            (dead, !window.runs.is_empty() && window.has_other_users())
        });
        heap::discard_charged(&dead);
        if is_left_to_others {
            kept::free_flock(self.range.start);
            views::renew((self.range.start, 0..0));
        }
        self.release_if_unused();
    }

    fn release_if_unused(mut self) {
        let listed = self.listed;
        let let_go = |window: Range<usize>| {
            kept::close(window.start);
            watch::forget(window.start);
            views::detach(window);
        };
        let spare = self.locked(|window| {
            window.runs.is_empty().then(|| {
                window.ask_users(let_go, window.range.clone());
                let State { twin, sums, is_retired, is_soiled, .. } = window.state;
                let own = (!listed.is_placed && !is_retired).then_some(listed.start);
                Vec::from_iter(own.into_iter().chain(twin).chain(sums).filter(|_| !is_soiled))
            })
        });
        if let Some(spare) = spare {
            self.unlist();
            spare.into_iter().for_each(addresses::give_back);
        }
    }
}

impl Window {
    /// Has the process that has this descriptor keep one for writing the window back.
    fn keep(&mut self, file: File) -> Result<(), Errno> {
        let manner = match (self.state.kept, file) {
            (Some(_), _) => Manner::Further,
            (None, File::Here(_)) => Manner::First,
            (None, File::There(_)) => Manner::Lent,
        };
        let descriptor = file.run(kept::keep, (self.range.clone(), self.offset, manner))?;
        let holder = Holder { worker: file.holder(), descriptor, identity: file.identity()? };
        self.add_user(holder.worker);
        if manner != Manner::Further {
            self.trail.set(File::There(holder).trail()?);
            (self.state.kept, self.state.is_lent) = (Some(holder), manner == Manner::Lent);
        }
        self.state.may_become_writable = true;
        Ok(())
    }

    /// A descriptor of its file that outlasts it, if this process can have one. It must be locked.
    pub fn reopen(&self) -> Option<Reopened> {
        let access = if self.state.may_become_writable { OFlags::RDWR } else { OFlags::RDONLY };
        self.reach().with_file(access, |file| match file {
            File::Here(file) => kept::duplicate(file).ok().map(Reopened::new),
            File::There(_) => None,
        })?
    }
}
