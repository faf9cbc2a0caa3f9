//! Keeps a shared mapping and its file in agreement.
//!
//! Why it is safe. Only bytes that differ from the mapping's twin are written back, so what others have written to
//! the file stays. The twin changes under the mapping's lock. A thread publishes before it takes that lock, whatever the twin
//! shows, so no later holder has an older byte than the one it syncs. What it may not publish yet, it lists as
//! [`unsaved`], and later holders leave that alone.
//!
//! A store that its thread has not synced may reach the file early, through a neighbour on its node, and go back to the
//! last synced value, through a worker that lacks it. So every call that uses those bytes of the file syncs them first.

use super::access::{self, Facts, File};
use super::header::{self, Header, Kind, SharedFile};
use super::unsaved::{self, Foreign};
use super::{PIECE_BYTES, bytes, copy_changed, pins, read_in, scratch};
use crate::base::context::{Solo, is_alone, me};
use crate::base::system_call::borrow;
use crate::base::{commons, rights, stop};
use crate::remote::identity::status;
use crate::remote::mapped::{MAPPED, Mapped};
use crate::remote::opened::{Holder, Reopened, Trail};
use crate::remote::parked;
use crate::restart;
use crate::synchronisation::insist;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::call::Call;
use rustix::fs::OFlags;
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::arch::x86_64::__m128i;
use std::collections::BTreeMap;
use std::ffi::CString;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

/// How many bytes are stored to a file for each look at the clock, in a job that restarts.
const STORES_PER_LEASE_CHECK: usize = 256;

