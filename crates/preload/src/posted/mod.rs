//! [Posted updates](lockclock_protocol::posted) of OpenMP's threads: where marked code makes them, and when they are applied.
//!
//! Those that are left at a barrier go [`riding`] on it. Otherwise the thread [flushes](flush) them, a block at a time: before it
//! synchronises or makes a system call, before an atomic store or update, after a release fence, when it touches their page, and in any
//! case after a time in proportion to their number.

mod hot;
mod quick;
pub mod riding;

use crate::atomics::{self, Word};
use crate::base::context::{Flag, ProcessWide};
use crate::base::stack;
use crate::moments::{self, HAS_POSTED, HIDDEN, IS_FENCED, LOADS, LOADS_OF_A_POLL, Moment};
use crate::synchronisation;
use hot::Hot;
use lockclock::runtime::{self, hidden};
use lockclock_memory::{Address, Block, Operation, Page, PageSet};
use lockclock_protocol::call;
use lockclock_protocol::posted::{Ledger, Parcel, Update};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// How many ticks of the thread's timer its updates may wait, for each line that they take. That doubles whenever it has run out, up
/// to so many times in a region, since a flush may take round trips and few are waited for.
const TICKS_PER_LINE: usize = 12;
const MOST_DOUBLINGS: u32 = 6;
/// A tick that follows a slow one finds any thread as it was. So one that seems to spin gains only so much suspicion, which each other
/// tick lowers by one. It flushes when that reaches the number of its lines, or the second figure.
const SUSPICION_PER_SPIN: usize = 64;
const MOST_SUSPICION: usize = 512;
/// Once so many pages have updates, whole blocks are hidden.
const PAGES_HIDDEN_SINGLY: usize = 4;
/// Fewer updates of a block are sooner served one by one than its token is moved.
const LEAST_BATCH: usize = 8;
const ALL_PAGES: Range<Page> = Page(0)..Page::END;

#[derive(Default)]
struct Posted {
    ledger: Ledger,
    ticks: usize,
    doublings: u32,
    suspicion: usize,
    /// The blocks that have been hidden whole, but for the pages that were touched afterwards.
    blocks: BTreeSet<Block>,
    /// The pages that the program has used both ways between two synchronisations. Their updates are not posted again.
    mixed: BTreeSet<Page>,
}

static POSTED: Hot<Posted> = Hot::new(|posted| quick::follow(&mut posted.ledger));
/// The pages that are revealed only while the runtime uses them.
static LENT: ProcessWide<Vec<Page>> = ProcessWide::new(Vec::new());
/// Whether the thread is in a team of a job with several nodes.
static MAY_POST: Flag = Flag::new();
/// Whether its region's updates ride on the barriers.
static HAS_RIDE: Flag = Flag::new();
static IS_KEEPING: Flag = Flag::new();
/// The place in the program that is named if flushes are slow.
static LATEST_SITE: AtomicUsize = AtomicUsize::new(1);

/// What `lockclock cc` calls for an update that may be posted. It makes it if `expected` is the operation's identity. Otherwise a loop
/// has come here by another way, and this is its compare-and-swap of `expected` for `operand`. It gives what that would have found.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn __lockclock_post(address: usize, operand: u64, code: u32, expected: u64) -> u64 {
    std::arch::naked_asm!("mov r8, [rsp]", "jmp {}", sym serve)
}

unsafe extern "C" fn serve(address: usize, operand: u64, code: u32, expected: u64, site: usize) -> u64 {
    let operation = Operation::from_code(code as u8).expect("the wrapper is no later than the runtime");
    let update = Update { address: Address(address as u64), operation, operand };
    let is_update = expected == operation.identity();
    let may_post = is_update && MAY_POST.get() && address.is_multiple_of(operation.bytes());
    LOADS.store(0, Relaxed);
    LATEST_SITE.store(site, Relaxed);
    if POSTED.briefly(|posted| may_post && !IS_FENCED.get() && posted.ledger.add_nearby(update)) == Some(true)
    {
    } else if !is_update {
        return atomics::relaxed(
            word_of(update),
            site,
            call::Operation::CompareSwap { expected: expected.into(), new: operand.into() },
        );
    } else if !(may_post && post(update, code & Operation::IS_LAST != 0)) {
        apply(update, site);
    }
    expected
}

fn word_of(update: Update) -> Word {
    // SAFETY: the program has asked for this update.
    unsafe { Word::new(update.address.0 as usize, update.operation.bytes()) }
}

/// Makes an update as an ordinary one. It is relaxed, so those for other pages stay posted.
#[inline(never)]
fn apply(update: Update, site: usize) {
    let address = update.address.0 as usize;
    let make = || {
        atomics::relaxed(word_of(update), site, call::Operation::Combine(update.operation, update.operand))
    };
    if HAS_POSTED.get() && atomics::is_worker() && !IS_FENCED.get() && !has_any_for(address..address + 1) {
        keeping(make);
    } else {
        make();
    }
}

/// Runs `work` with no flush. It must release nothing of the program's, use no hidden page, and wait for none of the program's code.
fn keeping<R>(work: impl FnOnce() -> R) -> R {
    runtime::holding_handlers(|| IS_KEEPING.during(work))
}

/// Posts an update if that can be.
#[inline(never)]
fn post(update: Update, is_last: bool) -> bool {
    let (address, page) = (update.address.0 as usize, update.address.page());
    if !atomics::is_contested(address) || runtime::ordering::has_begun() || runtime::in_handler() {
        return false;
    }
    if IS_FENCED.replace(false) {
        synchronisation::publish();
    }
    runtime::holding_handlers(|| {
        let is_hidden = || update.operation.may_group() && !stack::is_own(address) && hide(page);
        (is_last && riding::would_carry(address) || is_hidden()) && add(update)
    })
}

