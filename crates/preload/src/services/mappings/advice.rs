//! The kinds of `madvise` that change bytes. They drop a private page, which then reads as what it was made from.

use super::access::File;
use super::header::{Header, Kind};
use super::{PIECE_BYTES, bytes, clear, copy_changed, read_in};
use crate::base::{image, layout, stop};
use crate::heap;
use libc::c_int;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::ops::Range;
use std::os::fd::AsFd;

const MADV_DONTNEED_LOCKED: c_int = 24;

/// Does to shared pages what this advice would do to the kernel's. The program has mapped them.
pub fn follow(range: Range<usize>, advice: c_int) {
    let drops = matches!(advice, libc::MADV_DONTNEED | MADV_DONTNEED_LOCKED);
    let header = (drops || advice == libc::MADV_REMOVE).then(|| Header::around(range.start)).flatten();
    let outcome = match header.as_ref().map(|header| header.kind) {
        None if drops && !layout::is_heap(range.start) => reset_globals(range),
        None | Some(Kind::PrivateZeroes) if drops => return zero(range),
        Some(Kind::SharedZeroes | Kind::SharedFile { is_writable: true }) if advice == libc::MADV_REMOVE => {
            return zero(range);
        }
        // A file that has no name any more cannot be read again. Most such pages were never written.
        Some(Kind::PrivateFile) if drops => header
            .and_then(|header| {
                let part = header.clamp(range);
                header.with_file(OFlags::RDONLY, |header, file| {
                    reset(part.clone(), file, header.offsets_of(part).start)
                })
            })
            .unwrap_or(Ok(())),
        _ => return,
    };
    if let Err(error) = outcome {
        stop(format_args!("cannot read a file again for madvise ({error})"));
    }
}

fn zero(range: Range<usize>) {
    if !heap::discard(range.clone()) {
        // SAFETY: the program has mapped that range.
        clear(unsafe { bytes(range) });
    }
}

/// Gives pages the bytes of a file, and zeroes beyond its end. Those that have them already stay unwritten.
fn reset(range: Range<usize>, file: File, offset: u64) -> Result<(), Errno> {
    for start in range.clone().step_by(PIECE_BYTES) {
        let mut piece = vec![0; PIECE_BYTES.min(range.end - start)];
        read_in(file, offset + (start - range.start) as u64, &mut piece)?;
        // SAFETY: the program has mapped that range.
        copy_changed(&piece, unsafe { bytes(start..start + piece.len()) });
    }
    Ok(())
}

/// Initialised globals are a private mapping of their file. Other globals, and stacks, are anonymous.
fn reset_globals(range: Range<usize>) -> Result<(), Errno> {
    let start = range.start;
    let source = runtime::privately(move || {
        let object = image::around(start)?;
        let (header, segment) =
            object.segments(libc::PT_LOAD).find(|(_, it)| start < it.end && it.start < start + PAGE_SIZE)?;
        let end = (segment.start + header.p_filesz as usize).next_multiple_of(PAGE_SIZE);
        let open = || rustix::fs::open(object.path(), OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
        (start < end).then(|| (open(), header.p_offset + start as u64 - segment.start as u64, end))
    });
    let mut anonymous = range.clone();
    if let Some((file, offset, end)) = source {
        anonymous.start = end.min(range.end);
        reset(start..anonymous.start, File::Here(file?.as_fd()), offset)?;
    }
    zero(anonymous);
    Ok(())
}
