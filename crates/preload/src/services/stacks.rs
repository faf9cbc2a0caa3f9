//! Every thread's stack is shared, and costs nothing until another thread uses it.
//!
//! A [stack] begins as private memory. The first other thread to touch it asks its owner's process for the frames, writes them to shared
//! memory, and lists the stack. The owner takes no part, so it may be computing or asleep anywhere. It maps the shared pages at its next
//! fault there. Later threads find the stack in the list. An owner does all this by itself where it expects company, as when it creates a thread.
//!
//! Why it is safe. The frames are copied after the owner has lost its access to them. Nobody, not even the owner, maps the shared pages
//! before it has found the stack listed, under the lock that its frames were written under. If their writer dies, so does its entry, and the next is given the same frames.
//!
//! A private stack has no synchronisation on it but locks, which are the job's from the start. For an owner shares it before its first atomic access
//! there. In a strict job any store may be a flag, so whoever reaches a stack that was taken also waits until its owner has shown its earlier stores.
//!
//! In a job that outlives the owner, the frames are written as they were before its open sections, and it makes those sections' stores again.
//! A publication within a section must hold those back, so the owner shares its stack before one.

use crate::base::commons::{self, List, Place, Record};
use crate::base::context::{is_alone, is_child, me};
use crate::base::layout::{self, Arena, THREAD_ARENAS};
use crate::base::stack::{self, Frames};
use crate::base::{arenas, stop};
use crate::remote;
use lockclock::runtime::{self, ordering};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question};
use std::ops::Range;

#[derive(Clone)]
struct Listed {
    pages: Range<usize>,
    owner: WorkerId,
    /// Another thread has shared it.
    was_taken: bool,
}

/// One for each arena or large stack, at most. It stays after its owner, since others still map its pages.
type Shared = List<Listed, { 2 * THREAD_ARENAS + 1 }>;

// SAFETY: zeroes are an empty list.
static SHARED: Record<Shared> = unsafe { Record::at(Place::Stacks) };

/// Shares this thread's stack, and gives its addresses.
pub fn share_own() -> Range<usize> {
    if !stack::is_mapped() {
        let pointer = lockclock_sys::stack::pointer();
        let share = move || {
            runtime::privately(|| {
                let unsaved = SHARED.with(|all| {
                    // A profile reads the stack to find who takes this lock, and that fault may have shared it.
                    if stack::is_mapped() {
                        return None;
                    }
                    let frames = stack::withdraw(Some(pointer));
                    let unsaved = stack::map_shared();
                    if !all.iter().any(|it| it.owner == me()) {
                        write(all, &frames, me());
                    }
                    Some(unsaved)
                });
                unsaved.into_iter().for_each(stack::Contents::store_again);
            })
        };
        // A profile's look at the withdrawn stack would come here again.
        runtime::without_unwinding(|| runtime::on_private_stack(share));
    }
    stack::own().0
}

/// To be called before the thread's first frame. If its addresses have been shared, others would read those pages without a fault.
pub fn follow_last_tenant() {
    let area = arenas::own().stack_area();
    if arenas::own().may_be_inherited
        && SHARED.with(|all| all.iter().any(|it| area.contains(&it.pages.start)))
    {
        share_own();
    }
}

/// To be told of each call that the program's synchronisation makes.
pub fn before(call: &Call) {
    use Call::*;
    if matches!(call, Publish | PublishInitialiser(_) | Ask(Question::Barrier(_)))
        && runtime::welcome().job.outlives(me())
        && !is_alone()
        && !stack::is_mapped()
        && commons::is_in_programs_section()
    {
        share_own();
    }
    stack::before(call);
}

/// [`is_shared`] for a word to which the program's thread is about to make an atomic access.
#[inline]
pub fn is_shared_word(word: usize) -> bool {
    if !stack::is_mapped() && stack::is_own(word) && !is_alone() {
        share_own();
    }
    is_shared(word) && !stack::is_still_private(word)
}

/// [`runtime::is_shared`] for an address that the program is about to use, and that may be on a stack which this worker has yet to reach.
#[inline]
pub fn is_shared(address: usize) -> bool {
    if matches!(layout::arena_use(address), Some(Arena::Stack)) && !runtime::is_shared(address) {
        // SAFETY: the program was about to use it.
        unsafe { (address as *const u8).read_volatile() };
    }
    runtime::is_shared(address)
}

/// Serves a fault on a thread's frames. False if the address is among none.
pub fn reach(address: usize) -> bool {
    if !matches!(layout::arena_use(address), Some(Arena::Stack)) || is_child() || !runtime::may_fault() {
        return false;
    } else if arenas::own().stack_area().contains(&address) {
        return stack::is_withdrawn() && stack::is_own(address) && share_own().contains(&address);
    } else if is_alone() || runtime::is_shared(address) {
        return false;
    }
    // This thread's own stack may be withdrawn, and cannot be shared while the list is locked.
    let listed = runtime::without_unwinding(|| find_or_take(address));
    let Some(Listed { owner, was_taken, .. }) = listed else { return false };
    if was_taken && ordering::has_begun() {
        remote::try_ask(owner, |()| ordering::await_showing(), ());
    }
    true
}

fn find_or_take(address: usize) -> Option<Listed> {
    let find = |all: &mut Shared| {
        all.iter().find(|it| it.pages.contains(&address)).cloned().inspect(|it| map(&it.pages))
    };
    SHARED.with(find).or_else(|| {
        let owner = arenas::tenant_at(address);
        SHARED.with(|all| {
            find(all).or_else(|| {
                let give = |address| stack::is_own(address).then(|| stack::withdraw(None));
                let frames =
                    remote::ask(owner, give, address).unwrap_or_else(|| refuse_ended(owner, address))?;
                map(&frames.pages);
                Some(write(all, &frames, owner))
            })
        })
    })
}

fn refuse_ended(owner: WorkerId, address: usize) -> Option<Frames> {
    if remote::exists(owner) {
        stop(format_args!("used the stack or thread-local data of a thread that has ended, at {address:#x}"));
    }
    None
}

/// Lets this worker reach a stack that is shared. It may have a part already, from before that grew or changed hands.
pub fn map(pages: &Range<usize>) {
    let mut missing = rangemap::RangeSet::from_iter((!pages.is_empty()).then(|| pages.clone()));
    runtime::shared_ranges().filter(|it| !it.is_empty()).for_each(|it| missing.remove(it));
    // SAFETY: they lie in another worker's arena, where this one has nothing.
    missing.into_iter().for_each(|part| unsafe { runtime::share(part) });
}

/// Puts frames in shared memory, and lists their stack.
fn write(all: &mut Shared, Frames { pages, bytes }: &Frames, owner: WorkerId) -> Listed {
    // SAFETY: the pages are mapped, and nobody uses them until they are listed.
    unsafe { bytes.as_ptr().copy_to((pages.end - bytes.len()) as *mut u8, bytes.len()) };
    if !is_alone() {
        runtime::call(Call::PublishSection(Place::Stacks.lock())).expect("the record's lock is held");
    }
    let listed = Listed { pages: pages.clone(), owner, was_taken: owner != me() };
    all.retain(|it| it.pages.end <= pages.start || pages.end <= it.pages.start);
    all.push(listed.clone());
    listed
}
