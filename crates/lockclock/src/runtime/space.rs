//! Which addresses are shared. Every interposed function asks, so the answer takes no lock.

use lockclock_protocol::job::SHARED_BASE;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Acquire, Ordering::Release};

/// The most separate ranges: the job's space and the stacks need a few, and each library's globals one more.
const MAX_RANGES: usize = 1 << 16;

static RANGES: [[AtomicUsize; 2]; MAX_RANGES] = [const { [const { AtomicUsize::new(0) }; 2] }; MAX_RANGES];
static ON_DEMAND: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
static WITHDRAWN: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
static COUNT: AtomicUsize = AtomicUsize::new(0);

/// The job's address space is known to have been dealt out up to here.
pub(super) static FRONTIER: AtomicU64 = AtomicU64::new(SHARED_BASE.0);

/// Whether this rank has been given a region.
pub(super) fn has_region() -> bool {
    FRONTIER.load(Acquire) > SHARED_BASE.0
}

/// Whether `address` is in the shared address space. Nothing is, until the process has joined a job.
pub fn is_shared(address: usize) -> bool {
    overlaps_shared(address, 1)
}

/// Whether any of the `length` bytes from `start` on [`is_shared`].
pub fn overlaps_shared(start: usize, length: usize) -> bool {
    let end = start.saturating_add(length);
    RANGES[..COUNT.load(Acquire)]
        .iter()
        .any(|[low, high]| start.max(low.load(Acquire)) < end.min(high.load(Acquire)))
}

/// Whether the kernel may fail to reach any of those bytes, since only the program's own faults bring them in.
pub fn is_beyond_kernel(start: usize, length: usize) -> bool {
    let [low, high] = &ON_DEMAND;
    overlaps_shared(start, length) || length > 0 && (low.load(Acquire)..high.load(Acquire)).contains(&start)
}

/// Says that this holds for a range that is not shared, whose faults are [served](super::on_real_fault) in another way.
pub fn map_on_demand(range: Range<usize>) {
    ON_DEMAND[0].store(range.start, Release);
    ON_DEMAND[1].store(range.end, Release);
}

/// Has faults on the worker's [stack](super::claim_stack) count as [real ones](super::on_real_fault) until that is shared. Any thread may say so.
pub fn withdraw(stack: &Range<usize>) {
    WITHDRAWN[0].store(stack.start, Release);
    WITHDRAWN[1].store(stack.end, Release);
}

/// Whether that holds for `address` now.
pub fn is_withdrawn(address: usize) -> bool {
    address < WITHDRAWN[1].load(Acquire) && WITHDRAWN[0].load(Acquire) <= address
}

pub(super) fn is_stack_withdrawn() -> bool {
    WITHDRAWN[1].load(Acquire) != 0
}

/// All shared addresses. The ranges may overlap.
pub fn shared_ranges() -> impl Iterator<Item = Range<usize>> {
    RANGES[..COUNT.load(Acquire)].iter().map(|[low, high]| low.load(Acquire)..high.load(Acquire))
}

/// Called by one thread at a time.
pub(super) fn add(range: &Range<usize>) {
    let count = COUNT.load(Acquire);
    let [low, high] = RANGES.get(count).expect("too many separate shared ranges");
    low.store(range.start, Release);
    high.store(range.end, Release);
    COUNT.store(count + 1, Release);
    if is_withdrawn(range.start) {
        WITHDRAWN[1].store(0, Release);
    }
}

/// For a forked child, which is no part of the job.
pub(super) fn clear() {
    COUNT.store(0, Release);
}
