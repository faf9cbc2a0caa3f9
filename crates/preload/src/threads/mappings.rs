//! The program's own mappings. Each is a block of the shared heap, after a page that describes it.
//!
//! A file is read in when it is mapped. If the mapping is shared and writable, it is written back by `msync`,
//! by `munmap` and at exit, by whichever thread calls those.

use super::trap::descriptors;
use super::{exit, heap, in_program, layout, stop};
use libc::{MAP_FAILED, c_int, c_void, off_t};
use lockclock::interpose::fail;
use lockclock::next;
use lockclock::runtime::on_private_stack;
use lockclock_memory::PAGE_SIZE;
use rustix::fs::{FileType, Mode, OFlags, Stat, fcntl_getfl, fstat};
use rustix::io::{Errno, pread, pwrite};
use std::ffi::CStr;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

/// How much of a file is moved at a time.
const PIECE_BYTES: usize = 1 << 20;
const DEV_ZERO: libc::dev_t = libc::makedev(1, 5);
/// Tells a mapping's first page from that of any other block.
const MAGIC: u64 = u64::from_le_bytes(*b"mapping\0");

#[repr(C)]
struct Header {
    magic: u64,
    /// In whole pages.
    length: usize,
    offset: u64,
    is_file: bool,
    /// The file to write back to, or an empty string.
    path: [u8; PAGE_SIZE - 32],
}

impl Header {
    /// The mapping that holds `address`.
    fn around(address: usize) -> Option<&'static mut Self> {
        let block = heap::block_around(address).filter(|block| block.len() > PAGE_SIZE)?;
        // SAFETY: the block is longer than a header, and any bytes make one.
        Some(unsafe { &mut *(block.start as *mut Self) }).filter(|header| header.magic == MAGIC)
    }

    fn make(length: usize) -> Result<&'static mut Self, Errno> {
        let length = length.checked_next_multiple_of(PAGE_SIZE).ok_or(Errno::NOMEM)?;
        let block = heap::allocate(length.saturating_add(PAGE_SIZE), PAGE_SIZE, true).ok_or(Errno::NOMEM)?;
        // SAFETY: the block is ours, and zeroed.
        let header = unsafe { &mut *(block as *mut Self) };
        (header.magic, header.length) = (MAGIC, length);
        Ok(header)
    }

    fn range(&self) -> Range<usize> {
        let start = std::ptr::from_ref(self).addr() + PAGE_SIZE;
        start..start + self.length
    }

    fn path(&self) -> Option<&CStr> {
        CStr::from_bytes_until_nul(&self.path).ok().filter(|path| !path.is_empty())
    }

    fn remember_file(&mut self, file: BorrowedFd, offset: u64) -> Result<(), Errno> {
        unsafe extern "C" fn write_back_all(start: *mut c_void) {
            Header::around(start.addr()).inspect(|header| header.write_back(header.range()));
        }
        let link = format!("/proc/self/fd/{}", file.as_raw_fd());
        let path = on_private_stack(move || rustix::fs::readlink(link, Vec::new()))?;
        if status(file)?.st_nlink > 0 {
            let path = path.as_bytes_with_nul();
            self.path.get_mut(..path.len()).ok_or(Errno::NAMETOOLONG)?.copy_from_slice(path);
            self.offset = offset;
            exit::add_handler(write_back_all, self.range().start as _);
        }
        Ok(())
    }

    fn write_back(&self, part: Range<usize>) {
        let Some(path) = self.path().map(CStr::to_owned) else { return };
        let at = |address: usize| self.offset + (address - self.range().start) as u64;
        let written =
            rustix::fs::open(&path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()).and_then(|file| {
                let size = status(file.as_fd())?.st_size as u64;
                let mut start = part.start;
                let end = part.end.min(self.range().end).min(start + size.saturating_sub(at(start)) as usize);
                while start < end {
                    // SAFETY: the bytes are the mapping's.
                    let piece = unsafe { bytes(start..end.min(start + PIECE_BYTES)) }.to_vec();
                    start += pwrite(&file, &piece, at(start))?;
                }
                Ok(())
            });
        // A file that `main` cannot find has been deleted. Another thread may be on a machine without it.
        if let Err(error) = written
            && (error != Errno::NOENT || super::me() != super::MAIN)
        {
            stop(format_args!(
                "cannot write a mapping back to {path:?} ({error}); every machine needs that file"
            ));
        }
    }

    fn release(&mut self) {
        self.magic = 0;
        heap::free(std::ptr::from_mut(self).addr());
    }
}

