//! How a team's posted updates ride on its barrier.
//!
//! Each member has a *slot* in shared memory, on a page of its node's. It deposits its parcel there before it arrives, so the parcel
//! travels as any halo does, with the arrival. Afterwards the slots are collected. If there is a parcel, the words are merged by plain
//! stores, and the team meets again before its program goes on. The leader merges a few words. Many are shared out by blocks, each to the
//! member that has most of them, since its node probably has those pages.
//!
//! Why it is safe. A slot is stamped with the number of its meeting, so no parcel is collected twice. Successive meetings use different
//! slots, so none is written while it may be read. All who collect thus read the same, and choose the same one merger for each word. Nothing
//! else runs meanwhile, since an exchange is only for a team that has all of its program's threads. Slots are ordinary memory, and the
//! meetings are ordinary barriers, so checkpoints and epochs need know nothing of this.
//!
//! A member that has yet to arrive may be polling for a deposited update. It can *recall* the parcel: it takes the depositor's own copy,
//! which only one can do, applies that, and cancels the deposit. The meeting cannot end before it arrives, and then shows the cancellation.

use super::parcel::{entries, updates_in};
use super::{Parcel, Update};
use crate::WorkerId;
use lockclock_memory::{Address, Block, PAGE_SIZE};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

const WORD: u64 = 8;
const SLOT_WORDS: u64 = 64;
/// A slot's words: the meeting of the latest cancellation and of the latest deposit; then that deposit's worker, the extent of its
/// addresses, and where its parcel lies, which is in the rest of the slot if it fits.
const CANCELLED: u64 = 0;
const STAMP: u64 = 1;
const WORKER: u64 = 2;
const EXTENT: u64 = 3;
const PARCEL: u64 = 5;
const INLINE: u64 = 6;
/// A member has a slot for even meetings, for odd ones, and for those that end a region. Only the leader reads the last, so only it is sent them.
const AREAS: u64 = 3;

/// A member's use of shared memory. Only the simulator's ever waits.
#[expect(async_fn_in_trait, reason = "no future is sent anywhere")]
pub trait Member {
    /// Loads a word.
    async fn get(&mut self, at: Address) -> u64;

    /// Loads so many.
    async fn load(&mut self, at: Address, words: u64) -> Vec<u64>;

    /// Stores some.
    async fn store(&mut self, at: Address, words: &[u64]);

    /// Makes an update by a plain load and a plain store.
    async fn merge(&mut self, update: Update);

    /// Memory of its own for a large parcel, which it keeps until it is next asked.
    fn room(&mut self, words: usize) -> Address;
}

/// Where a team's slots are. They begin as zeroes.
#[derive(Clone, Copy, Debug)]
pub struct Exchange {
    /// The start of a page.
    pub start: Address,
    /// The size of the team. Member 0 is its leader.
    pub members: u32,
    /// How many consecutive members share a node. It matters only to speed.
    pub per_node: u32,
}

/// One of a team's meetings.
#[derive(Clone, Copy, Debug)]
pub struct Meeting {
    /// They are counted from 1.
    pub number: u64,
    /// Whether it is the last of a region, after which only the leader goes on.
    pub ends_region: bool,
}

/// Names one deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt {
    slot: Address,
    meeting: u64,
}

/// The parcels that have come with a meeting: whose each is, and where.
#[derive(Default)]
pub struct Round {
    parcels: Vec<(u32, Address)>,
    is_large: bool,
}

fn word_at(start: Address, index: u64) -> Address {
    Address(start.0 + index * WORD)
}

impl Exchange {
    /// How much memory it takes.
    pub fn bytes(self) -> usize {
        (AREAS * self.area_bytes()) as usize
    }

    fn node_bytes(self) -> u64 {
        (u64::from(self.per_node) * SLOT_WORDS * WORD).next_multiple_of(PAGE_SIZE as u64)
    }

    fn area_bytes(self) -> u64 {
        u64::from(self.members.div_ceil(self.per_node)) * self.node_bytes()
    }

    fn slot(self, number: u32, meeting: Meeting) -> Address {
        let area = if meeting.ends_region { AREAS - 1 } else { meeting.number % 2 };
        let node =
            self.start.0 + area * self.area_bytes() + u64::from(number / self.per_node) * self.node_bytes();
        word_at(Address(node), u64::from(number % self.per_node) * SLOT_WORDS)
    }

