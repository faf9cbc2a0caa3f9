//! Which arena a thread gets. The first threads have the arenas of their numbers, which takes no message. Later
//! ones take over the arena of a thread that has ended.
//!
//! Why it is safe. An arena changes hands under a record's lock, and only after a join of its last tenant. So no two
//! living threads have one arena, and all that was written on the old stack is older than the new one. The arena of a
//! thread that died is not used again, since pages of its stack may have died with its node.

use super::commons::{List, Place, Record};
use super::context::{MAIN, me};
use super::layout::{LARGE_STACKS, Site, THREAD_ARENAS};
use super::stop;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call, Question};
use std::ops::Range;
use std::sync::OnceLock;

/// Marks an arena whose thread has ended with files open.
const KEPT: u32 = 1 << 31;
/// At least so much lies unmapped below a large stack, so that an overflow faults.
pub const GAP_BYTES: usize = 64 << 20;

/// The last thread to take over each arena, or 0 while it has its first tenant.
// SAFETY: zeroes mean that no arena has changed hands.
static HEIRS: Record<[u32; THREAD_ARENAS]> = unsafe { Record::at(Place::Arenas) };
/// The start, the end and the last tenant of each range that has been dealt for a large stack, in order.
// SAFETY: zeroes are an empty list.
static LARGE: Record<List<(usize, usize, WorkerId), THREAD_ARENAS>> =
    unsafe { Record::at(Place::LargeStacks) };
static OWN: OnceLock<Own> = OnceLock::new();

/// Where this worker keeps its stack and libc's allocations.
pub struct Own {
    site: Site,
    stack_area: Range<usize>,
    /// Whether another thread may have had its stack there.
    pub may_be_inherited: bool,
}

impl Own {
    pub fn libc_area(&self) -> Range<usize> {
        self.site.libc_area()
    }

    /// The room for its stack, which starts at the end.
    pub fn stack_area(&self) -> Range<usize> {
        self.stack_area.clone()
    }
}

pub fn own() -> &'static Own {
    OWN.get().expect("it is chosen before the program runs")
}

/// Chooses this worker's arena. It must be clear of the `lenders`' stacks, which stay mapped here after they end.
/// `has_files` tells whether the process of a thread that has ended is still needed.
pub fn choose(stack_bytes: usize, lenders: &[Range<usize>], has_files: fn(WorkerId) -> bool) {
    let is_clear =
        |area: Range<usize>| lenders.iter().all(|lent| lent.end <= area.start || area.end <= lent.start);
    let arenas = runtime::welcome().job.limits.thread_arenas.min(THREAD_ARENAS);
    let site = match (me().0 as usize).checked_sub(1) {
        None => Site::Main,
        Some(index) if index < arenas => Site::Thread(index),
        Some(later) => {
            let candidates = (later..later + arenas).map(|it| it % arenas);
            take_over(candidates.filter(|&index| is_clear(Site::Thread(index).stack_area())), has_files).unwrap_or_else(|| {
                stop(format_args!(
                    "has no room for its stack: at most {arenas} threads can be alive, have died or have left files open"
                ))
            })
        }
    };
    let (stack_area, may_be_inherited) = if stack_bytes <= site.stack_area().len() {
        (site.stack_area(), me().0 as usize > arenas)
    } else {
        take_large(stack_bytes, is_clear).unwrap_or_else(|| {
            stop(format_args!("has no room for a stack of {stack_bytes} bytes; ask for a smaller one"))
        })
    };
    OWN.get_or_init(|| Own { site, stack_area, may_be_inherited });
}

/// Room for a stack that no arena can hold: fresh while there is any, and then that of a thread which has ended, which it tells.
fn take_large(bytes: usize, is_clear: impl Fn(Range<usize>) -> bool) -> Option<(Range<usize>, bool)> {
    let room = bytes.checked_add(GAP_BYTES)?.checked_next_multiple_of(GAP_BYTES)?;
    LARGE.with(|large| {
        let start = large.last().map_or(LARGE_STACKS.start, |&(_, end, _)| end);
        if room <= LARGE_STACKS.end - start && large.try_push((start, start + room, me())).is_ok() {
            return Some((start..start + room, false));
        }
        let (start, end, tenant) = large.iter_mut().find(|&&mut (start, end, tenant)| {
            end - start >= room && is_clear(start..end) && has_left(tenant)
        })?;
        *tenant = me();
        Some((*start..*end, true))
    })
}

/// Keeps this worker's arena from others while its process stays after its thread, with streams in it.
pub fn keep() {
    if let Site::Thread(index) = own().site {
        HEIRS.with(|heirs| heirs[index] |= KEPT);
    }
}

/// The worker whose arena or large stack holds this address.
pub fn tenant_at(address: usize) -> WorkerId {
    if LARGE_STACKS.contains(&address) {
        return LARGE.with(|large| large.iter().find(|it| address < it.1).map_or(MAIN, |it| it.2));
    }
    let Site::Thread(index) = Site::around(address) else { return MAIN };
    HEIRS.with(|heirs| tenant(heirs, index))
}

fn tenant(heirs: &[u32], index: usize) -> WorkerId {
    WorkerId((heirs[index] & !KEPT).max(index as u32 + 1))
}

fn take_over(mut candidates: impl Iterator<Item = usize>, has_files: fn(WorkerId) -> bool) -> Option<Site> {
    HEIRS.with(|heirs| {
        let index = candidates.find(|&index| {
            let tenant = tenant(heirs, index);
            has_left(tenant) && (heirs[index] & KEPT == 0 || !has_files(tenant))
        })?;
        heirs[index] = me().0;
        Some(Site::Thread(index))
    })
}

/// Whether a thread has ended by itself. All that it wrote is then shown to this one.
pub fn has_left(thread: WorkerId) -> bool {
    runtime::call(Call::Alive(thread)) == Ok(Answer::Alive(false))
        && runtime::call(Call::Ask(Question::Join(thread))).is_ok()
}
