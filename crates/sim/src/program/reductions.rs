//! A team that posts updates and reduces them, among polls, real sections and outsiders. Every outcome is known beforehand.

use super::arena::Arena;
use super::mix::Mix;
use super::poster::{Hands, Poster, ROUNDING};
use crate::Dice;
use lockclock_memory::{Address, Operation, PAGE_SIZE};
use lockclock_protocol::call::{Barrier, Call, Question};
use lockclock_protocol::posted::{self, Commons, Kind, Log, Meeting, Member, Names, Table, Teammate, Update};
use lockclock_protocol::{Limits, LockId};
use std::ops::Range;
use std::time::Duration;

const PAGE: u64 = PAGE_SIZE as u64;
/// The pages of sums, and how many of them each has. The members' own words follow those.
const PAGES: u64 = 3;
const SUMS: u64 = 12;
/// Each member's own words: an integer, a double, and the plain data that its flag stands for.
const OWN_WORDS: u64 = 3;
/// A poller looks so often, and gives up after so many looks.
const POLL: Duration = Duration::from_millis(20);
const MOST_POLLS: u32 = 3000;

#[derive(Debug)]
pub struct Reductions {
    limits: Limits,
    /// The workers from this number on are outsiders.
    members: u32,
    barrier: Barrier,
    /// That at which large merges are applied.
    rounds_barrier: Barrier,
    table: Table,
    lock: LockId,
    names: Address,
    name: LockId,
    sums: Address,
    /// The count of sections, that which outsiders add to too, and then a flag and a summons for each round.
    words: Address,
    floats: Address,
    data: Address,
    rooms: Vec<Range<Address>>,
    rounds: Vec<Round>,
    /// All the pages of these.
    all: Range<Address>,
    may_stay: bool,
}

#[derive(Debug)]
struct Round {
    is_end: bool,
    /// Whether all look at the sums afterwards, if it is no end. That takes a barrier of its own.
    is_checked: bool,
    /// The member that waits for all the others' flags before it comes to the barrier.
    poller: Option<u32>,
    moves: Vec<Vec<Move>>,
}

#[derive(Clone, Copy, Debug)]
enum Move {
    /// To so many sums in a row, from this one on.
    Add {
        first: u64,
        count: u64,
        amount: u64,
    },
    /// To the sums of one page after another, for so many parts. All members do that before the same meeting.
    Merge {
        parts: u64,
        amount: u64,
    },
    /// So many times to its own integer.
    Own(Operation, u64, u32),
    Float(u32),
    Load,
    /// Posts to its own integer, and loads that after a time in which the job may go back.
    LoadLater(Duration),
    Store(u64),
    Section {
        is_real: bool,
    },
    WithOutsiders,
    /// As its timer would.
    Settle,
    Compute(Duration),
}

/// What a member knows by itself.
#[derive(Default)]
struct Known {
    integer: u64,
    float: f64,
    has_taken_name: bool,
    /// How many rounds of merges it has passed, and whether it must attend more.
    passed: u64,
    attends: bool,
}

impl Move {
    fn draw(real: u32, dice: &mut Dice) -> Self {
        match dice.roll(0..=11) {
            0..=3 => {
                let first = dice.roll(0..=PAGES * SUMS - 1);
                let count = dice.pick(&[1, 1, 4, PAGES * SUMS]).min(PAGES * SUMS - first);
                Self::Add { first, count, amount: dice.roll(1..=1000) }
            }
            4 | 5 => {
                let operation =
                    dice.pick(&[Operation::Add, Operation::Subtract, Operation::Multiply, Operation::Xor]);
                Self::Own(operation, dice.roll(1..=99) | 1, dice.pick(&[1, 1, 9]))
            }
            6 => Self::Float(dice.pick(&[1, 9])),
            7 if dice.chance(50) => Self::LoadLater(dice.up_to(Duration::from_millis(500))),
            7 => Self::Load,
            8 | 9 => Self::Section { is_real: dice.chance(real) },
            10 => Self::WithOutsiders,
            _ => {
                let (value, time) = (dice.roll(0..=9), dice.up_to(Duration::from_millis(30)));
                dice.pick(&[Self::Store(value), Self::Settle, Self::Compute(time)])
            }
        }
    }
}

