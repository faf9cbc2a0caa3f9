//! Keeps a [window](super::windows) that is a copy and its file in agreement.
//!
//! Why it is safe. Only bytes that differ from the window's twin are written back, so what others have written to
//! the file stays. The twin changes under the window's lock. A thread publishes before it takes that lock, whatever the twin
//! shows, so no later holder has an older byte than the one it syncs. What it may not publish yet, it lists as
//! [`unsaved`], and later holders leave that alone.
//!
//! A store that its thread has not synced may reach the file early, through a neighbour on its node, and go back to the
//! last synced value, through a worker that lacks it. So every call that uses those bytes of the file syncs them first.

use super::access::{File, Stores};
use super::unsaved::{self, Foreign};
use super::windows::Window;
use super::{PIECE_BYTES, bytes, copy_changed, kept, pieces, views};
use crate::base::context::is_alone;
use crate::base::{commons, stop};
use crate::synchronisation::insist;
use crate::{remote, restart};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::call::Call;
use rustix::fs::OFlags;
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::arch::x86_64::__m128i;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

/// How many bytes are stored to a file for each look at the clock, in a job that restarts.
const STORES_PER_LEASE_CHECK: usize = 256;

/// Why a part of a mapping is written back.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    /// The file is about to be read or written, or the part to be unmapped.
    Reading,
    /// The program wants it on the disk.
    Syncing,
    /// Nobody will use the mapping again. Even a file without a name may be open in another program.
    Exiting,
}

/// A copy of a piece of a page. That may be watched, and the string instruction of `memcpy` would then trap for every byte.
///
/// # Safety
/// The page must be mapped.
pub(super) unsafe fn snapshot(piece: Range<usize>) -> Vec<u8> {
    let lead = piece.start % size_of::<u128>();
    let words = (piece.start - lead..piece.end).step_by(size_of::<u128>());
    // SAFETY: each is aligned, and within the page.
    let words = words.map(|at| unsafe { (at as *const u128).read_volatile() }.to_ne_bytes());
    words.collect::<Vec<_>>().as_flattened()[lead..][..piece.len()].to_vec()
}

/// Whether a piece of a page differs from its twin. Other threads may be storing to it, so `memcmp` will not do: that reads the
/// first byte that differs a second time, and calls the whole equal if that one has come to agree.
///
/// # Safety
/// The page must be mapped.
unsafe fn differs(piece: Range<usize>, twin: &[u8]) -> bool {
    const WORD: usize = size_of::<__m128i>();
    // SAFETY: the caller's promise. Each word is aligned and within the piece, and any bytes are a number.
    unsafe {
        if !piece.start.is_multiple_of(WORD) || !piece.end.is_multiple_of(WORD) {
            return snapshot(piece) != twin;
        }
        let load = |at| std::mem::transmute::<__m128i, [u8; WORD]>((at as *const __m128i).read_volatile());
        piece.step_by(WORD).zip(twin.as_chunks().0).any(|(at, before)| load(at) != *before)
    }
}

/// What a thread does before it locks a window to write that back.
pub(super) fn publish_stores() {
    if !is_alone() {
        insist(if commons::may_publish() { Call::Publish } else { Call::PublishAroundSections });
    }
}

/// Who has changed a file.
#[derive(Clone, Copy)]
pub enum Writer<'a> {
    /// With the descriptor that it has used, if that is at hand.
    Program(Option<File<'a>>),
    /// Another program, perhaps.
    Other,
}

impl Window {
    /// The pieces of `part`, each within one page, that hold stores which the file lacks.
    pub(super) fn changed(&self, part: &Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let is_changed = |piece: &Range<usize>| {
            // SAFETY: both are the window's.
            self.twin_of(piece).is_some_and(|twin| unsafe { differs(piece.clone(), bytes(twin)) })
        };
        self.runs.shown(part).into_iter().flat_map(|run| pieces(run, PAGE_SIZE)).filter(is_changed)
    }

    /// Writes the stores made to `part` of a writable window to the file. False only if there were none.
    pub fn write_back(&mut self, part: Range<usize>, occasion: Occasion) -> bool {
        if part.is_empty() {
            return false;
        }
        publish_stores();
        self.locked(|it| it.write_parts(std::slice::from_ref(&part), occasion))
    }

