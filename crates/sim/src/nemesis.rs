//! Strikes a world in episodes, and knows what the job is excused for afterwards.
//!
//! In an episode some machines fail, in any way and at overlapping times. Then all is mended, and the job must get
//! healthy again. Programs are short beside timeouts, so they are held back and let go in bursts: just before each
//! blow, and at each new view.

use crate::{Dice, World};
use lockclock_protocol::Machine;
use std::time::Duration;

/// Failure timeouts within which a mended job must be healthy.
const TIMEOUTS_TO_HEAL: u32 = 60;

/// The most calls that programs make between two episodes.
const LONGEST_RUN: u64 = 600;

/// What follows from more failures at once than the job was built for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Excuses {
    /// As many machines failed as there are copies.
    pub may_lose_data: bool,
    /// Half of the voters may have failed.
    pub may_block: bool,
}

pub struct Nemesis<'a> {
    world: &'a mut World,
    dice: Dice,
    timeout: Duration,
    /// The most calls in a burst.
    burst: u64,
    excuses: Excuses,
}

impl<'a> Nemesis<'a> {
    pub fn new(world: &'a mut World, mut dice: Dice) -> Self {
        let (timeout, burst) = (world.job().failure_timeout, dice.pick(&[10, 40, 150]));
        Self { world, dice, timeout, burst, excuses: Excuses::default() }
    }

    pub fn run(mut self) -> Excuses {
        for _ in 0..self.dice.roll(1..=4) {
            if self.world.ending().is_some() || self.excuses.may_block {
                break;
            }
            if self.dice.chance(40) {
                self.lie_in_wait();
            }
            if self.dice.chance(35) { self.annoy() } else { self.episode() }
        }
        self.world.allow(u64::MAX);
        self.excuses
    }

    /// Lets the programs get further than a burst would, since pages are owned and teams seated only after many barriers.
    /// It may then kill a worker that waits on a seat.
    fn lie_in_wait(&mut self) {
        let (calls, aims_at_seats) = (self.dice.roll(0..=LONGEST_RUN), self.dice.chance(50));
        self.world.allow(calls);
        let is_time = |world: &World| world.allowance() == 0 || world.ending().is_some();
        self.world.run_until(self.timeout, is_time);
        if aims_at_seats {
            self.world.allow(LONGEST_RUN);
            self.world.run_until(self.timeout, |world| is_time(world) || world.seated_worker().is_some());
            self.world.seated_worker().into_iter().for_each(|worker| self.world.kill(worker));
        }
    }

    /// Lets the programs run, and returns while they are at it.
    fn burst(&mut self) {
        let (before, after) = (self.dice.roll(0..=self.burst), self.dice.roll(0..=self.burst));
        self.world.allow(before + after);
        self.world.run_until(self.timeout / 10, |world| world.allowance() <= after);
        self.world.run_for(self.dice.up_to(Duration::from_millis(1)));
    }

    /// Lets time pass, with a burst at each new view.
    fn wait(&mut self, time: Duration) {
        let end = self.world.now() + time;
        while self.next_view(end.saturating_sub(self.world.now())) {}
    }

    fn next_view(&mut self, patience: Duration) -> bool {
        let epoch = self.world.epoch();
        let came = self.world.run_until(patience, |world| world.epoch() > epoch);
        if came {
            self.world.allow(self.dice.roll(0..=self.burst));
        }
        came
    }

    /// A fault for which no machine may be dropped.
    fn annoy(&mut self) {
        self.burst();
        let brief = self.dice.up_to(self.timeout / 4);
        let machines = self.machines_up();
        let (Some(machine), Some(other)) = (self.dice.any(machines.clone()), self.dice.any(machines)) else {
            return;
        };
        match self.dice.roll(0..=5) {
            0 => self.world.pause(machine, brief, self.dice.chance(50)),
            1 if machine != other => self.part(machine, other),
            2 => self.world.isolate(machine),
            _ => return self.hurt_worker(),
        }
        self.wait(brief);
        self.world.mend();
        self.wait(self.timeout);
    }

    fn hurt_worker(&mut self) {
        match self.dice.any(self.world.workers()) {
            Some(worker) if self.dice.chance(80) => self.world.kill(worker),
            Some(worker) => self.world.pause_worker(worker, self.dice.up_to(self.timeout * 3)),
            None => {}
        }
    }

    fn machines_up(&self) -> Vec<Machine> {
        self.world.machines().filter(|&machine| self.world.is_up(machine)).collect()
    }

