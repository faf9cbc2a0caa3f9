//! Additive sections that load shared memory, and what all other sections owe them. The job's [`Arbiter`] is in `main`'s process.
//!
//! Compiled code notes each such load. It [asks](may_load) before one that leaves its window, and [before it ends](may_end). If it is refused,
//! that code takes back its registers, and runs the section again under the lock.

use super::{SHORT_LIFE, notices, pen, with_state};
use crate::atomics::{self, runs};
use crate::base::context::{Flag, MAIN, ProcessWide, Solo};
use crate::{remote, synchronisation};
use lockclock::runtime::{self, Deadline, ordering};
use lockclock_memory::{Address, Operation};
use lockclock_protocol::LockId;
use lockclock_protocol::posted::{
    Arbiter, Backlog, Edition, Extent, Footprint, Guard, Kind, Permit, Phase, Update, Wait,
};
use lockclock_sys::clock;
use std::arch::naked_asm;
use std::collections::BTreeMap;
use std::mem::offset_of;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The most instructions that load, and words that are kept, in one section. The wrapper has the same.
const SITES: usize = 256;
const KEPT_WORDS: usize = 128;
/// A section whose updates take more is run under its lock, which needs no copy of them.
pub(super) const MOST_BYTES: usize = 128 << 20;
/// So many sections that each come soon after the last are not worth their two messages.
const MOST_HASTY: u32 = 16;
/// A thread's next claim for one name is of all memory.
const MOST_CLAIMS: u32 = 4;
const FIRST_REST: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_millis(16);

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

struct Open {
    name: LockId,
    counter: usize,
    edition: Edition,
    /// None once it is sure to be refused.
    guard: Option<Guard>,
}

/// Some bytes: the first, and the one after the last.
#[repr(C)]
struct Span([AtomicU64; 2]);

impl Span {
    const fn new() -> Self {
        Self([const { AtomicU64::new(0) }; 2])
    }

    fn get(&self) -> Range<u64> {
        self.0[0].load(Relaxed)..self.0[1].load(Relaxed)
    }

    fn set(&self, Range { start, end }: Range<u64>) {
        self.0[0].store(start, Relaxed);
        self.0[1].store(end, Relaxed);
    }
}

/// One instruction that loads.
#[repr(C)]
struct Site {
    loaded: Span,
    window: Span,
}

#[repr(C)]
struct Notes {
    sites: [Site; SITES],
    /// The last load that was outside its window, and how many bytes into `sites` its own lies.
    wanted: Span,
    wanting: AtomicU64,
    /// For the compiled code's own use.
    kept: [AtomicU64; KEPT_WORDS],
}

static NOTES: Notes = Notes {
    sites: [const { Site { loaded: Span::new(), window: Span::new() } }; SITES],
    wanted: Span::new(),
    wanting: AtomicU64::new(0),
    kept: [const { AtomicU64::new(0) }; KEPT_WORDS],
};

/// Is given the site in `cl`, and the load's size above that. Its address lies 64 bytes above the return address. It leaves zero in `rcx`
/// if that is within its window, and keeps all other registers and the flags.
#[unsafe(naked)]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn __lockclock_post_load() {
    naked_asm!(
        ".cfi_startproc",
        "push rax; .cfi_adjust_cfa_offset 8",
        "lahf; seto al",
        "push rax; push rdx; push rsi; .cfi_adjust_cfa_offset 24",
        "lea rsi, [rip + {notes}]; mov rdx, [rsp + 40 + 64]",
        "movzx eax, cl; shl eax, {site_shift}; shr ecx, 8; add rcx, rdx",
        "cmp rdx, [rsi + rax + {loaded}]; jae 2f; mov [rsi + rax + {loaded}], rdx",
        "2: cmp rcx, [rsi + rax + {loaded} + 8]; jbe 3f; mov [rsi + rax + {loaded} + 8], rcx",
        "3: cmp rdx, [rsi + rax + {window}]; jb 4f; cmp rcx, [rsi + rax + {window} + 8]; ja 4f",
        "xor ecx, ecx; jmp 5f",
        "4: mov [rsi + {wanted}], rdx; mov [rsi + {wanted} + 8], rcx; mov [rsi + {wanting}], rax; mov ecx, 1",
        "5:",
        "pop rsi; pop rdx; pop rax; .cfi_adjust_cfa_offset -24",
        "add al, 127; sahf",
        "pop rax; .cfi_adjust_cfa_offset -8",
        "ret",
        ".cfi_endproc",
        notes = sym NOTES,
        site_shift = const size_of::<Site>().ilog2(),
        loaded = const offset_of!(Notes, sites) + offset_of!(Site, loaded),
        window = const offset_of!(Notes, sites) + offset_of!(Site, window),
        wanted = const offset_of!(Notes, wanted),
        wanting = const offset_of!(Notes, wanting),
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
    let permit = (!is_hasty).then(|| ask(begin, (name, phase))).flatten();
    let Some(Permit { counter, targets, edition }) = permit else { return false };
    for site in &NOTES.sites {
        site.loaded.set(Range { start: u64::MAX, end: 0 });
        site.window.set(0..0);
    }
    OWN.with(move |own| own.open = Some(Open { name, counter, edition, guard: Some(Guard::new(&targets)) }));
    true
}

