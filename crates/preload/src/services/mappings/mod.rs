//! The program's own mappings. Each is a block of the shared heap.
//!
//! A file is read in when it is mapped. To map a part that a writable mapping already shows, or has [room](margins) for, gives that same memory.
//!
//! The rule for a shared mapping has two halves, and any thread may apply either.
//! - The file is given the stores before anything can look at it: a system call on those bytes, another mapping of them, a
//!   child, `msync`, `munmap`, or the program's end in any way. `msync`, `fsync`, a child and the end are given every saved
//!   store, and the others those that their thread has been shown.
//! - Every mapping is given the file's bytes after anything has changed them, and that is published: after a system call
//!   by descriptor or by name, another mapping's write-back, the wait for a child, or `MS_INVALIDATE`.
//!
//! A child that [still runs](outsiders) is kept in step too. A private mapping shows the program's own writes to its file, and
//! those of the children that it has waited for, until the program may store to it.

mod access;
mod advice;
mod allowance;
mod copies;
pub mod deferred;
mod file;
mod followed;
mod header;
mod margins;
mod offsets;
pub mod outsiders;
mod pins;
pub mod private;
mod scratch;
pub mod transfers;
pub mod unsaved;
pub mod unseen;
mod writers;

pub use access::are_any_lent;
pub use file::{before_leaving, note_names};

use crate::base::context::{in_program, is_alone, is_rank};
use crate::base::interposers::interposers;
use crate::base::program::program;
use crate::base::system_call::{SystemCall, borrow};
use crate::base::{commons, image, layout, stop};
use crate::remote::descriptors;
use crate::remote::identity::status;
use crate::remote::opened::Opened;
use crate::{heap, synchronisation};
use access::File;
use file::Occasion;
use header::{Header, Kind};
use libc::{c_int, c_void, off_t};
use lockclock::interpose::fail;
use lockclock::interpose::upkeep;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::call::Call;
use lockclock_sys::channel::LINE_VARIABLE;
use rustix::fs::{FileType, OFlags};
use rustix::io::Errno;
use std::ops::Range;
use transfers::MappedFile;

/// How much of a file is moved at a time.
const PIECE_BYTES: usize = 1 << 20;
const DEV_ZERO: libc::dev_t = libc::makedev(1, 5);

/// An open file, and an offset in it.
type Source<'a> = (File<'a>, u64);

/// # Safety
/// The range must be memory that the caller may use.
unsafe fn bytes<'a>(range: Range<usize>) -> &'a mut [u8] {
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts_mut(range.start as *mut u8, range.len()) }
}

/// Leaves pages that are zero already unwritten.
fn clear(bytes: &mut [u8]) {
    bytes
        .chunks_mut(PAGE_SIZE)
        .filter(|page| page.iter().any(|&byte| byte != 0))
        .for_each(|page| page.fill(0));
}

/// Leaves pages that are right already unwritten.
fn copy_changed(from: &[u8], to: &mut [u8]) {
    for (from, to) in from.chunks(PAGE_SIZE).zip(to.chunks_mut(PAGE_SIZE)) {
        if *from != to[..from.len()] {
            to[..from.len()].copy_from_slice(from);
        }
    }
}

/// Gives how many bytes the file had for `into`.
fn read_in(file: File, offset: u64, into: &mut [u8]) -> Result<usize, Errno> {
    let (mut piece, mut done) = (vec![0; PIECE_BYTES.min(into.len())], 0);
    while let count @ 1.. =
        file.read(&mut piece[..PIECE_BYTES.min(into.len() - done)], offset + done as u64)?
    {
        into[done..done + count].copy_from_slice(&piece[..count]);
        done += count;
    }
    Ok(done)
}

fn kind_of(source: Option<Source>, access: c_int, flags: c_int) -> Result<Kind, Errno> {
    let is_shared = flags & libc::MAP_SHARED != 0;
    let Some((file, offset)) = source else {
        return Ok(if is_shared { Kind::SharedZeroes } else { Kind::PrivateZeroes });
    };
    let mode = file.facts()?.access();
    let is_writable = mode == OFlags::RDWR;
    if !(offset as usize).is_multiple_of(PAGE_SIZE) {
        Err(Errno::INVAL)
    } else if mode == OFlags::WRONLY || is_shared && access & libc::PROT_WRITE != 0 && !is_writable {
        Err(Errno::ACCESS)
    } else {
        // Whatever its protection is now, since `mprotect` can change that.
        Ok(if is_shared { Kind::SharedFile { is_writable } } else { Kind::PrivateFile })
    }
}