    fn episode(&mut self) {
        let Some(voters) =
            self.world.nodes().map(|(_, node)| node.status().voters.len()).filter(|&n| n > 0).min()
        else {
            return;
        };
        let (spare_voters, spare_copies) =
            ((voters - 1) / 2, usize::from(self.world.job().chain_length()) - 1);
        let mut victims = self.machines_up();
        self.dice.shuffle(&mut victims);
        let bearable = spare_voters.min(spare_copies).max(1);
        let failures = if self.dice.chance(7) { bearable + 1 } else { self.dice.pick(&[1, bearable]) };
        self.excuses.may_lose_data |= failures > spare_copies;
        self.excuses.may_block |= failures > spare_voters;

        self.burst();
        for &victim in victims.iter().take(failures) {
            self.strike(victim);
            self.breathe();
        }
        if self.dice.chance(20) {
            self.hurt_worker();
        }
        if failures == 1 && self.dice.chance(20) && !self.world.is_up(victims[0]) {
            self.restart(victims[0]);
            self.breathe();
            self.world.crash(victims[0]);
        }
        let time = self.dice.up_to(self.timeout * 4);
        self.wait(time);
        self.heal();
    }

    /// Waits not at all, or any time, or until the job is recovering into a new view.
    fn breathe(&mut self) {
        let time = self.dice.up_to(self.timeout * 2);
        match self.dice.roll(0..=2) {
            0 => {}
            1 => self.wait(time),
            _ => _ = self.next_view(self.timeout * 3),
        }
        self.world.run_for(self.dice.up_to(Duration::from_millis(3)));
    }

    fn strike(&mut self, victim: Machine) {
        self.world.suspect(victim);
        let others: Vec<_> = self.world.machines().filter(|&other| other != victim).collect();
        if self.world.has_disks() && self.dice.chance(15) {
            self.world.fill_disks(victim);
            self.burst();
            return self.world.crash(victim);
        }
        match self.dice.roll(0..=10) {
            0 | 1 => self.world.crash(victim),
            2 | 3 | 10 => self.falter(victim, others),
            4 | 5 => self.world.pause(victim, self.dice.up_to(self.timeout * 4), self.dice.chance(50)),
            6 => self.world.isolate(victim),
            7 => others.into_iter().for_each(|other| self.world.cut(victim, other)),
            8 => others.into_iter().for_each(|other| self.world.cut(other, victim)),
            _ => {
                let other = self.dice.pick(&others);
                self.world.suspect(other);
                self.part(victim, other);
                if self.dice.chance(50) {
                    self.part(other, victim);
                }
            }
        }
    }

    /// One machine no longer reaches another: not at all, or only by a detour, which the programs then use.
    fn part(&mut self, from: Machine, to: Machine) {
        if self.dice.chance(50) {
            self.world.cut(from, to);
        } else {
            self.world.stall(from, to);
            self.world.allow(self.dice.roll(0..=self.burst));
        }
    }

    /// A machine crashes, and what it last sent reaches only some. Those go on from it while the rest never hear.
    fn falter(&mut self, victim: Machine, mut others: Vec<Machine>) {
        self.dice.shuffle(&mut others);
        let deaf = 1 + self.dice.index(others.len());
        others[..deaf].iter().for_each(|&other| self.world.cut(victim, other));
        self.burst();
        self.world.crash(victim);
        self.world.mend_from(victim);
    }

    /// Once no member is left, starting the machines again would be starting a new job.
    fn restart(&mut self, machine: Machine) {
        if self.world.ending().is_none() && self.world.nodes().any(|(_, node)| node.engine().is_some()) {
            self.world.restart(machine);
            self.world.allow(self.dice.roll(0..=self.burst));
        }
    }

    /// Mends the network and restarts machines, except for some that the job can spare.
    fn heal(&mut self) {
        self.world.mend();
        let needed = usize::from(self.world.job().copies).max(3);
        let eager = self.dice.chance(60);
        for _ in 0..TIMEOUTS_TO_HEAL * 2 {
            for machine in self.world.machines() {
                if !self.world.is_up(machine) && (eager || self.machines_up().len() < needed) {
                    self.restart(machine);
                }
            }
            self.wait(self.timeout / 2);
            if self.world.ending().is_some() {
                return;
            }
            // Grudges from before the mending may still cost a machine its place, for one timeout more.
            if self.world.is_healthy() {
                let epoch = self.world.epoch();
                self.wait(self.timeout * 2);
                if self.world.epoch() == epoch
                    && self.world.is_healthy()
                    && self.machines_up().len() >= needed
                {
                    return self.world.acquit();
                }
            }
        }
        assert!(self.excuses.may_block, "the job did not get healthy again{}", self.world.describe());
    }
}