    /// The same for parts that are in order. The thread must have published, and then locked the window.
    pub(super) fn write_parts(&mut self, parts: &[Range<usize>], occasion: Occasion) -> bool {
        let (Some(first), Some(last), false) = (parts.first(), parts.last(), self.state.is_forsaken) else {
            return false;
        };
        let foreign = unsaved::foreign(&(first.start..last.end));
        parts.iter().flat_map(|part| self.runs.shown(part)).for_each(|run| unsaved::list(&run));
        let mut changed = Vec::from_iter(parts.iter().flat_map(|part| self.changed(part)));
        changed.extend(
            parts.iter().flat_map(|it| self.runs.shown(it)).flat_map(|run| foreign.doubtful_pieces(run)),
        );
        changed.sort_unstable_by_key(|piece| piece.start);
        changed.dedup();
        let write = |it: &mut Self| match it.write(&changed, &foreign, occasion) {
            Err(Errno::NOENT) if it.has_found_copy() => it.write(&changed, &foreign, occasion),
            outcome => outcome,
        };
        if (!changed.is_empty() || occasion == Occasion::Syncing)
            && let Err(error) = self.as_own(occasion, write)
        {
            stop(format_args!(
                "cannot write a mapping back to {:?} ({error}). Every machine needs that file, and once it is renamed \
                 or deleted only the thread that mapped it can reach it; call msync before that",
                self.trail.get().path
            ));
        }
        !changed.is_empty()
    }

    /// Runs a `write`, and keeps that from ending the proof that nobody else has changed the file.
    fn as_own(
        &mut self,
        occasion: Occasion,
        write: impl FnOnce(&mut Self) -> Result<(), Errno>,
    ) -> Result<(), Errno> {
        if occasion == Occasion::Exiting {
            return write(self);
        }
        self.check_proof();
        write(self).map(|()| self.note_own_stores())
    }

    fn write(
        &mut self,
        changed: &[Range<usize>],
        foreign: &Foreign,
        occasion: Occasion,
    ) -> Result<(), Errno> {
        self.state.extent = changed.last().map_or(0, |last| self.offset_of(last.end)).max(self.state.extent);
        let write = |file: File| {
            let end_of_file = self.showing(&(0..file.facts()?.size)).end;
            let within = changed.iter().map(|piece| piece.start..piece.end.min(end_of_file));
            let within = Vec::from_iter(within.filter(|piece| !piece.is_empty()));
            let stores = within.iter().map(|piece| self.take_stores(piece, foreign, occasion));
            runtime::pause::forbidden(|| match (file, file.is_sealed()) {
                // A file's token must not be kept while shared memory is read.
                (File::Here(file), false) if !self.state.is_networked => self.store(file, stores),
                (_, is_sealed) => self.send(file, is_sealed, stores),
            })?;
            if occasion == Occasion::Syncing { file.sync() } else { Ok(()) }
        };
        self.reach().with_file(OFlags::RDWR, write).unwrap_or_else(|| {
            match self.state.kept.map(File::There).filter(|kept| kept.facts().is_ok()) {
                Some(kept) => write(kept),
                None if changed.is_empty() => Ok(()),
                None if occasion == Occasion::Exiting && self.trail.get().is_of_removed() => Ok(()),
                None => Err(Errno::NOENT),
            }
        })
    }

    /// The stores to a piece of one page. They count as written from now on.
    fn take_stores(&self, piece: &Range<usize>, foreign: &Foreign, occasion: Occasion) -> Stores {
        let (twin, lead) = (self.twin_of(piece).expect("it has changed"), piece.start % PAGE_SIZE);
        // SAFETY: both are the window's.
        let (mut now, twin) = unsafe { (snapshot(piece.clone()), bytes(twin)) };
        foreign.within(piece.clone()).for_each(|at| now[at] = twin[at]);
        let mut stores = Vec::with_capacity(now.len());
        let is_doubtful = foreign.doubts(piece.start);
        let pairs = now.iter().zip(&*twin).enumerate();
        let differing = pairs.filter(|&(at, (now, before))| now != before || is_doubtful(at));
        stores.extend(differing.map(|(at, (&byte, _))| ((lead + at) as u16, byte)));
        if occasion != Occasion::Exiting {
            twin.copy_from_slice(&now);
        }
        (self.offset_of(piece.start - lead), stores)
    }

    /// Changed bytes often alternate with unchanged ones, so they go through a real mapping, and not by `pwrite`.
    fn store(&self, file: BorrowedFd, stores: impl Iterator<Item = Stores>) -> Result<(), Errno> {
        let (access, length) = (ProtFlags::READ | ProtFlags::WRITE, self.range.len());
        // SAFETY: the kernel picks a free address.
        let real =
            unsafe { mmap(std::ptr::null_mut(), length, access, MapFlags::SHARED, file, self.offset) }?;
        let store = |pages: &[Stores]| {
            for (offset, stores) in pages {
                let page = real.cast::<u8>().wrapping_add((offset - self.offset) as usize);
                for some in stores.chunks(STORES_PER_LEASE_CHECK) {
                    restart::files::hold_lease();
                    // SAFETY: only bytes within the mapping and the file are stored to.
                    some.iter().for_each(|&(at, byte)| unsafe { page.add(at.into()).write_volatile(byte) });
                }
            }
            Ok(())
        };
        let (mut stores, mut outcome) = (stores.peekable(), Ok(()));
        while outcome.is_ok() && stores.peek().is_some() {
            let pages = Vec::from_iter(stores.by_ref().take(PIECE_BYTES / PAGE_SIZE));
            outcome = restart::files::storing(file.as_raw_fd(), &pages, store);
        }
        // SAFETY: nothing refers to it any more.
        outcome.and(unsafe { munmap(real, length) })
    }

