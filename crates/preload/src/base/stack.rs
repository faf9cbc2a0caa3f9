//! The stack of the program's thread.
//!
//! Threads are commonly handed pointers into their creator's stack, so a stack is shared from its thread's
//! first `pthread_create`, or a stranger's first use. Until then it costs nothing. Locks on it are the job's from the start, since one
//! may be held at that moment. So is the depth of `main`'s, where Fortran keeps whole arrays that would have to be copied.
//!
//! That first creation may come within a section, in a job that outlives the thread. What the stack held before the section
//! must not be discarded or held back with it, so such a thread keeps a copy of its frames as each section begins.

use super::commons::Place;
use super::context::{Flag, MAIN, Solo, me};
use super::snapshot::Snapshot;
use super::{arenas, image, layout, stop};
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Call;
use rustix::process::{Resource, getrlimit};
use std::ops::Range;

/// Stacks of others that a thread can reach: `main`'s, and those of its nearest ancestors.
const MAX_LENDERS: usize = 20;
/// More than the frames between a look at the stack pointer and the switch to a private stack.
const FRAME_SLACK: usize = 2 * PAGE_SIZE;
/// How much of `main`'s stack stays private until it creates a thread.
const MAINS_PRIVATE_BYTES: usize = 15 << 20;
/// Frames cost only what is used of them, so they may be this large however small `--memory` is.
const MAINS_LEAST_ROOM: usize = 16 << 30;

/// A stack that has used no more is left to its arena's next thread, since a discard waits twice for every node.
const KEPT_BYTES: usize = 1 << 20;
/// Added to every stack, for the frames that are not the program's, and libc's own data for a thread.
const RUNTIMES_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Stacks {
    /// The part of this thread's that holds the program's frames. libc keeps thread-local data above it.
    own: Range<usize>,
    /// Where the part begins that is private at first.
    private_from: usize,
    /// How much of it was in use when it was first lent.
    copied: usize,
    lenders: Vec<Range<usize>>,
    /// While it is private: the frames as they would be if the open sections were discarded.
    saved: Snapshot,
}

static STACKS: Solo<Stacks> = Solo::new();
/// Whether all of this thread's is shared. A fault may make it so while [`STACKS`] is in use.
static IS_SHARED: Flag = Flag::new();

impl Stacks {
    /// The part of this thread's that no other can reach yet.
    fn private(&self) -> Range<usize> {
        (if IS_SHARED.get() { self.own.end } else { self.private_from })..self.own.end
    }
}

/// To be told once shared pages have taken the place of this thread's private ones.
pub fn note_shared() {
    IS_SHARED.set(true);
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
    getrlimit(Resource::Stack).current.map_or(usize::MAX, |bytes| bytes as usize).min(mains_room())
}

/// How deep they may go with no limit on the stack.
fn mains_room() -> usize {
    let memory = runtime::welcome().job.memory as usize;
    memory.clamp(MAINS_LEAST_ROOM, layout::Site::Main.stack_area().len()).saturating_sub(extra_bytes())
}

/// Whether `main` has overflowed its stack here only for want of that room.
pub fn is_beyond_mains_room(address: usize) -> bool {
    me() == MAIN && !is_own(address) && mains_limit() == mains_room()
}

/// Serves a fault below `main`'s stack, if the program has raised its limit since it began.
pub fn grow_to(address: usize) -> bool {
    let (area, bottom) = (layout::Site::Main.stack_area(), STACKS.with(|stacks| stacks.own.start));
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
    runtime::claim_stack(STACKS.with(|stacks| {
        stacks.own.start = lowest;
        stacks.own.clone()
    }));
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
    STACKS.with(|stacks| (stacks.own, stacks.private_from) = (bottom..top, private_from));
    stack
}

/// Gives the address from which the program's frames are to grow: a page boundary below the caller's frame.
pub fn begin_frames() -> usize {
    let top = (lockclock_sys::stack::pointer() - FRAME_SLACK) / PAGE_SIZE * PAGE_SIZE;
    runtime::claim_stack(STACKS.with(|stacks| {
        stacks.own.end = top;
        stacks.own.clone()
    }));
    top
}

/// The pages above this thread's frames, where libc keeps its thread-local data.
pub fn thread_local_pages() -> Range<usize> {
    STACKS.with(|stacks| stacks.own.end)..arenas::own().stack_area().end
}

/// Whether `address` is among this thread's frames.
pub fn is_own(address: usize) -> bool {
    layout::arena_use(address).is_some() && STACKS.with(|stacks| stacks.own.contains(&address))
}

/// The part of this thread's stack that is for the program's frames, and where the part of that which is still private begins.
pub fn own() -> (Range<usize>, usize) {
    STACKS.with(|stacks| (stacks.own.clone(), stacks.private().start))
}

/// Whether `address` is on this thread's stack, and no other thread can reach it yet.
pub fn is_still_private(address: usize) -> bool {
    layout::arena_use(address).is_some() && STACKS.with(|stacks| stacks.private().contains(&address))
}

