//! Additive sections that load shared memory, and what all other sections owe them. The job's [`Arbiter`] is in `main`'s process.
//!
//! Compiled code notes each such load, and has the section [judged](judge) before it leaves it. If it is refused, that code takes back its
//! registers, and runs the section again under the lock.

use super::{SHORT_LIFE, notices, with_state};
use crate::atomics::{self, runs};
use crate::base::context::{Flag, MAIN, ProcessWide, Solo};
use crate::{remote, synchronisation};
use lockclock::runtime::{self, Deadline, ordering};
use lockclock_memory::{Address, Operation};
use lockclock_protocol::LockId;
use lockclock_protocol::posted::{Arbiter, Backlog, Extent, Footprint, Kind, Phase, Update};
use lockclock_sys::clock;
use std::arch::naked_asm;
use std::collections::BTreeMap;
use std::mem::offset_of;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The most instructions that load, and words that are kept, in one section. The wrapper has the same.
const SITES: usize = 256;
const KEPT_WORDS: usize = 128;
/// A section whose updates take more is run under its lock, which needs no copy of them.
const MOST_BYTES: usize = 128 << 20;
/// So many sections that each come soon after the last are not worth their two messages.
const MOST_HASTY: u32 = 16;
/// A thread's next claim for one name is of all memory.
const MOST_CLAIMS: u32 = 4;
const FIRST_REST: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_millis(50);

static ARBITER: ProcessWide<Arbiter> = ProcessWide::new(Arbiter::new());
/// Whether any loaded code has such sections. Only speed depends on it.
pub(super) static ARE_POSSIBLE: Flag = Flag::new();
static OWN: Solo<Own> = Solo::new();

#[derive(Default)]
struct Own {
    open: Option<Open>,
    /// When the last one began, and how many in a row have been hasty.
    begun: Duration,
    hasty: u32,
    claims: BTreeMap<LockId, (Extent, u32)>,
}

#[derive(Clone, Copy)]
struct Open {
    name: LockId,
    counter: usize,
    /// How many loads were to pass before the next judgement.
    stretch: u64,
    is_spoilt: bool,
}

#[repr(C)]
struct Notes {
    /// The first byte that each instruction has loaded, and the one after its last.
    loads: [[AtomicU64; 2]; SITES],
    until_judgement: AtomicU64,
    /// For the compiled code's own use.
    kept: [AtomicU64; KEPT_WORDS],
}

static NOTES: Notes = Notes {
    loads: [const { [const { AtomicU64::new(0) }; 2] }; SITES],
    until_judgement: AtomicU64::new(0),
    kept: [const { AtomicU64::new(0) }; KEPT_WORDS],
};

/// Is given the site in `cl`, and the load's size above that. Its address lies 64 bytes above the return address. It leaves zero in `rcx`
/// unless a judgement is due, and keeps all other registers and the flags.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn __lockclock_post_load() {
    naked_asm!(
        ".cfi_startproc",
        "push rax; .cfi_adjust_cfa_offset 8",
        "lahf; seto al",
        "push rax; push rdx; push rsi; .cfi_adjust_cfa_offset 24",
        "lea rsi, [rip + {notes}]; mov rdx, [rsp + 40 + 64]",
        "movzx eax, cl; shl eax, 4; shr ecx, 8",
        "cmp rdx, [rsi + rax + {loads}]; jae 2f; mov [rsi + rax + {loads}], rdx",
        "2: add rdx, rcx",
        "cmp rdx, [rsi + rax + {loads} + 8]; jbe 3f; mov [rsi + rax + {loads} + 8], rdx",
        "3: xor ecx, ecx; dec qword ptr [rsi + {until_judgement}]; setz cl",
        "pop rsi; pop rdx; pop rax; .cfi_adjust_cfa_offset -24",
        "add al, 127; sahf",
        "pop rax; .cfi_adjust_cfa_offset -8",
        "ret",
        ".cfi_endproc",
        notes = sym NOTES,
        loads = const offset_of!(Notes, loads),
        until_judgement = const offset_of!(Notes, until_judgement),
    )
}

/// Once the job has ended there is no answer, and so no section is posted or waited for.
fn ask<A: remote::Carried, R: remote::Carried + Default>(work: fn(A) -> R, argument: A) -> R {
    remote::ask_briefly(MAIN, work, argument).unwrap_or_default()
}

/// Where compiled code may keep what it needs to run a section again.
pub(super) fn room() -> usize {
    NOTES.kept.as_ptr().expose_provenance()
}