    /// The same for a file that is open in another process, is on a network's file system, or is sealed.
    fn send(&self, file: File, is_sealed: bool, stores: impl Iterator<Item = Stores>) -> Result<(), Errno> {
        let mut stores = stores.peekable();
        while stores.peek().is_some() {
            let pages = stores.by_ref().take(PIECE_BYTES / PAGE_SIZE).collect();
            match self.state.kept.filter(|_| is_sealed) {
                None => file.store(pages)?,
                Some(holder) => {
                    let is_stored =
                        remote::try_ask(holder.worker, kept::store_to_sealed, (self.range.start, pages));
                    (is_stored == Some(true)).then_some(()).ok_or(Errno::PERM)?
                }
            }
        }
        Ok(())
    }

    /// Has the window show what has changed at these offsets of its file. It must be locked.
    pub fn catch_up(&mut self, offsets: &Range<u64>, writer: Writer) {
        let part = self.showing(offsets);
        if part.is_empty() {
            return;
        }
        let earlier = self.state.changed.take().unwrap_or(offsets.clone());
        self.state.changed = Some(earlier.start.min(offsets.start)..earlier.end.max(offsets.end));
        if !is_alone()
            && (self.state.is_networked || self.state.is_view && self.state.is_fetched)
            && (self.state.is_view || self.state.home.is_some())
        {
            self.ask_users(views::renew, (self.range.start, part.clone()));
        }
        if self.state.is_view {
            return;
        }
        match (self.read_again(&part, writer), writer) {
            (Ok(()), _) | (Err(Errno::NOENT), Writer::Other) => {}
            (Err(error), _) => {
                stop(format_args!("cannot read the mapped file {:?} again ({error})", self.trail.get().path))
            }
        }
    }

    /// Stores no byte but those that have changed in the file, since threads may be using the others.
    fn read_again(&mut self, part: &Range<usize>, writer: Writer) -> Result<(), Errno> {
        let pages = part.start / PAGE_SIZE * PAGE_SIZE..part.end.next_multiple_of(PAGE_SIZE);
        let part = if self.state.sums.is_some() { &pages } else { part };
        let (reach, given) = (self.reach(), if let Writer::Program(file) = writer { file } else { None });
        for piece in self.runs.shown(part).into_iter().flat_map(|run| pieces(run, PIECE_BYTES)) {
            let (offset, mut now) = (self.offset_of(piece.start), vec![0; piece.len()]);
            let read = match (reach.read(given, offset, &mut now), self.state.kept) {
                (Err(Errno::NOENT), Some(holder)) => File::There(holder).read(&mut now, offset),
                (read, _) => read,
            };
            match read? {
                0 if offset >= self.state.extent => break,
                0 => {}
                count => self.state.extent = self.state.extent.max(offset + count as u64),
            }
            // SAFETY: both are the window's.
            let (twin, contents) =
                unsafe { (self.twin_of(&piece).map(|twin| bytes(twin)), bytes(piece.clone())) };
            match twin {
                None if self.state.sums.is_some() => self.show_to_pristine(&piece, &now),
                None => copy_changed(&now, contents),
                Some(twin) if now == twin => {}
                Some(twin) => {
                    if matches!(writer, Writer::Other) {
                        unsaved::places_within(&piece).into_iter().for_each(|at| now[at] = twin[at]);
                    }
                    for at in (0..now.len()).filter(|&at| now[at] != twin[at]) {
                        if matches!(writer, Writer::Other) && contents[at] != twin[at] {
                            self.refuse_rival(offset + at as u64);
                        }
                        contents[at] = now[at];
                    }
                    copy_changed(&now, twin);
                }
            }
        }
        Ok(())
    }

    fn refuse_rival(&self, offset: u64) -> ! {
        stop(format_args!(
            "and another program have both changed byte {offset} of the mapped file {:?}, and it cannot be told which was first. \
             A file that is mapped for writing is the job's alone; take turns by locking it, or wait for the other to end",
            self.trail.get().path
        ))
    }
}
