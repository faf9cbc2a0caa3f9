//! Atomics and initialisers within the program's sections, in a rank or in a thread that its job outlives.
//!
//! Their writes may be half of a change that the section is to complete, and nothing tells such writes from others. So where the job
//! outlives the worker they are [left](Call::LeaveToOuter) to that section, and whoever uses them waits for its unlock. The worker's node
//! cuts the section if that takes long, so nothing here needs to know what the thread does next.

use super::commons;
use super::context::{ACTIVE, ProcessWide, me};
use super::layout::COMMONS;
use super::stack;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use std::ops::Range;

/// The locks under which this worker's initialisers are running, each after a number for its thread. Their sections are not the program's.
pub static INITIALISERS: ProcessWide<Vec<(usize, LockId)>> = ProcessWide::new(Vec::new());

/// The innermost of the program's sections that the caller has begun before it took `inner`, if its death would discard that.
fn section_around(inner: Option<LockId>) -> Option<LockId> {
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

/// Whether a store to these bytes counts even if it changes nothing. Their value is an outer section's, and the worker's death would discard it.
pub fn are_outer_bytes(bytes: Range<usize>) -> bool {
    let range = Address(bytes.start as u64)..Address(bytes.end as u64);
    runtime::welcome().job.outlives(me()) && runtime::inspect(move |worker| worker.has_outer_bytes(&range))
}

fn call(call: Call) {
    runtime::call(call).expect("the lock is held, and a publication is never refused");
}

/// To be called once an atomic has written under this lock of the runtime's. Tells whether that has become a part of the section around
/// it. If not, the unlock will save it, and a rank's exit can no longer discard its sections.
pub fn leave_to_section(lock: LockId) -> bool {
    leave(lock, false)
}

/// The same for a word that others load without its lock. If this gives true, the caller must interrupt them all, and then unlock.
pub fn leave_word_to_section(lock: LockId) -> bool {
    leave(lock, true)
}

fn leave(lock: LockId, interrupts: bool) -> bool {
    if section_around(Some(lock)).is_some() {
        call(Call::LeaveToOuter { lock, interrupts });
        return true;
    }
    if !ACTIVE.get() {
        any_section_around(Some(lock)).map(Call::Cut).into_iter().for_each(call);
    }
    false
}

/// Has `make` take a lock of the runtime's at a time when no other worker holds any of these bytes back. To wait for those under the
/// lock could keep their holder from its next atomic, and so from its unlock.
pub fn lock_when_free(operands: &[Range<usize>], lock: LockId, make: impl Fn(Call)) {
    let held = || {
        let parts = |all: &Range<usize>| {
            let end = all.end;
            all.clone().step_by(PAGE_SIZE).map(move |start| start..end.min(start + PAGE_SIZE))
        };
        operands.iter().flat_map(parts).filter(runtime::is_held_back)
    };
    loop {
        for byte in held().flatten() {
            // SAFETY: the program was about to use it.
            unsafe { (byte as *const u8).read_volatile() };
        }
        make(Call::Lock(lock));
        if held().next().is_none() {
            return;
        }
        make(Call::UnlockOwn(lock));
    }
}

/// Saves and publishes what an initialiser has written under this lock, or leaves that to the sections around it. No section of the
/// program's guards the memory that is `exempt`.
pub fn end_initialiser(lock: LockId, exempt: &[Range<usize>]) {
    let is_part = runtime::inspect(move |worker| worker.builds_on_outer(lock))
        || section_around(Some(lock)).is_some() && has_written(lock, exempt);
    call(if is_part { Call::LeaveToOuter { lock, interrupts: false } } else { Call::PublishSection(lock) });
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