/// # Safety
/// The range must be memory that the caller may use.
unsafe fn bytes<'a>(range: Range<usize>) -> &'a mut [u8] {
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts_mut(range.start as *mut u8, range.len()) }
}

fn status(file: BorrowedFd) -> Result<Stat, Errno> {
    on_private_stack(move || fstat(file))
}

/// Leaves pages that are zero already unwritten.
fn clear(bytes: &mut [u8]) {
    bytes
        .chunks_mut(PAGE_SIZE)
        .filter(|page| page.iter().any(|&byte| byte != 0))
        .for_each(|page| page.fill(0));
}

fn read_in(file: BorrowedFd, offset: u64, into: &mut [u8]) -> Result<(), Errno> {
    let (mut piece, mut done) = (vec![0; PIECE_BYTES.min(into.len())], 0);
    while let count @ 1.. =
        pread(file, &mut piece[..PIECE_BYTES.min(into.len() - done)], offset + done as u64)?
    {
        into[done..done + count].copy_from_slice(&piece[..count]);
        done += count;
    }
    Ok(())
}

/// `fixed` is a place within an earlier mapping, or within the heap.
fn map(
    fixed: Option<usize>,
    length: usize,
    file: Option<(BorrowedFd, u64)>,
    writes_back: bool,
) -> Result<usize, Errno> {
    if length == 0 || !file.map_or(0, |(_, offset)| offset as usize).is_multiple_of(PAGE_SIZE) {
        return Err(Errno::INVAL);
    }
    if let Some((file, _)) = file {
        let access = fcntl_getfl(file)? & OFlags::RWMODE;
        if access == OFlags::WRONLY || writes_back && access == OFlags::RDONLY {
            return Err(Errno::ACCESS);
        }
    }
    let range = match fixed {
        Some(start) => start..start + length.next_multiple_of(PAGE_SIZE),
        None => {
            let header = Header::make(length)?;
            header.is_file = file.is_some();
            file.filter(|_| writes_back)
                .map(|(file, offset)| header.remember_file(file, offset))
                .transpose()?;
            header.range()
        }
    };
    // SAFETY: the range is new, or the program has asked for it to be replaced.
    let contents = unsafe { bytes(range.clone()) };
    if fixed.is_some() {
        clear(contents);
    }
    file.map(|(file, offset)| read_in(file, offset, contents)).transpose()?;
    Ok(range.start)
}

fn mapped(result: Result<usize, Errno>) -> *mut c_void {
    result.map_or_else(|error| fail(error.raw_os_error()) as isize as _, |start| start as _)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    place: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: off_t,
) -> *mut c_void {
    let real = next!(fn mmap(*mut c_void, usize, c_int, c_int, c_int, off_t) -> *mut c_void);
    // SAFETY: our caller has promised what libc's function asks.
    let privately = || unsafe { real(place, length, access, flags, descriptor, offset) };
    if !in_program() || access & libc::PROT_EXEC != 0 || flags & libc::MAP_STACK != 0 {
        return privately();
    }
    let mut file = None;
    if flags & libc::MAP_ANONYMOUS == 0 {
        descriptors::check_one(descriptor);
        if descriptor < 0 {
            return mapped(Err(Errno::BADF));
        }
        // SAFETY: a descriptor that is closed only makes the calls fail.
        let opened = unsafe { BorrowedFd::borrow_raw(descriptor) };
        match status(opened) {
            Ok(status) if FileType::from_raw_mode(status.st_mode).is_file() => {
                file = Some((opened, offset as u64))
            }
            Ok(status) if status.st_rdev == DEV_ZERO => {}
            _ => return privately(),
        }
    }
    let fixed = (flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0).then_some(place.addr());
    let writes_back = file.is_some() && flags & libc::MAP_SHARED != 0 && access & libc::PROT_WRITE != 0;
    if fixed.is_some_and(|start| writes_back || !layout::is_heap(start)) {
        stop(format_args!(
            "asked for a mapping at {place:p}, which cannot be shared; let mmap choose the address"
        ));
    }
    mapped(map(fixed, length, file, writes_back))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    place: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: off_t,
) -> *mut c_void {
    // SAFETY: it asks the same of its caller.
    unsafe { mmap(place, length, access, flags, descriptor, offset) }
}

