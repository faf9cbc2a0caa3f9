//! Atomic accesses without a call: a table of the shortcuts that the page logic has given since the worker's last one.
//!
//! Why it is safe. Only a call changes the worker's pages or its sections, and each ends all shortcuts. An access is made
//! [`inside`](super::inside()) the runtime, so no handler, interrupt or checkpoint comes between the look at the table and the instruction.
//! It cannot fault, since its page is present. While any shortcut allows updates the worker's copies are guarded, so a store to one is a call.

use super::driver::{Driver, GENERATION};
use super::inside::{Door, IS_INTERRUPTIBLE};
use super::state::{on_private_stack, with_driver};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::{Access, Call, Operation};
use lockclock_protocol::types::permit::PermitWords;
use lockclock_sys::word::Word;
use std::arch::asm;
use std::cell::Cell;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

/// Entries for whole pages, and as many for parts of pages.
const ENTRIES: usize = 512;

#[derive(Clone, Copy)]
struct Entry {
    generation: u64,
    start: usize,
    end: usize,
    may_update: bool,
    is_shared: bool,
}

struct Table {
    pages: [Cell<Entry>; ENTRIES],
    words: [Cell<Entry>; ENTRIES],
    permit: Cell<Option<PermitWords<'static>>>,
    door: OnceLock<Door>,
}

// SAFETY: only the thread that takes the worker's interrupts uses the cells, and only inside the runtime.
unsafe impl Sync for Table {}

const UNUSED: Entry = Entry { generation: 0, start: 0, end: 0, may_update: false, is_shared: false };
static TABLE: Table = Table {
    pages: [const { Cell::new(UNUSED) }; _],
    words: [const { Cell::new(UNUSED) }; _],
    permit: Cell::new(None),
    door: OnceLock::new(),
};

/// What an access has found, and whether it may have acquired another worker's writes.
pub struct Found {
    /// The word's old value.
    pub value: u128,
    /// True if so.
    pub has_acquired: bool,
}

#[inline(always)]
fn places_of(word: Word) -> [&'static Cell<Entry>; 2] {
    let (page, place) = (word.address() / PAGE_SIZE, word.address() / size_of::<u32>());
    [&TABLE.pages[(page ^ (page / ENTRIES)) % ENTRIES], &TABLE.words[(place ^ page) % ENTRIES]]
}

#[inline(always)]
fn find(word: Word) -> Option<Entry> {
    let (generation, range) = (GENERATION.load(Relaxed), word.range());
    let [page, part] = places_of(word);
    let entry = if page.get().fits(generation, &range) { page.get() } else { part.get() };
    entry.fits(generation, &range).then_some(entry)
}

impl Entry {
    #[inline(always)]
    fn fits(&self, generation: u64, range: &Range<usize>) -> bool {
        self.generation == generation && self.start <= range.start && range.end <= self.end
    }
}

/// Makes an access by a shortcut, if the caller is the program's thread and has one.
#[inline(always)]
pub fn take(word: Word, operation: Operation) -> Option<Found> {
    let door = TABLE.door.get()?;
    if !door.enter() {
        return None;
    }
    let made = make(word, operation);
    door.leave();
    let (found, has_notices) = made?;
    if has_notices {
        acquire();
    }
    Some(Found { has_acquired: found.has_acquired || has_notices, ..found })
}

/// Also tells whether notices have come during an update.
#[inline(always)]
fn make(word: Word, operation: Operation) -> Option<(Found, bool)> {
    // The stack may be shared, and a fault on this frame must not come later.
    // SAFETY: it changes nothing, and lies within the red zone.
    unsafe { asm!("or dword ptr [rsp - 128], 0") };
    let (entry, permit) = (find(word)?, TABLE.permit.get()?);
    if operation.access() == Access::Read {
        let value = word.load();
        return (!permit.has_notices()).then_some((Found { value, has_acquired: entry.is_shared }, false));
    } else if !entry.may_update {
        return None;
    }
    permit.enter();
    if permit.has_notices() {
        permit.leave();
        return None;
    }
    let value = word.update(|old| operation.apply(old));
    permit.leave();
    Some((Found { value, has_acquired: entry.is_shared }, permit.has_notices()))
}

#[cold]
#[inline(never)]
fn acquire() {
    super::call(Call::AcquireByAtomic).expect("it is never refused");
}

/// Asks the page logic for a shortcut to this word, and tells whether it has given one.
pub fn seek(word: Word, access: Access) -> bool {
    let range = Address(word.address() as u64)..Address(word.range().end as u64);
    let note = move |driver: &mut Driver| {
        let (shortcut, permit) = driver.shortcut(&range, access)?;
        let (start, end) = (shortcut.range.start.0 as usize, shortcut.range.end.0 as usize);
        let (generation, may_update, is_shared) =
            (GENERATION.load(Relaxed), shortcut.may_update, shortcut.is_shared);
        places_of(word)[usize::from(end - start < PAGE_SIZE)].set(Entry {
            generation,
            start,
            end,
            may_update,
            is_shared,
        });
        TABLE.permit.set(Some(permit));
        // SAFETY: a thread's last call ends its shortcuts, and no later thread of its process is given its block.
        TABLE.door.get_or_init(|| unsafe { Door::new() });
        Some(())
    };
    IS_INTERRUPTIBLE.get()
        && !word.needs_update_to_load()
        && on_private_stack(move || with_driver(note)).is_some()
}
