//! `mmap` and its relatives. Each call goes to the [windows](super::files) of files, to the [blocks](super::blocks) of the heap, or to the kernel.

use super::access::File;
use super::blocks::{Block, Kind};
use super::contents::Occasion;
use super::files::{self, Request};
use super::runs::clamp;
use super::transfers::{self, MappedFile};
use super::windows::{self, Window};
use super::{advice, bytes, clear, copies, deferred, executable, faults, pristine, private};
use crate::base::context::{in_program, is_rank};
use crate::base::interposers::interposers;
use crate::base::program::program;
use crate::base::system_call::{SystemCall, borrow};
use crate::base::{image, layout, stop};
use crate::heap;
use crate::remote::descriptors;
use crate::remote::identity::status;
use crate::remote::opened::{Opened, Trail};
use crate::restart::files::before_mapping;
use libc::{c_int, c_void, off_t};
use lockclock::interpose::{fail, upkeep};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_sys::channel::LINE_VARIABLE;
use rustix::fs::{FileType, OFlags};
use rustix::io::Errno;
use std::ffi::OsString;
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;

const DEV_ZERO: libc::dev_t = libc::makedev(1, 5);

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
    let mut file = foreign.as_ref().map(|&(file, _)| file);
    if !is_anonymous && foreign.is_none() {
        descriptors::refuse_others(descriptor, "mapped something that is no regular file, through");
        let opened = borrow(descriptor);
        match status(opened) {
            Ok(status) if FileType::from_raw_mode(status.st_mode).is_file() => {
                file = Some(File::Here(opened))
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
    let (is_shared, may_store) = (flags & libc::MAP_SHARED != 0, access & libc::PROT_WRITE != 0);
    let request = file.map(|file| request_for(file, offset, length, is_shared, may_store)).transpose();
    let zeroes = if is_shared && file.is_none() { Kind::SharedZeroes } else { Kind::PrivateZeroes };
    Some(request.and_then(|request| match request {
        _ if is_fixed => {
            replace(pages(place, length), zeroes, request, flags & libc::MAP_FIXED_NOREPLACE == 0)
        }
        None => Ok(Block::make(length, zeroes)?.range().start),
        Some(request) => files::map(&request).inspect(|&start| {
            if may_store && !is_shared && flags & (libc::MAP_POPULATE | libc::MAP_LOCKED) != 0 {
                pristine::note_populated(&(start..start + request.length()));
            }
        }),
    }))
}

/// Checks what Linux does, and gives the file the stores that a private mapping is to begin with.
fn request_for(
    file: File<'static>,
    offset: off_t,
    length: usize,
    is_shared: bool,
    may_store: bool,
) -> Result<Request, Errno> {
    let (offset, mode) = (offset as u64, file.facts()?.access());
    if !(is_shared && may_store) {
        before_mapping(|| Some((name_of(file.trail().ok()?), offset.saturating_add(length as u64))));
    }
    let length = length.checked_next_multiple_of(PAGE_SIZE).ok_or(Errno::NOMEM)?;
    let offsets = offset
        ..offset.checked_add(length as u64).filter(|&end| end <= i64::MAX as u64).ok_or(Errno::OVERFLOW)?;
    if !offset.is_multiple_of(PAGE_SIZE as u64) {
        return Err(Errno::INVAL);
    } else if mode == OFlags::WRONLY || is_shared && may_store && mode != OFlags::RDWR {
        return Err(Errno::ACCESS);
    } else if !is_shared && let Some(earlier) = MappedFile::at(file) {
        earlier.write_back(offsets.clone());
    }
    Ok(Request { file, offsets, is_shared, may_store })
}

fn name_of(trail: Trail) -> OsString {
    OsString::from_vec(trail.path.into_bytes())
}

/// Maps something whose stores reach no file over a part of an earlier mapping, or of a block of the heap.
fn replace(
    range: Range<usize>,
    zeroes: Kind,
    request: Option<Request>,
    may_replace: bool,
) -> Result<usize, Errno> {
    let refuse = || -> ! {
        stop(format_args!(
            "asked for a mapping at {:#x}, which cannot be shared; let mmap choose the address",
            range.start
        ))
    };
    if request.as_ref().is_some_and(|it| it.is_shared && it.may_store) {
        refuse();
    }
    deferred::before_reuse(&range);
    let is_taken = if layout::is_windows(range.start) {
        write_back(&range, Occasion::Reading);
        files::patch(&range, may_replace).unwrap_or_else(|| refuse())?
    } else {
        match Block::around(range.start).or_else(|| Block::make_again(range.start, zeroes)) {
            Some(block) if clamp(&range, &block.range()) == range => block.patch(&range, may_replace),
            None if heap::is_mallocs(range.start) && !heap::is_free(range.start) => may_replace,
            None if may_replace && layout::is_heap(range.start) => stop(format_args!(
                "used MAP_FIXED at {:#x}, which the program had unmapped or freed; keep such a range mapped, with PROT_NONE",
                range.start
            )),
            _ => refuse(),
        }
    };
    if !is_taken {
        return Err(Errno::EXIST);
    }
    files::vacate(&range);
    // SAFETY: the program has asked for the range to be replaced.
    clear(unsafe { bytes(range.clone()) });
    request.iter().try_for_each(|request| files::place(request, &range))?;
    Ok(range.start)
}

/// Writes a part of a mapping back for the program, if its stores are to reach a file.
fn write_back(part: &Range<usize>, occasion: Occasion) {
    let Some(listed) = windows::around(part.start).filter(|it| it.is_writable) else { return };
    let (window, part) = (Window::of(&listed), clamp(part, &listed.range()));
    if window.write_back(part.clone(), occasion) {
        transfers::show_to_private(listed.file, &(window.offset_of(part.start)..window.offset_of(part.end)));
    }
}

fn unmap(part: Range<usize>) {
    if !part.is_empty() {
        copies::adopt();
        files::vacate(&part);
        write_back(&part, Occasion::Reading);
        deferred::unmap(part);
    }
}

fn mapped(result: Result<usize, Errno>) -> *mut c_void {
    result.map_or_else(|error| fail(error.raw_os_error()) as isize as _, |start| start as _)
}

fn pages(start: *mut c_void, length: usize) -> Range<usize> {
    start.addr()
        ..start.addr().saturating_add(length).checked_next_multiple_of(PAGE_SIZE).unwrap_or(usize::MAX)
}

fn is_ours(start: *mut c_void) -> bool {
    (layout::is_heap(start.addr()) || layout::is_windows(start.addr())) && in_program()
}

/// Gives where the mapping then lies.
///
/// # Safety
/// It must be the program's.
unsafe fn resize(start: *mut c_void, old: usize, new: usize, flags: c_int) -> Result<usize, Errno> {
    let kind = Block::around(start.addr()).map_or(Kind::PrivateZeroes, |block| block.kind);
    let (before, after) = (pages(start, old), pages(start, new));
    if flags & !libc::MREMAP_MAYMOVE != 0 {
        refuse_resizing();
    } else if new == 0 || !start.addr().is_multiple_of(PAGE_SIZE) {
        return Err(Errno::INVAL);
    } else if after.end <= before.end {
        unmap(after.end..before.end);
        return Ok(start.addr());
    } else if layout::is_windows(start.addr()) {
        copies::adopt();
        before_mapping(|| {
            let listed = windows::around(start.addr()).filter(|it| !it.is_writable)?;
            let end = |window: &mut Window| window.offset_of(start.addr()).saturating_add(new as u64);
            Some(Window::of(&listed).locked(|window| (name_of(window.trail.get()), end(window))))
        });
        return match files::extend(&before, after.end) {
            Some(outcome) => outcome.map(|()| start.addr()),
            None if flags == 0 => Err(Errno::NOMEM),
            None => Ok(map_anew(before, new)),
        };
    } else if files::placed_within(&before).iter().any(|it| it.is_private) {
        refuse_resizing();
    } else if Block::around(start.addr()).is_some_and(|block| after.end <= block.range().end)
        && replace(before.end..after.end, kind, None, false).is_ok()
    {
        return Ok(start.addr());
    } else if flags == 0 {
        return Err(Errno::NOMEM);
    }
    let moved = Block::make_to_grow(before.len(), after.len(), kind)?.range().start;
    // SAFETY: the old mapping is the caller's, and the new one is longer.
    unsafe { start.copy_to_nonoverlapping(moved as _, before.len()) };
    unmap(before);
    Ok(moved)
}

fn refuse_resizing() -> ! {
    stop(format_args!(
        "called mremap to extend a file's mapping or for a fixed place, which cannot be shared; map it anew"
    ))
}

/// Replaces a shared mapping that has outgrown its window by a longer one from the same offset. The old one goes first, since the two
/// would overlap. So no failure can be told to the program.
fn map_anew(part: Range<usize>, length: usize) -> usize {
    let listed =
        windows::around(part.start).filter(|it| it.is_joinable && !it.is_private && !part.is_empty());
    let Some(listed) = listed else { refuse_resizing() };
    let (offset, reopened) =
        Window::of(&listed).locked(|window| (window.offset_of(part.start), window.reopen()));
    let Some(reopened) = reopened else { refuse_resizing() };
    unmap(part);
    request_for(File::Here(borrow(reopened.number())), offset as off_t, length, true, listed.is_writable)
        .and_then(|request| files::map(&request))
        .unwrap_or_else(|error| stop(format_args!("cannot map a file anew for mremap ({error})")))
}

fn replaces_region(place: *mut c_void, length: usize, flags: c_int) -> bool {
    flags & libc::MAP_FIXED != 0 && upkeep::is_on_region(place, length)
}

interposers! {
    fn [mmap, mmap64](place: *mut c_void, length: usize, access: c_int, flags: c_int, file: c_int, offset: off_t) -> *mut c_void
        as real where in_program() || replaces_region(place, length, flags) || upkeep::makes_code(access) => {
        if replaces_region(place, length, flags) {
            upkeep::refuse("mmap with MAP_FIXED");
        }
        let by_kernel = |place| real(place, length, access, flags, file, offset);
        if upkeep::makes_code(access) {
            return upkeep::granting(access, 0..0, || by_kernel(place));
        } else if access & libc::PROT_EXEC != 0 {
            let start = by_kernel(place);
            if start != libc::MAP_FAILED && flags & (libc::MAP_SHARED | libc::MAP_ANONYMOUS) == libc::MAP_SHARED {
                executable::note(file, pages(start, length));
            }
            return start;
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
            unmap(pages(start, length));
            return 0;
        }
        let result = real(start, length);
        if result == 0 {
            executable::forget(&pages(start, length));
        }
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

/// Does what a system call asks of shared pages, or of a view. Their protection and their residence are the runtime's.
pub fn advise(call: SystemCall) -> Result<usize, Errno> {
    copies::adopt();
    let [start, length, advice, ..] = call.arguments;
    let (range, advice) = (pages(start as _, length), advice as c_int);
    match call.number {
        libc::SYS_mprotect | libc::SYS_pkey_mprotect if advice & libc::PROT_WRITE == 0 => {
            refuse_awaited_faults(advice)
        }
        libc::SYS_mprotect | libc::SYS_pkey_mprotect => files::allow_stores(&range)?,
        libc::SYS_msync => {
            if windows::around(start).is_some_and(|it| it.is_writable) {
                transfers::gather_saved_stores();
                write_back(
                    &range,
                    if advice & libc::MS_SYNC == 0 { Occasion::Reading } else { Occasion::Syncing },
                );
            }
            if advice & libc::MS_INVALIDATE != 0 {
                transfers::catch_up_with_outside();
            }
        }
        libc::SYS_madvise if advice == libc::MADV_WILLNEED => faults::read_ahead(call),
        libc::SYS_madvise => advice::follow(range, advice),
        _ => {}
    }
    Ok(0)
}
