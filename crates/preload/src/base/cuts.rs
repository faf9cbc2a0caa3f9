//! Atomics and initialisers within the program's sections, in a rank or in a thread that its job outlives.
//!
//! Their writes may be half of a change that the section is to complete, and nothing tells such writes from others. But if they were held
//! back until the unlock, those who use them could wait for a section that waits for them. So an atomic's change is saved at once, and an
//! initialiser as soon as its thread may be waiting. The section is [cut](Call::Cut) first.
//!
//! A thread's cut ends early if it has put every word back, as after the copy of a `shared_ptr`, and no other thread has used any.

use super::commons;
use super::context::{ACTIVE, Flag, ProcessWide, Solo, in_program, me};
use super::layout::COMMONS;
use super::{stack, unused_words};
use lockclock::runtime;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

/// The locks under which this worker's initialisers are running, each after a number for its thread. Their sections are not the program's.
pub static INITIALISERS: ProcessWide<Vec<(usize, LockId)>> = ProcessWide::new(Vec::new());

/// The section that an initialiser's writes have been left to, until it ends or its thread waits.
static HEIR: Solo<Option<LockId>> = Solo::new();
/// Whether there is one. Every call and system call asks.
static HAS_HEIR: Flag = Flag::new();
/// The ticks and publications since there has been one. After so many, its thread counts as waiting.
static DELAYS: AtomicU32 = AtomicU32::new(0);
const MOST_DELAYS: u32 = 16;

/// The starts and ends of the latest blocks that this thread has allocated, and how many it has since a section last began or ended.
static NEW_BLOCKS: [[AtomicUsize; 2]; 256] = [const { [const { AtomicUsize::new(0) }; 2] }; _];
static ALLOCATIONS: AtomicUsize = AtomicUsize::new(0);

/// A section that only changes of words have cut.
struct Reversible {
    section: LockId,
    /// Each word that has not been put back, with what it held before.
    words: Vec<(Range<usize>, u128)>,
    /// The word that the change in progress puts back.
    put_back: Option<usize>,
}

static REVERSIBLE: Solo<Option<Reversible>> = Solo::new();
/// Whether that is still so. Nor has the thread synchronised in another way since, which could have handed the changes over.
static IS_REVERSIBLE: Flag = Flag::new();
const MOST_REVERSIBLE_WORDS: usize = 32;

/// The innermost of the program's sections that the caller has begun before it took `inner`, if its death would discard that.
pub fn section_around(inner: Option<LockId>) -> Option<LockId> {
    runtime::welcome().job.outlives(me()).then(|| any_section_around(inner)).flatten()
}

fn any_section_around(inner: Option<LockId>) -> Option<LockId> {
    let is_programs = |&lock: &LockId| {
        commons::is_programs(lock)
            && runtime::is_own(lock)
            && INITIALISERS.with(|running| running.iter().all(|&(_, other)| other != lock))
    };
    runtime::privately(|| {
        let held = runtime::inspect(move |it| Vec::from_iter(it.held().take_while(|&it| Some(it) != inner)));
        held.into_iter().rfind(is_programs)
    })
}

/// Whether the caller is in any.
pub fn is_in_section() -> bool {
    section_around(None).is_some()
}

fn call(call: Call) {
    if let Call::Cut(_) = call {
        IS_REVERSIBLE.set(false);
    }
    runtime::call(call).expect("the lock is held, and a publication is never refused");
}

/// To be called before a lock of the runtime's saves something that the program has written. A rank's exit discards its sections in any job.
pub fn before_saving() {
    // A handler's first call lets the one that it has interrupted end, which may be an unlock.
    if runtime::is_in_call() {
        call(Call::Alive(me()));
    }
    let section = if ACTIVE.get() { section_around(None) } else { any_section_around(None) };
    section.map(Call::Cut).into_iter().for_each(call);
}

/// To be told of each block that the heap deals.
pub fn note_allocation(block: Range<usize>) {
    let count = ALLOCATIONS.load(Relaxed);
    let [start, end] = &NEW_BLOCKS[count % NEW_BLOCKS.len()];
    start.store(block.start, Relaxed);
    end.store(block.end, Relaxed);
    ALLOCATIONS.store(count + 1, Relaxed);
}

/// To be called before a thread saves the change of an atomic word, under this lock. A block that its section has allocated, as an exception is, could not be
/// reached once that was discarded.
pub fn before_saving_word(lock: LockId, word: Range<usize>, old: u128, new: u128) {
    let has_word =
        |[start, end]: &[AtomicUsize; 2]| (start.load(Relaxed)..end.load(Relaxed)).contains(&word.start);
    let is_new = || NEW_BLOCKS.iter().take(ALLOCATIONS.load(Relaxed)).any(has_word);
    let Some(section) = section_around(None).filter(|_| !is_new()) else { return };
    let (is_first, saves_sections_store) =
        runtime::inspect(move |it| (it.cut_sections().next().is_none(), it.builds_on_outer(lock)));
    let is_reversible = (is_first || IS_REVERSIBLE.get()) && !saves_sections_store;
    call(Call::Cut(section));
    if is_reversible {
        if is_first {
            REVERSIBLE.with(|it| *it = Some(Reversible { section, words: Vec::new(), put_back: None }));
        }
        IS_REVERSIBLE.set(note_change(word, old, new));
    }
}

