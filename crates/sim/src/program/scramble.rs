//! All workers want one lock, and none will wait long: its line fills with places that have been given up.

use super::Patience;
use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use std::time::Duration;

#[derive(Debug)]
pub struct Scramble {
    lock: LockId,
    attempts: u64,
    /// The chance in a hundred that an attempt is a timed lock, and not a try.
    timed: u32,
    /// The longest that a worker rests, waits, or keeps the lock.
    span: Duration,
}

impl Scramble {
    pub fn draw(arena: &Arena, dice: &mut Dice) -> Self {
        Self {
            lock: dice.pick(&arena.locks),
            attempts: dice.pick(&[4, 12, 30]),
            timed: dice.pick(&[0, 10, 50]),
            span: Duration::from_millis(dice.pick(&[1, 5, 30])),
        }
    }

    pub async fn run(&self, mix: &mut Mix<'_>) {
        let thread = mix.thread;
        for _ in 0..self.attempts {
            thread.compute(mix.dice.up_to(self.span)).await;
            let (call, patience) = if mix.dice.chance(self.timed) {
                (Call::Lock(self.lock), Patience::For(mix.dice.up_to(self.span)))
            } else {
                (Call::TryLock(self.lock), Patience::Endless)
            };
            if thread.call(call, patience).await.is_ok() {
                mix.use_field().await;
                thread.compute(mix.dice.up_to(self.span)).await;
                thread.unlock(self.lock).await;
            }
        }
    }
}
