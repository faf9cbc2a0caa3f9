//! A barrier at which a team's logs are applied: a reduction that takes no turn for each thread.
//!
//! Each member leaves its log as a [parcel](super::parcels), which its arrival publishes. The leader then applies all, in the order
//! of the members, and a second barrier shows the result. If they are large or scattered, the members apply slices of the pages, before a third.
//! At a region's end only the leader goes on, so the next region's beginning is that second barrier.
//!
//! A barrier with no logs must cost nothing. So a member with a log leaves a *wish*, for which all look afterwards. The leader then
//! sets a *horizon*: up to that meeting, all expect logs without one.
//!
//! Why it is safe. The leader writes its words only between the first barrier and the second, and the others read them only outside
//! that span, so all take the same course. A wish is written again only two meetings later, when all have read it. A slot is written again only after the
//! barrier that follows its last use. An arrival that is taken back has not counted, so nobody has looked at its parcel.

use super::parcels::{self, Packed};
use super::settling::apply;
use super::{Commons, Log, Thread, get, set, settle};
use crate::Limits;
use lockclock_memory::{Address, PAGE_SIZE, Page};

/// The pages of a [`Table`]. The leader's has a horizon for each kind of meeting, and then the last meeting that was sliced.
pub(super) const LEADERS: u64 = 0;
pub(super) const SLICED: u64 = 2;
const WISHES: u64 = 1;
const SLOTS: u64 = 2;
/// With more slices than this the members apply them, however small. Their pages would all have to come to the leader.
const LEADERS_SLICES: usize = 4;

/// A team's shared memory for this, which begins as zeroes.
#[derive(Clone, Copy, Debug)]
pub struct Table {
    /// Its first page.
    pub start: Page,
    /// The size of the team.
    pub members: u32,
}

impl Table {
    /// The size of one for so many members.
    pub fn bytes(members: u32) -> usize {
        (SLOTS as usize + members as usize) * PAGE_SIZE
    }

    pub(super) fn word(self, page: u64, index: u64) -> Address {
        Address(Page(self.start.0 + page).start().0 + index * size_of::<u64>() as u64)
    }

    fn slot(self, member: u32) -> Address {
        self.word(SLOTS + u64::from(member), 0)
    }

    pub(super) fn slots(self) -> Vec<Address> {
        (0..self.members).map(|member| self.slot(member)).collect()
    }
}

/// Which kind of barrier. All members must agree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Meeting {
    /// All go on afterwards.
    Within,
    /// Only the leader does. The others may be known to [stay](crate::types::call::Call::Stay).
    End {
        /// Whether they are.
        others_stay: bool,
    },
}

/// What a reduction needs of each member's thread.
pub trait Teammate: Thread {
    /// Waits at the team's barrier. A thread that `stays` comes straight back to it.
    async fn meet(&mut self, stays: bool);

    /// Waits there for members who are all on their way.
    async fn meet_again(&mut self);

    /// As [`Self::meet`], but gives up after a while, or for a signal's handler. False if it has, and its arrival has not counted.
    async fn try_to_meet(&mut self, stays: bool) -> bool;

    /// Whether a log whose thread has given up may have to be seen now.
    fn is_due(&mut self, log: &Log) -> bool;

    /// Shared memory that is the thread's own, until it next asks.
    async fn room(&mut self, bytes: usize) -> Address;

    /// For the leader, once all have arrived: whether no thread outside the team can run before the reduction is over.
    fn is_team_alone(&mut self) -> bool;

    /// For the leader at a region's end: has all members [apply their slices](Member::apply_slice), itself among them.
    async fn summon(&mut self, meeting: u64);
}

/// One member's part in its team's reductions.
#[derive(Clone, Debug)]
pub struct Member {
    pub(super) table: Table,
    /// The leader's is 0.
    pub(super) number: u32,
    pub(super) meetings: u64,
}

impl Member {
    /// Of a team that has [reduced](Self::reduce) so many times.
    pub fn new(table: Table, number: u32, meetings: u64) -> Self {
        Self { table, number, meetings }
    }