/// Tells whether the cut can still be ended.
fn note_change(word: Range<usize>, old: u128, new: u128) -> bool {
    let (original, count) = REVERSIBLE.with(|it| {
        let Reversible { words, put_back, .. } = it.as_mut().expect("the first change has set it");
        let original = words.iter().position(|it| it.0 == word).map(|index| words.swap_remove(index).1);
        if original == Some(new) {
            *put_back = Some(word.start);
        } else {
            words.push((word.clone(), original.unwrap_or(old)));
        }
        (original, words.len())
    });
    if original.is_none() {
        unused_words::list(word.start);
    }
    count <= MOST_REVERSIBLE_WORDS
}

/// To be called once that change is published. Until then others could load the value before it.
pub fn after_saving_word() {
    let take = |it: &mut Option<Reversible>| {
        it.as_mut().and_then(|it| Some((it.put_back.take()?, it.section, it.words.is_empty())))
    };
    let Some((word, section, is_last)) = IS_REVERSIBLE.get().then(|| REVERSIBLE.with(take)).flatten() else {
        return;
    };
    if !unused_words::is_unused(word) {
        IS_REVERSIBLE.set(false);
    } else if is_last {
        IS_REVERSIBLE.set(false);
        call(Call::EndCut(section));
        // The node hears of cuts only with a release.
        commons::locked(commons::Place::UnusedWords.lock().0.0 as usize, || {});
        call(Call::Ask(Question::HasCutSection(false)));
    }
}

/// Saves and publishes what an initialiser has written under this lock, or leaves that to the section around it. No section of the
/// program's guards the memory that is `exempt`.
///
/// It is left for good if it has stored over that section's bytes., unless a later job may resume this one: that would run it again
/// over what inner sections have saved. Otherwise a rank's is saved at once, since not all of a rank's waits are seen.
pub fn end_initialiser(lock: LockId, exempt: &[Range<usize>]) {
    let must_cut = || runtime::welcome().run != 0 && section_around(Some(lock)).is_some();
    if runtime::inspect(move |worker| worker.builds_on_outer(lock)) && !must_cut() {
        return call(Call::LeaveToOuter(lock));
    }
    match section_around(Some(lock)).filter(|_| has_written(lock, exempt)) {
        Some(section) if in_program() => {
            call(Call::LeaveToOuter(lock));
            HEIR.with(move |heir| _ = heir.get_or_insert(section));
            DELAYS.store(0, Relaxed);
            HAS_HEIR.set(true);
        }
        section => section.map(Call::Cut).into_iter().chain([Call::PublishSection(lock)]).for_each(call),
    }
}

/// Whether the program's thread holds an initialiser's writes back, and could save them now.
pub fn holds_initialiser_back() -> bool {
    HAS_HEIR.get() && in_program() && !runtime::in_handler()
}

fn take_heir(is_meant: impl FnOnce(&mut LockId) -> bool) -> Option<LockId> {
    HEIR.with(|heir| heir.take_if(is_meant)).inspect(|_| HAS_HEIR.set(false))
}

/// To be called before the program's thread may wait for another, which may need such an initialiser first.
pub fn before_waiting() {
    if holds_initialiser_back()
        && let Some(section) = take_heir(|_| true)
        && runtime::inspect(move |worker| worker.holds(section))
    {
        [Call::Cut(section), Call::PublishSection(section)].into_iter().for_each(call);
    }
}

/// To be told of each call that the program's synchronisation makes.
pub fn before(call: &Call) {
    if let Call::Lock(lock)
    | Call::TryLock(lock)
    | Call::Unlock(lock)
    | Call::UnlockOwn(lock)
    | Call::Wait { lock, .. } = *call
        && commons::is_programs(lock)
    {
        ALLOCATIONS.store(0, Relaxed);
        IS_REVERSIBLE.set(false);
    } else if let Call::Ask(_) = call {
        IS_REVERSIBLE.set(false);
    }
    if HAS_HEIR.get()
        && let Call::Unlock(lock) | Call::UnlockOwn(lock) | Call::Wait { lock, .. } = *call
    {
        take_heir(move |section| *section == lock);
    }
    if matches!(call, Call::Lock(_) | Call::TryLock(_) | Call::Wait { .. } | Call::Ask(_)) {
        before_waiting();
    } else if *call == Call::Publish {
        note_delay();
    }
}

/// To be told of each tick of the thread's timer. One that polls may do nothing else, or only publish.
pub fn note_delay() {
    if HAS_HEIR.get() && DELAYS.fetch_add(1, Relaxed) >= MOST_DELAYS {
        before_waiting();
    }
}

fn has_written(lock: LockId, exempt: &[Range<usize>]) -> bool {
    // That finds the latest writes.
    call(Call::PublishAroundSections);
    let is_exempt = |run: Range<usize>| {
        let covers = |range: &Range<usize>| range.start <= run.start && run.end <= range.end;
        exempt.iter().chain([&COMMONS]).any(covers) || stack::is_own(run.start)
    };
    runtime::privately(|| {
        let runs = runtime::inspect(move |worker| Vec::from_iter(worker.written_under(lock)));
        !runs.into_iter().map(|run| run.start.0 as usize..run.end.0 as usize).all(is_exempt)
    })
}
