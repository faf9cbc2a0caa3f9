//! The stack of the program's thread.
//!
//! It is private memory until it is first needed elsewhere. Then any thread of this process may [`withdraw`] it, and the program's thread
//! later [maps shared pages](map_shared) in its place. Locks on it are the job's from the start, since one may be held at that moment.
//! The depth of `main`'s is shared at once, since Fortran keeps whole arrays there that would have to be copied.
//!
//! That moment may come within a section, in a job that outlives the thread. What the stack held before the section
//! must not be discarded or held back with it, so such a thread keeps a copy of its frames as each section begins.

use super::context::{Flag, MAIN, ProcessWide, me};
use super::snapshot::Snapshot;
use super::system_call::SystemCall;
use super::{arenas, commons, image, layout, stop};
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Call;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// More than the frames between a look at the stack pointer and the switch to a private stack.
const FRAME_SLACK: usize = 2 * PAGE_SIZE;
/// How much of `main`'s stack stays private until it creates a thread.
const MAINS_PRIVATE_BYTES: usize = 15 << 20;

/// A stack that has used no more is left to its arena's next thread, since a discard waits twice for every node.
const KEPT_BYTES: usize = 1 << 20;
/// Added to every stack, for the frames that are not the program's, and libc's own data for a thread.
const RUNTIMES_BYTES: usize = 1 << 20;

/// The part of the stack that holds the program's frames. libc keeps thread-local data above it.
static BOTTOM: AtomicUsize = AtomicUsize::new(0);
static TOP: AtomicUsize = AtomicUsize::new(0);
/// Where the part begins that is not mapped as shared memory.
static PRIVATE_FROM: AtomicUsize = AtomicUsize::new(0);
static IS_WITHDRAWN: Flag = Flag::new();
/// The program's thread must take this on another stack, since it could not serve a fault meanwhile.
static STATE: ProcessWide<State> = ProcessWide::new(State::Private(None));

enum State {
    /// With the frames as they would be if the open sections were discarded.
    Private(Option<Snapshot>),
    /// Nothing is mapped in its place.
    Withdrawn(Contents),
    /// So many bytes were in use when it was withdrawn.
    Shared(usize),
}

/// What a stack held when it was withdrawn. Each stands for its end.
#[derive(Default)]
pub struct Contents {
    /// Without the stores of the open sections, if those may be discarded.
    saved: Vec<u8>,
    /// With them, in that case.
    unsaved: Vec<u8>,
}

/// A stack, and what is to be written at its end.
#[derive(Serialize, Deserialize)]
pub struct Frames {
    pub pages: Range<usize>,
    pub bytes: ByteBuf,
}

fn pages() -> Range<usize> {
    BOTTOM.load(Relaxed)..TOP.load(Relaxed)
}

fn private_pages() -> Range<usize> {
    PRIVATE_FROM.load(Relaxed)..TOP.load(Relaxed)
}

/// What a stack needs beyond the program's frames. libc takes a thread's thread-local data out of it, which it would not for a real `main`.
pub fn extra_bytes() -> usize {
    let of_file = |file: &image::Object| -> usize {
        file.segments(libc::PT_TLS).map(|(header, data)| data.len() + header.p_align as usize).sum()
    };
    (RUNTIMES_BYTES + image::objects().iter().map(of_file).sum::<usize>()).next_multiple_of(PAGE_SIZE)
}

/// How deep `main`'s frames may go now.
pub fn mains_limit() -> usize {
    let limit = getrlimit(Resource::Stack).current.map_or(usize::MAX, |bytes| bytes as usize);
    limit.min(layout::Site::Main.stack_area().len().saturating_sub(extra_bytes()))
}

/// Serves a fault below `main`'s stack, if the program has raised its limit since it began.
pub fn grow_to(address: usize) -> bool {
    let (area, bottom) = (layout::Site::Main.stack_area(), pages().start);
    if me() != MAIN || !(area.start..bottom).contains(&address) {
        return false;
    }
    let lowest =
        runtime::privately(|| area.end - (mains_limit() + extra_bytes()).next_multiple_of(PAGE_SIZE));
    if address < lowest {
        return false;
    }
    // SAFETY: nothing is mapped there.
    unsafe { runtime::share(lowest..bottom) };
    BOTTOM.store(lowest, Relaxed);
    runtime::claim_stack(pages());
    true
}