fn refuse_section() -> ! {
    stop(format_args!(
        "mapped a file with MAP_SHARED while it held a lock. With --on-failure continue, other threads could not be \
         told of that in time; map it outside the critical section"
    ))
}

fn map(length: usize, kind: Kind, source: Option<Source>, may_store: bool) -> Result<usize, Errno> {
    let shared = if let Kind::SharedFile { .. } = kind { source } else { None };
    if shared.is_some() && !is_alone() && !commons::may_publish() {
        refuse_section();
    }
    let note_access = |start| Header::around(start).filter(|_| may_store).map(Header::allow_stores);
    if let Some(start) = shared.and_then(|source| transfers::join_earlier(source, length, None)) {
        note_access(start);
        publish_contents();
        return Ok(start);
    }
    let (header, part) = make_block(length, kind, source)?;
    if let Some(source) = source {
        header.file.may_store = may_store;
        header.file.is_followed =
            kind == Kind::PrivateFile && !may_store && (is_alone() || commons::may_publish());
        fill(header, part.clone(), source).inspect_err(|_| release(header))?;
    }
    // Another thread may have mapped the same part meanwhile.
    let earlier = shared.and_then(|source| transfers::join_earlier(source, length, Some(header)));
    if let Some(start) = earlier {
        note_access(start);
        release(header);
        publish_contents();
    }
    Ok(earlier.unwrap_or(part.start))
}

/// Gives a new block, and the part of it that is mapped.
fn make_block(
    length: usize,
    kind: Kind,
    source: Option<Source>,
) -> Result<(&'static mut Header, Range<usize>), Errno> {
    let with_margins = |(file, offset): Source| {
        let length = length.checked_next_multiple_of(PAGE_SIZE)?;
        let room = margins::around(&(offset..offset.checked_add(length as u64)?), file.facts().ok()?.size)?;
        let header = Header::make_unmapped((room.end - room.start) as usize).ok()?;
        let start = header.range().start + (offset - room.start) as usize;
        header.recount(start..start + length, |_| 0);
        Some((header, start..start + length))
    };
    let plain = || {
        let header = Header::make(length, kind)?;
        let part = header.range();
        Ok((header, part))
    };
    let is_writable = kind == Kind::SharedFile { is_writable: true };
    source.filter(|_| is_writable).and_then(with_margins).map_or_else(plain, Ok)
}

/// The program did not write what a mapping has from its file, so it cannot know that this needs passing on. Within a section
/// that must stay whole it goes with the locks.
fn publish_contents() {
    if commons::may_publish() {
        synchronisation::publish();
    }
}

/// Reads the file into the `part` of a new block that is mapped.
fn fill(header: &mut Header, part: Range<usize>, (file, offset): Source) -> Result<(), Errno> {
    if header.file.is_followed {
        header.file.settled_at = file.facts()?.settled_at;
        header.file.is_in_memory = file.is_in_memory();
    }
    // SAFETY: the range is new.
    let count = read_in(file, offset, unsafe { bytes(part.clone()) })?;
    header.file.extent = offset + count as u64;
    if let Some(twin) = header.twin_of(part.clone()) {
        // SAFETY: likewise.
        unsafe { copy_changed(&bytes(part.clone())[..count], bytes(twin)) };
    }
    header.tie_to(file, offset - (part.start - header.range().start) as u64)?;
    if header.kind == Kind::PrivateFile && !header.file.is_followed {
        publish_contents();
        return Ok(());
    }
    // Other threads can find the block in the list.
    heap::before(&Call::Publish);
    publish_contents();
    transfers::list(header)?;
    if writers::strike_off_all() {
        let within_file = header.showing(&(0..file.facts()?.size));
        header.locked(|header| header.catch_up(within_file, file))?;
    }
    // Whoever is handed the mapping must find it listed, and up to date.
    publish_contents();
    Ok(())
}