/// A descriptor of the file of each writable mapping that this worker has made or widened, by the mapping's address.
/// It follows the file through `rename` and `unlink`.
static KEPT: Solo<BTreeMap<usize, OwnedFd>> = Solo::new();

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
unsafe fn snapshot(piece: Range<usize>) -> Vec<u8> {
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

impl SharedFile {
    fn note_trail(&mut self, kept: File) -> Result<(), Errno> {
        self.set_trail(kept.run(|kept, ()| Trail::of(kept), ())?);
        self.is_linked = kept.facts()?.is_linked;
        Ok(())
    }

    fn set_trail(&mut self, mut trail: Trail) {
        // A path for which there is no room is left out.
        while postcard::to_slice(&trail, &mut self.trail).is_err() {
            trail.path = Default::default();
        }
    }

    pub(super) fn set_path(&mut self, path: CString) {
        let mut trail = self.trail();
        trail.path = path;
        self.set_trail(trail);
    }

    /// For a writable mapping, whose descriptor has been opened again and has found this copy of its file.
    pub(super) fn note_copy(&mut self, copy: File) -> Result<(), Errno> {
        self.identity = copy.identity()?;
        self.kept.identity = self.identity;
        self.note_trail(copy)
    }

    pub(super) fn trail(&self) -> Trail {
        postcard::from_bytes(&self.trail).expect("the same library wrote it")
    }
}

impl Header {
    /// Makes a new mapping, into which the file has been read, a view of that file.
    pub fn tie_to(&mut self, file: File, offset: u64) -> Result<(), Errno> {
        (self.file.offset, self.file.identity, self.file.opener) = (offset, file.identity()?, me());
        if self.twin_of(0..0).is_none() {
            if let (Kind::SharedFile { .. }, File::Here(file)) = (self.kind, file) {
                self.file.is_pinned = pins::pin(self.name(), file);
            }
            return self.file.note_trail(file);
        }
        // One may be left from an earlier mapping here, which another thread has released.
        KEPT.with(|kept| kept.remove(&self.name())).into_iter().for_each(parked::close);
        match file {
            File::Here(file) => KEPT.with(|kept| {
                let copy = access::duplicate(file)?;
                self.file.note_trail(File::Here(copy.as_fd()))?;
                self.file.kept =
                    Holder { worker: me(), descriptor: copy.as_raw_fd(), identity: self.file.identity };
                kept.insert(self.range().start, copy);
                self.file.is_pinned = pins::pin_for_stores(self.name(), file, self.offsets_of(self.range()));
                Ok(())
            }),
            File::There(holder) => {
                (self.file.kept, self.file.is_lent) = (Holder { descriptor: file.lend()?, ..holder }, true);
                self.file.note_trail(File::There(self.file.kept))
            }
        }
    }

    /// Lets go of the file of a mapping that is about to be released.
    pub fn untie(&self) {
        KEPT.with(|kept| kept.remove(&self.name())).into_iter().for_each(parked::close);
        if self.file.is_pinned {
            pins::unpin(self.file.opener, self.name());
        }
        if self.file.is_lent {
            access::give_back(self.file.kept);
        }
    }

    fn lend_if_nameless(&mut self) {
        if self.file.opener == me()
            && !self.file.is_linked
            && let Some(mut kept) = KEPT.with(|kept| kept.remove(&self.name()))
        {
            // A process that stays puts every checkpoint off.
            if restart::is_active() && scratch::is_last_use(&mut kept) {
                self.file.is_forsaken = true;
            } else {
                access::keep_for_others(kept);
                self.file.is_lent = true;
            }
        }
    }

    /// Asks the pin for the file's present name. True if that is another. The mapping must be locked.
    fn follow_rename(&mut self) -> bool {
        let path = self.file.is_pinned.then(|| pins::path(self.file.opener, self.name())).flatten();
        let Some(path) = path.filter(|path| *path != self.file.trail().path) else { return false };
        self.file.set_path(path);
        true
    }

    /// The one that this thread keeps for a writable mapping. What it has under that name may be from an earlier one.
    fn own_descriptor(&self) -> Option<RawFd> {
        let kept = KEPT.with(|kept| kept.get(&self.name()).map(AsRawFd::as_raw_fd))?;
        let is_of_file = || File::Here(borrow(kept)).identity() == Ok(self.file.identity);
        (self.twin_of(0..0).is_some() && (self.file.opener == me() || is_of_file())).then_some(kept)
    }

    /// Has a thread that joins another's mapping keep a descriptor of its own. False if this one will not do.
    pub fn keep_too(&self, file: File) -> bool {
        let is_writable = file.facts().is_ok_and(|facts| facts.access() == OFlags::RDWR);
        let (File::Here(file), true) = (file, is_writable) else { return false };
        // A duplicate would keep the program's `flock` after it had closed its own.
        let link = format!("/proc/self/fd/{}", file.as_raw_fd());
        let open = move || rustix::fs::open(link, OFlags::RDWR | OFlags::CLOEXEC, rustix::fs::Mode::empty());
        let Ok(opened) = runtime::on_private_stack(open) else { return false };
        let (Ok(copy), ()) = (access::duplicate(opened.as_fd()), parked::close(opened)) else { return false };
        KEPT.with(|kept| kept.insert(self.name(), copy)).into_iter().for_each(parked::close);
        true
    }

    /// Runs `work` with the file. `None` if this thread cannot reach that.
    pub fn with_file<R>(&mut self, access: OFlags, work: impl FnOnce(&mut Self, File) -> R) -> Option<R> {
        let is_kept = self.twin_of(0..0).is_some();
        if let Some(kept) = self.own_descriptor() {
            return Some(work(self, File::Here(borrow(kept))));
        }
        let copy = (access == OFlags::RDONLY).then(|| parked::take_readable(self.file.identity)).flatten();
        let found = copy.or_else(|| self.file.trail().follow(access));
        if let Some(file) =
            found.or_else(|| self.follow_rename().then(|| self.file.trail().follow(access))?)
        {
            return Some((work(self, File::Here(file.as_fd())), parked::close(file)).0);
        }
        let kept = File::There(self.file.kept);
        // After going back, the trail's link names a process that is gone.
        let may_ask = is_kept && (self.file.is_lent || rights::has_changed_user() || restart::is_active());
        (may_ask && kept.facts().is_ok()).then(|| work(self, kept))
    }

    /// A descriptor of its file that outlasts it, if this process can have one. The mapping must be locked.
    pub fn reopen(&mut self) -> Option<Reopened> {
        let access = if self.twin_of(0..0).is_some() { OFlags::RDWR } else { OFlags::RDONLY };
        let copy = |_: &mut Self, file: File| match file {
            File::Here(file) => access::duplicate(file).ok().map(Reopened::new),
            File::There(_) => None,
        };
        self.with_file(access, copy)?
    }

    /// The offsets in its file of a part of the mapping.
    pub fn offsets_of(&self, part: Range<usize>) -> Range<u64> {
        let part = self.clamp(part);
        self.offset_of(part.start)..self.offset_of(part.end)
    }

    /// The part of the mapping that shows these bytes of its file.
    pub fn showing(&self, offsets: &Range<u64>) -> Range<usize> {
        let at =
            |offset: u64| self.range().start.saturating_add(offset.saturating_sub(self.file.offset) as usize);
        self.clamp(at(offsets.start)..at(offsets.end))
    }

    fn offset_of(&self, address: usize) -> u64 {
        self.file.offset + (address - self.range().start) as u64
    }

    fn extend_to(&mut self, offset: u64) {
        if offset > self.file.extent {
            self.file.extent = offset;
        }
    }

    /// The pieces of `part`, each within one page, that hold stores which the file lacks.
    fn changed(&self, part: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let pages = (part.start / PAGE_SIZE * PAGE_SIZE..part.end).step_by(PAGE_SIZE);
        let pieces = pages.map(move |page| page.max(part.start)..part.end.min(page + PAGE_SIZE));
        pieces.filter(|piece| !piece.is_empty() && self.is_mapped(piece.start)).filter(|piece| {
            // SAFETY: both are the mapping's.
            self.twin_of(piece.clone()).is_some_and(|twin| unsafe { differs(piece.clone(), bytes(twin)) })
        })
    }

    /// Writes the stores made to `part` to the file.
    pub fn write_back(&mut self, part: Range<usize>, occasion: Occasion) {
        let part = self.clamp(part);
        if part.is_empty() || self.twin_of(part.clone()).is_none() {
            return;
        }
        let keeps_twin = matches!(occasion, Occasion::Reading | Occasion::Syncing);
        if !is_alone() {
            insist(if commons::may_publish() { Call::Publish } else { Call::PublishAroundSections });
        }
        let written = self.locked(|header| {
            if header.file.is_forsaken {
                return Ok(());
            }
            let foreign = unsaved::foreign(&part);
            unsaved::list(&part);
            let changed: Vec<_> = header.changed(part).collect();
            if changed.is_empty() && occasion != Occasion::Syncing {
                return Ok(());
            }
            let write = |header: &mut Self, file: File| {
                runtime::pause::forbidden(|| {
                    let is_sealed = header.file.is_pinned && file.is_sealed();
                    let (File::Here(file), false) = (file, is_sealed) else {
                        return header.send_stores(&changed, &foreign, file, keeps_twin);
                    };
                    for piece in &changed {
                        restart::files::before_write(
                            file.as_raw_fd(),
                            Some(header.offset_of(piece.start)),
                            piece.len(),
                        );
                    }
                    header.store(&changed, &foreign, file, keeps_twin)
                })?;
                if let Some(last) = changed.last() {
                    header.extend_to(header.offset_of(last.end));
                    header.file.has_given = true;
                }
                if occasion == Occasion::Syncing { file.sync() } else { Ok(()) }
            };
            header.with_file(OFlags::RDWR, write).unwrap_or_else(|| {
                let kept = File::There(header.file.kept);
                match occasion {
                    _ if changed.is_empty() => Ok(()),
                    Occasion::Exiting if !header.file.is_linked => {
                        kept.facts().map_or(Ok(()), |_| write(header, kept))
                    }
                    _ => Err(Errno::NOENT),
                }
            })
        });
        if let Err(error) = written {
            stop(format_args!(
                "cannot write a mapping back to {:?} ({error}). Every machine needs that file, and once it is renamed \
                 or deleted only the thread that mapped it can reach it; call msync before that",
                self.file.trail().path
            ));
        }
    }

    /// Changed bytes often alternate with unchanged ones, so they go through a real mapping, and not by `pwrite`.
    fn store(
        &self,
        changed: &[Range<usize>],
        foreign: &Foreign,
        file: BorrowedFd,
        keeps_twin: bool,
    ) -> Result<(), Errno> {
        let (start, length) = (self.range().start, self.range().len());
        let end_of_file = self.showing(&(0..status(file)?.st_size as u64)).end;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks a free address, and only bytes within the file are stored to.
        unsafe {
            let real = mmap(std::ptr::null_mut(), length, access, MapFlags::SHARED, file, self.file.offset)?;
            for piece in changed.iter().map(|piece| piece.start..piece.end.min(end_of_file).max(piece.start))
            {
                let mut now = snapshot(piece.clone());
                let twin = bytes(self.twin_of(piece.clone()).expect("it has changed"));
                foreign.within(piece.clone()).for_each(|at| now[at] = twin[at]);
                let target = real.cast::<u8>().add(piece.start - start);
                let differing = now.iter().zip(&*twin).enumerate().filter(|(_, (now, before))| now != before);
                for (count, (index, (&now, _))) in differing.enumerate() {
                    if count.is_multiple_of(STORES_PER_LEASE_CHECK) {
                        restart::files::hold_lease();
                    }
                    target.add(index).write_volatile(now);
                }
                if keeps_twin {
                    twin.copy_from_slice(&now);
                }
            }
            munmap(real, length)
        }
    }

    /// The same for a file that is open in another process, or is sealed.
    fn send_stores(
        &self,
        changed: &[Range<usize>],
        foreign: &Foreign,
        file: File,
        keeps_twin: bool,
    ) -> Result<(), Errno> {
        let end_of_file = self.showing(&(0..file.facts()?.size)).end;
        let stores_to = |piece: &Range<usize>| {
            let piece = piece.start..piece.end.min(end_of_file).max(piece.start);
            let (twin, lead) =
                (self.twin_of(piece.clone()).expect("it has changed"), piece.start % PAGE_SIZE);
            // SAFETY: both are the mapping's.
            let (mut now, twin) = unsafe { (snapshot(piece.clone()), bytes(twin)) };
            foreign.within(piece.clone()).for_each(|at| now[at] = twin[at]);
            let differing = (0..now.len()).filter(|&at| now[at] != twin[at]);
            let stores = differing.map(|at| ((lead + at) as u16, now[at])).collect();
            if keeps_twin {
                twin.copy_from_slice(&now);
            }
            (self.offset_of(piece.start - lead), stores)
        };
        let store = |pages| match self.file.is_pinned {
            true => pins::store(self.file.opener, self.name(), pages),
            false => file.store(pages),
        };
        changed.chunks(PIECE_BYTES / PAGE_SIZE).try_for_each(|it| store(it.iter().map(stores_to).collect()))
    }

    /// Makes `part` show the bytes that have changed in the file. It stores no others, since threads may be using them.
    /// The mapping must be locked.
    pub fn catch_up(&mut self, part: Range<usize>, file: File) -> Result<(), Errno> {
        let step = if self.has_gaps() { PAGE_SIZE } else { PIECE_BYTES };
        for next in (part.start / PAGE_SIZE * PAGE_SIZE..part.end).step_by(step) {
            let (start, end) = (next.max(part.start), part.end.min(next + step));
            if !self.is_any_mapped(start..end) || self.is_patch(start) {
                continue;
            }
            let piece = start..end;
            let mut now = vec![0; piece.len()];
            if let count @ 1.. = read_in(file, self.offset_of(start), &mut now)? {
                self.extend_to(self.offset_of(start + count));
            }
            // SAFETY: both are the mapping's.
            let (twin, contents) =
                unsafe { (self.twin_of(piece.clone()).map(|twin| bytes(twin)), bytes(piece)) };
            match twin {
                Some(twin) if now != twin => {
                    (0..now.len()).filter(|&at| now[at] != twin[at]).for_each(|at| contents[at] = now[at]);
                    copy_changed(&now, twin);
                    self.file.has_taken = true;
                }
                Some(_) => {}
                None => copy_changed(&now, contents),
            }
        }
        Ok(())
    }

    /// Maps a part of a writable mapping's block once more, and has it show the file. The mapping must be locked.
    pub fn map_again(&mut self, part: Range<usize>, file: File) -> Result<(), Errno> {
        for start in part.clone().step_by(PAGE_SIZE).filter(|&page| !self.is_mapped(page)) {
            let page = start..start + PAGE_SIZE;
            let twin = self.twin_of(page.clone()).expect("it is writable");
            // SAFETY: both are the mapping's. They differ by what was once stored beyond the file's end.
            unsafe { copy_changed(bytes(twin), bytes(page)) };
        }
        self.recount(part.clone(), |count| count + 1);
        self.catch_up(part.clone(), file).inspect_err(|_| _ = self.recount(part, |count| count - 1))
    }

    /// Catches up with a part that another mapping has written back, if this thread can reach the file.
    pub fn catch_up_with_rival(&mut self, offsets: &Range<u64>) {
        if !self.showing(offsets).is_empty() {
            self.read_again(|header, file| header.catch_up(header.showing(offsets), file));
        }
    }

    /// The same for the whole mapping, if another program may have written to its file. The file's times cannot tell, since a store
    /// to that program's own mapping need not move them.
    pub fn catch_up_with_outside(&mut self) {
        self.read_again(|header, file| {
            let Facts { size, settled_at, .. } = file.facts()?;
            header.catch_up(header.showing(&(0..size.max(header.file.extent))), file)?;
            if header.file.settled_at != settled_at {
                header.file.settled_at = settled_at;
            }
            Ok(())
        });
    }

    fn read_again(&mut self, read: impl FnOnce(&mut Self, File) -> Result<(), Errno>) {
        if let Some(Err(error)) = self.locked(|header| header.with_file(OFlags::RDONLY, read))
            && !self.file.is_followed
        {
            stop(format_args!("cannot read the mapped file {:?} again ({error})", self.file.trail().path));
        }
    }
}

/// Leaves the latest names of the files that this thread has mapped, for whoever writes those back.
pub fn note_names() {
    for_each_kept(|_| ());
}

/// A thread that ends takes its descriptors with it. So it writes back what it can, and leaves the files' latest names.
/// Nothing else leads to a file that has no name, so its process stays for that, unless nobody could ever look at it again.
pub fn before_leaving() {
    for_each_kept(|header| header.write_back(header.range(), Occasion::Reading));
    let kept = KEPT.with(|kept| kept.keys().copied().collect::<Vec<_>>());
    if !kept.is_empty() {
        let is_kept = |mapped: &Mapped| mapped.is_writable && kept.binary_search(&mapped.start).is_ok();
        let stays_listed = |header: &mut Header| {
            header.lend_if_nameless();
            !header.file.is_forsaken
        };
        MAPPED.with(|list| {
            list.retain(|it| {
                !is_kept(it) || Header::around(it.start).is_none_or(|it| it.locked(stays_listed))
            })
        });
    }
    let pinned = pins::own();
    if !pinned.is_empty() {
        let is_pinned = |mapped: &Mapped| pinned.binary_search(&mapped.start).is_ok();
        header::for_each(is_pinned, |header| _ = header.locked(Header::follow_rename));
    }
}

fn for_each_kept(first: impl Fn(&mut Header)) {
    for start in KEPT.with(|kept| kept.keys().copied().collect::<Vec<_>>()) {
        let is_kept = |header: &&mut Header| header.name() == start && header.own_descriptor().is_some();
        let Some(header) = Header::around(start).filter(is_kept) else { continue };
        first(header);
        if header.file.opener != me() {
            continue;
        }
        // If that fails, the names from before stay.
        header
            .locked(|header| _ = KEPT.with(|kept| header.file.note_trail(File::Here(kept[&start].as_fd()))));
    }
}
