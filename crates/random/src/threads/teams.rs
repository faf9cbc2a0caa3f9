//! Teams that repeat a step, each on its own stretch of the fields.

use super::model::{Field, Lock, Thread};
use super::{Author, CONTENDED};
use crate::Feature;
use std::ops::Range;

/// What a team does with a field, step after step.
#[derive(Clone, Copy)]
enum Habit {
    Idle,
    /// Its member rewrites it every so many steps.
    Slab(usize),
    /// Its member writes it in one step, and so many of the next members read it in the next.
    Halo(usize),
    /// Its member rewrites it under a mutex.
    Guarded(Lock),
    /// Members contend for it.
    Tally(usize),
}

struct Team {
    members: Vec<Thread>,
    fields: Range<Field>,
    habits: Vec<Habit>,
    step: usize,
    steps: usize,
    /// Fields pass to the next member every so many steps.
    drift: usize,
    is_interleaved: bool,
    /// The percentages of steps that use locks, have an incident, and end with a look at the news.
    locking: usize,
    incidents: usize,
    curiosity: usize,
}

impl Team {
    fn member_for(&self, field: Field, further: usize) -> Thread {
        let (nth, size) = (field - self.fields.start, self.members.len());
        let rank = if self.is_interleaved { nth } else { nth * size / self.fields.len() };
        self.members[(rank + self.step / self.drift + further) % size]
    }
}

impl Author<'_> {
    /// The crew splits into teams, which step side by side, and then perhaps all meet.
    pub(super) fn era(&mut self) {
        let groups = self.split_crew();
        let (count, first) = (groups.len(), self.dice.pick(&[0, 0, 1]));
        let (mut teams, fields) = (Vec::new(), self.layout.settled);
        for (nth, members) in groups.into_iter().enumerate() {
            let share = (nth + first) % count;
            teams.push(self.team(members, share * fields / count..(share + 1) * fields / count));
        }
        while !teams.is_empty() {
            let nth = self.dice.below(teams.len());
            self.step(&mut teams[nth]);
            teams.retain(|team| team.step < team.steps);
        }
        if self.dice.percent(60) {
            self.script.meet(&self.crew);
            let (reader, most) = (self.anyone(), self.dice.pick(&[0, 5, usize::MAX]));
            self.catch_up(reader, 0, most);
        }
    }

    fn split_crew(&mut self) -> Vec<Vec<Thread>> {
        let mut crew = self.crew.clone();
        let size = match self.dice.below(6) {
            _ if !self.dice.allows(Feature::Teams) => crew.len(),
            0 | 1 => crew.len(),
            2..5 => self.job.workers_per_node * self.dice.pick(&[1, 1, 1, 2]),
            _ => {
                self.dice.shuffle(&mut crew);
                self.dice.between(2, crew.len())
            }
        };
        crew.chunks(size).map(<[_]>::to_vec).collect()
    }

    fn team(&mut self, members: Vec<Thread>, fields: Range<Field>) -> Team {
        let (dice, is_quiet) = (&mut *self.dice, self.temper.is_quiet);
        let (idle, halos) = (dice.pick(&[0, 40, 85, 100]), dice.pick(&[0, 20, 100]));
        let (guarded, tallies) = (dice.pick(&[0, 0, 10, 50]), dice.pick(&[0, 0, 10, 30]));
        let habit = |_| match () {
            _ if is_quiet || dice.percent(idle) => Habit::Idle,
            _ if dice.percent(guarded) => Habit::Guarded(dice.below(self.locks)),
            _ if dice.percent(tallies) => Habit::Tally(dice.below(CONTENDED)),
            _ if dice.percent(halos) => Habit::Halo(dice.pick(&[1, 1, 2, members.len()])),
            _ => Habit::Slab(dice.pick(&[1, 1, 1, 2, 5])),
        };
        let habits = fields.clone().map(habit).collect();
        Team {
            members,
            fields,
            habits,
            step: 0,
            steps: dice.pick(&[2, 5, 9, 16, 30]),
            drift: dice.pick(&[usize::MAX, usize::MAX, 9, 4, 1]),
            is_interleaved: dice.percent(15),
            locking: dice.pick(&[10, 50, 100]),
            incidents: dice.pick(if is_quiet { &[40, 100] } else { &[0, 10, 40, 100] }),
            curiosity: dice.pick(&[0, 0, 15, 80]),
        }
    }

    fn step(&mut self, team: &mut Team) {
        let is_locking = self.dice.percent(team.locking);
        for (field, &habit) in team.fields.clone().zip(&team.habits) {
            self.follow(team, field, habit, is_locking);
        }
        let (member, near) =
            (self.dice.pick(&team.members), team.fields.start + self.dice.below(team.fields.len()));
        if self.dice.percent(team.incidents) {
            self.incident(member, &team.members, near);
        }
        self.script.meet(&team.members);
        if self.dice.percent(team.curiosity) {
            let reader = self.dice.pick(&team.members);
            self.catch_up(reader, near, 3);
        }
        team.step += 1;
    }

    fn follow(&mut self, team: &Team, field: Field, habit: Habit, is_locking: bool) {
        let member = team.member_for(field, 0);
        match habit {
            Habit::Slab(every) if team.step.is_multiple_of(every) => self.write(member, field),
            Habit::Halo(_) if (team.step + field).is_multiple_of(2) => self.write(member, field),
            Habit::Halo(readers) => {
                (1..=readers).for_each(|nth| self.read(team.member_for(field, nth), field))
            }
            Habit::Guarded(lock) if is_locking => {
                self.script.lock(member, lock);
                self.write(member, field);
                self.script.unlock(member, lock);
            }
            Habit::Tally(nth) if is_locking => {
                for _ in 0..self.dice.between(1, 3) {
                    let adder = self.dice.pick(&team.members);
                    self.script.add(adder, &[field], nth, self.dice.percent(10));
                }
            }
            Habit::Guarded(_) | Habit::Tally(_) if self.dice.percent(30) => {
                let reader = self.dice.pick(&team.members);
                self.read(reader, field);
            }
            _ => {}
        }
    }
}
