//! Some of a program's workers, with a barrier of their own.

use super::arena::Arena;
use crate::Dice;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::Barrier;
use std::cell::Cell;

#[derive(Debug)]
pub struct Team {
    pub members: Vec<WorkerId>,
    pub barrier: Barrier,
    /// Whether it has passed its barrier in this job.
    pub has_met: Cell<bool>,
}

impl Team {
    pub fn new(members: &[WorkerId], arena: &mut Arena) -> Self {
        let barrier = Barrier::At { address: arena.word(), count: members.len() as u32, instance: 1 };
        Self { members: members.to_vec(), barrier, has_met: Cell::new(false) }
    }

    /// Two or three teams of two or more, and perhaps workers left over. There must be four at least.
    pub fn draw_several(workers: &[WorkerId], arena: &mut Arena, dice: &mut Dice) -> Vec<Self> {
        let size = dice.roll(2..=workers.len() as u64 / 2) as usize;
        workers.chunks_exact(size).take(3).map(|members| Self::new(members, arena)).collect()
    }
}
