//! Whether the workers stand where a checkpoint can be taken, and who is to save which pages.
//!
//! Why it is safe. Workers that stand still make no call, so if two censuses in a row find every living worker
//! standing, no thread is being born or leaving. That leaves barriers. Each lets its waiters go in groups of its count.
//! So if the passes that workers have noticed are a multiple of the count, then so are those that they have not, and if
//! fewer than the count are waiting, there are none. The barrier of all has no count, since ranks leave. Nobody has been
//! let go there if all have noticed the same passes, and one is not waiting.
//!
//! The arrival of a rank that has exited at a barrier still counts, and no checkpoint can hold it. Such a rank counts its pass in
//! advance. While nobody waits there, all other passes have been noticed, so the sum is a multiple of the count only if that has come true.

use super::Report;
use super::placement::{Fullness, compare_fullness};
use crate::call::{Barrier, Call, Question};
use crate::registry::Roster;
use crate::{Machine, WorkerId};
use lockclock_memory::{Block, PAGE_SIZE, Page, PageMap, PageSet};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A barrier's address, and its count.
pub type BarrierName = (u64, u32);

/// The name of the barrier of all living ranks.
const BARRIER_OF_ALL: BarrierName = (0, u32::MAX);

/// The barrier that a call waits at.
pub fn barrier_of(call: &Call) -> Option<BarrierName> {
    match *call {
        Call::Ask(Question::Barrier(Barrier::At { address, count, .. })) => Some((address.0, count)),
        Call::Ask(Question::Barrier(Barrier::All)) => Some(BARRIER_OF_ALL),
        _ => None,
    }
}

/// Counts one more of a worker's passes.
pub fn note_pass(passes: &mut BTreeMap<BarrierName, u32>, barrier: BarrierName) {
    let passes = passes.entry(barrier).or_default();
    *passes = (*passes + 1) % barrier.1;
}

/// The name under which workers count the times that they have heard of two meetings of a barrier passed at once.
///
/// The second of those is no pass. So without this count, one who has yet to notice it would seem to be waiting for a
/// meeting that the others will never come to.
pub fn doubles_of((address, count): BarrierName) -> BarrierName {
    (address | 1 << 63, count)
}

/// Marks the address under which ranks count their exits at a barrier.
const DESERTED: u64 = 1 << 62;

/// Counts the pass that a rank will never notice, since it exits while it waits.
pub fn note_desertion(passes: &mut BTreeMap<BarrierName, u32>, barrier: BarrierName) {
    if barrier != BARRIER_OF_ALL {
        note_pass(passes, barrier);
        note_pass(passes, (barrier.0 | DESERTED, u32::MAX));
    }
}

/// What one machine finds, or all of them together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    /// The workers that stand still, each with the barrier that it waits at.
    pub standing: BTreeMap<WorkerId, Option<BarrierName>>,
    /// The passes of those, and of the workers that have left, modulo each barrier's count.
    pub passes: BTreeMap<BarrierName, u32>,
    /// How often those that stand still have passed the barrier of all.
    laps: BTreeSet<u32>,
    /// What the registry says, as read during this census.
    pub roster: Option<Roster>,
    /// Whether a worker is on its way to standing still, and waits only for nodes.
    pub has_settling: bool,
}

impl Census {
    /// Counts a worker that stands still, with the barrier that it waits at and its passes.
    pub fn add_standing(
        &mut self,
        worker: WorkerId,
        at: Option<BarrierName>,
        passes: &BTreeMap<BarrierName, u32>,
    ) {
        self.standing.insert(worker, at);
        self.laps.insert(passes.get(&BARRIER_OF_ALL).copied().unwrap_or(0));
        self.add_passes(passes);
    }

    /// Counts more passes.
    pub fn add_passes(&mut self, passes: &BTreeMap<BarrierName, u32>) {
        for (&barrier, &more) in passes.iter().filter(|(barrier, _)| **barrier != BARRIER_OF_ALL) {
            let sum = (self.passes.remove(&barrier).unwrap_or(0) + more) % barrier.1;
            if sum > 0 {
                self.passes.insert(barrier, sum);
            }
        }
    }

    /// Adds another machine's.
    #[must_use]
    pub fn join(mut self, other: Self) -> Self {
        self.add_passes(&other.passes);
        self.standing.extend(other.standing);
        self.laps.extend(other.laps);
        self.has_settling |= other.has_settling;
        Self { roster: self.roster.or(other.roster), ..self }
    }

