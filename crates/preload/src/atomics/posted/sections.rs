//! Additive sections, which run without their locks. Their updates join the log together, at their ends. Only a large merge is cut into parts.

use super::{
    State, make_ready, may_post, note_log, notices, own_thread, pen, reading, rounding, settle,
    settle_in_order, with_state, withhold,
};
use crate::atomics::word::Word;
use crate::atomics::{self, off_shared_stack, runs};
use crate::base::context::{Flag, IS_PROGRAMS};
use crate::base::{layout, stop};
use crate::synchronisation;
use lockclock::runtime::{self, withheld};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::posted::{Log, Phase, Update};

static IS_OPEN: Flag = Flag::new();

/// How a merge is to be cut.
#[derive(Clone, Copy)]
pub struct Merge {
    pub name: LockId,
    /// Of each part.
    pub pages: usize,
    /// Has the thread's team apply the log in a round, or else settles it. False if the thread is to wait for no further rounds.
    pub attend: Option<fn(LockId) -> bool>,
}

/// Begins one, unless its lock must be taken.
pub fn begin(name: LockId) -> bool {
    begin_if(name, || true)
}

/// The same for the merge of a reduction. Only a thread that may post has a team, from which to `plan` that.
pub fn begin_merge(name: LockId, plan: fn(LockId) -> Merge) -> bool {
    let has_begun = begin(name);
    if has_begun {
        let merge = plan(name);
        with_state(|state| state.merge = Some(merge));
    }
    has_begun
}

/// The same for one that [loads shared memory](reading), in this phase of `main`'s outermost team. Gives room for the compiled code's use.
pub fn begin_reading(name: LockId, phase: Phase) -> Option<usize> {
    let is_allowed = move || {
        if !with_state(|state| state.log.has_only(name)) {
            settle_in_order();
        }
        reading::begin(name, phase)
    };
    begin_if(name, is_allowed).then(reading::room)
}

fn begin_if(name: LockId, is_allowed: impl FnOnce() -> bool) -> bool {
    let may = atomics::has_company()
        && runs::have_one_lock()
        && rounding().is_some()
        && off_shared_stack(move || may_post() && !notices::is_taken(name) && make_ready() && is_allowed());
    if may {
        // The pen is closed, and takes this section's updates from now on.
        with_state(|_| pen::forget_pages());
        IS_OPEN.set(true);
    }
    may
}

/// A reading section asks this before a load outside its window, and once it `is_over`. Unless it gives 0, the section has been dropped, and is to be run again
/// from what was kept in that room.
#[unsafe(no_mangle)]
pub extern "C" fn __lockclock_post_judge(is_over: bool) -> usize {
    let stack = lockclock_sys::stack::pointer();
    off_shared_stack(move || {
        let is_allowed = if is_over { reading::may_end() } else { reading::may_load() };
        if is_allowed {
            return 0;
        }
        close();
        join(reading::end().expect("it has been judged"), Log::add_reading_section, stack);
        reading::room()
    })
}

/// Notes a load, and asks that if it is due, for code that follows the usual conventions, as clang's does.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn __lockclock_post_load_word(address: usize, site_and_size: u32) -> usize {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "sub rsp, 72; .cfi_adjust_cfa_offset 72",
        "mov [rsp + 64], rdi; mov ecx, esi; call {note}",
        "add rsp, 72; .cfi_adjust_cfa_offset -72",
        "xor eax, eax; xor edi, edi; test ecx, ecx; jnz {judge}",
        "ret",
        ".cfi_endproc",
        note = sym reading::__lockclock_post_load,
        judge = sym __lockclock_post_judge,
    )
}

/// Whether the caller is in one. A handler that has interrupted it is not.
#[inline(always)]
pub fn is_open() -> bool {
    IS_OPEN.get() && IS_PROGRAMS.get() && !runtime::in_handler()
}