/// To be told of each call that the program's synchronisation makes. An inner unlock saves the outer sections' frames too,
/// since they cannot be told from its own.
pub fn before(call: &Call) {
    let is_edge = match call {
        Call::Lock(_) | Call::TryLock(_) => |held| held == 0,
        Call::Unlock(_) => |held| held > 1,
        Call::Wait { .. } => |_| true,
        _ => return,
    };
    if !runtime::welcome().job.outlives(me()) {
        return;
    }
    let private = STACKS.with(|stacks| stacks.private());
    if !private.is_empty() && is_edge(runtime::inspect(|worker| worker.held().count())) {
        let pointer = lockclock_sys::stack::pointer();
        let pointer = if private.contains(&pointer) { pointer } else { private.end };
        // SAFETY: the stack is private for as long as that range is not empty.
        STACKS.with(move |stacks| unsafe { stacks.saved.renew(private, pointer) });
    }
}

/// Shares this thread's stack, and gives all the stacks that a thread which it creates can reach.
pub fn lend() -> Vec<Range<usize>> {
    let (own, from, mut lenders) =
        STACKS.with(|stacks| (stacks.own.clone(), stacks.private().start, stacks.lenders.clone()));
    note_shared();
    if from < own.end {
        let (whole, pointer) = (from..own.end, lockclock_sys::stack::pointer());
        let share = move || {
            let used = lowest_used(&whole, Some(pointer))..whole.end;
            let copied = used.len();
            let saved = STACKS.with(|stacks| stacks.saved.take());
            let may_be_discarded = runtime::welcome().job.outlives(me())
                && runtime::inspect(|worker| worker.held().next().is_some());
            // SAFETY: the part in use is kept, and this runs on another stack.
            unsafe { share_in_layers(whole, used, may_be_discarded.then_some(&saved)) };
            copied
        };
        let copied = runtime::on_private_stack(move || runtime::privately(share));
        STACKS.with(|stacks| stacks.copied = copied);
    }
    if lenders.len() == MAX_LENDERS {
        lenders.remove(1);
    }
    lenders.push(own);
    lenders
}

/// The lowest page of a private stack that may hold a live frame. The stack pointer does not tell, if the thread is running
/// a coroutine. That may lie in the heap, or in a local array with other frames below it.
pub fn lowest_used(stack: &Range<usize>, pointer: Option<usize>) -> usize {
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
    let mut residence = vec![0; pages.len() / PAGE_SIZE];
    // SAFETY: there is a byte for each page.
    let is_known = unsafe { libc::mincore(pages.start as _, pages.len(), residence.as_mut_ptr()) } == 0;
    let starts = pages.clone().step_by(PAGE_SIZE);
    starts.zip(residence).filter(move |(_, residence)| !is_known || residence & 1 != 0).map(|(page, _)| page)
}

/// The stack of a thread that is ending, if it has been shared and is worth giving back. With it go the pages on either side,
/// for which its node may have made memory ready.
pub fn lent() -> Option<Range<usize>> {
    let (own, copied) =
        STACKS.with(|stacks| stacks.private().is_empty().then(|| (stacks.own.clone(), stacks.copied)))?;
    let pages = Address(own.start as u64).page()..Address(own.end as u64).page();
    let touched: u64 =
        runtime::inspect(move |worker| worker.touched(pages).iter().map(|run| run.end.0 - run.start.0).sum());
    let area = arenas::own().stack_area();
    (copied.max(touched as usize * PAGE_SIZE) > KEPT_BYTES)
        .then_some(area.start..area.end + arenas::GAP_BYTES)
}

/// Lets this worker reach its ancestors' stacks.
pub fn share_lenders(lenders: &[Range<usize>]) {
    for stack in lenders {
        // SAFETY: they lie in other workers' arenas, where this one has nothing.
        unsafe { runtime::share(stack.clone()) };
    }
    STACKS.with(|stacks| stacks.lenders = lenders.to_vec());
}

/// Shares `pages`, and writes back what `kept`, a part of them, held.
///
/// # Safety
/// As for [`runtime::share`], for the rest of the pages.
pub unsafe fn share_keeping(pages: Range<usize>, kept: Range<usize>) {
    // SAFETY: the caller's promise.
    unsafe { share_in_layers(pages, kept, None) }
}

/// The same. If what the end of `kept` held `earlier` is given, that is saved in a section of its own, and the open
/// sections get only the changes to it.
unsafe fn share_in_layers(pages: Range<usize>, kept: Range<usize>, earlier: Option<&[u8]>) {
    let (call, lock) =
        (|call| _ = runtime::call(call).expect("the lock is taken in turn"), Place::Lending.lock());
    let mut contents = vec![0; kept.len()];
    // SAFETY: the bytes are mapped before and after; the rest is the caller's promise.
    unsafe {
        let write_end =
            |bytes: &[u8]| bytes.as_ptr().copy_to((kept.end - bytes.len()) as *mut u8, bytes.len());
        contents.as_mut_ptr().copy_from(kept.start as *const u8, kept.len());
        runtime::share(pages);
        if let Some(earlier) = earlier {
            call(Call::Lock(lock));
            write_end(if earlier.is_empty() { &contents } else { earlier });
            call(Call::PublishSection(lock));
            call(Call::UnlockOwn(lock));
        }
        write_end(&contents);
    }
}