fn word(start: Address, index: u64) -> Address {
    Address(start.0 + 8 * index)
}

fn update(address: Address, operation: Operation, operand: u64) -> Update {
    Update {
        address,
        kind: Kind::new(operation, 8, ROUNDING),
        operand: operand.into(),
        is_associative: false,
    }
}

impl Reductions {
    /// There must be two workers at least.
    pub fn draw(workers: u32, limits: Limits, may_stay: bool, arena: &mut Arena, dice: &mut Dice) -> Self {
        // The shrunk log is full as soon as it has a shadow.
        let limits = Limits { posted_bytes: dice.pick(&[limits.posted_bytes, 4 * PAGE_SIZE]), ..limits };
        let members = workers - u32::from(workers > 2 && dice.chance(25));
        let barrier = Barrier::At { address: arena.word(), count: members, instance: 1 };
        let rounds_barrier = Barrier::At { address: arena.word(), count: members, instance: 1 };
        let (lock, name) = (LockId(arena.word()), LockId(arena.word()));
        let table = Table { start: arena.run(Table::bytes(members) as u64 / PAGE).start.page(), members };
        let (names, sums, words, floats) = (arena.page(), arena.run(PAGES).start, arena.page(), arena.page());
        let (data, rooms) = (arena.page(), Vec::from_iter((0..members).map(|_| arena.run(3))));
        let (ends, real, polls) =
            (dice.pick(&[0, 50, 100]), dice.pick(&[0, 0, 10, 40]), dice.pick(&[0, 0, 30]));
        let merges = dice.pick(&[0, 0, 30]);
        let round = |dice: &mut Dice| {
            let (most, idle) = (dice.pick(&[0, 1, 3, 10]), dice.pick(&[0, 0, 70]));
            let parts = dice.chance(merges).then(|| dice.roll(1..=4));
            let moves = |dice: &mut Dice| {
                let count = if dice.chance(idle) { 0 } else { dice.roll(0..=most) };
                let mut moves = Vec::from_iter((0..count).map(|_| Move::draw(real, dice)));
                if let Some(parts) = parts {
                    moves.insert(
                        dice.roll(0..=count) as usize,
                        Move::Merge { parts, amount: dice.roll(1..=1000) },
                    );
                }
                moves
            };
            let (is_end, is_checked) = (dice.chance(ends), dice.chance(40));
            let poller = dice.any(0..members).filter(|_| dice.chance(polls));
            Round { is_end, is_checked, poller, moves: (0..members).map(|_| moves(dice)).collect() }
        };
        let rounds = (0..dice.roll(2..=12)).map(|_| round(dice)).collect();
        let all = table.start.start()..arena.page();
        Self {
            limits,
            members,
            barrier,
            rounds_barrier,
            table,
            lock,
            names,
            name,
            sums,
            words,
            floats,
            data,
            rooms,
            rounds,
            all,
            may_stay,
        }
    }

    fn sum(&self, index: u64) -> Address {
        word(self.sums, index / SUMS * PAGE / 8 + index % SUMS)
    }

    /// The integer lies among the sums.
    fn own(&self, member: u32, index: u64) -> Address {
        let pages = [Address(self.sums.0 + u64::from(member) % PAGES * PAGE), self.floats, self.data];
        word(pages[index as usize], SUMS + u64::from(member) * OWN_WORDS + index)
    }

    /// What the moves of the first so many rounds come to.
    fn total(&self, rounds: usize, amount: impl Fn(Move) -> u64) -> u64 {
        self.rounds[..rounds]
            .iter()
            .flat_map(|round| round.moves.iter().flatten())
            .map(|&it| amount(it))
            .sum()
    }