/// Takes its updates of words in a row.
#[inline(always)]
pub fn post(first: &Update, operands: impl ExactSizeIterator<Item = u128> + Clone) {
    let (page, bytes) = (first.address.page(), first.kind.bytes());
    let is_aligned = first.address.0.is_multiple_of(bytes as u64);
    let is_row = is_aligned && first.address.offset() + operands.len() * bytes <= PAGE_SIZE;
    let addresses = (first.address.0..).step_by(bytes).map(Address);
    let updates =
        addresses.zip(operands.clone()).map(|(address, operand)| Update { address, operand, ..*first });
    let post_freely = |state: &mut State| {
        if state.section.bytes() > reading::MOST_BYTES {
            reading::spoil();
        }
        let is_free = state.section.takes_freely(page);
        if is_free && first.kind.operation().is_fused() {
            updates.clone().for_each(|update| state.section.post(&update));
        } else if is_free {
            state.section.post_row(first, operands.clone().map(|operand| operand as u64));
            state.open_pen(page, true);
        }
        is_free
    };
    if !is_row || !with_state(post_freely) {
        updates.for_each(|update| post_slowly(update, is_aligned));
    }
}

#[inline(never)]
fn post_slowly(update: Update, is_aligned: bool) {
    let (word, bytes) = (update.address.0 as usize, update.kind.bytes());
    if !atomics::is_contested(word) {
        if !reading::spoil() {
            // SAFETY: the program asks for this update.
            unsafe { Word::new(word, bytes) }.update(|old| Some(update.apply(old as u64).into()));
        }
    } else if word % PAGE_SIZE + bytes > PAGE_SIZE {
        if !reading::spoil() {
            stop(format_args!(
                "updated a number at {word:#x}, which is not aligned as its type says; declare it packed"
            ));
        }
    } else {
        let page = update.address.page();
        let is_full = move |state: &mut State| {
            state
                .merge
                .filter(|it| state.section.page_count() >= it.pages && !state.section.takes_freely(page))
        };
        if let Some(merge) = with_state(is_full) {
            let stack = lockclock_sys::stack::pointer();
            off_shared_stack(move || cut(merge, stack));
        }
        reading::note_target(word as u64..(word + bytes) as u64);
        let post = if is_aligned { Log::post } else { Log::post_unaligned };
        with_state(move |state| post(&mut state.section, &update));
    }
}

/// Passes on what a merge has posted so far.
fn cut(merge: Merge, stack: usize) {
    let pages = with_state(|state| state.section.pages());
    let has_views = pages.pages().any(|page| layout::VIEWS.contains(&(page.start().0 as usize)));
    let Some(attend) = merge.attend.filter(|_| !has_views) else {
        with_state(|_| pen::forget_pages());
        join(merge.name, Log::add_section, stack);
        return if with_state(|state| state.log.is_full()) {
            settle()
        };
    };
    synchronisation::before_joining_run();
    // No page need be withheld, since the log is empty again before the program goes on.
    runtime::privately(|| {
        with_state(|State { log, section, .. }| log.add_section(merge.name, section));
        note_log();
    });
    if !attend(merge.name) {
        with_state(|state| state.merge = Some(Merge { attend: None, ..merge }));
    }
}

/// Ends it. `stack` is the program's stack pointer. No section that `is_merge` ever loads shared memory.
pub fn end(name: LockId, is_merge: bool, stack: usize) {
    off_shared_stack(move || {
        close();
        if reading::end().is_some() {
            return join(name, Log::add_reading_section, stack);
        } else if !is_merge {
            reading::claim_targets(name);
        }
        join(name, Log::add_section, stack);
    });
}

fn close() {
    with_state(|state| {
        pen::forget_pages();
        state.merge = None;
        IS_OPEN.set(false);
    });
}

/// Moves its updates to the log.
fn join(name: LockId, add: fn(&mut Log, LockId, &mut Log), stack: usize) {
    let pages = with_state(|state| state.section.pages());
    if pages.is_empty() {
        return;
    }
    // What the thread has printed must come first, and the log may be settled where no service can be called.
    synchronisation::before_joining_run();
    let polled = notices::polled_words();
    // No interrupt may settle the log in between.
    runtime::privately(|| {
        let may_wait = pages.pages().all(|page| withhold(page, stack));
        let is_polled = with_state(|State { log, section, .. }| {
            for page in pages.pages() {
                withheld::amend(page, |bytes| own_thread::replay(&section.show(page), bytes));
            }
            add(log, name, section);
            polled.iter().any(|&word| log.updates(word))
        });
        note_log();
        if !may_wait || is_polled {
            settle();
        }
    });
}
