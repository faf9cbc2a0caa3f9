//! A barrier whose team changes, as POSIX allows. A team meets there until it may have a seat, and then strangers come.

use super::arena::Arena;
use super::mix::Mix;
use crate::Dice;
use lockclock_memory::Address;
use lockclock_protocol::call::{Barrier, Question};

#[derive(Debug)]
pub struct Rota {
    barrier: Barrier,
    /// A word for each worker.
    words: Vec<Address>,
    /// Each team in turn, and how often it meets.
    shifts: Vec<(Vec<u32>, u64)>,
}

impl Rota {
    /// Teams are runs of workers, since those tend to share a node.
    pub fn draw(workers: u32, arena: &mut Arena, dice: &mut Dice) -> Self {
        let count = dice.roll(2..=workers.min(4).into()) as u32;
        let barrier = Barrier::At { address: arena.word(), count, instance: 1 };
        let turns = dice.roll(2..=6);
        let mut shift = |_| {
            let first = dice.index(workers as usize) as u32;
            ((first..first + count).map(|worker| worker % workers).collect(), dice.roll(1..=4))
        };
        let shifts = (0..turns).map(&mut shift).collect();
        Self { barrier, words: (0..workers).map(|_| arena.word()).collect(), shifts }
    }

    /// Only where nobody dies, since the oracle could not tell which meeting a death had broken.
    pub async fn run(&self, mix: &mut Mix<'_>, everyone: Barrier) {
        let (thread, me) = (mix.thread, mix.thread.id.0);
        for (team, meetings) in self.shifts.iter().filter(|_| !thread.is_mortal()) {
            for _ in (0..*meetings).filter(|_| team.contains(&me)) {
                thread.set(self.words[me as usize], mix.dice.roll(0..=u64::MAX)).await;
                _ = thread.ask(Question::Barrier(self.barrier)).await;
                thread.get(mix.dice.pick(&self.words)).await;
            }
            _ = thread.ask(Question::Barrier(everyone)).await;
        }
    }
}