    pub async fn run(&self, mix: &mut Mix<'_>, everyone: Barrier) {
        let (thread, me) = (mix.thread, mix.thread.id.0);
        (self.all.start.0..self.all.end.0).step_by(PAGE_SIZE).for_each(|at| thread.judge_alone(Address(at)));
        let hands = Hands {
            thread,
            dice: mix.dice,
            limits: self.limits,
            barrier: self.barrier,
            room: self.rooms.get(me as usize).cloned().unwrap_or(self.all.end..self.all.end),
            may_stay: self.may_stay,
            has_outsiders: self.members < mix.arena.own_locks.len() as u32,
            summons: None,
        };
        let commons = Commons { lock: self.lock, names: Names(self.names) };
        let mut poster = Poster { hands, log: Log::new(self.limits), commons };
        let outsiders_adds = if poster.hands.has_outsiders { 4 * self.rounds.len() as u64 } else { 0 };
        if me < self.members {
            self.take_part(me, &mut poster).await;
        } else {
            for _ in 0..outsiders_adds {
                poster.fetch_add(word(self.words, 1), 1).await;
            }
        }
        _ = thread.ask(Question::Barrier(everyone)).await;
        self.check(self.rounds.len(), &mut poster).await;
        let adds = self.total(self.rounds.len(), |it| matches!(it, Move::WithOutsiders).into());
        assert_eq!(
            poster.get(word(self.words, 1)).await,
            adds + outsiders_adds,
            "an outsider's sum is wrong"
        );
    }

    async fn take_part(&self, me: u32, poster: &mut Poster<'_>) {
        let (mut member, mut known) = (Member::new(self.table, me, 0), Known::default());
        for (index, round) in self.rounds.iter().enumerate() {
            let [flag, summons] = [2, 3].map(|first| word(self.words, first + 2 * index as u64));
            // The poller too, so that it has a copy of the page that may grow stale.
            if round.poller.is_some() {
                poster.set(self.own(me, 2), index as u64 + 1).await;
            }
            for &next in &round.moves[me as usize] {
                self.make(next, me, &mut known, poster).await;
            }
            match round.poller {
                Some(poller) if poller == me => self.poll(me, flag, index as u64 + 1, poster).await,
                Some(_) => {
                    poster.post(update(flag, Operation::Add, 1)).await;
                    // Otherwise its arrival publishes the data, long before the flag is applied.
                    if index % 2 == 0 {
                        poster.settle().await;
                    }
                }
                None => {}
            }

            for tries in 0.. {
                assert!(tries < MOST_POLLS, "a member waits for rounds that the others have left");
                if !known.attends || self.attend(me, false, &mut known, poster).await == posted::Round::Last {
                    break;
                }
            }
            known.attends = false;
            let kind = if round.is_end { Meeting::End { others_stay: true } } else { Meeting::Within };
            poster.hands.summons = Some((member.clone(), summons));
            member.reduce(&mut poster.log, kind, poster.commons, &mut poster.hands).await;
            if if round.is_end { me == 0 } else { round.is_checked } {
                self.check(index + 1, poster).await;
            }
            if round.is_end || round.is_checked {
                poster.hands.meet_again().await;
            }
            if round.is_end && me > 0 && poster.get(summons).await != 0 {
                member.apply_slice(index as u64 + 1, &mut poster.hands).await;
                poster.hands.meet(true).await;
                poster.hands.meet_again().await;
            }
        }
        self.make(Move::Load, me, &mut known, poster).await;
    }

    async fn attend(
        &self,
        me: u32,
        has_more: bool,
        known: &mut Known,
        poster: &mut Poster<'_>,
    ) -> posted::Round {
        let member = Member::at_rounds(self.table, me, known.passed);
        poster.hands.barrier = self.rounds_barrier;
        let round = member.attend(&mut poster.log, has_more, poster.commons, &mut poster.hands).await;
        poster.hands.barrier = self.barrier;
        (known.passed, known.attends) = (known.passed + u64::from(round != posted::Round::Missed), true);
        assert!(!has_more || round != posted::Round::Last, "the rounds end while a member has more");
        round
    }

    async fn poll(&self, me: u32, flag: Address, data: u64, poster: &mut Poster<'_>) {
        for polls in 0.. {
            assert!(polls < MOST_POLLS, "a posted update never takes effect");
            if poster.fetch_add(flag, 0).await == u64::from(self.members) - 1 {
                break;
            }
            poster.hands.thread.compute(POLL).await;
        }
        for other in (0..self.members).filter(|&other| other != me) {
            assert_eq!(
                poster.get(self.own(other, 2)).await,
                data,
                "an update has overtaken an earlier write"
            );
        }
    }

