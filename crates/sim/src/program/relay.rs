//! Parcels of data that are written under one lock, handed over through another, and used under a third or under none.
//!
//! No barrier or other publication need lie between, and most stores are of a value that the parcel has had before. So
//! only POSIX's ordering gives each load its last write.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Barrier, Call, Question};
use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

#[derive(Debug)]
pub struct Relay {
    parcels: Vec<Parcel>,
    /// The locks through which parcels are handed over.
    counters: Vec<LockId>,
    /// Those under which they are used.
    guards: Vec<LockId>,
    turns: u64,
    /// Teams meet after every so many turns.
    turns_per_barrier: u64,
    /// A turn's chance in a hundred of a publication, and of a pause.
    publishing: u32,
    pausing: u32,
}

#[derive(Debug)]
struct Parcel {
    bytes: Range<Address>,
    /// The lock whose next holder may take it, unless some worker has it.
    counter: Cell<Option<LockId>>,
}

impl Relay {
    pub fn draw(workers: u32, arena: &mut Arena, dice: &mut Dice) -> Self {
        let is_spread = dice.chance(50);
        let mut locks = |count: u64, dice: &mut Dice| {
            let place =
                |_| LockId(if is_spread && dice.chance(70) { arena.lone_page() } else { arena.word() });
            Vec::from_iter((0..count).map(place))
        };
        let counters = locks(dice.roll(1..=3), dice);
        let guards = locks(dice.pick(&[1, 2, 4, workers.into()]), dice);
        let parcel = |_| {
            let start =
                if dice.chance(if is_spread { 70 } else { 10 }) { arena.lone_page() } else { arena.word() };
            let end =
                if start.offset() == 0 && dice.chance(30) { arena.run(1).end } else { Address(start.0 + 8) };
            Parcel { bytes: start..end, counter: Cell::new(Some(dice.pick(&counters))) }
        };
        let parcels = (0..1 + workers / 2).map(parcel).collect();
        Self {
            parcels,
            counters,
            guards,
            turns: dice.roll(4..=24),
            turns_per_barrier: dice.pick(&[2, 7, u64::MAX, u64::MAX]),
            publishing: dice.pick(&[0, 0, 10]),
            pausing: dice.pick(&[0, 10, 50]),
        }
    }

    pub async fn run(&self, mix: &mut Mix<'_>, team: Option<Barrier>) {
        let (thread, mut had) = (mix.thread, None::<&Parcel>);
        for turn in 1..=self.turns {
            let counter = mix.dice.pick(&self.counters);
            thread.lock(counter).await;
            let waiting = self.parcels.iter().filter(|parcel| parcel.counter.get() == Some(counter));
            let taken = mix.dice.any(waiting).inspect(|parcel| parcel.counter.set(None));
            std::mem::replace(&mut had, taken).inspect(|parcel| parcel.counter.set(Some(counter)));
            if let Some(parcel) = had.filter(|_| mix.dice.chance(20)) {
                parcel.rewrite(mix).await;
            }
            thread.unlock(counter).await;
            if let Some(parcel) = had {
                self.work_on(parcel, mix).await;
            }
            if mix.dice.chance(self.publishing) {
                thread.just(if mix.dice.chance(50) { Call::Publish } else { Call::Alive(thread.id) }).await;
            }
            if mix.dice.chance(self.pausing) {
                thread.compute(mix.dice.up_to(Duration::from_millis(3))).await;
            }
            if let Some(team) = team.filter(|_| turn.is_multiple_of(self.turns_per_barrier)) {
                _ = thread.ask(Question::Barrier(team)).await;
            }
        }
    }

    /// Runs of sections under one lock let its token stay, and make it biased.
    async fn work_on(&self, parcel: &Parcel, mix: &mut Mix<'_>) {
        let (thread, own) = (mix.thread, mix.arena.own_locks[mix.thread.id.0 as usize]);
        let guard = if mix.dice.chance(70) { mix.dice.pick(&self.guards) } else { own };
        for _ in 0..mix.dice.pick(&[1, 1, 2, 5]) {
            if mix.dice.chance(20) {
                parcel.rewrite(mix).await;
            }
            thread.lock(guard).await;
            parcel.rewrite(mix).await;
            thread.unlock(guard).await;
        }
    }
}

impl Parcel {
    /// Loads the word at one end, and perhaps stores zeroes and ones there.
    async fn rewrite(&self, mix: &mut Mix<'_>) {
        let start = mix.dice.pick(&[self.bytes.start, Address(self.bytes.end.0 - 8)]);
        mix.thread.get(start).await;
        if mix.dice.chance(80) {
            mix.thread.set(start, mix.dice.roll(0..=u64::MAX) & 0x0101_0101_0101_0101).await;
        }
    }
}
