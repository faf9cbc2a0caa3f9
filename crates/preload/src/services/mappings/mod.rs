//! The program's own mappings. A mapped file is the kernel's, or the job's alone.
//!
//! A file that is only read is a [view](views): a real mapping, at the same addresses in each process that uses it. Once the
//! program may store to it, it is a copy in shared memory. Either way it lies in a [window](windows).
//!
//! The rule for a copy has two halves, and any thread may apply either.
//! - The file is given the stores before anything can look at it: a system call on those bytes, a private mapping of them, a
//!   child, a [sign](signs) to another program, `msync`, `munmap`, or the program's end in any way. `msync`, `fsync`, a child and the end are given every saved
//!   store, and the others those that their thread has been shown.
//! - The copy is given the file's bytes after anything has changed them, and that is published: after a system call
//!   by descriptor or by name, the wait for a child, `MS_INVALIDATE`, or any call that may have brought another program's sign.
//!
//! Neither half is left out but on [proof](proofs) that it would change nothing.

mod access;
mod addresses;
mod advice;
mod blocks;
mod calls;
mod contents;
mod copies;
pub mod deferred;
mod executable;
mod faults;
mod files;
mod filling;
mod kept;
mod leaving;
mod offsets;
pub mod outsiders;
mod passes;
mod pristine;
pub mod private;
mod proofs;
mod reach;
pub mod routine;
mod runs;
mod scratch;
pub mod signs;
pub mod transfers;
pub mod unsaved;
pub mod unseen;
mod views;
mod watch;
mod windows;
mod writers;

pub use calls::advise;
pub use faults::{before_removal, reach};
pub use leaving::{are_any_lent, before_leaving, note_names};
pub use pristine::note_store;
pub use views::Saved;

use crate::base::commons;
use crate::synchronisation;
use contents::Occasion;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use std::ops::Range;
use windows::Window;

/// How much of a file is moved at a time.
const PIECE_BYTES: usize = 1 << 20;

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

/// The same for memory that is known to be zeroes, which is not even read.
fn copy_to_zeroes(from: &[u8], to: &mut [u8]) {
    for (from, to) in from.chunks(PAGE_SIZE).zip(to.chunks_mut(PAGE_SIZE)) {
        if *from != [0; PAGE_SIZE][..from.len()] {
            to[..from.len()].copy_from_slice(from);
        }
    }
}

/// Cuts a range, which is not empty, at each multiple of `size`.
fn pieces(range: Range<usize>, size: usize) -> impl Iterator<Item = Range<usize>> {
    (range.start / size * size..range.end)
        .step_by(size)
        .map(move |at| at.max(range.start)..range.end.min(at + size))
}

/// The program did not write what a mapping has from its file, so it cannot know that this needs passing on. Within a section
/// that must stay whole it goes with the locks.
fn publish_contents() {
    if commons::may_publish() {
        synchronisation::publish();
    }
}

/// What a mapping has caught up with was stored under the runtime's locks, so no mutex of the program's would pass it on.
/// The thread may be in the middle of a function on a stream.
fn publish_quietly() {
    runtime::privately(publish_contents);
}

/// Whether a child of `fork` has this very memory, and not a copy.
pub fn is_shared_with_children(address: usize) -> bool {
    let is_shared = |block: &mut blocks::Block| {
        block.kind == blocks::Kind::SharedZeroes && block.range().contains(&address)
    };
    blocks::Block::around(address).is_some_and(is_shared)
        || windows::around(address).is_some_and(|it| Window::of(&it).locked(|it| it.state.twin.is_some()))
}

/// Takes the open sections of dead workers out of the files that they had reached.
pub fn take_back_the_deads() {
    unsaved::with_pages_of_the_dead(|page| {
        if let Some(listed) = windows::around(page).filter(|it| it.is_writable) {
            Window::of(&listed).write_back(page..page + PAGE_SIZE, Occasion::Syncing);
        }
    });
}

/// What a checkpoint is to have of this process's views. An error says what the worker has that none can keep.
pub fn before_saving() -> Result<Saved, String> {
    watch::end();
    Saved::capture()
}
