//! The merge of a large array, which a team applies a few megabytes at a time, so that no member has a second copy of it.
//!
//! A member whose merge has filled a *round* brings its log to a barrier that the team has for this, where all are reduced as at its own.
//! From then on it *attends*: before it passes the team's own barrier, it comes to further rounds, until one at which nobody has more.
//! All members merge the same array, so all attend.
//!
//! Why it is safe. A merge's updates need not be one step: nobody may look at the array before all have merged. A round passes only with
//! every member there, so all count the same rounds, and it uses the team's [`Table`] while no meeting can. One that has waited too long
//! settles its log, and so has no parcel there. It is then ahead of the others, and brings nothing to their last rounds.

use super::team::{LEADERS, SLICED, collect};
use super::{Commons, Log, Member, Table, Teammate, get, parcels, set, settle};
use crate::Limits;

/// Rounds are counted apart from meetings.
const FIRST: u64 = 1 << 62;
/// The leader's word for the last round at which a member had more.
const CONTINUED: u64 = 3;
/// A round has about so many pages. Fewer would spend its time on barriers.
const LEAST_PAGES: u64 = 2048;
/// A large team's slices get shorter beyond so many, since each member is to apply one.
const MOST_PAGES: u64 = 4096;

/// How a member's try to attend a round has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Round {
    /// All logs have been applied, and some member has more.
    Continued,
    /// All have, and none has more.
    Last,
    /// The others have not come. Its own log has been settled.
    Missed,
}

impl Table {
    fn slice_pages(members: u32, limits: &Limits) -> u64 {
        (MOST_PAGES / u64::from(members)).clamp(1, limits.slice_pages)
    }

    /// How many pages of a merge fill a round of so many members. Each member then has the same part of every parcel, and keeps copies of no other.
    pub fn round_pages(members: u32, limits: &Limits) -> usize {
        LEAST_PAGES.next_multiple_of(Self::slice_pages(members, limits) * u64::from(members)) as usize
    }
}

impl Member {
    /// Of a team that has had so many rounds. Its thread must wait at their barrier.
    pub fn at_rounds(table: Table, number: u32, rounds: u64) -> Self {
        Self::new(table, number, FIRST + rounds)
    }

    /// Tries to pass the next round, and says whether it `has_more` for later ones. The log is left empty.
    pub async fn attend(
        mut self,
        log: &mut Log,
        has_more: bool,
        commons: Commons,
        thread: &mut impl Teammate,
    ) -> Round {
        self.meetings += 1;
        let (table, round, leads) = (self.table, self.meetings, self.number == 0);
        if log.outweighs_its_pages() {
            settle(log, commons, thread).await;
        }
        if has_more || !log.is_empty() {
            self.leave(log, Table::slice_pages(table.members, &log.limits()), has_more, thread).await;
        }
        while !thread.try_to_meet(!leads).await {
            if log.is_empty() || thread.is_due(log) {
                self.withdraw(log, commons, thread).await;
                return Round::Missed;
            }
        }
        log.clear();

        let [sliced, continued] = [SLICED, CONTINUED].map(|index| table.word(LEADERS, index));
        if leads {
            let parcels = parcels::find(&table.slots(), round, thread).await;
            let has_any_more = parcels.iter().any(|parcel| parcel.has_more);
            planted::bug!(RoundsEndWithLeaders => let has_any_more = has_more);
            if has_any_more {
                set(thread, continued, round).await;
            }
            if collect(&parcels, log, commons, thread).await {
                set(thread, sliced, round).await;
            }
        }
        thread.meet_again().await;
        let is_continued = get(thread, continued).await == round;
        self.finish(thread).await;
        if is_continued { Round::Continued } else { Round::Last }
    }
}
