//! A team that steps a few cells from barrier to barrier, and seldom does anything else, so that it may keep a seat.

use super::arena::Arena;
use super::mix::Mix;
use super::team::Team;
use crate::Dice;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Barrier, Call, Question};
use std::ops::Range;
use std::time::Duration;

/// The bytes at the start of a cell that are used.
const EDGE: u64 = 24;

/// Two buffers take turns. Each has a cell for every member.
#[derive(Debug)]
pub struct Steps {
    members: Vec<WorkerId>,
    barrier: Barrier,
    start: Address,
    cell: u64,
    steps: u64,
    /// A member's chance in a hundred, at each step, of doing something else, and of rewriting its slab.
    straying: u32,
    rewriting: u32,
    /// Whether it goes from one OpenMP region to the next, with its first member as the leader.
    pub has_regions: bool,
    /// The longest that a step computes.
    work: Duration,
}

impl Steps {
    pub fn draw(members: Vec<WorkerId>, barrier: Barrier, arena: &mut Arena, dice: &mut Dice) -> Self {
        let (cell, start) = (dice.pick(&[EDGE, 1500, PAGE_SIZE as u64]), arena.page());
        (0..2 * members.len()).for_each(|_| _ = arena.page());
        let (steps, straying) = (dice.pick(&[12, 30, 90]), dice.pick(&[0, 0, 2, 8]));
        let (rewriting, has_regions) = dice.pick(&[(0, false), (10, true), (100, false)]);
        Self {
            members,
            barrier,
            start,
            cell,
            steps,
            straying,
            rewriting,
            has_regions,
            work: Duration::from_millis(dice.pick(&[0, 1, 20])),
        }
    }

    /// Steps for teams that take them at the same time, now and then with all their cells on one page.
    pub fn draw_abreast(teams: &[Team], arena: &mut Arena, dice: &mut Dice) -> Vec<Self> {
        let mut all: Vec<_> =
            teams.iter().map(|team| Self::draw(team.members.clone(), team.barrier, arena, dice)).collect();
        if dice.chance(50) {
            let mut next = arena.page();
            for steps in &mut all {
                (steps.start, steps.cell) = (next, EDGE);
                next.0 += 2 * steps.members.len() as u64 * EDGE;
            }
        }
        all
    }

    pub fn has(&self, worker: WorkerId) -> bool {
        self.members.contains(&worker)
    }

    fn cell(&self, step: u64, member: usize) -> Range<Address> {
        let start = self.start.0 + (step % 2 * self.members.len() as u64 + member as u64) * self.cell;
        Address(start)..Address(start + EDGE)
    }

    pub async fn run(&self, mix: &mut Mix<'_>) {
        match self.members.iter().position(|&member| member == mix.thread.id) {
            Some(member) => self.step(member, mix).await,
            None => self.watch(mix).await,
        }
    }

    async fn step(&self, me: usize, mix: &mut Mix<'_>) {
        let (thread, slab) = (mix.thread, mix.arena.slabs[mix.thread.id.0 as usize].start);
        for step in 0..self.steps {
            thread.compute(mix.dice.up_to(self.work)).await;
            let own = self.cell(step, me);
            thread.store(own.start, &mix.habits.values(&own, mix.dice)).await;
            if mix.dice.chance(self.rewriting) {
                thread.set(slab, mix.dice.roll(0..=u64::MAX)).await;
            }
            if mix.dice.chance(self.straying) {
                mix.run(1).await;
            }
            if self.has_regions && thread.oracle.borrow().ends_with_any_failure() {
                self.join(step, me, mix).await;
            }
            _ = thread.ask(Question::Barrier(self.barrier)).await;
            self.read(step, mix).await;
            let field = &mix.arena.fields[mix.dice.index(mix.arena.fields.len())].bytes;
            thread.load(field.start..field.end.min(Address(field.start.0 + EDGE))).await;
        }
    }

    /// The barrier that ends a region. Only the leader does anything before the next, and the others nearly always say so.
    async fn join(&self, step: u64, me: usize, mix: &mut Mix<'_>) {
        let (thread, leads) = (mix.thread, self.members.iter().min() == Some(&mix.thread.id));
        if !leads && mix.dice.chance(97) {
            thread.just(Call::Stay).await;
        }
        _ = thread.ask(Question::Barrier(self.barrier)).await;
        if leads {
            self.read(step, mix).await;
            let own = self.cell(step, me);
            thread.store(own.start, &mix.habits.values(&own, mix.dice)).await;
            if mix.dice.chance(4 * self.straying) {
                mix.run(1).await;
            }
        }
    }

    /// An outsider now and then saves something for the team to see, and looks at what the team has published.
    async fn watch(&self, mix: &mut Mix<'_>) {
        let (thread, own) = (mix.thread, mix.arena.own_locks[mix.thread.id.0 as usize]);
        for step in 0..mix.dice.roll(0..=2) {
            thread
                .compute(mix.dice.up_to((self.work + Duration::from_millis(3)) * self.steps as u32 / 2))
                .await;
            if mix.dice.chance(50) {
                mix.run(2).await;
            }
            thread.lock(own).await;
            self.read(step, mix).await;
            thread.unlock(own).await;
        }
    }

    /// Long after, when the nodes that had the cells may be gone.
    pub async fn review(&self, mix: &mut Mix<'_>) {
        for step in 0..2 {
            self.read(step, mix).await;
        }
    }

    /// The cell of a dead worker that stepped alone may have stayed with its node.
    async fn read(&self, step: u64, mix: &mut Mix<'_>) {
        for (member, &worker) in self.members.iter().enumerate() {
            if self.members.len() > 1 || !mix.thread.oracle.borrow().is_dead(worker) || mix.dice.chance(5) {
                mix.thread.load(self.cell(step, member)).await;
            }
        }
    }
}