    /// For the member with this number, which is `worker`, before it arrives. The parcel must not be empty.
    pub async fn deposit(
        self,
        (number, worker): (u32, WorkerId),
        meeting: Meeting,
        parcel: &Parcel,
        member: &mut impl Member,
    ) -> Receipt {
        let (slot, extent) = (self.slot(number, meeting), parcel.extent());
        let fits = parcel.0.len() as u64 <= SLOT_WORDS - INLINE;
        let place = if fits { word_at(slot, INLINE) } else { member.room(parcel.0.len()) };
        member.store(place, &parcel.0).await;
        let head = [meeting.number, worker.0.into(), extent.start.0, extent.end.0, place.0];
        member.store(word_at(slot, STAMP), &head).await;
        Receipt { slot, meeting: meeting.number }
    }

    /// After a meeting: its parcels, if it has had any. They must then be merged, and the team must meet again.
    pub async fn collect(self, meeting: Meeting, member: &mut impl Member) -> Option<Round> {
        let mut round = Round::default();
        for number in 0..self.members {
            let slot = self.slot(number, meeting);
            if is_deposited(slot, meeting.number, member).await {
                let place = Address(member.get(word_at(slot, PARCEL)).await);
                round.parcels.push((number, place));
                round.is_large |= place != word_at(slot, INLINE);
            }
        }
        (!round.parcels.is_empty()).then_some(round)
    }

    /// Before the meeting with this number: the deposits that can be seen so far, with their workers and their extents. It races with
    /// them, so any may be missing or wrong, until it is asked again.
    pub async fn peek(
        self,
        number: u64,
        member: &mut impl Member,
    ) -> Vec<(Receipt, WorkerId, Range<Address>)> {
        let mut found = Vec::new();
        for meeting in [false, true].map(|ends_region| Meeting { number, ends_region }) {
            for slot in (0..self.members).map(|depositor| self.slot(depositor, meeting)) {
                if is_deposited(slot, number, member).await {
                    let worker = WorkerId(member.get(word_at(slot, WORKER)).await as u32);
                    let extent = member.load(word_at(slot, EXTENT), 2).await;
                    found.push((
                        Receipt { slot, meeting: number },
                        worker,
                        Address(extent[0])..Address(extent[1]),
                    ));
                }
            }
        }
        found
    }
}

async fn is_deposited(slot: Address, meeting: u64, member: &mut impl Member) -> bool {
    let stamp = member.get(word_at(slot, STAMP)).await;
    planted::bug!(OldParcelCollectedAgain => let stamp = if stamp == 0 { 0 } else { meeting });
    planted::bug!(RecalledParcelMerged => return stamp == meeting);
    stamp == meeting && member.get(word_at(slot, CANCELLED)).await != meeting
}

impl Receipt {
    /// The number of its meeting.
    pub fn meeting(self) -> u64 {
        self.meeting
    }

    /// For the member that has recalled the parcel, before it arrives.
    pub async fn cancel(self, member: &mut impl Member) {
        member.store(word_at(self.slot, CANCELLED), &[self.meeting]).await;
    }
}

impl Round {
    /// Whether others than the leader have a share to merge.
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    /// Merges the share of the member with this number. A word's updates are merged in the order of their members.
    pub async fn merge(&self, number: u32, member: &mut impl Member) {
        if !self.is_large && number != 0 {
            return;
        }
        let mut blocks = BTreeMap::<Block, Vec<Share>>::new();
        for &(depositor, place) in &self.parcels {
            let length = member.get(place).await;
            for entry in entries(&member.load(word_at(place, 1), length).await) {
                let (start, words) = (word_at(place, 1 + length + entry.words.start), entry.words);
                blocks.entry(entry.block).or_default().push(Share {
                    depositor,
                    start,
                    words: words.end - words.start,
                });
            }
        }
        for (_, shares) in
            blocks.iter().filter(|(block, shares)| !self.is_large || merger(**block, shares) == number)
        {
            for share in shares {
                for update in updates_in(&member.load(share.start, share.words).await) {
                    member.merge(update).await;
                }
            }
        }
    }
}

/// One member's runs for a block.
struct Share {
    depositor: u32,
    start: Address,
    words: u64,
}

/// Those that have equally many take the blocks in turn.
fn merger(block: Block, shares: &[Share]) -> u32 {
    let most = shares.iter().map(|share| share.words).max();
    let equals = Vec::from_iter(shares.iter().filter(|share| Some(share.words) == most));
    equals[block.0 as usize % equals.len()].depositor
}