    /// Passes the team's barrier. Whoever goes on from there finds all the members' logs applied. This one's is left empty.
    pub async fn reduce(
        &mut self,
        log: &mut Log,
        kind: Meeting,
        commons: Commons,
        thread: &mut impl Teammate,
    ) {
        self.meetings += 1;
        let (table, meeting, leads, limits) = (self.table, self.meetings, self.number == 0, log.limits());
        let (is_end, wish) = (kind != Meeting::Within, table.word(WISHES, meeting % 2));
        if log.outweighs_its_pages() {
            settle(log, commons, thread).await;
        }
        let (horizon, goes_on) = (table.word(LEADERS, is_end.into()), leads || !is_end);
        let until = if goes_on || !log.is_empty() { get(thread, horizon).await } else { 0 };
        let is_expected = meeting <= until;
        if !log.is_empty() {
            self.leave(log, limits.slice_pages, false, thread).await;
            if !is_expected {
                set(thread, wish, meeting).await;
            }
        }
        let stays = !leads && (kind == Meeting::End { others_stay: true } || !is_end && is_expected);
        self.wait(log, stays, commons, thread).await;
        if !goes_on || !is_expected && get(thread, wish).await != meeting {
            return;
        }

        let mut is_sliced = false;
        if leads {
            let parcels = parcels::find(&table.slots(), meeting, thread).await;
            if !parcels.is_empty() && until < meeting + limits.expected_reductions / 2 {
                set(thread, horizon, meeting + limits.expected_reductions).await;
            }
            is_sliced = collect(&parcels, log, commons, thread).await;
        }
        if is_end {
            return if is_sliced {
                thread.summon(meeting).await
            };
        } else if is_sliced {
            set(thread, table.word(LEADERS, SLICED), meeting).await;
        }
        thread.meet_again().await;
        self.finish(thread).await;
    }

    /// Follows the second barrier.
    pub(super) async fn finish(&self, thread: &mut impl Teammate) {
        if get(thread, self.table.word(LEADERS, SLICED)).await == self.meetings {
            self.apply_slice(self.meetings, thread).await;
            planted::bug!(SlicesNotAwaited => return);
            thread.meet_again().await;
        }
    }

    pub(super) async fn leave(
        &self,
        log: &mut Log,
        slice_pages: u64,
        has_more: bool,
        thread: &mut impl Teammate,
    ) {
        thread.withhold_nothing().await;
        let limits = Limits { slice_pages, ..log.limits() };
        let packed = Packed::new(log.records(), &limits);
        let room = match packed.bytes_elsewhere() {
            Some(bytes) => Some(thread.room(bytes).await),
            None => None,
        };
        packed.write(self.table.slot(self.number), room, self.meetings, has_more, thread).await;
    }

    /// Passes the first barrier. A log that cannot wait for that is taken back, and settled.
    async fn wait(&self, log: &mut Log, stays: bool, commons: Commons, thread: &mut impl Teammate) {
        loop {
            planted::bug!(LogWaitsForBarrier => {
                log.clear();
            });
            if log.is_empty() {
                return thread.meet(stays).await;
            } else if thread.try_to_meet(stays).await {
                return log.clear();
            } else if thread.is_due(log) {
                self.withdraw(log, commons, thread).await;
            }
        }
    }

    /// Settles a log in place of leaving it.
    pub(super) async fn withdraw(&self, log: &mut Log, commons: Commons, thread: &mut impl Teammate) {
        if !log.is_empty() {
            settle(log, commons, thread).await;
            planted::bug!(SettledParcelLeft => return);
        }
        set(thread, self.table.slot(self.number), 0).await;
    }

    /// Applies this member's share of the parcels of a meeting. The team's barrier must follow.
    pub async fn apply_slice(&self, meeting: u64, thread: &mut impl Thread) {
        if parcels::applier_for(self.number, self.table.members) == self.number {
            let parcels = parcels::find(&self.table.slots(), meeting, thread).await;
            let share = parcels::share_of(&parcels, self.number, self.table.members);
            let words = parcels::read(&share, thread).await;
            apply(&Vec::from_iter(parcels::records(&words)), thread).await;
        }
    }
}

/// For the leader: applies the parcels, unless they are to be sliced, which it then says. Its own `log` is empty.
pub(super) async fn collect(
    parcels: &[parcels::Parcel],
    log: &mut Log,
    commons: Commons,
    thread: &mut impl Teammate,
) -> bool {
    if parcels.is_empty() {
        return false;
    }
    let is_alone = thread.is_team_alone();
    planted::bug!(ReductionIgnoresOutsiders => let is_alone = true);
    let (spans, limits) = (Vec::from_iter(parcels.iter().map(|parcel| parcel.records)), log.limits());
    let is_large = spans.iter().map(|span| span.bytes()).sum::<usize>() > limits.sliced_bytes;
    if is_alone && (is_large || parcels::count_slices(parcels) > LEADERS_SLICES) {
        return true;
    }
    let words = parcels::read(&spans, thread).await;
    let mut records = Vec::from_iter(parcels::records(&words));
    if is_alone {
        apply(&records, thread).await;
    } else {
        // Each member's batches keep their order, and those that need no other lock come first.
        records.sort_by_key(|record| (record.name.is_some(), record.batch, record.name));
        records.iter().for_each(|record| log.add_runs(record.name, record.page, record.runs));
        settle(log, commons, thread).await;
    }
    false
}