/// Maps this worker's stack. Nothing is mapped below it, so that an overflow faults.
pub fn make(bytes: usize) -> Range<usize> {
    let top = arenas::own().stack_area().end;
    let stack = top.saturating_sub(bytes.next_multiple_of(PAGE_SIZE))..top;
    if let Err(error) = layout::map_private(&stack) {
        stop(format_args!("cannot have a stack of {bytes} bytes ({error}); ask for a smaller one"));
    }
    let bottom = stack.start;
    let private_from =
        if me() == MAIN { bottom.max(top - extra_bytes() - MAINS_PRIVATE_BYTES) } else { bottom };
    if private_from > bottom {
        // SAFETY: nothing runs on it yet.
        unsafe { runtime::share(bottom..private_from) };
    }
    BOTTOM.store(bottom, Relaxed);
    PRIVATE_FROM.store(private_from, Relaxed);
    stack
}

/// Gives the address from which the program's frames are to grow: a page boundary below the caller's frame.
pub fn begin_frames() -> usize {
    let top = (lockclock_sys::stack::pointer() - FRAME_SLACK) / PAGE_SIZE * PAGE_SIZE;
    TOP.store(top, Relaxed);
    runtime::claim_stack(pages());
    top
}

/// The pages above this thread's frames, where libc keeps its thread-local data.
pub fn thread_local_pages() -> Range<usize> {
    pages().end..arenas::own().stack_area().end
}

/// Whether `address` is among this thread's frames.
pub fn is_own(address: usize) -> bool {
    pages().contains(&address)
}

/// The part of this thread's stack that is for the program's frames, and where the part of that which is still private begins.
pub fn own() -> (Range<usize>, usize) {
    (pages(), private_pages().start)
}

/// Whether `address` is on this thread's stack, and no other thread can reach it yet.
pub fn is_still_private(address: usize) -> bool {
    private_pages().contains(&address) && !is_withdrawn()
}

/// Whether the next use of it faults, and must have it [mapped](map_shared).
pub fn is_withdrawn() -> bool {
    IS_WITHDRAWN.get()
}

/// Whether all of it is mapped as shared memory.
pub fn is_mapped() -> bool {
    private_pages().is_empty()
}

/// To be told of each call that the program's synchronisation makes. An inner unlock saves the outer sections' frames too,
/// since they cannot be told from its own.
pub fn before(call: &Call) {
    let is_edge = matches!(
        call,
        Call::Lock(_) | Call::TryLock(_) | Call::Unlock(_) | Call::UnlockOwn(_) | Call::Wait { .. }
    );
    if !is_edge || is_mapped() || !runtime::welcome().job.outlives(me()) {
        return;
    }
    let keeps = match (call, runtime::inspect(|worker| worker.held().count())) {
        (Call::Unlock(_) | Call::UnlockOwn(_), ..=1) => false,
        (Call::Lock(_) | Call::TryLock(_), 1..) | (Call::UnlockOwn(_), _) => return,
        _ => true,
    };
    let (private, pointer) = (private_pages(), lockclock_sys::stack::pointer());
    let pointer = if private.contains(&pointer) { pointer } else { private.end };
    let note = move |state: &mut State| match state {
        // SAFETY: the stack is private while the state says so.
        State::Private(saved) if keeps => unsafe { saved.get_or_insert_default().renew(private, pointer) },
        // Whoever takes the lock next is owed the section's stores, and this thread may not have run again by then.
        State::Private(saved) => saved.iter_mut().for_each(Snapshot::forget),
        _ => {}
    };
    runtime::on_private_stack(move || STATE.with(note));
}

/// Takes the private pages away from the program's thread, and gives what they held. The caller must run on another stack. If it is that
/// thread, it gives its last stack `pointer`.
pub fn withdraw(pointer: Option<usize>) -> Frames {
    let bytes = STATE.with(|state| {
        if let State::Private(saved) = state {
            *state = State::Withdrawn(take_contents(saved.take(), pointer));
        }
        if let State::Withdrawn(contents) = state { contents.saved.clone() } else { Vec::new() }
    });
    Frames { pages: pages(), bytes: bytes.into() }
}

fn take_contents(saved: Option<Snapshot>, pointer: Option<usize>) -> Contents {
    let private = private_pages();
    let (start, length) = (private.start as *mut _, private.len());
    runtime::withdraw_stack();
    IS_WITHDRAWN.set(true);
    // SAFETY: a fault there waits for the state's lock, and is then served.
    let now = unsafe {
        mprotect(start, length, MprotectFlags::READ).expect("the stack is mapped");
        let lowest = lowest_used(&private, pointer);
        let now = std::slice::from_raw_parts(lowest as *const u8, private.end - lowest).to_vec();
        mmap_anonymous(
            start,
            length,
            ProtFlags::empty(),
            MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED,
        )
        .expect("a mapping can be replaced");
        now
    };
    match saved.filter(|_| commons::is_in_programs_section()).map(Snapshot::into_frames) {
        Some(saved) if !saved.is_empty() => Contents { saved, unsaved: now },
        _ => Contents { saved: now, unsaved: Vec::new() },
    }
}

