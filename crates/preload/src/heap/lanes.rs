//! A thread's *lane* is a part of each class's area from which only it takes fresh blocks. That needs no lock and no message, and
//! its blocks share no page with another thread's.
//!
//! Why it is safe. A lane belongs to a worker's number, which no other worker ever has, and the depot deals nothing beyond
//! [`DEPOT_BYTES`]. So a lane's blocks are all zeroes everywhere. Once they have been dealt they are like any others.

use super::class::Class;
use crate::base::context::{is_alone, me};
use crate::base::layout::CLASS_BYTES;
use lockclock::runtime;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const LANE_BYTES: usize = 32 << 20;
const MAX_LANES: usize = 1024;
const MIN_LANES: usize = 64;
/// The start of each class's area, which is the depot's.
pub const DEPOT_BYTES: usize = CLASS_BYTES - MAX_LANES * LANE_BYTES;
/// What all lanes together have dealt without the depot's knowledge is at most one part in so many of `--memory`.
const UNCHARGED_SHARE: usize = 16;

/// The bytes that this worker has taken from its lanes since it was last at the depot.
static UNCHARGED: AtomicUsize = AtomicUsize::new(0);

/// How many workers have lanes. A program that makes one thread after another must use their predecessors' blocks again.
fn count() -> usize {
    (2 * runtime::welcome().job.places() as usize).clamp(MIN_LANES, MAX_LANES)
}

/// For the depot, which counts them against `--memory`.
pub fn take_uncharged() -> usize {
    UNCHARGED.swap(0, Relaxed)
}

/// This worker's lane of one class.
#[derive(Default)]
pub struct Lane {
    dealt: usize,
}

impl Lane {
    /// Its addresses. `main` needs none while it is alone, since the depot then takes no lock.
    fn of(class: Class) -> Range<usize> {
        let number = me().0 as usize;
        if is_alone() || number >= count() || class.is_only_for_mappings() {
            return 0..0;
        }
        let offset = DEPOT_BYTES + number * LANE_BYTES;
        class.start() + offset.next_multiple_of(class.unit())..class.start() + offset + LANE_BYTES
    }

    /// Whether a block is better left unused, since it is not from this lane, and that has more.
    pub fn is_stranger(&self, class: Class, block: usize) -> bool {
        let lane = Self::of(class);
        class.shares_pages() && !lane.contains(&block) && self.dealt + class.unit() <= lane.len()
    }

    /// At most so many fresh blocks, in whole [units](Class::unit). `None` if the worker must go to the depot.
    pub fn take(&mut self, class: Class, blocks: usize) -> Option<Range<usize>> {
        let (lane, unit) = (Self::of(class), class.unit());
        let allowance = runtime::welcome().job.memory as usize / UNCHARGED_SHARE / count();
        let room =
            lane.len().saturating_sub(self.dealt).min(allowance.saturating_sub(UNCHARGED.load(Relaxed)));
        let (start, bytes) = (lane.start + self.dealt, (blocks * class.size()).min(room) / unit * unit);
        self.dealt += bytes;
        UNCHARGED.fetch_add(bytes, Relaxed);
        (bytes > 0).then_some(start..start + bytes)
    }
}