    async fn make(&self, next: Move, me: u32, known: &mut Known, poster: &mut Poster<'_>) {
        match next {
            Move::Add { first, count, amount } => {
                for row in
                    Vec::from_iter(first..first + count).chunk_by(|one, next| one / SUMS == next / SUMS)
                {
                    poster.post_row(update(self.sum(row[0]), Operation::Add, amount), row.len()).await;
                }
            }
            Move::Merge { parts, amount } => {
                let mut waits = true;
                for part in 0..parts {
                    poster
                        .post_row(
                            update(self.sum(part % PAGES * SUMS), Operation::Add, amount),
                            SUMS as usize,
                        )
                        .await;
                    // One that misses a round for a signal's handler waits for the next.
                    waits = waits
                        && (self.attend(me, true, known, poster).await != posted::Round::Missed
                            || poster.hands.dice.chance(50));
                }
            }
            Move::Own(operation, operand, times) => {
                for _ in 0..times {
                    known.integer = operation.apply(8, known.integer, operand.into());
                    poster.post_row(update(self.own(me, 0), operation, operand), 1).await;
                }
                if times > 1 && poster.hands.dice.chance(50) {
                    known.integer = known.integer.wrapping_mul(3);
                    poster.post(update(self.own(me, 0), Operation::Multiply, 3)).await;
                }
            }
            Move::Float(times) => {
                for _ in 0..times {
                    let amount = poster.hands.dice.roll(1..=1000) as f64 / 7.0;
                    known.float += amount;
                    poster.post(update(self.own(me, 1), Operation::FloatAdd, amount.to_bits())).await;
                }
            }
            Move::LoadLater(time) => {
                known.integer = known.integer.wrapping_add(1);
                poster.post(update(self.own(me, 0), Operation::Add, 1)).await;
                poster.hands.thread.compute(time).await;
                assert_eq!(
                    poster.get(self.own(me, 0)).await,
                    known.integer,
                    "a thread's own words are wrong"
                );
            }
            Move::Load => {
                let found = [poster.get(self.own(me, 0)).await, poster.get(self.own(me, 1)).await];
                assert_eq!(found, [known.integer, known.float.to_bits()], "a thread's own words are wrong");
            }
            Move::Store(value) => {
                known.integer = value;
                poster.set(self.own(me, 0), value).await;
            }
            Move::Section { is_real } => {
                if is_real || !poster.post_section(self.name, &[update(self.words, Operation::Add, 1)]).await
                {
                    self.take_section(known, poster).await;
                }
            }
            Move::WithOutsiders => poster.post(update(word(self.words, 1), Operation::Add, 1)).await,
            Move::Settle => poster.settle().await,
            Move::Compute(time) => poster.hands.thread.compute(time).await,
        }
    }

    async fn take_section(&self, known: &mut Known, poster: &mut Poster<'_>) {
        let (thread, is_first) = (poster.hands.thread, !std::mem::replace(&mut known.has_taken_name, true));
        poster.settle().await;
        if is_first {
            poster.commons.names.before_first_section(self.name, &mut poster.hands).await;
        }
        thread.just(Call::Publish).await;
        thread.lock(self.name).await;
        if is_first {
            poster.commons.begin_first_section(self.name, &mut poster.hands).await;
        }
        let count = thread.get(self.words).await;
        thread.compute(poster.hands.dice.up_to(Duration::from_millis(5))).await;
        thread.set(self.words, count + 1).await;
        thread.just(Call::UnlockOwn(self.name)).await;
    }

    /// Looks at what so many rounds have come to.
    async fn check(&self, rounds: usize, poster: &mut Poster<'_>) {
        for index in 0..PAGES * SUMS {
            let amount = |it| match it {
                Move::Add { first, count, amount } if (first..first + count).contains(&index) => amount,
                Move::Merge { parts, amount } => amount * parts.saturating_sub(index / SUMS).div_ceil(PAGES),
                _ => 0,
            };
            assert_eq!(poster.get(self.sum(index)).await, self.total(rounds, amount), "a sum is wrong");
        }
        let sections = self.total(rounds, |it| matches!(it, Move::Section { .. }).into());
        assert_eq!(poster.get(self.words).await, sections, "the sections' sum is wrong");
    }
}
