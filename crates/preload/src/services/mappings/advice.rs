//! The kinds of `madvise` that change bytes. They drop a private page, which then reads as what it was made from.

use super::access::File;
use super::blocks::{Block, Kind};
use super::windows::{self, Window};
use super::{PIECE_BYTES, bytes, clear, copy_changed, files, pieces};
use crate::base::{image, layout, stop};
use crate::heap;
use crate::remote::mapped::Mapped;
use libc::c_int;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use rangemap::RangeSet;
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
    let placed = if drops { files::placed_within(&range) } else { Vec::new() };
    let mut outcome = match (listed, Block::around(range.start)) {
        (Some(listed), _) if !drops && listed.is_writable => return zero(range),
        (Some(listed), _) if drops => {
            let patches = Window::of(&listed).locked(|it| it.runs.patched(&range));
            // SAFETY: the program has mapped it.
            uncovered(patches, &placed).for_each(|patch| clear(unsafe { bytes(patch) }));
            reset_window(&listed, &range)
        }
        (Some(_), _) => return,
        (_, None) if drops && !layout::is_heap(range.start) => reset_globals(range.clone()),
        (_, block) => match block.map_or(Kind::PrivateZeroes, |block| block.kind) {
            Kind::PrivateZeroes if drops => {
                uncovered(vec![range.clone()], &placed).for_each(zero);
                Ok(())
            }
            Kind::SharedZeroes if !drops => return zero(range),
            _ => Ok(()),
        },
    };
    outcome = outcome.and_then(|()| placed.iter().try_for_each(|it| reset_window(it, &range)));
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

/// The pieces of some ranges at which none of the `placed` mappings shows its file.
fn uncovered(ranges: Vec<Range<usize>>, placed: &[Mapped]) -> impl Iterator<Item = Range<usize>> {
    let mut left = RangeSet::from_iter(ranges.into_iter().filter(|it| !it.is_empty()));
    let shown = placed.iter().flat_map(|it| Window::of(it).locked(|it| it.runs.shown(&it.range)));
    shown.for_each(|run| left.remove(run));
    left.into_iter()
}

/// Only a private copy has stores to drop.
fn reset_window(listed: &Mapped, range: &Range<usize>) -> Result<(), Errno> {
    Window::of(listed).locked(|window| {
        if window.state.sums.is_none() || !window.state.may_have_stores {
            return Ok(());
        }
        let reach = window.reach();
        let reset_piece = |piece: Range<usize>| {
            let read = |offset, into: &mut [u8]| {
                reach.read(None, offset, into).inspect(|_| window.note_pristine(&piece, into))
            };
            reset(piece.clone(), window.offset_of(piece.start), read)
        };
        let runs = window.runs.shown(range).into_iter();
        runtime::filling(|| runs.flat_map(|run| pieces(run, PIECE_BYTES)).try_for_each(reset_piece))
    })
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