/// For the program's thread: maps shared pages in the place of those that have been withdrawn, and gives what those held.
pub fn map_shared() -> Contents {
    let contents = STATE.with(|state| match std::mem::replace(state, State::Shared(0)) {
        State::Withdrawn(contents) => {
            *state = State::Shared(contents.saved.len().max(contents.unsaved.len()));
            contents
        }
        _ => unreachable!("a stack is mapped once, after it has been withdrawn"),
    });
    // SAFETY: nothing is there.
    unsafe { runtime::share(private_pages()) };
    PRIVATE_FROM.store(pages().end, Relaxed);
    IS_WITHDRAWN.set(false);
    contents
}

impl Contents {
    /// Makes the stores of the open sections again, and no others, since other threads may have used the stack meanwhile.
    pub fn store_again(self) {
        let saved = self.saved.iter().rev().map(Some).chain(std::iter::repeat(None));
        for ((address, now), before) in pages().rev().zip(self.unsaved.iter().rev()).zip(saved) {
            if before != Some(now) {
                // SAFETY: it is the thread's own store.
                unsafe { (address as *mut u8).write_volatile(*now) };
            }
        }
    }
}

/// The lowest page of a private stack that may hold a live frame. The stack pointer does not tell, if the thread is running
/// a coroutine. That may lie in the heap, or in a local array with other frames below it.
fn lowest_used(stack: &Range<usize>, pointer: Option<usize>) -> usize {
    // SAFETY: the stack is mapped, and nothing stores to it.
    let is_used = |&page: &usize| unsafe { *(page as *const [u8; PAGE_SIZE]) != [0; PAGE_SIZE] };
    let Some(pointer) = pointer.filter(|it| stack.contains(it)) else {
        return stack.clone().step_by(PAGE_SIZE).find(is_used).unwrap_or(stack.end);
    };
    // A huge page makes far more resident than has been used.
    let lowest = resident_pages(stack).find(is_used).unwrap_or(stack.end);
    lowest.min(pointer - FRAME_SLACK).max(stack.start)
}

/// Those of some private pages that have been touched, or all if the kernel does not tell.
pub fn resident_pages(pages: &Range<usize>) -> impl Iterator<Item = usize> + use<> {
    let mut residence = vec![0_u8; pages.len() / PAGE_SIZE];
    // SAFETY: there is a byte for each page.
    let call = unsafe {
        SystemCall::new(
            libc::SYS_mincore,
            [pages.start, pages.len(), residence.as_mut_ptr().expose_provenance()],
        )
    };
    // If it were trapped, the first page would be opened for writing.
    let is_known = call.make_raw().is_ok();
    let starts = pages.clone().step_by(PAGE_SIZE);
    starts.zip(residence).filter(move |(_, residence)| !is_known || residence & 1 != 0).map(|(page, _)| page)
}

/// The stack of a thread that is ending, if it has been shared and is worth giving back. With it go the pages on either side,
/// for which its node may have made memory ready.
pub fn lent() -> Option<Range<usize>> {
    let copied = STATE.with(|state| match state {
        State::Private(_) => None,
        State::Withdrawn(contents) => Some(contents.saved.len()),
        State::Shared(copied) => Some(*copied),
    })?;
    let own = pages();
    let pages = Address(own.start as u64).page()..Address(own.end as u64).page();
    let touched: u64 =
        runtime::inspect(move |worker| worker.touched(pages).iter().map(|run| run.end.0 - run.start.0).sum());
    let area = arenas::own().stack_area();
    (copied.max(touched as usize * PAGE_SIZE) > KEPT_BYTES)
        .then_some(area.start..area.end + arenas::GAP_BYTES)
}

/// Shares `pages`, and writes back what `kept`, a part of them, held.
///
/// # Safety
/// As for [`runtime::share`], for the rest of the pages.
pub unsafe fn share_keeping(pages: Range<usize>, kept: Range<usize>) {
    let mut contents = vec![0; kept.len()];
    // SAFETY: the bytes are mapped before and after; the rest is the caller's promise.
    unsafe {
        contents.as_mut_ptr().copy_from(kept.start as *const u8, kept.len());
        runtime::share(pages);
        contents.as_ptr().copy_to(kept.start as *mut u8, kept.len());
    }
}