    /// The first living worker that does not stand still.
    pub fn straggler(&self) -> Option<WorkerId> {
        let mut living = self.roster.iter().flat_map(Roster::living).map(|(worker, _)| worker);
        living.find(|worker| !self.standing.contains_key(worker))
    }

    /// Whether all stand still, and the arrival of a rank that has exited may yet be needed.
    pub(super) fn may_lack_arrival(&self) -> bool {
        self.uses_deserted_barrier() && self.is_complete()
    }

    fn uses_deserted_barrier(&self) -> bool {
        let deserted = self.passes.keys().filter(|it| it.0 & DESERTED != 0);
        let is_in_use =
            |address| self.passes.keys().chain(self.standing.values().flatten()).any(|it| it.0 == address);
        deserted.map(|it| it.0 & !DESERTED).any(is_in_use)
    }

    fn is_complete(&self) -> bool {
        self.straggler().is_none()
            && self.roster.as_ref().is_some_and(|it| it.living().count() == self.standing.len())
    }
}

/// Whether a checkpoint may be taken after these two censuses of the whole job, which did not overlap.
pub(super) fn is_consistent(earlier: &Census, later: &Census) -> bool {
    let barriers: BTreeSet<_> = later.standing.values().flatten().collect();
    planted::bug!(CutSplitsBarrier => let barriers = BTreeSet::new());
    let waiting = |barrier| later.standing.values().filter(|&&at| at == Some(barrier)).count();
    let is_shut = |&barrier: &BarrierName| match barrier {
        BARRIER_OF_ALL => later.laps.len() == 1 && waiting(barrier) < later.standing.len(),
        (_, count) => {
            let is_noticed = [barrier, doubles_of(barrier)].iter().all(|it| !later.passes.contains_key(it));
            is_noticed && waiting(barrier) < count as usize
        }
    };
    earlier.is_complete()
        && later.is_complete()
        && earlier.standing.len() == later.standing.len()
        && barriers.into_iter().all(is_shut)
}

/// The pages that one worker may have written. Its program can store only to those that have been made writable.
#[derive(Default)]
pub struct Written {
    /// Since it last prepared for a checkpoint.
    pub since_checkpoint: PageMap,
    /// Those that it can still write.
    pub open: PageMap,
}

impl Written {
    /// Notes what some pages allow from now on.
    pub fn note(&mut self, pages: &Range<Page>, is_writable: bool) {
        if is_writable {
            self.since_checkpoint.add_run(pages.clone());
            self.open.add_run(pages.clone());
        } else {
            self.open.remove(Block::covering(pages.clone()));
        }
    }

    /// Begins anew, with the pages that have `unsent` writes, since those will change without another store.
    pub fn prepare(&mut self, mut unsent: PageMap) {
        unsent.add(self.open.blocks());
        self.since_checkpoint = unsent;
    }
}

/// Pages by the machine that has their master copies: their owner's, or else their home's. A machine's number is its
/// member's place.
pub type Masters = BTreeMap<Machine, PageMap>;

/// The pages that one member is to read, by the place of the member that is to save them.
pub type Deal = BTreeMap<usize, PageMap>;

/// When pages are to be read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    /// While the workers stand still. Whatever fits is saved where it is, since that is quickest.
    Pause,
    /// While they run. A machine that the program is filling saves nothing, or it would soon have to give the checkpoint up. That costs
    /// its link no more, since one copy would have to leave in any case.
    Draft,
}

/// Deals each page that may have been written to one member, given what each has reported.
///
/// Any member can read any page, so `masters` may be out of date. Following them only spares the pages a journey.
/// What does not fit there, as on a machine that `main` has filled, is saved by the members that have most room.
/// So many pages have been `drafted` already, and have yet to be copied.
pub(super) fn deal_pages(reports: &[Report], drafted: usize, copies: u8, occasion: Occasion) -> Vec<Deal> {
    let (mut left, mut deals) = (PageMap::default(), vec![Deal::new(); reports.len()]);
    reports.iter().for_each(|report| left.add(report.written.blocks()));
    // A member will also be sent copies of others' pages, and must not be left with nothing to spare.
    let (bytes, copies) = (((left.len() + drafted) * PAGE_SIZE) as u64, u64::from(copies));
    let coming = bytes * (copies - 1) / reports.len() as u64;
    let share = |(report, fullness): (&Report, Fullness)| match fullness > Fullness::Usual
        && occasion == Occasion::Draft
    {
        true => 0,
        false => report.room.saturating_sub(coming) / (copies + 1),
    };
    let mut room = Vec::from_iter(reports.iter().zip(compare_fullness(reports)).map(share));
    let (mut spare, mut overflow) = (Vec::from_iter(reports.iter().map(|it| it.room)), Vec::new());
    let masters = reports.iter().flat_map(|it| &it.masters).map(|(machine, pages)| (machine.0.into(), pages));
    let writers = reports.iter().map(|it| &it.written).enumerate();
    for (place, pages) in masters.chain(writers) {
        for (block, pages) in pages.blocks().map(|(block, pages)| (block, pages & left.of(block))) {
            if take(&mut room[place], pages) {
                take(&mut spare[place], pages);
                deals[place].entry(place).or_default().add([(block, pages)]);
            } else {
                overflow.push((place, block, pages));
            }
        }
        left.remove(pages.blocks());
    }
    for (place, block, pages) in overflow {
        let roomiest = (0..room.len())
            .max_by_key(|&it| (room[it] >= bytes_of(pages), spare[it]))
            .expect("there are members");
        // Many of the pages may be unchanged, and then take no room. So they are dealt even if they do not seem to fit.
        let is_roomier = take(&mut room[roomiest], pages) || spare[roomiest] / 2 > spare[place];
        let saver = if is_roomier { roomiest } else { place };
        spare[saver] = spare[saver].saturating_sub(bytes_of(pages));
        deals[place].entry(saver).or_default().add([(block, pages)]);
    }
    deals
}

