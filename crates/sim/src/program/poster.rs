//! A simulated thread that posts updates, as the runtime's does.

use super::thread::{Patience, Posting, Thread};
use crate::Dice;
use lockclock_memory::{Address, PAGE_SIZE, Page, PageBytes};
use lockclock_protocol::call::{Access, Barrier, Call, Question, Refusal};
use lockclock_protocol::posted::{self, Commons, Log, Member, Rounding, Teammate, Update};
use lockclock_protocol::{Limits, LockId};
use std::ops::Range;
use std::time::Duration;

/// That of every float that is posted.
pub const ROUNDING: Rounding = Rounding(5);

/// All of it but its log.
pub struct Hands<'a> {
    pub thread: &'a Thread,
    pub dice: &'a mut Dice,
    pub limits: Limits,
    pub barrier: Barrier,
    pub room: Range<Address>,
    pub may_stay: bool,
    pub has_outsiders: bool,
    /// For the leader: its part, and the word by which it summons the others.
    pub summons: Option<(Member, Address)>,
}

pub struct Poster<'a> {
    pub hands: Hands<'a>,
    pub log: Log,
    pub commons: Commons,
}

pub fn replay(runs: &[u32], page: &mut PageBytes) {
    posted::replay(runs, page, |rounding| assert_eq!(rounding, ROUNDING, "an update is rounded wrongly"));
}

impl Poster<'_> {
    /// Posts an update to so many words in a row, within a page.
    pub async fn post_row(&mut self, mut update: Update, count: usize) {
        for left in (1..=count).rev() {
            if !self.log.is_full() && self.log.takes_freely(update.address.page()) {
                return self.log.post_row(&update, std::iter::repeat_n(update.operand as u64, left));
            }
            self.post(update).await;
            update.address.0 += update.kind.bytes() as u64;
        }
    }

    pub async fn post(&mut self, update: Update) {
        if self.log.is_full() {
            self.settle().await;
        }
        self.hands.thread.for_posting(Posting::Withhold(update.address.page())).await;
        self.log.post(&update);
        self.hands.thread.for_posting(Posting::Amend(update)).await;
    }

    /// Posts an additive section, unless its lock must be taken.
    pub async fn post_section(&mut self, name: LockId, updates: &[Update]) -> bool {
        if self.commons.names.is_taken(name, &mut self.hands).await {
            return false;
        }
        let mut section = Log::new(self.hands.limits);
        for update in updates {
            section.post(update);
            self.hands.thread.for_posting(Posting::Amend(*update)).await;
            self.hands.thread.for_posting(Posting::Withhold(update.address.page())).await;
        }
        self.log.add_section(name, &mut section);
        true
    }

    pub async fn settle(&mut self) {
        if !self.log.is_empty() {
            posted::settle(&mut self.log, self.commons, &mut self.hands).await;
        }
    }

    /// A plain load.
    pub async fn get(&mut self, at: Address) -> u64 {
        loop {
            match self.hands.thread.unless_withheld(at, None).await {
                Ok(value) => return value,
                Err(access) => self.serve_fault(at.page(), access).await,
            }
        }
    }

    /// A plain store.
    pub async fn set(&mut self, at: Address, value: u64) {
        while let Err(access) = self.hands.thread.unless_withheld(at, Some(value)).await {
            self.serve_fault(at.page(), access).await;
        }
    }

    async fn serve_fault(&mut self, page: Page, access: Access) {
        match access {
            Access::Read => self.hands.thread.for_posting(Posting::Show(page, self.log.show(page))).await,
            Access::Write => self.settle().await,
        }
    }

    /// An atomic update whose result is used.
    pub async fn fetch_add(&mut self, at: Address, amount: u64) -> u64 {
        self.settle().await;
        let (thread, lock) = (self.hands.thread, self.commons.lock);
        thread.just(Call::Publish).await;
        thread.lock(lock).await;
        let old = thread.get(at).await;
        if amount > 0 {
            thread.set(at, old + amount).await;
        }
        thread.just(Call::UnlockOwn(lock)).await;
        thread.just(Call::Publish).await;
        old
    }
}

impl Hands<'_> {
    async fn wait(&mut self, stays: bool, patience: Patience) -> bool {
        if stays && self.may_stay {
            self.thread.just(Call::Stay).await;
        }
        self.thread.call(Call::Ask(Question::Barrier(self.barrier)), patience).await != Err(Refusal::TimedOut)
    }
}

impl posted::Thread for Hands<'_> {
    async fn call(&mut self, call: Call) {
        self.thread.just(call).await;
    }

    /// Simulated threads look at updates only under a lock or after a barrier, so none need stand still.
    async fn call_unseen(&mut self, calls: Vec<Call>) {
        for call in calls {
            self.thread.just(call).await;
            if self.dice.chance(20) {
                self.thread.compute(self.dice.up_to(Duration::from_millis(100))).await;
            }
        }
    }

    async fn load(&mut self, at: Address, words: &mut [u32]) {
        let bytes = self.thread.load(at..Address(at.0 + size_of_val(words) as u64)).await;
        words
            .iter_mut()
            .zip(bytes.as_chunks().0)
            .for_each(|(word, &bytes)| *word = u32::from_le_bytes(bytes));
    }

    async fn store(&mut self, at: Address, words: &[u32]) {
        self.thread.store(at, &Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()))).await;
    }

    async fn apply(&mut self, page: Page, runs: &[u32]) {
        let old = self.thread.load(page.start()..page.next().start()).await;
        let mut new: PageBytes = old[..].try_into().expect("it is a page");
        replay(runs, &mut new);
        let changed = Vec::from_iter((0..PAGE_SIZE).filter(|&at| old[at] != new[at]));
        for run in changed.chunk_by(|one, next| one + 1 == *next) {
            self.thread.store(Address(page.start().0 + run[0] as u64), &new[run[0]..][..run.len()]).await;
        }
    }

    async fn withhold_nothing(&mut self) {
        self.thread.for_posting(Posting::WithholdNothing).await;
    }
}

impl Teammate for Hands<'_> {
    async fn meet(&mut self, stays: bool) {
        self.wait(stays, Patience::Endless).await;
    }

    async fn meet_again(&mut self) {
        self.meet(false).await;
    }

    async fn try_to_meet(&mut self, stays: bool) -> bool {
        let longest = Duration::from_millis(self.dice.pick(&[1, 20, 500, 500, 500]));
        let patience = Patience::For(self.dice.up_to(longest));
        self.wait(stays, patience).await
    }

    fn is_due(&mut self, _: &Log) -> bool {
        self.dice.chance(50)
    }

    async fn room(&mut self, bytes: usize) -> Address {
        assert!(
            bytes as u64 <= self.room.end.0 - self.room.start.0,
            "the program has room for {bytes} bytes"
        );
        self.room.start
    }

    fn is_team_alone(&mut self) -> bool {
        !self.has_outsiders
    }

    async fn summon(&mut self, meeting: u64) {
        let (member, word) = self.summons.clone().expect("only the leader summons");
        self.thread.set(word, meeting).await;
        self.meet_again().await;
        member.apply_slice(meeting, self).await;
        self.meet_again().await;
    }
}
