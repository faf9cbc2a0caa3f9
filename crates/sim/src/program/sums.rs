//! A team whose posted updates ride on its barriers. Each must be merged just once, and its worker must not get past it before.

use super::Thread;
use super::arena::Arena;
use crate::Dice;
use lockclock_memory::{Address, BLOCK_PAGES, Operation, Operator, PAGE_SIZE, Page, PageSet};
use lockclock_protocol::call::{Answer, Barrier, Call, Question};
use lockclock_protocol::posted::{Exchange, Ledger, Meeting, Member, Update};
use std::collections::BTreeMap;
use std::time::Duration;

const PAGE: u64 = PAGE_SIZE as u64;
/// The most updates that a member posts in a step.
const MOST_UPDATES: u64 = 60;
/// Their results depend on no order.
const OPERATORS: [Operator; 4] = [Operator::Add, Operator::Add, Operator::Xor, Operator::UnsignedMax];

#[derive(Debug)]
pub struct Sums {
    exchange: Exchange,
    /// The words that all update, each as an update with no operand.
    words: Vec<Update>,
    /// For each member: a page that it alone updates, the page after that, and room for a large parcel.
    own: Vec<Address>,
    steps: Vec<Plan>,
    may_stay: bool,
}

#[derive(Debug)]
struct Plan {
    /// Tells each member what to post.
    seed: u64,
    most: u64,
    ends_region: bool,
    /// The member that recalls every parcel, if one does.
    recaller: Option<u32>,
}

struct Through<'a> {
    thread: &'a Thread,
    room: Address,
    /// The oracle allows one store to a word between two calls, so merged words wait here, each with its size.
    merged: BTreeMap<Address, (u64, usize)>,
}

impl Through<'_> {
    async fn store_merged(&mut self) {
        for (address, (value, bytes)) in std::mem::take(&mut self.merged) {
            self.thread.store(address, &value.to_le_bytes()[..bytes]).await;
        }
    }
}

impl Member for Through<'_> {
    async fn get(&mut self, at: Address) -> u64 {
        self.thread.get(at).await
    }

    async fn load(&mut self, at: Address, words: u64) -> Vec<u64> {
        let bytes = self.thread.load(at..Address(at.0 + 8 * words)).await;
        bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
    }

    async fn store(&mut self, at: Address, words: &[u64]) {
        self.thread.store(at, &Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()))).await;
    }

    async fn merge(&mut self, update: Update) {
        let old = value_of(self.thread, update).await.expect("a page is revealed before it is merged");
        let (value, _) = self.merged.entry(update.address).or_insert((old, update.operation.bytes()));
        *value = update.operation.apply(*value, update.operand);
    }

    fn room(&mut self, words: usize) -> Address {
        assert!(8 * words <= PAGE_SIZE, "its room is one page");
        self.room
    }
}

/// Loads the word of an update. `None` if its page is hidden.
async fn value_of(thread: &Thread, Update { address, operation, .. }: Update) -> Option<u64> {
    let bytes = thread.load(address..Address(address.0 + operation.bytes() as u64)).await;
    bytes.iter().rev().map(|&byte| u64::from(byte)).reduce(|higher, byte| higher << 8 | byte)
}

impl Sums {
    pub fn draw(members: u32, may_stay: bool, arena: &mut Arena, dice: &mut Dice) -> Self {
        let mut exchange = Exchange { start: Address(0), members, per_node: dice.pick(&[1, 2, 3, 9]) };
        exchange.start = arena.run(exchange.bytes() as u64 / PAGE).start;
        let mut words = Vec::new();
        for _ in 0..dice.roll(1..=5) {
            let pages = arena.run(dice.pick(&[1, 1, BLOCK_PAGES]));
            let mut next = pages.start.0 + 8 * dice.roll(0..=400);
            for _ in 0..dice.pick(&[1, 3, 12]) {
                let operation = Operation { operator: dice.pick(&OPERATORS), is_wide: dice.chance(50) };
                let address = Address(next.next_multiple_of(operation.bytes() as u64));
                words.push(Update { address, operation, operand: 0 });
                next = address.0 + operation.bytes() as u64;
            }
        }
        let own = (0..members).map(|_| arena.run(3).start).collect();
        let plan = |dice: &mut Dice| Plan {
            seed: dice.roll(0..=u64::MAX),
            most: dice.pick(&[0, 1, 1, 3, MOST_UPDATES]),
            ends_region: dice.chance(40),
            recaller: dice.chance(15).then(|| dice.index(members as usize) as u32),
        };
        Self { exchange, words, own, steps: (0..dice.pick(&[6, 25])).map(|_| plan(dice)).collect(), may_stay }
    }