/// Maps something whose stores reach no file over a part of an earlier mapping, or of a block of the heap.
fn replace(range: Range<usize>, kind: Kind, source: Option<Source>, flags: c_int) -> Result<usize, Errno> {
    deferred::before_reuse(&range);
    let backing = if kind == Kind::SharedZeroes { kind } else { Kind::PrivateZeroes };
    let header = Header::around(range.start).or_else(|| Header::make_again(range.start, backing));
    let has_room = match &header {
        Some(header) => header.clamp(range.clone()) == range && header.twin_of(range.clone()).is_none(),
        None => layout::is_heap(range.start) && !Header::was_around(range.start),
    };
    if !has_room || kind == (Kind::SharedFile { is_writable: true }) {
        stop(format_args!(
            "asked for a mapping at {:#x}, which cannot be shared; let mmap choose the address",
            range.start
        ));
    }
    let may_replace = flags & libc::MAP_FIXED_NOREPLACE == 0;
    let take = |header: &mut Header| {
        let is_free = may_replace || range.clone().step_by(PAGE_SIZE).all(|page| !header.is_mapped(page));
        if is_free {
            header.patch(range.clone());
            if header.kind == Kind::PrivateFile {
                header.kind = Kind::Patchwork;
            }
        }
        is_free
    };
    if !header.map_or(may_replace, |header| header.locked(take)) {
        return Err(Errno::EXIST);
    }
    transfers::vacate(&range).into_iter().for_each(release);
    // SAFETY: the program has asked for the range to be replaced.
    let contents = unsafe { bytes(range.clone()) };
    clear(contents);
    match (kind, source) {
        (Kind::SharedFile { .. }, Some(source)) if is_alone() || commons::may_publish() => {
            let placed = Header::make_placed(range.clone())?;
            fill(placed, range.clone(), source).inspect_err(|_| release(placed))?;
        }
        (Kind::SharedFile { .. }, _) => refuse_section(),
        (_, Some((file, offset))) => _ = read_in(file, offset, contents)?,
        (_, None) => {}
    }
    Ok(range.start)
}

/// Whether a child of `fork` has this very memory, and not a copy.
pub fn is_shared_with_children(address: usize) -> bool {
    Header::around(address).is_some_and(|header| {
        let is_shared = matches!(header.kind, Kind::SharedZeroes | Kind::SharedFile { is_writable: true });
        is_shared && header.range().contains(&address)
    })
}

/// Takes the open sections of dead workers out of the files that they had reached.
pub fn take_back_the_deads() {
    unsaved::with_pages_of_the_dead(|page| {
        if let Some(header) = Header::around(page) {
            header.write_back(page..page + PAGE_SIZE, Occasion::Syncing);
        }
    });
}

/// Unmaps a part of the mapping around `address`. Its block is freed once all of it has been, at once or piece by piece.
fn unmap(address: usize, part: Range<usize>) {
    copies::adopt();
    transfers::vacate(&part).into_iter().for_each(release);
    let Some(header) = Header::around(address).filter(|_| !part.is_empty()) else { return };
    transfers::write_back_part(header, part.clone(), Occasion::Reading);
    if !deferred::put_off(address, &part) {
        unmap_now(address, part);
    }
}

fn unmap_now(address: usize, part: Range<usize>) {
    let Some(header) = Header::around(address) else { return };
    let is_counted = header.twin_of(0..0).is_some();
    let is_all = !is_counted && header.clamp(part.clone()) == header.range();
    if is_all || header.locked(|header| header.recount(part, |count| if is_counted { count - 1 } else { -1 }))
    {
        release(header);
    }
}

fn release(header: &mut Header) {
    if let Kind::SharedFile { .. } = header.kind {
        transfers::unlist(header);
        unsaved::forget(header.range());
        header.untie();
    } else if header.file.is_followed {
        transfers::unlist(header);
    }
    header.release();
}

fn mapped(result: Result<usize, Errno>) -> *mut c_void {
    result.map_or_else(|error| fail(error.raw_os_error()) as isize as _, |start| start as _)
}

/// `None` for a device, which the kernel is to map.
fn map_for_program(
    place: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: off_t,
) -> Option<Result<usize, Errno>> {
    copies::adopt();
    let is_anonymous = flags & libc::MAP_ANONYMOUS != 0;
    let foreign = if is_anonymous { None } else { Opened::of(descriptor).map(File::reach) };
    let mut file = foreign.as_ref().map(|&(file, _)| (file, offset as u64));
    if !is_anonymous && foreign.is_none() {
        descriptors::refuse_others(descriptor, "mapped something that is no regular file, through");
        let opened = borrow(descriptor);
        match status(opened) {
            Ok(status) if FileType::from_raw_mode(status.st_mode).is_file() => {
                file = Some((File::Here(opened), offset as u64))
            }
            Ok(status) if status.st_rdev == DEV_ZERO => {}
            _ => return None,
        }
    }
    if access == libc::PROT_NONE {
        refuse_awaited_faults(access);
    }
    let is_fixed = flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0;
    if length == 0 || is_fixed && !place.addr().is_multiple_of(PAGE_SIZE) {
        return Some(Err(Errno::INVAL));
    }
    if let Some(earlier) = file.and_then(|(file, _)| MappedFile::at(file)) {
        earlier.write_back(offset as u64..(offset as u64).saturating_add(length as u64));
    }
    Some(kind_of(file, access, flags).and_then(|kind| {
        if is_fixed {
            replace(pages(place, length), kind, file, flags)
        } else {
            map(length, kind, file, access & libc::PROT_WRITE != 0)
        }
    }))
}