fn close_windows(bytes: Range<u64>) {
    let meets = |window: &&Span| window.get().start < bytes.end && bytes.start < window.get().end;
    NOTES.sites.iter().map(|site| &site.window).filter(meets).for_each(|window| window.set(0..0));
}

/// Has the open section refused, if it is such a one. It is about to make an update that could not be taken back.
pub(super) fn spoil() -> bool {
    let is_open = OWN.with(|own| own.open.as_mut().map(|open| open.guard = None).is_some());
    if is_open {
        close_windows(0..u64::MAX);
    }
    is_open
}

/// To be told of each update of a section's that its log does not take freely.
pub(super) fn note_target(bytes: Range<u64>) {
    if let Some(shut) = OWN.with(|own| Some(own.open.as_mut()?.guard.as_mut()?.note_target(bytes))) {
        close_windows(shut);
    }
}

/// Whether the load that has left its window may be made. Otherwise the section is over, and its updates are dropped.
pub(super) fn may_load() -> bool {
    let window = OWN.with(|own| {
        let guard = own.open.as_ref()?.guard.as_ref()?;
        with_state(|state| {
            let window = guard.window(NOTES.wanted.get(), &mut state.section)?;
            if window == NOTES.wanted.get() {
                pen::forget_pages();
            }
            Some(window)
        })
    });
    let Some(window) = window else { return spoil() && may_end() };
    NOTES.sites[NOTES.wanting.load(Relaxed) as usize / size_of::<Site>()].window.set(window);
    true
}

/// Whether the open section may be posted. Otherwise its updates are dropped.
pub(super) fn may_end() -> bool {
    let question = OWN.with(|own| {
        let Open { name, edition, ref guard, .. } = *own.open.as_ref().expect("only such code asks");
        let footprint = guard.as_ref().map(|_| Footprint {
            loads: NOTES.sites.iter().map(|site| site.loaded.get()).collect(),
            targets: with_state(|state| state.section.targets()),
        });
        (name, edition, footprint)
    });
    let name = question.0;
    let end = |(name, edition, footprint): (_, _, Option<_>)| {
        ARBITER.with(|arbiter| arbiter.end(name, edition, footprint.as_ref()))
    };
    let verdict = ask(end, question);
    match verdict {
        Some(wait) => await_others(name, wait),
        None => with_state(|state| state.section.clear()),
    }
    verdict.is_some()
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
        ask(|(name, targets)| Some(ARBITER.with(|arbiter| arbiter.claim(name, &targets))), (name, wanted))
    })
    .into_iter()
    .for_each(|wait| await_others(name, wait));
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
    poll(|| {
        let is_over = synchronisation::locked(runs::lock(), count) == sections;
        if !is_over {
            notices::demand(word);
        }
        is_over
    });
}

fn await_others(name: LockId, wait: Wait) {
    let is_unknown = |(name, edition)| !ARBITER.with(|arbiter| arbiter.is_known(name, edition));
    match wait {
        Wait::No => {}
        Wait::Edition(edition) => poll(|| !ask(is_unknown, (name, edition))),
        Wait::Backlog(backlog) => await_backlog(backlog),
    }
}

fn poll(is_over: impl Fn() -> bool) {
    let mut rest = FIRST_REST;
    while !is_over() {
        ordering::aside(|| Deadline::after(rest).sleep());
        rest = LONGEST_REST.min(2 * rest);
    }
}