    fn updates(&self, plan: &Plan, number: u32) -> Vec<Update> {
        let dice = &mut Dice::new(plan.seed ^ u64::from(number));
        let count = dice.roll(0..=plan.most);
        (0..count)
            .map(|_| Update { operand: dice.roll(0..=u32::MAX.into()), ..dice.pick(&self.words) })
            .collect()
    }

    /// Every worker is a member. It gives up at a barrier that fails.
    pub async fn run(&self, thread: &Thread, barrier: Barrier, dice: &mut Dice) -> Option<()> {
        let (me, mut ledger, mut expected) = (thread.id.0, Ledger::default(), BTreeMap::new());
        let member = &mut Through {
            thread,
            room: Address(self.own[me as usize].0 + 2 * PAGE),
            merged: BTreeMap::new(),
        };
        let meet = async || thread.ask(Question::Barrier(barrier)).await.ok();
        for (plan, number) in self.steps.iter().zip(1..) {
            self.use_own_word(member, &mut ledger, number, dice).await;
            assert!(self.updates(plan, me).into_iter().all(|update| ledger.add(update)), "they commute");
            let (parcel, meeting) = (ledger.take(), Meeting { number, ends_region: plan.ends_region });
            if !parcel.is_empty() {
                self.exchange.deposit((me, thread.id), meeting, &parcel, member).await;
            }
            if let Some(recaller) = plan.recaller {
                // This stands for the RPCs by which it would take the parcels.
                meet().await?;
                if recaller == me {
                    self.recall(plan, number, member).await;
                    member.store_merged().await;
                }
            }
            self.pass(meeting, member, meet).await?;

            for update in (0..self.exchange.members).flat_map(|number| self.updates(plan, number)) {
                let value = expected.entry(update.address).or_default();
                *value = update.operation.apply(*value, update.operand);
            }
            for word in (0..dice.roll(0..=3)).map(|_| dice.pick(&self.words)).collect::<Vec<_>>() {
                let right = expected.get(&word.address).copied().unwrap_or_default();
                assert_eq!(
                    value_of(thread, word).await,
                    Some(right),
                    "a posted update was not merged just once"
                );
            }
        }
        Some(())
    }

    /// A region's end is followed by the next one's beginning, and perhaps first by a region that merges.
    async fn pass(
        &self,
        meeting: Meeting,
        member: &mut Through<'_>,
        meet: impl AsyncFn() -> Option<Answer>,
    ) -> Option<()> {
        let (thread, me) = (member.thread, member.thread.id.0);
        if meeting.ends_region && me != 0 && self.may_stay {
            thread.just(Call::Stay).await;
        }
        meet().await?;
        if meeting.ends_region {
            if me == 0
                && let Some(round) = self.exchange.collect(meeting, member).await.filter(|it| !it.is_large())
            {
                round.merge(me, member).await;
                member.store_merged().await;
            }
            meet().await?;
        }
        if let Some(round) =
            self.exchange.collect(meeting, member).await.filter(|it| !meeting.ends_region || it.is_large())
        {
            round.merge(me, member).await;
            member.store_merged().await;
            meet().await?;
        } else if meeting.ends_region {
            // Real members collect only if the leader tells them to. These must not race with the next region's deposits.
            meet().await?;
        }
        Some(())
    }

    async fn recall(&self, plan: &Plan, meeting: u64, member: &mut Through<'_>) {
        for (receipt, worker, extent) in self.exchange.peek(meeting, member).await {
            receipt.cancel(member).await;
            for update in self.updates(plan, worker.0) {
                assert!(extent.contains(&update.address), "a poller would not have recalled {update:?}");
                member.merge(update).await;
            }
        }
    }

    /// Posts an update of a word that is its own, uses the next page, and then loads that word.
    async fn use_own_word(&self, member: &mut Through<'_>, ledger: &mut Ledger, step: u64, dice: &mut Dice) {
        let (thread, address) = (member.thread, self.own[member.thread.id.0 as usize]);
        let update =
            Update { address, operation: Operation { operator: Operator::Add, is_wide: true }, operand: 1 };
        let (page, neighbour) = (address.page(), Address(address.0 + PAGE));
        thread.hide(page.block(), PageSet::of(page)).await;
        assert!(ledger.add(update), "it is empty");
        thread.compute(dice.up_to(Duration::from_millis(3))).await;
        thread.set(neighbour, thread.get(neighbour).await + 1).await;
        if dice.chance(30) {
            thread.hide(page.block(), PageSet::of(neighbour.page())).await;
        }
        assert_eq!(value_of(thread, update).await, None, "a worker has got past its own posted update");
        thread.reveal(Page(0)..Page::END).await;
        let parcel = ledger.take_within(page..page.next());
        for update in parcel.updates() {
            member.merge(update).await;
        }
        member.store_merged().await;
        assert_eq!(
            [thread.get(address).await, thread.get(neighbour).await],
            [step; 2],
            "a posted update was not merged just once"
        );
    }
}
