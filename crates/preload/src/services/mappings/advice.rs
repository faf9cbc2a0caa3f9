//! The kinds of `madvise` that change bytes. They drop a private page, which then reads as what it was made from.

use super::access::File;
use super::blocks::{Block, Kind, Sum, sum_of};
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
    let listed = windows::around(range.start);
    listed.filter(|_| drops).inspect(|it| reset_patches(Window::of(it), &range));
    let outcome = match (listed, Block::around(range.start)) {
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
            (kind, Some(block)) if drops && block.has_sums && kind != Kind::SharedZeroes => {
                reset_block(block, range)
            }
            (Kind::PrivateZeroes, _) if drops => return zero(range),
            (Kind::SharedZeroes, _) if !drops => return zero(range),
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

fn refuse_dropping(page: usize) -> ! {
    stop(format_args!(
        "used madvise to undo its stores at {page:#x}, but the file of that private mapping has lost its name, or was mapped over \
         another mapping, and cannot be read again; map it anew"
    ))
}

fn reset_patches(window: &mut Window, range: &Range<usize>) {
    let (patches, may_be_of_file) =
        window.locked(|it| (it.runs.patched(range), it.state.is_patched_with_file));
    for patch in patches {
        if may_be_of_file {
            refuse_dropping(patch.start);
        }
        // SAFETY: the program has mapped it.
        clear(unsafe { bytes(patch) });
    }
}

/// Without its file, a page can be given back its bytes only if they were zeroes, or if it has them still.
fn reset_block(block: &Block, range: Range<usize>) -> Result<(), Errno> {
    let is_of_file = matches!(block.kind, Kind::PrivateFile | Kind::Patchwork);
    let file = is_of_file.then(|| block.trail.get().follow(OFlags::RDONLY)).flatten();
    let read =
        |offset, into: &mut [u8]| file.as_ref().map_or(Ok(0), |it| File::Here(it.as_fd()).read(into, offset));
    let offset_of = |address: usize| block.offset + (address - block.range().start) as u64;
    let part = clamp(&range, &block.range());
    let reset_page = |(page, &sum): (Range<usize>, &Sum)| {
        // SAFETY: the program has mapped it.
        let (now, mut first) = (unsafe { bytes(page.clone()) }, vec![0; PAGE_SIZE]);
        if sum_of(now) == sum {
            return Ok(());
        } else if sum != Sum::default() {
            read(offset_of(page.start), &mut first)?;
        }
        if sum_of(&first) != sum {
            refuse_dropping(page.start);
        }
        now.copy_from_slice(&first);
        Ok(())
    };
    let outcome = if block.kind == Kind::PrivateFile && file.is_some() {
        reset(part.clone(), offset_of(part.start), read)
    } else {
        pieces(part.clone(), PAGE_SIZE).zip(&*block.sums(&part)).try_for_each(reset_page)
    };
    file.into_iter().for_each(parked::close);
    outcome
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