/// The most pages that a checkpoint would have one member publish or read. A page that many are writing costs each of them.
pub(super) fn heaviest_load(reports: &[Report]) -> usize {
    let mut loads: Masters = (0..).map(Machine).zip(reports.iter().map(|it| it.open.clone())).collect();
    for (machine, pages) in reports.iter().flat_map(|it| &it.masters) {
        loads.entry(*machine).or_default().add(pages.blocks());
    }
    loads.values().map(PageMap::len).max().unwrap_or(0)
}

/// All the pages of some deals.
pub(super) fn pages_of(deals: &[Deal]) -> PageMap {
    let mut all = PageMap::default();
    deals.iter().flat_map(Deal::values).for_each(|pages| all.add(pages.blocks()));
    all
}

fn bytes_of(pages: PageSet) -> u64 {
    (pages.len() * PAGE_SIZE) as u64
}

/// Takes these pages' bytes from `room`, if it has that many.
fn take(room: &mut u64, pages: PageSet) -> bool {
    room.checked_sub(bytes_of(pages)).map(|rest| *room = rest).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unnoticed_pass_does_not_make_up_for_a_deserters_next_arrival() {
        let (barrier, mut deserter, mut other) = ((64, 2), BTreeMap::new(), BTreeMap::new());
        note_pass(&mut deserter, barrier);
        note_desertion(&mut deserter, barrier);
        for (at, is_in_use) in [(Some(barrier), true), (None, true), (None, false)] {
            let mut census = Census::default();
            census.add_passes(&deserter);
            census.add_standing(WorkerId(0), at, &other);
            assert_eq!(census.uses_deserted_barrier(), is_in_use);
            note_pass(&mut other, barrier);
        }
    }

    #[test]
    fn a_page_is_saved_where_its_master_copy_is_whoever_wrote_it() {
        let pages = |numbers: &[u64]| PageMap::from_iter(numbers.iter().copied().map(Page));
        let main = Report { written: pages(&[1, 2, 3]), ..Report::default() };
        let home = Report { masters: [(Machine(1), pages(&[2, 4]))].into(), ..Report::default() };
        assert_eq!(
            deal_pages(&[main, home], 0, 2, Occasion::Pause),
            [[(0, pages(&[1, 3]))].into(), [(1, pages(&[2]))].into()]
        );
    }

    #[test]
    fn a_members_load_has_the_pages_that_it_is_writing_wherever_their_master_copies_are() {
        let member = |place: u16| Report {
            open: (0..6).map(Page).collect(),
            masters: [(Machine(place), (0..4).map(|it| Page(it + 4 * u64::from(place))).collect())].into(),
            ..Report::default()
        };
        assert_eq!([heaviest_load(&[member(0)]), heaviest_load(&[member(0), member(1)])], [6, 8]);
    }

    #[test]
    fn what_a_machine_has_no_room_for_is_saved_by_others() {
        let member = |pages: u64| Report { room: (64 + 3 * pages) * PAGE_SIZE as u64, ..Report::default() };
        let main = Report { written: (0..4 * 64).map(Page).collect(), ..member(64) };
        let dealt = deal_pages(&[main, member(128), member(100), member(0)], 0, 2, Occasion::Pause);
        assert_eq!(Vec::from_iter(dealt[0].values().map(|it| it.pages().count())), [64, 128, 64]);
    }
}