fn add(update: Update) -> bool {
    HAS_POSTED.set(true);
    POSTED.with(|posted| posted.ledger.add(update))
}

/// Makes sure that the program does not use a page unnoticed. False if that cannot be, or is not worth it.
fn hide(page: Page) -> bool {
    let pages = POSTED.with(|Posted { ledger, blocks, mixed, .. }| {
        let is_whole = ledger.pages() >= PAGES_HIDDEN_SINGLY && blocks.insert(page.block());
        (!mixed.contains(&page)).then_some(if is_whole { PageSet::ALL } else { PageSet::of(page) })
    });
    pages.is_some_and(|pages| {
        HAS_POSTED.set(true);
        HIDDEN[0].fetch_min(page.start().0 as usize, Relaxed);
        HIDDEN[1].fetch_max(page.next().start().0 as usize - 1, Relaxed);
        hidden::hide(page.block(), pages, on_touch).contains(page)
    })
}

/// Serves a fault on a hidden page. The runtime never uses a word that has an update, and must not synchronise where it stands.
fn on_touch(page: Page) {
    let pages = page..page.next();
    hidden::reveal(pages.clone());
    if !atomics::is_worker() {
        LENT.with(|lent| lent.push(page));
        runtime::interrupts::serve_soon();
    } else if POSTED.with(|posted| posted.ledger.has_any(pages.clone())) {
        POSTED.with(|posted| posted.mixed.insert(page));
        keeping(|| apply_all(&POSTED.with(|posted| posted.ledger.take_within(pages))));
    }
}

/// The thread is leaving the runtime.
fn hide_again() {
    for page in LENT.with(std::mem::take) {
        if HAS_POSTED.get() {
            hidden::hide(page.block(), PageSet::of(page), on_touch);
        }
    }
}

/// Takes all updates out of the ledger, and reveals their pages.
fn take() -> Option<Parcel> {
    HAS_POSTED.replace(false).then(|| {
        hidden::reveal(ALL_PAGES);
        HIDDEN[0].store(usize::MAX, Relaxed);
        HIDDEN[1].store(0, Relaxed);
        POSTED.with(|posted| {
            (posted.ticks, posted.suspicion) = (0, 0);
            posted.blocks.clear();
            posted.ledger.take()
        })
    })
}

fn apply_all(parcel: &Parcel) {
    for updates in parcel.by_block() {
        if updates.len() < LEAST_BATCH || !atomics::tokens::make_batch(&updates) {
            updates.into_iter().for_each(|update| apply(update, LATEST_SITE.load(Relaxed)));
        }
    }
}

/// Applies all that the thread has posted.
#[inline]
pub fn flush() {
    #[cold]
    fn flush_all() {
        if atomics::is_worker() {
            runtime::holding_handlers(|| take().iter().for_each(apply_all));
        }
    }
    if HAS_POSTED.get() && !IS_KEEPING.get() {
        flush_all();
    }
}

fn has_any_for(bytes: Range<usize>) -> bool {
    let pages = Address(bytes.start as u64).page()..Address(bytes.end as u64 - 1).page().next();
    POSTED.with(|posted| posted.ledger.has_any(pages))
}

fn attend(moment: Moment) {
    match moment {
        Moment::Atomic { address, stores } if runtime::is_shared(address) => before_atomic(address, stores),
        Moment::Freeing(bytes) if has_any_for(bytes.clone()) => flush(),
        Moment::Atomic { .. } | Moment::Freeing(_) => {}
        Moment::UnknownCode => flush(),
        Moment::Tick { is_spinning } => tick(is_spinning),
        Moment::Interrupt => hide_again(),
    }
}

fn before_atomic(address: usize, stores: bool) {
    let is_poll = LOADS.load(Relaxed) >= LOADS_OF_A_POLL;
    if HAS_POSTED.get() && (stores || is_poll || has_any_for(address..address + 1)) {
        flush();
    }
    riding::recall_if_awaited(Some(address));
}

/// To be called before each of the program's system calls.
pub fn before_system_call() {
    flush();
    riding::note_time();
}

fn tick(is_spinning: bool) {
    let is_due = |posted: &mut Posted| {
        posted.ticks += 1;
        let is_due = posted.ticks > (TICKS_PER_LINE * posted.ledger.lines()) << posted.doublings;
        posted.doublings = MOST_DOUBLINGS.min(posted.doublings + u32::from(is_due));
        posted.suspicion = if is_spinning {
            posted.suspicion + SUSPICION_PER_SPIN
        } else {
            posted.suspicion.saturating_sub(1)
        };
        is_due || is_spinning && posted.suspicion >= posted.ledger.lines().min(MOST_SUSPICION)
    };
    let is_strict = runtime::ordering::has_begun();
    if HAS_POSTED.get() && (is_strict || POSTED.with(is_due)) {
        flush();
    }
    riding::note_time();
    if is_spinning || is_strict {
        riding::recall_if_awaited(None);
    }
}

/// Runs this thread's part in a region that has several.
pub fn in_team<R>(work: impl FnOnce() -> R) -> R {
    moments::ATTEND.get_or_init(|| attend);
    // The region's beginning has published.
    IS_FENCED.set(false);
    POSTED.with(|posted| posted.doublings = 0);
    if runtime::welcome().job.slots() > 1 { MAY_POST.during(work) } else { work() }
}