fn is_ours(start: *mut c_void) -> bool {
    layout::is_heap(start.addr()) && in_program()
}

/// Unmapping only a part of a mapping frees nothing.
#[unsafe(no_mangle)]
unsafe extern "C" fn munmap(start: *mut c_void, length: usize) -> c_int {
    if !is_ours(start) {
        // SAFETY: our caller has promised what libc's function asks.
        return unsafe { next!(fn munmap(*mut c_void, usize) -> c_int)(start, length) };
    } else if length == 0 || !start.addr().is_multiple_of(PAGE_SIZE) {
        return fail(libc::EINVAL);
    }
    let range = start.addr()..start.addr() + length.next_multiple_of(PAGE_SIZE);
    if let Some(header) = Header::around(range.start) {
        header.write_back(range.clone());
        if range.start == header.range().start && range.end >= header.range().end {
            header.release();
        }
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mremap(
    start: *mut c_void,
    old: usize,
    new: usize,
    flags: c_int,
    place: *mut c_void,
) -> *mut c_void {
    if !is_ours(start) {
        let real = next!(fn mremap(*mut c_void, usize, usize, c_int, *mut c_void) -> *mut c_void);
        // SAFETY: our caller has promised what libc's function asks.
        return unsafe { real(start, old, new, flags, place) };
    }
    if flags & !libc::MREMAP_MAYMOVE != 0
        || Header::around(start.addr()).is_some_and(|header| header.path().is_some())
    {
        stop(format_args!(
            "called mremap for a file or to a fixed place, which cannot be shared; map it anew"
        ));
    } else if new <= old.next_multiple_of(PAGE_SIZE) {
        return start;
    } else if flags == 0 {
        return mapped(Err(Errno::NOMEM));
    }
    let moved = mapped(map(None, new, None, false));
    if moved != MAP_FAILED {
        // SAFETY: the old mapping is the caller's, and the new one is longer.
        unsafe {
            moved.copy_from_nonoverlapping(start, old);
            munmap(start, old);
        }
    }
    moved
}

/// The program's break is each worker's own.
#[unsafe(no_mangle)]
unsafe extern "C" fn sbrk(increment: isize) -> *mut c_void {
    if in_program() && increment > 0 {
        stop(format_args!("called sbrk, whose memory cannot be shared; use malloc or mmap"));
    }
    // SAFETY: our caller has promised what libc's function asks.
    unsafe { next!(fn sbrk(isize) -> *mut c_void)(increment) }
}

/// Does what a system call asks of shared pages. Their protection and their residence are the runtime's.
///
/// # Safety
/// The program must have mapped the range.
pub unsafe fn advise(number: i64, range: Range<usize>, advice: c_int) {
    let mapping = || layout::is_heap(range.start).then(|| Header::around(range.start)).flatten();
    match number {
        libc::SYS_msync => _ = mapping().inspect(|header| header.write_back(range.clone())),
        libc::SYS_madvise
            if advice == libc::MADV_DONTNEED && mapping().is_none_or(|header| !header.is_file) =>
        {
            // SAFETY: the caller's promise.
            clear(unsafe { bytes(range.start..range.end.next_multiple_of(PAGE_SIZE)) });
        }
        _ => {}
    }
}
