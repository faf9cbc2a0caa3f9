//! The kinds of `madvise` that change bytes. They drop a private page, which then reads as what it was made from.

use super::access::File;
use super::blocks::{Block, Kind};
use super::runs::clamp;
use super::windows::{self, Window};
use super::{PIECE_BYTES, bytes, clear, copy_changed, pieces};
use crate::base::{image, layout, stop};
use crate::heap;
use crate::remote::parked;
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
    if !drops && advice != libc::MADV_REMOVE {
        return;
    }
    let outcome = match (windows::around(range.start), Block::around(range.start)) {
        (Some(listed), _) if !drops && listed.is_writable => return zero(range),
        // One that is followed has no stores.
        (Some(listed), _) if drops && listed.is_private && !listed.is_followed => {
            let window = Window::of(&listed);
            let reach = window.locked(|it| (!it.state.is_view).then(|| (it.reach(), it.runs.shown(&range))));
            let Some((reach, runs)) = reach else { return };
            let read = |offset, into: &mut [u8]| reach.read(None, offset, into);
            runs.into_iter().try_for_each(|run| reset(run.clone(), window.offset_of(run.start), read))
        }
        (Some(_), _) => return,
        (_, None) if drops && !layout::is_heap(range.start) => reset_globals(range),
        (_, block) => match (block.as_ref().map_or(Kind::PrivateZeroes, |block| block.kind), block) {
            (Kind::PrivateZeroes, _) if drops => return zero(range),
            (Kind::SharedZeroes, _) if !drops => return zero(range),
            (Kind::PrivateFile, Some(block)) if drops => reset_block(block, range),
            _ => return,
        },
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

/// Gives pages the bytes of a file from an offset on, and zeroes beyond its end. Those that have them already stay unwritten.
fn reset(
    range: Range<usize>,
    offset: u64,
    read: impl Fn(u64, &mut [u8]) -> Result<usize, Errno>,
) -> Result<(), Errno> {
    for piece in pieces(range.clone(), PIECE_BYTES) {
        let mut first = vec![0; piece.len()];
        read(offset + (piece.start - range.start) as u64, &mut first)?;
        // SAFETY: the program has mapped that range.
        copy_changed(&first, unsafe { bytes(piece) });
    }
    Ok(())
}

/// A file that has no name any more cannot be read again. Most such pages were never written.
fn reset_block(block: &Block, range: Range<usize>) -> Result<(), Errno> {
    let Some(file) = block.trail.get().follow(OFlags::RDONLY) else { return Ok(()) };
    let part = clamp(&range, &block.range());
    let offset = block.offset + (part.start - block.range().start) as u64;
    (reset(part, offset, |offset, into| File::Here(file.as_fd()).read(into, offset)), parked::close(file)).0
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
        let file = file?;
        reset(start..anonymous.start, offset, |offset, into| File::Here(file.as_fd()).read(into, offset))?;
    }
    zero(anonymous);
    Ok(())
}