/// Begins one, unless it must take its lock.
pub(super) fn begin(name: LockId, phase: Phase) -> bool {
    let is_hasty = OWN.with(|own| {
        let is_soon = clock::now().abs_diff(own.begun) < SHORT_LIFE;
        own.hasty = if is_soon { own.hasty.saturating_add(1) } else { 0 };
        own.hasty >= MOST_HASTY
    });
    let begin = |(name, phase)| ARBITER.with(|arbiter| arbiter.begin(name, phase));
    let Some(counter) = (!is_hasty).then(|| ask(begin, (name, phase))).flatten() else { return false };
    for [first, end] in &NOTES.loads {
        first.store(u64::MAX, Relaxed);
        end.store(0, Relaxed);
    }
    NOTES.until_judgement.store(2, Relaxed);
    OWN.with(|own| own.open = Some(Open { name, counter, stretch: 2, is_spoilt: false }));
    true
}

/// Has the open section refused, if it is such a one. It is about to make an update that could not be taken back.
pub(super) fn spoil() -> bool {
    OWN.with(|own| own.open.as_mut().map(|open| open.is_spoilt = true).is_some())
}

/// Whether the open section may go on, or be posted if it `is_over`. Otherwise its updates are dropped.
///
/// One that has missed an update of its own might never end. So it is also judged each time that its loads have doubled.
pub(super) fn judge(is_over: bool) -> bool {
    let Open { name, stretch, is_spoilt, .. } = OWN.with(|own| own.open).expect("only such code asks");
    let (targets, bytes) = with_state(|state| (state.section.targets(), state.section.bytes()));
    let is_sound = runtime::privately(|| {
        let loads = NOTES.loads.iter().map(|[first, end]| first.load(Relaxed)..end.load(Relaxed)).collect();
        let footprint = Footprint { loads, targets };
        let admit = |(name, footprint)| ARBITER.with(|arbiter| arbiter.admit(name, &footprint));
        !is_spoilt
            && bytes <= MOST_BYTES
            && !footprint.is_tangled()
            && (!is_over || ask(admit, (name, footprint)))
    });
    NOTES.until_judgement.store(2 * stretch, Relaxed);
    OWN.with(|own| own.open.iter_mut().for_each(|open| open.stretch *= 2));
    if !is_sound {
        with_state(|state| state.section.clear());
    }
    is_sound
}

/// Ends the open section, if it is such a one, and gives its name. Its updates gain the one that says so.
pub(super) fn end() -> Option<LockId> {
    let Open { name, counter, .. } = OWN.with(|own| own.open.take())?;
    OWN.with(|own| own.begun = clock::now());
    let kind = Kind::new(Operation::Add, size_of::<u64>(), Default::default());
    let update = Update { address: notices::counter(counter), kind, operand: 1, is_associative: false };
    with_state(|state| state.section.post(&update));
    Some(name)
}

/// For a thread that is about to post a section which loads nothing. That may have to wait for those that have loaded its targets.
pub(super) fn claim_targets(name: LockId) {
    runtime::privately(|| {
        let everything = Extent::everything();
        if OWN.with(|own| own.claims.get(&name).is_some_and(|it| it.0 == everything)) {
            return None;
        }
        let targets = with_state(|state| state.section.targets());
        let wanted = OWN.with(|own| {
            let (claimed, count) = own.claims.entry(name).or_default();
            (!claimed.covers(&targets)).then(|| {
                *count += 1;
                *claimed = if ARE_POSSIBLE.get() && *count <= MOST_CLAIMS {
                    claimed.with(&targets)
                } else {
                    everything
                };
                claimed.clone()
            })
        })?;
        ask(|(name, targets)| ARBITER.with(|arbiter| arbiter.claim(name, &targets)), (name, wanted))
    })
    .into_iter()
    .for_each(await_backlog);
}

/// For a thread that is about to take this lock for its first time.
pub(super) fn close(name: LockId) {
    if atomics::is_worker() {
        let backlog = ask(|name| ARBITER.with(|arbiter| arbiter.close(name)), name);
        backlog.into_iter().filter(|_| atomics::has_company()).for_each(await_backlog);
    }
}

fn await_backlog(Backlog { counter, sections }: Backlog) {
    let word @ Address(at) = notices::counter(counter);
    // SAFETY: it is the runtime's own word, and is updated only under that lock, or while no other thread can run.
    let count = move || unsafe { (at as *const u64).read_volatile() };
    let mut rest = FIRST_REST;
    while synchronisation::locked(runs::lock(), count) != sections {
        notices::demand(word);
        ordering::aside(|| Deadline::after(rest).sleep());
        rest = LONGEST_REST.min(2 * rest);
    }
}