fn pages(start: *mut c_void, length: usize) -> Range<usize> {
    start.addr()
        ..start.addr().saturating_add(length).checked_next_multiple_of(PAGE_SIZE).unwrap_or(usize::MAX)
}

fn is_ours(start: *mut c_void) -> bool {
    layout::is_heap(start.addr()) && in_program()
}

/// Gives where the mapping then lies.
///
/// # Safety
/// It must be the program's.
unsafe fn resize(start: *mut c_void, old: usize, new: usize, flags: c_int) -> Result<usize, Errno> {
    let kind = Header::around(start.addr()).map_or(Kind::PrivateZeroes, |header| header.kind);
    let (before, after) = (pages(start, old), pages(start, new));
    let is_file = !matches!(kind, Kind::PrivateZeroes | Kind::SharedZeroes);
    let is_shared_file = matches!(kind, Kind::SharedFile { .. });
    if flags & !libc::MREMAP_MAYMOVE != 0
        || is_file && after.end > before.end && !(is_shared_file && flags != 0)
    {
        refuse_resizing();
    } else if new == 0 {
        return Err(Errno::INVAL);
    } else if after.end <= before.end {
        unmap(start.addr(), after.end..before.end);
        return Ok(start.addr());
    } else if flags == 0 {
        return Err(Errno::NOMEM);
    } else if is_shared_file {
        return Ok(map_anew(before, new));
    }
    let moved = map(new, kind, None, true)?;
    // SAFETY: the old mapping is the caller's, and the new one is longer.
    unsafe { start.copy_to_nonoverlapping(moved as _, before.len()) };
    unmap(start.addr(), before);
    Ok(moved)
}

fn refuse_resizing() -> ! {
    stop(format_args!(
        "called mremap to extend a file's mapping or for a fixed place, which cannot be shared; map it anew"
    ))
}

/// Replaces a part of a shared mapping of a file by a longer mapping from the same offset. The old one goes first, since the two
/// would overlap. So no failure can be told to the program.
///
/// Other mappings in the old block stay there. If either they or this one may be stored to, they would no longer agree.
fn map_anew(part: Range<usize>, length: usize) -> usize {
    copies::adopt();
    let is_plain =
        |header: &&mut Header| !part.is_empty() && header.clamp(part.clone()) == part && !header.has_gaps();
    let Some(header) = Header::around(part.start).filter(is_plain) else { refuse_resizing() };
    let (kind, offset) = (header.kind, header.offsets_of(part.clone()).start);
    let (reopened, may_store) = header.locked(|header| (header.reopen(), header.file.may_store));
    let (Some(reopened), old) = (reopened, header.name()) else { refuse_resizing() };
    let file = File::Here(borrow(reopened.number()));
    unmap(part.start, part);
    let offsets = offset..offset.saturating_add(length as u64);
    if let Some(earlier) = MappedFile::at(file) {
        earlier.write_back(offsets.clone());
    }
    let start = map(length, kind, Some((file, offset)), may_store)
        .unwrap_or_else(|error| stop(format_args!("cannot map a file anew for mremap ({error})")));
    let has_left = |new: &&mut Header| may_store && new.name() != old;
    if Header::around(start)
        .filter(has_left)
        .is_some_and(|new| transfers::still_shows(old, new.file.identity, &offsets))
    {
        stop(format_args!(
            "called mremap to extend a mapping that overlaps another of the same file, and the two would no longer \
             agree; unmap the other first"
        ));
    }
    start
}

fn replaces_region(place: *mut c_void, length: usize, flags: c_int) -> bool {
    flags & libc::MAP_FIXED != 0 && upkeep::is_on_region(place, length)
}

interposers! {
    fn [mmap, mmap64](place: *mut c_void, length: usize, access: c_int, flags: c_int, file: c_int, offset: off_t) -> *mut c_void
        as real where in_program() && access & libc::PROT_EXEC == 0 || replaces_region(place, length, flags) || upkeep::makes_code(access) => {
        if replaces_region(place, length, flags) {
            upkeep::refuse("mmap with MAP_FIXED");
        }
        let by_kernel = |place| real(place, length, access, flags, file, offset);
        if upkeep::makes_code(access) {
            return upkeep::granting(access, || by_kernel(place));
        } else if flags & libc::MAP_STACK == 0 {
            return map_for_program(place, length, access, flags, file, offset).map_or_else(|| by_kernel(place), mapped);
        }
        let Some(start) = place.is_null().then(|| private::place(length)).flatten() else { return by_kernel(place) };
        let result = by_kernel(start as _);
        if result == libc::MAP_FAILED {
            private::note_unmapped(start, length);
        }
        result
    };
    /// libc's own gives the error for a bad range. A rank's region stays, as a named segment's bytes would.
    fn [munmap](start: *mut c_void, length: usize) -> c_int as real
        where (in_program() || upkeep::is_on_region(start, length)) && length > 0 && start.addr().is_multiple_of(PAGE_SIZE) => {
        if !in_program() {
            return 0;
        }
        if is_ours(start) {
            unmap(start.addr(), pages(start, length));
            return 0;
        }
        let result = real(start, length);
        if result == 0 && layout::ATTACHMENTS.contains(&start.addr()) {
            private::note_unmapped(start.addr(), length);
        }
        result
    };
    /// The kernel would fill each new mapping at once, so that it never faults. What is resident is the runtime's to say.
    fn [mlockall](flags: c_int) -> c_int
        where in_program() || is_rank() || runtime::joined() || std::env::var_os(LINE_VARIABLE).is_some() => 0;
    fn [mlock](start: *mut c_void, length: usize) -> c_int where upkeep::is_on_region(start, length) => 0;
    fn [mlock2](start: *mut c_void, length: usize, flags: u32) -> c_int where upkeep::is_on_region(start, length) => 0;
    fn [mremap](start: *mut c_void, old: usize, new: usize, flags: c_int, place: *mut c_void) -> *mut c_void as real => {
        if upkeep::is_on_region(start, old.max(1)) || flags & libc::MREMAP_FIXED != 0 && upkeep::is_on_region(place, new) {
            upkeep::refuse("mremap");
        }
        if is_ours(start) { mapped(resize(start, old, new, flags)) } else { real(start, old, new, flags, place) }
    };
    /// The program's break is each worker's own.
    fn [sbrk](increment: isize) -> *mut c_void where in_program() && increment > 0
        => stop(format_args!("called sbrk, whose memory cannot be shared; use malloc or mmap"));
}

/// Protection is ignored. That matters only to a program that means to handle the faults, and go on.
///
/// A library's handler more often only reports a crash. One that goes on must lift the protection, and guard pages allow no `access` at all.
fn refuse_awaited_faults(access: c_int) {
    let handler = runtime::action_of(libc::SIGSEGV).sa_sigaction;
    let can_lift =
        |library: image::Object| library.names().any(|(name, _)| name == c"mprotect") && !library.is_python();
    let is_tracking =
        || access == libc::PROT_READ && runtime::privately(|| image::around(handler).is_some_and(can_lift));
    if program().executable.extent().contains(&handler) || handler > libc::SIG_IGN && is_tracking() {
        stop(format_args!(
            "protected shared memory while it has a handler for SIGSEGV, which would never be called; do without the protection"
        ));
    }
}

/// Does what a system call asks of shared pages. Their protection and their residence are the runtime's.
pub fn advise(call: SystemCall) {
    copies::adopt();
    let [start, length, advice, ..] = call.arguments;
    let (range, advice) = (pages(start as _, length), advice as c_int);
    let mapping = || Header::around(range.start);
    match call.number {
        libc::SYS_mprotect | libc::SYS_pkey_mprotect if advice & libc::PROT_WRITE == 0 => {
            refuse_awaited_faults(advice)
        }
        libc::SYS_mprotect | libc::SYS_pkey_mprotect => match mapping() {
            Some(header) if header.file.is_followed => transfers::unlist(header),
            Some(header) => header.allow_stores(),
            None => {}
        },
        libc::SYS_msync => {
            let occasion = if advice & libc::MS_SYNC == 0 { Occasion::Reading } else { Occasion::Syncing };
            if let Some(header) = mapping() {
                if header.twin_of(0..0).is_some() {
                    transfers::gather_saved_stores();
                }
                transfers::write_back_part(header, range, occasion);
            }
            if advice & libc::MS_INVALIDATE != 0 {
                transfers::catch_up_with_outside();
            }
        }
        libc::SYS_madvise => advice::follow(range, advice),
        _ => {}
    }
}
